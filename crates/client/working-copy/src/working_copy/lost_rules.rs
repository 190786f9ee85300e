//! Keeping files hidden when a command removes the rule that ignored them.
//!
//! New files are committed without being named, and ignored files are often secrets. So only the user's
//! own edit of a rule, or `track`, may make such a file count. Before a command changes any rules, it
//! notes what they hide, in the same write of the state as its plan. Afterwards it forgets whatever the
//! new rules hide too.

use std::collections::BTreeSet;

use trunkline_model::{RepoPath, Selection, Seq};
use trunkline_protocol::Manifest;

use super::WorkingCopy;
use crate::disk::DiskEntry;
use crate::error::{Error, Result};
use crate::files::moved_with;
use crate::ignores::{Ignores, OuterFiles, is_rules_path};
use crate::state::Origin;

impl WorkingCopy<'_> {
    /// The files that have lost their ignore rule. They do not land, and `release` keeps them, until
    /// the user has tracked or removed them.
    pub fn formerly_ignored(&self) -> Result<Vec<RepoPath>> {
        let mut files = self.hidden_without_rule()?;
        files.retain(|path| !self.state.force_tracked.contains(path));
        Ok(files.into_iter().collect())
    }

    /// Notes the files that are hidden by the rules among `changing`, in memory. `origin` is the one that
    /// the working files still belong to.
    pub(super) fn note_files_at_risk_of_losing_their_rule<'p>(
        &mut self,
        origin: &Origin,
        changing: impl Iterator<Item = &'p RepoPath>,
    ) -> Result<()> {
        let folders = changing.filter(|path| is_rules_path(path)).filter_map(RepoPath::parent);
        self.note_ignored_files(origin, &folders.collect())
    }

    /// Like [`Self::note_files_at_risk_of_losing_their_rule`], for all rules within these folders.
    pub(super) fn note_ignored_files(
        &mut self,
        origin: &Origin,
        folders: &Selection,
    ) -> Result<()> {
        if folders.paths().is_empty() {
            return Ok(());
        }
        let ignores = Ignores::new(&self.disk, origin, Some(self.host));
        let ignores = ignores.hiding(self.state.formerly_ignored.as_ref());
        let ignored = match self.differences_where(&self.host.touched()?, folders, ignores) {
            // Such rules hide nothing, and the user must be able to replace them.
            Err(Error::RulesTooLarge(_)) => return Ok(()),
            found => found?.ignored,
        };
        // A file that counted as new before a pull hid it may count again.
        let uncommitted = self.state.before_pull.iter().flat_map(|it| &it.uncommitted);
        let counted = uncommitted.map(|it| &it.path).chain(&self.state.newly_ignored);
        let counted = Selection::from_iter(counted.cloned());
        let (mixed, mut hidden): (Vec<_>, Vec<_>) =
            ignored.into_iter().partition(|path| counted.overlaps(path));
        hidden.extend(self.files_within(mixed, None)?.into_iter().filter(|it| !counted.covers(it)));
        self.keep_hidden(hidden);
        Ok(())
    }

    /// Notes the ignored files at or beneath `path` under the names that a move to `aside` will give
    /// them, which their rules may not match.
    pub(super) fn note_ignored_files_moving(&mut self, path: &RepoPath, aside: &RepoPath) {
        let find = || -> Result<Vec<RepoPath>> {
            let counted = self.files_within(vec![path.clone()], Some(&mut self.ignores()))?;
            let all = self.files_within(vec![path.clone()], None)?;
            all.difference(&counted).map(|file| moved_with(file, path, aside)).collect()
        };
        // If the folder cannot be read now, it is hidden as a whole.
        let hidden = find().unwrap_or_else(|_| vec![aside.clone()]);
        // Other files may have had these names before.
        self.state.formerly_ignored.iter_mut().for_each(|it| it.retain(|it| !aside.covers(it)));
        self.keep_hidden(hidden);
    }

    /// Notes these files and folders, in memory.
    pub(super) fn keep_hidden(&mut self, paths: Vec<RepoPath>) {
        if !paths.is_empty() {
            self.state.formerly_ignored.get_or_insert_default().extend(paths);
        }
    }

    /// Forgets the noted files that the new rules hide too, and replaces the other folders by their
    /// files. A later file in such a folder thus obeys the rules.
    pub(super) fn forget_files_that_kept_a_rule(&mut self) -> Result<()> {
        // If the folders cannot be read now, they stay hidden as a whole.
        let Ok(mut files) = self.hidden_without_rule() else { return Ok(()) };
        // A file that a stopped pull has set aside comes back, and must still be hidden then.
        let noted = Selection::from_iter(self.state.formerly_ignored.iter().flatten().cloned());
        let set_aside = self.state.rebase.iter().flat_map(|rebase| &rebase.set_aside);
        let returning = set_aside.filter(|it| it.file.is_some() && noted.covers(&it.path));
        files.extend(returning.map(|edit| edit.path.clone()));
        let files = Some(files).filter(|files| !files.is_empty());
        if files == self.state.formerly_ignored {
            return Ok(());
        }
        self.state.formerly_ignored = files;
        self.save()
    }

    /// What has changed in a checkout's paths between its base and `to`. The same request shows whether
    /// any of the ignore rules outside those paths have changed.
    pub(super) fn selected_changes(&mut self, to: Seq) -> Result<Manifest> {
        let origin = self.state.origin.clone();
        let (selection, mut outer_paths) = (&origin.selection, self.ignores().outer_paths());
        let asked = selection.paths().iter().chain(&outer_paths).cloned().collect();
        let mut manifest = self.host.manifest(to, origin.base, &asked)?;
        origin.check_base(manifest.since_id)?;
        self.note_files_at_risk_of_being_ignored(&manifest.items)?;
        let changed = manifest.items.extract_if(.., |change| !selection.covers(&change.path));
        let changed = BTreeSet::from_iter(changed.map(|change| change.path));
        if !changed.is_empty() {
            // Without the old rules, nothing would be known to be at risk.
            OuterFiles::new(&self.disk, &origin, Some(self.host)).fetch(outer_paths.clone())?;
            self.note_files_at_risk_of_losing_their_rule(&origin, changed.iter())?;
        }
        outer_paths.retain(|path| !changed.contains(path));
        OuterFiles::new(&self.disk, &origin, None).share_with(manifest.at_id, &outer_paths);
        Ok(manifest)
    }

    /// The files among the noted paths that neither a rule hides nor the tip has.
    fn hidden_without_rule(&self) -> Result<BTreeSet<RepoPath>> {
        let noted = Vec::from_iter(self.state.formerly_ignored.iter().flatten().cloned());
        let mut rules = Ignores::new(&self.disk, &self.state.origin, Some(self.host));
        let mut files = self.files_within(noted, Some(&mut rules))?;
        if !files.is_empty() {
            let tip = self.base_at(&files)?.with(self.state.stack_changes());
            files.retain(|path| tip.get(path).is_none());
        }
        Ok(files)
    }

    /// The files at or beneath these paths that the `rules` do not hide.
    fn files_within(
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
