//! A file that holds one encoded value and its checksum.

use std::path::Path;
use std::{fs, io};

use minicbor::{Decode, Encode};
use trunkline_model::codec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Seeds the checksums, so that files of another layout count as damaged. Raise it with each change to the
/// layout, or to the grams that a file has.
const LAYOUT_VERSION: u64 = 3;

pub(super) fn write_checked(path: &Path, value: &impl Encode<()>) -> io::Result<()> {
    let mut bytes = codec::encode(value);
    bytes.extend(xxh3_64_with_seed(&bytes, LAYOUT_VERSION).to_le_bytes());
    fs::write(path, bytes)
}

pub(super) fn read_checked<T: for<'b> Decode<'b, ()>>(path: &Path) -> io::Result<T> {
    match fs::read(path)?.split_last_chunk() {
        Some((bytes, sum)) if xxh3_64_with_seed(bytes, LAYOUT_VERSION).to_le_bytes() == *sum => {
            codec::decode(bytes).map_err(io::Error::other)
        }
        _ => Err(io::Error::other(format!("the checksum of {} is wrong", path.display()))),
    }
}
