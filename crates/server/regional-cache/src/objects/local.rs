//! The objects that this cache holds: in memory, and on its disk.

use metrics::{counter, gauge};
use parking_lot::RwLock;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_follower::Erase;
use trunkline_model::{Object, ObjectId, Tombstones};
use trunkline_protocol::{Error, Result};
use trunkline_store::{DiskBatch, DiskCache, StoredObject};

const USUAL_OBJECT_BYTES: u64 = 3 << 10;
/// An object's entry in memory, its place in the table, and its buffer's reference count.
const OVERHEAD_BYTES: usize = 192;

pub(crate) struct LocalObjects {
    memory: Cache<ObjectId, Object, ObjectWeight>,
    disk: DiskCache,
    /// These objects are never kept again.
    erased: RwLock<Tombstones>,
}

#[derive(Clone)]
struct ObjectWeight;

impl Weighter<ObjectId, Object> for ObjectWeight {
    fn weight(&self, _: &ObjectId, object: &Object) -> u64 {
        (OVERHEAD_BYTES + object.packed().len()) as u64
    }
}

impl Erase for LocalObjects {
    async fn erase(&self, tombstones: &Tombstones) -> Result<()> {
        *self.erased.write() = tombstones.clone();
        tombstones.objects().iter().for_each(|id| drop(self.memory.remove(id)));
        let erased = self.disk.erase(tombstones.clone()).await;
        erased.map_err(|cause| Error::unavailable(format!("the cache's disk has failed: {cause}")))
    }
}

impl LocalObjects {
    pub(crate) fn new(memory_bytes: u64, disk: DiskCache) -> Self {
        LocalObjects {
            memory: crate::memory::bounded(memory_bytes, USUAL_OBJECT_BYTES, ObjectWeight),
            disk,
            erased: RwLock::default(),
        }
    }

    pub(super) fn get_from_memory(&self, id: ObjectId) -> Option<Object> {
        self.memory.get(&id)
    }

    pub(super) fn find_on_disk(&self, id: ObjectId) -> Option<StoredObject> {
        self.disk.find(id)
    }

    pub(crate) fn holds(&self, id: ObjectId) -> bool {
        self.memory.contains_key(&id) || self.disk.find(id).is_some()
    }

    /// The space that the object takes in memory or on the disk, whichever is more.
    pub(crate) fn held_bytes(&self, id: ObjectId) -> u64 {
        let in_memory = self.memory.peek(&id).map(|object| object.packed().len());
        let bytes = in_memory.or_else(|| Some(self.disk.find(id)?.bytes()));
        (OVERHEAD_BYTES + bytes.unwrap_or(0)) as u64
    }

    /// Reads objects from the disk, and keeps the intact ones in memory if asked to.
    pub(super) async fn load_from_disk(&self, wanted: Vec<StoredObject>, keeps: bool) -> DiskBatch {
        let batch = self.disk.read(wanted).await;
        counter!("trunkline_cache_disk_hits_total").increment(batch.objects.len() as u64);
        batch.objects.iter().filter(|_| keeps).for_each(|object| self.insert_in_memory(object));
        gauge!("trunkline_cache_memory_bytes").set(self.memory_bytes() as f64);
        batch
    }

    /// Stores an object in memory and on the disk. The object must have its own buffer, because a
    /// slice of a shared buffer would hold more memory than is counted.
    pub(crate) fn insert(&self, object: &Object) {
        self.insert_in_memory(object);
        self.disk.insert(object);
    }

    pub(crate) fn insert_in_memory(&self, object: &Object) {
        let erased = self.erased.read();
        if !erased.covers(object.id()) {
            self.memory.insert(object.id(), object.clone());
        }
    }

    pub(super) fn is_erased(&self, id: ObjectId) -> bool {
        self.erased.read().covers(id)
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.memory.weight()
    }

    /// Waits until the disk has caught up.
    pub(crate) async fn flush(&self) {
        self.disk.flush().await;
    }
}
