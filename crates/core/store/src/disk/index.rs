//! Where each object is on the disk, in about 30 bytes of memory for each.

use foldhash::HashMap;
use parking_lot::RwLock;
use trunkline_model::ObjectId;

/// Growing a shard or evicting from it holds up its readers, so a shard must be small.
const SHARDS: usize = 256;

/// The start of an object's id. Of two objects with one key, the disk holds only the later. A read of
/// the earlier is a miss, because a record holds the whole id.
pub(super) type Key = [u8; 8];

pub(super) fn key_of(id: ObjectId) -> Key {
    *id.0.first_chunk().expect("an id has 32 bytes")
}

/// The place of a record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Location {
    pub(super) segment: u32,
    pub(super) offset: u32,
    pub(super) len: u32,
}

impl Location {
    pub(super) fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }
}

pub(super) struct Index([RwLock<HashMap<Key, Location>>; SHARDS]);

impl Default for Index {
    fn default() -> Self {
        Index(std::array::from_fn(|_| RwLock::default()))
    }
}

impl Index {
    fn shard(&self, key: Key) -> &RwLock<HashMap<Key, Location>> {
        &self.0[usize::from(key[0])]
    }

    pub(super) fn get(&self, id: ObjectId) -> Option<Location> {
        let key = key_of(id);
        self.shard(key).read().get(&key).copied()
    }

    pub(super) fn insert(&self, key: Key, location: Location) {
        self.shard(key).write().insert(key, location);
    }

    /// Removes the object unless it has been written again elsewhere. Returns whether it did.
    pub(super) fn remove(&self, id: ObjectId, location: Location) -> bool {
        let key = key_of(id);
        let mut shard = self.shard(key).write();
        shard.get(&key) == Some(&location) && shard.remove(&key).is_some()
    }

    pub(super) fn remove_segment(&self, number: u32) {
        for shard in &self.0 {
            shard.write().retain(|_, location| location.segment != number);
        }
    }
}
