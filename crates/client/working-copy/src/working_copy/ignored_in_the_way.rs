//! No command takes over an ignored file.
//!
//! An ignored file is in no snapshot, and is often a secret. So a command that only rearranges the user's
//! own work refuses if it needs such a file's path, even if the bytes are equal. `pull` makes a conflict
//! instead, and going back to an exact operation moves the file aside (see `late_edits`).

use trunkline_model::{Mode, RepoPath, Selection};

use super::WorkingCopy;
use super::transaction::Transaction;
use crate::disk::DiskEntry;
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList};
use crate::state::Command;
use crate::work::Tree;

impl WorkingCopy<'_> {
    /// Fails, or plans to move the files aside, if the transaction needs the paths of ignored files.
    /// Its `steps` lead to the `wanted` tree, which lies on `base`.
    pub(super) fn spare_ignored_files(
        &mut self,
        command: Command,
        transaction: &mut Transaction,
        base: &FileList,
        steps: &[FileEdit],
        wanted: &Tree<'_>,
    ) -> Result<()> {
        use Command::{Drop, Restore, Shelve, Take, Undo, Unshelve};
        if !matches!(command, Shelve | Unshelve | Undo(_) | Take | Drop | Restore(_)) {
            return Ok(());
        }
        let ignored = Selection::from(transaction.ignored.clone());
        // A deletion that is not committed writes nothing, but any file at its path passes for an edit.
        let work = &transaction.after.work;
        let mut tip = Tree::of(base);
        let committed = work.stack.iter().flat_map(|commit| commit.plain_edits());
        committed.for_each(|edit| tip.set(edit.path, edit.new));
        let is_deleted = |path: &RepoPath| tip.get(path).is_some() && wanted.get(path).is_none();
        let deleted = work.paths().into_iter().filter(is_deleted);
        let mut in_the_way = self.ignored_files_at(&ignored, deleted)?;
        if let Restore(_) = command {
            return in_the_way
                .into_iter()
                .try_for_each(|it| self.plan_aside(transaction, wanted, it));
        }
        let added = steps.iter().filter(|step| step.old.is_none());
        for (path, file) in added.filter_map(|step| Some((&step.path, step.new?))) {
            in_the_way.extend(self.ignored_obstacles(&ignored, path, file.mode)?);
        }
        refuse_if_any(in_the_way)
    }

    /// Fails if an ignored file is in the way of one of these new files. This is for a command that
    /// will write them only after it has changed something else.
    pub(super) fn refuse_ignored_files_in_the_way_of(
        &self,
        files: impl Iterator<Item = (RepoPath, Mode)>,
        ignored: &Selection,
    ) -> Result<()> {
        let mut in_the_way = Vec::new();
        for (path, mode) in files {
            in_the_way.extend(self.ignored_obstacles(ignored, &path, mode)?);
        }
        refuse_if_any(in_the_way)
    }

    /// The `ignored` files at, above or beneath the path of a new file.
    fn ignored_obstacles(
        &self,
        ignored: &Selection,
        path: &RepoPath,
        mode: Mode,
    ) -> Result<Vec<RepoPath>> {
        if !ignored.overlaps(path) {
            return Ok(Vec::new());
        }
        let mut files = self.ignored_files_at(ignored, path.parents().chain([path.clone()]))?;
        // A submodule link is a folder on disk.
        if mode != Mode::Gitlink {
            let within = self.files_within(vec![path.clone()], None)?;
            files.extend(within.into_iter().filter(|file| ignored.covers(file)));
        }
        Ok(files)
    }

    fn ignored_files_at(
        &self,
        ignored: &Selection,
        paths: impl Iterator<Item = RepoPath>,
    ) -> Result<Vec<RepoPath>> {
        let mut files = Vec::new();
        for path in paths.filter(|path| ignored.covers(path)) {
            if let Some(DiskEntry::File(_)) = self.disk.stat(&path)? {
                files.push(path);
            }
        }
        Ok(files)
    }
}

fn refuse_if_any(mut files: Vec<RepoPath>) -> Result<()> {
    files.sort_unstable();
    files.dedup();
    if files.is_empty() { Ok(()) } else { Err(Error::IgnoredInTheWay(files)) }
}
