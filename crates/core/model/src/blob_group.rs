//! Blob groups: neighbouring files that are compressed together, for the wire and the caches.
//!
//! A group's bytes are the byte 4, the number of members in four little-endian bytes, each member's
//! id and plain size, and one zstd frame of all members' plain bytes. The first byte is no object's
//! kind, so a group's bytes can stand wherever a member's packed form would. An [`Unpacker`] reads both.

use bytes::Bytes;

use crate::object::decompress_onto;
use crate::{BLOB_BYTES_MAX, Compression, DamagedObject, ObjectId, ObjectKind, UnpackedObject};

const FIRST_BYTE: u8 = 4;
const ROW_BYTES: usize = size_of::<ObjectId>() + size_of::<u32>();

/// A group whose header is well formed. Nothing else about it has been checked.
#[derive(Clone, Copy)]
pub struct BlobGroup<'a> {
    rows: &'a [[u8; ROW_BYTES]],
    compressed: &'a [u8],
}

impl<'a> BlobGroup<'a> {
    /// Members are found by a linear search.
    pub const MEMBERS_MAX: usize = 512;
    /// This bounds the memory and the time that reading one member takes.
    pub const PLAIN_BYTES_MAX: usize = BLOB_BYTES_MAX;

    /// Compresses blobs, which must be within both limits. There must be at least one.
    pub fn pack(blobs: &[UnpackedObject]) -> Option<Bytes> {
        let (mut packed, mut plain) = (vec![FIRST_BYTE], Vec::new());
        packed.extend((blobs.len() as u32).to_le_bytes());
        for blob in blobs {
            packed.extend(blob.id.0);
            packed.extend((blob.plain.len() as u32).to_le_bytes());
            plain.extend_from_slice(&blob.plain);
        }
        assert!(
            (1..=Self::MEMBERS_MAX).contains(&blobs.len()) && plain.len() <= Self::PLAIN_BYTES_MAX
        );
        Some([packed, Compression::Dense.compress(&plain)?].concat().into())
    }

    /// Gives `None` for the packed form of a single object, and for a malformed header.
    pub fn parse(packed: &'a [u8]) -> Option<Self> {
        let (count, rest) = packed.strip_prefix(&[FIRST_BYTE])?.split_first_chunk()?;
        let count = u32::from_le_bytes(*count) as usize;
        if !(1..=Self::MEMBERS_MAX).contains(&count) {
            return None;
        }
        let (rows, compressed) = rest.split_at_checked(count * ROW_BYTES)?;
        Some(BlobGroup { rows: rows.as_chunks().0, compressed })
    }

    /// The id and the plain size that the header states for each member.
    pub fn members(self) -> impl ExactSizeIterator<Item = (ObjectId, usize)> {
        self.rows.iter().map(|[id @ .., a, b, c, d]| {
            (ObjectId(*id), u32::from_le_bytes([*a, *b, *c, *d]) as usize)
        })
    }

    fn range_of(self, id: ObjectId) -> Option<std::ops::Range<usize>> {
        let mut end = 0;
        self.members().find_map(|(member, size)| {
            end += size;
            (member == id).then(|| end - size..end)
        })
    }
}

/// Unpacks objects from their own packed forms or from groups. Consecutive members of one group cost
/// one decompression.
#[derive(Default)]
pub struct Unpacker<'a> {
    /// The group whose members are in `plain`.
    group: &'a [u8],
    plain: Vec<u8>,
}

impl<'a> Unpacker<'a> {
    /// Appends the object's plain bytes to `buffer`, and checks them against the id. After an error,
    /// the appended bytes must not be used.
    pub fn verify_onto(
        &mut self,
        id: ObjectId,
        packed: &'a [u8],
        buffer: &mut Vec<u8>,
    ) -> Result<ObjectKind, DamagedObject> {
        let start = buffer.len();
        let kind = self.unpack_verified_onto(id, packed, buffer)?;
        if kind.id_of(&buffer[start..]) != id {
            return Err(DamagedObject { id, reason: "its bytes do not match its hash" });
        }
        Ok(kind)
    }

    /// Like [`Self::verify_onto`] without the hash, for an id and packed bytes that have passed it before.
    pub fn unpack_verified_onto(
        &mut self,
        id: ObjectId,
        packed: &'a [u8],
        buffer: &mut Vec<u8>,
    ) -> Result<ObjectKind, DamagedObject> {
        let Some(group) = BlobGroup::parse(packed) else {
            return UnpackedObject::unpack_onto(id, packed, buffer);
        };
        let damaged = |reason| DamagedObject { id, reason };
        if !std::ptr::eq(packed, self.group) {
            let length = group.members().map(|(_, size)| size).sum();
            if length > BlobGroup::PLAIN_BYTES_MAX {
                return Err(damaged("its group is larger than allowed"));
            }
            self.group = &[];
            self.plain.clear();
            decompress_onto(group.compressed, length, &mut self.plain).map_err(damaged)?;
            self.group = packed;
        }
        buffer.extend_from_slice(
            &self.plain[group.range_of(id).ok_or(damaged("its group lacks it"))?],
        );
        Ok(ObjectKind::Blob)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn members_come_back_whole_and_damage_never_gives_other_bytes(
            files in vec(vec(0..4_u8, 0..200), 1..8), place: Index, flipped_bits in 1..=u8::MAX,
        ) {
            let blobs = Vec::from_iter(files.into_iter().map(|plain| {
                UnpackedObject { id: ObjectKind::Blob.id_of(&plain), kind: ObjectKind::Blob, plain: plain.into() }
            }));
            let intact = BlobGroup::pack(&blobs).unwrap();
            let (mut flipped, place) = (intact.to_vec(), place.index(intact.len()));
            flipped[place] ^= flipped_bits;
            let mut unpacker = Unpacker::default();
            for packed in [&intact[..], &flipped, &intact[..place], &intact] {
                for blob in &blobs {
                    let mut plain = Vec::new();
                    match unpacker.verify_onto(blob.id, packed, &mut plain) {
                        Ok(_) => prop_assert_eq!(&plain, &blob.plain),
                        Err(_) => prop_assert_ne!(packed, &intact[..]),
                    }
                }
            }
        }
    }
}
