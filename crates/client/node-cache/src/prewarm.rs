//! Fills bundles with popular files before any job asks for them.
//!
//! Objects are kept as they arrive, and verified when a job first reads them. Unpacking them now
//! would take several times the CPU, on a machine whose start is waiting.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use trunkline_model::{Content, FileEntry, ObjectId, PACKED_HEADER_BYTES};
use trunkline_protocol::{Error, Result, Stream};

use crate::bundles::Verified;
use crate::fetch::{Download, compute};
use crate::limits::{PREWARM_CAPACITY_PERCENT, PREWARM_REQUEST_BYTES, PREWARM_REQUESTS_AT_ONCE};
use crate::{CachedContents, Upstream};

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

/// Lets one caller prewarm at a time, and only while nobody else is fetching.
#[derive(Default)]
pub(crate) struct PrewarmGate {
    turn: Mutex<()>,
    pause_count: watch::Sender<usize>,
}

/// Keeps prewarming from sending its next request, until this is dropped.
pub(crate) struct PrewarmPause(watch::Sender<usize>);

impl PrewarmGate {
    pub fn pause(&self) -> PrewarmPause {
        self.pause_count.send_modify(|count| *count += 1);
        PrewarmPause(self.pause_count.clone())
    }

    async fn until_unpaused(&self) {
        drop(self.pause_count.subscribe().wait_for(|count| *count == 0).await);
    }
}

impl Drop for PrewarmPause {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

struct Prewarm {
    /// With the upstream for prewarming.
    contents: CachedContents,
    bytes_max: u64,
    held_bytes: u64,
    fetched_bytes: Arc<AtomicU64>,
    /// Each gives the bytes that were reserved for it, and those that it has stored.
    requests: JoinSet<Result<[u64; 2]>>,
    /// The most that those requests can add.
    reserved_bytes: u64,
    /// The first bytes of each id that has been counted. A file is listed again if it has a twin, or if
    /// its folder has fallen in the ranking between two pages.
    seen: HashSet<[u8; 8]>,
}

impl CachedContents {
    /// Fetches the files of `pages` from `upstream`, in their order, until a limit is reached.
    pub async fn prewarm(
        &self,
        pages: Stream<Vec<FileEntry>>,
        upstream: Arc<dyn Upstream>,
        limits: PrewarmLimits,
    ) -> Result<Prewarmed> {
        let room_bytes = self.cache.bundle_capacity_bytes() / 100 * PREWARM_CAPACITY_PERCENT;
        let bytes_max = limits.bytes.min(room_bytes);
        let contents = CachedContents { upstream, ..self.clone() };
        let (held_bytes, fetched_bytes, requests, reserved_bytes, seen) = Default::default();
        let mut prewarm = Prewarm {
            contents,
            bytes_max,
            held_bytes,
            fetched_bytes,
            requests,
            reserved_bytes,
            seen,
        };
        let end = timeout(limits.time, prewarm.run(pages)).await.unwrap_or(Ok(PrewarmEnd::Time));
        // The new bundles may have taken room from idle segments.
        self.cache.evict();
        let fetched_bytes = prewarm.fetched_bytes.load(Ordering::Relaxed);
        Ok(Prewarmed { end: end?, held_bytes: prewarm.held_bytes, fetched_bytes })
    }
}

impl Prewarm {
    async fn run(&mut self, mut pages: Stream<Vec<FileEntry>>) -> Result<PrewarmEnd> {
        let cache = self.contents.cache.clone();
        let _turn = cache.0.prewarm_gate.turn.lock().await;
        let (mut is_whole, mut page) = (true, pages.try_next().await?);
        while let Some(files) = page.filter(|_| is_whole) {
            (is_whole, page) = futures::try_join!(self.hold_files(files), pages.try_next())?;
        }
        while self.finish_a_request().await? {}
        Ok(if is_whole { PrewarmEnd::Complete } else { PrewarmEnd::Bytes })
    }

    /// Gives `false` if no request is under way.
    async fn finish_a_request(&mut self) -> Result<bool> {
        let Some(outcome) = self.requests.join_next().await else { return Ok(false) };
        let stopped = |_| Error::unavailable("the node cache is stopping; try again");
        let [reserved_bytes, stored_bytes] = outcome.map_err(stopped)??;
        self.reserved_bytes -= reserved_bytes;
        self.held_bytes += stored_bytes;
        Ok(true)
    }

    /// Gives `false` if the limit on bytes has left something out.
    async fn hold_files(&mut self, mut files: Vec<FileEntry>) -> Result<bool> {
        files.retain(|file| self.is_new(file.content.into()));
        let (large, small): (Vec<_>, Vec<_>) = files.into_iter().partition(FileEntry::is_chunked);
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
        self.hold_objects(&blobs).await
    }

    fn room_bytes(&self) -> u64 {
        self.bytes_max.saturating_sub(self.held_bytes + self.reserved_bytes)
    }

    fn is_new(&mut self, id: ObjectId) -> bool {
        self.seen.insert(*id.0.first_chunk().expect("an id has 32 bytes"))
    }

    /// Takes ids with uncompressed sizes. Gives `false` if the limit on bytes has left one out.
    async fn hold_objects(&mut self, mut objects: &[(ObjectId, u64)]) -> Result<bool> {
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
            self.requests.spawn(async move { Ok([bytes, request.await?]) });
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
