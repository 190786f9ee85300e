//! Exceptions to the ignore rules.
//!
//! An ignore rule is meant for files that were never tracked. The state lists the files that count as
//! changes despite a rule, until they are committed or gone. It also lists new files that a pulled rule
//! has begun to hide, so that `release` does not remove them.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{RepoPath, Selection};

use super::WorkingCopy;
use super::transaction::{Bases, Transaction};
use crate::disk::DiskEntry;
use crate::error::Result;
use crate::files::FileEdit;
use crate::moves::moved_under_the_same_name;
use crate::state::Command;
use crate::work::{Layer, layer_of};

impl WorkingCopy<'_> {
    /// Makes the selected files count as changes although they are ignored, and names those that
    /// were hidden.
    pub fn track(&mut self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let (mut left, mut files) = (selection.paths().to_vec(), Vec::new());
        let tip = self.tip(selection)?;
        while let Some(path) = left.pop() {
            if tip.get(&path).is_some() || self.state.view.tracked.contains(&path) {
                continue;
            }
            if let Some(folder) = self.disk.folder(&path)? {
                for name in folder.names()? {
                    left.push(path.join(&name)?);
                }
            } else if let Some(DiskEntry::File(_)) = self.disk.stat(&path)? {
                files.push(path);
            }
        }
        files.sort_unstable();
        let (hidden, mut transaction) = (self.possibly_ignored_among(files.iter())?, self.begin()?);
        transaction.after.tracked.extend(hidden.iter().cloned());
        self.finish(Command::Track, transaction).map(|()| hidden)
    }

    /// Lets the rules hide the selected files again, unless the tip has them, and names them.
    pub fn untrack(&mut self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let left = self.follow_hidden_files()?;
        let mut paths = self.newly_ignored()?;
        paths.retain(|path| selection.covers(path));
        self.state.head.newly_ignored.retain(|path| !selection.covers(path));
        let mut transaction = self.begin()?;
        transaction.after.tracked.retain(|path| !left.contains(path));
        // `undo` finds the files that it must protect again in the snapshot.
        let hidden = self.snapshot_of_hidden(&paths)?;
        transaction.before.work.edits.extend(hidden.clone());
        transaction.after.work.edits.extend(hidden);
        paths.extend(transaction.after.tracked.extract_if(.., |path| selection.covers(path)));
        self.finish(Command::Track, transaction).map(|()| paths)
    }

    /// Prepares the `undo` of [`Self::untrack`]. The files that it has hidden are missing from the new
    /// snapshot, and must not pass for files that the user has deleted.
    pub(super) fn take_back_untracking(&mut self, undo: &mut Transaction) -> Result<()> {
        let (ignored, in_snapshot) =
            (Selection::from(undo.ignored.clone()), undo.before.work.paths());
        let added = undo.after.work.edits.iter().filter(|(_, edit)| edit.old.is_none());
        let mut hidden = Vec::from_iter(added.map(|(path, _)| path.clone()));
        hidden.retain(|path| ignored.covers(path) && !in_snapshot.contains(path));
        undo.before.work.edits.extend(self.snapshot_of_hidden(&hidden)?);
        hidden.retain(|path| !undo.after.tracked.contains(path));
        self.state.head.newly_ignored.extend(hidden);
        Ok(())
    }

    /// Stores these ignored files, and gives the edits that add them.
    fn snapshot_of_hidden(&self, paths: &[RepoPath]) -> Result<Layer> {
        let unread = |path: &RepoPath| FileEdit { path: path.clone(), old: None, new: None };
        let stored = self.store_contents(paths.iter().map(unread).collect())?;
        Ok(layer_of(stored.into_iter().filter(|edit| edit.new.is_some())))
    }

    /// Whether a folder at `path` is ignored and holds no tracked file, so that nothing in it can
    /// count as a change.
    pub fn is_ignored_folder(&self, path: &RepoPath) -> Result<bool> {
        let is_ignored = self.ignores().is_ignored(path, true)?;
        Ok(is_ignored && self.tip(&vec![path.clone()].into())?.under(path).is_empty())
    }

    /// Those of these files that a rule hides, or all if some rules cannot be fetched.
    fn possibly_ignored_among<'p>(
        &self,
        paths: impl Iterator<Item = &'p RepoPath>,
    ) -> Result<Vec<RepoPath>> {
        let paths = Vec::from_iter(paths);
        let (ignored, lacks_rules) = self.ignored_among(paths.iter().copied())?;
        Ok(if lacks_rules { paths.into_iter().cloned().collect() } else { ignored })
    }

    /// Keeps tracking the files that the transaction takes out of the tip and leaves on disk. Stops
    /// tracking those that are committed or gone, so that a new file at such a path obeys the rules.
    pub(super) fn keep_tracked(
        &self,
        command: Command,
        transaction: &mut Transaction,
        bases: &Bases,
    ) -> Result<()> {
        let Transaction { before, after, .. } = transaction;
        let (old_tip, conflicts) =
            (before.work.tree_after(&bases.old, before.work.stack.len()), before.work.conflicts());
        let new_tip = after.work.tree_after(&bases.new, after.work.stack.len());
        let uncommitted = after.work.uncommitted().flatten().filter(|(_, edit)| edit.new.is_some());
        let is_leaving = |path: &&RepoPath| {
            new_tip.get(path).is_none()
                && (old_tip.get(path).is_some() || conflicts.contains_key(path))
        };
        let leaving = uncommitted.map(|(path, _)| path).filter(is_leaving);
        // A file that was committed by mistake must obey the rule that the user adds after `drop`.
        let tracked = match bases.edits.is_empty() {
            true => self.possibly_ignored_among(leaving)?,
            false => leaving.cloned().collect(),
        };
        after.tracked.extend(tracked);
        if command != Command::Track {
            let uncommitted = after.work.uncommitted().flatten();
            let present = uncommitted.filter(|(_, edit)| edit.new.is_some()).map(|(path, _)| path);
            after.tracked = present.filter(|path| after.tracked.contains(path)).cloned().collect();
        }
        Ok(())
    }

    /// Those of these files that a rule hides, and whether some rules could not be fetched.
    pub(super) fn ignored_among<'p>(
        &self,
        paths: impl Iterator<Item = &'p RepoPath>,
    ) -> Result<(Vec<RepoPath>, bool)> {
        let mut ignores = self.ignores();
        let mut ignored = Vec::new();
        for path in paths {
            ignored.extend(ignores.is_ignored(path, false)?.then(|| path.clone()));
        }
        Ok((ignored, ignores.lacks_rules()))
    }

    /// The ignored files that may be tracked or newly ignored ones, by the names that those have left.
    fn moved_hidden_files(&self) -> Result<BTreeMap<RepoPath, RepoPath>> {
        let noted = self.state.view.tracked.iter().chain(&self.state.head.newly_ignored);
        let gone = Vec::from_iter(noted.filter(|path| matches!(self.disk.stat(path), Ok(None))));
        if gone.is_empty() || self.state.head.pending.is_some() {
            return Ok(BTreeMap::new());
        }
        let ignored = self.differences(&Selection::everything())?.ignored;
        Ok(moved_under_the_same_name(&self.disk, &ignored, gone.into_iter()))
    }

    /// Notes such files under their new names, in memory, before the old ones are forgotten. Gives those.
    pub(super) fn follow_hidden_files(&mut self) -> Result<BTreeSet<RepoPath>> {
        let (moved, noted) = (self.moved_hidden_files()?, &mut self.state.head.newly_ignored);
        noted.retain(|path| !moved.contains_key(path));
        noted.extend(moved.values().cloned());
        Ok(moved.into_keys().collect())
    }

    /// New files that counted as changes until a pull brought a rule that ignores them, or until they
    /// moved. They do not land, but `release` keeps them until the user has tracked,
    /// untracked or removed them.
    pub fn newly_ignored(&self) -> Result<Vec<RepoPath>> {
        let mut present = Vec::new();
        let moved = self.moved_hidden_files()?.into_values();
        for path in BTreeSet::from_iter(moved.chain(self.state.head.newly_ignored.clone())) {
            if let Some(DiskEntry::File(_)) = self.disk.stat(&path)? {
                present.push(path);
            }
        }
        if present.is_empty() {
            return Ok(present);
        }
        let tip = self.tip(&present.clone().into())?;
        present.retain(|path| tip.get(path).is_none() && !self.state.view.tracked.contains(path));
        Ok(self.ignored_among(present.iter())?.0)
    }
}
