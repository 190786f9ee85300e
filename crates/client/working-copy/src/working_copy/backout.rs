//! Undoing a land, or applying it again, with a new commit.

use std::collections::BTreeMap;

use trunkline_model::{RepoPath, Selection, Seq};
use trunkline_protocol::NewChangeset;

use super::WorkingCopy;
use super::commit::new_change_id;
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList};
use crate::host::edits_between;
use crate::lineage::{deleted_by_lands, later_names, names_on_trunk};
use crate::renames;
use crate::state::Command;
use crate::work::{Commit, Renames, layer_of};

impl WorkingCopy<'_> {
    /// Adds a local commit that undoes the land `seq`, merged with whatever has changed since. If that
    /// does not merge, the commit has conflicts, and this fails.
    pub fn back_out(&mut self, seq: Seq, message: &str) -> Result<&NewChangeset> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        self.finish_resolving()?;
        let base = self.state.head.origin.base;
        if seq == Seq::ZERO || seq > base {
            return Err(Error::NotInBase { seq, base });
        }
        self.state.head.origin.confirm_base(self.host)?;
        let steps = edits_between(self.host, seq, Seq(seq.0 - 1), &Selection::everything())?;
        self.commit_merged(Command::Backout, steps, seq, message)
    }

    /// Adds a local commit that does what the land `seq` did, which may be of another branch. If that
    /// does not merge, the commit has conflicts, and this fails.
    ///
    /// `shared` is the newest number in the histories of both the base and the land's parent.
    pub fn pick(&mut self, seq: Seq, shared: Seq, message: &str) -> Result<&NewChangeset> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        self.finish_resolving()?;
        self.state.head.origin.confirm_base(self.host)?;
        let parent = Seq(seq.0 - 1);
        let mut steps = edits_between(self.host, parent, seq, &Selection::everything())?;
        // A file that is new since the histories parted may have had another name then.
        let edited = steps.iter().filter(|step| step.old.is_some()).map(|step| step.path.clone());
        let since_shared = edits_between(self.host, shared, parent, &edited.collect())?;
        let added = since_shared.iter().filter(|edit| edit.old.is_none()).map(|edit| &edit.path);
        rename_steps(&mut steps, &names_on_trunk(self.host, added, (parent, shared))?)?;
        self.commit_merged(Command::Pick, steps, shared, message)
    }

    /// Commits `steps`, whose paths are those of the land `seq`, merged with whatever has changed since.
    fn commit_merged(
        &mut self,
        command: Command,
        mut steps: Vec<FileEdit>,
        seq: Seq,
        message: &str,
    ) -> Result<&NewChangeset> {
        let mut paths = self.select_unedited(&steps)?;
        if self.follow_later_renames(seq, &mut steps, &paths)? {
            paths = self.select_unedited(&steps)?;
        }
        self.refuse_ignored_files_at(&steps, &paths)?;
        self.note_taken_from_cluster(steps.iter().filter_map(|step| step.new))?;
        let mut transaction = self.begin()?;
        // With the renames known, later edits under an old name move to the new name.
        let mut edits = layer_of(steps);
        self.record_renames(&mut edits);
        transaction.after.work.stack.push(Commit::new(new_change_id(), message, edits));
        self.replay_with(&mut transaction, Renames::new(), |merger| {
            merger.for_work_written_on(seq)
        })?;
        let commit = transaction.after.work.stack.last_mut().expect("it has just been added");
        if commit.edits.is_empty() {
            return Err(Error::NothingChanged);
        }
        self.record_renames(&mut commit.edits);
        self.finish(command, transaction)?;
        self.finish_resolving()?;
        self.state.stack.last().ok_or(Error::NothingChanged)
    }

    /// Adds the steps' paths to a checkout, and gives them. Fails if one has an uncommitted edit.
    fn select_unedited(&mut self, steps: &[FileEdit]) -> Result<Selection> {
        let paths = steps.iter().map(|step| step.path.clone()).collect();
        let edited = self.edits(&paths)?;
        if !edited.is_empty() {
            return Err(Error::LocalChanges(edited.into_iter().map(|edit| edit.path).collect()));
        }
        self.select(&paths)?;
        self.finish_resolving().map(|_| paths)
    }

    /// Fails if a step would change a file that the tip lacks. Such a file is an ignored one, since
    /// the steps' paths have no edits.
    fn refuse_ignored_files_at(&self, steps: &[FileEdit], paths: &Selection) -> Result<()> {
        let (tip, mut in_the_way) = (self.tip(paths)?, Vec::<RepoPath>::new());
        for step in steps.iter().filter(|step| tip.get(&step.path).is_none()) {
            let file = self.disk.file(&step.path)?;
            in_the_way.extend((file.is_some() && file != step.new).then(|| step.path.clone()));
        }
        if in_the_way.is_empty() { Ok(()) } else { Err(Error::IgnoredInTheWay(in_the_way)) }
    }

    /// Moves each step from its name in the land `seq` to the name that its file has now, and
    /// says whether any has moved.
    fn follow_later_renames(
        &self,
        seq: Seq,
        steps: &mut [FileEdit],
        paths: &Selection,
    ) -> Result<bool> {
        let tip = self.tip(paths)?;
        let changed = steps.iter().filter(|it| it.old.is_some() && tip.get(&it.path) != it.old);
        let (changed, lands) = (changed.map(|step| &step.path), (seq, self.state.head.origin.base));
        let mut names = later_names(self.host, changed, lands, &self.state.stack)?;
        // A rename of the land that has been undone already needs no following.
        let step_at =
            |path: &_| steps.binary_search_by(|it| it.path.cmp(path)).map(|at| &steps[at]);
        names.retain(|from, to| {
            !(step_at(from).is_ok_and(|it| it.new.is_none())
                && step_at(to).is_ok_and(|it| it.old.is_none()))
        });
        // Once a land has deleted a file, a local commit may have renamed another file of that name.
        // Only the content tells whether it is the deleted file, restored.
        let committed = FileList::of_manifest(self.state.stack_changes());
        let local = names.iter().filter(|(_, to)| committed.get(to).is_some());
        for from in deleted_by_lands(self.host, local.map(|(from, _)| from), lands)? {
            let (old, to) = (step_at(&from).ok().and_then(|step| step.old), names[&from].clone());
            let new = committed.get(&to);
            // The comparison finds no rename if it cannot read a file.
            self.contents.prefetch(old.into_iter().chain(new))?;
            let deleted = FileEdit { path: from.clone(), old, new: None };
            let added = FileEdit { path: to, old: None, new };
            if renames::stored_renames(&[deleted, added], &self.contents).is_empty() {
                names.remove(&from);
            }
        }
        rename_steps(steps, &names).map(|()| !names.is_empty())
    }
}

fn rename_steps(steps: &mut [FileEdit], names: &BTreeMap<RepoPath, RepoPath>) -> Result<()> {
    for step in steps.iter_mut() {
        step.path = names.get(&step.path).unwrap_or(&step.path).clone();
    }
    steps.sort_unstable_by(|left, right| left.path.cmp(&right.path));
    match steps.windows(2).find(|pair| pair[0].path == pair[1].path) {
        Some(pair) => Err(Error::RenamedOntoAnother(pair[0].path.clone())),
        None => Ok(()),
    }
}
