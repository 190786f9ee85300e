//! Finishing an operation's move, and merging the edits that were made while it was under way.
//!
//! A move skips each file that is not as the snapshot had it. Such a file is stored, and replayed like
//! any other edit in a further operation, which has a move of its own. This is also all that crash
//! recovery does: to the next command, an edit after a kill is merely a late edit.

use std::collections::BTreeSet;

use trunkline_model::{RepoPath, Selection};

use super::WorkingCopy;
use super::transaction::Transaction;
use crate::contents::displaced_folder;
use crate::disk::folders_above;
use crate::disk_move::{Leftovers, Mover};
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList, aside_name};
use crate::ignores::is_rules_path;
use crate::limits::FILE_ATTEMPTS_MAX;
use crate::state::{Command, DiskMove, Layout, MountMove};
use crate::work::{ConflictCause, Edit, Outcomes, Renames, layer_of};

impl WorkingCopy<'_> {
    pub(super) fn mover(&self, operation: u64) -> Mover<'_> {
        let (origin, contents) = (self.origin(), &self.contents);
        let is_mount = origin.layout == Layout::Mount;
        Mover { disk: &self.disk, contents, operation, base: origin.base, is_mount }
    }

    /// Finishes the move of a killed command, if there is one.
    pub(super) fn resume_moving(&mut self) -> Result<()> {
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
        self.finish_moving(true)
    }

    /// Brings the working files in line with the newest operation.
    pub(super) fn finish_moving(&mut self, is_resumed: bool) -> Result<()> {
        for attempt in 1.. {
            let Some(planned) = self.state.head.pending.clone() else { break };
            let leftovers = self.carry_out(planned, is_resumed && attempt == 1).map_err(blocked)?;
            self.anchor()?;
            if leftovers.is_empty() {
                self.state.head.pending = None;
                self.forget_files_that_kept_their_rule();
                self.save()?;
                let newest = self.state.head.newest();
                self.mover(newest).clear_slots(newest);
                return Ok(());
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
        let late = match planned.mount_move.take() {
            Some(mount_move) => self.move_mount(mount_move, &planned)?,
            None => Vec::new(),
        };
        let mut leftovers = self.mover(self.state.head.newest()).carry_out(&planned, is_resumed)?;
        // The mount may have moved before the kill, and the user may have edited its new files.
        leftovers.is_uncertain |= is_resumed && !late.is_empty();
        for step in late {
            match self.disk.file(&step.path)? {
                file if file == step.new => {}
                file if file == step.old && !is_resumed => leftovers.postponed.push(step),
                file => leftovers.late_edits.push(FileEdit { new: file, ..step }),
            }
        }
        if !planned.raced.is_empty() {
            self.just_displaced = Some(displaced_folder(&self.disk, self.origin().base));
        }
        Ok(leftovers)
    }

    /// Moves the mount, and gives the steps that it has left out because of late edits.
    fn move_mount(
        &self,
        MountMove { from, mut changes }: MountMove,
        planned: &DiskMove,
    ) -> Result<Vec<FileEdit>> {
        self.host.move_mount(self.origin().base, self.origin().base_id, changes.clone())?;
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
        let Leftovers { late_edits, is_uncertain, raced, postponed, obstacles } = leftovers;
        let late_edits = self.store_contents(late_edits)?;
        let mut transaction = Transaction::on(self.state.view.clone());
        let mut on_disk =
            Outcomes::from_iter(postponed.into_iter().map(|step| (step.path, step.old)));
        on_disk.extend(late_edits.iter().map(|edit| (edit.path.clone(), edit.new)));
        transaction.after.work.add_edits(layer_of(late_edits.clone()));
        // A move must be able to finish without the trunk, and a conflict loses nothing.
        self.replay_with(&mut transaction, Renames::new(), |merger| {
            merger.without_needing_the_trunk()
        })?;

        let base = self
            .bases(&transaction, raced.iter().map(|step| &step.path).chain(on_disk.keys()))?
            .new;
        let merged = transaction.after.work.shown(&base);
        // A merge into the new version may bring back what the user has removed from it.
        let doubtful =
            late_edits.iter().filter(|edit| is_uncertain && merged.get(&edit.path) != edit.new);
        let disputed = Vec::from_iter(doubtful.chain(&raced).map(|edit| edit.path.clone()));
        transaction.after.work.dispute(&base, &disputed);
        self.replay(&mut transaction, Renames::new())?;

        // A late edit may be what is in the way, and its replay then makes room.
        if late_edits.is_empty() {
            let mut names = BTreeSet::new();
            for path in obstacles {
                let is_free = |name: &RepoPath| {
                    Ok(!merged.occupies(name)
                        && !names.contains(name)
                        && self.disk.stat(name)?.is_none())
                };
                let aside = aside_name(&path, is_free)?;
                names.insert(aside.clone());
                self.note_ignored_files_moving(&path, &aside);
                let conflict = Edit::default().disputed(ConflictCause::MovedAside);
                transaction.after.work.held.push([(aside.clone(), conflict)].into());
                transaction.disk_move.asides.push((path, aside));
            }
        }
        transaction.disk_move.raced = raced;

        // Going back to before this operation gives the files as they were found. They lack what the
        // move was bringing, so they are conflicts there.
        let shown = transaction.before.work.shown(&base);
        let as_found =
            |(path, file): (&RepoPath, &_)| (path.clone(), Edit::between(shown.get(path), *file));
        transaction.before.work.add_edits(on_disk.iter().map(as_found).collect());
        transaction.before.work.dispute(&base, &Vec::from_iter(on_disk.keys().cloned()));
        let mut commands =
            self.state.head.log.iter().filter(|entry| entry.command != Command::LateEdits);
        if let Some(pull) = commands.next_back().filter(|entry| entry.command == Command::Pull)
            && !transaction.after.work.is_settled()
        {
            let before = self.state.head.read(&self.disk.state_folder(), pull.number)?.before;
            transaction.after.pull_start.get_or_insert((pull.number, before.origin.base));
        }
        self.append(Command::LateEdits, transaction)
    }

    /// Completes the work of a converted state, which does not name the files that it replaces.
    pub(super) fn anchor(&mut self) -> Result<()> {
        if self.state.view.lacks_old_files && !self.state.head.has_lost_base {
            let base = self.base(&self.state.view.work.paths().into_iter().collect())?;
            self.state.view.work.anchor(&base);
            self.state.view.work.edits.retain(|_, edit| edit.old != edit.new);
            self.state.view.lacks_old_files = false;
        }
        Ok(())
    }

    /// Whether each file that a blocked move has yet to change is free of local work. Any other file
    /// would seem to undo the trunk's change, or would lack the work that the move brings back.
    pub(super) fn can_be_read_beside_move(&self) -> Result<bool> {
        let Some(DiskMove { steps, mount_move: None, .. }) = &self.state.head.pending else {
            return Ok(false);
        };
        let work = self.state.view.work.paths();
        // Once a step has been made, even its old version is an edit.
        let open = self.mover(self.state.head.newest()).open_steps(steps)?;
        for step in steps {
            let file = self.disk.file(&step.path)?;
            let is_update = open.binary_search_by(|open| open.path.cmp(&step.path)).is_ok()
                && !work.contains(&step.path);
            if file != step.new && (file != step.old || !is_update) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Every command fails in the same way until a saved move is finished, so the error must say that.
fn blocked(error: Error) -> Error {
    if matches!(error, Error::Io { .. }) { Error::PlanBlocked(Box::new(error)) } else { error }
}
