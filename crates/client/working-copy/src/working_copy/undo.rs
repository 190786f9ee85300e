//! Going back in the operation log, and putting work on shelves.

use std::collections::{BTreeMap, HashSet};
use std::ops::RangeInclusive;

use trunkline_model::{FileChange, RepoPath, Selection, Seq};

use super::WorkingCopy;
use super::transaction::{Bases, Transaction};

use crate::draft_records;
use crate::error::{Error, LaterChange, Result};
use crate::files::{FileEdit, FileList, Rename, is_aside_name};
use crate::lineage::Lineage;
use crate::state::{Command, Layout, LogEntry, Operation, Origin, Shelf, View};
use crate::work::{Departures, Edit, Layer, Outcomes, TrunkMoves, Work, fold, layer_of};

impl WorkingCopy<'_> {
    /// The operations that can be gone back to, oldest first.
    pub fn operations(&self) -> &[LogEntry] {
        &self.state.head.log
    }

    /// The command that [`Self::undo`] would take back.
    pub fn next_to_undo(&mut self) -> Result<LogEntry> {
        self.state.begin_log(&self.disk.state_folder())?;
        Ok(self.last_command()?.0)
    }

    /// The base that the operation `number` began with, or else the present one.
    pub fn base_before(&self, number: u64) -> Seq {
        let operation = self.state.head.read(&self.disk.state_folder(), number);
        operation.map_or(self.origin().base, |operation| operation.before.origin.base)
    }

    /// Takes back the last command that has not been undone, and names it. The edits that have been made
    /// to the files since that command are kept.
    pub fn undo(&mut self) -> Result<LogEntry> {
        self.state.begin_log(&self.disk.state_folder())?;
        let (entry, last_part) = self.last_command()?;
        let read = |number| self.state.head.read(&self.disk.state_folder(), number);
        let mut transaction = self.begin_going_back(entry.number, read(entry.number)?.before)?;
        transaction.untracked = self.untracked_files_merged_by(last_part, &transaction)?;
        let mut then = read(last_part)?.after;
        if entry.command == Command::Track {
            self.take_back_untracking(&mut transaction)?;
        }
        self.take_back_hiding(entry.number..=last_part, &mut transaction, &mut then.work)?;
        let now = &transaction.before.work;
        let bases = self.bases(&transaction, &then.work.paths())?;
        if then.lacks_old_files {
            // A converted state had no snapshot, so its edits cannot be told from newer ones.
            then.work = now.clone();
        }
        let mut since = then.work.shown(&bases.old).edits_to(&now.shown(&bases.old), &[]);
        // An attempt to resolve a conflict goes away with that conflict. The file may hold other new
        // work too, so it gets a copy.
        let (conflicts, restored) =
            (then.work.conflicts(), transaction.after.work.shown(&bases.new));
        let attempts = since.extract_if(.., |edit| {
            conflicts.contains_key(&edit.path) && restored.get(&edit.path) != edit.old
        });
        for FileEdit { path, new, .. } in
            attempts.filter(|edit| edit.new != restored.get(&edit.path))
        {
            if let Some(file) = new.filter(|file| self.contents.is_local(file)) {
                self.copy_displaced(transaction.after.origin.base, "aborted", &path, file)?;
            }
        }
        // An edit that came while the command was under way may be waiting for such a conflict.
        let late = now.uncommitted().flatten().filter(|(path, edit)| {
            edit.is_waiting && then.work.layers().all(|layer| layer.get(*path) != Some(edit))
        });
        let late = late.filter(|(path, edit)| edit.old == restored.get(path));
        since.splice(
            ..0,
            late.map(|(path, edit)| FileEdit { path: path.clone(), old: edit.old, new: edit.new }),
        );
        since.retain(|edit| !transaction.untracked.contains_key(&edit.path));
        // A purged file is missing because the command has left it out.
        since.retain(|FileEdit { path, old, new }| {
            let is_disputed_deletion = new.is_none() && restored.get(path) != *old;
            !(is_disputed_deletion && old.is_some_and(|old| self.contents.is_purged(&old)))
        });
        if !since.is_empty() {
            let departures = self.departures_by_undo(&transaction, &bases, &since);
            let layers_in_place = transaction.after.work.layers().count();
            let moves = TrunkMoves { departures, layers_in_place, ..TrunkMoves::default() };
            transaction.after.work.add_edits(layer_of(since));
            // The trunk or the shelf keeps what such a command has brought, and will bring it again.
            let goes_back = transaction.after.origin.base < transaction.before.origin.base
                || matches!(entry.command, Command::Unshelve | Command::Paths | Command::Take);
            let later_change = goes_back.then_some(LaterChange::Operation(entry.number));
            self.replay_with(&mut transaction, &moves, |merger| {
                merger.without_needing_the_trunk().going_back_before(later_change)
            })?;
        }
        self.finish(Command::Undo(entry.number), transaction).map(|()| entry)
    }

    /// One of a command's `parts` may bring a rule that hides new files from the next part's snapshot. Those
    /// files are work that has stayed on disk, so this adds them to the command's result and to the `undo`.
    fn take_back_hiding(
        &self,
        parts: RangeInclusive<u64>,
        undo: &mut Transaction,
        result: &mut Work,
    ) -> Result<()> {
        let read = |number| self.state.head.read(&self.disk.state_folder(), number);
        let (ignored, in_snapshot) =
            (Selection::from(undo.ignored.clone()), undo.before.work.paths());
        for number in *parts.start()..*parts.end() {
            let (mut hidden, seen) =
                (read(number)?.after.work.edits, read(number + 1)?.before.work.paths());
            hidden.retain(|path, edit| {
                edit.old.is_none()
                    && ignored.covers(path)
                    && !seen.contains(path)
                    && !in_snapshot.contains(path)
            });
            let present = self.snapshot_of_hidden(&Vec::from_iter(hidden.keys().cloned()))?;
            undo.before.work.edits.extend(present);
            result.edits.extend(hidden);
        }
        Ok(())
    }

    /// Those of the `edited` files whose names belong to other files in the base that `undo` goes back to.
    ///
    /// `undo` works offline. If the trunk does not answer, a changed file is in doubt unless it is seen
    /// to be the only one in which the bases differ.
    fn departures_by_undo(
        &self,
        undo: &Transaction,
        bases: &Bases,
        edited: &[FileEdit],
    ) -> Departures {
        let range = (undo.before.origin.base, undo.after.origin.base);
        let is_in_both = |path: &&RepoPath| bases.old.get(path).and(bases.new.get(path)).is_some();
        let paths = edited.iter().map(|edit| &edit.path).filter(is_in_both);
        if range.0 == range.1 || paths.clone().next().is_none() {
            return Departures::new();
        }
        if self.host.answers_soon()
            && let Ok(departures) = Lineage::new(&self.contents).departures(paths.clone(), range)
        {
            return departures.into_keys().map(|path| (path, None)).collect();
        }
        let may_have_changed_others = self.origin().layout == Layout::Mount
            || !self.origin().selection.covers(&RepoPath::root())
            || bases.edits.len() > 1;
        let changed = HashSet::<_>::from_iter(bases.edits.iter().flat_map(|it| [it.old, it.new]));
        let may_have_left = |path: &&RepoPath| {
            let (old, new) = (bases.old.get(path), bases.new.get(path));
            if old == new { changed.contains(&old) } else { may_have_changed_others }
        };
        paths.filter(may_have_left).map(|path| (path.clone(), None)).collect()
    }

    /// Brings back the base, the commits and the files exactly as the operation `number` found them.
    /// Commits that have landed since stay on the trunk, and the next pull takes them off the stack.
    pub fn restore(&mut self, number: u64) -> Result<()> {
        self.state.begin_log(&self.disk.state_folder())?;
        let head = &self.state.head;
        if head.entry(number).is_some_and(|entry| entry.command == Command::Start) {
            // The start of the log has no snapshot of its own, so it shares the first one.
            return match head.newest() > number {
                true => self.restore(number + 1),
                false => self.finish(Command::Restore(number), self.begin()?),
            };
        }
        let Operation { before: mut view, after, .. } =
            head.read(&self.disk.state_folder(), number)?;
        // The snapshot of a `track` also has the files that it found ignored.
        let is_track = head.entry(number).is_some_and(|entry| entry.command == Command::Track);
        let tracked = &after.tracked - &view.tracked;
        let ignored = view.work.edits.extract_if(.., |path, edit| {
            is_track && tracked.contains(path) && edit.old.is_none() && edit.is_plain()
        });
        let ignored = Vec::from_iter(ignored.map(|(path, _)| path));
        let has_base = view.origin.base_id == self.origin().base_id
            || self.logged_since(number)?.0.is_some()
            || view.origin.is_on_trunk(self.host)?;
        let mut transaction = match has_base {
            true => self.begin_going_back(number, view)?,
            false => self.begin_rescue(&view.work)?,
        };
        self.ignore_again(&mut transaction, ignored)?;
        keep_shelves(&mut transaction, number);
        self.finish(Command::Restore(number), transaction)
    }

    /// Makes the transaction leave these files on disk as they are, and hidden even if they have no rule.
    fn ignore_again(&self, transaction: &mut Transaction, paths: Vec<RepoPath>) -> Result<()> {
        if !paths.is_empty() {
            let base = self.bases(transaction, &paths)?.old;
            let shown = transaction.before.work.shown(&base);
            transaction.untracked.extend(paths.iter().map(|path| (path.clone(), shown.get(path))));
            transaction.ignored.extend(paths);
            transaction.changes_outer_rules = true;
        }
        Ok(())
    }

    /// Brings back the base, the commits and the files from before an unfinished pull. Edits since then
    /// are kept if the pull had nothing to do with their files, and are otherwise copied aside.
    pub fn abort_pull(&mut self) -> Result<()> {
        let (number, _) = self.state.view.pull_start.ok_or(Error::NoUnfinishedPull)?;
        self.state.begin_log(&self.disk.state_folder())?;
        let pull = self.state.head.read(&self.disk.state_folder(), number)?;
        let mut transaction = self.begin_going_back(number, pull.before)?;
        transaction.untracked = self.untracked_files_merged_by(number, &transaction)?;
        let incoming = transaction.base_changes.iter().map(|change| change.path.clone());
        let work = &transaction.after.work.paths() | &pull.after.work.paths();
        let involved = self.state.with_stack_paths(&incoming.chain(work).collect());
        let mut kept = transaction.before.work.edits.clone();
        kept.retain(|path, _| !involved.overlaps(path) && !is_aside_name(path));
        transaction.after.work.edits.extend(kept);
        // An edit that came while the pull was under way may still be waiting, as it was written.
        let base = self.bases(&transaction, [])?.new;
        let restored = transaction.after.work.shown(&base);
        let late = transaction.before.work.uncommitted().flatten().filter(|(path, edit)| {
            edit.is_waiting && edit.old.is_some() && edit.old == restored.get(path)
        });
        let late = late.map(|(path, edit)| (path.clone(), edit.clone())).collect();
        fold(&mut transaction.after.work.edits, late);

        self.keep_files_that_move_back(&mut transaction, &pull.after.work)?;

        // `release` removes the log, so what the user has written since the pull gets a copy that stops it.
        let pulled = pull.after.work.layers().chain(transaction.after.work.layers()).flatten();
        let known = HashSet::<_>::from_iter(pulled.filter_map(|(_, edit)| edit.new));
        for (path, edit) in transaction.before.work.layers().flatten() {
            if let Some(file) =
                edit.new.filter(|file| !known.contains(file) && self.contents.is_local(file))
                && !(is_aside_name(path) && transaction.untracked.get(path) == Some(&edit.new))
            {
                self.copy_displaced(transaction.after.origin.base, "aborted", path, file)?;
            }
        }
        keep_shelves(&mut transaction, number);
        self.finish(Command::Restore(number), transaction)
    }

    /// An ignored file may have begun to count since it was moved aside. The `abort` must then move it
    /// back with the others, and not remove it as a part of the `pulled` work.
    fn keep_files_that_move_back(&self, abort: &mut Transaction, pulled: &Work) -> Result<()> {
        if abort.disk_move.move_back.is_empty() {
            return Ok(());
        }
        let (bases, pulled) = (self.bases(abort, [])?, pulled.paths());
        let (shown, restored) =
            (abort.before.work.shown(&bases.old), abort.after.work.shown(&bases.new));
        let added = abort.before.work.uncommitted().flatten().filter(|(path, edit)| {
            edit.old.is_none() && shown.get(path).is_some() && !pulled.contains(*path)
        });
        for (path, _) in added {
            let mut old_name = path.clone();
            for (from, aside) in abort.disk_move.move_back.iter().rev() {
                if aside.covers(&old_name) {
                    old_name = old_name.moved_with(aside, from)?;
                }
            }
            if old_name != *path && restored.get(&old_name).is_none() {
                abort.untracked.insert(path.clone(), shown.get(path));
            }
        }
        Ok(())
    }

    /// The files that the move of operation `number` has met, but that the view to which we are `going_back`
    /// lacks, because they were ignored or very large. Only the next operation has them as they were.
    fn untracked_files_merged_by(&self, number: u64, going_back: &Transaction) -> Result<Outcomes> {
        let head = &self.state.head;
        let mut files = Outcomes::new();
        let operation = head.read(&self.disk.state_folder(), number)?;
        for edit in operation.equal_ignored.unwrap_or_default() {
            files
                .extend((self.disk.file(&edit.path)? == edit.new).then_some((edit.path, edit.new)));
        }
        if head.entry(number + 1).is_none_or(|entry| entry.command != Command::LateEdits) {
            return Ok(files);
        }
        let mut merge = head.read(&self.disk.state_folder(), number + 1)?;
        let mut met = merge.before.work.held.pop().unwrap_or_default();
        // Where the operation brought a conflict, the file that was there is waiting behind it.
        let waiting = merge.after.work.uncommitted().flatten().filter(|(path, edit)| {
            let mut planned = operation.after.work.layers().filter_map(|layer| layer.get(*path));
            edit.is_waiting && edit.old.is_none() && !planned.any(|it| it == *edit)
        });
        met.extend(waiting.map(|(path, edit)| (path.clone(), edit.clone())));
        let conflicts = merge.after.work.conflicts();
        let base = self.bases(going_back, met.keys())?.new;
        let restored = going_back.after.work.shown(&base);
        met.retain(|path, edit| {
            edit.new.is_some() && conflicts.contains_key(path) && restored.get(path).is_none()
        });
        Ok(met.into_iter().map(|(path, edit)| (path, edit.new)).chain(files).collect())
    }

    /// The entry has the number of the command's first operation. The number of its last one follows.
    fn last_command(&self) -> Result<(LogEntry, u64)> {
        let head = &self.state.head;
        let (mut number, mut last_part) = (head.newest(), None);
        loop {
            if head.sent.as_ref().is_some_and(|sent| number <= sent.operation) {
                return Err(Error::UndoOfLand(None));
            }
            let entry = head.entry(number).ok_or(Error::NothingToUndo)?;
            number = match entry.command {
                Command::Start | Command::Repair => return Err(Error::NothingToUndo),
                Command::Landed(seq) => return Err(Error::UndoOfLand(Some(seq))),
                Command::LateEdits | Command::Renames | Command::Snapshot => number - 1,
                Command::Undo(undone) => undone - 1,
                _ => {
                    let last_part = last_part.get_or_insert(*entry);
                    if !entry.is_continuation {
                        return Ok((LogEntry { number, ..*last_part }, last_part.number));
                    }
                    number - 1
                }
            };
        }
    }

    /// Begins a transaction that leads to `view`, which the operation `number` began with.
    fn begin_going_back(&self, number: u64, view: View) -> Result<Transaction> {
        let (mut transaction, (logged, asides)) = (self.begin()?, self.logged_since(number)?);
        let origin = Origin { trunk: self.origin().trunk, ..view.origin.clone() };
        transaction.base_changes = match logged {
            Some(mut changes) if origin == *self.origin() => {
                // The same base may have lost its purged files in between.
                let listed = self.trees().listed_base()?.unwrap_or_default();
                changes.retain(|change| listed.get(&change.path) != change.file);
                changes
            }
            None if origin == *self.origin() => Vec::new(),
            Some(changes) => changes,
            None => self.fetch_changes_to(&origin)?,
        };
        transaction.drafts = draft_records::before(self.trees(), number, &view)?;
        transaction.changes_outer_rules = origin != *self.origin();
        transaction.after = View { origin, ..view };
        if std::mem::take(&mut transaction.after.lacks_old_files) {
            let base = self.bases(&transaction, [])?.new;
            transaction.after.work.anchor(&base);
        }
        // A name may have been used again, and what the restored work has there must stay.
        let base = self.bases(&transaction, asides.iter().map(|(_, aside)| aside))?.new;
        let restored = transaction.after.work.shown(&base);
        let move_back = asides.into_iter().filter(|(_, aside)| !restored.occupies(aside));
        transaction.disk_move.move_back = move_back.collect();
        Ok(transaction)
    }

    /// What leads to the base from before the operation `number`, if the log can tell, and what has been
    /// moved aside since.
    fn logged_since(&self, number: u64) -> Result<(Option<Vec<FileChange>>, Vec<Rename>)> {
        let (head, mut oldest, mut asides) = (&self.state.head, Some(BTreeMap::new()), Vec::new());
        for number in (number..=head.newest()).rev() {
            let operation = head.read(&self.disk.state_folder(), number)?;
            asides.splice(..0, operation.asides);
            oldest = oldest.zip(operation.base_edits).map(|(mut oldest, edits)| {
                oldest.extend(edits.into_iter().map(|edit| (edit.path, edit.old)));
                oldest
            });
        }
        let change = |(path, file)| FileChange { path, file };
        Ok((oldest.map(|oldest| oldest.into_iter().map(change).collect()), asides))
    }

    fn fetch_changes_to(&self, origin: &Origin) -> Result<Vec<FileChange>> {
        let Some(listed) = self.trees().listed_base()? else {
            let (at, since) = (origin.revision(), self.origin().revision());
            let manifest = self.host.manifest_between(at, since, &Selection::everything())?;
            return origin.check_base(manifest.at_id).map(|()| manifest.items);
        };
        // The two checkouts may have different paths, so whole lists are compared.
        let files = listed.under(&RepoPath::root()).iter();
        let mut wanted = BTreeMap::from_iter(files.map(|(path, _)| (path.clone(), None)));
        let fetched = origin.fetch_base(self.host, &origin.selection)?;
        wanted.extend(fetched.into_iter().map(|change| (change.path, change.file)));
        wanted.retain(|path, file| listed.get(path) != *file);
        Ok(wanted.into_iter().map(|(path, file)| FileChange { path, file }).collect())
    }

    /// The names of the shelves, in order.
    pub fn shelves(&self) -> impl Iterator<Item = &str> {
        self.state.view.shelves.keys().map(String::as_str)
    }

    /// Puts the commits and the uncommitted edits away under a name. Ignored files stay where they are.
    pub fn shelve(&mut self, name: &str) -> Result<()> {
        if self.state.view.shelves.contains_key(name) {
            return Err(Error::ShelfExists(name.to_owned()));
        }
        let mut transaction = self.begin_removing(&Selection::everything())?;
        let work = std::mem::take(&mut transaction.after.work);
        if work.is_empty() {
            return Err(Error::NothingChanged);
        }
        let (base, tracked) =
            (self.origin().base, Some(std::mem::take(&mut transaction.after.tracked)));
        let drafts = draft_records::of(&self.state.head, &work);
        transaction.after.shelves.insert(name.to_owned(), Shelf { base, work, tracked, drafts });
        transaction.after.pull_start = None;
        self.finish(Command::Shelve, transaction)
    }

    /// Replays a shelf's work on the present base, and gives the conflicts.
    pub fn unshelve(&mut self, name: &str) -> Result<Vec<RepoPath>> {
        let shelf = self.state.view.shelves.get(name).cloned();
        let Shelf { base, work, tracked, drafts } =
            shelf.ok_or_else(|| Error::NoSuchShelf(name.to_owned()))?;
        let purged = self.refuse_work_of_its_own()?;
        let mut drafts = draft_records::outdated(self.trees(), &work, drafts.unwrap_or_default())?;
        let (mut lands, mut old_base) = (BTreeMap::new(), FileList::default());
        if base < self.origin().base {
            lands = self.find_lands_with(&work, &mut drafts, base, self.origin().base)?;
        }
        if !lands.is_empty() {
            let saved = lands.values().flat_map(|land| land.former_paths()).cloned().collect();
            old_base = FileList::of_manifest(self.host.manifest(base, Seq::ZERO, &saved)?.items);
        }
        let mut transaction = Transaction { drafts, ..self.begin()? };
        // The checkout may have lost some of these paths since.
        self.include_paths(&mut transaction, work.changed_base_paths().iter())?;
        transaction.after.shelves.remove(name);
        transaction.after.tracked.extend(tracked.unwrap_or_default());
        let mut own = std::mem::replace(&mut transaction.after.work, work);
        own.held.clear();
        own.edits.retain(|path, edit| edit.new.is_some() || !purged.contains(path));
        // A replay could change which edits wait, so work that is in its old place gets none.
        let is_in_place = base == self.origin().base
            && own.is_empty()
            && transaction.after.work.fits(&self.bases(&transaction, [])?.new);
        if !is_in_place {
            self.record_renames(&mut transaction.after.work.edits);
            transaction.after.work.add_edits(own.edits);
            let remainders = self.subtract_lands(&mut transaction, &old_base, &lands)?;
            self.replay_across_renames(&mut transaction, base, &lands)?;
            transaction.after.work.drop_if_empty(&remainders);
        }
        self.finish(Command::Unshelve, transaction)?;
        self.unresolved()
    }

    /// An untracked file that was moved aside is no work, and neither is a file that is missing because it
    /// is purged. Gives the paths of the purged files.
    fn refuse_work_of_its_own(&self) -> Result<Vec<RepoPath>> {
        let work = &self.state.view.work;
        if !work.stack.is_empty()
            || !work.held.iter().flat_map(Layer::values).all(Edit::is_untracked_aside)
        {
            return Err(Error::WorkInTheWay);
        }
        let purged_path = |edit: FileEdit| match (edit.old, edit.new) {
            (Some(old), None) if self.contents.is_purged(&old) => Ok(edit.path),
            _ => Err(Error::WorkInTheWay),
        };
        self.edits(&Selection::everything())?.into_iter().map(purged_path).collect()
    }
}

/// Shelves never expire, so going back to operation `number` keeps each one whose work it does not bring
/// back. An older shelf of the same name gets that number added to its name.
fn keep_shelves(Transaction { before, after, .. }: &mut Transaction, number: u64) {
    for (name, shelf) in &before.shelves {
        if after.all_work().all(|work| *work != shelf.work) {
            let (mut name, mut shelf) = (name.clone(), shelf.clone());
            while let Some(older) = after.shelves.insert(name.clone(), shelf) {
                (name, shelf) = (format!("{name}~{number}"), older);
            }
        }
    }
}
