//! Keeping files hidden when a command removes the rule that ignored them.
//!
//! New files are committed without being named, and ignored files are often secrets. So only the user's
//! own edit of a rule, or `track`, may make such a file count. Before a command changes any rules, it
//! notes what they hide, in the same write of the head as its operation. Afterwards it forgets whatever the
//! new rules hide too.

use std::collections::BTreeSet;

use trunkline_model::{RepoPath, Selection, Seq};
use trunkline_protocol::Manifest;

use super::WorkingCopy;
use super::transaction::Transaction;
use crate::disk::DiskEntry;
use crate::error::Result;
use crate::ignores::{Ignores, OuterFiles};
use crate::state::Command;

impl WorkingCopy<'_> {
    /// The files that have lost their ignore rule. They do not land, and `release` keeps them, until
    /// the user has tracked or removed them.
    pub fn formerly_ignored(&self) -> Result<Vec<RepoPath>> {
        let mut files = self.hidden_without_rule()?;
        files.retain(|path| !self.state.view.tracked.contains(path));
        Ok(files.into_iter().collect())
    }

    /// Notes what the rules hide and what they let count, before the transaction changes them.
    pub(super) fn note_change_of_rules(
        &mut self,
        command: Command,
        transaction: &mut Transaction,
    ) -> Result<()> {
        // A file that the transaction's work has is meant to count.
        let counted = transaction.after.work.written_paths();
        self.keep_hidden_beside(transaction.ignored.clone(), &counted)?;
        if command != Command::Revert {
            let uncommitted = transaction.after.work.uncommitted().flatten();
            let added = uncommitted.filter(|(_, edit)| edit.old.is_none());
            let mut added = Vec::from_iter(added.map(|(path, _)| path.clone()));
            added.retain(|path| !self.is_kept_hidden(path));
            // An ignored file may have such a name, and comes back if the command is undone.
            let ignored = Selection::from(transaction.ignored.clone());
            let is_taken =
                |path: &RepoPath| ignored.covers(path) && !matches!(self.disk.stat(path), Ok(None));
            let (taken, added): (Vec<_>, Vec<_>) = added.into_iter().partition(is_taken);
            self.note_possibly_new(taken);
            self.state.head.newly_ignored.extend(added);
            // If a rule hid the new name of a renamed file, only its deletion would land.
            for mut layer in transaction.after.work.uncommitted().cloned() {
                self.record_renames(&mut layer);
                let renamed = layer.into_iter().filter(|(_, edit)| edit.copied_from.is_some());
                transaction.after.tracked.extend(renamed.map(|(path, _)| path));
            }
        }
        Ok(())
    }

    pub(super) fn is_kept_hidden(&self, path: &RepoPath) -> bool {
        self.state.head.formerly_ignored.contains(path) && !self.state.view.tracked.contains(path)
    }

    /// Notes these ignored files and folders, in memory.
    pub(super) fn keep_hidden(&mut self, ignored: Vec<RepoPath>) -> Result<()> {
        self.keep_hidden_beside(ignored, &self.state.view.work.written_paths())
    }

    fn keep_hidden_beside(&mut self, ignored: Vec<RepoPath>, work: &Selection) -> Result<()> {
        // A file that counted as new before a pull hid it may count again.
        let counted = work.paths().iter().chain(&self.state.head.newly_ignored);
        let counted = Selection::from_iter(counted.cloned());
        let (mixed, mut hidden): (Vec<_>, Vec<_>) =
            ignored.into_iter().partition(|path| counted.overlaps(path));
        // A file that counts may have the name of an ignored folder, whose files do not count.
        let files = self.files_within(mixed, None)?.into_iter();
        hidden.extend(files.filter(|path| counted.paths().binary_search(path).is_err()));
        self.state.head.formerly_ignored.extend(hidden);
        Ok(())
    }

    /// Notes the ignored files at or beneath `path` under the names that a move to `aside` will give
    /// them, which their rules may not match.
    pub(super) fn note_ignored_files_moving(&mut self, path: &RepoPath, aside: &RepoPath) {
        let find = || -> Result<Vec<RepoPath>> {
            let counted =
                self.files_within(vec![path.clone()], Some(&mut self.trees().ignores()))?;
            let all = self.files_within(vec![path.clone()], None)?;
            all.difference(&counted).map(|file| Ok(file.moved_with(path, aside)?)).collect()
        };
        // If the folder cannot be read now, it is hidden as a whole.
        let hidden = find().unwrap_or_else(|_| vec![aside.clone()]);
        self.state.head.formerly_ignored.extend(hidden);
        // `release` must keep a hidden new file under its next name too.
        let new = self.noted_as_new().filter(|file| path.covers(file));
        let new = Vec::from_iter(new.flat_map(|file| file.moved_with(path, aside)));
        self.note_possibly_new(new);
    }

    /// Forgets the noted files for which the new rules change nothing, and replaces the other folders by
    /// their files. A later file in such a folder thus obeys the rules.
    pub(super) fn forget_files_that_kept_their_rule(&mut self) {
        // If the folders cannot be read now, they stay hidden as a whole.
        if let Ok(mut files) = self.hidden_without_rule() {
            // Going back may yet restore a hidden file that has met a pulled one.
            let (view, noted) = (&self.state.view, &self.state.head.formerly_ignored);
            if view.pull_start.is_some() || !view.work.is_settled() {
                files.extend(&view.work.paths() & noted);
            }
            self.state.head.formerly_ignored = files;
        }
        if let Ok(mut files) = self.hidden_new_files()
            && self.state.view.work.is_settled()
        {
            self.retain_newly_ignored(|path| files.binary_search(path).is_ok());
            files.retain(|path| !self.state.head.newly_ignored.contains(path));
            self.note_possibly_new(files);
        }
    }

    /// What has changed in a checkout's paths between its base and `to`. The same request shows whether
    /// any of the ignore rules outside those paths have changed.
    pub(super) fn selected_changes(&self, to: Seq) -> Result<(Manifest, bool)> {
        let origin = self.state.head.origin.clone();
        let (selection, mut outer_paths) =
            (&origin.selection, self.trees().ignores().outer_paths());
        let asked = selection.paths().iter().chain(&outer_paths).cloned().collect();
        let mut manifest = self.host.manifest(to, origin.base, &asked)?;
        origin.check_base(manifest.since_id)?;
        let changed = manifest.items.extract_if(.., |change| !selection.covers(&change.path));
        let changed = BTreeSet::from_iter(changed.map(|change| change.path));
        if !changed.is_empty() {
            // Without the old rules, nothing would be known to be at risk.
            OuterFiles::new(&self.disk, &origin, Some(self.host)).fetch(outer_paths.clone())?;
        }
        outer_paths.retain(|path| !changed.contains(path));
        OuterFiles::new(&self.disk, &origin, None).share_with(manifest.at_id, &outer_paths);
        Ok((manifest, !changed.is_empty()))
    }

    /// The files among the noted paths that neither a rule hides nor the tip has.
    fn hidden_without_rule(&self) -> Result<BTreeSet<RepoPath>> {
        let noted = Vec::from_iter(self.state.head.formerly_ignored.iter().cloned());
        let mut rules = Ignores::new(&self.disk, &self.state.head.origin, Some(self.host));
        let mut files = self.files_within(noted, Some(&mut rules))?;
        if !files.is_empty() {
            let tip = self.trees().base_at(&files)?.with(self.state.stack_changes());
            files.retain(|path| tip.get(path).is_none());
        }
        Ok(files)
    }

    /// The files at or beneath these paths that the `rules` do not hide.
    pub(super) fn files_within(
        &self,
        mut left: Vec<RepoPath>,
        mut rules: Option<&mut Ignores<'_>>,
    ) -> Result<BTreeSet<RepoPath>> {
        let mut files = BTreeSet::new();
        while let Some(path) = left.pop() {
            let is_folder = match self.disk.stat(&path)? {
                Some(DiskEntry::File(_)) => false,
                Some(DiskEntry::Folder) if !self.disk.is_working_copy(&path) => true,
                _ => continue,
            };
            if rules.as_mut().map_or(Ok(false), |rules| rules.is_ignored(&path, is_folder))? {
                continue;
            }
            if !is_folder {
                files.insert(path);
            } else if let Some(folder) = self.disk.folder(&path)? {
                for name in folder.names()? {
                    left.push(path.join(&name)?);
                }
            }
        }
        Ok(files)
    }
}
