//! Reads many objects from bundles with few system calls, and verifies them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use trunkline_model::{ObjectKind, UnpackedObject};
use trunkline_protocol::PackedObject;

use super::tag::Tag;
use super::{BundledObject, Bundles};
use crate::limits::READ_GAP_BYTES_MAX;

/// The packed bytes of some objects. They are yet to be verified.
pub(crate) struct BundledBatch<'a> {
    bundles: &'a Bundles,
    objects: &'a [&'a BundledObject],
    bytes: &'a [u8],
    /// Where each object starts in `bytes`, or `None` if it could not be read.
    starts: Vec<Option<usize>>,
    scratch: Vec<u8>,
}

impl Bundles {
    /// The objects' packed bytes, unverified. Those that cannot be read are left out.
    pub fn read_as_stored(&self, objects: &[BundledObject]) -> Vec<PackedObject> {
        let mut buffer = Vec::new();
        let starts = self.read(&Vec::from_iter(objects), &mut buffer).starts;
        let buffer = bytes::Bytes::from(buffer);
        let read = objects.iter().zip(starts).filter_map(|(object, start)| {
            Some(PackedObject {
                id: object.id,
                packed: buffer.slice(start?..start? + object.range.len()),
            })
        });
        read.collect()
    }

    /// Reads the objects into `buffer`. Those that lie near each other take one read.
    pub fn read<'a>(
        &'a self,
        objects: &'a [&'a BundledObject],
        buffer: &'a mut Vec<u8>,
    ) -> BundledBatch<'a> {
        let mut order = Vec::from_iter(objects.iter().copied().enumerate());
        order.sort_unstable_by_key(|(_, object)| (object.bundle.number, object.position));
        let (mut starts, mut filled_bytes) = (vec![None; objects.len()], 0);
        let mut read_from_one = |of_bundle: &[(usize, &BundledObject)]| -> io::Result<()> {
            let file = File::open(&of_bundle[0].1.bundle.path)?;
            let is_near = |(_, one): &(_, &BundledObject), (_, next): &(_, &BundledObject)| {
                next.range.start.saturating_sub(one.range.end) <= READ_GAP_BYTES_MAX
            };
            for run in of_bundle.chunk_by(is_near) {
                let (offset, end) = (run[0].1.range.start, run[run.len() - 1].1.range.end);
                let target = filled_bytes..filled_bytes + (end - offset) as usize;
                // The buffer never shrinks, so that it is not filled with zeros for each batch.
                buffer.resize(buffer.len().max(target.end), 0);
                file.read_exact_at(&mut buffer[target.clone()], offset.into())?;
                for (index, object) in run {
                    starts[*index] = Some(target.start + (object.range.start - offset) as usize);
                }
                filled_bytes = target.end;
            }
            Ok(())
        };
        for of_bundle in order.chunk_by(|one, next| one.1.bundle.number == next.1.bundle.number) {
            if read_from_one(of_bundle).is_err() {
                self.discard(&of_bundle[0].1.bundle);
            }
        }
        BundledBatch { bundles: self, objects, bytes: buffer, starts, scratch: Vec::new() }
    }
}

impl BundledBatch<'_> {
    /// Appends the verified plain bytes of the object at `index`. After `None`, `plain` is unchanged
    /// and the object's bundle has been dropped, so the object must be fetched.
    pub fn unpack_onto(&mut self, index: usize, plain: &mut Vec<u8>) -> Option<ObjectKind> {
        let (object, length_before) = (self.objects[index], plain.len());
        let packed = &self.bytes[self.starts[index]?..][..object.range.len()];
        let tag = self.bundles.tag_key.tag(object.id, packed, &mut self.scratch);
        let unpacked = if tag == object.tag && tag != Tag::UNVERIFIED {
            UnpackedObject::unpack_verified_onto(object.id, packed, plain)
        } else {
            let verified = UnpackedObject::verify_onto(object.id, packed, plain);
            verified.inspect(|_| self.bundles.index.lock().set_tag(object, tag))
        };
        if unpacked.is_err() {
            plain.truncate(length_before);
            self.bundles.discard(&object.bundle);
        }
        unpacked.ok()
    }
}
