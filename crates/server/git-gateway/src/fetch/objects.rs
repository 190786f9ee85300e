//! Lists the objects of a pack, which must be known before its first byte is sent.
//!
//! Each commit is compared with a neighbour that the client has or will have, so the work depends on
//! what changed and not on the size of the tree. A file that was copied from an unchanged folder is
//! sent again although the client has it. Git's own server does the same by default.

use std::collections::hash_map::Entry as Slot;
use std::collections::{BTreeSet, HashMap, HashSet};

use bytes::Bytes;
use trunkline_admission::Budget;
use trunkline_git_format::GitId;
use trunkline_git_format::request::Filter;
use trunkline_git_format::tree::{Entry, EntryKind};
use trunkline_model::{FileEntry, Mode};
use trunkline_protocol::{Error, Result};

use super::history::{CommitSelection, Positions, Run, too_large};
use crate::FetchLimits;
use crate::limits::{LISTED_OBJECT_BYTES, MEMORY_STEP_BYTES};
use crate::releases::{ReleaseRef, ReleaseRefs};
use crate::repository::Repository;
use crate::store::Store;

/// The objects that a client names.
#[derive(Default)]
pub(super) struct Wants {
    pub(super) commits: BTreeSet<u64>,
    tags: BTreeSet<GitId>,
    pub(super) trees: Vec<GitId>,
    blobs: Vec<(GitId, FileEntry)>,
}

impl Wants {
    /// Fails with `not_found` if an object has not been derived. Every token may read everything, so
    /// a tree or a blob need not belong to this repository.
    pub(super) fn find(repository: &Repository, refs: &ReleaseRefs, ids: &[GitId]) -> Result<Self> {
        let mut wants = Wants::default();
        for &id in BTreeSet::from_iter(ids) {
            let tagged = refs.tag_objects.get(&id).map(|(commit, _)| *commit);
            if let Some(position) = repository.positions(tagged.unwrap_or(id))?.first() {
                wants.commits.insert(*position);
                wants.tags.extend(tagged.map(|_| id));
            } else if let Some(file) = repository.store.find_blob(id)? {
                wants.blobs.push((id, file));
            } else if repository.store.find_tree(id)?.is_some() {
                wants.trees.push(id);
            } else if repository.store.find_crafted_blob(id)?.is_some() {
                return Err(crafted_blob(id));
            } else {
                return Err(Error::not_found(format!(
                    "this repository has no object {id}; if it belongs to a draft or a candidate, \
                     fetch that ref again"
                )));
            }
        }
        Ok(wants)
    }
}

/// The objects of a pack, each listed once.
#[derive(Default)]
pub(super) struct PackList {
    /// Positions, newest first.
    pub(super) commits: Vec<u64>,
    commit_ids: HashSet<GitId>,
    /// The annotated tags.
    pub(super) tags: Vec<Bytes>,
    /// Each with its size.
    pub(super) trees: Vec<(GitId, u64)>,
    pub(super) blobs: Vec<FileEntry>,
    /// A [stand-in](crate::stand_in) that the client needs, so that this pack cannot be sent.
    crafted: Option<GitId>,
    /// Whether one of the trees brings a submodule that the client lacks.
    pub(super) has_new_submodule: bool,
}

impl PackList {
    pub(super) fn len(&self) -> usize {
        self.commits.len() + self.tags.len() + self.trees.len() + self.blobs.len()
    }

    /// Refuses a pack that needs a file which was crafted for a SHA-1 collision.
    pub(super) fn check_git_can_hold(&self) -> Result<()> {
        self.crafted.map_or(Ok(()), |id| Err(crafted_blob(id)))
    }

    /// Adds the annotated tags that the client names and, if it asks for that, those of the listed commits.
    pub(super) fn add_tags(&mut self, refs: &ReleaseRefs, wants: &Wants, follows_commits: bool) {
        let mut ids = wants.tags.clone();
        if follows_commits && self.commit_ids.iter().any(|id| refs.commits.contains(id)) {
            let is_followed = |named: &&ReleaseRef| {
                named.peeled().is_some_and(|commit| self.commit_ids.contains(&commit))
            };
            ids.extend(refs.by_name.values().filter(is_followed).map(|named| named.id));
        }
        self.tags = ids.iter().map(|id| refs.tag_objects[id].1.clone()).collect();
    }

    /// Lists a pack. Its memory stays charged to `budget` until the request ends.
    pub(super) fn new(
        repository: &Repository,
        budget: &Budget,
        limits: FetchLimits,
        wants: &Wants,
        selection: &CommitSelection,
        filter: Filter,
    ) -> Result<Self> {
        let store = &*repository.store;
        let (list, seen) = Default::default();
        let mut walk =
            Walk { store, budget, limits, filter, list, seen, bytes: 0, charged_bytes: 0 };
        // What the client names is sent whatever the filter says.
        for (id, file) in &wants.blobs {
            walk.seen.insert(*id, 0);
            walk.list.blobs.push(*file);
            walk.count(file.size)?;
        }
        for id in &wants.trees {
            walk.add_tree(None, *id, 0)?;
        }
        let mut neighbour = None;
        for Run { positions: range, is_backward, neighbour: edge } in selection.runs(repository)? {
            if let Some(edge) = edge {
                neighbour = Some(repository.commit(edge)?.tree);
            }
            for step in 0..range.end - range.start {
                let position = if is_backward { range.end - 1 - step } else { range.start + step };
                let commit = repository.commit(position)?;
                // One commit can be on several branches.
                if walk.list.commit_ids.insert(commit.id) {
                    walk.list.commits.push(position);
                }
                walk.count(commit.bytes.len() as u64)?;
                walk.add_tree(neighbour.replace(commit.tree), commit.tree, 1)?;
            }
        }
        walk.list.commits.sort_unstable_by(|left, right| right.cmp(left));
        Ok(walk.list)
    }
}

/// The commits whose trees [`PackList::new`] will read.
pub(super) fn trees_needed(
    repository: &Repository,
    limits: FetchLimits,
    selection: &CommitSelection,
    filter: Filter,
) -> Result<Positions> {
    if estimate_objects(repository, selection, filter)? > limits.objects_max {
        return Err(too_large());
    }
    let runs = selection.runs(repository)?.into_iter().filter(|_| filter.depth_limit > 0);
    let with_neighbour = |run: Run| [run.neighbour.map_or(0..0, |at| at..at + 1), run.positions];
    Ok(Positions::new(runs.flat_map(with_neighbour).collect()))
}

/// An estimate from the commits' running totals, so that a hopeless clone is refused at once.
fn estimate_objects(
    repository: &Repository,
    selection: &CommitSelection,
    filter: Filter,
) -> Result<u64> {
    let mut objects = 0;
    for range in selection.sent.ranges() {
        let [first, last] = [repository.commit(range.start)?, repository.commit(range.end - 1)?];
        objects += range.end - range.start;
        if filter.depth_limit == u64::MAX {
            objects += last.trees_written.saturating_sub(first.trees_written);
        }
        if filter == Filter::default() {
            objects += last.files_written.saturating_sub(first.files_written);
        }
    }
    Ok(objects)
}

struct Walk<'a> {
    store: &'a Store,
    budget: &'a Budget,
    limits: FetchLimits,
    filter: Filter,
    list: PackList,
    /// The objects that the client has or gets, each with the lowest level at which it was met.
    seen: HashMap<GitId, u64>,
    bytes: u64,
    charged_bytes: usize,
}

impl Walk<'_> {
    /// Lists what `new` has and `old` lacks. A commit's tree has level 1, and a tree that the client
    /// names has level 0. A filter `tree:N` keeps the levels up to N.
    fn add_tree(&mut self, old: Option<GitId>, new: GitId, level: u64) -> Result<()> {
        if let Some(old) = old {
            self.mark_as_had(old, level);
        }
        // What was removed is marked before anything new is listed, so a moved file is not sent.
        let (mut changed, mut added, mut blobs) = (vec![(old, new, level)], Vec::new(), Vec::new());
        while let Some((old, new, level)) = changed.pop().or_else(|| added.pop()) {
            self.budget.check_cancelled()?;
            if level > self.filter.depth_limit {
                continue;
            }
            // A tree that was met further down must be walked again, since the filter keeps more now.
            let earlier_level = self.seen.get(&new).copied();
            if earlier_level.is_some_and(|it| it <= level || self.filter.depth_limit == u64::MAX) {
                continue;
            }
            self.seen.insert(new, level);
            let new_tree = self.store.tree(Some(new))?;
            if earlier_level.is_none() {
                let size_bytes = new_tree.bytes().len() as u64;
                self.list.trees.push((new, size_bytes));
                self.count(size_bytes)?;
            }
            if level == self.filter.depth_limit {
                continue;
            }
            for (old, new) in new_tree.changes_from(&self.store.tree(old)?) {
                self.list.has_new_submodule |= old.is_none() && !new.iter().all(is_object);
                let old = old.filter(is_object);
                old.iter().for_each(|old| self.mark_as_had(old.id, level + 1));
                match (old, new.filter(is_object)) {
                    (_, None) => {}
                    (_, Some(new)) if !new.is_folder() => blobs.push(new.id),
                    (None, Some(new)) => added.push((None, new.id, level + 1)),
                    (Some(old), Some(new)) => changed.push((Some(old.id), new.id, level + 1)),
                }
            }
            if self.filter.blob_bytes_limit == 0 {
                blobs.clear();
            } else if changed.is_empty() {
                blobs.drain(..).try_for_each(|id| self.add_blob(id))?;
            }
        }
        blobs.into_iter().try_for_each(|id| self.add_blob(id))
    }

    fn mark_as_had(&mut self, id: GitId, level: u64) {
        if level <= self.filter.depth_limit {
            self.seen.entry(id).or_insert(level);
        }
    }

    fn add_blob(&mut self, id: GitId) -> Result<()> {
        let Slot::Vacant(slot) = self.seen.entry(id) else { return Ok(()) };
        slot.insert(0);
        let Some(file) = self.store.find_blob(id)? else {
            let crafted = self.store.required(self.store.find_crafted_blob(id)?)?;
            let is_sent = crafted.size < self.filter.blob_bytes_limit;
            self.list.crafted = self.list.crafted.or(is_sent.then_some(id));
            return self.count(0);
        };
        let is_sent = file.size < self.filter.blob_bytes_limit;
        self.list.blobs.extend(is_sent.then_some(file));
        self.count(if is_sent { file.size } else { 0 })
    }

    /// Checks the limits after an object of this size was listed, and charges for the list.
    fn count(&mut self, bytes: u64) -> Result<()> {
        self.bytes += bytes;
        let objects = self.seen.len().max(self.list.len());
        if objects as u64 > self.limits.objects_max || self.bytes > self.limits.bytes_max {
            return Err(too_large());
        }
        while self.charged_bytes + MEMORY_STEP_BYTES < objects * LISTED_OBJECT_BYTES {
            self.budget.keep(self.budget.try_reserve(MEMORY_STEP_BYTES)?);
            self.charged_bytes += MEMORY_STEP_BYTES;
        }
        Ok(())
    }
}

/// A submodule link names a commit of another repository.
fn is_object(entry: &Entry<'_>) -> bool {
    entry.kind != EntryKind::File(Mode::Gitlink)
}

fn crafted_blob(id: GitId) -> Error {
    Error::invalid(format!(
        "this fetch needs the file {id}, which was crafted for a SHA-1 collision, and Git refuses \
         such a file; fetch with --filter=blob:none, find the file with `git log --raw \
         --find-object={id}`, and delete it from the trunk, after which new clones work"
    ))
}

#[cfg(test)]
mod tests {
    use trunkline_git_format::Collision;

    use super::*;
    use crate::fetch::boundaries::commits_after_withheld_blobs;
    use crate::repository::tests::repository_of;

    /// No collision is known that has Git's header, so the test records the hasher's verdict itself.
    #[test]
    fn a_file_that_was_crafted_for_a_collision_is_never_sent_and_a_history_ends_after_it() {
        let folder = tempfile::tempdir().unwrap();
        let collision = Err(Collision { safe_id: GitId([7; 20]) });
        let files =
            [("a", Ok(GitId([1; 20]))), ("b.pdf", collision), ("b.pdf", Ok(GitId([2; 20])))];
        let repository = repository_of(folder.path(), &files);
        let fetch = |id, filter, ends: &BTreeSet<u64>| {
            let wants = Wants::find(&repository, &ReleaseRefs::default(), &[id])?;
            let commits = CommitSelection::new(
                &repository,
                &wants.commits,
                &[],
                BTreeSet::new(),
                ends,
                None,
                9,
            )?;
            let (budget, limits) = (Budget::unlimited(), FetchLimits::default());
            let list = PackList::new(&repository, &budget, limits, &wants, &commits, filter)?;
            list.check_git_can_hold().map(|()| list.commits)
        };
        let [first, second, third] = [1, 2, 3].map(|position| repository.commit(position).unwrap());
        let tree = repository.store.tree(Some(second.tree)).unwrap();
        let stand_in = tree.entries().find(|entry| entry.name == b"b.pdf").unwrap().id;

        let (all, no_ends) = (Filter::default(), &BTreeSet::new());
        assert_eq!(fetch(first.id, all, no_ends), Ok(vec![1]));
        for id in [second.id, third.id, stand_in] {
            assert_eq!(fetch(id, all, no_ends), Err(crafted_blob(stand_in)));
        }
        let filtered = fetch(third.id, Filter { blob_bytes_limit: 0, ..all }, no_ends);
        assert_eq!(filtered, Ok(vec![3, 2, 1]));

        let (history, withheld) =
            (Positions::new(vec![1..2, 2..4]), repository.store.crafted_blobs());
        let ends = commits_after_withheld_blobs(&repository, &history, &withheld.unwrap());
        assert_eq!(fetch(third.id, all, &ends.unwrap()), Ok(vec![3]));
    }
}
