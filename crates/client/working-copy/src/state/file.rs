//! The frame around each file under `.trunkline`, and the check that a state is fully understood.
//!
//! A file is [`MAGIC`], a CBOR body with numbered fields, and a checksum of both. The last byte of
//! the magic is the version of the frame. Adding a field to a stored type does not change it.

use std::fs;
use std::path::Path;

use minicbor::data::Type;
use minicbor::{Decode, Decoder, Encode};
use trunkline_model::codec;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Error, Result, display_path};

pub(super) const MAGIC: &[u8] = b"trunkline\x07";
pub(super) const VERSION: u8 = MAGIC[MAGIC.len() - 1];

/// The bytes of a file that holds `value`.
pub(crate) fn encode(value: &impl Encode<()>) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    codec::encode_into(value, &mut bytes);
    with_checksum(bytes)
}

pub(super) fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// The version and the body of the file at `path`, which holds `bytes`.
pub(super) fn open<'b>(path: &Path, bytes: &'b [u8]) -> Result<(u8, &'b [u8])> {
    let checked =
        bytes.split_last_chunk().filter(|(rest, sum)| xxh3_64(rest).to_le_bytes() == **sum);
    let framed = checked.and_then(|(rest, _)| rest.strip_prefix(b"trunkline")?.split_first());
    let (version, body) = framed.ok_or_else(|| Error::unreadable(path, bytes))?;
    if *version > VERSION {
        Err(Error::NewerVersion(display_path(path)))
    } else {
        Ok((*version, body))
    }
}

/// Reads a file whose value can be worked out again. Gives `None` if it is missing or unreadable.
pub(crate) fn read_cache<T: for<'b> Decode<'b, ()>>(path: &Path) -> Option<T> {
    decode_cache(path, &fs::read(path).ok()?)
}

/// Like [`read_cache`], for a value that borrows from the file's bytes.
pub(crate) fn decode_cache<'b, T: Decode<'b, ()>>(path: &Path, bytes: &'b [u8]) -> Option<T> {
    let (_, body) = open(path, bytes).ok().filter(|(version, _)| *version == VERSION)?;
    codec::decode(body).ok()
}

/// Decodes a value that will be written back. Gives `None` if that would drop anything, as it would
/// if a newer version has used a field or a variant that this version lacks.
pub(super) fn decode_losslessly<T: Encode<()> + for<'b> Decode<'b, ()>>(body: &[u8]) -> Option<T> {
    let value = codec::decode(body).ok()?;
    let again = codec::encode(&value);
    let is_whole =
        again == body || is_preserved(&mut Decoder::new(body), &mut Decoder::new(&again))?;
    is_whole.then_some(value)
}

/// Whether the next item of `stored` is all there in the next item of `again`. `again` may have more
/// fields, because this version fills in those that an older version did not write.
fn is_preserved(stored: &mut Decoder<'_>, again: &mut Decoder<'_>) -> Option<bool> {
    let (stored_count, again_count) = match (stored.datatype().ok()?, again.datatype().ok()?) {
        (Type::Array, Type::Array) => (stored.array().ok()??, again.array().ok()??),
        (Type::Map, Type::Map) => (2 * stored.map().ok()??, 2 * again.map().ok()??),
        (Type::Null, _) => return stored.skip().and(again.skip()).ok().map(|()| true),
        _ => return Some(next_item(stored)? == next_item(again)?),
    };
    for index in 0..stored_count.max(again_count) {
        let is_kept = match (index < stored_count, index < again_count) {
            (true, true) => is_preserved(stored, again)?,
            (true, false) => stored.null().is_ok(),
            (false, _) => again.skip().is_ok(),
        };
        if !is_kept {
            return Some(false);
        }
    }
    Some(true)
}

fn next_item<'b>(decoder: &mut Decoder<'b>) -> Option<&'b [u8]> {
    let start = decoder.position();
    decoder.skip().ok().map(|()| &decoder.input()[start..decoder.position()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct Older(#[n(0)] u8);

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct Newer(#[n(0)] u8, #[cbor(n(1), default)] Vec<u8>, #[n(2)] Option<u8>);

    #[derive(Debug, PartialEq, Encode, Decode)]
    struct Optional(#[n(0)] u8, #[n(1)] Option<u8>);

    #[test]
    fn a_value_is_refused_only_if_a_field_that_is_in_use_would_be_dropped() {
        let newer = decode_losslessly(&codec::encode(&vec![Older(1), Older(2)]));
        assert_eq!(newer, Some(vec![Newer(1, vec![], None), Newer(2, vec![], None)]));
        let as_older = |field| decode_losslessly(&codec::encode(&vec![Optional(1, field)]));
        assert_eq!(as_older(None), Some(vec![Older(1)]));
        assert_eq!(as_older(Some(0)), None);
    }
}
