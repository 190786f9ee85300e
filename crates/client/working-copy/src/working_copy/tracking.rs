//! Exceptions to the ignore rules.
//!
//! An ignore rule is meant for files that were never tracked. The state lists the files that count as
//! changes despite a rule, until they are committed or gone. It also lists new files that a pulled rule
//! has begun to hide, so that `release` does not remove them.

use std::collections::BTreeSet;

use trunkline_model::{RepoPath, Selection};

use super::WorkingCopy;
use super::transaction::{Bases, Transaction};
use crate::disk::DiskEntry;
use crate::error::Result;
use crate::files::FileEdit;
use crate::state::Command;
use crate::work::{Layer, layer_of};

impl WorkingCopy<'_> {
    /// Makes the selected files count as changes although they are ignored, and names those that
    /// were hidden.
    pub fn track(&mut self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let (mut left, mut files) = (selection.paths().to_vec(), Vec::new());
        let tip = self.trees().tip(selection)?;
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
        transaction.after.tracked.retain(|path| !self.is_gone(path));
        self.add_to_snapshot(&mut transaction, &hidden)?;
        transaction.after.tracked.extend(hidden.iter().cloned());
        self.finish(Command::Track, transaction).map(|()| hidden)
    }

    /// Lets the rules hide the selected files again, unless the tip has them, and names them.
    pub fn untrack(&mut self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let mut paths = self.newly_ignored()?;
        paths.retain(|path| selection.covers(path));
        self.retain_newly_ignored(|path| !selection.covers(path));
        let mut transaction = self.begin()?;
        transaction.after.tracked.retain(|path| !self.is_gone(path));
        // `undo` finds the files that it must protect again in the snapshot.
        self.add_to_snapshot(&mut transaction, &paths)?;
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
        self.note_possibly_new(hidden);
        Ok(())
    }

    /// Notes, in memory, ignored files that are not known to have counted.
    pub(super) fn note_possibly_new(&mut self, files: Vec<RepoPath>) {
        if !files.is_empty() {
            self.state.head.possibly_new.get_or_insert_default().extend(files);
        }
    }

    /// Forgets, in memory, the other newly ignored and possibly new files.
    pub(super) fn retain_newly_ignored(&mut self, stays: impl Fn(&RepoPath) -> bool) {
        let head = &mut self.state.head;
        head.newly_ignored.retain(&stays);
        head.possibly_new.iter_mut().for_each(|files| files.retain(&stays));
        head.possibly_new.take_if(|files| files.is_empty());
    }

    /// The files that have been noted as newly ignored or as possibly new.
    pub(super) fn noted_as_new(&self) -> impl Iterator<Item = &RepoPath> {
        self.state.head.newly_ignored.iter().chain(self.state.head.possibly_new.iter().flatten())
    }

    fn add_to_snapshot(&self, transaction: &mut Transaction, hidden: &[RepoPath]) -> Result<()> {
        let (mut hidden, known) =
            (self.snapshot_of_hidden(hidden)?, transaction.before.work.paths());
        hidden.retain(|path, _| !known.contains(path));
        transaction.before.work.edits.extend(hidden.clone());
        transaction.after.work.edits.extend(hidden);
        Ok(())
    }

    /// Stores these ignored files, and gives the edits that add them.
    pub(super) fn snapshot_of_hidden(&self, paths: &[RepoPath]) -> Result<Layer> {
        let unread = |path: &RepoPath| FileEdit { path: path.clone(), old: None, new: None };
        let stored = self.store_contents(paths.iter().map(unread).collect())?;
        Ok(layer_of(stored.into_iter().filter(|edit| edit.new.is_some())))
    }

    /// Whether a folder at `path` is ignored and holds no tracked file, so that nothing in it can
    /// count as a change.
    pub fn is_ignored_folder(&self, path: &RepoPath) -> Result<bool> {
        let is_ignored = self.trees().ignores().is_ignored(path, true)?;
        Ok(is_ignored && self.trees().tip(&vec![path.clone()].into())?.under(path).is_empty())
    }

    /// Those of these files that a rule hides, or all if some rules cannot be fetched.
    fn possibly_ignored_among<'p>(
        &self,
        paths: impl Iterator<Item = &'p RepoPath>,
    ) -> Result<Vec<RepoPath>> {
        let paths = Vec::from_iter(paths);
        let (ignored, lacks_rules) = self.trees().ignored_among(paths.iter().copied())?;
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
        // A new file that has only waited behind a conflict was never a part of it.
        let has_waited = |path: &RepoPath| {
            let newest = before.work.uncommitted().filter_map(|layer| layer.get(path)).last();
            newest.is_some_and(|edit| edit.is_waiting && edit.old.is_none())
        };
        let is_leaving = |path: &&RepoPath| {
            new_tip.get(path).is_none()
                && !has_waited(path)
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

    /// Forgets, in memory, the hidden new files that are gone, so that a later file at such a path is an
    /// ordinary ignored one. During a move, a file may have yet to arrive.
    pub(super) fn forget_missing_new_files(&mut self) {
        if self.state.head.pending.is_none() {
            let gone = self.noted_as_new().filter(|path| self.is_gone(path));
            let gone = BTreeSet::from_iter(gone.cloned());
            self.retain_newly_ignored(|path| !gone.contains(path));
        }
    }

    fn is_gone(&self, path: &RepoPath) -> bool {
        matches!(self.disk.stat(path), Ok(None | Some(DiskEntry::Folder)))
    }

    /// New files that counted as changes until a pull brought a rule that ignores them. They do not
    /// land, but `release` keeps them until the user has tracked, untracked or removed them.
    pub fn newly_ignored(&self) -> Result<Vec<RepoPath>> {
        let mut files = self.hidden_new_files()?;
        // A possibly new file that has lost its rule is reported as such.
        files.retain(|path| {
            self.state.head.newly_ignored.contains(path) || !self.is_kept_hidden(path)
        });
        Ok(files)
    }

    /// The newly ignored and the possibly new files that are still there and hidden.
    pub(super) fn hidden_new_files(&self) -> Result<Vec<RepoPath>> {
        let mut present = Vec::new();
        for path in BTreeSet::from_iter(self.noted_as_new().cloned()) {
            if let Some(DiskEntry::File(_)) = self.disk.stat(&path)? {
                present.push(path);
            }
        }
        if present.is_empty() {
            return Ok(present);
        }
        let tip = self.trees().tip(&present.clone().into())?;
        present.retain(|path| tip.get(path).is_none() && !self.state.view.tracked.contains(path));
        Ok(self.trees().ignored_among(present.iter())?.0)
    }
}
