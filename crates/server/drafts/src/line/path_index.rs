//! Finds the entries whose paths overlap other paths, in a time that does not grow with the queue.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, Hash, RandomState};
use std::ops::Range;

use trunkline_model::{EventNumber as Place, RepoPath, Selection};

/// Sets of places, each under a key.
///
/// Only a keyed hash of each key is kept, because the folders above a deep path are together far
/// longer than the path. If two hashes ever collide, an entry waits without need.
#[derive(Default)]
pub(super) struct PlaceSets {
    hasher: RandomState,
    sets: HashMap<u64, BTreeSet<Place>>,
}

impl PlaceSets {
    pub(super) fn get(&self, key: impl Hash) -> Option<&BTreeSet<Place>> {
        self.sets.get(&self.hasher.hash_one(key))
    }

    /// Adds the place to the key's set, or removes it.
    pub(super) fn set(&mut self, key: impl Hash, place: Place, is_member: bool) {
        let key = self.hasher.hash_one(key);
        if is_member {
            self.sets.entry(key).or_default().insert(place);
        } else if self.sets.get_mut(&key).is_some_and(|set| set.remove(&place) && set.is_empty()) {
            self.sets.remove(&key);
        }
    }
}

/// One selection for each of some places.
#[derive(Default)]
pub(super) struct PathIndex {
    /// For each path, the places that select it.
    at: PlaceSets,
    /// For each folder, the places that select something beneath it.
    beneath: PlaceSets,
}

impl PathIndex {
    /// Adds a place with its selection, or removes it.
    pub(super) fn set(&mut self, selection: &Selection, place: Place, is_member: bool) {
        for path in selection.paths() {
            self.at.set(path.as_bytes(), place, is_member);
        }
        for folder in folders_above(selection) {
            self.beneath.set(folder, place, is_member);
        }
    }

    /// The last `limit` places of a range whose selections overlap this one.
    pub(super) fn last(
        &self,
        selection: &Selection,
        places: Range<Place>,
        limit: usize,
    ) -> BTreeSet<Place> {
        let sets = self.overlapping(selection);
        let found = sets.flat_map(|set| set.range(places.clone()).rev().take(limit).copied());
        BTreeSet::from_iter(found).into_iter().rev().take(limit).collect()
    }

    /// The first `limit` places from `start` on whose selections overlap this one.
    pub(super) fn first(&self, selection: &Selection, start: Place, limit: usize) -> Vec<Place> {
        let found = self.overlapping(selection).flat_map(|set| set.range(start..).take(limit));
        BTreeSet::from_iter(found.copied()).into_iter().take(limit).collect()
    }

    fn overlapping(&self, selection: &Selection) -> impl Iterator<Item = &BTreeSet<Place>> {
        let paths = || selection.paths().iter().map(RepoPath::as_bytes);
        let covering = paths().chain(folders_above(selection)).filter_map(|path| self.at.get(path));
        covering.chain(paths().filter_map(|path| self.beneath.get(path)))
    }
}

/// Each folder above one of the paths, with the root.
fn folders_above(selection: &Selection) -> impl Iterator<Item = &[u8]> {
    let root = selection.paths().first().filter(|path| !path.is_root()).map(|_| &b""[..]);
    let others = RepoPath::distinct_folders_above(selection.paths());
    root.into_iter().chain(others.map(|(folder, _)| folder))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_index_finds_exactly_the_selections_that_intersect() {
        let paths = ["", "a", "a/b", "a/b/c", "a/bb", "ab", "d/e"];
        let subset = |bits: Place| {
            let chosen = paths.iter().enumerate().filter(|(bit, _)| bits >> bit & 1 == 1);
            Selection::from_iter(chosen.map(|(_, path)| path.parse().unwrap()))
        };
        let mut index = PathIndex::default();
        (0..128).for_each(|place| index.set(&subset(place), place, true));
        (0..128).step_by(3).for_each(|place| index.set(&subset(place), place, false));
        for sought in (0..128).map(subset) {
            let is_found =
                |place: &Place| !place.is_multiple_of(3) && subset(*place).intersects(&sought);
            let last = (9..100).rev().filter(is_found).take(40).collect();
            assert_eq!(index.last(&sought, 9..100, 40), last);
            let first = Vec::from_iter((9..128).filter(is_found).take(40));
            assert_eq!(index.first(&sought, 9, 40), first);
        }
    }
}
