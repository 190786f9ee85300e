//! Changing the working files in a way that can be killed and resumed.
//!
//! A [`Plan`] is saved before any working file is changed, but after its new files have been written
//! under `.trunkline`, so that most failures change nothing. Each of its steps says what a file is
//! expected to hold and what it should hold. A step that finds the wanted file is done. A step that
//! finds neither has met an edit by the user. It merges that edit, and is saved again as a step from
//! what it found to the result of the merge. A step that has been made is never made again (see
//! `staging`). So a plan can be resumed at any point, and loses no edit made in between.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

use rustix::io::Errno;
use trunkline_git_format::attributes::MergeDriver;
use trunkline_model::{FileChange, FileEntry, Mode, RepoPath, Selection};

use super::WorkingCopy;
use crate::contents::{OVERWRITTEN, displaced_folder, move_to_displaced};
use crate::disk::{DiskEntry, Stat, SyncMethod, folders_above};
use crate::error::{Error, Result, WithPath};
use crate::files::{FileEdit, FileList, moved_with};
use crate::hash_cache::Rechunker;
use crate::limits::FILE_ATTEMPTS_MAX;
use crate::merge::{Merged, Versions};
use crate::rebase::aside_name;
use crate::staging::{Slot, new_file};
use crate::state::{Layout, MountMove, OpenWhile, Plan};
use crate::{parallel, reverted};

/// Most file systems give a file its room in blocks of this size.
const BLOCK_BYTES: u64 = 4096;

/// What is at a path on disk, and what the file there holds.
pub(super) type Found = (Option<DiskEntry>, Option<FileEntry>);
/// Files that this command has already read, and need not read again unless they have changed.
pub(super) type FoundFiles = HashMap<RepoPath, Found>;

/// A step that has yet to be made, and what was at its path when the step was last checked.
struct PendingStep {
    step: FileEdit,
    seen: Option<DiskEntry>,
}

/// How far a plan has come.
#[derive(Default)]
struct Progress {
    /// The paths of the steps that have been made. What is there now is the user's.
    made: HashSet<RepoPath>,
    /// The paths at which the user may have seen the new version already. If a merge changes the
    /// file at such a path, it may bring back what the user has removed, so it counts as a conflict.
    uncertain: HashSet<RepoPath>,
    /// Those uncertain paths that have been touched, so that even the old version may be an edit.
    maybe_undone: HashSet<RepoPath>,
}

impl WorkingCopy<'_> {
    pub(super) fn apply(&mut self, mut plan: Plan) -> Result<()> {
        let changing = due_steps(&plan).into_iter().map(|step| &step.path);
        self.note_files_at_risk_of_losing_their_rule(&self.state.origin.clone(), changing)?;
        self.prepare_plan(&mut plan)?;
        self.state.plan = Some(plan);
        self.save()?;
        self.carry_out_plan(&FoundFiles::new())?;
        self.forget_files_that_kept_a_rule()
    }

    /// Does what must come before a plan is saved. A failure here has changed nothing.
    pub(super) fn prepare_plan(&self, plan: &mut Plan) -> Result<()> {
        let due = due_steps(plan);
        let paths = || due.iter().map(|step| &step.path);
        let conflicts = self.state.conflicts.iter().filter(|it| it.commit.is_some());
        self.refuse_inside_other_working_copies(paths().chain(conflicts.map(|it| &it.path)))?;
        self.refuse_mount_points(&due, plan.mount_move.as_ref())?;
        self.disk.check_folders_writable(paths(), self.state.origin.layout == Layout::Mount)?;
        if let Some(mount_move) = &plan.mount_move {
            self.pin_steps(&plan.steps, &mount_move.changes)?;
        }
        if due.is_empty() {
            return Ok(());
        }
        // After a power cut, the plan would merge a torn file as if it were an edit.
        self.sync_checkout()?;
        let (staged, ()) =
            parallel::join(|| self.stage_anew(&due), || self.disk.copy_up_folders_of(paths()));
        staged?;
        self.check_room_for_old_files(&due).inspect_err(|_| drop(self.staging().clear()))?;
        plan.is_staged = Some(true);
        Ok(())
    }

    /// A step keeps the file that it replaces, and an overlay must copy that file out of its lower
    /// layer to do so. Fails if those copies cannot fit.
    fn check_room_for_old_files(&self, due: &[&FileEdit]) -> Result<()> {
        let Some(room) = self.disk.room_in_overlay() else { return Ok(()) };
        let size =
            |step: &&FileEdit| step.old.map_or(0, |it| it.size.next_multiple_of(BLOCK_BYTES));
        if due.iter().map(size).sum::<u64>() <= room {
            return Ok(());
        }
        let base = self.listed_base()?.unwrap_or_default();
        let in_upper = self.host.touched()?.roots(&self.disk, &base)?;
        let in_lower = due.iter().filter(|step| !in_upper.covers(&step.path));
        match in_lower.map(size).sum::<u64>() <= room {
            true => Ok(()),
            false => Err(Errno::NOSPC).at(self.disk.root_path()),
        }
    }

    /// Gives slots to the steps of a plan that has none.
    fn stage_anew(&self, steps: &[&FileEdit]) -> Result<()> {
        self.contents.prefetch(steps.iter().filter_map(|step| new_file(step)))?;
        self.staging().clear()?;
        self.staging().fill(steps).inspect_err(|_| drop(self.staging().clear()))
    }

    /// Fails if a step would have to remove or rename a mount point.
    fn refuse_mount_points(&self, due: &[&FileEdit], mount_move: Option<&MountMove>) -> Result<()> {
        // A mount ends a bypass by itself where its new base has a file.
        let changes = mount_move.iter().flat_map(|it| &it.changes).filter(|it| it.file.is_some());
        let cleared = BTreeSet::from_iter(changes.map(|change| &change.path));
        let check = |step: &&FileEdit| {
            // The folder of a submodule link stays if it cannot be removed.
            let is_file = |file: &FileEntry| file.mode != Mode::Gitlink;
            let needs_room = [step.old, step.new].iter().flatten().any(is_file);
            match needs_room
                && !cleared.contains(&step.path)
                && self.disk.is_mount_point(&step.path)?
            {
                true => Err(Error::MountInTheWay(self.disk.display_path(&step.path))),
                false => Ok(()),
            }
        };
        parallel::map(due, 64, check).map(drop)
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
    fn pin_steps(&self, steps: &[FileEdit], changes: &[FileChange]) -> Result<()> {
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

    /// Carries out the plan that this command has just saved.
    pub(super) fn carry_out_plan(&mut self, known: &FoundFiles) -> Result<()> {
        let Some(plan) = self.state.plan.clone() else { return Ok(()) };
        self.finish_plan(plan, Progress::default(), known).map_err(blocked)
    }

    /// Finishes the plan of an earlier command, if there is one.
    pub(super) fn resume_plan(&mut self) -> Result<()> {
        let Some(mut plan) = self.state.plan.clone() else { return Ok(()) };
        due_steps(&plan).into_iter().try_for_each(|it| self.settle_swap(it)).map_err(blocked)?;
        self.reopen_unreported_conflicts().map_err(blocked)?;
        let progress = self.recover_progress(&mut plan).map_err(blocked)?;
        // The kill may have come just after a file had arrived.
        let arrived = |path| progress.made.contains(path) || progress.uncertain.contains(path);
        for step in due_steps(&plan).into_iter().filter(|step| arrived(&step.path)) {
            self.disk.mark_as_written_here(&step.path);
        }
        // The rules that are still to change may hide files that were made since the plan was saved.
        let noted = self.state.formerly_ignored.clone();
        let steps = due_steps(&plan).into_iter().map(|step| &step.path);
        let moved = plan.mount_move.iter().flat_map(|it| &it.changes).map(|change| &change.path);
        let changing = steps.chain(moved).filter(|path| !progress.made.contains(path));
        self.note_files_at_risk_of_losing_their_rule(&self.state.origin.clone(), changing)?;
        if self.state.formerly_ignored != noted {
            self.save()?;
        }
        self.finish_plan(plan, progress, &FoundFiles::new()).map_err(blocked)?;
        self.forget_files_that_kept_a_rule()
    }

    /// Whether all that the blocked plan has yet to do is to update files without local work. Any other
    /// file would seem to undo the trunk's change, or would lack the work that the plan brings back.
    pub(super) fn can_be_read_beside_plan(&self) -> Result<bool> {
        let Some(plan) = self.blocked_plan() else { return Ok(false) };
        if let Some(MountMove { changes, .. }) = &plan.mount_move {
            // An edit since the plan was saved may have started from either base.
            let touched = self.touched_in_mount()?;
            let mut without_step = changes.iter().filter(|it| !has_step(&plan.steps, &it.path));
            if without_step.any(|change| touched.overlaps(&change.path)) {
                return Ok(false);
            }
        }
        let due = Vec::from_iter(due_steps(plan).into_iter().cloned());
        let tip = self.tip(&due.iter().map(|step| step.path.clone()).collect())?;
        let committed = self.state.stack_changes().into_iter().map(|change| change.path);
        let committed = BTreeSet::from_iter(committed);
        // Once a step has been made, even its old version is an edit. Only intact slots rule that out.
        let made = self.staging().is_intact()?.then(|| self.made_steps(&due)).transpose()?;
        let is_update = |step: &FileEdit| {
            made.as_ref().is_some_and(|made| !made.contains(&step.path))
                && step.new == tip.get(&step.path)
                && !committed.contains(&step.path)
        };
        let mut found = due.iter().zip(self.find_all(&due, &FoundFiles::new())?);
        Ok(found.all(|(step, (_, file))| file == step.new || file == step.old && is_update(step)))
    }

    fn recover_progress(&mut self, plan: &mut Plan) -> Result<Progress> {
        let (mut progress, due) = (Progress::default(), due_steps(plan));
        let has_slots = plan.is_staged.is_some() && !self.is_untrusted();
        if has_slots && self.staging().are_all_made()? {
            progress.made.extend(due.iter().map(|step| step.path.clone()));
        } else if has_slots && self.staging().is_intact()? {
            progress.made = self.made_steps(&Vec::from_iter(due.into_iter().cloned()))?;
        } else if !due.is_empty() {
            progress.uncertain.extend(due.iter().map(|step| step.path.clone()));
            self.stage_anew(&due)?;
            plan.is_staged = Some(true);
            // An edit may have been made to a step's new version, which lacks the waiting work.
            plan.sets_work_aside = None;
            self.save_plan(plan)?;
        }
        if let Some(MountMove { changes, .. }) = &plan.mount_move {
            // The mount may have moved already, and the user may have edited its new files.
            let touched = self.touched_in_mount()?;
            let edited = changes.iter().filter(|it| touched.overlaps(&it.path));
            let late = Vec::from_iter(edited.filter(|it| !has_step(&plan.steps, &it.path)));
            let shown = self.base(&late.iter().map(|change| change.path.clone()).collect())?;
            let moved = late.into_iter().filter(|change| shown.get(&change.path) == change.file);
            progress.maybe_undone.extend(moved.map(|change| change.path.clone()));
            progress.uncertain.extend(progress.maybe_undone.iter().cloned());
        }
        Ok(progress)
    }

    /// The paths of those steps that the slots show to be made.
    fn made_steps(&self, steps: &[FileEdit]) -> Result<HashSet<RepoPath>> {
        let is_mount = self.state.origin.layout == Layout::Mount;
        let touched = is_mount.then(|| self.touched_in_mount()).transpose()?;
        let mut made = HashSet::new();
        for (step, slot) in steps.iter().zip(self.staging().read(steps)?) {
            // A mount records a deletion apart from the rename, and a power cut may lose that record.
            // The base's file then shows again.
            let has_come_back = step.new.is_none()
                && touched.as_ref().is_some_and(|it| !it.overlaps(&step.path))
                && matches!(self.disk.stat(&step.path)?, Some(DiskEntry::File(_)));
            made.extend((slot.shows_made(step) && !has_come_back).then(|| step.path.clone()));
        }
        Ok(made)
    }

    fn finish_plan(
        &mut self,
        mut plan: Plan,
        mut progress: Progress,
        known: &FoundFiles,
    ) -> Result<()> {
        if let Some(mount_move) = plan.mount_move.take() {
            let late = self.move_mount(mount_move, &plan.steps)?;
            if !late.is_empty() {
                match plan.is_staged.replace(true) {
                    Some(_) => self.staging().fill(&Vec::from_iter(&late))?,
                    None => self.stage_anew(&Vec::from_iter(&late))?,
                }
                plan.steps.extend(late);
                plan.steps.sort_unstable_by(|left, right| left.path.cmp(&right.path));
            }
            // From now on, an edit in the mount is an edit of the new base. Doubts about earlier
            // edits are not saved, so `decide` must settle those first.
            if plan.is_staged.is_some() && progress.maybe_undone.is_empty() {
                self.save_plan(&plan)?;
            }
        }
        plan.steps.retain(|step| step.old != step.new);
        for attempt in 1.. {
            let due = self.decide(&mut plan, &mut progress, known)?;
            match self.write(&due, &plan.steps, &mut progress)? {
                None => break,
                Some(path) if attempt == FILE_ATTEMPTS_MAX => {
                    return Err(Error::KeepsChanging(path));
                }
                Some(_) => {}
            }
        }
        self.keep_overwritten_edits(&plan)?;
        for (path, aside) in plan.move_back.iter().rev() {
            self.disk.move_back(aside, path)?;
        }
        self.state.plan = None;
        self.state.forget_finished_pull();
        if self.state.conflicts.is_empty() {
            self.prune_force_tracked(&[]);
        }
        self.save()?;
        // What is left only takes up space.
        let _ = self.staging().clear();
        Ok(())
    }

    fn save_plan(&mut self, plan: &Plan) -> Result<()> {
        self.state.plan = Some(plan.clone());
        self.save()
    }

    /// Looks at the replaced files once more, and removes them, unless the plan is a `revert`.
    /// A file that a program has written to since its step read it goes to the `displaced` folder
    /// instead, and becomes a conflict.
    fn keep_overwritten_edits(&mut self, plan: &Plan) -> Result<()> {
        let steps = &plan.steps;
        let slots = Vec::from_iter(steps.iter().zip(self.staging().read(steps)?));
        let holding = |wanted| slots.iter().filter(move |it| it.1 == wanted).map(|it| it.0);
        self.staging().mark_all_made()?;
        if let Some(number) = plan.revert_number {
            let files = holding(Slot::Old).map(|step| (self.staging().slot(step), &step.path));
            reverted::keep(&self.disk, number, &Vec::from_iter(files))?;
        } else {
            // This comes first, because in an overlay these files may have filled the disk.
            self.staging().empty(&Vec::from_iter(holding(Slot::Old)))?;
        }
        for step in holding(Slot::Changed) {
            self.keep_overwritten(step, &self.staging().slot(step))?;
        }
        Ok(())
    }

    fn keep_overwritten(&mut self, step: &FileEdit, replaced: &Path) -> Result<()> {
        if self.state.conflict_at(&step.path).is_none() {
            let file = self.disk.file(&step.path)?;
            let file = file.map(|file| {
                Rechunker::new(&self.disk, Some(&self.contents)).recognize(file, &[step.new])
            });
            self.state.note_conflict(&step.path, OpenWhile::Unreported, file);
            self.save()?;
        }
        let base = self.state.origin.base;
        move_to_displaced(&self.disk, base, OVERWRITTEN, &step.path, replaced)?;
        self.just_displaced = Some(displaced_folder(&self.disk, base));
        Ok(())
    }

    fn settle_swap(&mut self, step: &FileEdit) -> Result<()> {
        self.staging().settle_swap(step)?.map_or(Ok(()), |old| self.keep_overwritten(step, &old))
    }

    /// Moves the mount, and gives the further steps that late edits have made necessary.
    fn move_mount(
        &self,
        MountMove { from, mut changes }: MountMove,
        steps: &[FileEdit],
    ) -> Result<Vec<FileEdit>> {
        self.host.move_mount(self.state.origin.base, self.state.origin.base_id, changes.clone())?;
        let touched = self.touched_in_mount()?;
        changes.retain(|change| !has_step(steps, &change.path));
        // The trunk may have deleted the last file of a folder in which we had deleted the others.
        let deleted = changes.iter().filter(|it| it.file.is_none()).map(|it| &it.path);
        for folder in folders_above(deleted).iter().rev().filter(|it| touched.overlaps(it)) {
            self.disk.remove_empty_folder(folder)?;
        }
        // A file that was edited just before the move has no step yet, and still needs the trunk's
        // change.
        changes.retain(|change| touched.overlaps(&change.path));
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let paths = changes.iter().map(|change| change.path.clone()).collect();
        Ok(FileList::of_manifest(from.fetch_base(self.host, &paths)?).edits_by(changes))
    }

    pub(super) fn touched_in_mount(&self) -> Result<Selection> {
        self.host.touched()?.roots(&self.disk, &FileList::default())
    }

    /// Reads the working files, merges any edits that the user has made to them, and gives the
    /// steps that have yet to be made.
    fn decide(
        &mut self,
        plan: &mut Plan,
        progress: &mut Progress,
        known: &FoundFiles,
    ) -> Result<Vec<PendingStep>> {
        let Plan { steps, label, sets_work_aside, .. } = plan;
        if steps.is_empty() {
            return Ok(Vec::new());
        }
        self.contents.prepare(&self.disk)?;
        let written = FileList::of_manifest(steps.iter().map(FileEdit::outcome).collect());
        let (made, open): (Vec<_>, Vec<_>) =
            steps.iter_mut().partition(|step| progress.made.contains(&step.path));
        let (mut due, mut replanned, mut needless) = (Vec::new(), Vec::new(), Vec::new());
        // The file that was in a link's way has gone, but the link's folder may still be missing.
        for step in made.iter().filter(|it| it.new.is_some_and(|new| new.mode == Mode::Gitlink)) {
            if self.disk.stat(&step.path)?.is_none() {
                due.push(PendingStep { step: (*step).clone(), seen: None });
            }
        }
        let found = self.find_all(&Vec::from_iter(open.iter().map(|it| (*it).clone())), known)?;
        for (step, (seen, mut ours)) in open.into_iter().zip(found) {
            if ours == step.new {
                needless.push(step.clone());
            } else if ours != step.old
                && sets_work_aside.is_some()
                && self.state.has_waiting_work_at(&step.path)
            {
                // The edit was made on top of work that is replayed later. A merge would bring parts
                // of that work into the commit at which the pull has stopped.
                ours = self.store_working_file(&step.path, ours)?;
                self.state.set_aside(&step.path, ours);
                step.old = ours;
                replanned.push(step.clone());
            } else if ours != step.old || progress.maybe_undone.remove(&step.path) {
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
                if new != ours
                    && progress.uncertain.contains(&step.path)
                    && self.state.conflict_at(&step.path).is_none()
                {
                    self.state.note_conflict(&step.path, OpenWhile::Unreported, new);
                }
                (step.old, step.new) = (ours, new);
                replanned.push(step.clone());
            }
            if let Some(conflict) = self.state.conflict_at(&step.path)
                && matches!(conflict.open_while, OpenWhile::Unchanged(_))
            {
                conflict.open_while = OpenWhile::Unchanged(step.new);
            }
            if ours == step.new {
                progress.made.insert(step.path.clone());
            } else {
                due.push(PendingStep { step: step.clone(), seen });
            }
        }
        self.staging().empty(&Vec::from_iter(&needless))?;
        if !replanned.is_empty() || !progress.uncertain.is_empty() {
            self.staging().fill(&Vec::from_iter(replanned.iter().filter(|it| it.old != it.new)))?;
            self.save_plan(plan)?;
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
    fn store_working_file(
        &self,
        path: &RepoPath,
        found: Option<FileEntry>,
    ) -> Result<Option<FileEntry>> {
        let edit = found.map(|file| FileEdit { path: path.clone(), old: None, new: Some(file) });
        Ok(self.store_contents(Vec::from_iter(edit))?.first().and_then(|kept| kept.new))
    }

    /// Merges the step into `ours`, whose content is stored, and gives what the file should hold.
    fn merge_or_note_conflict(
        &mut self,
        step: &FileEdit,
        ours: Option<FileEntry>,
        label: &str,
    ) -> Result<Option<FileEntry>> {
        let versions = Versions { ancestor: step.old, ours, theirs: step.new };
        let labels = || ["working file".to_owned(), label.to_owned()];
        // A plan must be able to finish without the trunk, and a conflict loses nothing.
        let driver = || Ok(self.merge_driver(&step.path, &[]).unwrap_or(MergeDriver::Manual));
        let merged = match self.merger().merge_with(versions, driver, labels) {
            // A step that discards an edit starts from a content that was never stored.
            Err(Error::Trunk(cause)) if cause.is_missing_object() => Merged::Impossible,
            other => other?,
        };
        let (file, open_while) = match merged {
            Merged::Clean(file) => return Ok(file),
            Merged::Markers(file) => (Some(file), OpenWhile::HasMarkers),
            Merged::Impossible => {
                self.keep_unwritten_version(step)?;
                (ours, OpenWhile::Unreported)
            }
        };
        self.state.note_conflict(&step.path, open_while, file);
        Ok(file)
    }

    /// Copies the step's new version to the `displaced` folder, unless the trunk or a commit has it.
    /// That version may be an uncommitted edit that a pull had set aside.
    fn keep_unwritten_version(&mut self, step: &FileEdit) -> Result<()> {
        let Some(file) = new_file(step).filter(|file| self.contents.is_local(file)) else {
            return Ok(());
        };
        let mut committed = self.state.stack.iter().flat_map(|commit| commit.changes.iter());
        if committed.any(|change| change.file == Some(file)) {
            return Ok(());
        }
        self.copy_displaced(OVERWRITTEN, &step.path, file)
    }

    /// Makes the `due` steps. A file that has changed since it was read is left alone, and the path
    /// of one such file is returned.
    fn write(
        &mut self,
        due: &[PendingStep],
        all: &[FileEdit],
        progress: &mut Progress,
    ) -> Result<Option<RepoPath>> {
        let mut changed = None;
        for PendingStep { step, seen } in due.iter().filter(|due| new_file(&due.step).is_none()) {
            match seen {
                _ if !self.is_as_seen(step, *seen)? => changed = Some(step.path.clone()),
                Some(DiskEntry::Folder) => drop(self.disk.remove_empty_folder(&step.path)?),
                Some(_) => {
                    self.disk.take_away(&step.path, &self.staging().slot(step))?;
                    progress.made.insert(step.path.clone());
                }
                None => {}
            }
        }
        if changed.is_some() {
            return Ok(changed);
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
            files.push((step, seen.filter(|_| is_file)));
        }
        let done = parallel::map(&files, 16, |(step, seen)| {
            let (slot, path) = (self.staging().slot(step), &step.path);
            let has_arrived = match seen {
                _ if !self.is_as_seen(step, *seen)? => false,
                Some(_) => self.disk.swap(&slot, path)?,
                None => self.disk.put_new(&slot, path)?,
            };
            if has_arrived {
                self.disk.mark_as_written_here(path);
            }
            Ok(has_arrived)
        })?;
        self.sync_folders_of(all, self.disk.sync_method_for(all.len()))?;
        for ((step, _), is_done) in files.into_iter().zip(done) {
            if is_done {
                progress.made.insert(step.path.clone());
            } else {
                self.settle_swap(step)?;
                changed = Some(step.path.clone());
            }
        }
        Ok(changed)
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
        let aside = aside_name(path, |it| {
            Ok(!planned.overlaps(it)
                && self.disk.stat(it)?.is_none()
                && !self.is_restored_by_abort(it))
        })?;
        self.state.note_conflict(&aside, OpenWhile::Exists, None);
        let force_tracked = self.state.force_tracked.iter().filter(|it| path.covers(it));
        let moved = Vec::from_iter(force_tracked.flat_map(|it| moved_with(it, path, &aside)));
        self.state.force_tracked.extend(moved);
        // A tracked file is a new file under its new name, and a rule must not hide it there.
        for (file, _) in self.tip(&vec![path.clone()].into())?.under(path) {
            if let Some(DiskEntry::File(_)) = self.disk.stat(file)? {
                self.state.force_tracked.insert(moved_with(file, path, &aside)?);
            }
        }
        self.note_ignored_files_moving(path, &aside);
        if let Some(before) = &mut self.state.before_pull {
            before.moved_aside.push((path.clone(), aside.clone()));
        }
        self.save()?;
        self.disk.rename(path, &aside)
    }

    /// Whether `pull --abort` would bring back a file at or beneath `name`.
    fn is_restored_by_abort(&self, name: &RepoPath) -> bool {
        let Some(before) = &self.state.before_pull else { return false };
        let committed = before.stack.iter().flat_map(|it| it.changes.iter()).map(|it| &it.path);
        let mut local = committed.chain(before.uncommitted.iter().map(|edit| &edit.path));
        // A plan must be able to finish without the trunk. An abort loses no file either way.
        let in_old_base = || before.origin.fetch_base(self.host, &vec![name.clone()].into());
        local.any(|path| name.covers(path)) || in_old_base().is_ok_and(|files| !files.is_empty())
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

fn due_steps(plan: &Plan) -> Vec<&FileEdit> {
    plan.steps.iter().filter(|step| step.old != step.new).collect()
}

/// The changes of a mount's base at the paths of the steps. A mount that has not moved yet lacks them,
/// but the steps and the stack assume them. Any other file comes from the base that the mount shows.
pub(super) fn base_changes_with_steps(plan: &Plan) -> impl Iterator<Item = FileChange> {
    let changes = plan.mount_move.iter().flat_map(|it| &it.changes);
    changes.filter(|change| has_step(&plan.steps, &change.path)).cloned()
}

fn has_step(steps: &[FileEdit], path: &RepoPath) -> bool {
    steps.binary_search_by(|step| step.path.cmp(path)).is_ok()
}

/// Every command fails in the same way until a saved plan is finished, so the error must say that.
fn blocked(error: Error) -> Error {
    if matches!(error, Error::Io { .. }) { Error::PlanBlocked(Box::new(error)) } else { error }
}
