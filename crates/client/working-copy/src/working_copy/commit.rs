//! Changing the stack of local commits, and taking back edits.

use std::collections::HashSet;

use trunkline_model::{ChangeId, FileEntry, RepoPath, Selection};
use trunkline_protocol::{Freshness, NewChangeset};

use super::WorkingCopy;
use super::transaction::{Transaction, large_new_files};
use crate::error::{Error, LaterChange, Result};
use crate::files::FileEdit;
use crate::ignores::is_rules_path;
use crate::renames;
use crate::state::Command;
use crate::work::{Commit, Layer, file_edits, short_id};

impl WorkingCopy<'_> {
    /// The new files that this command has committed, leaving out renamed ones.
    pub fn just_added(&self) -> &[RepoPath] {
        &self.just_added
    }

    /// The files whose deletion this command has committed, leaving out renamed ones.
    pub fn just_deleted(&self) -> &[RepoPath] {
        &self.just_deleted
    }

    /// Adds the selected edits to the stack as a new commit, and gives the newest commit.
    ///
    /// The resolution of a conflict in a local commit goes into that commit. If there is nothing
    /// besides, no commit is added.
    pub fn commit(&mut self, message: &str, selection: &Selection) -> Result<&NewChangeset> {
        self.refuse_if_showing_draft()?;
        let resolved = self.finish_resolving()?;
        if !self.commit_edits(message, selection)? && !resolved {
            return Err(Error::NothingChanged);
        }
        self.state.stack.last().ok_or(Error::NothingChanged)
    }

    /// Adds a commit of the selected edits, and says whether there were any. The work must be settled.
    pub(super) fn commit_edits(&mut self, message: &str, selection: &Selection) -> Result<bool> {
        let (mut transaction, edits) = self.begin_committing(selection)?;
        if edits.is_empty() {
            return Ok(false);
        }
        let mut commit = Commit::new(new_change_id(), message, edits);
        self.record_renames_without_waiting(&mut commit);
        let added = commit
            .edits
            .iter()
            .filter(|(_, edit)| edit.old.is_none() && edit.copied_from.is_none());
        self.just_added = added.map(|(path, _)| path.clone()).collect();
        let renamed =
            HashSet::<_>::from_iter(commit.edits.values().flat_map(|edit| &edit.copied_from));
        let deleted = commit
            .edits
            .iter()
            .filter(|(path, edit)| edit.new.is_none() && !renamed.contains(path));
        self.just_deleted = deleted.map(|(path, _)| path.clone()).collect();
        transaction.after.work.stack.push(commit);
        self.finish(Command::Commit, transaction).map(|()| true)
    }

    /// Adds the selected edits to the lowest commit that has a conflict, or else to the newest commit.
    pub fn amend(&mut self, message: Option<&str>, selection: &Selection) -> Result<&NewChangeset> {
        let newest = self.state.stack.len().checked_sub(1).ok_or(Error::NoCommit)?;
        self.amend_into(self.lowest_conflicted_commit().unwrap_or(newest), message, selection)
    }

    /// Adds the selected edits to the commit at `index`, which keeps its change id, and replays the
    /// commits above it. Fails afterwards if that has made conflicts.
    pub fn amend_into(
        &mut self,
        index: usize,
        message: Option<&str>,
        selection: &Selection,
    ) -> Result<&NewChangeset> {
        self.state.stack.get(index).ok_or(Error::NoCommit)?;
        // A pull can still be aborted until the user has come to the top of the stack.
        let pull_start = self.state.view.pull_start.filter(|_| index + 1 < self.state.stack.len());
        self.accept_resolutions()?;
        let conflict_count = self.state.view.work.conflicts().len();
        let (mut transaction, edits) = self.begin_committing(selection)?;
        transaction.after.pull_start = transaction.after.pull_start.or(pull_start);
        let (base, has_edits) = (self.bases(&transaction, [])?.new, !edits.is_empty());
        let mut work = std::mem::take(&mut transaction.after.work);
        let merger = self.work_merger(&transaction).going_back_before(Some(LaterChange::Commit));
        if let Some(check) = merger.round_trip().filter(|_| index + 1 < work.stack.len()) {
            work.clone().amend(&base, index, edits.clone(), &check)?;
        }
        work.amend(&base, index, edits, &merger)?;
        let commit = &mut work.stack[index];
        commit.edits.retain(|_, edit| edit.old != edit.new || !edit.is_plain());
        if has_edits {
            self.record_renames_without_waiting(commit);
        }
        if let Some(message) = message {
            commit.message = message.to_owned();
        }
        transaction.after.work = work;
        self.replay(&mut transaction)?;
        // An amend only moves edits between layers, so nothing but a conflict may change a file.
        let [before, after] = [&transaction.before.work, &transaction.after.work];
        if before.is_settled()
            && after.is_settled()
            && let Some(lost) = before.shown(&base).edits_to(&after.shown(&base), &[]).pop()
        {
            return Err(Error::LostGoingBack(lost.path, LaterChange::Commit));
        }
        self.finish(Command::Amend, transaction)?;
        if self.state.view.work.conflicts().len() > conflict_count {
            self.refuse_if_conflicted()?;
        }
        Ok(&self.state.stack[index])
    }

    /// What the local commit at `index` does to the tree below it, apart from its conflicts.
    pub fn edits_of(&self, index: usize) -> Result<Vec<FileEdit>> {
        let commit = self.state.view.work.stack.get(index).ok_or(Error::NoCommit)?;
        Ok(commit.plain_edits())
    }

    /// Takes the newest commit off the stack. Its changes stay in the files, as edits.
    pub fn drop_commit(&mut self) -> Result<NewChangeset> {
        if self.state.view.pull_start.is_some() {
            self.finish_resolving()?;
        }
        let commit = self.state.stack.last().cloned().ok_or(Error::NoCommit)?;
        let mut transaction = self.begin()?;
        transaction.after.work.drop_commit();
        self.replay(&mut transaction)?;
        // `release` removes the log, so a committed version that the file no longer holds gets a copy.
        for change in commit.changes.iter() {
            let is_edited =
                transaction.before.work.uncommitted().any(|it| it.contains_key(&change.path));
            if let Some(file) = change.file.filter(|file| is_edited && self.contents.is_local(file))
            {
                let folder = format!("{}-dropped", short_id(&commit));
                self.copy_displaced(self.origin().base, &folder, &change.path, file)?;
            }
        }
        self.finish(Command::Drop, transaction).map(|()| commit)
    }

    /// Takes a snapshot, and takes the selected edits out of it. Fails if they may not be meant, add
    /// conflict markers, or would be converted by Git. Every edit passes through here into a commit.
    fn begin_committing(&self, selection: &Selection) -> Result<(Transaction, Layer)> {
        let found = self.differences(&Selection::everything())?;
        self.refuse_possibly_ignored(&found, selection)?;
        let large = stray_large_files(&found.edits, selection);
        let selected =
            Vec::from_iter(found.edits.iter().filter(|edit| selection.covers(&edit.path)).cloned());
        // The host decides about a change of nothing but such files.
        if !large.is_empty()
            && (large.len() < selected.len() || !self.host.accepts_large_files(&selected))
        {
            return Err(Error::LargeNewFiles(large));
        }
        let mut transaction = self.begin_with(found, selection)?;
        let taken = transaction.after.work.take_edits(selection);
        let edits = file_edits(&taken);
        let marked = self.adding_markers(&edits, |_, file| self.contents.read(file))?;
        if !marked.is_empty() {
            return Err(Error::Unresolved(marked, None));
        }
        self.attribute_rules().refuse_unconverted_edits(&edits, &transaction.after.work)?;
        Ok((transaction, taken))
    }

    /// Takes a snapshot for a command that removes the selected new files, and so must store them all.
    pub(super) fn begin_removing(&self, selection: &Selection) -> Result<Transaction> {
        let found = self.differences(&Selection::everything())?;
        self.refuse_possibly_ignored(&found, selection)?;
        let large = stray_large_files(&found.edits, selection);
        if large.is_empty() {
            self.begin_with(found, selection)
        } else {
            Err(Error::LargeNewFiles(large))
        }
    }

    /// Notes which of the layer's new files are its deleted files under other names.
    pub(super) fn record_renames(&self, layer: &mut Layer) {
        self.record_renames_if_readable(layer, |_| true);
    }

    fn record_renames_without_waiting(&self, commit: &mut Commit) {
        self.record_renames_if_readable(&mut commit.edits, |deleted| {
            commit.may_lack_renames = !self.contents.prefetch_soon(deleted);
            !commit.may_lack_renames
        });
    }

    fn record_renames_if_readable(
        &self,
        layer: &mut Layer,
        can_read: impl FnOnce(Vec<FileEntry>) -> bool,
    ) {
        // The work holds no copy of a file that it has only moved, and a commit must not need the trunk.
        let read = |path: &RepoPath, file: &FileEntry| match !self.contents.is_local(file)
            && self.disk.file(path)? == Some(*file)
        {
            true => self.disk.read(path, file.mode),
            false => self.contents.read(file),
        };
        let mut sources =
            renames::search_if_readable(&file_edits(layer), &self.contents, &read, can_read)
                .finish();
        layer.iter_mut().for_each(|(path, edit)| edit.copied_from = sources.remove(path));
    }

    /// Completes the commits that were made while the trunk was silent. Call this before they are sent
    /// or replayed. The work must be settled.
    pub(super) fn record_missed_renames(&mut self) -> Result<()> {
        if !self.state.view.work.stack.iter().any(|commit| commit.may_lack_renames) {
            return Ok(());
        }
        // A search that fails is not repeated, so the trunk must answer first.
        self.host.head(self.origin().base, Freshness::Confirmed)?;
        let mut transaction = self.begin()?;
        for commit in &mut transaction.after.work.stack {
            if std::mem::take(&mut commit.may_lack_renames) {
                self.record_renames(&mut commit.edits);
            }
        }
        self.finish(Command::Renames, transaction)
    }

    /// Restores the selected files to their versions at the tip, and names them. Ignored files are left
    /// alone, and `undo` brings the others back.
    pub fn revert(&mut self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let mut paths = Vec::new();
        // Which files are ignored is known only once the rules are the tip's again. An added
        // `.gitignore` may itself lie in a folder that the restored rules ignore.
        let mut edits = self.edits(selection)?;
        for is_tracked in [true, false] {
            let is_due =
                |edit: &&FileEdit| is_rules_path(&edit.path) && edit.old.is_some() == is_tracked;
            let rules =
                Selection::from_iter(edits.iter().filter(is_due).map(|edit| edit.path.clone()));
            if !rules.paths().is_empty() {
                self.revert_at_once(&rules)?;
                paths.extend_from_slice(rules.paths());
                edits = self.edits(selection)?;
                // Reverting a conflict may have brought the file's next conflict.
                edits.retain(|edit| !rules.covers(&edit.path));
            }
        }
        let conflicts = self.state.view.work.conflicts().into_keys();
        let conflicts = conflicts.filter(|path| selection.covers(path) && !paths.contains(path));
        let rest = conflicts.chain(edits.iter().map(|edit| &edit.path));
        let rest = Selection::from_iter(rest.cloned());
        let large = stray_large_files(&edits, selection);
        if !large.is_empty() {
            return Err(Error::LargeNewFiles(large));
        }
        if !rest.paths().is_empty() {
            self.refuse_possibly_ignored(&self.differences(selection)?, selection)?;
            self.revert_at_once(&rest)?;
        }
        paths.extend(edits.into_iter().map(|edit| edit.path));
        paths.sort_unstable();
        Ok(paths)
    }

    fn revert_at_once(&mut self, selection: &Selection) -> Result<()> {
        let found = match self.differences(&Selection::everything()) {
            // The user must be able to replace such rules. No step touches a file that is left out.
            Err(Error::RulesTooLarge(_)) => {
                self.differences(&self.state.with_stack_paths(selection))?
            }
            found => found?,
        };
        let mut transaction = self.begin_with(found, selection)?;
        transaction.after.work.revert(selection);
        self.replay(&mut transaction)?;
        self.finish(Command::Revert, transaction)
    }
}

/// No id starts with `d`, so that its start never reads as a version such as `d4`.
pub(super) fn new_change_id() -> ChangeId {
    let mut ids = std::iter::repeat_with(|| format!("{:032x}", rand::random::<u128>()));
    let id = ids.find(|id| !id.starts_with('d')).expect("the ids never end");
    ChangeId::new(id).expect("32 bytes are within the limit")
}

/// The very large new files that are selected, but not by their own names.
fn stray_large_files(edits: &[FileEdit], selection: &Selection) -> Vec<RepoPath> {
    let large = large_new_files(edits).map(|edit| &edit.path);
    large
        .filter(|path| selection.covers(path) && !selection.paths().contains(path))
        .cloned()
        .collect()
}
