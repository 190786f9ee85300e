//! Moves the working files from one tree to another, in a way that can be killed and resumed.
//!
//! The move merges nothing, and destroys only the files that its steps name as old. Those are in the
//! operation log or on the trunk. Whatever else it meets, it leaves in place or in its slot, and
//! reports among the [`Leftovers`]. Each step is one atomic swap with a slot (see `staging`), so a step
//! is never made twice, and a write that comes at the last moment is found in the slot.

use std::collections::{BTreeSet, HashSet};

use trunkline_model::{FileEntry, Mode, RepoPath, Seq};

use crate::contents::{ContentStore, OVERWRITTEN, move_to_displaced};
use crate::disk::{Disk, DiskEntry, SyncMethod, folders_above};
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList, new_file};
use crate::hash_cache::Rechunker;
use crate::private_files::PrivateFolders;
use crate::staging::{Slot, Staging};
use crate::state::DiskMove;
use crate::{held_open, parallel};

/// Makes the move of one operation.
pub(crate) struct Mover<'a> {
    pub(crate) disk: &'a Disk,
    pub(crate) contents: &'a ContentStore<'a>,
    pub(crate) operation: u64,
    /// Names the folder for displaced files.
    pub(crate) base: Seq,
    pub(crate) is_mount: bool,
}

/// What a move has not done, because other programs have changed the files.
#[derive(Debug, Default)]
pub(crate) struct Leftovers {
    /// What the user has done to files whose steps were therefore not made.
    pub(crate) late_edits: Vec<FileEdit>,
    /// Whether the user may have edited a step's new version.
    pub(crate) is_uncertain: bool,
    /// The steps that were made just as a program wrote to the old file.
    pub(crate) raced: Vec<FileEdit>,
    /// The other steps that were not made.
    pub(crate) postponed: Vec<FileEdit>,
    /// The files and folders that are in the way of those steps.
    pub(crate) obstacles: BTreeSet<RepoPath>,
}

/// A step whose old file is in place, and what was at its path when that was checked.
type DueStep<'s> = (&'s FileEdit, Option<DiskEntry>);

impl Leftovers {
    pub(crate) fn is_empty(&self) -> bool {
        self.late_edits.is_empty() && self.raced.is_empty() && self.postponed.is_empty()
    }
}

impl Mover<'_> {
    /// Writes the new files to their slots, so that finishing the move needs neither the trunk nor more
    /// room. Call this before the move is saved. A failure has changed no working file.
    pub(crate) fn prepare(&self, planned: &DiskMove) -> Result<()> {
        let steps = &planned.steps[..];
        // A mount ends a bypass by itself where its new base has a file.
        let changes = planned.mount_move.iter().flat_map(|moved| &moved.changes);
        let cleared = changes.filter(|change| change.file.is_some()).map(|change| &change.path);
        let cleared = BTreeSet::from_iter(cleared);
        let paths = || steps.iter().map(|step| &step.path);
        refuse_inside_other_working_copies(self.disk, paths())?;
        parallel::map(steps, 64, |step| {
            // The folder of a submodule link stays if it cannot be removed.
            let has_file = [step.old, step.new].iter().flatten().any(|file| !is_link(Some(*file)));
            match has_file
                && !cleared.contains(&step.path)
                && self.disk.is_mount_point(&step.path)?
            {
                true => Err(Error::MountInTheWay(self.disk.display_path(&step.path))),
                false => Ok(()),
            }
        })?;
        self.disk.check_folders_writable(paths(), self.is_mount)?;
        self.contents.prefetch(steps.iter().filter_map(new_file))?;
        let staging = self.staging(self.operation);
        staging.clear()?;
        let fill = || staging.fill(&Vec::from_iter(steps));
        let (filled, ()) = parallel::join(fill, || self.disk.copy_up_folders_of(paths()));
        filled.inspect_err(|_| drop(staging.clear()))
    }

    /// Makes the steps that have yet to be made. `is_resumed` says whether any may have been.
    pub(crate) fn carry_out(&self, planned: &DiskMove, is_resumed: bool) -> Result<Leftovers> {
        let (steps, staging) = (&planned.steps, self.staging(self.operation));
        self.keep_raced_files(&planned.raced)?;
        let has_lost_slots = !steps.is_empty() && !staging.is_intact()?;
        if has_lost_slots {
            self.prepare(planned)?;
        }
        let mut leftovers = Leftovers { is_uncertain: has_lost_slots, ..Leftovers::default() };
        let open = if is_resumed { self.open_steps(steps)? } else { Vec::from_iter(steps) };
        if open.len() == steps.len() {
            for (path, aside) in &planned.asides {
                self.disk.move_merging(path, aside)?;
            }
        }
        let due = self.check(&open, &mut leftovers)?;
        let (writes, removals): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|(step, _)| new_file(step).is_some());
        self.remove(&removals, &mut leftovers)?;
        self.remove_emptied_folders(steps);
        self.make_link_folders(steps, &mut leftovers)?;
        self.write(writes, &mut leftovers)?;

        for (path, aside) in planned.move_back.iter().rev() {
            self.disk.move_merging(aside, path)?;
        }

        // Under the new base, an old file that a power cut brought back would undo someone's land.
        match self.disk.sync_method_for(steps.len()) {
            SyncMethod::AllAtOnce => self.disk.sync_all()?,
            SyncMethod::EachFile => {
                self.disk.sync_folders_above(steps.iter().map(|step| &step.path))?
            }
        }
        for (step, slot) in steps.iter().zip(staging.read(steps)?) {
            match slot {
                Slot::Changed => leftovers.raced.push(step.clone()),
                // The move that follows may need this file, and must not need the trunk.
                Slot::New => staging.store_new_file(step)?,
                Slot::Old | Slot::Empty => {}
            }
        }
        Ok(leftovers)
    }

    /// Removes each replaced file right after a last look at it, unless it may be open for writing. Gives the
    /// steps whose replaced files have changed, and so stay in their slots. No saved move may need the slots.
    pub(crate) fn discard_old_files(&self, steps: &[FileEdit]) -> Result<Vec<FileEdit>> {
        let staging = self.staging(self.operation);
        let raced = parallel::map(steps, 32, |step| {
            // In the other order, a program could write and close the file between the two looks.
            let is_open = step.old.is_some()
                && held_open::is_open(&staging.slot(step), &staging.closed_file()) != Some(false);
            match staging.read(std::slice::from_ref(step))?[..] {
                [Slot::Changed] => return Ok(Some(step.clone())),
                [Slot::Old] if is_open => held_open::keep(self.disk, step, &staging.slot(step))?,
                _ => staging.empty(&[step])?,
            }
            Ok(None)
        })?;
        Ok(raced.into_iter().flatten().collect())
    }

    /// Removes an operation's slots. No saved move may need them.
    pub(crate) fn clear_slots(&self, operation: u64) {
        // What is left only takes up space.
        let _ = self.staging(operation).clear();
    }

    fn staging(&self, operation: u64) -> Staging<'_> {
        Staging { disk: self.disk, contents: self.contents, operation }
    }

    /// The program may still be writing, so the file itself is kept, and not a copy of it.
    fn keep_raced_files(&self, raced: &[FileEdit]) -> Result<()> {
        for step in raced {
            let slot = self.staging(self.operation - 1).slot(step);
            if slot.symlink_metadata().is_ok() {
                move_to_displaced(self.disk, self.base, OVERWRITTEN, &step.path, &slot)?;
            }
        }
        self.clear_slots(self.operation - 1);
        Ok(())
    }

    fn settle_swap(&self, step: &FileEdit) -> Result<()> {
        let Some(old) = self.staging(self.operation).settle_swap(step)? else { return Ok(()) };
        move_to_displaced(self.disk, self.base, OVERWRITTEN, &step.path, &old)
    }

    /// The steps that a killed command has not made.
    pub(crate) fn open_steps<'s>(&self, steps: &'s [FileEdit]) -> Result<Vec<&'s FileEdit>> {
        if !self.staging(self.operation).is_intact()? {
            return Ok(Vec::from_iter(steps));
        }
        steps.iter().try_for_each(|step| self.settle_swap(step))?;
        let roots = || self.contents.host.touched()?.roots(self.disk, &FileList::default());
        let (touched, mut open) = (self.is_mount.then(roots).transpose()?, Vec::new());
        for (step, slot) in steps.iter().zip(self.staging(self.operation).read(steps)?) {
            // A mount records a deletion apart from the rename, and a power cut may lose that record.
            // The base's file then shows again.
            let has_come_back = step.new.is_none()
                && touched.as_ref().is_some_and(|touched| !touched.overlaps(&step.path))
                && matches!(self.disk.stat(&step.path)?, Some(DiskEntry::File(_)));
            match slot.shows_made(step) && !has_come_back {
                // The kill may have come just after the file had arrived.
                true => self.disk.mark_as_written_here(&step.path),
                false => open.push(step),
            }
        }
        Ok(open)
    }

    /// Reads the working files, and gives the steps that find their old file.
    fn check<'s>(
        &self,
        open: &[&'s FileEdit],
        leftovers: &mut Leftovers,
    ) -> Result<Vec<DueStep<'s>>> {
        let found = parallel::map(open, 32, |step| {
            let seen = self.disk.stat(&step.path)?;
            let file = match seen {
                Some(DiskEntry::File(stat)) => Some(self.disk.identify(&step.path, stat.mode)?),
                Some(DiskEntry::Folder) => step.old.filter(|_| is_link(step.old)),
                _ => None,
            };
            Ok((seen, file))
        })?;
        let mut rechunker = Rechunker::new(self.disk, Some(self.contents));
        let (mut due, mut needless) = (Vec::new(), Vec::new());
        for (step, (seen, file)) in open.iter().copied().zip(found) {
            let file = file.map(|file| rechunker.recognize(file, &[step.old, step.new]));
            if file == step.old {
                due.push((step, seen));
            } else if file == step.new {
                needless.push(step);
            } else {
                leftovers.late_edits.push(FileEdit { new: file, ..step.clone() });
            }
        }
        // Empty slots show these steps as made, so a later edit counts as one of the new version.
        self.staging(self.operation).empty(&needless).map(|()| due)
    }

    fn remove(&self, removals: &[DueStep<'_>], leftovers: &mut Leftovers) -> Result<()> {
        for (step, seen) in removals {
            match seen {
                Some(DiskEntry::Folder) if step.new.is_none() => {
                    self.disk.remove_empty_folder(&step.path)?;
                }
                Some(DiskEntry::File(_)) => {
                    let slot = self.staging(self.operation).slot(step);
                    let take_away = || self.disk.take_away(&step.path, &slot).map(|()| true);
                    if !self.make_if_unchanged(step, *seen, removals.len(), take_away)? {
                        leftovers.postponed.push((*step).clone());
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// This covers all steps, because a killed run may have removed a file and not yet its folder.
    fn remove_emptied_folders(&self, steps: &[FileEdit]) {
        let paths = |is_written| {
            steps.iter().filter(move |step| step.new.is_some() == is_written).map(|step| &step.path)
        };
        // A folder that is about to get a new file is not removed, because a shell may be in it.
        let emptied = &folders_above(paths(false)) - &folders_above(paths(true));
        for folder in emptied.iter().rev().filter(|folder| !folder.is_root()) {
            // A folder that cannot be removed does no harm.
            let _ = self.disk.remove_empty_folder(folder);
        }
    }

    /// A submodule link has no slot that could show whether its folder has been made.
    fn make_link_folders(&self, steps: &[FileEdit], leftovers: &mut Leftovers) -> Result<()> {
        let unmade = leftovers.late_edits.iter().chain(&leftovers.postponed);
        let unmade = HashSet::<_>::from_iter(unmade.map(|edit| edit.path.clone()));
        for step in steps.iter().filter(|step| is_link(step.new) && !unmade.contains(&step.path)) {
            if let Some(obstacle) =
                self.make_folders(&step.path, &mut HashSet::new(), &PrivateFolders::of(self.disk))?
            {
                leftovers.obstacles.insert(obstacle);
                leftovers.postponed.push(FileEdit { old: None, ..step.clone() });
            }
        }
        Ok(())
    }

    fn write(&self, writes: Vec<DueStep<'_>>, leftovers: &mut Leftovers) -> Result<()> {
        let (mut folders, mut ready) = (HashSet::new(), Vec::new());
        let private = PrivateFolders::of(self.disk);
        for (step, seen) in writes {
            if let Some(DiskEntry::File(_)) = seen {
                ready.push((step, seen));
                continue;
            }
            let mut obstacle =
                self.make_folders(&step.path.parent().unwrap_or_default(), &mut folders, &private)?;
            if self.disk.stat(&step.path)?.is_some()
                && seen.is_some()
                && !self.disk.remove_empty_tree(&step.path)?
            {
                obstacle = Some(step.path.clone());
            }
            match obstacle {
                Some(obstacle) => {
                    leftovers.obstacles.insert(obstacle);
                    leftovers.postponed.push(step.clone());
                }
                None => ready.push((step, None)),
            }
        }
        let made = parallel::map(&ready, 16, |(step, seen)| {
            let slot = self.staging(self.operation).slot(step);
            let has_arrived = self.make_if_unchanged(step, *seen, ready.len(), || match seen {
                Some(_) => self.disk.swap(&slot, &step.path),
                None => self.disk.put_new(&slot, &step.path),
            })?;
            if has_arrived {
                self.disk.mark_as_written_here(&step.path);
            }
            Ok(has_arrived)
        })?;
        for ((step, _), _) in ready.into_iter().zip(made).filter(|(_, is_made)| !is_made) {
            self.settle_swap(step)?;
            leftovers.postponed.push(step.clone());
        }
        Ok(())
    }

    /// Says whether the step was made. It is not if its file has changed since it was `seen`.
    fn make_if_unchanged(
        &self,
        step: &FileEdit,
        seen: Option<DiskEntry>,
        step_count: usize,
        make: impl FnOnce() -> Result<bool>,
    ) -> Result<bool> {
        let is_unchanged = self.disk.stat(&step.path)? == seen;
        self.contents.host.progress("Updating files", step_count);
        Ok(is_unchanged && make()?)
    }

    /// Makes the folder `path` and those above it, or names what is in the way.
    fn make_folders(
        &self,
        path: &RepoPath,
        made: &mut HashSet<RepoPath>,
        private: &PrivateFolders,
    ) -> Result<Option<RepoPath>> {
        let upward = std::iter::successors(Some(path.clone()), RepoPath::parent);
        let unknown = Vec::from_iter(upward.take_while(|folder| !made.contains(folder)));
        for folder in unknown.into_iter().rev() {
            match self.disk.stat(&folder)? {
                Some(DiskEntry::Folder) => {}
                Some(_) => return Ok(Some(folder)),
                None => self.disk.make_folder_with(&folder, private.mode_of(&folder))?,
            }
            made.insert(folder);
        }
        Ok(None)
    }
}

fn is_link(file: Option<FileEntry>) -> bool {
    file.is_some_and(|file| file.mode == Mode::Gitlink)
}

/// Fails if one of these paths lies inside another working copy. A scan enters every folder that
/// holds a tracked file, so it would take all the files of that working copy for new ones.
pub(crate) fn refuse_inside_other_working_copies<'p>(
    disk: &Disk,
    paths: impl Iterator<Item = &'p RepoPath>,
) -> Result<()> {
    let is_other = |folder: &RepoPath| !folder.is_root() && disk.is_working_copy(folder);
    match folders_above(paths).into_iter().find(is_other) {
        Some(folder) => Err(Error::WorkingCopyInTheWay(disk.display_path(&folder))),
        None => Ok(()),
    }
}
