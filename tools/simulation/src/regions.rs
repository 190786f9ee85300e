//! Three regions, over which five hosts are spread as 2+2+1. Each of the first two has a blob store.

use trunkline_state::FEATURE_LEVEL;

use crate::{StoreHealth, Violation, World};

const REGION_COUNT: usize = 3;

impl World {
    /// Regions are numbered from 0. A spare host is in the last.
    pub fn region_of(&self, host: usize) -> usize {
        (host / self.options.replicas.div_ceil(REGION_COUNT)).min(REGION_COUNT - 1)
    }

    fn hosts_in(&self, region: usize) -> Vec<usize> {
        (0..self.options.replicas).filter(|host| self.region_of(*host) == region).collect()
    }

    /// Cuts the power of a region's hosts, and silences its blob store.
    pub fn lose_region(&mut self, region: usize) {
        self.hosts_in(region).into_iter().for_each(|host| self.cut_power(host));
        if let Some(store) = self.stores.get(region) {
            *store.health.lock() = StoreHealth::Silent;
        }
    }

    /// Holds up all traffic into and out of a region, until [`Self::heal`].
    pub fn cut_off_region(&mut self, region: usize) {
        let inside = self.hosts_in(region);
        let outside = self.all_but(&inside);
        self.cut(&inside, &outside);
        for (its_region, store) in self.stores.iter().enumerate() {
            store.cut_off.lock().extend(if its_region == region { &outside } else { &inside });
        }
    }

    /// Makes every blob store work again.
    pub fn bring_stores_back(&mut self) {
        self.stores.iter().for_each(|store| *store.health.lock() = StoreHealth::Up);
    }

    /// A new cluster uses its second blob store fully only once it has reached the newest feature level.
    pub fn wait_for_feature_level(&mut self) -> Result<(), Violation> {
        let is_raised = |world: &Self| {
            world.hosts.iter().all(|host| host.info().feature_level == FEATURE_LEVEL)
        };
        self.run_until("the feature level is raised", is_raised)
    }
}
