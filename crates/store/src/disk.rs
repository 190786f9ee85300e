//! Objects on a local disk, within a bound. The oldest go first.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use foyer::{
    BlockEngineConfig, Code, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCacheBuilder,
    HybridCachePolicy, Load, RecoverMode,
};
use metrics::counter;
use trunkline_model::{Object, ObjectId};

/// The disk is reclaimed a block at a time. Each is an open file, and no larger object is kept.
const BLOCKS: usize = 128;
const BLOCK_BYTES_MIN: usize = 2 << 20;
/// Objects that wait to be written. A disk that is further behind than this misses some.
const QUEUE_BYTES_MAX: usize = 32 << 20;
/// Nothing is queued with less room than this, because foyer may panic after a write has failed.
const FREE_BYTES_MIN: u64 = 2 * QUEUE_BYTES_MAX as u64;

/// A cache of objects in one folder, which survives restarts. Clones share it.
///
/// Nothing is synced, and nothing that is read back is trusted. So a failing disk costs only misses.
#[derive(Clone)]
pub struct DiskCache {
    cache: HybridCache<Key, Bytes>,
    folder: Arc<File>,
}

#[derive(Debug, PartialEq, Eq, Hash, Clone)]
struct Key(ObjectId);

impl Code for Key {
    fn encode(&self, writer: &mut impl io::Write) -> foyer::Result<()> {
        writer.write_all(&self.0.0).map_err(foyer::Error::io_error)
    }

    fn decode(reader: &mut impl io::Read) -> foyer::Result<Self> {
        let mut id = [0; 32];
        reader.read_exact(&mut id).map_err(foyer::Error::io_error)?;
        Ok(Key(ObjectId(id)))
    }

    fn estimated_size(&self) -> usize {
        size_of::<Self>()
    }
}

impl DiskCache {
    /// The least that [`Self::open`] accepts.
    pub const CAPACITY_BYTES_MIN: u64 = 8 * BLOCK_BYTES_MIN as u64;

    /// Opens or creates the cache. A folder must always be given the same capacity.
    pub async fn open(folder: &Path, capacity_bytes: u64) -> io::Result<Self> {
        if capacity_bytes < Self::CAPACITY_BYTES_MIN {
            let least = Self::CAPACITY_BYTES_MIN;
            return Err(io::Error::other(format!("a disk cache needs at least {least} bytes")));
        }
        std::fs::create_dir_all(folder)?;
        let capacity_bytes = capacity_bytes as usize;
        let device = FsDeviceBuilder::new(folder).with_capacity(capacity_bytes);
        let engine = BlockEngineConfig::new(device.build().map_err(io::Error::other)?)
            .with_block_size((capacity_bytes / BLOCKS).max(BLOCK_BYTES_MIN))
            .with_buffer_pool_size(QUEUE_BYTES_MAX.min(capacity_bytes / 4))
            .with_submit_queue_size_threshold(QUEUE_BYTES_MAX);
        // Callers have a memory tier of their own, so foyer's is given no room.
        let builder = HybridCacheBuilder::new()
            .with_policy(HybridCachePolicy::WriteOnInsertion)
            .memory(1)
            .with_shards(1)
            .storage()
            .with_engine_config(engine)
            .with_recover_mode(RecoverMode::Quiet);
        let cache = builder.build().await.map_err(io::Error::other)?;
        Ok(DiskCache { cache, folder: File::open(folder)?.into() })
    }

    /// False means that [`Self::get`] would find nothing. It does not touch the disk.
    pub fn may_hold(&self, id: ObjectId) -> bool {
        self.cache.storage().may_contains(&Key(id))
    }

    /// The verified object. A copy that is damaged or unreadable is dropped.
    pub async fn get(&self, id: ObjectId) -> Option<Object> {
        let object = match self.cache.storage().load(&Key(id)).await {
            Ok(Load::Miss | Load::Throttled) => return None,
            Ok(Load::Entry { value, .. }) => Object::verify(id, value).ok(),
            Ok(Load::Piece { piece, .. }) => Object::verify(id, piece.value().clone()).ok(),
            Err(_) => None,
        };
        if object.is_none() {
            counter!("trunkline_cache_disk_errors_total").increment(1);
            self.cache.remove(&Key(id));
        }
        object
    }

    /// Queues the object to be written, unless the disk is nearly full. It never waits.
    pub fn insert(&self, object: &Object) {
        let disk = rustix::fs::fstatvfs(&self.folder);
        if disk.is_ok_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) >= FREE_BYTES_MIN) {
            self.cache.insert(Key(object.id()), object.packed().clone());
        } else {
            counter!("trunkline_cache_disk_errors_total").increment(1);
        }
    }

    /// Waits until all that was queued has been written.
    pub async fn flush(&self) {
        self.cache.storage().wait().await;
    }
}
