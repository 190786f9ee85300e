//! A bounded cache of objects on a local disk. The oldest objects are evicted first.
//!
//! Objects are appended to `segment` files by one `writer` thread, and found through an `index` in
//! memory. A reader makes one system call for each run of neighbours, and changes threads only for
//! what the page cache lacks. See journal/150-a-regional-caches-disk.md.

mod erase;
mod index;
mod segment;
mod writeback;
mod writer;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};

use index::{Index, Location};
use metrics::counter;
use parking_lot::RwLock;
use segment::Segment;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_blocking;
use trunkline_model::{Object, ObjectId, Tombstones};
use writer::{Task, Writer, queued_bytes};

/// Objects are dropped while this many bytes wait for the disk.
const QUEUE_BYTES_MAX: usize = 32 << 20;
/// Each batch that is being read takes a thread, and twice its size in memory.
const BATCHES_AT_ONCE: usize = 64;
/// Skipping this many bytes between two objects costs less than another system call.
const GAP_BYTES_MAX: u64 = 4 << 10;

/// A cache of objects in one folder, which survives restarts. Clones share it.
///
/// Nothing is synced. Each object is stored with its id and a checksum, which every read compares. A
/// failing disk therefore causes only misses.
#[derive(Clone)]
pub struct DiskCache {
    state: Arc<CacheState>,
    /// The writer ends when the last clone is dropped.
    tasks: mpsc::Sender<Task>,
    read_permits: Arc<Semaphore>,
}

#[derive(Default)]
struct CacheState {
    index: Index,
    /// By number, which is their order of age. Only the writer changes this.
    segments: RwLock<BTreeMap<u32, Arc<Segment>>>,
    queued_bytes: AtomicUsize,
}

/// Where the disk probably holds an object.
#[derive(Debug, Clone, Copy)]
pub struct StoredObject {
    id: ObjectId,
    location: Location,
}

impl StoredObject {
    /// The space that it takes on the disk.
    pub fn bytes(&self) -> usize {
        self.location.len as usize
    }
}

/// The outcome of [`DiskCache::read`].
#[derive(Debug, Default)]
pub struct DiskBatch {
    /// The intact objects. Each has its own buffer.
    pub objects: Vec<Object>,
    /// The objects that were damaged or evicted. The cache no longer finds those copies.
    pub lost: Vec<ObjectId>,
}

impl DiskCache {
    /// The smallest capacity that [`Self::open`] accepts.
    pub const CAPACITY_BYTES_MIN: u64 = 8 * writer::SEGMENT_BYTES_MIN;

    /// Opens or creates the cache. This reads 16 bytes for each stored object.
    pub async fn open(folder: &Path, capacity_bytes: u64) -> io::Result<Self> {
        if capacity_bytes < Self::CAPACITY_BYTES_MIN {
            let least = Self::CAPACITY_BYTES_MIN;
            return Err(io::Error::other(format!("a disk cache needs at least {least} bytes")));
        }
        let (state, (tasks, received)) = (Arc::<CacheState>::default(), mpsc::channel());
        let (folder, shared) = (folder.to_owned(), state.clone());
        let writer = spawn_blocking(move || Writer::open(folder, capacity_bytes, shared)).await??;
        std::thread::Builder::new()
            .name("disk-cache".into())
            .spawn(move || writer.run(&received))?;
        Ok(DiskCache { state, tasks, read_permits: Arc::new(Semaphore::new(BATCHES_AT_ONCE)) })
    }

    /// Looks an object up without touching the disk.
    pub fn find(&self, id: ObjectId) -> Option<StoredObject> {
        self.state.index.get(id).map(|location| StoredObject { id, location })
    }

    /// Reads a batch of objects, in any order.
    pub async fn read(&self, mut wanted: Vec<StoredObject>) -> DiskBatch {
        wanted.sort_unstable_by_key(|stored| stored.location);
        let mut batch = DiskBatch::default();
        let uncached = self.state.read_from_page_cache(&wanted, &mut batch);
        if uncached.is_empty() {
            return batch;
        }
        let permit = self.read_permits.clone().acquire_owned().await.expect("it is never closed");
        let state = self.state.clone();
        let read = spawn_blocking(move || {
            let _permit = permit;
            state.read_from_device(&uncached, &mut batch);
            batch
        });
        match read.await {
            Ok(batch) => batch,
            // Only the end of the runtime cancels the read, and that ends this task too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Queues a verified object to be written, without waiting. The object is dropped if the queue is
    /// full.
    pub fn insert(&self, object: &Object) {
        if self.state.queued_bytes.load(Ordering::Relaxed) < QUEUE_BYTES_MAX {
            self.state.queued_bytes.fetch_add(queued_bytes(object), Ordering::Relaxed);
            self.tasks.send(Task::Write(object.clone())).ok();
        }
    }

    /// Deletes each segment that may hold a purged object, and writes no such object from now on.
    pub async fn erase(&self, tombstones: Tombstones) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        self.tasks.send(Task::Erase(tombstones, done)).ok();
        outcome.await.map_err(io::Error::other)?
    }

    /// Waits until every queued object has been written or dropped.
    pub async fn flush(&self) {
        let (done, wait) = oneshot::channel();
        self.tasks.send(Task::Flush(done)).ok();
        wait.await.ok();
    }
}

impl CacheState {
    /// Never waits for the device. Returns the objects that it could not read.
    fn read_from_page_cache(
        &self,
        wanted: &[StoredObject],
        batch: &mut DiskBatch,
    ) -> Vec<StoredObject> {
        let (mut buffer, mut uncached) = (Vec::new(), Vec::new());
        for (segment, run) in self.runs(wanted) {
            match segment.and_then(|segment| segment.read_cached(span(run), &mut buffer)) {
                Some(bytes) => self.unpack(run, bytes, batch),
                None => uncached.extend_from_slice(run),
            }
        }
        uncached
    }

    fn read_from_device(&self, wanted: &[StoredObject], batch: &mut DiskBatch) {
        // Starting all reads first lets the device work on them together.
        for (segment, run) in self.runs(wanted) {
            segment.inspect(|segment| segment.start_read(span(run)));
        }
        let mut buffer = Vec::new();
        for (segment, run) in self.runs(wanted) {
            let bytes = segment.and_then(|segment| segment.read(span(run), &mut buffer).ok());
            self.unpack(run, bytes.unwrap_or_default(), batch);
        }
    }

    /// Groups sorted objects into runs of neighbours, each with its segment unless that was evicted.
    fn runs<'w>(
        &self,
        wanted: &'w [StoredObject],
    ) -> impl Iterator<Item = (Option<Arc<Segment>>, &'w [StoredObject])> {
        let runs = wanted.chunk_by(|first, second| {
            let (first, second) = (first.location, second.location);
            first.segment == second.segment
                && u64::from(second.offset) <= first.end() + GAP_BYTES_MAX
        });
        runs.map(|run| (self.segments.read().get(&run[0].location.segment).cloned(), run))
    }

    /// Takes the objects of a run out of the bytes that were read for it, and forgets the others.
    fn unpack(&self, run: &[StoredObject], bytes: &[u8], batch: &mut DiskBatch) {
        for StoredObject { id, location } in run {
            let start = (location.offset - run[0].location.offset) as usize;
            let record = bytes.get(start..start + location.len as usize);
            match record.and_then(|record| segment::decode_record(*id, record)) {
                Some(object) => batch.objects.push(object),
                None => {
                    // An object that was evicted since its lookup is no longer in the index.
                    count_errors(self.index.remove(*id, *location).into());
                    batch.lost.push(*id);
                }
            }
        }
    }
}

/// The bytes of a segment that hold a run of objects.
fn span(run: &[StoredObject]) -> std::ops::Range<u64> {
    let end = run.iter().map(|stored| stored.location.end()).max();
    run[0].location.offset.into()..end.expect("a run is never empty")
}

fn count_errors(objects: usize) {
    counter!("trunkline_cache_disk_errors_total").increment(objects as u64);
}
