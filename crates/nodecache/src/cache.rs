//! The folder, and what all of its users share.

use std::fs;
use std::io;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use trunkline_model::TrunkId;
use trunkline_protocol::Error;

use crate::inventory::Inventory;
use crate::segment::{Segment, make_folder};
use crate::{Contents, Upstream};

/// The most plain bytes that may be asked for and not yet written, which bounds memory.
pub(crate) const IN_FLIGHT_KIB_MAX: u32 = 256 << 10;

/// One machine's cache. Cloning is cheap.
#[derive(Clone)]
pub struct NodeCache(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub folder: PathBuf,
    pub inventory: Mutex<Inventory>,
    pub in_flight_kib: Arc<Semaphore>,
    /// Work queues here in order of arrival, so an earlier job is not slowed by a later one.
    cores: Semaphore,
}

impl NodeCache {
    /// Takes over what an earlier process left in `folder`, or makes the folder.
    pub fn open(folder: &Path, capacity_bytes: u64) -> io::Result<Self> {
        make_folder(folder)?;
        let mut inventory = Inventory::new(folder.to_owned(), capacity_bytes);
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let Some(Ok(number)) = entry.file_name().to_str().map(str::parse) else { continue };
            match Segment::found(number, entry.path()) {
                Ok((segment, file_bytes)) => inventory.adopt(segment, file_bytes),
                Err(_) => fs::remove_file(entry.path())?,
            }
        }
        let cache = NodeCache(Arc::new(Shared {
            folder: folder.to_owned(),
            inventory: Mutex::new(inventory),
            in_flight_kib: Arc::new(Semaphore::new(IN_FLIGHT_KIB_MAX as usize)),
            cores: Semaphore::new(std::thread::available_parallelism().map_or(1, NonZero::get)),
        }));
        cache.trim();
        Ok(cache)
    }

    /// The cache as seen from one trunk, with misses going to `upstream`.
    pub fn contents(&self, trunk: TrunkId, upstream: Arc<dyn Upstream>) -> Contents {
        Contents { cache: self.clone(), trunk, upstream }
    }

    /// Takes effect with the next eviction.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.inventory.lock().capacity_bytes = capacity_bytes;
    }

    /// Evicts until the segments fit.
    pub(crate) fn trim(&self) {
        let mut inventory = self.0.inventory.lock();
        let evicted = inventory.evict();
        metrics::gauge!("trunkline_cache_disk_bytes").set(inventory.charged_bytes() as f64);
        drop(inventory);
        evicted.iter().for_each(|segment| remove(segment));
    }

    /// Drops a segment that is of no use. Checkouts that the kernel serves from it keep the file.
    pub(crate) fn discard(&self, segment: &Segment) {
        self.0.inventory.lock().forget(segment.number);
        remove(segment);
    }

    /// Drops a segment that failed a check.
    pub(crate) fn discard_damaged(&self, segment: &Segment, cause: &io::Error) {
        // An evicted segment vanishes under those who read without a pin.
        if cause.kind() != io::ErrorKind::NotFound {
            tracing::warn!(path = %segment.path.display(), %cause, "dropping a damaged segment");
            metrics::counter!("trunkline_cache_damaged_total").increment(1);
        }
        self.discard(segment);
    }

    /// Runs work that keeps a core busy.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _core = self.0.cores.acquire().await;
        match tokio::task::spawn_blocking(work).await {
            Ok(done) => done,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    pub(crate) fn disk_error(&self, cause: &io::Error) -> Error {
        let folder = self.0.folder.display();
        Error::unavailable(format!("cannot use the node cache in {folder}: {cause}"))
    }
}

fn remove(segment: &Segment) {
    if let Err(cause) = fs::remove_file(&segment.path)
        && cause.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(path = %segment.path.display(), %cause, "cannot remove a segment");
    }
}
