//! Any pack is read within its limit or refused, and whatever is read has the id that it claims.

#![no_main]

use trunkline_git_format::{GitId, Malformed, pack};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    // A fuzzer cannot guess a checksum, and would never get past it.
    let checksum = sha1dc::digest(data).unwrap_or_else(|attack| attack.digest());
    let mut reserved = 0;
    let reserve = |bytes| {
        reserved += bytes;
        if reserved > 16 << 20 { Err(Malformed::from("it is too large")) } else { Ok(()) }
    };
    if let Ok(objects) = pack::read(&[data, checksum.as_bytes()].concat(), reserve) {
        assert!(objects.values().map(|(_, bytes)| bytes.len()).sum::<usize>() <= reserved);
        assert!(objects.iter().all(|(id, (kind, bytes))| GitId::of(*kind, bytes) == Ok(*id)));
    }
});
