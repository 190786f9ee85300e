//! Moves a working copy to a trunk that lacks its base, as after a loss of data or an older backup.
//!
//! The trunk cannot say how its head differs from a land that it does not have. But a checkout lists
//! its base's files, so it can work that out, and the rest is an ordinary pull.
//!
//! A mount lists nothing, and cannot even be served without a base. So it first moves to the head,
//! which gives it the right version of every file without local work. Its work is then replayed. The
//! ancestors of committed files were recorded. Any other file conflicts if the trunk's differs.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{
    ChangesetId, FileChange, FileEntry, Mode, RepoPath, Selection, Seq, TrunkId,
};
use trunkline_protocol::Freshness;

use super::{PullOutcome, WorkingCopy};
use crate::disk::Disk;
use crate::error::{Error, Result};
use crate::files::{FileEdit, FileList};
use crate::host::WorkingCopyHost;
use crate::state::file::{encode, read_cache};
use crate::state::{LandStatus, Layout, Origin, State};

/// The name of the folder of displaced files that holds the lost base's versions.
const LOST_BASE: &str = "lost-base";
/// Holds the id of a mount's base, and its [`Ancestors`].
const ANCESTORS_FILE: &str = "ancestors";

/// The base's file, or its absence, at each of some paths.
type Ancestors = BTreeMap<RepoPath, Option<FileEntry>>;

impl State {
    /// Finishing or aborting a pull needs the old base, and a draft's files exist only on that base.
    pub(super) fn can_leave_lost_base(&self) -> bool {
        self.before_pull.is_none() && self.plan.is_none() && self.origin.draft.is_none()
    }

    /// A land on top of the lost base is lost too, so its commits have yet to land.
    fn forget_what_was_lost(&mut self, host: &dyn WorkingCopyHost, head: Seq) -> Result<()> {
        (self.land_status, self.land_conditions) = (LandStatus::Idle, None);
        for (id, record) in self.drafts.iter_mut().flatten() {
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
    let base = host.head(Seq::ZERO, Freshness::Confirmed)?;
    let base_id = host.manifest(base, Seq::ZERO, &Vec::new().into())?.at_id;
    state.forget_what_was_lost(host, base)?;
    state.lost_base_id = Some(state.origin.base_id);
    state.origin = Origin { trunk, base, base_id, ..state.origin.clone() };
    state.save(&disk.state_folder())
}

impl WorkingCopy<'_> {
    /// Finishes what [`move_mount_to_head`] has begun, if it has. Until then the local work would
    /// overwrite the trunk's files unseen, so this comes before anything else.
    pub(super) fn replay_mount_from_lost_base(&mut self) -> Result<()> {
        let Some(base_id) = self.state.lost_base_id.take() else { return Ok(()) };
        let edits = self.edits(&Selection::everything())?;
        let committed = self.state.stack.iter().flat_map(|commit| commit.changes.iter());
        let work = committed.map(|change| (&change.path, change.file));
        let mut first_versions = BTreeMap::new();
        for (path, file) in work.chain(edits.iter().map(|edit| (&edit.path, edit.new))) {
            first_versions.entry(path.clone()).or_insert(file);
        }
        let head = self.base(&first_versions.keys().cloned().collect())?;
        let mut recorded = self.recorded_ancestors(base_id);
        // An empty ancestor merges with nothing, but lets a deletion count as a change.
        let (empty, mut ancestors) = (self.merger().store(b"", Mode::File)?, Vec::new());
        for (path, first) in &first_versions {
            let theirs = head.get(path);
            let is_usable = |old: &_| *old == theirs || self.contents.prefetch(*old).is_ok();
            let unknown = theirs.and(first.is_none().then_some(empty));
            let file = recorded.remove(path).filter(is_usable).unwrap_or(unknown);
            ancestors.push(FileChange { path: path.clone(), file });
        }
        let ancestors = FileList::of_manifest(ancestors);
        let changes = differences(&ancestors, &head).into_iter();
        let changes = changes.map(|path| FileChange { file: head.get(&path), path });
        let (from, changes) = (Origin { base_id, ..self.state.origin.clone() }, changes.collect());
        self.change_base_from(from, Some(ancestors), changes, None)
    }

    /// Records what a mount's base has at some paths of its commits, for the case that the base is
    /// lost. Without the record there are only more conflicts, so it is not synced.
    pub(super) fn record_ancestors(&self, files: impl Iterator<Item = FileChange>) {
        if self.state.origin.layout == Layout::Mount {
            let base_id = self.state.origin.base_id;
            let mut ancestors = self.recorded_ancestors(base_id);
            ancestors.extend(files.map(|change| (change.path, change.file)));
            let path = self.disk.state_folder().join(ANCESTORS_FILE);
            let _ = std::fs::write(path, encode(&(base_id, ancestors)));
        }
    }

    /// Records the ancestors of all commits, after a mount's base has moved.
    pub(super) fn record_ancestors_of_stack(&self) {
        if self.state.origin.layout == Layout::Mount && !self.state.stack.is_empty() {
            let changes = self.state.stack_changes();
            let paths = BTreeSet::from_iter(changes.into_iter().map(|change| change.path));
            if let Ok(base) = self.base_at(&paths) {
                let with_file = |path| FileChange { file: base.get(&path), path };
                self.record_ancestors(paths.into_iter().map(with_file));
            }
        }
    }

    fn recorded_ancestors(&self, base_id: ChangesetId) -> Ancestors {
        match read_cache::<(ChangesetId, Ancestors)>(&self.disk.state_folder().join(ANCESTORS_FILE))
        {
            Some((id, ancestors)) if id == base_id => ancestors,
            _ => Ancestors::new(),
        }
    }

    /// Makes this checkout one of `trunk`, and replays its work on the head. This pull cannot be aborted.
    ///
    /// The base's versions may be the last copies of lost lands. So each one that the pull replaces
    /// is first copied to the `displaced` folder.
    pub fn pull_from_lost_base(&mut self, trunk: TrunkId) -> Result<PullOutcome> {
        let lost_seq = self.state.origin.base;
        let is_movable = self.state.can_leave_lost_base();
        let Some(old_base) = self.listed_base()?.filter(|_| is_movable) else {
            return Err(Error::BaseNotOnTrunk(lost_seq, self.displaced()));
        };
        let seq = self.host.head(Seq::ZERO, Freshness::Confirmed)?;
        let manifest = self.host.manifest(seq, Seq::ZERO, &self.state.origin.selection)?;
        let new_base = FileList::of_manifest(manifest.items);
        let paths = differences(&old_base, &new_base);

        let edited = self.edits(&Selection::everything())?.into_iter().map(|edit| edit.path);
        let committed = self.state.stack_changes().into_iter().map(|change| change.path);
        let worked_on = BTreeSet::from_iter(committed.chain(edited));
        self.keep_lost_versions(paths.difference(&worked_on), &old_base)?;
        self.forget_lost_ancestors(paths.intersection(&worked_on), &old_base)?;
        self.store_moved_files()?;

        self.state.forget_what_was_lost(self.host, seq)?;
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

/// The paths at which two lists differ.
fn differences(old: &FileList, new: &FileList) -> BTreeSet<RepoPath> {
    let files = [old, new].into_iter().flat_map(|list| list.under(&RepoPath::root()));
    let paths = files.map(|(path, _)| path).filter(|path| old.get(path) != new.get(path));
    paths.cloned().collect()
}
