//! Moves a working copy to a trunk that lacks its base, as after a loss of data or an older backup.
//!
//! The trunk cannot say how its head differs from a land that it does not have. But a checkout lists
//! its base's files, so it can work that out, and the rest is an ordinary pull.
//!
//! A mount lists nothing, and cannot even be served without a base. So it first moves to the head,
//! which gives it the right version of every file without local work. Its work is then replayed. The
//! logged edits name their ancestors. Any other file conflicts if the trunk's differs.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use trunkline_model::{ChangeId, FileChange, FileEntry, Mode, RepoPath, Selection, Seq, TrunkId};

use super::transaction::Transaction;
use super::{PullOutcome, WorkingCopy, lock_and_load};
use crate::contents::LOST_BASE;
use crate::disk::Disk;
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList};
use crate::host::WorkingCopyHost;
use crate::lineage::Lineage;
use crate::state::{Command, LandStatus, Operation, Origin, State, View};
use crate::work::{Commit, ConflictCause, Edit, Layer, TrunkMoves, Work};

impl State {
    /// A draft's files exist only on its own base.
    pub(super) fn can_leave_lost_base(&self) -> bool {
        self.head.origin.draft.is_none()
    }

    /// A land on top of the lost base is lost too, so its commits have yet to land.
    fn forget_what_was_lost(&mut self, host: &dyn WorkingCopyHost, head: Seq) -> Result<()> {
        (self.head.land_status, self.head.sent, self.head.has_lost_base) =
            (LandStatus::Idle, None, true);
        for (id, record) in &mut self.head.drafts {
            let draft = host.draft(id)?;
            record.forget_lost_versions(draft.as_ref(), head);
            record.forget_lost_base(draft.as_ref());
        }
        Ok(())
    }
}

/// Gives a stopped mount the head of `trunk` as its base. Its files and commits stay as they are.
pub(super) fn move_mount_to_head(
    state: &mut State,
    disk: &Disk,
    trunk: TrunkId,
    host: &dyn WorkingCopyHost,
) -> Result<()> {
    let base = state.head.origin.fetch_head(host)?;
    state.forget_what_was_lost(host, base)?;
    state.head.origin = moved_to(&state.head.origin, trunk, base, host)?;
    // The steps of a killed pull are still made, because they complete the local work.
    if let Some(planned) = &mut state.head.pending {
        planned.mount_move = None;
    }
    state.save(&disk.state_folder())
}

/// Lets an unmounted overlay be resumed on `trunk`. `upper` holds its state, and its lower layers show
/// `lower`. If `trunk` lacks that land, this gives what those layers are to show instead.
///
/// If the base is lost, [`WorkingCopy::pull_from_lost_base`] must follow once the overlay is mounted.
pub fn substitute_lost_layers(
    upper: &Path,
    lower: &Origin,
    trunk: TrunkId,
    host: &dyn WorkingCopyHost,
) -> Result<Option<Origin>> {
    let (_lock, disk, mut state) = lock_and_load(upper)?;
    let head = &mut state.head;
    // A moved folder points at its old name in the lower layers, so those change only if they must.
    let substitute = if lower.is_on_trunk(host)? {
        head.substitute_base.take_if(|chosen| *chosen != lower.base);
        None
    } else if head.origin.is_on_trunk(host)? {
        // No pull follows, so the next command must look for folders that have lost their files.
        super::mark_untrusted(upper)?;
        Some(head.origin.base)
    } else {
        Some(*head.substitute_base.insert(head.origin.fetch_head(host)?))
    };
    head.origin.trunk = trunk;
    state.save(&disk.state_folder())?;
    substitute.map(|base| moved_to(&state.head.origin, trunk, base, host)).transpose()
}

fn moved_to(
    origin: &Origin,
    trunk: TrunkId,
    base: Seq,
    host: &dyn WorkingCopyHost,
) -> Result<Origin> {
    let base_id = host.manifest(base, Seq::ZERO, &Vec::new().into())?.at_id;
    Ok(Origin { trunk, base, base_id, ..origin.clone() })
}

impl WorkingCopy<'_> {
    /// Finishes what [`move_mount_to_head`] has begun, if it has. Until then the local work would
    /// overwrite the trunk's files unseen, so this comes before anything else.
    pub(super) fn replay_mount_from_lost_base(&mut self) -> Result<()> {
        if !self.state.head.has_lost_base {
            return Ok(());
        }
        let ancestors = self.seen_ancestors()?;
        let landed = self.landed_from_here()?;
        let mut found = self.differences(&Selection::everything())?;
        // A rule of the lost base may have hidden any new file that no command has seen.
        let mut known = self.state.view.work.paths();
        known.extend(ancestors.keys().cloned());
        known.extend(self.renames(&found.edits).into_iter().map(|(_, to)| to));
        let landed_contents =
            HashSet::<_>::from_iter(landed.iter().map(|(path, file)| (path, *file)));
        let hidden = found.edits.extract_if(.., |FileEdit { path, old, new }| {
            old.is_none()
                && !known.contains(path)
                && new.is_none_or(|file| !landed_contents.contains(&(path, file)))
        });
        found.ignored.extend(hidden.map(|edit| edit.path));
        let mut transaction = self.begin_with(found, &Vec::new().into())?;
        transaction.changes_outer_rules = true;
        let mut seen = BTreeSet::new();
        let view = &mut transaction.after;
        let known_count = view.work.stack.len() + view.work.held.len();
        for (index, layer) in view.work.layers_mut().enumerate() {
            let is_known = index < known_count && !view.lacks_old_files;
            for (path, edit) in layer {
                // The snapshot has compared this file with the head, which the user has never seen.
                if seen.insert(path.clone()) && !is_known {
                    let earlier =
                        self.state.view.work.edits.get(path).filter(|_| !view.lacks_old_files);
                    edit.old = earlier
                        .map_or(ancestors.get(path).copied().flatten(), |earlier| earlier.old);
                    if edit.new.is_none() && edit.old.is_none() && earlier.is_none() {
                        *edit = edit.clone().disputed(ConflictCause::Unconfirmed);
                    }
                }
            }
        }
        view.lacks_old_files = false;
        // The lost base may have had such a file.
        let mut doubtful = self.unlogged_edits(&transaction, |edit| edit.old.is_none());
        doubtful.retain(|path| !ancestors.contains_key(path));
        // A file that has landed from here is no work, although it may have stayed in the upper layer.
        for (path, file) in landed {
            let edits = &mut transaction.after.work.edits;
            if doubtful.binary_search(&path).is_ok()
                && edits.get(&path).is_some_and(|it| it.new == Some(file))
            {
                edits.remove(&path);
                self.copy_displaced(self.origin().base, LOST_BASE, &path, file)?;
            }
        }
        self.finish_on_new_trunk(transaction, doubtful)
    }

    /// The files of the commits that have landed, as far as the operation log remembers them.
    fn landed_from_here(&self) -> Result<Vec<(RepoPath, FileEntry)>> {
        let (head, mut files) = (&self.state.head, Vec::new());
        for entry in
            head.log.iter().filter(|it| matches!(it.command, Command::Landed(_) | Command::Pull))
        {
            let Operation { before, after, .. } =
                head.read(&self.disk.state_folder(), entry.number)?;
            let has_left =
                |old: &Commit| after.work.stack.iter().all(|it| it.change_id != old.change_id);
            let edits = before.work.stack.into_iter().filter(has_left).flat_map(|it| it.edits);
            files.extend(edits.filter_map(|(path, edit)| Some((path, edit.new?))));
        }
        Ok(files)
    }

    /// The paths of the snapshot's edits of one kind that no operation has seen.
    fn unlogged_edits(
        &self,
        transaction: &Transaction,
        is_of_kind: impl Fn(&Edit) -> bool,
    ) -> Vec<RepoPath> {
        let (logged, edits) = (self.state.view.work.paths(), transaction.before.work.edits.iter());
        let unlogged = edits.filter(|(path, edit)| is_of_kind(edit) && !logged.contains(*path));
        unlogged.map(|(path, _)| path.clone()).collect()
    }

    /// Takes what has landed on the new trunk out of the transaction's commits.
    fn subtract_lands_on_new_trunk(
        &mut self,
        transaction: &mut Transaction,
    ) -> Result<BTreeSet<ChangeId>> {
        let View { work, origin, .. } = &transaction.after;
        let lands = self.find_lands_without_base(work, origin.base)?;
        let base = self.bases(transaction, lands.values().flat_map(|it| it.former_paths()))?.old;
        self.subtract_lands(transaction, &base, &lands)
    }

    /// The edited files that have left their names on the new trunk, each with the last land that had it.
    fn departed_files<'e>(
        &self,
        edits: impl Iterator<Item = (&'e RepoPath, &'e Edit)>,
        head: Seq,
    ) -> Result<BTreeMap<RepoPath, Seq>> {
        let (mut lineage, mut departed) = (Lineage::new(&self.contents), BTreeMap::new());
        let replaced = Vec::from_iter(edits.filter_map(|(path, edit)| Some((path, edit.old?))));
        lineage.expect(replaced.iter().map(|(path, _)| *path));
        for (path, old) in replaced {
            let land = lineage.last_land_before_departure(path, old, head)?;
            departed.extend(land.map(|land| (path.clone(), land)));
        }
        Ok(departed)
    }

    /// Replays the work. The uncommitted edits at the `doubtful` paths become conflicts.
    fn finish_on_new_trunk(
        &mut self,
        mut transaction: Transaction,
        mut doubtful: Vec<RepoPath>,
    ) -> Result<()> {
        // Once the base has moved, no later pull or `unshelve` looks at the lands up to it.
        for (name, mut shelf) in std::mem::take(&mut transaction.after.shelves) {
            std::mem::swap(&mut transaction.after.work, &mut shelf.work);
            let remainders = self.subtract_lands_on_new_trunk(&mut transaction)?;
            std::mem::swap(&mut transaction.after.work, &mut shelf.work);
            shelf.work.drop_if_empty(&remainders);
            // The new trunk gives other lands the numbers of the lost ones. `unshelve` must still see
            // the lands that have renamed or deleted the shelf's files.
            let head = transaction.after.origin.base;
            let departed = self.departed_files(shelf.work.first_edits(), head)?;
            shelf.base = departed.into_values().min().unwrap_or(head);
            for (id, record) in shelf.drafts.iter_mut().flatten() {
                record.forget_lost_base(self.host.draft(id)?.as_ref());
            }
            transaction.after.shelves.insert(name, shelf);
        }
        let remainders = self.subtract_lands_on_new_trunk(&mut transaction)?;
        let (bases, work) = (self.bases(&transaction, [])?, &mut transaction.after.work);
        let on_lost_base = work.clone();
        self.settle_deletions_of_missing_files(
            work,
            &bases,
            transaction.after.origin.base,
            &doubtful,
        )?;
        let base = bases.new;
        self.secure_moved_contents(work, &base)?;
        let contested = work
            .first_edits()
            .filter(|(path, edit)| base.get(path).is_some_and(|it| Some(it) != edit.old));
        let departed = self.departed_files(contested, transaction.after.origin.base)?;
        let departures = departed.into_keys().map(|path| (path, None)).collect();
        let moves = TrunkMoves { departures, ..TrunkMoves::default() };
        transaction.after.pull_start = None;
        self.replay_with(&mut transaction, &moves, |merger| merger.without_needing_the_trunk())?;
        transaction.after.work.drop_if_empty(&remainders);
        doubtful
            .retain(|path| transaction.after.work.uncommitted().any(|it| it.contains_key(path)));
        if !doubtful.is_empty() {
            let edits = transaction.after.work.layers_mut().flatten();
            for (_, edit) in
                edits.filter(|(path, edit)| edit.is_plain() && doubtful.binary_search(path).is_ok())
            {
                *edit = edit.clone().disputed(ConflictCause::Unconfirmed);
            }
            self.replay(&mut transaction)?;
        }
        // A merge takes the lines of the lost lands out of a file that has local work too.
        let merged = transaction.after.work.shown(&base);
        for FileEdit { path, old, .. } in on_lost_base.shown(&base).edits_to(&merged, &[]) {
            if let Some(file) = old.filter(|file| self.contents.is_local(file)) {
                self.copy_displaced(self.origin().base, LOST_BASE, &path, file)?;
            }
        }
        self.finish(Command::Repair, transaction)
    }

    /// Makes this checkout one of `trunk`, and replays its work on the head. This pull cannot be aborted.
    ///
    /// The base's versions may be the last copies of lost lands. So each one that the pull replaces
    /// is first copied to the `displaced` folder.
    pub fn pull_from_lost_base(&mut self, trunk: TrunkId) -> Result<PullOutcome> {
        let lost_seq = self.state.head.origin.base;
        let is_movable = self.state.can_leave_lost_base();
        let Some(old_base) = self.listed_base()?.filter(|_| is_movable) else {
            return Err(Error::BaseNotOnTrunk(lost_seq, self.displaced()));
        };
        let chosen =
            self.state.head.substitute_base.take().filter(|_| self.origin().trunk == trunk);
        let seq = chosen.map_or_else(|| self.origin().fetch_head(self.host), Ok)?;
        let manifest = self.host.manifest(seq, Seq::ZERO, &self.state.head.origin.selection)?;
        let new_base = FileList::of_manifest(manifest.items);
        let paths = differences(&old_base, &new_base);

        let found = self.differences(&Selection::everything())?;
        let edited = found.edits.iter().map(|edit| edit.path.clone());
        let committed = self.state.stack_changes().into_iter().map(|change| change.path);
        let worked_on = BTreeSet::from_iter(committed.chain(edited));
        self.keep_lost_versions(paths.difference(&worked_on), &old_base)?;
        self.store_moved_files(&found.edits)?;

        self.state.forget_what_was_lost(self.host, seq)?;
        let file_count = paths.len();
        let changes = paths.into_iter().map(|path| FileChange { file: new_base.get(&path), path });
        let mut transaction =
            Transaction { base_changes: changes.collect(), ..self.begin_without_lost_rules()? };
        transaction.after.origin =
            Origin { trunk, base: seq, base_id: manifest.at_id, ..self.origin().clone() };
        transaction.changes_outer_rules = true;
        // A moved folder of an overlay lacks the files that the substituted lower layers lack.
        let doubtful =
            self.unlogged_edits(&transaction, |edit| chosen.is_some() && edit.new.is_none());
        self.finish_on_new_trunk(transaction, doubtful)?;
        Ok(PullOutcome {
            seq,
            file_count,
            unresolved: self.unresolved()?,
            ..PullOutcome::default()
        })
    }

    /// Begins a transaction that brings back the files of `work`, whose own base is lost. They may lack
    /// what the new trunk has, so each one that differs from the working file becomes a conflict.
    pub(super) fn begin_rescue(&self, work: &Work) -> Result<Transaction> {
        let mut transaction = self.begin()?;
        let base = self.bases(&transaction, &work.paths())?.new;
        let present = transaction.after.work.shown(&base);
        let shown = work.layers().flatten().filter(|(_, edit)| !edit.is_waiting);
        let mut rescued = Layer::new();
        for (path, edit) in BTreeMap::from_iter(shown) {
            if edit.new.is_some() && edit.new != present.get(path) {
                let edit = Edit::between(present.get(path), edit.new);
                rescued.insert(path.clone(), edit.disputed(ConflictCause::Unconfirmed));
            }
        }
        // Otherwise a conflict would count as resolved, because the rescued file has no markers.
        for (path, edit) in transaction.after.work.layers_mut().flatten() {
            if edit.is_open_conflict() && rescued.contains_key(path) {
                *edit = edit.clone().disputed(ConflictCause::Unconfirmed);
            }
        }
        transaction.after.work.add_edits(rescued);
        self.replay_with(&mut transaction, &TrunkMoves::default(), |merger| {
            merger.without_needing_the_trunk()
        })?;
        Ok(transaction)
    }

    /// Takes a snapshot. If ignore rules outside the checkout are lost, any new file may be one that they
    /// hid, and so stays hidden. A renamed file was tracked before.
    fn begin_without_lost_rules(&self) -> Result<Transaction> {
        let mut found = self.differences(&Selection::everything())?;
        let mut known = BTreeSet::new();
        if found.lacks_rules {
            known = self.state.view.work.paths();
            known.extend(self.renames(&found.edits).into_iter().map(|(_, to)| to));
            let added =
                found.edits.iter().filter(|it| it.old.is_none() && !known.contains(&it.path));
            found.ignored.extend(added.map(|edit| edit.path.clone()));
        }
        self.begin_with(found, &known.into_iter().collect())
    }

    /// The work holds no copy of a file that it has only moved, and the trunk may have lost that file.
    fn store_moved_files(&self, edits: &[FileEdit]) -> Result<()> {
        let mut changes = self.state.stack_changes();
        changes.extend(edits.iter().map(FileEdit::outcome));
        changes.retain(|change| change.file.is_some_and(|file| !self.contents.is_local(&file)));
        let as_new = |FileChange { path, file }| FileEdit { path, old: None, new: file };
        self.store_contents(changes.into_iter().map(as_new).collect()).map(drop)
    }

    fn keep_lost_versions<'p>(
        &mut self,
        paths: impl Iterator<Item = &'p RepoPath>,
        base: &FileList,
    ) -> Result<()> {
        let files =
            paths.map(|path| FileEdit { path: path.clone(), old: None, new: base.get(path) });
        let is_content = |edit: &FileEdit| edit.new.is_some_and(|file| file.mode != Mode::Gitlink);
        for FileEdit { path, new, .. } in self.store_contents(files.filter(is_content).collect())? {
            if let Some(file) = new.filter(|_| new == base.get(&path)) {
                self.copy_displaced(self.origin().base, LOST_BASE, &path, file)?;
            }
        }
        Ok(())
    }
}

/// The paths at which two lists differ.
fn differences(old: &FileList, new: &FileList) -> BTreeSet<RepoPath> {
    let files = [old, new].into_iter().flat_map(|list| list.under(&RepoPath::root()));
    let paths = files.map(|(path, _)| path).filter(|path| old.get(path) != new.get(path));
    paths.cloned().collect()
}
