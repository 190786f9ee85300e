//! Changing the working files in a way that can be killed and resumed.
//!
//! A [`Plan`] is saved before any file is written. Each of its steps says what a file is expected to
//! hold and what it should hold. A step that finds the wanted file is done. A step that finds neither
//! has met an edit by the user. It merges that edit, and is saved again as a step from what it found to
//! the result of the merge. So running a plan twice does no harm, and loses no edit made in between.

use std::collections::{BTreeSet, HashMap, HashSet};

use trunkline_model::{FileChange, FileEntry, Mode, RepoPath, Selection};

use super::WorkingCopy;
use crate::disk::{DiskEntry, Stat, SyncMethod, folders_above};
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList};
use crate::hash_cache::Rechunker;
use crate::limits::FILE_ATTEMPTS_MAX;
use crate::merge::{Merged, Versions};
use crate::parallel;
use crate::rebase::{aside_name, moved_with};
use crate::state::{MountMove, OpenWhile, Plan};

/// What is at a path on disk, and what the file there holds.
pub(super) type Found = (Option<DiskEntry>, Option<FileEntry>);
/// Files that this command has already read, and need not read again unless they have changed.
pub(super) type FoundFiles = HashMap<RepoPath, Found>;

/// A step that has yet to be made, and what was at its path when the step was last checked.
struct PendingStep {
    step: FileEdit,
    seen: Option<DiskEntry>,
}

impl WorkingCopy<'_> {
    pub(super) fn apply(&mut self, plan: Plan) -> Result<()> {
        let due = plan.steps.iter().filter(|step| step.old != step.new);
        self.contents.prefetch(due.filter_map(|step| step.new))?;
        let changing = plan.steps.iter().filter(|it| it.old != it.new).map(|it| &it.path);
        self.note_files_at_risk_of_losing_their_rule(&self.state.origin.clone(), changing)?;
        self.prepare_plan(&plan)?;
        self.state.plan = Some(plan);
        self.save()?;
        self.carry_out_plan(&FoundFiles::new())?;
        self.forget_files_that_kept_a_rule()
    }

    /// Does what must come before a plan is saved. A failure here has changed nothing.
    pub(super) fn prepare_plan(&self, plan: &Plan) -> Result<()> {
        let due = plan.steps.iter().filter(|step| step.old != step.new).map(|step| &step.path);
        let conflicts = self.state.conflicts.iter().filter(|it| it.commit.is_some());
        self.refuse_inside_other_working_copies(due.clone().chain(conflicts.map(|it| &it.path)))?;
        // After a power cut, the plan would merge a torn file as if it were an edit.
        if due.count() > 0 { self.sync_checkout() } else { Ok(()) }
    }

    /// Fails if one of these paths lies inside another working copy. A scan enters every folder that
    /// holds a tracked file, so it would take all the files of that working copy for new ones.
    pub(super) fn refuse_inside_other_working_copies<'p>(
        &self,
        paths: impl Iterator<Item = &'p RepoPath>,
    ) -> Result<()> {
        let is_other = |folder: &RepoPath| !folder.is_root() && self.disk.is_working_copy(folder);
        match folders_above(paths).into_iter().find(is_other) {
            Some(folder) => Err(Error::WorkingCopyInTheWay(self.disk.display_path(&folder))),
            None => Ok(()),
        }
    }

    /// Makes a mount keep what it shows at the steps' paths when its base moves by `changes`, so that
    /// each step then finds what it would find in a checkout. Call this before the move is saved.
    pub(super) fn pin_steps(&self, steps: &[FileEdit], changes: &[FileChange]) -> Result<()> {
        let changed = BTreeSet::from_iter(changes.iter().map(|change| &change.path));
        let mut pinned = BTreeSet::new();
        for step in steps.iter().filter(|step| changed.contains(&step.path)) {
            let mut path = step.path.clone();
            // A folder that the user has removed must not come back, unless a step adds a file to it.
            let is_addition = step.old.is_none() && step.new.is_some();
            while let Some(folder) = path.parent().filter(|_| !is_addition)
                && self.disk.stat(&folder)?.is_none()
            {
                path = folder;
            }
            pinned.insert(path);
        }
        if pinned.is_empty() { Ok(()) } else { self.host.pin_in_mount(Vec::from_iter(pinned)) }
    }

    pub(super) fn carry_out_plan(&mut self, known: &FoundFiles) -> Result<()> {
        let Some(mut plan) = self.state.plan.clone() else { return Ok(()) };
        if let Some(mount_move) = plan.mount_move.take() {
            plan.steps = self.move_mount(mount_move, plan.steps)?;
        }
        plan.steps.retain(|step| step.old != step.new);
        for _ in 0..FILE_ATTEMPTS_MAX {
            let due = self.decide(&mut plan, known)?;
            if self.write(&due, &plan.steps)? {
                for (path, aside) in plan.move_back.iter().rev() {
                    self.disk.move_back(aside, path)?;
                }
                self.state.plan = None;
                self.state.forget_finished_pull();
                if self.state.conflicts.is_empty() {
                    self.prune_force_tracked(&[]);
                }
                return self.save();
            }
        }
        Err(Error::Busy)
    }

    /// Moves the mount, and gives `steps` with those that late edits have made necessary.
    fn move_mount(
        &self,
        MountMove { from, mut changes }: MountMove,
        mut steps: Vec<FileEdit>,
    ) -> Result<Vec<FileEdit>> {
        self.host.move_mount(self.state.origin.base, self.state.origin.base_id, changes.clone())?;
        let touched = self.touched_in_mount()?;
        changes.retain(|change| steps.binary_search_by(|it| it.path.cmp(&change.path)).is_err());
        // The trunk may have deleted the last file of a folder in which we had deleted the others.
        let deleted = changes.iter().filter(|it| it.file.is_none()).map(|it| &it.path);
        for folder in folders_above(deleted).iter().rev().filter(|it| touched.overlaps(it)) {
            self.disk.remove_empty_folder(folder)?;
        }
        // A file that was edited just before the move has no step yet, and still needs the trunk's
        // change.
        let late: Vec<_> =
            changes.extract_if(.., |change| touched.overlaps(&change.path)).collect();
        if !late.is_empty() {
            let paths = late.iter().map(|change| change.path.clone()).collect();
            steps.extend(FileList::of_manifest(from.fetch_base(self.host, &paths)?).edits_by(late));
        }
        steps.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        Ok(steps)
    }

    pub(super) fn touched_in_mount(&self) -> Result<Selection> {
        self.host.touched()?.roots(&self.disk, &FileList::default())
    }

    /// Reads the working files, merges any edits that the user has made to them, and gives the
    /// steps that have yet to be made.
    fn decide(&mut self, plan: &mut Plan, known: &FoundFiles) -> Result<Vec<PendingStep>> {
        let Plan { steps, label, .. } = plan;
        if steps.is_empty() {
            return Ok(Vec::new());
        }
        self.contents.prepare(&self.disk)?;
        let written = FileList::of_manifest(steps.iter().map(FileEdit::outcome).collect());
        let found = self.find_all(steps, known)?;
        let (mut due, mut replanned) = (Vec::new(), false);
        for (step, (seen, mut ours)) in steps.iter_mut().zip(found) {
            if ours != step.old && ours != step.new {
                replanned = true;
                if ours.is_some() && step.old.is_some() && step.new.is_none() {
                    self.state.force_tracked.insert(step.path.clone());
                }
                // An edited file that is in the way of another file is not merged. `write` moves it
                // aside.
                let new = if written.obstructs(&step.path) {
                    ours
                } else {
                    // The file may have changed again. The next merge starts from the step's old
                    // version, so that must be the version that is stored.
                    ours = self.store_working_file(&step.path, ours)?;
                    self.merge_or_note_conflict(step, ours, label)?
                };
                (step.old, step.new) = (ours, new);
            }
            if let Some(conflict) = self.state.conflict_at(&step.path)
                && matches!(conflict.open_while, OpenWhile::Unchanged(_))
            {
                conflict.open_while = OpenWhile::Unchanged(step.new);
            }
            if ours != step.new {
                due.push(PendingStep { step: step.clone(), seen });
            }
        }
        if replanned {
            self.state.plan = Some(plan.clone());
            self.save()?;
        }
        Ok(due)
    }

    pub(super) fn find_all(&self, steps: &[FileEdit], known: &FoundFiles) -> Result<Vec<Found>> {
        let mut found = parallel::map(steps, 32, |step| self.find(step, known))?;
        let mut rechunker = Rechunker::new(&self.disk, Some(&self.contents));
        for (step, (_, file)) in steps.iter().zip(&mut found) {
            *file = file.map(|file| rechunker.recognize(file, &[step.old, step.new]));
        }
        Ok(found)
    }

    fn find(&self, step: &FileEdit, known: &FoundFiles) -> Result<Found> {
        let seen = self.disk.stat(&step.path)?;
        if let Some(found) = known.get(&step.path).filter(|(then, _)| *then == seen) {
            return Ok(*found);
        }
        let file = match seen {
            Some(DiskEntry::File(stat)) => Some(self.disk.identify(&step.path, stat.mode)?),
            Some(DiskEntry::Folder) => step.old.filter(|file| file.mode == Mode::Gitlink),
            _ => None,
        };
        Ok((seen, file))
    }

    /// Stores the content of the working file, which held `found` a moment ago.
    pub(super) fn store_working_file(
        &self,
        path: &RepoPath,
        found: Option<FileEntry>,
    ) -> Result<Option<FileEntry>> {
        let edit = found.map(|file| FileEdit { path: path.clone(), old: None, new: Some(file) });
        Ok(self.store_contents(Vec::from_iter(edit))?.first().and_then(|kept| kept.new))
    }

    /// Merges the step into `ours`, whose content is stored, and gives what the file should hold.
    pub(super) fn merge_or_note_conflict(
        &mut self,
        step: &FileEdit,
        ours: Option<FileEntry>,
        label: &str,
    ) -> Result<Option<FileEntry>> {
        let versions = Versions { ancestor: step.old, ours, theirs: step.new };
        let labels = || ["working file".to_owned(), label.to_owned()];
        let (file, open_while) = match self.merger().merge(versions, labels)? {
            Merged::Clean(file) => return Ok(file),
            Merged::Markers(file) => (Some(file), OpenWhile::HasMarkers),
            Merged::Impossible => (ours, OpenWhile::Unchanged(ours)),
        };
        self.state.note_conflict(&step.path, open_while, file);
        Ok(file)
    }

    /// Makes the `due` steps, and says whether all were made. A file that has changed since it was
    /// read is left alone.
    fn write(&mut self, due: &[PendingStep], all: &[FileEdit]) -> Result<bool> {
        let mut all_done = true;
        for PendingStep { step, seen } in
            due.iter().filter(|due| due.step.new.is_none_or(|new| new.mode == Mode::Gitlink))
        {
            match seen {
                _ if !self.is_as_seen(step, *seen)? => all_done = false,
                Some(DiskEntry::Folder) => drop(self.disk.remove_empty_folder(&step.path)?),
                Some(_) => self.disk.remove_file(&step.path)?,
                None => {}
            }
        }
        if !all_done {
            return Ok(false);
        }
        // A folder that is about to get a new file is not removed, because a shell may be in it.
        let refilled = folders_above(all.iter().filter(|it| it.new.is_some()).map(|it| &it.path));
        let may_go = |folder: &RepoPath| !folder.is_root() && !refilled.contains(folder);
        // This covers all steps, because a killed run may have removed a file and not yet its
        // folder.
        for step in all.iter().rev().filter(|step| step.new.is_none()) {
            let mut above = step.path.parent();
            while let Some(folder) = above.filter(may_go) {
                above = folder
                    .parent()
                    .filter(|_| self.disk.remove_empty_folder(&folder).unwrap_or(false));
            }
        }

        let planned: Selection =
            all.iter().filter(|it| it.new.is_some()).map(|it| it.path.clone()).collect();
        let mut folders = HashSet::new();
        let mut files = Vec::new();
        for PendingStep { step, seen } in due {
            let Some(file) = step.new else { continue };
            if file.mode == Mode::Gitlink {
                self.make_folders(&step.path, &mut folders, &planned)?;
                continue;
            }
            let is_file = matches!(seen, Some(DiskEntry::File(_)));
            if !is_file {
                self.make_folders(&step.path.parent().unwrap_or_default(), &mut folders, &planned)?;
            }
            if seen.is_some() && !is_file {
                self.move_aside(&step.path, &planned)?;
            }
            files.push((step, file, seen.filter(|_| is_file)));
        }
        let sync_method = self.disk.sync_method_for(all.len());
        let entries = Vec::from_iter(files.iter().map(|(_, file, _)| *file));
        let staged = self.contents.stage_all(&self.disk, &entries)?;
        let (synced, ()) = parallel::join(
            || self.disk.sync_staged(&staged, sync_method),
            || self.disk.copy_up_folders_of(files.iter().map(|(step, ..)| &step.path)),
        );
        synced?;
        let files = Vec::from_iter(files.into_iter().zip(staged));
        let done = parallel::map(&files, 16, |((step, _, seen), staged)| {
            self.is_as_seen(step, *seen)?.then(|| self.disk.put(staged, &step.path)).transpose()
        })?;
        self.sync_folders_of(all, sync_method)?;
        Ok(done.iter().all(Option::is_some))
    }

    /// Whether the step's path is as it was `seen`. A mount gives a file a new inode number when
    /// the kernel has forgotten the file. So if only that number differs, the content decides.
    fn is_as_seen(&self, step: &FileEdit, seen: Option<DiskEntry>) -> Result<bool> {
        Ok(match (seen, self.disk.stat(&step.path)?) {
            (seen, now) if seen == now => true,
            (Some(DiskEntry::File(seen)), Some(DiskEntry::File(now))) => {
                seen == Stat { inode: seen.inode, ..now } && self.disk.file(&step.path)? == step.old
            }
            _ => false,
        })
    }

    fn make_folders(
        &mut self,
        path: &RepoPath,
        made: &mut HashSet<RepoPath>,
        planned: &Selection,
    ) -> Result<()> {
        let upward = std::iter::successors(Some(path.clone()), RepoPath::parent);
        let unknown: Vec<_> = upward.take_while(|it| !it.is_root() && !made.contains(it)).collect();
        for folder in unknown.into_iter().rev() {
            if self.disk.stat(&folder)? != Some(DiskEntry::Folder) {
                self.move_aside(&folder, planned)?;
                self.disk.make_folder(&folder)?;
            }
            made.insert(folder);
        }
        Ok(())
    }

    /// Moves whatever the user has at `path` to `path~local`, and records a conflict. The new name
    /// is not one that the plan will write.
    fn move_aside(&mut self, path: &RepoPath, planned: &Selection) -> Result<()> {
        if self.disk.stat(path)?.is_none() || self.disk.remove_empty_tree(path)? {
            return Ok(());
        }
        let aside =
            aside_name(path, |it| Ok(!planned.overlaps(it) && self.disk.stat(it)?.is_none()))?;
        self.state.note_conflict(&aside, OpenWhile::Exists, None);
        let force_tracked = self.state.force_tracked.iter().filter(|it| path.covers(it));
        let moved = Vec::from_iter(force_tracked.flat_map(|it| moved_with(it, path, &aside)));
        self.state.force_tracked.extend(moved);
        if let Some(before) = &mut self.state.before_pull {
            before.moved_aside.push((path.clone(), aside.clone()));
        }
        self.save()?;
        self.disk.rename(path, &aside)
    }

    /// The plan may be forgotten only once the files are durable. Under the new base, an old file
    /// would look like an edit that undoes someone's land.
    fn sync_folders_of(&self, steps: &[FileEdit], sync_method: SyncMethod) -> Result<()> {
        if sync_method == SyncMethod::AllAtOnce {
            return self.disk.sync_all();
        }
        self.disk.sync_folders_above(steps.iter().map(|step| &step.path))
    }
}
