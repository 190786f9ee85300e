//! Reading a working copy, and committing in it, while an obstacle keeps a killed command's move from finishing.
//!
//! The saved state is already that of after the move. Compared with that state, a file that has yet to
//! be changed would seem to undo the trunk's change. So such a file is read as the move will leave it.

use std::path::Path;

use trunkline_model::{FileChange, FileEntry, RepoPath, Selection};

use super::WorkingCopy;
use super::overlay_copy::may_be_upper_folder;
use super::transaction::Transaction;
use crate::error::{Error, Result};
use crate::files::FileEdit;
use crate::host::WorkingCopyHost;
use crate::ignores::is_rules_path;
use crate::merge::{Merged, Versions};
use crate::state::{DiskMove, MountMove, State};
use crate::work::{FileMerge, Outcomes};

impl<'a> WorkingCopy<'a> {
    /// Like [`Self::open_to_read`], and allows a commit that changes no file. Any other operation fails
    /// with the error that keeps the move from finishing.
    pub fn open_to_commit(root: &Path, host: &'a dyn WorkingCopyHost) -> Result<Self> {
        let (mut working_copy, obstacle) = WorkingCopy::open_to_read(root, host)?;
        let Some(obstacle) = obstacle else { return Ok(working_copy) };
        let WorkingCopy { state, disk, .. } = &working_copy;
        // Each of these needs a repair that comes only after the move.
        if state.head.has_lost_base
            || !state.view.work.is_settled()
            || working_copy.is_untrusted()
            || may_be_upper_folder(disk, state)
            || !state.head.pending.as_ref().is_some_and(has_only_plain_steps)
        {
            return Err(obstacle);
        }
        working_copy.obstacle = Some(obstacle);
        Ok(working_copy)
    }

    /// Gives the move that an operation must save. That is the `planned` one, or else the blocked one.
    pub(super) fn move_to_save(&self, planned: Option<DiskMove>) -> Option<DiskMove> {
        let mut blocked = self.state.head.pending.clone().filter(|_| self.obstacle.is_some());
        blocked.iter_mut().for_each(|it| _ = it.staged_by.get_or_insert(self.state.head.newest()));
        blocked.or(planned)
    }

    /// Fails if a move is blocked, unless the transaction leaves all files as that move expects them.
    pub(super) fn refuse_beside_blocked_move(&mut self, transaction: &Transaction) -> Result<()> {
        let (Some(blocked), Some(_)) = (&self.state.head.pending, &self.obstacle) else {
            return Ok(());
        };
        let base = self.bases(transaction, blocked.steps.iter().map(|step| &step.path))?.new;
        let [before, after] =
            [&transaction.before, &transaction.after].map(|it| it.work.shown(&base));
        let is_harmless = transaction.after.work.is_settled()
            && before.edits_to(&after, &[]).is_empty()
            && blocked.steps.iter().all(|step| before.get(&step.path) == step.new);
        self.obstacle.take_if(|_| !is_harmless).map_or(Ok(()), Err)
    }

    /// Prepares for reading beside the move that `error` has stopped, or else fails with that error.
    pub(super) fn leave_move_unfinished(mut self, error: Error) -> Result<(Self, Option<Error>)> {
        let Ok(Some(unmoved)) = self.find_unmoved(&error) else { return Err(error) };
        self.unmoved = unmoved;
        Ok((self, Some(error)))
    }

    /// Gives `None` if nothing tells what the move will leave.
    fn find_unmoved(&mut self, error: &Error) -> Result<Option<Outcomes>> {
        (self.state, self.listed) = (State::load(&self.disk.state_folder())?, Default::default());
        let Some(mut planned) = self.state.head.pending.clone() else { return Ok(None) };
        let has_only_steps_left = match (error, planned.mount_move.take()) {
            (Error::Trunk(cause), None) => cause.is_retryable(),
            (Error::PlanBlocked(_), None) => true,
            (Error::PlanBlocked(_), Some(mount_move)) => self
                .move_mount(MountMove { previous_state: None, ..mount_move }, &planned)?
                .is_empty(),
            _ => false,
        };
        if !has_only_steps_left {
            return Ok(None);
        }
        let transaction = Transaction::on(self.state.view.clone());
        let merger = self.work_merger(&transaction).without_needing_the_trunk();
        let mut unmoved = Outcomes::new();
        for step in self.mover(self.state.head.newest()).open_steps(&planned.steps)? {
            // The user may have edited the old file since the kill.
            let ours = self.disk.file(&step.path)?;
            if ours != step.old && ours != step.new {
                self.store_contents(vec![FileEdit { new: ours, ..step.clone() }])?;
            }
            let versions = Versions { ancestor: step.old, ours, theirs: step.new };
            let file = match merger.merge(&step.path, versions, "not committed")? {
                Merged::Clean(file) => file,
                Merged::Markers(file) => Some(file),
                Merged::Impossible => continue,
            };
            unmoved.extend((file != ours).then(|| (step.path.clone(), file)));
        }
        Ok(Some(unmoved))
    }

    /// Turns the selected edits that a scan has found into those that it will find after the move.
    pub(super) fn anticipate_move(
        &self,
        edits: &mut Vec<FileEdit>,
        selection: &Selection,
    ) -> Result<()> {
        if self.unmoved.is_empty() {
            return Ok(());
        }
        let selected = self.unmoved.iter().filter(|(path, _)| selection.covers(path));
        let changes = selected.map(|(path, file)| FileChange { path: path.clone(), file: *file });
        edits.retain(|edit| !self.unmoved.contains_key(&edit.path));
        edits.extend(self.trees().tip(&self.unmoved.keys().cloned().collect())?.edits_by(changes));
        edits.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        Ok(())
    }

    pub(super) fn working_file(&self, path: &RepoPath) -> Result<Option<FileEntry>> {
        self.unmoved.get(path).map_or_else(|| self.disk.file(path), |file| Ok(*file))
    }

    /// Reads the working file that is the new side of an uncommitted edit.
    pub fn read_working_file(&self, path: &RepoPath, file: &FileEntry) -> Result<Vec<u8>> {
        match self.unmoved.contains_key(path) {
            true => self.contents.read(file),
            false => self.disk.read(path, file.mode),
        }
    }
}

/// Whether the move leaves the ignore rules alone, and cannot be taken back by restoring an older state.
fn has_only_plain_steps(planned: &DiskMove) -> bool {
    planned.mount_move.is_none()
        && planned.raced.is_empty()
        && planned.asides.is_empty()
        && planned.move_back.is_empty()
        && !planned.steps.iter().any(|step| is_rules_path(&step.path))
}
