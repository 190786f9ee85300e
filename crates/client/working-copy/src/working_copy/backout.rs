//! Undoing a land, or applying it again, with a new commit.

use std::collections::BTreeMap;

use trunkline_model::{FileLife, RepoPath, Selection, Seq};
use trunkline_protocol::NewChangeset;

use super::WorkingCopy;
use super::commit::new_change_id;
use crate::disk::folders_above;
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList};
use crate::host::edits_between;
use crate::lineage::Lineage;
use crate::renames;
use crate::state::Command;
use crate::work::{
    Commit, Departures, Outcomes, Renames, TrunkMoves, Work, layer_of, renames_among,
};

impl WorkingCopy<'_> {
    /// Adds a local commit that undoes the land `seq`, merged with whatever has changed since. If that
    /// does not merge, the commit has conflicts, and this fails.
    pub fn back_out(&mut self, seq: Seq, message: &str) -> Result<&NewChangeset> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        self.finish_resolving()?;
        let base = self.state.head.origin.base;
        if seq == Seq::ZERO || seq > base {
            let [seq, base] = [seq, base].map(|it| self.origin().number_text(it));
            return Err(Error::NotInBase { seq, base });
        }
        self.state.head.origin.confirm_base(self.host)?;
        let steps = edits_between(self.host, seq, Seq(seq.0 - 1), &Selection::everything())?;
        self.commit_merged(Command::Backout, steps, (seq, seq), message)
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
        let steps = edits_between(self.host, parent, seq, &Selection::everything())?;
        self.commit_merged(Command::Pick, steps, (parent, shared), message)
    }

    /// Commits `steps`, which change the files of the land `written_on`, merged with whatever differs in
    /// the tip. `seq` is the newest number in the histories of both that land and the base.
    fn commit_merged(
        &mut self,
        command: Command,
        mut steps: Vec<FileEdit>,
        (written_on, seq): (Seq, Seq),
        message: &str,
    ) -> Result<&NewChangeset> {
        let (mut lineage, mut moves) = (Lineage::new(&self.contents), TrunkMoves::default());
        let committed = self.state.stack_changes();
        let in_use =
            folders_above(committed.iter().filter(|it| it.file.is_some()).map(|it| &it.path));
        let added = steps.iter().filter(|step| step.old.is_none()).map(|step| &step.path);
        let route = [written_on, seq, self.origin().base];
        moves.stranded = lineage.stranded(added, &route, |folder| in_use.contains(folder))?;

        let successors =
            self.follow_earlier_renames(&mut lineage, &mut steps, (written_on, seq))?;
        let mut paths = self.select_unedited(&steps)?;
        moves.departures = self.later_departures(seq, &steps, &successors)?;
        let names = renames_among(&moves.departures);
        if !names.is_empty() {
            rename_steps(&mut steps, &names)?;
            moves.departures.retain(|_, name| name.is_none());
            paths = self.select_unedited(&steps)?;
        }
        self.refuse_ignored_files_at(&steps, &paths)?;
        self.attribute_rules().note_taken_from_cluster(steps.iter().filter_map(|step| step.new))?;
        // With the renames known, later edits under an old name move to the new name.
        let mut work = Work { edits: layer_of(steps), ..Work::default() };
        self.record_renames(&mut work.edits);
        let (lineage, range) = (Lineage::new(&self.contents), (written_on, self.origin().base));
        let left_behind = lineage.mark_left_behind(
            &mut work,
            &Outcomes::new(),
            range,
            &Selection::everything(),
        )?;
        self.select(&left_behind.iter().cloned().collect())?;
        moves.stranded.extend(left_behind);
        let mut transaction = self.begin()?;
        moves.layers_in_place = transaction.after.work.stack.len();
        transaction.after.work.stack.push(Commit::new(new_change_id(), message, work.edits));
        self.replay_with(&mut transaction, &moves, |merger| merger.for_work_written_on(seq))?;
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
        let (tip, mut in_the_way) = (self.trees().tip(paths)?, Vec::<RepoPath>::new());
        for step in steps.iter().filter(|step| tip.get(&step.path).is_none()) {
            let file = self.disk.file(&step.path)?;
            in_the_way.extend((file.is_some() && file != step.new).then(|| step.path.clone()));
        }
        if in_the_way.is_empty() { Ok(()) } else { Err(Error::IgnoredInTheWay(in_the_way)) }
    }

    /// Moves each step from its name in the first land of `range` to its name in the second, older one.
    /// Gives the *successors*: the newer files that have taken the name of another.
    fn follow_earlier_renames(
        &self,
        lineage: &mut Lineage<'_>,
        steps: &mut [FileEdit],
        range @ (newer, older): (Seq, Seq),
    ) -> Result<BTreeMap<RepoPath, FileLife>> {
        let (mut names, mut successors) = (Renames::new(), BTreeMap::new());
        let edited = steps.iter().filter(|step| step.old.is_some()).map(|step| &step.path);
        for (path, name) in lineage.departures(edited, range)? {
            match name {
                Some(name) => drop(names.insert(path, name)),
                None => {
                    let life = lineage.life_of(&path, (older, newer), &[])?;
                    successors.extend(life.has_predecessor.then_some((path, life)));
                }
            }
        }
        rename_steps(steps, &names).map(|()| successors)
    }

    /// The steps' files that have left the names which they have in the land `seq`.
    fn later_departures(
        &self,
        seq: Seq,
        steps: &[FileEdit],
        successors: &BTreeMap<RepoPath, FileLife>,
    ) -> Result<Departures> {
        let changed = steps.iter().filter(|step| step.old.is_some()).map(|step| &step.path);
        let (mut lineage, lands) = (Lineage::new(&self.contents), (seq, self.origin().base));
        let stack = &self.state.view.work.stack;
        let mut names = lineage.later_names(changed, lands, stack)?;
        // The tip's file is a successor only if it is not the older file, and shares a version with it.
        for (path, successor) in successors {
            let ours = lineage.life_of(path, lands, stack)?;
            let is_successor = !ours.contents.is_disjoint(&successor.contents)
                && (names.contains_key(path) || !self.host.is_file(seq, path)?);
            match is_successor {
                true => names.remove(path),
                false => names.insert(path.clone(), None),
            };
        }
        let step_at =
            |path: &_| steps.binary_search_by(|it| it.path.cmp(path)).map(|at| &steps[at]);
        let committed = FileList::of_manifest(self.state.stack_changes());
        // A local commit may have brought back the very file that a step expects.
        let is_restored = |path: &_| step_at(path).is_ok_and(|it| it.old == committed.get(path));
        names.retain(|path, name| name.is_some() || !is_restored(path));
        for (from, to) in renames_among(&names) {
            let (step, new) =
                (step_at(&from).expect("only steps are followed"), committed.get(&to));
            if step.new.is_none() && step_at(&to).is_ok_and(|it| it.old.is_none()) {
                // A rename of the land that has been undone already needs no following.
                names.remove(&from);
            } else if new.is_some() && lineage.name_at(&from, lands)?.is_none() {
                // Once a land has deleted a file, a local commit may have renamed another file of that
                // name. Only the content tells whether it is the deleted file, restored. The comparison
                // finds no rename if it cannot read a file.
                self.contents.prefetch(step.old.into_iter().chain(new))?;
                if !renames::resembles((&from, step.old), (&to, new), &self.contents) {
                    names.insert(from, None);
                }
            }
        }
        Ok(names)
    }
}

fn rename_steps(steps: &mut [FileEdit], names: &Renames) -> Result<()> {
    for step in steps.iter_mut() {
        step.path = names.get(&step.path).unwrap_or(&step.path).clone();
    }
    steps.sort_unstable_by(|left, right| left.path.cmp(&right.path));
    match steps.windows(2).find(|pair| pair[0].path == pair[1].path) {
        Some(pair) => Err(Error::RenamedOntoAnother(pair[0].path.clone())),
        None => Ok(()),
    }
}
