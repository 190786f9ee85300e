//! Moving the base to a later number, under the local work.

use trunkline_model::{FileChange, RepoPath, Selection, Seq};
use trunkline_protocol::Freshness;

use crate::files::Files;
use crate::sparse::OuterIgnores;
use crate::steps::Plan;
use crate::{Edit, Landing, Layout, Result, Workspace, edits_between};

/// The outcome of a pull.
#[derive(Debug, Clone)]
pub struct Pulled {
    /// The new base.
    pub seq: Seq,
    /// How many of the working copy's files the trunk had changed.
    pub file_count: usize,
    /// Files that did not merge.
    pub unresolved: Vec<RepoPath>,
}

impl Workspace<'_> {
    /// Moves to the head, merging what has landed into the stack and into the files.
    pub fn pull(&mut self) -> Result<Pulled> {
        self.settle()?;
        self.take_resolutions()?;
        let seq = self.host.head(self.state.origin.base, Freshness::Confirmed)?;
        let file_count = if seq > self.state.origin.base { self.move_base(seq)? } else { 0 };
        Ok(Pulled { seq, file_count, unresolved: self.unresolved()? })
    }

    /// Gives the number of files that differ between the old base and the new.
    pub(crate) fn move_base(&mut self, to: Seq) -> Result<usize> {
        let (from, listed) = (self.state.origin.base, self.listed_base()?);
        let incoming = match &listed {
            Some(base) => base.edits_by(self.selected_changes(to)?),
            None => edits_between(self.host, from, to, &Selection::everything())?,
        };
        let file_count = incoming.len();
        self.state.origin.base = to;
        self.take_in(listed, incoming)?;
        Ok(file_count)
    }

    /// Changes the base by `incoming`, and saves that with the origin as the caller has set it.
    /// `listed` is the old base, if the state lists it.
    pub(crate) fn take_in(&mut self, listed: Option<Files>, incoming: Vec<Edit>) -> Result<()> {
        let changes: Vec<_> = incoming.iter().map(Edit::outcome).collect();
        self.prefetch_for(&incoming)?;
        let steps = if let Landing::Acknowledged(seq) = self.state.landing {
            let steps = self.steps_past_landed_stack(&changes, incoming)?;
            self.state.stack.clear();
            self.state.landing = Landing::Finished(seq);
            steps
        } else {
            self.rebase_stack(&incoming)?;
            self.state.landing = Landing::Idle;
            incoming
        };
        let moves_mount = self.state.origin.layout == Layout::Mount;
        self.state.plan = (moves_mount || !steps.is_empty()).then_some(Plan { steps, moves_mount });
        match listed.filter(|_| !changes.is_empty()) {
            Some(old) => {
                self.state.save_with_base(&self.disk.state_folder(), &old.with(changes))?
            }
            None => self.save()?,
        }
        self.carry_out_plan()?;
        if self.state.stack.is_empty() {
            self.contents.clear();
        }
        Ok(())
    }

    /// The files on disk were written against the tip, so that is what they must move from.
    fn steps_past_landed_stack(
        &self,
        changes: &[FileChange],
        incoming: Vec<Edit>,
    ) -> Result<Vec<Edit>> {
        let landed = self.state.stack_changes();
        let new_base =
            self.base(&landed.iter().map(|it| it.path.clone()).collect())?.with(changes.to_vec());
        let mut steps: std::collections::BTreeMap<_, _> =
            incoming.into_iter().map(|edit| (edit.path.clone(), edit)).collect();
        for FileChange { path, file } in landed {
            steps.insert(path.clone(), Edit { old: file, new: new_base.get(&path), path });
        }
        Ok(steps.into_values().collect())
    }

    /// Fetches what the files will need while a failure still leaves everything as it was.
    fn prefetch_for(&self, incoming: &[Edit]) -> Result<()> {
        let touched = self.touched_in_mount()?;
        let needed = incoming
            .iter()
            .filter(|edit| touched.as_ref().is_none_or(|it| it.overlaps(&edit.path)));
        let is_landed = matches!(self.state.landing, Landing::Acknowledged(_));
        let own =
            Files::of_manifest(if is_landed { self.state.stack_changes() } else { Vec::new() });
        self.contents.prefetch(
            needed.filter_map(|edit| edit.new.filter(|_| own.get(&edit.path) != edit.new)),
        )
    }

    /// What has changed in a checkout's paths. The same request tells whether the ignore rules
    /// above them have.
    fn selected_changes(&self, to: Seq) -> Result<Vec<FileChange>> {
        let (origin, selection) = (&self.state.origin, &self.state.origin.selection);
        let outer = OuterIgnores::new(&self.disk, origin, None);
        let asked = selection.paths().iter().cloned().chain(outer.paths_if_kept()).collect();
        let mut changes = self.host.manifest(to, origin.base, &asked)?;
        if changes.extract_if(.., |change| !selection.covers(&change.path)).count() > 0 {
            outer.forget();
        }
        Ok(changes)
    }
}
