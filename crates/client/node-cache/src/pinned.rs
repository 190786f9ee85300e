//! Files that are in the cache, verified, and safe from eviction.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::sync::Arc;

use crate::segment::{Segment, SegmentBody, Slot, SlotStorage};
use crate::segment_index::{Pin, SlotAddress};
use crate::{MemoryFile, MemoryFileName, NodeCache};

/// The result of [`CachedContents::pin`](crate::CachedContents::pin). A file is named by its index
/// in that call's list.
///
/// Dropping this evicts what no longer fits, which can take a few milliseconds for each MiB.
pub struct PinnedFiles {
    cache: NodeCache,
    pins: Vec<Pin>,
    addresses: Vec<SlotAddress<u32>>,
    pub(crate) fetched_bytes: u64,
    /// The segments from this number on were written for this caller.
    pub(crate) first_written: Option<u64>,
    /// What the caller's [`PinQuota`](crate::PinQuota) has granted.
    pub(crate) charge: Option<Box<dyn Send + Sync>>,
}

/// Where the kernel can read a file's bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileLocation {
    /// Within a segment's file, followed by zeros up to the next block.
    Segment {
        /// An index into [`PinnedFiles::segments`].
        segment: usize,
        /// A multiple of [`BLOCK_BYTES`](crate::BLOCK_BYTES).
        offset: u64,
    },
    /// The whole of this file in [`PinnedFiles::memory_folder`].
    Memory(MemoryFileName),
}

impl PinnedFiles {
    pub(crate) fn new(cache: NodeCache, pins: Vec<Pin>, addresses: Vec<SlotAddress<u32>>) -> Self {
        PinnedFiles { cache, pins, addresses, fetched_bytes: 0, first_written: None, charge: None }
    }

    /// What crossed the network for this caller, leaving out the fetches of others that it joined.
    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_bytes
    }

    /// A new file on the cache's disk, which no path reaches.
    pub fn nameless_file(&self) -> io::Result<File> {
        self.cache.nameless_file()
    }

    /// If `cause` says that the cache's disk is full, frees all that nobody uses, and returns `true`.
    pub fn make_room_after(&self, cause: &io::Error) -> bool {
        self.cache.make_room_after(cause)
    }

    /// Hashes the files that have been lying on the disk, and says whether all are undamaged. The
    /// cache drops the others, so pinning them again fetches them again. This blocks.
    pub fn verify_files_on_disk(&self) -> bool {
        let (mut copier, mut is_intact) = (self.copier(), true);
        for (index, address) in self.addresses.iter().enumerate() {
            let number = self.pins[address.segment as usize].segment.number;
            let is_new = self.first_written.is_some_and(|first| number >= first);
            if !is_new && self.locate(index).1.is_none() {
                is_intact &= copier.copy(index, &mut io::sink()).is_ok();
            }
        }
        is_intact
    }

    /// The segments' files. They must not be written.
    pub fn segments(&self) -> impl ExactSizeIterator<Item = &File> {
        self.pins.iter().map(|pin| &body(&pin.segment).file)
    }

    /// The root of a mount that is attached nowhere, if the cache keeps files in memory. Other
    /// callers' files are there too, so a job must never get this descriptor.
    pub fn memory_folder(&self) -> Option<Arc<OwnedFd>> {
        self.cache.0.memory.as_ref().map(|memory| memory.root.clone())
    }

    /// Where a file is. If its bytes are in memory, they stay for as long as the handle lives, even
    /// after the file has been evicted.
    pub fn locate(&self, index: usize) -> (FileLocation, Option<&Arc<MemoryFile>>) {
        let segment = self.addresses[index].segment as usize;
        let SegmentBody { memory_file, is_large_file, .. } = body(&self.pins[segment].segment);
        match (&self.slots(index)[0].storage, memory_file) {
            (SlotStorage::OwnFile(file), _) => (FileLocation::Memory(file.name), Some(file)),
            (_, Some(file)) if *is_large_file => (FileLocation::Memory(file.name), Some(file)),
            (&SlotStorage::Offset(offset), file) => {
                (FileLocation::Segment { segment, offset }, file.as_ref())
            }
        }
    }

    /// Lets these files outlast this process, unless the result has been dropped by then.
    pub fn keep_after_exit(&self, names: &[MemoryFileName]) -> io::Result<Option<Arc<MemoryFile>>> {
        let memory = self.cache.0.memory.as_ref().filter(|_| !names.is_empty());
        memory.map(|memory| memory.keep_list(names)).transpose()
    }

    /// For reading files out, on one thread.
    pub fn copier(&self) -> FileCopier<'_> {
        FileCopier { files: self, buffer: Vec::new() }
    }

    /// For a mounted checkout, which may live long. It keeps only the pins of segments that it uses
    /// for the most part, so that a few files from each segment cannot tie up the whole cache. It
    /// keeps none if descriptors are short, and so needs no quota. Both values are then good only for dropping.
    pub fn split_off_sparsely_used(&mut self) -> PinnedFiles {
        (self.addresses, self.charge) = (Vec::new(), None);
        let is_short = self.cache.0.segments.lock().has_too_many();
        let is_sparse =
            |pin: &mut Pin| is_short || pin.used_bytes < body(&pin.segment).stored_bytes() / 2;
        let sparse = self.pins.extract_if(.., is_sparse).collect();
        PinnedFiles::new(self.cache.clone(), sparse, Vec::new())
    }

    pub(crate) fn pinned_segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.pins.iter().map(|pin| &pin.segment)
    }

    /// How much of what the caller wants is not written yet.
    pub(crate) fn awaited_bytes(&self) -> u64 {
        let awaited = self.pins.iter().filter(|pin| !pin.segment.outcome.initialized());
        awaited.map(|pin| pin.used_bytes).sum()
    }

    pub(crate) fn address(&self, index: usize) -> SlotAddress<Arc<Segment>> {
        let SlotAddress { segment, slot } = self.addresses[index];
        SlotAddress { segment: self.pins[segment as usize].segment.clone(), slot }
    }

    /// The one blob of a small file, or the chunks of a large one. There is at least one.
    pub(crate) fn slots(&self, index: usize) -> &[Slot] {
        let SlotAddress { segment, slot } = self.addresses[index];
        match body(&self.pins[segment as usize].segment) {
            SegmentBody { is_large_file: true, slots, .. } => slots,
            SegmentBody { slots, .. } => std::slice::from_ref(&slots[slot as usize]),
        }
    }
}

impl Drop for PinnedFiles {
    fn drop(&mut self) {
        let mut segments = self.cache.0.segments.lock();
        self.pins.iter().for_each(|pin| segments.unpin(pin));
        drop(segments);
        self.cache.evict();
    }
}

fn body(segment: &Segment) -> &SegmentBody {
    segment.body().expect("pinned files are handed out only once their segments are written")
}

/// Reads pinned files.
pub struct FileCopier<'a> {
    files: &'a PinnedFiles,
    buffer: Vec<u8>,
}

impl FileCopier<'_> {
    /// Writes a file's bytes, one verified blob at a time.
    ///
    /// [`io::ErrorKind::InvalidData`] means that the cache's copy went bad after it was pinned. That
    /// copy has been dropped, so pinning the file again fetches it again.
    pub fn copy(&mut self, index: usize, target: &mut impl Write) -> io::Result<()> {
        let PinnedFiles { cache, pins, addresses, .. } = self.files;
        let segment = &pins[addresses[index].segment as usize].segment;
        let damaged = |cause: io::Error| {
            cache.discard_damaged(segment, &cause);
            let message = format!("cannot read from {}: {cause}", cache.0.folder.display());
            io::Error::new(io::ErrorKind::InvalidData, message)
        };
        for slot in self.files.slots(index) {
            body(segment).read(slot, &mut self.buffer).map_err(damaged)?;
            target.write_all(&self.buffer)?;
        }
        Ok(())
    }
}
