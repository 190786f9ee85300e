//! Fills bundles with popular files before any job asks for them.
//!
//! Objects are kept as they arrive, and verified when they are first read. The most popular files are
//! also unpacked into the memory, where the first jobs inherit them as if from an earlier job.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;
use trunkline_model::{Content, FileEntry, ObjectId, PACKED_HEADER_BYTES, RepoPath};
use trunkline_protocol::{Error, Result, Stream};

use crate::bundles::Verified;
use crate::download::{Download, compute};
use crate::limits::{
    INODE_BYTES, PAGE_BYTES, PREWARM_CAPACITY_PERCENT, PREWARM_MEMORY_DIVISOR,
    PREWARM_REQUEST_BYTES, PREWARM_REQUESTS_AT_ONCE,
};
use crate::{CachedContents, FileSettings, Upstream};

type Page = Vec<(RepoPath, FileEntry)>;

/// When prewarming stops.
#[derive(Debug, Clone, Copy)]
pub struct PrewarmLimits {
    /// The compressed bytes of popular files to hold, whether they are fetched or were there already.
    pub bytes: u64,
    /// The time that it may take, with all its waiting.
    pub time: Duration,
}

/// What prewarming has done.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Prewarmed {
    /// The compressed bytes of the popular files that the cache now holds.
    pub held_bytes: u64,
    /// What has crossed the network for those files.
    pub fetched_bytes: u64,
    /// Why it stopped.
    pub end: PrewarmEnd,
}

/// Why prewarming has stopped.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum PrewarmEnd {
    /// The cache holds every popular file.
    #[default]
    Complete,
    /// It holds as many bytes as were asked for, or as its capacity allows.
    Bytes,
    /// The time is up.
    Time,
}

struct Prewarm {
    /// With the upstream for prewarming.
    contents: CachedContents,
    bytes_max: u64,
    held_bytes: u64,
    fetched_bytes: Arc<AtomicU64>,
    /// Takes each page once all its requests have ended.
    held_pages: Option<mpsc::UnboundedSender<Page>>,
    /// How much more may be unpacked.
    memory_bytes: u64,
    requests: JoinSet<Result<EndedRequest>>,
    /// The most that those requests can add.
    reserved_bytes: u64,
    /// The first bytes of each id that has been counted. A file is listed again if it has a twin, or if
    /// its folder has fallen in the ranking between two pages.
    seen: HashSet<[u8; 8]>,
}

struct EndedRequest {
    reserved_bytes: u64,
    held_bytes: u64,
    page: Arc<Page>,
}

impl CachedContents {
    /// Fetches the files of `pages` from `upstream`, in their order, until a limit is reached. The first
    /// are unpacked for jobs that have this `umask`.
    pub async fn prewarm(
        &self,
        pages: Stream<Page>,
        upstream: Arc<dyn Upstream>,
        limits: PrewarmLimits,
        umask: u32,
    ) -> Result<Prewarmed> {
        let room_bytes = self.cache.bundle_capacity_bytes() / 100 * PREWARM_CAPACITY_PERCENT;
        let bytes_max = limits.bytes.min(room_bytes);
        let contents = CachedContents { upstream, ..self.clone() };
        let (held_bytes, fetched_bytes, requests, reserved_bytes, seen) = Default::default();
        let (held_pages, unpackable) = mpsc::unbounded_channel();
        let memory_bytes = self
            .cache
            .0
            .memory
            .as_ref()
            .map_or(0, |memory| memory.limit_bytes / PREWARM_MEMORY_DIVISOR);
        let mut prewarm = Prewarm {
            held_pages: Some(held_pages),
            memory_bytes,
            contents,
            bytes_max,
            held_bytes,
            fetched_bytes,
            requests,
            reserved_bytes,
            seen,
        };
        let work = async {
            let _turn = self.cache.0.prewarm_gate.turn.lock().await;
            futures::try_join!(prewarm.run(pages), self.unpack(unpackable, umask))
                .map(|(end, ())| end)
        };
        let end = timeout(limits.time, work).await.unwrap_or(Ok(PrewarmEnd::Time));
        // The new bundles may have taken room from idle segments.
        self.cache.evict();
        let fetched_bytes = prewarm.fetched_bytes.load(Ordering::Relaxed);
        Ok(Prewarmed { end: end?, held_bytes: prewarm.held_bytes, fetched_bytes })
    }

    /// Makes a tree of each page, and leaves it to later jobs.
    async fn unpack(&self, mut pages: mpsc::UnboundedReceiver<Page>, umask: u32) -> Result<()> {
        let contents = CachedContents { is_prewarming: true, ..self.clone() };
        while let Some(mut files) = pages.recv().await {
            self.cache.0.prewarm_gate.until_unpaused().await;
            let ids = files.iter().map(|(_, file)| file.content.into());
            let mut found = self.cache.0.bundles.find(self.trunk, ids).into_iter();
            files.retain(|_| found.next().flatten().is_some());
            files.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
            let settings = FileSettings::new(umask, SystemTime::now());
            let tree = contents.tree(&files.into(), settings).await?;
            drop(spawn_blocking(move || drop(tree)).await);
        }
        Ok(())
    }
}

impl Prewarm {
    async fn run(&mut self, mut pages: Stream<Page>) -> Result<PrewarmEnd> {
        let (mut is_whole, mut page) = (true, pages.try_next().await?);
        while let Some(files) = page.filter(|_| is_whole) {
            (is_whole, page) = futures::try_join!(self.hold_files(files), pages.try_next())?;
        }
        while self.finish_a_request().await? {}
        self.held_pages = None;
        Ok(if is_whole { PrewarmEnd::Complete } else { PrewarmEnd::Bytes })
    }

    /// Gives `false` if no request is under way.
    async fn finish_a_request(&mut self) -> Result<bool> {
        let Some(outcome) = self.requests.join_next().await else { return Ok(false) };
        let stopped = |_| Error::unavailable("the node cache is stopping; try again");
        let EndedRequest { reserved_bytes, held_bytes, page } = outcome.map_err(stopped)??;
        self.reserved_bytes -= reserved_bytes;
        self.held_bytes += held_bytes;
        self.release(page);
        Ok(true)
    }

    fn release(&mut self, page: Arc<Page>) {
        let Some(mut files) = Arc::into_inner(page) else { return };
        files.retain(|(_, file)| {
            let bytes = INODE_BYTES + file.size.next_multiple_of(PAGE_BYTES);
            let left_bytes = self.memory_bytes.checked_sub(bytes).filter(|_| !file.is_chunked());
            left_bytes.inspect(|bytes| self.memory_bytes = *bytes).is_some()
        });
        if let Some(held_pages) = self.held_pages.as_ref().filter(|_| !files.is_empty()) {
            drop(held_pages.send(files));
        }
    }

    /// Gives `false` if the limit on bytes has left something out.
    async fn hold_files(&mut self, page: Page) -> Result<bool> {
        let files =
            page.iter().map(|(_, file)| *file).filter(|file| self.is_new(file.content.into()));
        let (large, small): (Vec<_>, Vec<_>) = files.partition(FileEntry::is_chunked);
        let mut blobs = Vec::from_iter(small.iter().map(|file| (file.content.into(), file.size)));
        for file in large {
            // A list takes about 40 bytes for each chunk of 512 KiB.
            if file.size >> 13 > self.room_bytes() {
                continue;
            }
            let ids = vec![file.content.into()];
            self.held_bytes += hold(self.contents.clone(), ids, self.fetched_bytes.clone()).await?;
            let list = self.contents.cached(file.content.into()).map(|list| file.open(list));
            if let Some(Ok(Content::Chunked(list))) = list {
                let chunks = list.0.iter().filter(|chunk| self.is_new(chunk.blob));
                blobs.extend(chunks.map(|chunk| (chunk.blob, chunk.size.into())));
            }
        }
        let page = Arc::new(page);
        let is_whole = self.hold_objects(&blobs, &page).await;
        self.release(page);
        is_whole
    }

    fn room_bytes(&self) -> u64 {
        self.bytes_max.saturating_sub(self.held_bytes + self.reserved_bytes)
    }

    fn is_new(&mut self, id: ObjectId) -> bool {
        self.seen.insert(*id.0.first_chunk().expect("an id has 32 bytes"))
    }

    /// Takes ids with uncompressed sizes. Gives `false` if the limit on bytes has left one out.
    async fn hold_objects(
        &mut self,
        mut objects: &[(ObjectId, u64)],
        page: &Arc<Page>,
    ) -> Result<bool> {
        while !objects.is_empty() {
            // The compressed sizes are not known yet, so the requests keep within the limit even if
            // nothing is compressed.
            let room_bytes = self.room_bytes();
            let must_wait = self.requests.len() >= PREWARM_REQUESTS_AT_ONCE
                || room_bytes < PREWARM_REQUEST_BYTES;
            if must_wait && self.finish_a_request().await? {
                continue;
            }
            let (mut ids, mut bytes) = (Vec::new(), 0);
            for (id, size) in objects {
                let with_next = bytes + size + PACKED_HEADER_BYTES as u64;
                if with_next > room_bytes.min(PREWARM_REQUEST_BYTES) {
                    break;
                }
                ids.push(*id);
                bytes = with_next;
            }
            if ids.is_empty() {
                return Ok(false);
            }
            objects = &objects[ids.len()..];
            self.reserved_bytes += bytes;
            let request = hold(self.contents.clone(), ids, self.fetched_bytes.clone());
            let page = page.clone();
            self.requests.spawn(async move {
                Ok(EndedRequest { reserved_bytes: bytes, held_bytes: request.await?, page })
            });
        }
        Ok(true)
    }
}

/// Fetches those of the objects that are missing. Gives the compressed bytes of all that are then here.
async fn hold(
    contents: CachedContents,
    ids: Vec<ObjectId>,
    fetched_bytes: Arc<AtomicU64>,
) -> Result<u64> {
    let CachedContents { cache, trunk, upstream, .. } = contents;
    cache.0.prewarm_gate.until_unpaused().await;
    let (mut missing, mut held_bytes) = (Vec::new(), 0);
    for (id, found) in ids.iter().zip(cache.0.bundles.find(trunk, ids.iter().copied())) {
        match found {
            Some(object) => held_bytes += object.packed_bytes(),
            None => missing.push(*id),
        }
    }
    if missing.is_empty() {
        return Ok(held_bytes);
    }
    let mut download = Download::for_prewarming(upstream.objects_from_anywhere(missing.clone()));
    let mut arrived = HashMap::default();
    while let Some(batch) = download.next().await? {
        let bytes = std::mem::take(&mut download.received_bytes);
        fetched_bytes.fetch_add(bytes, Ordering::Relaxed);
        metrics::counter!("trunkline_cache_prewarm_bytes_total").increment(bytes);
        arrived.extend(batch.into_iter().map(|object| (object.id, object)));
    }
    // The region's caches answer in any order, but jobs read neighbours together.
    let objects = Vec::from_iter(missing.iter().filter_map(|id| arrived.remove(id)));
    held_bytes += objects.iter().map(|object| object.packed.len() as u64).sum::<u64>();
    let write = move || {
        let write = || cache.0.bundles.write(trunk, &objects, Verified::NotYet, &mut Vec::new());
        // A full disk ends the prewarming, but is no reason to drop what the cache holds.
        cache.in_folder(write).map_err(|cause| cache.unusable(&cause))
    };
    compute(write).await?;
    Ok(held_bytes)
}
