//! The state of release 0.1.0, which had no operation log, and its conversion.
//!
//! A new checkout still begins with this state, which is cheap to write. The conversion happens in
//! memory, and is stored when a command first changes something.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use trunkline_model::{
    Change, ChangeId, ChangesetId, ContentId, FileChange, FileEntry, RepoPath, Seq,
};
use trunkline_protocol::NewChangeset;

use super::base::BaseFiles;
use super::operation_log::{Command, DiskMove, Head, MountMove, Operation, SentLand, View};
use super::{LandConditions, LandStatus, Origin, SavedDraft};
use crate::files::{FileEdit, Rename};
use crate::work::{Commit, ConflictCause, Edit, Layer, Work, layer_of_changes};

#[derive(Debug, Clone, Encode, Decode)]
pub(super) struct StoredState {
    #[n(0)]
    pub(super) origin: Origin,
    /// The base's files, in a checkout. A mount lists none.
    #[n(1)]
    pub(super) base: BaseFiles,
    /// The local commits, oldest first. Their contents are stored locally, or have landed before.
    #[n(2)]
    pub(super) stack: Vec<NewChangeset>,
    #[n(3)]
    pub(super) land_status: LandStatus,
    /// What must still be done to the working files to bring them in line with this state.
    #[n(4)]
    pub(super) plan: Option<Plan>,
    #[n(5)]
    pub(super) conflicts: Vec<Conflict>,
    /// Files that count as changes even if a rule ignores them. A merge, a backout or a dropped
    /// commit can leave a tracked file out of the tip, and a rule must not hide the file then.
    #[n(6)]
    pub(super) force_tracked: BTreeSet<RepoPath>,
    /// Contents that may be committed although they hold conflict markers.
    #[n(7)]
    pub(super) allowed_markers: Vec<ContentId>,
    /// New files that counted as changes when a pull brought other ignore rules.
    #[n(8)]
    pub(super) newly_ignored: BTreeSet<RepoPath>,
    /// Set from the start of a pull until its last conflict has been resolved.
    #[n(9)]
    pub(super) before_pull: Option<BeforePull>,
    /// Set while a pull is stopped at the newest commit of `stack`.
    #[n(10)]
    pub(super) rebase: Option<Rebase>,
    /// The commits of the stack that have been sent as drafts. It is `None` rather than empty.
    #[n(11)]
    pub(super) drafts: Option<BTreeMap<ChangeId, SavedDraft>>,
    /// Set only while a land with conditions is unanswered, so that it is sent again with them.
    #[n(12)]
    pub(super) land_conditions: Option<LandConditions>,
    /// Files that stay hidden although a command has removed the rule that ignored them. While that
    /// command is under way, this also holds folders. It is `None` rather than empty.
    #[n(13)]
    pub(super) formerly_ignored: Option<BTreeSet<RepoPath>>,
    /// Set while a land is unanswered, so that a refusal of its next copy also holds for the first.
    #[n(20)]
    pub(super) land_retry_id: Option<trunkline_model::RetryId>,
    /// Set while a mount shows a new trunk's head, and its work has yet to be replayed from this land.
    #[n(21)]
    pub(super) lost_base_id: Option<ChangesetId>,
}

/// Changes to the working files that are recorded before they are made.
#[derive(Debug, Clone, Default, Encode, Decode)]
pub(super) struct Plan {
    /// What each file is expected to hold, and what it should hold, in path order.
    #[n(0)]
    pub(super) steps: Vec<FileEdit>,
    /// Comes before the steps.
    #[n(1)]
    pub(super) mount_move: Option<MountMove>,
    /// Where the steps' new files come from, for conflict markers.
    #[n(2)]
    pub(super) label: String,
    /// Files and folders that return from their second path to their first, after the steps.
    #[n(3)]
    pub(super) move_back: Vec<Rename>,
    /// Set if the steps have slots (see `staging`). Older versions saved plans without them.
    #[n(4)]
    pub(super) is_staged: Option<bool>,
    /// Set if the steps take the waiting commits and the uncommitted edits out of the working files,
    /// because a pull has stopped at an earlier commit.
    #[n(5)]
    pub(super) sets_work_aside: Option<bool>,
    /// The number of the folder in `reverted` that gets the files which the steps replace.
    #[n(6)]
    pub(super) revert_number: Option<u64>,
}

/// A merge that the user must finish.
#[derive(Debug, Clone, Encode, Decode)]
pub(super) struct Conflict {
    #[n(0)]
    pub(super) path: RepoPath,
    /// The local commit that the resolution belongs in.
    #[n(1)]
    pub(super) commit: Option<ChangeId>,
    #[n(2)]
    pub(super) open_while: OpenWhile,
    /// The file that the merge left at the path.
    #[n(3)]
    pub(super) merged_file: Option<FileEntry>,
}

/// The condition under which a conflict counts as unresolved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(super) enum OpenWhile {
    #[n(0)]
    HasMarkers,
    /// The path still holds this file.
    #[n(1)]
    Unchanged(#[n(0)] Option<FileEntry>),
    /// Something is still at the path, to which it was moved out of the trunk's way.
    #[n(2)]
    Exists,
    /// The conflict is resolved, whatever the file holds.
    #[n(3)]
    Never,
    /// The conflict has no markers, and the user may not know of it. So it is open, whatever the
    /// file holds. It becomes `Unchanged` once a command has reported it.
    #[n(4)]
    Unreported,
}

/// What `pull --abort` goes back to.
#[derive(Debug, Clone, Encode, Decode)]
pub(super) struct BeforePull {
    #[n(0)]
    pub(super) origin: Origin,
    #[n(1)]
    pub(super) stack: Vec<NewChangeset>,
    #[n(2)]
    pub(super) force_tracked: BTreeSet<RepoPath>,
    /// The uncommitted files that the pull or its resolutions may replace. Their contents are stored.
    #[n(3)]
    pub(super) uncommitted: Vec<FileChange>,
    /// What was found in the way of the trunk's files, and where it was moved.
    #[n(4)]
    pub(super) moved_aside: Vec<Rename>,
    #[n(5)]
    pub(super) drafts: Option<BTreeMap<ChangeId, SavedDraft>>,
    #[n(6)]
    pub(super) formerly_ignored: Option<BTreeSet<RepoPath>>,
}

/// A rebase that is under way. The `rebase` module explains its two trees.
#[derive(Debug, Clone, Encode, Decode)]
pub(super) struct Rebase {
    /// The base that the commits were written against.
    #[n(0)]
    pub(super) old_base: Seq,
    /// Holds every path of the local work, and the trunk's changes at, above or beneath those paths.
    #[n(1)]
    pub(super) paths: BTreeMap<RepoPath, RebasedPath>,
    /// The commits that have yet to be replayed, oldest first, as they were written.
    #[n(2)]
    pub(super) waiting: Vec<NewChangeset>,
    /// Uncommitted edits that were taken out of the working files when the rebase stopped.
    #[n(3)]
    pub(super) set_aside: Vec<Change>,
    /// How the trunk has changed files since it got them from a land that a waiting commit may still
    /// repeat. It is `None` rather than empty.
    #[n(4)]
    pub(super) since_lands: Option<Vec<(ChangeId, FileEdit)>>,
    /// The new files that stayed uncommitted when the previous stop was resolved. It is `None` rather
    /// than empty.
    #[n(5)]
    pub(super) older_files: Option<Vec<FileChange>>,
    /// Set if the commits move onto newer versions of the drafts beneath them, and not onto lands.
    #[n(6)]
    pub(super) is_restack: Option<bool>,
}

#[derive(Debug, Clone, Default, Encode, Decode)]
pub(super) struct RebasedPath {
    #[n(0)]
    pub(super) original: Option<FileEntry>,
    #[n(1)]
    pub(super) rebased: Option<FileEntry>,
    /// Where the original tree's file is in the rebased tree, if it is at another path.
    #[n(2)]
    pub(super) moved_to: Option<RepoPath>,
    /// The trunk's path for this file, if a local commit has renamed the file.
    #[n(3)]
    pub(super) trunk_path: Option<RepoPath>,
}

impl StoredState {
    pub(super) fn new(origin: Origin, base: BaseFiles) -> Self {
        StoredState {
            origin,
            base,
            stack: Vec::new(),
            land_status: LandStatus::Idle,
            plan: None,
            conflicts: Vec::new(),
            force_tracked: BTreeSet::new(),
            allowed_markers: Vec::new(),
            newly_ignored: BTreeSet::new(),
            before_pull: None,
            rebase: None,
            drafts: None,
            land_conditions: None,
            land_retry_id: None,
            lost_base_id: None,
            formerly_ignored: None,
        }
    }

    /// The head, and the operation that leads to this state. An unfinished pull can be undone.
    pub(super) fn convert(self) -> (Head, Command, Operation) {
        let mut after = view_of(&self.origin, &self.stack, &self.force_tracked);
        let mut reported = BTreeMap::new();
        let mut uncommitted = Layer::new();
        // The view must show what the plan writes.
        for FileEdit { path, new, .. } in self.plan.iter().flat_map(|plan| &plan.steps) {
            after.work.edits.insert(path.clone(), Edit::between(None, *new));
        }
        for Conflict { path, commit, open_while, merged_file } in &self.conflicts {
            let cause = match open_while {
                OpenWhile::HasMarkers | OpenWhile::Never => ConflictCause::Markers,
                OpenWhile::Exists => ConflictCause::MovedAside,
                OpenWhile::Unreported => ConflictCause::Unconfirmed,
                OpenWhile::Unchanged(file) => {
                    reported.insert(path.clone(), *file);
                    ConflictCause::Unconfirmed
                }
            };
            let mut stack = after.work.stack.iter_mut();
            let owner = stack.find(|candidate| Some(&candidate.change_id) == commit.as_ref());
            let layer = owner.map_or(&mut uncommitted, |owner| &mut owner.edits);
            let new = after.work.edits.remove(path).map_or(*merged_file, |planned| planned.new);
            let edit = layer.remove(path).unwrap_or_default();
            layer.insert(path.clone(), Edit { new, ..edit }.disputed(cause));
        }
        after.work.held.push(uncommitted);
        if let Some(rebase) = self.rebase {
            rebase.add_waiting_work(&mut after.work);
        }

        let asides =
            Vec::from_iter(self.before_pull.iter().flat_map(|before| before.moved_aside.clone()));
        let (command, before) = match self.before_pull {
            None => (Command::Start, after.clone()),
            Some(BeforePull { origin, stack, force_tracked, uncommitted, .. }) => {
                let mut before = view_of(&origin, &stack, &force_tracked);
                let edit = |FileChange { path, file }| (path, Edit::between(None, file));
                before.work.edits = uncommitted.into_iter().map(edit).collect();
                after.pull_start = (!after.work.is_settled()).then_some((1, origin.base));
                (Command::Pull, before)
            }
        };
        let is_landing =
            matches!(self.land_status, LandStatus::Unanswered | LandStatus::Acknowledged(_));
        let sent = is_landing.then(|| SentLand {
            is_withdrawn: None,
            base: self.origin.base,
            base_id: self.origin.base_id,
            stack: self.stack.into_iter().filter(|commit| !commit.changes.is_empty()).collect(),
            conditions: self.land_conditions.unwrap_or_default(),
            retry_id: self.land_retry_id,
            operation: 1,
        });
        let pending = self.plan.map(|Plan { mut steps, mount_move, move_back, .. }| {
            let pinned = steps.iter().map(|step| step.path.clone()).collect();
            steps.retain(|step| step.old != step.new);
            DiskMove { steps, mount_move, pinned, move_back, ..DiskMove::default() }
        });
        let head = Head {
            origin: self.origin,
            base: self.base,
            log: Vec::new(),
            pending,
            formerly_ignored: self.formerly_ignored.unwrap_or_default(),
            newly_ignored: self.newly_ignored,
            land_status: self.land_status,
            sent,
            drafts: self.drafts.unwrap_or_default(),
            allowed_markers: self.allowed_markers,
            reported,
            has_lost_base: self.lost_base_id.is_some(),
            substitute_base: None,
            retired_vanished_files: None,
            possibly_new: None,
        };
        (
            head,
            command,
            Operation {
                before,
                after,
                base_edits: None,
                asides,
                replaced_drafts: None,
                equal_ignored: None,
                retired_dismissals: None,
            },
        )
    }
}

fn view_of(origin: &Origin, stack: &[NewChangeset], tracked: &BTreeSet<RepoPath>) -> View {
    View {
        origin: origin.clone(),
        work: Work { stack: stack.iter().map(Commit::of_changeset).collect(), ..Work::default() },
        shelves: BTreeMap::new(),
        tracked: tracked.clone(),
        pull_start: None,
        lacks_old_files: true,
    }
}

impl Rebase {
    /// Adds the commits and the edits that the stopped pull has yet to replay, as waiting edits.
    fn add_waiting_work(mut self, work: &mut Work) {
        let mut as_waiting = |changes: &[Change]| {
            let name_now = |path: &RepoPath| {
                let moved_to = self.paths.get(path).and_then(|state| state.moved_to.clone());
                let is_free = |name: &RepoPath| changes.iter().all(|change| change.path != *name);
                moved_to.filter(is_free).unwrap_or_else(|| path.clone())
            };
            let mut layer = Layer::new();
            for (path, edit) in layer_of_changes(changes) {
                let old = self.paths.get(&path).and_then(|state| state.original);
                let copied_from = edit.copied_from.as_ref().map(name_now);
                layer.insert(name_now(&path), Edit { old, copied_from, is_waiting: true, ..edit });
            }
            for Change { path, file, .. } in changes {
                let state = self.paths.entry(path.clone()).or_default();
                state.original = *file;
                state.moved_to.take_if(|_| file.is_none());
            }
            layer
        };
        for commit in &self.waiting {
            let edits = as_waiting(&commit.changes);
            work.stack.push(Commit { edits, ..Commit::of_changeset(commit) });
        }
        work.held.push(as_waiting(&self.set_aside));
    }
}
