//! Erases purged contents from the cache, and refuses to read them.

use trunkline_model::{ContentId, ObjectId, Tombstones, TrunkId};
use trunkline_protocol::{Error, Result};

use crate::{CachedContents, NodeCache};

impl NodeCache {
    /// The tombstones of a trunk that this process has been given.
    pub fn tombstones(&self, trunk: TrunkId) -> Tombstones {
        self.0.bundles.with_tombstones(trunk, Tombstones::clone).unwrap_or_default()
    }

    /// Deletes the bundles that hold a purged object, and all that is unpacked and idle, which the
    /// other bundles can fill again. Running jobs keep their files. This blocks.
    pub fn erase(&self, trunk: TrunkId, tombstones: &Tombstones) {
        self.0.bundles.erase(trunk, tombstones);
        self.evict_idle_segments();
        self.forget_trees();
    }
}

impl CachedContents {
    /// See [`NodeCache::tombstones`].
    pub fn tombstones(&self) -> Tombstones {
        self.cache.tombstones(self.trunk)
    }

    /// A segment that a running job has pinned may still hold a purged content. Chunks are not refused,
    /// because a waiver may be on its way here.
    pub(crate) fn refuse_purged(&self, mut ids: impl Iterator<Item = ObjectId>) -> Result<()> {
        let purged = self.cache.0.bundles.with_tombstones(self.trunk, |known| {
            ids.find(|id| known.get(ContentId(id.0)).is_some())
        });
        purged.flatten().map_or(Ok(()), |id| Err(Error::purged(id)))
    }
}
