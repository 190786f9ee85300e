//! Going back in the operation log, and putting work on shelves.

use std::collections::BTreeMap;

use trunkline_model::{FileChange, RepoPath, Selection};

use super::WorkingCopy;
use super::transaction::Transaction;
use crate::contents::displaced_folder;
use crate::error::{Error, Result};
use crate::files::{Rename, is_aside_name};
use crate::state::{Command, LogEntry, Origin, Shelf, View};
use crate::work::{Renames, Work, layer_of};

impl WorkingCopy<'_> {
    /// The operations that can be gone back to, oldest first.
    pub fn operations(&self) -> &[LogEntry] {
        &self.state.head.log
    }

    /// Takes back the last command that has not been undone, and names it. The edits that have been made
    /// to the files since that command are kept.
    pub fn undo(&mut self) -> Result<LogEntry> {
        self.state.begin_log(&self.disk.state_folder())?;
        let entry = self.last_command()?;
        let operation = self.state.head.read(&self.disk.state_folder(), entry.number)?;
        let mut transaction = self.begin_going_back(entry.number, operation.before)?;
        let (mut then, now) = (operation.after, &transaction.before.work);
        let bases = self.bases(&transaction, &then.work.paths())?;
        if then.lacks_old_files {
            // A converted state had no snapshot, so its edits cannot be told from newer ones.
            then.work = now.clone();
        }
        let mut since = then.work.shown(&bases.old).edits_to(&now.shown(&bases.old), &[]);
        // An attempt to resolve a conflict goes away with that conflict.
        let (conflicts, restored) =
            (then.work.conflicts(), transaction.after.work.shown(&bases.new));
        since.retain(|edit| {
            !conflicts.contains_key(&edit.path) || restored.get(&edit.path) == edit.old
        });
        if !since.is_empty() {
            transaction.after.work.add_edits(layer_of(since));
            self.replay_with(&mut transaction, Renames::new(), |merger| {
                merger.without_needing_the_trunk()
            })?;
        }
        self.finish(Command::Undo(entry.number), transaction).map(|()| entry)
    }

    /// Brings back the base, the commits and the files exactly as the operation `number` found them.
    /// Commits that have landed since stay on the trunk, and the next pull takes them off the stack.
    pub fn restore(&mut self, number: u64) -> Result<()> {
        self.state.begin_log(&self.disk.state_folder())?;
        let view = self.state.head.read(&self.disk.state_folder(), number)?.before;
        let transaction = self.begin_going_back(number, view)?;
        self.finish(Command::Restore(number), transaction)
    }

    /// Brings back the base, the commits and the files from before an unfinished pull. Edits since then
    /// are kept if the pull had nothing to do with their files, and otherwise stay in the log.
    pub fn abort_pull(&mut self) -> Result<()> {
        let (number, _) = self.state.view.pull_start.ok_or(Error::NoUnfinishedPull)?;
        self.state.begin_log(&self.disk.state_folder())?;
        let pull = self.state.head.read(&self.disk.state_folder(), number)?;
        let mut transaction = self.begin_going_back(number, pull.before)?;
        let incoming = transaction.base_changes.iter().map(|change| change.path.clone());
        let mut involved = &transaction.after.work.paths() | &pull.after.work.paths();
        involved.extend(self.state.with_stack_paths(&incoming.collect()).paths().iter().cloned());
        let (involved, mut kept) =
            (Selection::from_iter(involved), transaction.before.work.edits.clone());
        kept.retain(|path, _| !involved.overlaps(path) && !is_aside_name(path));
        transaction.after.work.edits.extend(kept);
        // `release` removes the log, so a file that was committed during the pull gets a copy that stops it.
        let pulled = pull.after.work.paths();
        let committed = transaction.before.work.stack.iter().flat_map(|commit| &commit.edits);
        let base = transaction.after.origin.base;
        for (path, edit) in committed.filter(|(path, _)| !pulled.contains(path)) {
            if let Some(file) = edit.new.filter(|file| self.contents.is_local(file)) {
                self.contents.copy_displaced(&self.disk, base, "aborted", path, file)?;
                self.just_displaced = Some(displaced_folder(&self.disk, base));
            }
        }
        self.finish(Command::Restore(number), transaction)
    }

    fn last_command(&self) -> Result<LogEntry> {
        let head = &self.state.head;
        let mut number = head.newest();
        loop {
            if head.sent.as_ref().is_some_and(|sent| number <= sent.operation) {
                return Err(Error::UndoOfLand(None));
            }
            let entry = head.entry(number).ok_or(Error::NothingToUndo)?;
            number = match entry.command {
                Command::Start | Command::Repair => return Err(Error::NothingToUndo),
                Command::Landed(seq) => return Err(Error::UndoOfLand(Some(seq))),
                Command::LateEdits => number - 1,
                Command::Undo(undone) => undone - 1,
                _ => return Ok(*entry),
            };
        }
    }

    /// Begins a transaction that leads to `view`, which the operation `number` began with.
    fn begin_going_back(&self, number: u64, view: View) -> Result<Transaction> {
        let (mut transaction, (logged, asides)) = (self.begin()?, self.logged_since(number)?);
        let origin = Origin { trunk: self.origin().trunk, ..view.origin };
        transaction.base_changes = match logged {
            _ if origin == *self.origin() => Vec::new(),
            Some(changes) => changes,
            None => self.fetch_changes_to(&origin)?,
        };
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
        let Some(listed) = self.listed_base()? else {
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
        transaction.after.shelves.insert(name.to_owned(), Shelf { base: self.origin().base, work });
        transaction.after.pull_start = None;
        self.finish(Command::Shelve, transaction)
    }

    /// Replays a shelf's work on the present base, and gives the conflicts.
    pub fn unshelve(&mut self, name: &str) -> Result<Vec<RepoPath>> {
        let missing = || Error::NoSuchShelf(name.to_owned());
        let paths = self.state.view.shelves.get(name).ok_or_else(missing)?.work.paths();
        if self.has_work_of_its_own()? {
            return Err(Error::WorkInTheWay);
        }
        // The checkout may have lost some of these paths since.
        self.select_changed(&self.state.view.shelves[name].work.clone(), paths)?;
        let mut transaction = self.begin()?;
        let Shelf { base, work } = transaction.after.shelves.remove(name).ok_or_else(missing)?;
        let own = std::mem::replace(&mut transaction.after.work, work);
        transaction.after.work.add_edits(own.edits);
        let renames = self.follow_trunk_renames(&mut transaction, base)?;
        self.replay_with(&mut transaction, renames, |merger| merger.for_work_written_on(base))?;
        self.finish(Command::Unshelve, transaction)?;
        self.unresolved()
    }

    fn has_work_of_its_own(&self) -> Result<bool> {
        let work = &self.state.view.work;
        Ok(!work.stack.is_empty()
            || !work.is_settled()
            || !self.edits(&Selection::everything())?.is_empty())
    }

    /// Adds those of `paths` to a checkout at which `work` changes a file of its base.
    fn select_changed(
        &mut self,
        work: &Work,
        paths: impl IntoIterator<Item = RepoPath>,
    ) -> Result<()> {
        let first_edit = |path: &RepoPath| work.layers().find_map(|layer| layer.get(path));
        let changed = paths
            .into_iter()
            .filter(|path| first_edit(path).is_some_and(|edit| edit.old.is_some()));
        self.select(&changed.collect())
    }
}
