//! Blob groups.

#![no_main]

use trunkline_model::{BlobGroup, ObjectKind, Unpacker};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut unpacker = Unpacker::default();
    for (id, _) in BlobGroup::parse(data).into_iter().flat_map(BlobGroup::members) {
        let mut plain = Vec::new();
        if unpacker.verify_onto(id, data, &mut plain).is_ok() {
            assert_eq!(ObjectKind::Blob.id_of(&plain), id);
        }
    }
});
