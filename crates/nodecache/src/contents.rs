//! The cache as seen from one trunk: files, ranges and objects, fetched if they are missing.

use std::sync::Arc;

use bytes::Bytes;
use trunkline_model::{Content, FileEntry, ObjectId, TrunkId, Unpacked};
use trunkline_protocol::{Error, PackedObject, Result, Stream};

use crate::holding::TRIES_MAX;
use crate::inventory::{Key, SEGMENT_BYTES};
use crate::shelf::Reader;
use crate::{BLOCK_BYTES, Held, Holding, NodeCache};

/// For laying out objects whose size nobody has said.
const SIZE_GUESS_BYTES: u64 = 8 << 10;

/// Where misses go.
pub trait Upstream: Send + Sync + 'static {
    /// Each of these distinct objects, in batches and in any order. They need not be verified.
    fn objects(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>>;
}

/// One trunk's contents. Cloning is cheap.
#[derive(Clone)]
pub struct Contents {
    pub(crate) cache: NodeCache,
    pub(crate) trunk: TrunkId,
    pub(crate) upstream: Arc<dyn Upstream>,
}

impl Contents {
    /// How many of these files, from the first, may be held at once. Each segment is an open file.
    pub fn holdable<'a>(&self, files: impl Iterator<Item = &'a FileEntry>) -> usize {
        let mut room_bytes = (self.cache.0.descriptors / 4).max(1).saturating_mul(SEGMENT_BYTES);
        let fits = |file: &&FileEntry| {
            let bytes = file.size.min(SEGMENT_BYTES).next_multiple_of(BLOCK_BYTES);
            room_bytes.checked_sub(bytes).map(|left| room_bytes = left).is_some()
        };
        files.take_while(fits).count()
    }

    /// Brings any number of files into the cache, and holds none.
    pub async fn prefetch(&self, mut files: &[FileEntry]) -> Result<()> {
        while !files.is_empty() {
            let (now, later) = files.split_at(self.holdable(files.iter()));
            self.hold(now).await?;
            files = later;
        }
        Ok(())
    }

    /// Brings these files onto the disk, each in one piece, and keeps them there while the answer
    /// lives. All that is missing is asked for at once.
    pub async fn hold(&self, files: &[FileEntry]) -> Result<Held> {
        self.start_holding(files, &[]).finish().await
    }

    /// The first half of [`Self::hold`], which starts the fetch.
    ///
    /// Later jobs may want these files in groups, which start at these rising indices. What is
    /// fetched for one shares no segment with another, so each is evicted alone.
    pub fn start_holding<'a>(&'a self, files: &'a [FileEntry], starts: &'a [usize]) -> Holding<'a> {
        Holding::of_files(self, files, starts)
    }

    /// Objects of any kind, in the order asked for. They are all in memory at once.
    pub async fn objects(&self, ids: &[ObjectId]) -> Result<Vec<Unpacked>> {
        let mut found: Vec<_> = ids.iter().map(|id| self.cached(*id)).collect();
        for _ in 0..TRIES_MAX {
            let missing = ids.iter().zip(&found).filter(|(_, object)| object.is_none());
            let wanted: Vec<_> =
                missing.map(|(id, _)| (Key::Object(*id), SIZE_GUESS_BYTES)).collect();
            if wanted.is_empty() {
                return Ok(found.into_iter().flatten().collect());
            }
            let _held = Holding::of_keys(self, wanted, &[]).finish().await?;
            for (id, object) in ids.iter().zip(&mut found).filter(|(_, object)| object.is_none()) {
                *object = self.read_back(*id);
            }
        }
        Err(self.keeps_failing())
    }

    /// The object, if it is on the disk and undamaged. Never asks upstream.
    pub fn cached(&self, id: ObjectId) -> Option<Unpacked> {
        let found = self.read_back(id).or_else(|| self.unshelve(id));
        found.inspect(|_| metrics::counter!("trunkline_cache_hits_total").increment(1))
    }

    /// Up to `length` bytes of a file. Of a large one, only the chunks in that range are fetched.
    pub async fn read(&self, file: &FileEntry, offset: u64, length: usize) -> Result<Bytes> {
        let end = offset.saturating_add(length as u64).min(file.size);
        if offset >= end {
            return Ok(Bytes::new());
        }
        let object = self.objects(&[file.content.into()]).await?.remove(0);
        let list = match file.open(object)? {
            Content::Whole(bytes) => return Ok(bytes.slice(offset as usize..end as usize)),
            Content::Chunked(list) => list,
        };
        let (mut ids, mut ranges, mut start) = (Vec::new(), Vec::new(), 0);
        for chunk in list.0 {
            let stop = start + u64::from(chunk.size);
            if start < end && offset < stop {
                ids.push(chunk.blob);
                ranges.push((offset.max(start) - start) as usize..(end.min(stop) - start) as usize);
            }
            start = stop;
        }
        let mut bytes = Vec::with_capacity((end - offset) as usize);
        for (chunk, range) in self.objects(&ids).await?.iter().zip(ranges) {
            let short = || Error::invalid(format!("chunk {} is shorter than listed", chunk.id));
            bytes.extend_from_slice(chunk.plain.get(range).ok_or_else(short)?);
        }
        Ok(bytes.into())
    }

    fn read_back(&self, id: ObjectId) -> Option<Unpacked> {
        let place = {
            let mut inventory = self.cache.0.inventory.lock();
            let whole = inventory.peek(self.trunk, Key::Object(id));
            whole.or_else(|| inventory.peek(self.trunk, Key::Chunk(id)))?
        };
        let body = place.segment.body()?;
        let (slot, mut plain) = (body.slots[place.slot as usize], Vec::new());
        let read = place.segment.read(&slot, &mut plain);
        read.inspect_err(|cause| self.cache.discard_damaged(&place.segment, cause)).ok()?;
        Some(Unpacked { id, kind: slot.kind, plain: plain.into() })
    }

    fn unshelve(&self, id: ObjectId) -> Option<Unpacked> {
        let (shelved, mut packed) = (self.cache.0.shelf.lock().find(self.trunk, id)?, Vec::new());
        let read = Reader::default().read(&shelved, &mut packed).ok();
        let object = read.and_then(|()| Unpacked::verify(id, &packed.into()).ok());
        if object.is_none() {
            self.cache.discard_bundle(&shelved.bundle);
        }
        object
    }

    pub(crate) fn keeps_failing(&self) -> Error {
        let folder = self.cache.0.folder.display();
        Error::unavailable(format!(
            "contents keep getting lost on their way into {folder}; try again, and check that disk"
        ))
    }
}
