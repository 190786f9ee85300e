//! Exceptions to the ignore rules.
//!
//! An ignore rule is meant for files that were never tracked. The state lists the files that count as
//! changes despite a rule, until they are committed or gone. It also lists new files that a pulled rule
//! has begun to hide, so that `release` does not remove them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use trunkline_model::{RepoPath, Selection};

use super::WorkingCopy;
use super::transaction::{Bases, Transaction};
use crate::disk::DiskEntry;
use crate::error::Result;
use crate::files::FileEdit;
use crate::moves::{group_by, ignored_files, moved_under_the_same_name};
use crate::state::{Command, Layout};
use crate::work::{Layer, layer_of};

/// Files that count as work although they may be ignored, and are no longer where they were.
#[derive(Default)]
struct MissingFiles {
    old_names: BTreeSet<RepoPath>,
    /// The ignored files that have the content or the name of one of them.
    new_names: Vec<RepoPath>,
    /// Those whose content no file has, with the time at which they were last seen.
    vanished: BTreeMap<RepoPath, i64>,
}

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
        let left = self.follow_hidden_files()?;
        transaction.after.tracked.retain(|path| !left.contains(path));
        self.add_to_snapshot(&mut transaction, &hidden)?;
        transaction.after.tracked.extend(hidden.iter().cloned());
        transaction.dismissed = self.dismiss_vanished(|path| hidden.binary_search(path).is_ok());
        self.finish(Command::Track, transaction).map(|()| hidden)
    }

    /// Lets the rules hide the selected files again, unless the tip has them, and names them.
    pub fn untrack(&mut self, selection: &Selection) -> Result<Vec<RepoPath>> {
        let left = self.follow_hidden_files()?;
        let mut paths = self.newly_ignored()?;
        paths.retain(|path| selection.covers(path));
        self.retain_newly_ignored(|path| !selection.covers(path));
        let dismissed = self.dismiss_vanished(|path| selection.covers(path));
        paths.extend(dismissed.keys().cloned());
        let mut transaction = Transaction { dismissed, ..self.begin()? };
        transaction.after.tracked.retain(|path| !left.contains(path));
        // `undo` finds the files that it must protect again in the snapshot.
        self.add_to_snapshot(&mut transaction, &paths)?;
        paths.extend(transaction.after.tracked.extract_if(.., |path| selection.covers(path)));
        self.finish(Command::Track, transaction).map(|()| paths)
    }

    /// Drops these notes of vanished files, in memory, and gives them.
    fn dismiss_vanished(
        &mut self,
        is_meant: impl Fn(&RepoPath) -> bool,
    ) -> BTreeMap<RepoPath, i64> {
        let mut notes = self.state.head.vanished.take().unwrap_or_default();
        let dismissed = notes.extract_if(.., |path, _| is_meant(path)).collect();
        self.state.head.vanished = Some(notes).filter(|it| !it.is_empty());
        dismissed
    }

    /// Brings back, in memory, the notes that the operation `number` and later ones have dropped.
    pub(super) fn recall_vanished(&mut self, number: u64) -> Result<()> {
        let head = &mut self.state.head;
        for number in (number..=head.newest()).rev() {
            if head.entry(number).is_some_and(|entry| entry.command == Command::Track)
                && let Some(notes) = head.read(&self.disk.state_folder(), number)?.dismissed
            {
                head.vanished.get_or_insert_default().extend(notes);
            }
        }
        Ok(())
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
    fn noted_as_new(&self) -> impl Iterator<Item = &RepoPath> {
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

    /// Looks for the tracked and the newly ignored files that have left their names since the last operation.
    fn missing_files(&self) -> Result<MissingFiles> {
        let noted = self.state.view.tracked.iter().chain(self.noted_as_new());
        let is_gone =
            |path: &&RepoPath| matches!(self.disk.stat(path), Ok(None | Some(DiskEntry::Folder)));
        let old_names = BTreeSet::from_iter(noted.filter(is_gone).cloned());
        if old_names.is_empty() || self.state.head.pending.is_some() {
            return Ok(MissingFiles::default());
        }
        let found = self.differences(&Selection::everything())?;
        let seen_ns = self.state.head.newest_stamp_ns(&self.disk.state_folder());
        let last_version =
            |path| self.state.view.work.uncommitted().filter_map(|it| it.get(path)?.new).last();
        let sizes =
            BTreeSet::from_iter(old_names.iter().filter_map(last_version).map(|it| it.size));
        let names = HashSet::<_>::from_iter(old_names.iter().map(RepoPath::name));
        // Each content has one item for each file that holds it, with the file's name if that is ignored.
        let mut holders = HashMap::<_, Vec<_>>::new();
        for (path, stat) in ignored_files(&self.disk, &found.ignored, usize::MAX) {
            if sizes.contains(&stat.size)
                && (stat.ctime_ns >= seen_ns.into()
                    || names.contains(&path.name()) && self.may_have_moved_since(&path, seen_ns))
                && let Ok(file) = self.disk.identify(&path, stat.mode)
            {
                holders.entry(file.content).or_default().push(Some(path));
            }
        }
        let added =
            found.edits.iter().filter(|it| it.old.is_none() && last_version(&it.path).is_none());
        for file in added.filter_map(|edit| edit.new) {
            holders.entry(file.content).or_default().push(None);
        }
        let (mut new_names, mut unexplained) = (Vec::new(), Vec::new());
        for path in &old_names {
            let file = last_version(path).filter(|file| file.size > 0);
            match file.and_then(|file| holders.get_mut(&file.content)?.pop()) {
                Some(ignored_name) => new_names.extend(ignored_name),
                None => unexplained.push(path),
            }
        }
        let namesakes =
            moved_under_the_same_name(&self.disk, &found.ignored, unexplained.iter().copied());
        new_names
            .extend(namesakes.into_values().filter(|it| self.may_have_moved_since(it, seen_ns)));
        let vanished = self.possibly_ignored_among(unexplained.into_iter())?;
        let vanished = vanished.into_iter().map(|path| (path, seen_ns)).collect();
        Ok(MissingFiles { old_names: old_names.clone(), new_names, vanished })
    }

    /// Notes what has become of such files, in memory, before their old names are forgotten. Gives those.
    pub(super) fn follow_hidden_files(&mut self) -> Result<BTreeSet<RepoPath>> {
        let MissingFiles { old_names, new_names, mut vanished } = self.missing_files()?;
        self.retain_newly_ignored(|path| !old_names.contains(path));
        self.note_possibly_new(new_names);
        let head = &mut self.state.head;
        vanished.extend(head.vanished.take().into_iter().flatten());
        head.vanished = Some(vanished).filter(|it| !it.is_empty());
        Ok(old_names)
    }

    /// The vanished files that an ignored file could be, whatever that holds. A rename stamps a file,
    /// and the move of a folder leaves the names of its files as they are.
    pub(super) fn possibly_hidden(&self) -> Result<Vec<RepoPath>> {
        let mut vanished = self.missing_files()?.vanished;
        vanished.extend(self.state.head.vanished.clone().into_iter().flatten());
        if !vanished.is_empty() {
            let ignored = self.differences(&Selection::everything())?.ignored;
            let files = ignored_files(&self.disk, &ignored, usize::MAX);
            let paths = Vec::from_iter(files.iter().map(|(path, _)| path.clone()));
            let by_name = group_by(&paths, RepoPath::name);
            let newest_ns = files.iter().map(|(_, stat)| stat.ctime_ns).max();
            vanished.retain(|path, seen_ns| {
                let mut namesakes = by_name.get(&path.name()).into_iter().flatten();
                newest_ns >= Some((*seen_ns).into())
                    || namesakes.any(|it| self.may_have_moved_since(it, *seen_ns))
            });
        }
        Ok(vanished.into_keys().collect())
    }

    /// Whether the file or a folder above it has been stamped since then. A mount may set no stamps.
    fn may_have_moved_since(&self, path: &RepoPath, time_ns: i64) -> bool {
        let is_old = |stamp_ns: i128| stamp_ns < time_ns.into();
        let is_old_folder = |path: RepoPath| {
            self.disk.folder(&path).ok().flatten().and_then(|it| it.ctime_ns()).is_some_and(is_old)
        };
        self.origin().layout == Layout::Mount
            || !matches!(self.disk.stat(path), Ok(Some(DiskEntry::File(it))) if is_old(it.ctime_ns))
            || !path.parents().filter(|folder| !folder.is_root()).all(is_old_folder)
    }

    /// New files that counted as changes until a pull brought a rule that ignores them, or until they
    /// moved. They do not land, but `release` keeps them until the user has tracked,
    /// untracked or removed them.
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
        let moved = self.missing_files()?.new_names.into_iter();
        for path in BTreeSet::from_iter(moved.chain(self.noted_as_new().cloned())) {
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
