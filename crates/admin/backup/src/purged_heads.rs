//! Finds the purged files at the heads of a restored history.
//!
//! A cluster purges no file that a head has. But a restore heeds purges that are newer than its backup,
//! which may end before the land that removed the file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use trunkline_model::{Changeset, RefName, ReleaseEvent, RepoPath, Seq, Tombstones};
use trunkline_state::ReleaseHistoryEntry;

#[derive(Default)]
pub(crate) struct PurgedHeads {
    tombstones: Tombstones,
    head: Seq,
    /// The purged files at the trunk's head, each with the land that wrote it.
    on_trunk: BTreeMap<RepoPath, Seq>,
    /// The purged files that the trunk has had, each with the numbers that had it.
    replaced: Vec<(RepoPath, Range<Seq>)>,
    /// The purged files of each branch, in the order of the branches' numbers.
    on_branches: Vec<(RefName, BTreeSet<RepoPath>)>,
}

impl PurgedHeads {
    pub(crate) fn new(tombstones: Tombstones) -> Self {
        PurgedHeads { tombstones, ..PurgedHeads::default() }
    }

    /// Takes the trunk's next land.
    pub(crate) fn follow_land(&mut self, land: &Changeset) {
        self.head = self.head.next();
        for change in land.changes.iter() {
            let earlier = self.on_trunk.remove_entry(&change.path);
            self.replaced.extend(earlier.map(|(path, since)| (path, since..self.head)));
            if self.tombstones.covers_file(change.file) {
                self.on_trunk.insert(change.path.clone(), self.head);
            }
        }
    }

    /// Takes the next event of branches and tags. All lands of the trunk must come first.
    pub(crate) fn follow_release(
        &mut self,
        ReleaseHistoryEntry { event, changeset }: &ReleaseHistoryEntry,
    ) {
        match event {
            ReleaseEvent::BranchCreated(name, base) => {
                let current =
                    self.on_trunk.iter().filter(|(_, since)| *since <= base).map(|it| it.0);
                let earlier = self.replaced.iter().filter(|(_, numbers)| numbers.contains(base));
                let paths = current.chain(earlier.map(|(path, _)| path)).cloned().collect();
                self.on_branches.push((name.clone(), paths));
            }
            ReleaseEvent::Landed(seq, _) => {
                let index = seq.branch().and_then(|number| (number.0 as usize).checked_sub(1));
                let Some((_, paths)) = index.and_then(|it| self.on_branches.get_mut(it)) else {
                    return;
                };
                for change in changeset.iter().flat_map(|land| land.changes.iter()) {
                    match self.tombstones.covers_file(change.file) {
                        true => paths.insert(change.path.clone()),
                        false => paths.remove(&change.path),
                    };
                }
            }
            ReleaseEvent::BranchClosed(closed) => {
                let named = self.on_branches.iter_mut().filter(|(name, _)| name == closed);
                named.for_each(|(_, paths)| paths.clear());
            }
            ReleaseEvent::TagCreated(_) | ReleaseEvent::TagDeleted(_) => {}
        }
    }

    /// Names each purged file of the trunk and of the open branches.
    pub(crate) fn names(&self) -> Vec<String> {
        let mut names =
            Vec::from_iter(self.on_trunk.keys().map(|path| format!("{path:?} on the trunk")));
        for (branch, paths) in &self.on_branches {
            names.extend(paths.iter().map(|path| format!("{path:?} on the branch {branch}")));
        }
        names
    }
}
