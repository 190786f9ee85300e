//! Deletes the bundles that may hold a purged object.

use trunkline_model::{Tombstones, TrunkId};

use super::Bundles;

impl Bundles {
    /// Looks at a trunk's tombstones, if it has any.
    pub fn with_tombstones<T>(
        &self,
        trunk: TrunkId,
        look: impl FnOnce(&Tombstones) -> T,
    ) -> Option<T> {
        self.tombstones.read().get(&trunk).map(look)
    }

    /// Also deletes such bundles of other trunks, because a restored cluster has a new trunk id.
    pub fn erase(&self, trunk: TrunkId, tombstones: &Tombstones) {
        // This waits for the writes that are under way.
        let mut by_trunk = self.tombstones.write();
        let known = by_trunk.entry(trunk).or_default();
        *known = known.union(tombstones);
        let holders = self.index.lock().remove_holders(|id| tombstones.covers(id));
        holders.iter().for_each(|bundle| self.remove_files(bundle));
    }
}
