//! The one way in which a command changes anything: snapshot, compute, append, move the files.
//!
//! [`WorkingCopy::begin`] stores the working files. The command then changes a plain value.
//! [`WorkingCopy::finish`] appends both values to the log, and plans steps from the first to the second.
//! Every file that a step replaces is therefore in the log or on the trunk, and the move leaves alone
//! whatever else it finds (see `late_edits`).

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use rustix::io::Errno;
use trunkline_model::{ContentId, FileChange, FileEntry, Mode, RepoPath, Selection};

use super::WorkingCopy;
use crate::disk::{DiskEntry, folders_above};
use crate::disk_move::refuse_inside_other_working_copies;
use crate::error::{Error, Result, WithPath};
use crate::files::{FileEdit, FileList, is_aside_name, new_file};
use crate::ignores::is_rules_path;
use crate::limits::NEW_FILE_BYTES_MAX;
use crate::scan::Differences;
use crate::state::{
    Command, DiskMove, DraftRecords, LandStatus, Layout, LogEntry, MountMove, Operation, State,
    View, state_file_bytes,
};
use crate::work::{Edit, Layer, Outcomes, Tree, TrunkMoves, Work, layer_of};
use crate::work_merger::WorkMerger;
use crate::{draft_records, left_out, parallel, storing};

/// Most file systems give a file its room in blocks of this size.
const BLOCK_BYTES: u64 = 4096;

/// An operation that a command is working out. Dropping it changes nothing.
pub(super) struct Transaction {
    pub(super) before: View,
    pub(super) after: View,
    /// Every file that differs between the two bases, as it is in the second.
    pub(super) base_changes: Vec<FileChange>,
    /// The untracked files and folders that the snapshot has left out because they are ignored.
    pub(super) ignored: Vec<RepoPath>,
    /// Files that the move also writes where there is room, although they are no part of the work.
    pub(super) untracked: Outcomes,
    /// Files that the move leaves out, because their contents are purged.
    pub(super) purged: Vec<RepoPath>,
    /// Set if ignore rules change that are not among the working files.
    pub(super) changes_outer_rules: bool,
    /// The parts of the move that do not follow from the views.
    pub(super) disk_move: DiskMove,
    /// The files of the commits that have been taken out of the work, because they have landed.
    pub(super) taken_out: Outcomes,
    /// The records of drafts that take effect along with the commits that they describe.
    pub(super) drafts: DraftRecords,
}

/// The two bases of a transaction. A mount's have only the files near its work.
pub(super) struct Bases {
    pub(super) old: Arc<FileList>,
    pub(super) new: Arc<FileList>,
    /// The edits between them.
    pub(super) edits: Vec<FileEdit>,
}

impl Transaction {
    pub(super) fn on(view: View) -> Self {
        let (base_changes, ignored, untracked, changes_outer_rules, disk_move) = Default::default();
        let (before, after) = (view.clone(), view);
        Transaction {
            before,
            after,
            base_changes,
            ignored,
            untracked,
            purged: Vec::new(),
            taken_out: Outcomes::new(),
            drafts: DraftRecords::new(),
            changes_outer_rules,
            disk_move,
        }
    }
}

/// The new files among `edits` that are more likely core dumps or build output than work.
pub(super) fn large_new_files(edits: &[FileEdit]) -> impl Iterator<Item = &FileEdit> {
    let moved = HashSet::<_>::from_iter(edits.iter().filter_map(|edit| Some(edit.old?.content)));
    let is_large =
        move |file: FileEntry| file.size > NEW_FILE_BYTES_MAX && !moved.contains(&file.content);
    edits.iter().filter(move |edit| edit.old.is_none() && edit.new.is_some_and(&is_large))
}

impl WorkingCopy<'_> {
    /// Takes a snapshot.
    pub(super) fn begin(&self) -> Result<Transaction> {
        self.begin_with(self.differences(&Selection::everything())?, &Vec::new().into())
    }

    /// Takes a snapshot of what a scan of everything has `found`. A new file that is very large, or that
    /// may be an ignored one, is left out unless it is `wanted`. No step can then touch that file.
    pub(super) fn begin_with(&self, found: Differences, wanted: &Selection) -> Result<Transaction> {
        let Differences { edits, ignored, lacks_rules, .. } = found;
        let (mut view, force_tracked) = (self.state.view.clone(), self.state.force_tracked());
        let mut paths = view.work.paths();
        paths.extend(edits.iter().map(|edit| edit.path.clone()));
        let base = self.trees().base(&paths.into_iter().collect())?;
        let shown = view.work.shown(&base);
        let large = BTreeSet::from_iter(large_new_files(&edits).map(|edit| edit.path.clone()));
        let (stored, mut fresh): (Vec<_>, Vec<_>) = edits
            .into_iter()
            .partition(|edit| edit.new.is_some() && shown.get(&edit.path) == edit.new);
        fresh.retain(|FileEdit { path, old, .. }| {
            let is_doubtful = old.is_none() && (lacks_rules || large.contains(path));
            !is_doubtful || wanted.covers(path) || force_tracked.contains(path)
        });

        let mut files = Tree::of(&base);
        let edits =
            stored.into_iter().chain(self.store_contents(fresh)?).map(|edit| edit.outcome());
        for FileChange { path, file } in self.state.stack_changes().into_iter().chain(edits) {
            files.set(path, file);
        }
        view.work.set_edits(layer_of(view.work.beneath_edits(&base).edits_to(&files, &[])));
        Ok(Transaction { ignored, ..Transaction::on(view) })
    }

    /// See [`storing::store_contents`].
    pub(super) fn store_contents(&self, edits: Vec<FileEdit>) -> Result<Vec<FileEdit>> {
        if edits.is_empty() {
            return Ok(edits);
        }
        let kept = storing::store_contents(&self.disk, &self.contents, &edits)?;
        self.sync_checkout_if_cheap()?;
        self.lock.check_not_released().map(|()| kept)
    }

    /// The transaction's bases, which also have the files at `further` paths.
    pub(super) fn bases<'p>(
        &self,
        transaction: &Transaction,
        further: impl IntoIterator<Item = &'p RepoPath>,
    ) -> Result<Bases> {
        let mut changes = transaction.base_changes.clone();
        let old = match self.trees().listed_base()? {
            Some(listed) => listed,
            None => {
                let mut paths = &transaction.before.work.paths() | &transaction.after.work.paths();
                paths.extend(further.into_iter().cloned());
                // A file of the base may be in the way of an edit that has not been shown yet.
                for folder in folders_above(paths.iter()) {
                    let is_file = matches!(self.disk.stat(&folder)?, Some(DiskEntry::File(_)));
                    paths.extend(is_file.then_some(folder));
                }
                if !changes.is_empty() {
                    let local = self.left_to_steps(&changes, &paths)?;
                    changes.retain(|change| local.overlaps(&change.path));
                }
                paths.extend(changes.iter().map(|change| change.path.clone()));
                self.trees().base(&paths.into_iter().collect())?
            }
        };
        let edits = old.edits_by(changes.iter().cloned());
        let new = match edits.is_empty() {
            true => old.clone(),
            false => Arc::new(FileList::clone(&old).with(changes)),
        };
        Ok(Bases { old, new, edits })
    }

    /// A mount makes a change of its base itself, unless the change is near local work or near a path
    /// where the mount is touched, or replaces a folder by a file.
    fn left_to_steps(
        &self,
        changes: &[FileChange],
        work: &BTreeSet<RepoPath>,
    ) -> Result<Selection> {
        // A folder in which the user once wrote is not touched, but would hide the file.
        let deleted = changes.iter().filter(|change| change.file.is_none());
        let emptied = folders_above(deleted.map(|change| &change.path));
        let written =
            changes.iter().filter(|change| change.file.is_some()).map(|change| &change.path);
        let (replaced, touched) =
            (written.filter(|path| emptied.contains(path)), self.touched_in_mount()?);
        Ok(touched.paths().iter().chain(work).chain(replaced).cloned().collect())
    }

    pub(super) fn touched_in_mount(&self) -> Result<Selection> {
        self.host.touched()?.roots(&self.disk, &FileList::default())
    }

    pub(super) fn work_merger<'m>(&'m self, transaction: &'m Transaction) -> WorkMerger<'m> {
        let Transaction { before, after, base_changes, .. } = transaction;
        WorkMerger::new(self.trees(), before, after, base_changes)
    }

    /// Replays the transaction's work on its new base, in which its files have kept their names.
    pub(super) fn replay(&self, transaction: &mut Transaction) -> Result<()> {
        self.replay_with(transaction, &TrunkMoves::default(), |merger| merger)
    }

    /// Like [`Self::replay`], across these `moves`, and with a merger that `adjust` has changed.
    pub(super) fn replay_with(
        &self,
        transaction: &mut Transaction,
        moves: &TrunkMoves,
        adjust: impl for<'m> FnOnce(WorkMerger<'m>) -> WorkMerger<'m>,
    ) -> Result<()> {
        let merger = adjust(self.work_merger(transaction));
        let mut further = BTreeSet::from_iter(moves.followed.values().cloned());
        if let Some(check) = merger.round_trip() {
            let base = self.bases(transaction, &further)?.new;
            transaction.after.work.clone().replayed(&base, moves, &check)?;
        }
        let replayed = loop {
            let base = self.bases(transaction, &further)?.new;
            let replayed = transaction.after.work.clone().replayed(&base, moves, &merger)?;
            // A mount's base is known only near the work, so a name for moving a file aside may be taken.
            let names = replayed.paths().into_iter().filter(is_aside_name);
            let top = |name: RepoPath| name.parents().filter(is_aside_name).last().unwrap_or(name);
            let known_count = further.len();
            further.extend(names.map(top));
            if further.len() == known_count || self.origin().layout == Layout::Checkout {
                break replayed;
            }
        };
        transaction.after.work = replayed;
        Ok(())
    }

    /// Makes the transaction take effect, and brings the working files in line with it.
    pub(super) fn finish(&mut self, command: Command, transaction: Transaction) -> Result<()> {
        self.append(command, transaction)?;
        if self.obstacle.is_some() {
            return Ok(());
        }
        self.finish_moving(false)?;
        self.remove_expired()
    }

    /// Appends the operation and its move to the log. A failure has changed nothing.
    pub(super) fn append(&mut self, command: Command, mut transaction: Transaction) -> Result<()> {
        let folder = self.disk.state_folder();
        self.refuse_beside_blocked_move(&transaction)?;
        refuse_link_conflicts(&transaction.after.work)?;
        self.forget_missing_new_files();
        let bases = self.bases(&transaction, transaction.untracked.keys())?;
        let mut on_disk = transaction.before.work.shown(&bases.old);
        let mut wanted = transaction.after.work.shown(&bases.new);
        for (path, file) in transaction.untracked.clone() {
            if wanted.get(&path).is_none() && wanted.obstacle(&path).is_none() {
                wanted.set(path, file);
            }
        }
        left_out::mark_left_out(
            &folder,
            transaction.purged.iter().filter_map(|it| wanted.get(it)),
        )?;
        transaction.purged.iter().for_each(|path| wanted.set(path.clone(), None));
        let purged = left_out::contents(&folder);
        if !purged.is_empty() {
            let mut paths = &transaction.before.work.paths() | &transaction.after.work.paths();
            paths.extend(bases.edits.iter().map(|edit| edit.path.clone()));
            let files = paths.iter().filter_map(|path| Some((path, on_disk.get(path)?)));
            for path in self.left_out_among(files, &purged)? {
                if wanted.get(&path) == on_disk.get(&path) {
                    wanted.set(path.clone(), None);
                }
                on_disk.set(path, None);
            }
        }
        let steps = on_disk.edits_to(&wanted, &bases.edits);
        self.spare_ignored_files(command, &mut transaction, &bases.new, &steps, &wanted)?;
        let notices = self.withdraw_what_leaves(command, &transaction)?;
        let mut planned = DiskMove { steps, ..transaction.disk_move.clone() };
        let (old, new) = (&transaction.before.origin, &transaction.after.origin);
        let (is_mount, is_on_same_base) = (old.layout == Layout::Mount, old.base_id == new.base_id);
        if is_mount && !is_on_same_base {
            let changes = transaction.base_changes.clone();
            let previous_state = Some(state_file_bytes(&folder)?);
            planned.mount_move = Some(MountMove { from: old.clone(), changes, previous_state });
            planned.pinned = bases.edits.iter().map(|edit| edit.path.clone()).collect();
        }

        // A file is tracked, although it has no step, if an uncommitted edit has deleted it.
        let uncommitted = transaction.after.work.uncommitted().flatten();
        let was_deleted = |path: &RepoPath| {
            transaction.before.work.uncommitted().any(|layer| layer.contains_key(path))
        };
        let deleted = uncommitted.filter(|(path, edit)| edit.new.is_none() && !was_deleted(path));
        refuse_inside_other_working_copies(&self.disk, deleted.map(|(path, _)| path))?;

        let ignored = Selection::from(transaction.ignored.clone());
        let is_there = |FileEdit { path, old, new }: &&FileEdit| {
            old.is_none() && ignored.covers(path) && self.disk.file(path).is_ok_and(|it| it == *new)
        };
        let equal_ignored = Vec::from_iter(planned.steps.iter().filter(is_there).cloned());

        self.state.begin_log(&folder)?;
        let number = self.state.head.newest() + 1;
        if !planned.steps.is_empty() {
            // After a power cut, a torn file would pass for an edit.
            self.sync_checkout()?;
            if let Err(error) = self.mover(number).prepare(&planned) {
                let can_go_on = error.is_purged()
                    && goes_back(command)
                    && self.leave_out_purged(&mut transaction, &planned.steps)?;
                return if can_go_on { self.append(command, transaction) } else { Err(error) };
            }
            let has_room = self.check_room_for_old_files(&planned.steps, &bases.old);
            has_room.inspect_err(|_| self.mover(number).clear_slots(number))?;
        }
        self.pin(&planned.pinned, &on_disk, &wanted)?;
        self.keep_tracked(command, &mut transaction, &bases)?;
        let changed = transaction.base_changes.iter().map(|change| &change.path);
        let mut changed = changed.chain(planned.steps.iter().map(|step| &step.path));
        // The rules may have changed since the work was shelved.
        let changes_rules = transaction.changes_outer_rules
            || changed.any(is_rules_path)
            || command == Command::Unshelve;
        if changes_rules {
            self.note_change_of_rules(command, &mut transaction)?;
        }
        for (path, aside) in planned.move_back.iter().filter(|(path, _)| wanted.get(path).is_none())
        {
            self.note_ignored_files_moving(aside, path);
            // These files count now, so `release` must keep them if a rule hides their old names.
            for file in transaction.untracked.keys().filter(|file| aside.covers(file)) {
                self.state.head.newly_ignored.insert(file.moved_with(aside, path)?);
            }
        }
        self.note_outcome(command, &mut transaction, &planned, number);

        let Transaction { before, after, base_changes, purged, drafts, .. } = transaction;
        let replaced_drafts = draft_records::replace(&mut self.state.head, drafts);
        let asides = planned.asides.clone();
        let is_needed = changes_rules
            || !planned.asides.is_empty()
            || !planned.move_back.is_empty()
            || !planned.steps.is_empty()
            || !planned.raced.is_empty()
            || planned.mount_move.is_some();
        self.state.head.pending = self.move_to_save(is_needed.then_some(planned));
        let is_known = (is_on_same_base || !is_mount) && !self.state.head.has_lost_base;
        self.state.head.has_lost_base &= command != Command::Repair;
        let operation = Operation {
            before,
            after,
            base_edits: is_known.then_some(bases.edits),
            asides,
            replaced_drafts,
            equal_ignored: Some(equal_ignored).filter(|files| !files.is_empty()),
            retired_dismissals: None,
        };
        self.state.append(
            &folder,
            command,
            operation,
            if is_mount { Vec::new() } else { base_changes },
        )?;
        self.listed = (!is_mount).then_some(bases.new).map(Into::into).unwrap_or_default();
        self.just_left_out.extend(purged);
        notices.into_iter().for_each(|notice| self.host.tell(notice));
        self.owes_snapshot = false;
        Ok(())
    }

    /// Makes the transaction do without the purged files that these steps write. Says whether there are any.
    fn leave_out_purged(&self, transaction: &mut Transaction, steps: &[FileEdit]) -> Result<bool> {
        let purged = parallel::map(steps, 16, |step| {
            Ok(new_file(step)
                .filter(|file| self.contents.is_purged(file))
                .map(|_| step.path.clone()))
        })?;
        let purged = BTreeSet::from_iter(purged.into_iter().flatten());
        if self.origin().layout == Layout::Checkout {
            // The base loses such a file, as that of a new checkout does, so it does not count as deleted.
            let absent = &purged - &transaction.after.work.paths();
            let changes = &mut transaction.base_changes;
            changes.retain(|change| !absent.contains(&change.path));
            changes.extend(absent.into_iter().map(|path| FileChange { path, file: None }));
            changes.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        }
        transaction.purged.extend(purged.iter().cloned());
        Ok(!purged.is_empty())
    }

    /// The files of the tip that are missing because an administrator has purged them.
    pub fn left_out(&self) -> Result<Vec<RepoPath>> {
        let tip = self.trees().tip(&Selection::everything())?;
        let files = tip.under(&RepoPath::root()).iter().map(|(path, file)| (path, *file));
        self.left_out_among(files, &left_out::contents(&self.disk.state_folder()))
    }

    fn left_out_among<'p>(
        &self,
        files: impl Iterator<Item = (&'p RepoPath, FileEntry)>,
        purged: &BTreeSet<ContentId>,
    ) -> Result<Vec<RepoPath>> {
        let mut missing = Vec::new();
        for (path, _) in files.filter(|(_, file)| purged.contains(&file.content)) {
            if !matches!(self.disk.stat(path)?, Some(DiskEntry::File(_))) {
                missing.push(path.clone());
            }
        }
        Ok(missing)
    }

    /// The files that this command has not brought back, because an administrator has purged them.
    pub fn just_left_out(&self) -> &[RepoPath] {
        &self.just_left_out
    }

    /// The operations that this command has begun to save. After a failure, each may have taken effect.
    pub fn just_attempted(&self) -> &[LogEntry] {
        &self.state.attempted
    }

    /// Makes sure that the log has the working files when this value is dropped, even if the command is
    /// refused.
    pub fn promise_snapshot(&mut self) {
        self.owes_snapshot = true;
    }

    /// Appends an operation that changes nothing, unless the log has the working files already.
    fn append_snapshot(&mut self) -> Result<()> {
        let folder = self.disk.state_folder();
        // A failed command may have changed the state in memory.
        (self.state, self.listed) = (State::load(&folder)?, Default::default());
        let head = &self.state.head;
        if head.pending.is_some() || head.has_lost_base || !self.lock.guards(&folder)? {
            return Ok(());
        }
        self.anchor()?;
        let (before, after) = (self.begin()?.before, self.state.view.clone());
        if before == after {
            return Ok(());
        }
        self.state.begin_log(&folder)?;
        if before == self.state.head.read(&folder, self.state.head.newest())?.before {
            return Ok(());
        }
        let operation = Operation {
            before,
            after,
            base_edits: Some(Vec::new()),
            asides: Vec::new(),
            replaced_drafts: None,
            equal_ignored: None,
            retired_dismissals: None,
        };
        self.state.append(&folder, Command::Snapshot, operation, Vec::new())
    }

    /// Updates what is remembered of the last pull, the last land, the drafts and the conflicts.
    fn note_outcome(
        &mut self,
        command: Command,
        Transaction { before, after, .. }: &mut Transaction,
        planned: &DiskMove,
        number: u64,
    ) {
        let (head, is_settled) = (&mut self.state.head, after.work.is_settled());
        match command {
            Command::Pull | Command::Paths | Command::Take if !is_settled => {
                after.pull_start.get_or_insert((number, before.origin.base));
            }
            Command::Commit | Command::Drop | Command::Pull if is_settled => {
                after.pull_start = None;
            }
            _ => {}
        }
        if let Command::Landed(seq) = command {
            (head.land_status, head.sent) = (LandStatus::Finished(seq), None);
            head.allowed_markers.clear();
        } else if head.sent.is_none()
            && (before.origin != after.origin || !after.work.stack.is_empty())
        {
            head.land_status = LandStatus::Idle;
        }
        let (was, is) = (before.work.conflicts(), after.work.conflicts());
        let has_step = |path| planned.steps.binary_search_by(|step| step.path.cmp(path)).is_ok();
        let lasting =
            is.iter().filter(|(path, edit)| was.get(*path) == Some(edit) && !has_step(**path));
        let lasting = BTreeSet::from_iter(lasting.map(|(path, _)| *path));
        head.reported.retain(|path, _| lasting.contains(path));
    }

    /// Makes a mount keep what it shows at these paths when its base moves, so that each step then
    /// finds what it would find in a checkout. Call this before the move is saved.
    fn pin(&self, paths: &[RepoPath], on_disk: &Tree<'_>, wanted: &Tree<'_>) -> Result<()> {
        let mut pinned = BTreeSet::new();
        for mut path in paths.iter().cloned() {
            // A folder that the user has removed must not come back, unless a step adds a file to it.
            let is_addition = on_disk.get(&path).is_none() && wanted.get(&path).is_some();
            while let Some(folder) = path.parent().filter(|_| !is_addition)
                && self.disk.stat(&folder)?.is_none()
            {
                path = folder;
            }
            pinned.insert(path);
        }
        if pinned.is_empty() { Ok(()) } else { self.host.pin_in_mount(Vec::from_iter(pinned)) }
    }

    /// A step keeps the file that it replaces, and an overlay must copy that file out of its lower
    /// layer to do so. Fails if those copies cannot fit.
    fn check_room_for_old_files(&self, steps: &[FileEdit], base: &FileList) -> Result<()> {
        let Some(room) = self.disk.room_in_overlay() else { return Ok(()) };
        let size =
            |step: &FileEdit| step.old.map_or(0, |old| old.size.next_multiple_of(BLOCK_BYTES));
        if steps.iter().map(size).sum::<u64>() <= room {
            return Ok(());
        }
        let in_upper = self.host.touched()?.roots(&self.disk, base)?;
        let in_lower = steps.iter().filter(|step| !in_upper.covers(&step.path));
        match in_lower.map(size).sum::<u64>() <= room {
            true => Ok(()),
            false => Err(Errno::NOSPC).at(self.disk.root_path()),
        }
    }

    /// Removes the operations that have expired, and the contents that only they needed.
    pub(super) fn remove_expired(&mut self) -> Result<()> {
        let (head, folder) = (&mut self.state.head, self.disk.state_folder());
        if !head.has_expired_files(&folder) {
            return Ok(());
        }
        let sent = head.sent.iter().flat_map(|sent| &sent.stack);
        let changes = sent.flat_map(|commit| commit.changes.iter());
        let (mut files, mut ids) =
            (HashSet::<_>::from_iter(changes.filter_map(|change| change.file)), HashSet::new());
        files.extend(saved_files(&head.drafts));
        for entry in &head.log {
            let Operation { before, after, replaced_drafts, .. } =
                head.read(&folder, entry.number)?;
            files.extend(before.files().chain(after.files()));
            let shelves = before.shelves.values().chain(after.shelves.values());
            files.extend(
                shelves.flat_map(|it| &it.drafts).chain(&replaced_drafts).flat_map(saved_files),
            );
            let commits = before.all_work().chain(after.all_work()).flat_map(|work| &work.stack);
            ids.extend(commits.map(|commit| commit.change_id.clone()));
        }
        head.drafts.retain(|id, _| ids.contains(id));
        self.contents.keep_only(files)?;
        head.remove_expired(&folder)
    }
}

impl Drop for WorkingCopy<'_> {
    fn drop(&mut self) {
        if self.owes_snapshot && !std::thread::panicking() {
            // The command has changed no file, and its own outcome is what the user must see.
            let _ = self.append_snapshot();
        }
    }
}

fn saved_files(records: &DraftRecords) -> impl Iterator<Item = FileEntry> {
    let saved = records.values().flat_map(|record| &record.saved);
    saved.flat_map(|version| version.commit.changes.iter()).filter_map(|change| change.file)
}

/// Whether the command only brings back files that the working copy has had before.
fn goes_back(command: Command) -> bool {
    use Command::{Restore, Revert, Shelve, Undo, Unshelve};
    matches!(command, Revert | Shelve | Unshelve | Undo(_) | Restore(_))
}

/// No working file can hold a submodule link, so its conflict could be neither shown nor resolved.
fn refuse_link_conflicts(work: &Work) -> Result<()> {
    let has_link = |edit: &Edit| edit.new.is_some_and(|file| file.mode == Mode::Gitlink);
    let mut conflicts =
        work.layers().flat_map(Layer::iter).filter(|(_, edit)| edit.is_open_conflict());
    conflicts
        .find(|(_, edit)| has_link(edit))
        .map_or(Ok(()), |(path, _)| Err(Error::LinkConflict(path.clone())))
}
