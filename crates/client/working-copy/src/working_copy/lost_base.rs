//! Moves a checkout to a trunk that lacks its base, as after a loss of data or an older backup.
//!
//! The trunk cannot say how its head differs from a land that it does not have. But a checkout lists
//! its base's files, so it can work that out, and the rest is an ordinary pull.

use std::collections::BTreeSet;

use trunkline_model::{FileChange, Mode, RepoPath, Selection, Seq, TrunkId};
use trunkline_protocol::Freshness;

use super::{PullOutcome, WorkingCopy};
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList};
use crate::state::{LandStatus, Origin};

/// The name of the folder of displaced files that holds the lost base's versions.
const LOST_BASE: &str = "lost-base";

impl WorkingCopy<'_> {
    /// Makes this checkout one of `trunk`, and replays its work on the head. This pull cannot be aborted.
    ///
    /// The base's versions may be the last copies of lost lands. So each one that the pull replaces
    /// is first copied to the `displaced` folder.
    pub fn pull_from_lost_base(&mut self, trunk: TrunkId) -> Result<PullOutcome> {
        let lost_seq = self.state.origin.base;
        let is_movable = self.state.before_pull.is_none() && self.state.origin.draft.is_none();
        let Some(old_base) = self.listed_base()?.filter(|_| is_movable) else {
            return Err(Error::BaseNotOnTrunk(lost_seq, self.displaced()));
        };
        let seq = self.host.head(Seq::ZERO, Freshness::Confirmed)?;
        let manifest = self.host.manifest(seq, Seq::ZERO, &self.state.origin.selection)?;
        let new_base = FileList::of_manifest(manifest.items);
        let files =
            [&old_base, &new_base].into_iter().flat_map(|base| base.under(&RepoPath::root()));
        let mut paths = BTreeSet::from_iter(files.map(|(path, _)| path.clone()));
        paths.retain(|path| old_base.get(path) != new_base.get(path));

        let edited = self.edits(&Selection::everything())?.into_iter().map(|edit| edit.path);
        let committed = self.state.stack_changes().into_iter().map(|change| change.path);
        let worked_on = BTreeSet::from_iter(committed.chain(edited));
        self.keep_lost_versions(paths.difference(&worked_on), &old_base)?;
        self.forget_lost_ancestors(paths.intersection(&worked_on), &old_base)?;

        // A land on top of the lost base is lost too, so its commits have yet to land.
        (self.state.land_status, self.state.land_conditions) = (LandStatus::Idle, None);
        for (id, record) in self.state.drafts.iter_mut().flatten() {
            record.forget_lost_versions(self.host.draft(id)?.as_ref(), seq);
        }
        // The number says that no land lies between the two bases, so no history is asked for. The id
        // stays the lost one, so that no abort can put the old commits on this base without a merge.
        let from = Origin { trunk, base: seq, ..self.state.origin.clone() };
        self.state.origin = Origin { base_id: manifest.at_id, ..from.clone() };
        let file_count = paths.len();
        let changes = paths.into_iter().map(|path| FileChange { file: new_base.get(&path), path });
        self.change_base(from, changes.collect(), None)?;
        self.forget_files_that_stayed_unignored()?;
        let unresolved = self.conflicts_just_met()?;
        Ok(PullOutcome { seq, file_count, unresolved, ..PullOutcome::default() })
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
            new.map_or(Ok(()), |file| self.copy_displaced(LOST_BASE, &path, file))?;
        }
        Ok(())
    }

    /// Without its ancestor a file counts as added on both sides, which the user must resolve.
    fn forget_lost_ancestors<'p>(
        &mut self,
        paths: impl Iterator<Item = &'p RepoPath>,
        base: &FileList,
    ) -> Result<()> {
        let mut lost = Vec::new();
        for path in paths {
            match self.contents.prefetch(base.get(path)) {
                Err(Error::Trunk(_)) => lost.push(FileChange { path: path.clone(), file: None }),
                fetched => fetched?,
            }
        }
        self.state.save_changing_base(&self.disk.state_folder(), lost)
    }
}
