//! Reads a file from the index's copy, or else from the regional caches. Every piece is verified against
//! its id, so a damaged copy costs only a fetch. All of this blocks.

use std::collections::HashMap;
use std::io::{self, Read};
use std::time::Instant;
use std::vec;

use bytes::{Buf, Bytes};
use futures::TryStreamExt;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use trunkline_client::Client;
use trunkline_model::{Chunk, Content, FileEntry, Mode, ObjectId, RepoPath, UnpackedObject};
use trunkline_protocol::{Error, ErrorCode, ObjectRequester, Result};

use crate::limits::{BATCH_FETCH_BYTES, BATCH_FILES, FETCHED_CACHE_BYTES, URGENT_BYTES_MAX};
use crate::stored_copy::StoredCopy;

/// The regional caches, and what has lately been fetched from them.
pub(crate) struct Upstream {
    /// Has the node's own token.
    pub(crate) client: Client,
    pub(crate) stop: CancellationToken,
    runtime: Handle,
    fetched: Cache<ObjectId, Bytes, PackedWeight>,
}

#[derive(Clone)]
struct PackedWeight;

impl Weighter<ObjectId, Bytes> for PackedWeight {
    fn weight(&self, _: &ObjectId, packed: &Bytes) -> u64 {
        const OVERHEAD_BYTES: u64 = 128;
        OVERHEAD_BYTES + packed.len() as u64
    }
}

impl Upstream {
    pub(crate) fn new(client: Client, stop: CancellationToken) -> Self {
        const USUAL_OBJECT_BYTES: u64 = 3 << 10;
        let count = (FETCHED_CACHE_BYTES / USUAL_OBJECT_BYTES) as usize;
        let fetched = Cache::with_weighter(count, FETCHED_CACHE_BYTES, PackedWeight);
        Upstream { client, stop, runtime: Handle::current(), fetched }
    }

    /// Blocks until a call has been answered, or the node stops.
    pub(crate) fn wait_for<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let answer = self.runtime.block_on(self.stop.run_until_cancelled(call));
        answer.unwrap_or_else(|| Err(stopping()))
    }
}

fn stopping() -> Error {
    Error::unavailable("the search node is shutting down; try again")
}

/// A file that may hold text, and where the index has a copy of it.
#[derive(Clone)]
pub(crate) struct FileSource<'a> {
    pub(crate) file: FileEntry,
    pub(crate) copy: Option<StoredCopy<'a>>,
}

impl FileSource<'_> {
    /// A file that must be fetched. Links and empty files have no lines.
    pub(crate) fn upstream(file: FileEntry) -> Option<Self> {
        let has_lines = matches!(file.mode, Mode::File | Mode::Exec) && file.size > 0;
        has_lines.then_some(FileSource { file, copy: None })
    }
}

/// Takes as many items as are fetched and worked on together.
pub(crate) fn next_batch<'a, T>(
    items: &mut impl Iterator<Item = T>,
    source_of: impl Fn(&T) -> Option<&FileSource<'a>>,
) -> Vec<T> {
    let (mut batch, mut fetch_bytes) = (Vec::new(), 0);
    while batch.len() < BATCH_FILES
        && fetch_bytes < BATCH_FETCH_BYTES
        && let Some(item) = items.next()
    {
        let to_fetch = source_of(&item).filter(|source| source.copy.is_none());
        fetch_bytes += to_fetch.map_or(0, |source| source.file.size);
        batch.push(item);
    }
    batch
}

/// Gets the objects that the index lacks, for one search or one update of the index.
pub(crate) trait ObjectSupply: Sync {
    /// The packed form of each object, unverified.
    fn fetch(&self, ids: Vec<ObjectId>) -> Result<HashMap<ObjectId, Bytes>>;

    /// Fails if the work should end.
    fn check_wanted(&self) -> Result<()>;

    /// Forgets a fetched object that has turned out to be damaged.
    fn forget(&self, id: ObjectId);
}

/// Supplies objects from the regional caches.
pub(crate) struct CacheSupply<'a> {
    pub(crate) upstream: &'a Upstream,
    /// The size of all files that the work may fetch, which decides its priority at the caches.
    pub(crate) total_bytes: u64,
    /// From then on, the work no longer gives way to jobs, however large it is.
    pub(crate) urgent_from: Option<Instant>,
    pub(crate) check_wanted: &'a (dyn Fn() -> Result<()> + Sync),
}

impl CacheSupply<'_> {
    fn requester(&self) -> ObjectRequester {
        let is_late = self.urgent_from.is_some_and(|from| from <= Instant::now());
        match is_late || self.total_bytes <= URGENT_BYTES_MAX {
            true => ObjectRequester::Client,
            false => ObjectRequester::Prewarm,
        }
    }
}

impl ObjectSupply for CacheSupply<'_> {
    fn fetch(&self, mut ids: Vec<ObjectId>) -> Result<HashMap<ObjectId, Bytes>> {
        let Upstream { client, fetched, .. } = self.upstream;
        let mut found =
            HashMap::from_iter(ids.iter().filter_map(|id| Some((*id, fetched.get(id)?))));
        ids.retain(|id| !found.contains_key(id));
        let requester = self.requester();
        let mut batches = client.objects(ids.clone(), requester).map_err(Error::of_landed_object);
        while let Some(batch) = self.upstream.wait_for(batches.try_next())? {
            self.check_wanted()?;
            metrics::counter!("trunkline_search_fetched_objects_total")
                .increment(batch.len() as u64);
            for object in batch {
                // The objects of a batch share one buffer.
                let packed = Bytes::copy_from_slice(&object.packed);
                fetched.insert(object.id, packed.clone());
                found.insert(object.id, packed);
            }
            if requester != self.requester() {
                ids.retain(|id| !found.contains_key(id));
                drop(batches);
                found.extend(self.fetch(ids)?);
                break;
            }
        }
        Ok(found)
    }

    fn check_wanted(&self) -> Result<()> {
        if self.upstream.stop.is_cancelled() { Err(stopping()) } else { (self.check_wanted)() }
    }

    fn forget(&self, id: ObjectId) {
        self.upstream.fetched.remove(&id);
    }
}

/// Opens the files of one batch.
pub(crate) struct BatchReader<'a> {
    supply: &'a dyn ObjectSupply,
    prefetched: HashMap<ObjectId, Bytes>,
}

impl<'a> BatchReader<'a> {
    /// Fetches, in one call, the files of which the index has no copy. The chunks of a large file come later.
    pub(crate) fn prefetch<'s>(
        supply: &'a dyn ObjectSupply,
        sources: impl Iterator<Item = &'s FileSource<'s>>,
    ) -> Result<Self> {
        let lacking = sources.filter(|source| source.copy.is_none());
        let prefetched =
            match supply.fetch(lacking.map(|source| source.file.content.into()).collect()) {
                // Each file is then fetched alone, so that the error names the one that is lost or purged.
                Err(error) if error.is_missing_object() || error.code == ErrorCode::Purged => {
                    HashMap::new()
                }
                answer => answer?,
            };
        Ok(BatchReader { supply, prefetched })
    }

    /// Fails if the work should end.
    pub(crate) fn check_wanted(&self) -> io::Result<()> {
        self.supply.check_wanted().map_err(io::Error::other)
    }

    /// `on_packed` sees the packed form of each object that is read.
    pub(crate) fn open<F>(&'a self, source: FileSource<'a>, on_packed: F) -> FileReader<'a, F> {
        FileReader { batch: self, source, chunks: None, piece: Bytes::new(), on_packed }
    }
}

/// The plain bytes of one file.
pub(crate) struct FileReader<'a, F> {
    batch: &'a BatchReader<'a>,
    source: FileSource<'a>,
    /// `None` until the object that the file's entry names has been read.
    chunks: Option<vec::IntoIter<Chunk>>,
    piece: Bytes,
    on_packed: F,
}

impl<F: FnMut(&[u8]) -> io::Result<()>> FileReader<'_, F> {
    /// Tells whether the file had another piece.
    fn advance(&mut self) -> io::Result<bool> {
        if self.chunks.is_none() {
            self.chunks = Some(vec::IntoIter::default());
            let file = self.source.file;
            match file.open(self.object(file.content.into())?).map_err(io::Error::other)? {
                Content::Whole(bytes) => self.piece = bytes,
                Content::Chunked(list) => self.chunks = Some(list.0.into_iter()),
            }
            return Ok(true);
        }
        let Some(chunk) = self.chunks.as_mut().and_then(Iterator::next) else { return Ok(false) };
        self.piece = self.object(chunk.blob)?.plain;
        Ok(true)
    }

    fn object(&mut self, id: ObjectId) -> io::Result<UnpackedObject> {
        self.batch.check_wanted()?;
        let (packed, object) = match self.source.copy.as_mut().and_then(|copy| copy.next_object(id))
        {
            Some(copied) => copied,
            None => self.fetch(id).map_err(io::Error::other)?,
        };
        (self.on_packed)(&packed)?;
        Ok(object)
    }

    fn fetch(&self, id: ObjectId) -> Result<(Bytes, UnpackedObject)> {
        let BatchReader { supply, prefetched } = self.batch;
        let packed = match prefetched.get(&id) {
            Some(packed) => packed.clone(),
            None => supply.fetch(vec![id])?.remove(&id).unwrap_or_default(),
        };
        let object = UnpackedObject::verify(id, &packed).map_err(|damage| {
            supply.forget(id);
            Error::unavailable(format!("{damage}; try again"))
        })?;
        Ok((packed, object))
    }
}

impl<F: FnMut(&[u8]) -> io::Result<()>> Read for FileReader<'_, F> {
    /// Fills the buffer across chunks, as `Grep::scan` requires.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() && (!self.piece.is_empty() || self.advance()?) {
            let length = self.piece.len().min(buffer.len() - filled);
            self.piece.copy_to_slice(&mut buffer[filled..filled + length]);
            filled += length;
        }
        Ok(filled)
    }
}

/// Names the file in an error that came through a [`FileReader`], or from the search of that file.
pub(crate) fn error_in_file(path: &RepoPath, cause: io::Error) -> Error {
    let mut error = cause.downcast::<Error>().unwrap_or_else(|cause| {
        Error::too_large(format!(
            "{cause}; if a line has over 128 MiB, leave the file out with a glob"
        ))
    });
    error.message = format!("at the file {path:?}: {}", error.message);
    error
}
