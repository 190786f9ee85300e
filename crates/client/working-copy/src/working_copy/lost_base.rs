//! Moves a working copy to a trunk that lacks its base, as after a loss of data or an older backup.
//!
//! Without that base, nothing tells what has happened to a file since. So nothing is merged: a changed
//! file conflicts with the head, unless the head has the very version that the change was made to.
//!
//! A checkout lists its base's files, and so knows those versions. A mount lists nothing, and cannot even
//! be served without a base. So it first moves to the head, and knows only the versions in its log.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use trunkline_model::{FileChange, FileEntry, Mode, RepoPath, Selection, Seq, TrunkId};

use super::transaction::Transaction;
use super::{PullOutcome, WorkingCopy, lock_and_load};
use crate::contents::LOST_BASE;
use crate::disk::Disk;
use crate::error::{Error, Result, unless_purged};
use crate::files::{FileEdit, FileList};
use crate::host::WorkingCopyHost;
use crate::state::{Command, LandStatus, Layout, Origin, State, View};
use crate::work::{ConflictCause, Departures, Edit, Layer, TrunkMoves, Work};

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
        let mut transaction = self.begin_without_lost_rules()?;
        let (logged, work) = (&self.state.view, &mut transaction.after.work);
        // The snapshot has compared these files with the head, which the user has never seen.
        let mut unknown = BTreeSet::from_iter(work.edits.keys().cloned());
        unknown.retain(|path| !logged.work.layers().any(|layer| layer.contains_key(path)));
        let beneath = Work { edits: Layer::new(), ..work.clone() }.paths();
        for (path, edit) in work.edits.iter_mut().filter(|(path, _)| !beneath.contains(*path)) {
            edit.old = logged.work.edits.get(path).map_or(edit.old, |earlier| earlier.old);
        }
        if std::mem::take(&mut transaction.after.lacks_old_files) {
            unknown = work.paths();
        }
        self.finish_on_new_trunk(transaction, &unknown)
    }

    /// Takes a snapshot. If some ignore rules are lost, as a mount's always are, any new file may be one
    /// that they hid, and so stays hidden. A renamed file was tracked before.
    fn begin_without_lost_rules(&self) -> Result<Transaction> {
        let mut found = self.differences(&Selection::everything())?;
        let mut known = BTreeSet::new();
        if found.lacks_rules || self.origin().layout == Layout::Mount {
            known = self.state.view.work.paths();
            known.extend(self.renames(&found.edits).into_iter().map(|(_, to)| to));
            let hidden = found
                .edits
                .extract_if(.., |edit| edit.old.is_none() && !known.contains(&edit.path));
            found.ignored.extend(hidden.map(|edit| edit.path));
        }
        let transaction = self.begin_with(found, &known.into_iter().collect())?;
        Ok(Transaction { changes_outer_rules: true, ..transaction })
    }

    /// Replays the work and each shelf. At the `unknown` paths, the version that was changed is not known.
    fn finish_on_new_trunk(
        &mut self,
        mut transaction: Transaction,
        unknown: &BTreeSet<RepoPath>,
    ) -> Result<()> {
        // The new trunk gives other lands the numbers of the lost ones, so no shelf can keep its base.
        for (name, mut shelf) in std::mem::take(&mut transaction.after.shelves) {
            std::mem::swap(&mut transaction.after.work, &mut shelf.work);
            self.replay_without_base(&mut transaction, &BTreeSet::new())?;
            std::mem::swap(&mut transaction.after.work, &mut shelf.work);
            shelf.base = transaction.after.origin.base;
            for (id, record) in shelf.drafts.iter_mut().flatten() {
                record.forget_lost_base(self.host.draft(id)?.as_ref());
            }
            transaction.after.shelves.insert(name, shelf);
        }
        self.replay_without_base(&mut transaction, unknown)?;
        transaction.after.pull_start = None;
        self.finish(Command::Repair, transaction)
    }

    fn replay_without_base(
        &mut self,
        transaction: &mut Transaction,
        unknown: &BTreeSet<RepoPath>,
    ) -> Result<()> {
        // Once the base has moved, no later pull or `unshelve` looks at the lands up to it.
        let View { work, origin, .. } = &transaction.after;
        let lands = self.find_lands_without_base(work, origin.base)?;
        let base = self.bases(transaction, lands.values().flat_map(|it| it.former_paths()))?.old;
        let remainders = self.subtract_lands(transaction, &base, &lands)?;

        let (head, work) = (self.bases(transaction, [])?.new, &mut transaction.after.work);
        self.secure_moved_contents(work, &head)?;
        let moves =
            TrunkMoves { departures: oppose(work, &head, unknown), ..TrunkMoves::default() };
        self.replay_with(transaction, &moves, |merger| merger.without_needing_the_trunk())?;
        transaction.after.work.drop_if_empty(&remainders);
        Ok(())
    }

    /// Stores the contents that the work has only moved, and that may not be on the new trunk. If such a
    /// content is nowhere, its file leaves the work as a conflict, so that the rest can land.
    fn secure_moved_contents(&self, work: &mut Work, base: &FileList) -> Result<()> {
        let on_trunk = HashSet::<_>::from_iter(
            work.paths().iter().filter_map(|path| Some(base.get(path)?.content)),
        );
        let mut emptied = BTreeSet::new();
        for layer in work.layers_mut() {
            for (path, edit) in layer {
                edit.old.take_if(|_| emptied.remove(path));
                let Some(file) = edit
                    .new
                    .filter(|it| !on_trunk.contains(&it.content) && !self.contents.is_local(it))
                else {
                    continue;
                };
                match self.contents.copy_from_cluster(&self.disk, [file].into_iter()) {
                    Err(Error::Trunk(cause)) if cause.is_missing_object() => {
                        *edit = Edit::between(edit.old, None).disputed(ConflictCause::Unconfirmed);
                        emptied.insert(path.clone());
                        self.remove_unreadable_file(path, file)?;
                    }
                    other => drop(unless_purged(other)?),
                }
            }
        }
        Ok(())
    }

    /// A mount has no bytes for a file that it has only moved, and a step reads each file that it removes.
    fn remove_unreadable_file(&self, path: &RepoPath, file: FileEntry) -> Result<()> {
        if self.origin().layout == Layout::Mount
            && self.host.landed_files(vec![path.clone()])? == [Some(file)]
        {
            self.disk.take_away(path, &self.disk.temporary())?;
        }
        Ok(())
    }

    /// Makes this checkout one of `trunk`, and replays its work on the head. This pull cannot be aborted.
    ///
    /// The base's versions may be the last copies of lost lands. So each one that the pull replaces
    /// is first copied to the `displaced` folder.
    pub fn pull_from_lost_base(&mut self, trunk: TrunkId) -> Result<PullOutcome> {
        let lost_seq = self.state.head.origin.base;
        let is_movable = self.state.can_leave_lost_base();
        let Some(old_base) = self.trees().listed_base()?.filter(|_| is_movable) else {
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
        // An overlay seems to have deleted the files that its substituted lower layers lack.
        let (logged, edits) = (self.state.view.work.paths(), &mut transaction.after.work.edits);
        let missing = edits.iter().filter(|(_, edit)| chosen.is_some() && edit.new.is_none());
        let unknown = &BTreeSet::from_iter(missing.map(|(path, _)| path.clone())) - &logged;
        edits.retain(|path, _| !unknown.contains(path) || new_base.get(path).is_some());
        self.finish_on_new_trunk(transaction, &unknown)?;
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

/// Prepares a conflict for each path at which the `head` lacks the version that the work has changed.
/// Gives the paths at which the replay must show the head's file beside the user's.
fn oppose(work: &mut Work, head: &FileList, unknown: &BTreeSet<RepoPath>) -> Departures {
    let (mut seen, mut departures) = (BTreeSet::new(), Departures::new());
    for layer in work.layers_mut() {
        let mut contested = BTreeSet::new();
        for (path, edit) in layer.iter_mut().filter(|(path, _)| seen.insert((*path).clone())) {
            let (theirs, is_known) = (head.get(path), !unknown.contains(path));
            if is_known && edit.old == theirs {
                continue;
            }
            // The other side of an earlier conflict is lost.
            let (old, new) = edit.own_side();
            *edit = match theirs {
                None if is_known && old.is_none() => Edit::between(None, new),
                None => Edit::between(None, new).disputed(ConflictCause::Unconfirmed),
                Some(_) if is_known && old == theirs => Edit::between(old, new),
                Some(_) => {
                    departures.insert(path.clone(), None);
                    Edit::between(theirs, new)
                }
            };
            contested.insert(path.clone());
        }
        // The two halves of a rename are resolved apart.
        for edit in layer.values_mut() {
            edit.copied_from.take_if(|from| contested.contains(from));
        }
    }
    departures
}

/// The paths at which two lists differ.
fn differences(old: &FileList, new: &FileList) -> BTreeSet<RepoPath> {
    let files = [old, new].into_iter().flat_map(|list| list.under(&RepoPath::root()));
    let paths = files.map(|(path, _)| path).filter(|path| old.get(path) != new.get(path));
    paths.cloned().collect()
}
