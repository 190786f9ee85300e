//! Fetches objects before any client asks for them: new contents, and copies for a standby.
//!
//! Lands of every size take the same path. The feed announces contents when they are uploaded and
//! when they land, and each cache queues the contents for which it is the owner or the standby.
//!
//! A queued object is not claimed, so a client that needs the object fetches it at once and does
//! not wait for the queue. Dropping queued work is therefore always safe.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use trunkline_model::{Change, FileEntry, ObjectId};
use trunkline_protocol::Uploaded;

use crate::limits::{
    PREFETCH_BATCH_BYTES, PREFETCH_BATCHES_AT_ONCE, PREFETCH_BYTES_PER_S, PREFETCH_QUEUE_OBJECTS,
    PREFETCH_WORK_BYTES_PER_OBJECT, STANDBY_COPY_DELAY,
};
use crate::objects::{KeyRole, ObjectCache, Purpose};

/// Decides what to prefetch, and queues it for background tasks.
pub(crate) struct Prefetcher {
    objects: Arc<ObjectCache>,
    /// The owner's work has its own queue, so that it never waits behind a standby's copies.
    owned: Arc<Queue>,
    copies: Arc<Queue>,
    allowance: Mutex<TokenBucket>,
}

impl Prefetcher {
    /// After a quiet period, up to `burst_bytes` are prefetched at full speed.
    pub(crate) fn start(
        objects: Arc<ObjectCache>,
        burst_bytes: u64,
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let mut start_queue = |delay| {
            let queue = Arc::<Queue>::default();
            tasks.spawn(fetch_queued(objects.clone(), queue.clone(), delay));
            queue
        };
        Prefetcher {
            owned: start_queue(Duration::ZERO),
            copies: start_queue(STANDBY_COPY_DELAY),
            allowance: Mutex::new(TokenBucket::full(burst_bytes)),
            objects,
        }
    }

    /// Prefetches the contents that a land, or one page of its file list, names.
    pub(crate) fn on_landed(&self, changes: &[Change]) {
        // A large file's id names only its chunk list. The upload has announced the chunks.
        let size = |file: FileEntry| if file.is_chunked() { 0 } else { file.size };
        let files = changes.iter().filter_map(|change| change.file);
        self.enqueue_share(files.map(|file| (file.content.into(), size(file))));
    }

    /// Prefetches contents whose land is still to come.
    pub(crate) fn on_uploaded(&self, uploaded: &Uploaded) {
        let mean_bytes = uploaded.packed_bytes / uploaded.objects.len().max(1) as u64;
        self.enqueue_share(uploaded.objects.iter().map(|id| (*id, mean_bytes)));
    }

    /// Copies objects that their owner has just fetched for a client.
    pub(crate) fn on_offered(&self, ids: Vec<ObjectId>) {
        self.copies.push(ids.into_iter().map(|id| (id, PREFETCH_WORK_BYTES_PER_OBJECT)).collect());
    }

    /// Queues the objects that this cache should hold and lacks, as far as the allowance goes.
    fn enqueue_share(&self, objects_and_sizes: impl Iterator<Item = (ObjectId, u64)>) {
        // The standbys have taken over the keys of a starved cache.
        if *trunkline_admission::starvation().borrow() {
            return count_dropped(objects_and_sizes.count());
        }
        let (mut owned, mut copies) = (Vec::new(), Vec::new());
        for (id, size) in objects_and_sizes.filter(|(id, _)| !self.objects.local.holds(*id)) {
            let entry = (id, size + PREFETCH_WORK_BYTES_PER_OBJECT);
            match self.objects.peers.role(id) {
                Some(KeyRole::Owner) => owned.push(entry),
                Some(KeyRole::Standby) => copies.push(entry),
                None => {}
            }
        }
        let mut allowance = self.allowance.lock();
        allowance.refill(Instant::now());
        for (queue, mut entries) in [(&self.owned, owned), (&self.copies, copies)] {
            let wanted = entries.len();
            entries.retain(|(_, cost_bytes)| allowance.try_take(*cost_bytes));
            count_dropped(wanted - entries.len());
            queue.push(entries);
        }
    }
}

/// Limits prefetching to what memory can keep until CI reads it. Without the limit, an import would
/// pass all of history through every cache.
struct TokenBucket {
    capacity_bytes: u64,
    available_bytes: u64,
    refilled_at: Instant,
}

impl TokenBucket {
    fn full(capacity_bytes: u64) -> Self {
        TokenBucket { capacity_bytes, available_bytes: capacity_bytes, refilled_at: Instant::now() }
    }

    fn refill(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        let earned_bytes = (elapsed.as_secs_f64() * PREFETCH_BYTES_PER_S as f64) as u64;
        self.available_bytes = self.capacity_bytes.min(self.available_bytes + earned_bytes);
    }

    fn try_take(&mut self, bytes: u64) -> bool {
        let left = self.available_bytes.checked_sub(bytes);
        left.inspect(|left| self.available_bytes = *left).is_some()
    }
}

/// Objects that wait to be prefetched, each with its cost in bytes. The newest leave first, so that
/// a small land does not wait behind a large one.
#[derive(Default)]
struct Queue {
    entries: Mutex<VecDeque<(ObjectId, u64)>>,
    pushed: Notify,
}

impl Queue {
    fn push(&self, new: Vec<(ObjectId, u64)>) {
        if new.is_empty() {
            return;
        }
        let mut entries = self.entries.lock();
        entries.extend(new);
        let excess = entries.len().saturating_sub(PREFETCH_QUEUE_OBJECTS);
        count_dropped(entries.drain(..excess).count());
        self.pushed.notify_one();
    }

    async fn wait_for_entry(&self) {
        while self.entries.lock().is_empty() {
            self.pushed.notified().await;
        }
    }

    fn pop_batch(&self) -> Vec<ObjectId> {
        let (mut entries, mut batch, mut batch_bytes) = (self.entries.lock(), Vec::new(), 0);
        while batch_bytes < PREFETCH_BATCH_BYTES
            && let Some((id, cost_bytes)) = entries.pop_back()
        {
            batch.push(id);
            batch_bytes += cost_bytes;
        }
        batch
    }
}

pub(crate) fn count_dropped(objects: usize) {
    counter!("trunkline_cache_prefetch_dropped_total").increment(objects as u64);
}

/// Once the queue is no longer empty, waits for `delay` so that many lands share a request.
async fn fetch_queued(objects: Arc<ObjectCache>, queue: Arc<Queue>, delay: Duration) {
    let permits = Arc::new(Semaphore::new(PREFETCH_BATCHES_AT_ONCE));
    loop {
        let permit = permits.clone().acquire_owned().await.expect("it is never closed");
        if queue.entries.lock().is_empty() {
            queue.wait_for_entry().await;
            if !delay.is_zero() {
                sleep(delay).await;
            }
        }
        let (objects, ids) = (objects.clone(), queue.pop_batch());
        tokio::spawn(async move {
            if let Err(error) = objects.load(ids, Purpose::Prefetch).await {
                tracing::debug!(%error, "a prefetch failed");
            }
            drop(permit);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_prefetched_and_then_only_what_the_rate_allows() {
        let mut bucket = TokenBucket::full(4 * PREFETCH_BYTES_PER_S);
        let start = bucket.refilled_at;
        assert!(bucket.try_take(4 * PREFETCH_BYTES_PER_S) && !bucket.try_take(1));
        bucket.refill(start + Duration::from_secs(1));
        assert!(bucket.try_take(PREFETCH_BYTES_PER_S) && !bucket.try_take(1));
        bucket.refill(start + Duration::from_secs(60));
        assert!(bucket.try_take(4 * PREFETCH_BYTES_PER_S) && !bucket.try_take(1));
    }

    #[test]
    fn a_small_land_does_not_wait_behind_a_large_one() {
        let queue = Queue::default();
        queue.push((0..100).map(|byte| (ObjectId([byte; 32]), PREFETCH_BATCH_BYTES)).collect());
        queue.push(vec![(ObjectId([200; 32]), 1)]);
        assert_eq!(queue.pop_batch(), [ObjectId([200; 32]), ObjectId([99; 32])]);
    }
}
