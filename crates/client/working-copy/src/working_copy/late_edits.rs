//! Finishing an operation's move, and merging the edits that were made while it was under way.
//!
//! A move skips each file that is not as the snapshot had it. Such a file is stored, and replayed like
//! any other edit in a further operation, which has a move of its own. This is also all that crash
//! recovery does: to the next command, an edit after a kill is merely a late edit.

use trunkline_model::{RepoPath, Selection};

use super::WorkingCopy;
use super::transaction::Transaction;
use crate::contents::displaced_folder;
use crate::disk::{DiskEntry, folders_above};
use crate::disk::{slot_folder, sync_path};
use crate::disk_move::{Leftovers, Mover};
use crate::error::{Error, Result, WithPath};
use crate::files::{FileEdit, FileList, aside_name};
use crate::ignores::is_rules_path;
use crate::limits::FILE_ATTEMPTS_MAX;
use crate::state::{Command, DiskMove, Layout, MountMove, State, replace_state_file};
use crate::work::{ConflictCause, Edit, Outcomes, Tree, TrunkMoves, layer_of};

impl WorkingCopy<'_> {
    pub(super) fn mover(&self, operation: u64) -> Mover<'_> {
        let (origin, contents) = (self.origin(), &self.contents);
        let is_mount = origin.layout == Layout::Mount;
        Mover { disk: &self.disk, contents, operation, base: origin.base, is_mount }
    }

    /// Gives the newest operation the slots of a move beside which it was committed.
    fn take_over_slots(&mut self) -> Result<()> {
        let (head, folder) = (&mut self.state.head, self.disk.state_folder());
        let Some(owner) = head.pending.as_mut().and_then(|it| it.staged_by.take()) else {
            return Ok(());
        };
        let (slots, newest) = (slot_folder(&folder, owner), head.newest());
        if slots.try_exists().at(&slots)? {
            self.mover(newest).clear_slots(newest);
            std::fs::rename(&slots, slot_folder(&folder, newest)).at(&slots)?;
        }
        sync_path(&folder).and_then(|()| self.save())
    }

    /// Finishes the move of a killed command, if there is one.
    pub(super) fn resume_moving(&mut self) -> Result<()> {
        self.take_over_slots()?;
        let Some(planned) = &self.state.head.pending else { return Ok(()) };
        let changes = planned.mount_move.iter().flat_map(|moved| &moved.changes);
        let mut paths =
            changes.map(|change| &change.path).chain(planned.steps.iter().map(|step| &step.path));
        if paths.any(is_rules_path) {
            // The rules that are still to change may hide files that were made since the kill.
            let ignored = self.differences(&Selection::everything())?.ignored;
            self.keep_hidden(ignored)?;
        }
        self.save()?;
        if self.is_untrusted() {
            let newest = self.state.head.newest();
            self.mover(newest).clear_slots(newest);
        }
        match self.finish_moving(true) {
            // The killed command has been taken back, so this one can go on without the trunk.
            Err(Error::Trunk(_)) if self.state.head.pending.is_none() => Ok(()),
            other => other,
        }
    }

    /// Brings the working files in line with the newest operation.
    pub(super) fn finish_moving(&mut self, is_resumed: bool) -> Result<()> {
        for attempt in 1.. {
            let Some(planned) = self.state.head.pending.clone() else { break };
            let steps = planned.steps.clone();
            let mut leftovers =
                self.carry_out(planned, is_resumed && attempt == 1).map_err(blocked)?;
            self.anchor()?;
            if leftovers.is_empty() {
                self.state.head.pending = None;
                self.forget_files_that_kept_their_rule();
                self.save()?;
                let newest = self.state.head.newest();
                // The save has waited for the disk, and a program may still have had an old file open.
                leftovers.raced = self.mover(newest).discard_old_files(&steps)?;
                if leftovers.is_empty() {
                    self.mover(newest).clear_slots(newest);
                    return Ok(());
                }
            }
            if attempt == FILE_ATTEMPTS_MAX {
                let mut left =
                    leftovers.late_edits.iter().chain(&leftovers.raced).chain(&leftovers.postponed);
                return Err(Error::KeepsChanging(left.next().expect("some are left").path.clone()));
            }
            self.merge_leftovers(leftovers).map_err(blocked)?;
        }
        Ok(())
    }

    fn carry_out(&mut self, mut planned: DiskMove, is_resumed: bool) -> Result<Leftovers> {
        let (late, may_have_moved) = match planned.mount_move.take() {
            Some(mount_move) => {
                let may_have_moved = is_resumed && !self.shows_old_base(&mount_move);
                (self.move_mount(mount_move, &planned)?, may_have_moved)
            }
            None => (Vec::new(), false),
        };
        let mut leftovers = self.mover(self.state.head.newest()).carry_out(&planned, is_resumed)?;
        // If the mount has moved before the kill, the user may have edited its new files.
        leftovers.is_uncertain |= may_have_moved && !late.is_empty();
        for step in late {
            match self.disk.file(&step.path)? {
                file if file == step.new => {}
                file if file == step.old && !may_have_moved => leftovers.postponed.push(step),
                file => leftovers.late_edits.push(FileEdit { new: file, ..step }),
            }
        }
        if !planned.raced.is_empty() {
            self.just_displaced = Some(displaced_folder(&self.disk, self.origin().base));
        }
        Ok(leftovers)
    }

    /// Whether the mount's base at the paths that the user has touched proves that it has yet to move.
    fn shows_old_base(&self, mount_move: &MountMove) -> bool {
        let Ok(touched) = self.touched_in_mount() else { return false };
        let near = || mount_move.changes.iter().filter(|change| touched.overlaps(&change.path));
        let shown = self.trees().base(&near().map(|change| change.path.clone()).collect());
        shown.is_ok_and(|shown| near().any(|change| shown.get(&change.path) != change.file))
    }

    /// Moves the mount, and gives the steps that it has left out because of late edits.
    ///
    /// If the trunk cannot supply the new base, no file has changed yet, and the operation is taken back.
    pub(super) fn move_mount(
        &mut self,
        MountMove { from, mut changes, previous_state }: MountMove,
        planned: &DiskMove,
    ) -> Result<Vec<FileEdit>> {
        let moved =
            self.host.move_mount(self.origin().base, self.origin().base_id, changes.clone());
        if let (Err(Error::Trunk(_)), Some(previous_state)) = (&moved, previous_state) {
            let (folder, abandoned) = (self.disk.state_folder(), self.state.head.newest());
            replace_state_file(&folder, &previous_state)?;
            self.state = State::load(&folder)?;
            self.mover(abandoned).clear_slots(abandoned);
        }
        moved?;
        let touched = self.touched_in_mount()?;
        let has_step =
            |path: &RepoPath| planned.steps.binary_search_by(|step| step.path.cmp(path)).is_ok();
        changes.retain(|change| {
            planned.pinned.binary_search(&change.path).is_err() && !has_step(&change.path)
        });
        // The trunk may have deleted the last file of a folder in which we had deleted the others.
        let deleted =
            changes.iter().filter(|change| change.file.is_none()).map(|change| &change.path);
        for folder in folders_above(deleted).iter().rev().filter(|folder| touched.overlaps(folder))
        {
            self.disk.remove_empty_folder(folder)?;
        }
        changes.retain(|change| touched.overlaps(&change.path));
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let paths = changes.iter().map(|change| change.path.clone()).collect();
        Ok(FileList::of_manifest(from.fetch_base(self.host, &paths)?).edits_by(changes))
    }

    /// Appends the operation that deals with what a move has left.
    fn merge_leftovers(&mut self, leftovers: Leftovers) -> Result<()> {
        let Leftovers { mut late_edits, is_uncertain, raced, mut postponed, mut obstacles } =
            leftovers;
        let mut transaction = Transaction::on(self.state.view.clone());
        let head = &self.state.head;
        let cause = head.log.iter().rfind(|entry| entry.command != Command::LateEdits);
        let cause = *cause.unwrap_or(&head.log[0]);
        let mut ignored = Vec::new();
        if matches!(cause.command, Command::Restore(_)) && !is_uncertain {
            // Going back must give the logged file exactly, so an ignored file in its place moves aside.
            for untracked in late_edits.extract_if(.., |edit| edit.old.is_none()) {
                obstacles.insert(untracked.path.clone());
                ignored.push(untracked.path.clone());
                postponed.push(untracked);
            }
        }
        let mut late_edits = self.store_contents(late_edits)?;
        let start = head.read(&self.disk.state_folder(), cause.number)?.before;
        if cause.command == Command::Revert && start.work.is_settled() {
            // Such a move brings nobody's change, so a file that the user is still editing stays as it is.
            let base = self.bases(&transaction, late_edits.iter().map(|edit| &edit.path))?.new;
            let reverted = transaction.after.work.shown(&base);
            late_edits.iter_mut().for_each(|edit| edit.old = reverted.get(&edit.path));
        }
        let mut on_disk =
            Outcomes::from_iter(postponed.into_iter().map(|step| (step.path, step.old)));
        on_disk.extend(late_edits.iter().map(|edit| (edit.path.clone(), edit.new)));
        // A needless replay could change which edits wait, and going back must be exact.
        if !late_edits.is_empty() {
            transaction.after.work.add_edits(layer_of(late_edits.clone()));
            // A move must be able to finish without the trunk, and a conflict loses nothing.
            self.replay_with(&mut transaction, &TrunkMoves::default(), |merger| {
                merger.without_needing_the_trunk()
            })?;
        }

        let base = self
            .bases(&transaction, raced.iter().map(|step| &step.path).chain(on_disk.keys()))?
            .new;
        let (moved_to, merged) =
            (transaction.before.work.shown(&base), transaction.after.work.shown(&base));
        let merger = self.work_merger(&transaction).without_needing_the_trunk();
        let goes_back = self.origin().base < start.origin.base;
        // A merge into the new version may bring back what the user has removed from it. A merge into an
        // older version may lose a part of the edit, and it is too late to refuse that.
        let doubtful = late_edits.iter().filter(|edit| {
            is_uncertain && merged.get(&edit.path) != edit.new
                || goes_back && !merger.keeps_whole(edit, moved_to.get(&edit.path))
        });
        let disputed = Vec::from_iter(doubtful.chain(&raced).map(|edit| edit.path.clone()));
        if !disputed.is_empty() {
            transaction.after.work.dispute(&base, &disputed);
            self.replay(&mut transaction)?;
        }

        // A late edit may be what is in the way, and its replay then makes room.
        if late_edits.is_empty() {
            for path in obstacles {
                self.plan_aside(&mut transaction, &merged, path)?;
            }
        }
        // The restored rules may no longer hide such a file.
        let hidden = transaction.disk_move.asides.iter().filter(|(path, _)| ignored.contains(path));
        self.state.head.formerly_ignored.extend(hidden.map(|(_, aside)| aside.clone()));
        transaction.disk_move.raced = raced;

        // Going back to before this operation gives the files as they were found. They lack what the
        // move was bringing, so they are conflicts there.
        let shown = transaction.before.work.shown(&base);
        let as_found =
            |(path, file): (&RepoPath, &_)| (path.clone(), Edit::between(shown.get(path), *file));
        transaction.before.work.add_edits(on_disk.iter().map(as_found).collect());
        transaction.before.work.dispute(&base, &Vec::from_iter(on_disk.keys().cloned()));
        if cause.command == Command::Pull && !transaction.after.work.is_settled() {
            transaction.after.pull_start.get_or_insert((cause.number, start.origin.base));
        }
        let waits = |late: &FileEdit| {
            let mut edits =
                transaction.after.work.uncommitted().filter_map(|it| it.get(&late.path));
            edits.any(|edit| edit.is_waiting && edit.new == late.new)
        };
        late_edits.retain(waits);
        // A later command may remove the rule while the file is away.
        let untracked = late_edits.iter().filter(|edit| edit.old.is_none()).map(|edit| &edit.path);
        let (hidden, _) = self.trees().ignored_among(untracked).unwrap_or_default();
        self.state.head.formerly_ignored.extend(hidden);
        self.just_set_aside.extend(late_edits.into_iter().map(|edit| edit.path));
        self.append(Command::LateEdits, transaction)
    }

    /// The files that were edited while a command was bringing a conflict into them. Those edits have
    /// just left the files, and come back when the conflicts are resolved.
    pub fn just_set_aside(&self) -> &[RepoPath] {
        &self.just_set_aside
    }

    /// Plans to move the untracked file or folder at `path` out of the way of the `wanted` tree.
    pub(super) fn plan_aside(
        &mut self,
        transaction: &mut Transaction,
        wanted: &Tree<'_>,
        path: RepoPath,
    ) -> Result<()> {
        let (asides, work) = (&mut transaction.disk_move.asides, &mut transaction.after.work);
        // A folder's ignored files join its tracked ones. If that fails once, they get a name of their own.
        let may_join = self.disk.stat(&path)? == Some(DiskEntry::Folder)
            && self.state.head.log.last().is_some_and(|entry| entry.command != Command::LateEdits);
        let conflicted_folders = folders_above(work.conflicts().into_keys());
        let joins = |name: &RepoPath| may_join && conflicted_folders.contains(name);
        let is_free = |name: &RepoPath| {
            let is_planned = wanted.occupies(name) || asides.iter().any(|(_, aside)| aside == name);
            Ok(joins(name) || !is_planned && self.disk.stat(name)?.is_none())
        };
        let aside = aside_name(&path, is_free)?;
        if !joins(&aside) {
            // Other files may have had these names before.
            self.state.head.formerly_ignored.retain(|hidden| !aside.covers(hidden));
            let conflict = Edit::default().disputed(ConflictCause::MovedAside);
            work.held.push([(aside.clone(), conflict)].into());
        }
        self.note_ignored_files_moving(&path, &aside);
        asides.push((path, aside));
        Ok(())
    }

    /// Completes the work of a converted state, which does not name the files that it replaces.
    pub(super) fn anchor(&mut self) -> Result<()> {
        if self.state.view.lacks_old_files && !self.state.head.has_lost_base {
            let base = self.trees().base_at(&self.state.view.work.paths())?;
            self.state.view.work.anchor(&base);
            self.state.view.work.edits.retain(|_, edit| edit.old != edit.new);
            self.state.view.lacks_old_files = false;
        }
        Ok(())
    }
}

/// Every command fails in the same way until a saved move is finished, so the error must say that.
fn blocked(error: Error) -> Error {
    if matches!(error, Error::Io { .. }) { Error::PlanBlocked(Box::new(error)) } else { error }
}
