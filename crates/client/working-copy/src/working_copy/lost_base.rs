//! Moves a working copy to a trunk that lacks its base, as after a loss of data or an older backup.
//!
//! The trunk cannot say how its head differs from a land that it does not have. But a checkout lists
//! its base's files, so it can work that out, and the rest is an ordinary pull.
//!
//! A mount lists nothing, and cannot even be served without a base. So it first moves to the head,
//! which gives it the right version of every file without local work. Its work is then replayed. The
//! logged edits name their ancestors. Any other file conflicts if the trunk's differs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use trunkline_model::{FileChange, Mode, RepoPath, Selection, Seq, TrunkId};

use super::transaction::Transaction;
use super::{PullOutcome, WorkingCopy, lock_and_load};
use crate::contents::LOST_BASE;
use crate::disk::Disk;
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList};
use crate::host::WorkingCopyHost;
use crate::state::{Command, LandStatus, Origin, State};
use crate::work::{ConflictCause, Edit, Layer, TrunkMoves, Work};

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
            record.forget_lost_versions(host.draft(id)?.as_ref(), head);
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

/// Chooses what the lower layers of an unmounted overlay are to show, if `trunk` lacks its base. `upper`
/// holds its state. Once it is mounted, [`WorkingCopy::pull_from_lost_base`] moves its work there.
pub fn substitute_lost_base(
    upper: &Path,
    trunk: TrunkId,
    host: &dyn WorkingCopyHost,
) -> Result<Origin> {
    let (_lock, disk, mut state) = lock_and_load(upper)?;
    // The lower layers may already show the choice of an earlier call.
    let chosen = state.head.substitute_base.filter(|_| state.head.origin.trunk == trunk);
    let base = chosen.map_or_else(|| state.head.origin.fetch_head(host), Ok)?;
    (state.head.origin.trunk, state.head.substitute_base) = (trunk, Some(base));
    state.save(&disk.state_folder())?;
    moved_to(&state.head.origin, trunk, base, host)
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
        let (mut transaction, mut seen) = (self.begin()?, BTreeSet::new());
        let view = &mut transaction.after;
        let known_count = view.work.stack.len() + view.work.held.len();
        for (index, layer) in view.work.layers_mut().enumerate() {
            let is_known = index < known_count && !view.lacks_old_files;
            for (path, edit) in layer {
                // The snapshot has compared this file with the head, which the user has never seen.
                if seen.insert(path.clone()) && !is_known {
                    let earlier =
                        self.state.view.work.edits.get(path).filter(|_| !view.lacks_old_files);
                    edit.old = earlier.map_or(ancestors.get(path).copied(), |earlier| earlier.old);
                    if edit.new.is_none() && edit.old.is_none() && earlier.is_none() {
                        *edit = edit.clone().disputed(ConflictCause::Unconfirmed);
                    }
                }
            }
        }
        view.lacks_old_files = false;
        self.finish_on_new_trunk(transaction)
    }

    fn finish_on_new_trunk(&mut self, mut transaction: Transaction) -> Result<()> {
        let (base, work) = (self.bases(&transaction, [])?.new, &mut transaction.after.work);
        let on_lost_base = work.clone();
        // Nobody has deleted a file that was lost, so moving it only adds a file.
        let mut lost = BTreeSet::from_iter(work.changed_base_paths());
        lost.retain(|path| base.get(path).is_none());
        for (_, edit) in work.layers_mut().flatten() {
            edit.copied_from.take_if(|source| lost.contains(source));
        }
        transaction.after.pull_start = None;
        // The new trunk gives other lands the numbers of the lost ones.
        for shelf in transaction.after.shelves.values_mut() {
            shelf.base = transaction.after.origin.base;
        }
        self.replay_with(&mut transaction, &TrunkMoves::default(), |merger| {
            merger.without_needing_the_trunk()
        })?;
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

        let edited = self.edits(&Selection::everything())?.into_iter().map(|edit| edit.path);
        let committed = self.state.stack_changes().into_iter().map(|change| change.path);
        let worked_on = BTreeSet::from_iter(committed.chain(edited));
        self.keep_lost_versions(paths.difference(&worked_on), &old_base)?;
        self.store_moved_files()?;

        self.state.forget_what_was_lost(self.host, seq)?;
        let file_count = paths.len();
        let changes = paths.into_iter().map(|path| FileChange { file: new_base.get(&path), path });
        let mut transaction = Transaction { base_changes: changes.collect(), ..self.begin()? };
        transaction.after.origin =
            Origin { trunk, base: seq, base_id: manifest.at_id, ..self.origin().clone() };
        transaction.changes_outer_rules = true;
        self.finish_on_new_trunk(transaction)?;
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

    /// A commit holds no copy of a file that it has only moved, and the trunk may have lost that file.
    fn store_moved_files(&self) -> Result<()> {
        let mut changes = self.state.stack_changes();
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
