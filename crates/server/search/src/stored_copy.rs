//! Reads a segment's copy of its files, which holds each file's packed objects, each after its length in
//! four bytes.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use trunkline_model::{OBJECT_BYTES_MAX, ObjectId, UnpackedObject};

pub(crate) struct StoredContents {
    file: File,
    is_damaged: AtomicBool,
}

impl StoredContents {
    pub(crate) fn new(file: File) -> Self {
        StoredContents { file, is_damaged: AtomicBool::new(false) }
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// `None` once a read has found damage, so that files are fetched in batches, and not each after its own
    /// failed read.
    pub(crate) fn copy_at(&self, [offset, end]: [u64; 2]) -> Option<StoredCopy<'_>> {
        (!self.is_damaged()).then_some(StoredCopy { contents: self, offset, end })
    }
}

/// The unread objects of one file among a segment's contents.
#[derive(Clone)]
pub(crate) struct StoredCopy<'a> {
    contents: &'a StoredContents,
    offset: u64,
    end: u64,
}

impl StoredCopy<'_> {
    /// The next object, packed and unpacked. `None` if the copy has ended or is damaged.
    pub(crate) fn next_object(&mut self, id: ObjectId) -> Option<(Bytes, UnpackedObject)> {
        if self.offset >= self.end {
            return None;
        }
        let object = self.read_verified(id);
        if object.is_none() {
            self.offset = self.end;
            if !self.contents.is_damaged.swap(true, Ordering::Relaxed) {
                tracing::warn!(%id, "the index has a damaged copy of a file; mending it");
            }
        }
        object
    }

    fn read_verified(&mut self, id: ObjectId) -> Option<(Bytes, UnpackedObject)> {
        let mut length = [0; 4];
        self.contents.file.read_exact_at(&mut length, self.offset).ok()?;
        let mut packed = vec![0; OBJECT_BYTES_MAX.min(u32::from_le_bytes(length) as usize)];
        self.contents.file.read_exact_at(&mut packed, self.offset + 4).ok()?;
        self.offset += 4 + packed.len() as u64;
        let packed = Bytes::from(packed);
        UnpackedObject::verify(id, &packed).ok().map(|object| (packed, object))
    }
}
