//! Exceptions to the ignore rules.
//!
//! An ignore rule is meant for files that were never tracked. The state lists the files that count as
//! changes despite a rule, until they are committed or gone. It also lists new files that a pulled rule
//! has begun to hide, so that `release` does not remove them.

use trunkline_model::{FileChange, RepoPath, Selection};

use super::WorkingCopy;
use crate::disk::DiskEntry;
use crate::error::Result;
use crate::files::FileEdit;
use crate::ignores::is_rules_path;

impl WorkingCopy<'_> {
    /// Makes the selected files count as changes although they are ignored, and names those that
    /// were hidden.
    pub fn track(&mut self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let (mut left, mut files) = (selection.paths().to_vec(), Vec::new());
        let tip = self.tip(selection)?;
        while let Some(path) = left.pop() {
            if tip.get(&path).is_some() || self.state.force_tracked.contains(&path) {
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
        let force_tracked = self.force_track_ignored(files.iter())?;
        self.save().map(|()| force_tracked)
    }

    /// Lets the rules hide the selected files again, unless the tip has them, and names them.
    pub fn untrack(&mut self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let mut paths = self.newly_ignored()?;
        paths.retain(|path| selection.covers(path));
        self.state.newly_ignored.retain(|path| !selection.covers(path));
        paths.extend(self.state.force_tracked.extract_if(.., |path| selection.covers(path)));
        self.save().map(|()| paths)
    }

    /// Whether a folder at `path` is ignored and holds no tracked file, so that nothing in it can
    /// count as a change.
    pub fn is_ignored_folder(&self, path: &RepoPath) -> Result<bool> {
        let is_ignored = self.ignores().is_ignored(path, true)?;
        Ok(is_ignored && self.tip(&vec![path.clone()].into())?.under(path).is_empty())
    }

    /// Force-tracks those of these files that a rule hides, and names them. If some rules cannot be
    /// fetched, all are force-tracked.
    pub(super) fn force_track_ignored<'p>(
        &mut self,
        paths: impl Iterator<Item = &'p RepoPath>,
    ) -> Result<Vec<RepoPath>> {
        let paths = Vec::from_iter(paths);
        let (ignored, lacks_rules) = self.ignored_among(paths.iter().copied())?;
        let hidden = if lacks_rules { paths.into_iter().cloned().collect() } else { ignored };
        self.state.force_tracked.extend(hidden.iter().cloned());
        Ok(hidden)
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

    /// Stops force-tracking files that have been committed or are gone. A new file at the same path
    /// must obey the rules again.
    pub(super) fn prune_force_tracked(&mut self, committed: &[FileEdit]) {
        let is_committed = |path: &_| committed.binary_search_by(|it| it.path.cmp(path)).is_ok();
        self.state.force_tracked.retain(|path| !is_committed(path));
        self.forget_gone_force_tracked(&Selection::everything());
    }

    /// Stops force-tracking the selected files that are gone, and says whether there were any.
    pub(super) fn forget_gone_force_tracked(&mut self, selection: &Selection) -> bool {
        let has_gone =
            |path: &_| matches!(self.disk.stat(path), Ok(None | Some(DiskEntry::Folder)));
        let gone =
            self.state.force_tracked.extract_if(.., |it| selection.covers(it) && has_gone(it));
        gone.count() > 0
    }

    /// New files that counted as changes until a pull brought a rule that ignores them. They do not
    /// land, but `release` keeps them until the user has tracked, untracked or removed them.
    pub fn newly_ignored(&self) -> Result<Vec<RepoPath>> {
        let mut present = Vec::new();
        for path in self.state.newly_ignored.iter().cloned() {
            if let Some(DiskEntry::File(_)) = self.disk.stat(&path)? {
                present.push(path);
            }
        }
        if present.is_empty() {
            return Ok(present);
        }
        let tip = self.tip(&present.clone().into())?;
        present.retain(|path| tip.get(path).is_none() && !self.state.force_tracked.contains(path));
        Ok(self.ignored_among(present.iter())?.0)
    }

    /// Of the files that were at risk, keeps only those on the list that the new rules hide.
    pub(super) fn forget_files_that_stayed_unignored(&mut self) -> Result<()> {
        if self.state.rebase.is_some() || self.state.newly_ignored.is_empty() {
            return Ok(());
        }
        self.state.newly_ignored = self.newly_ignored()?.into_iter().collect();
        self.save()
    }

    /// Lists the new files if `incoming` changes any ignore rules. Call this while the old rules
    /// still apply.
    pub(super) fn note_files_at_risk_of_being_ignored(
        &mut self,
        incoming: &[FileChange],
    ) -> Result<()> {
        if !incoming.iter().any(|change| is_rules_path(&change.path)) {
            return Ok(());
        }
        let added = self.edits(&Selection::everything())?.into_iter().filter(|it| it.old.is_none());
        self.state.newly_ignored.extend(added.map(|edit| edit.path));
        Ok(())
    }
}
