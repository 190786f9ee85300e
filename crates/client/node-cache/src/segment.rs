//! A segment: objects that were fetched together, uncompressed, written once and never changed.
//!
//! The objects lie back to back in one file, except for large objects that have a memory file of
//! their own. No path leads to any of these files. Only open descriptors reach them: this process's,
//! and the kernel's own in a mounted checkout.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use tokio::sync::SetOnce;
use trunkline_model::{ObjectId, ObjectKind};

use crate::MemoryFile;
use crate::bundles::Bundle;
use crate::file_stamp::FileStamp;
use crate::in_flight::Caller;
use crate::limits::{BLOCK_BYTES, PAGE_BYTES, SMALL_OBJECT_BYTES_MAX};

/// A segment that exists, or that a fetch is about to write.
#[derive(Debug)]
pub(crate) struct Segment {
    pub number: u64,
    /// Who fetches it, with that caller's share and token.
    pub fetcher: Caller,
    /// Set once the segment is written, or to `None` once its fetch has failed.
    pub outcome: SetOnce<Option<SegmentBody>>,
}

impl Segment {
    /// `None` until the segment is written.
    pub fn body(&self) -> Option<&SegmentBody> {
        self.outcome.get()?.as_ref()
    }
}

/// A segment's file, and the objects that the segment holds.
#[derive(Debug)]
pub(crate) struct SegmentBody {
    pub file: File,
    /// Set if `file` is in memory.
    pub memory_file: Option<Arc<MemoryFile>>,
    pub stamp: FileStamp,
    /// Whether the slots are the chunks of one large file, in order and with no padding between them.
    pub is_large_file: bool,
    pub slots: Vec<Slot>,
    /// A bundle that holds some of the same objects. If somebody damages or removes the bundle, the
    /// segment is dropped too. The folder is thus repaired, and emptying it empties the cache.
    pub bundle: Option<Arc<Bundle>>,
}

impl SegmentBody {
    /// What the segment counts for against the capacity.
    pub fn stored_bytes(&self) -> u64 {
        let sizes = self.slots.iter().map(|slot| u64::from(slot.size));
        if self.is_large_file { stored_bytes(sizes.sum()) } else { sizes.map(stored_bytes).sum() }
    }

    /// The files that the segment has in memory. They were all written for one caller.
    pub fn memory_files(&self) -> impl Iterator<Item = &Arc<MemoryFile>> {
        let own_files = self.slots.iter().filter_map(|slot| match &slot.storage {
            SlotStorage::OwnFile(file) => Some(file),
            SlotStorage::Offset(_) => None,
        });
        self.memory_file.iter().chain(own_files)
    }

    /// Whether nothing has written to the segment's file, as root could through `/proc`.
    pub fn is_unchanged(&self) -> bool {
        self.file.metadata().is_ok_and(|now| self.stamp == now.into())
    }

    /// Replaces `buffer` with the bytes of one of the slots, checked against its id.
    pub fn read(&self, slot: &Slot, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.resize(slot.size as usize, 0);
        match &slot.storage {
            SlotStorage::Offset(offset) => self.file.read_exact_at(buffer, *offset)?,
            SlotStorage::OwnFile(file) => file.open()?.read_exact_at(buffer, 0)?,
        }
        if slot.kind.id_of(buffer) == slot.id { Ok(()) } else { Err(damaged()) }
    }
}

/// One object of a segment.
#[derive(Debug)]
pub(crate) struct Slot {
    pub id: ObjectId,
    pub kind: ObjectKind,
    pub size: u32,
    pub storage: SlotStorage,
}

/// Where an object's bytes are.
#[derive(Debug)]
pub(crate) enum SlotStorage {
    /// At this offset of the segment's file.
    Offset(u64),
    OwnFile(Arc<MemoryFile>),
}

/// The space that an object of this size takes, with its padding.
pub(crate) fn stored_bytes(size: u64) -> u64 {
    let unit = if size > SMALL_OBJECT_BYTES_MAX { PAGE_BYTES } else { BLOCK_BYTES };
    // The size may be a job's claim. No file is this large, and sums of such sizes cannot overflow.
    size.min(1 << 38).next_multiple_of(unit)
}

pub(crate) fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "its bytes are not as they were written")
}
