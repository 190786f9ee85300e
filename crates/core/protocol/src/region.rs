//! Which cache of a region owns a key: rendezvous hashing.
//!
//! Clients and caches of all versions must agree on the owner, so this function must not change.
//! Object ids are already hashes, so a score needs only a few multiplications.

use std::cmp::Reverse;

use trunkline_model::{ObjectId, ObjectKind};

/// The caches among which keys are shared. Their order does not affect who owns what.
#[derive(Debug, Clone)]
pub struct Region {
    seeds: Vec<u64>,
}

impl Region {
    /// From [`Status::region`](crate::Status::region). Answers are indices into `urls`.
    pub fn new(urls: &[impl AsRef<str>]) -> Self {
        let seed = |url: &str| prefix(ObjectKind::Blob.id_of(url.trim_end_matches('/').as_bytes()));
        Region { seeds: urls.iter().map(|url| seed(url.as_ref())).collect() }
    }

    /// The cache that ranks highest for `id` among those that are `usable`.
    pub fn owner(&self, id: ObjectId, usable: impl Fn(usize) -> bool) -> Option<usize> {
        let usable = (0..self.seeds.len()).filter(|cache| usable(*cache));
        usable.max_by_key(|cache| self.score(*cache, id))
    }

    /// Every cache: the owner of `id`, then its standby, and so on.
    pub fn ranking(&self, id: ObjectId) -> Vec<usize> {
        let mut caches: Vec<_> = (0..self.seeds.len()).collect();
        caches.sort_by_key(|cache| Reverse(self.score(*cache, id)));
        caches
    }

    /// SplitMix64's finaliser: a bijection, so distinct seeds never tie.
    fn score(&self, cache: usize, id: ObjectId) -> u64 {
        let mut bits = self.seeds[cache] ^ prefix(id);
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }
}

pub(crate) fn prefix(id: ObjectId) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an id has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_spread_evenly_and_only_a_lost_caches_keys_move() {
        let urls = ["http://a", "http://b", "http://c", "http://d"];
        let (all, without_first) = (Region::new(&urls), Region::new(&urls[1..]));
        let mut owned = [0; 4];
        for number in 0..40_000_u32 {
            let id = ObjectKind::Blob.id_of(&number.to_le_bytes());
            let ranking = all.ranking(id);
            assert_eq!(all.owner(id, |_| true), Some(ranking[0]));
            owned[ranking[0]] += 1;
            let heir = ranking.into_iter().find(|cache| *cache != 0);
            assert_eq!(all.owner(id, |cache| cache != 0), heir);
            assert_eq!(without_first.owner(id, |_| true).map(|cache| cache + 1), heir);
        }
        assert!(owned.iter().all(|count| (9_500..10_500).contains(count)), "{owned:?}");
    }
}
