//! Changing the base under the local work: pulling, and changing a checkout's paths.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{ChangeId, FileChange, RepoPath, Selection, Seq};
use trunkline_protocol::Freshness;

use super::WorkingCopy;
use super::landed::Land;
use super::transaction::Transaction;
use crate::disk::folders_above;
use crate::error::{Error, Result, UnfinishedPull};
use crate::files::FileList;
use crate::lineage::Lineage;
use crate::state::{Command, Layout, Origin};
use crate::work::{Departures, Edit, Renames, TrunkMoves, Work, renames_among};

/// The outcome of a pull.
#[derive(Debug, Clone, Default)]
pub struct PullOutcome {
    /// The new base.
    pub seq: Seq,
    /// How many of the working copy's files the trunk had changed.
    pub file_count: usize,
    /// How many local commits the pull has dropped, because they have landed as drafts.
    pub landed_draft_count: usize,
    /// How many more it has dropped, because a copy of this working copy has landed them.
    pub landed_copy_count: usize,
    /// Files that did not merge.
    pub unresolved: Vec<RepoPath>,
}

impl WorkingCopy<'_> {
    /// Moves to the head, and rebases the stack and the uncommitted edits onto it.
    pub fn pull(&mut self) -> Result<PullOutcome> {
        self.pull_to(None)
    }

    /// Like [`Self::pull`], to any number up to the head. The number may be older than the base.
    pub fn pull_to(&mut self, seq: Option<Seq>) -> Result<PullOutcome> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        self.finish_resolving()?;
        let head = self.host.head(self.origin().base, Freshness::Confirmed)?;
        let seq = seq.unwrap_or(head);
        if seq > head {
            let [seq, head] = [seq, head].map(|it| self.origin().number_text(it));
            return Err(Error::BeyondHead { seq, head });
        }
        self.record_missed_renames()?;
        let landed = self.find_lands(&self.state.view.work.clone(), self.origin().base, seq)?;
        // The comparison with a land needs the base's files at all paths of the commits.
        let is_selected = |change: &FileChange| self.origin().selection.covers(&change.path);
        if !landed.is_empty() && !self.state.stack_changes().iter().all(is_selected) {
            self.select_committed_paths()?;
        }
        if seq == self.origin().base && landed.is_empty() {
            self.origin().confirm_base(self.host)?;
            // Scripts poll with `pull`, and that must not cost a scan.
            self.owes_snapshot = false;
            return Ok(PullOutcome { seq, ..PullOutcome::default() });
        }
        let leaving = || landed.values().filter(|land| !land.landed.is_empty());
        let landed_draft_count = leaving().filter(|land| land.is_draft).count();
        let landed_copy_count = leaving().count() - landed_draft_count;
        let outcome = self.move_base(Command::Pull, seq, &landed)?;
        Ok(PullOutcome { landed_draft_count, landed_copy_count, ..outcome })
    }

    /// The files that one side had renamed and the other had changed, with their new names, as far as
    /// this command has merged them.
    pub fn just_followed(&self) -> &BTreeMap<RepoPath, RepoPath> {
        &self.just_followed
    }

    /// The pull that is waiting for conflicts to be resolved, if there is one.
    pub fn unfinished_pull(&self) -> Option<UnfinishedPull> {
        let ((_, old_base), work) = (self.state.view.pull_start?, &self.state.view.work);
        let conflicted = self.lowest_conflicted_commit();
        let replayed_count = conflicted.map_or(work.stack.len(), |index| index + 1);
        let waiting = work.uncommitted().flatten().filter(|(_, edit)| edit.is_waiting);
        Some(UnfinishedPull {
            old_base,
            commit: conflicted.map(|index| self.state.stack[index].clone()),
            replayed_count,
            waiting_count: work.stack.len() - replayed_count,
            set_aside: Vec::from_iter(BTreeSet::from_iter(waiting.map(|(path, _)| path.clone()))),
        })
    }

    pub(super) fn lowest_conflicted_commit(&self) -> Option<usize> {
        let mut stack = self.state.view.work.stack.iter();
        stack.position(|commit| commit.edits.values().any(Edit::is_open_conflict))
    }

    /// Puts the resolved files into their commits, and replays the edits that were waiting for them.
    pub fn continue_pull(&mut self) -> Result<()> {
        self.finish_resolving()?.then_some(()).ok_or(Error::NoUnfinishedPull)
    }

    /// Begins a transaction that moves the base to `to`. Its work has yet to be replayed there.
    pub(super) fn begin_moving_to(&self, to: Seq) -> Result<Transaction> {
        let from = self.origin().clone();
        let (manifest, changes_outer_rules) = match from.layout {
            Layout::Checkout => self.selected_changes(to)?,
            Layout::Mount => (self.host.touched_since(to, from.base)?, false),
        };
        from.check_base(manifest.since_id)?;
        let mut transaction =
            Transaction { changes_outer_rules, base_changes: manifest.items, ..self.begin()? };
        transaction.after.origin = Origin { base: to, base_id: manifest.at_id, ..from };
        Ok(transaction)
    }

    /// Moves the work to the base `to`, which has the `landed` commits.
    pub(super) fn move_base(
        &mut self,
        command: Command,
        to: Seq,
        landed: &BTreeMap<ChangeId, Land>,
    ) -> Result<PullOutcome> {
        let mut transaction = self.begin_moving_to(to)?;
        let file_count = transaction.base_changes.len();
        let mut remainders = BTreeSet::new();
        if !landed.is_empty() {
            let base =
                self.bases(&transaction, landed.values().flat_map(|land| land.former_paths()))?;
            remainders = self.subtract_lands(&mut transaction, &base.old, landed)?;
        }
        self.rebase(&mut transaction, landed)?;
        let stack = &mut transaction.after.work.stack;
        let may_stay_empty =
            |id: &ChangeId| command != Command::Landed(to) && !remainders.contains(id);
        stack.retain(|commit| !commit.edits.is_empty() || may_stay_empty(&commit.change_id));
        transaction.drafts = self.follow_replay_of_saved_commits(&transaction.after)?;
        self.finish(command, transaction)?;
        Ok(PullOutcome {
            seq: to,
            file_count,
            unresolved: self.unresolved()?,
            ..PullOutcome::default()
        })
    }

    /// Replays the transaction's work on its new base, following the renames of both sides.
    fn rebase(
        &mut self,
        transaction: &mut Transaction,
        landed: &BTreeMap<ChangeId, Land>,
    ) -> Result<()> {
        let bases = self.bases(transaction, [])?;
        let is_incoming = |path: &RepoPath| bases.old.get(path) != bases.new.get(path);
        let work = &mut transaction.after.work;
        // The trunk's edits may also reach a file through the renames of the commits.
        let is_committed = |path| work.stack.iter().any(|commit| commit.edits.contains_key(path));
        let mut deleted = work.edits.iter().filter(|(_, edit)| edit.new.is_none());
        // The trunk may have added a file to a folder that is moving.
        let written = transaction.base_changes.iter().filter(|change| change.file.is_some());
        let grown =
            folders_above(written.map(|it| &it.path).filter(|it| bases.old.get(it).is_none()));
        let has_grown = |folder: RepoPath| !folder.is_root() && grown.contains(&folder);
        if deleted.any(|(path, _)| {
            is_incoming(path) || is_committed(path) || path.parents().any(has_grown)
        }) {
            self.record_renames(&mut work.edits);
        }
        let paths = work.paths();
        let contested = bases.edits.iter().filter(|edit| paths.contains(&edit.path));
        self.contents
            .prefetch_unless_purged(contested.flat_map(|edit| [edit.old, edit.new]).flatten())?;
        self.replay_across_renames(transaction, transaction.before.origin.base, landed)
    }

    /// Replays work that was written on `old_base`, and notes the renames that its merges follow.
    pub(super) fn replay_across_renames(
        &mut self,
        transaction: &mut Transaction,
        old_base: Seq,
        landed: &BTreeMap<ChangeId, Land>,
    ) -> Result<()> {
        let (base, work) = (self.bases(transaction, [])?.new, &transaction.after.work);
        let (written, mut ours) = (work.written_paths(), work.renames_of_base_files());
        let names_in_base = work.names_in_base();
        ours.retain(|(from, to)| names_in_base[to] == *from);
        ours.retain(|(from, _)| {
            let renamed = work.layers().find_map(|layer| layer.get(from)).and_then(|edit| edit.old);
            base.get(from).is_some_and(|theirs| Some(theirs) != renamed)
        });

        let mut moves = self.trunk_moves(transaction, &base, old_base, landed)?;
        let (work, origin) = (&mut transaction.after.work, &transaction.after.origin);
        if old_base < origin.base {
            let (lineage, range) = (Lineage::new(&self.contents), (old_base, origin.base));
            let (taken_out, within) = (&transaction.taken_out, &origin.selection);
            moves.stranded.extend(lineage.mark_left_behind(work, taken_out, range, within)?);
        }
        moves.followed = self.follow_trunk_renames(transaction, old_base, &moves.departures)?;
        self.replay_with(transaction, &moves, |merger| merger.for_work_written_on(old_base))?;
        let (paths, conflicts) =
            (transaction.after.work.paths(), transaction.after.work.conflicts());
        ours.retain(|(_, to)| written.covers(to) || conflicts.contains_key(to));
        // Of a file's several names, the last one counts.
        let mut followed = Renames::from_iter(ours);
        followed.extend(
            moves
                .followed
                .into_iter()
                .filter(|(from, to)| paths.contains(to) && !paths.contains(from)),
        );
        self.just_followed.extend(followed);
        Ok(())
    }

    /// Finds out what has become of the files and folders of the transaction's work, between `old_base`
    /// and the new `base`. The work builds on the `landed` commits, which have been taken out of it.
    fn trunk_moves(
        &self,
        Transaction { before, after, base_changes, .. }: &Transaction,
        base: &FileList,
        old_base: Seq,
        landed: &BTreeMap<ChangeId, Land>,
    ) -> Result<TrunkMoves> {
        let (mut lineage, mut moves) = (Lineage::new(&self.contents), TrunkMoves::default());
        let (work, new_base) = (&after.work, after.origin.base);
        let mut by_start = BTreeMap::<_, Vec<_>>::new();
        for (path, edit) in work.first_edits().filter(|(_, edit)| edit.old.is_some()) {
            let own = landed.values().filter(|it| matches!(it.landed.get(path), Some(Some(_))));
            let since = own.map(|land| land.seq).max().unwrap_or(old_base);
            // It takes two lands to put an equal file in the place of another.
            if base.get(path) != edit.old || since.0.abs_diff(new_base.0) > 1 {
                by_start.entry(since).or_default().push(path);
            }
        }
        for (since, paths) in by_start {
            moves.departures.extend(lineage.departures_by_any_means(&paths, (since, new_base))?);
        }

        let deleted = base_changes.iter().filter(|change| change.file.is_none());
        let shrunk = folders_above(deleted.map(|change| &change.path));
        let own = landed.values().flat_map(|land| &land.landed).filter(|(_, file)| file.is_none());
        let (left_by_user, written) =
            (folders_above(own.map(|(path, _)| path)), work.written_paths());
        let stays = |folder: &RepoPath| {
            base.has_folder(folder)
                || left_by_user.contains(folder)
                || old_base == before.origin.base && !shrunk.contains(folder)
        };
        let added =
            work.first_edits().filter(|(path, it)| it.old.is_none() && written.covers(path));
        let added = Vec::from_iter(added.map(|(path, _)| path));
        moves.stranded = lineage.stranded(added.iter().copied(), &[old_base, new_base], stays)?;
        // The old base lacks a folder that a landed commit has made, so that is followed from its land.
        for land in landed.values().filter(|land| old_base < land.seq && land.seq < new_base) {
            let files = land.landed.iter().filter(|(_, file)| file.is_some());
            let entered = folders_above(files.map(|(path, _)| path));
            let stays = |folder: &RepoPath| {
                !entered.contains(folder)
                    || base.has_folder(folder)
                    || left_by_user.contains(folder)
            };
            let route = [land.seq, new_base];
            moves.stranded.extend(lineage.stranded(added.iter().copied(), &route, stays)?);
        }
        Ok(moves)
    }

    /// Those of the `departures` that the transaction's work can follow. A checkout grows to include
    /// their new names.
    fn follow_trunk_renames(
        &self,
        transaction: &mut Transaction,
        old_base: Seq,
        departures: &Departures,
    ) -> Result<Renames> {
        let (mut renames, work) = (renames_among(departures), &transaction.after.work);
        let local = Selection::from_iter(work.paths());
        renames.retain(|_, to| !local.overlaps(to));

        self.include_paths(transaction, renames.values())?;
        if !renames.is_empty() {
            // A rename onto an existing file counts as a deletion.
            let bases = self.bases(transaction, renames.values())?;
            let is_moving = old_base == transaction.before.origin.base;
            renames.retain(|_, to| {
                bases.new.get(to).is_some() && (!is_moving || bases.old.get(to).is_none())
            });
        }
        Ok(renames)
    }

    /// Makes the transaction add these paths to a checkout, with the new base's files there.
    pub(super) fn include_paths<'p>(
        &self,
        transaction: &mut Transaction,
        paths: impl Iterator<Item = &'p RepoPath>,
    ) -> Result<()> {
        let origin = &mut transaction.after.origin;
        let outside =
            Selection::from_iter(paths.filter(|it| !origin.selection.covers(it)).cloned());
        if !outside.paths().is_empty() {
            // A path may be a folder above some that the checkout has already.
            let mut files = origin.fetch_base(self.host, &outside)?;
            files.retain(|file| !origin.selection.covers(&file.path));
            transaction.base_changes.extend(files);
            transaction.base_changes.sort_unstable_by(|left, right| left.path.cmp(&right.path));
            origin.selection = [origin.selection.paths(), outside.paths()].concat().into();
        }
        Ok(())
    }

    /// Adds files and folders to a checkout. Gives the conflicts with local files of the same names.
    pub fn widen(&mut self, paths: &Selection) -> Result<Vec<RepoPath>> {
        self.prepare_to_reselect()?;
        self.select(paths)?;
        self.unresolved()
    }

    /// Removes some of a checkout's paths, and their files, unless those hold local work.
    pub fn narrow(&mut self, paths: &Selection) -> Result<()> {
        self.prepare_to_reselect()?;
        let selected = self.state.head.origin.selection.paths();
        if let Some(stray) =
            paths.paths().iter().find(|path| !selected.iter().any(|it| path.covers(it)))
        {
            return Err(Error::NotSelected(stray.clone()));
        }
        let (dropped, kept): (Vec<_>, Vec<_>) =
            selected.iter().cloned().partition(|it| paths.covers(it));
        let dropped = Selection::from(dropped);
        let committed = self.state.stack_changes().into_iter().map(|change| change.path);
        let edited = self.edits(&dropped)?.into_iter().map(|edit| edit.path);
        let work: BTreeSet<_> =
            committed.filter(|path| dropped.covers(path)).chain(edited).collect();
        if !work.is_empty() {
            return Err(Error::LocalChanges(work.into_iter().collect()));
        }
        let base = self.trees().base(&dropped)?;
        let files = dropped.paths().iter().flat_map(|path| base.under(path));
        let outgoing =
            files.map(|(path, _)| FileChange { path: path.clone(), file: None }).collect();
        let mut transaction = self.begin()?;
        (transaction.after.origin.selection, transaction.base_changes) = (kept.into(), outgoing);
        self.finish(Command::Paths, transaction)
    }

    /// Adds the committed paths that lie outside the selection to it. The trunk may have a file at
    /// such a path, or at a folder above it. The user has not seen that file, so it must be merged
    /// before a land can overwrite it.
    pub(super) fn select_committed_paths(&mut self) -> Result<()> {
        let changes = self.state.stack.iter().flat_map(|commit| commit.changes.iter());
        let mut paths = Vec::from_iter(changes.map(|change| change.path.clone()));
        let Origin { base: at, selection, .. } = &self.state.head.origin;
        let mut unseen = folders_above(paths.iter());
        unseen.retain(|folder| !folder.is_root() && !selection.covers(folder));
        if !unseen.is_empty() {
            let base = self.trees().base(selection)?;
            for folder in unseen.into_iter().filter(|folder| !base.has_folder(folder)) {
                paths.extend(self.host.is_file(*at, &folder)?.then_some(folder));
            }
        }
        self.select_with(&paths.into(), Work::dispute_equal_additions)?;
        self.finish_resolving().map(drop)
    }

    pub(super) fn select(&mut self, paths: &Selection) -> Result<()> {
        self.select_with(paths, |_, _| {})
    }

    /// `prepare` gets the work and the files that the checkout gains, before the two are merged.
    fn select_with(
        &mut self,
        paths: &Selection,
        prepare: fn(&mut Work, &[FileChange]),
    ) -> Result<()> {
        let old = self.origin().selection.clone();
        let new: Selection =
            paths.paths().iter().filter(|path| !old.covers(path)).cloned().collect();
        if new.paths().is_empty() {
            return Ok(());
        }
        let base_changes = self.origin().fetch_base(self.host, &new)?;
        let mut transaction = Transaction { base_changes, ..self.begin()? };
        transaction.after.origin.selection = [old.paths(), new.paths()].concat().into();
        prepare(&mut transaction.after.work, &transaction.base_changes);
        self.replay(&mut transaction)?;
        self.finish(Command::Paths, transaction)
    }

    fn prepare_to_reselect(&mut self) -> Result<()> {
        if self.state.head.origin.layout == Layout::Mount {
            return Err(Error::NotSparse);
        }
        self.settle_land()?;
        self.finish_resolving().map(drop)
    }
}
