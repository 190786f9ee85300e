//! A draft together with the drafts beneath it, and what they need in order to land.

use std::sync::Arc;

use trunkline_admission::Budget;
use trunkline_model::{
    ChangeId, DraftChange, DraftState, DraftVersion, RepoPath, Seq, VersionNumber,
};
use trunkline_policy::{Evidence, Exemptions, NEEDS_MAX, Policies, TouchedFile, paths_need};
use trunkline_protocol::{Caller, Need, NeedKind, Result};
use trunkline_state::{DraftRecord, PathConflict, StateInfo, touched_since, version_changes};

use super::{read_existing_version, read_record, state_of};
use crate::service::disk_error;
use crate::service::policy_gate::{ReviewedVersion, touched_file};
use crate::state::LiveState;

/// The memory of one change beside its paths: as it was read, as it is judged, and as it lands.
pub(super) const CHANGE_MEMORY_BYTES: usize = 512;

/// One version with its draft's record and its files.
pub(super) struct LoadedVersion {
    pub(super) reviewed: Arc<ReviewedVersion>,
    pub(super) changes: Vec<DraftChange>,
}

impl LoadedVersion {
    pub(super) fn newest(live: &LiveState, budget: &Budget, id: &ChangeId) -> Result<Self> {
        let record = read_record(live, id)?;
        let version = read_existing_version(live, record.newest())?;
        Self::of(live, budget, record, version)
    }

    pub(super) fn of(
        live: &LiveState,
        budget: &Budget,
        record: DraftRecord,
        version: DraftVersion,
    ) -> Result<Self> {
        let changes = read_changes(live, budget, &version)?;
        let file = |it: &DraftChange| TouchedFile {
            approvable_since: it.unchanged_since.unwrap_or(version.number),
            ..touched_file(&it.change)
        };
        let files = changes.iter().map(file).collect();
        Ok(LoadedVersion {
            reviewed: Arc::new(ReviewedVersion { record, version, files }),
            changes,
        })
    }

    /// What the policy requires of this draft alone.
    pub(super) fn needs(&self, policies: &Policies, exemptions: Exemptions) -> Vec<Need> {
        let draft = &*self.reviewed;
        policies
            .govern(&draft.files, exemptions)
            .needs(&draft.record.id, Evidence::Draft(draft.review()))
    }
}

/// Reads a whole file list, and keeps its memory charged for as long as the request lasts.
pub(super) fn read_changes(
    live: &LiveState,
    budget: &Budget,
    version: &DraftVersion,
) -> Result<Vec<DraftChange>> {
    let (mut changes, mut next) = (Vec::new(), Some(RepoPath::root()));
    while let Some(after) = next {
        budget.check_cancelled()?;
        let page = version_changes(live, version, &after).map_err(disk_error)?;
        let bytes = page.items.iter().map(|DraftChange { change, .. }| {
            let paths = change.copied_from.iter().chain([&change.path]);
            CHANGE_MEMORY_BYTES + paths.map(|path| path.as_bytes().len()).sum::<usize>()
        });
        budget.keep(budget.try_reserve(bytes.sum())?);
        changes.extend(page.items);
        next = page.next;
    }
    Ok(changes)
}

/// A version and its parents, oldest first.
pub(crate) fn ancestry(live: &LiveState, top: Option<VersionNumber>) -> Result<Vec<DraftVersion>> {
    let (mut versions, mut next) = (Vec::new(), top);
    while let Some(number) = next {
        let version = read_existing_version(live, number)?;
        next = version.parent;
        versions.push(version);
    }
    versions.reverse();
    Ok(versions)
}

/// The newest version of a draft, on the very versions that it was written on.
pub(super) struct Stack {
    /// The drafts that have not landed, oldest first. The last one is the draft that was asked for.
    pub(super) drafts: Vec<LoadedVersion>,
    /// The number to land on: the stack's base, or the number of its newest landed parent.
    pub(super) base: Seq,
    /// The paths that other lands have touched since the stack was written.
    pub(super) conflicts: Vec<PathConflict>,
    /// What is wrong with the drafts beneath the top.
    pub(super) parent_needs: Vec<Need>,
}

impl Stack {
    pub(super) fn load(
        live: &LiveState,
        budget: &Budget,
        info: &StateInfo,
        top: LoadedVersion,
    ) -> Result<Self> {
        let DraftVersion { draft: top_id, number: top_number, base: written_on, .. } =
            top.reviewed.version.clone();
        let (mut drafts, mut landed, mut parent_needs) = (Vec::new(), Vec::new(), Vec::new());
        for version in ancestry(live, top.reviewed.version.parent)? {
            let record = read_record(live, &version.draft)?;
            let need = |kind, what: String| Need {
                message: format!("{top_number} needs {what}"),
                ..paths_need(kind, &top_id, [].into_iter(), "")
            };
            let parent = version.number;
            if let Some(seq) =
                record.landed_as.filter(|_| record.landed_version == Some(version.number))
            {
                landed.push(seq);
            } else if record.landed_as.is_some() || record.newest() != version.number {
                let what = format!("a rebase, because {parent} beneath it has been replaced");
                parent_needs.push(need(NeedKind::Rebase, what));
            } else if let state @ (DraftState::Abandoned | DraftState::Expired) =
                state_of(&record, &version, info)
            {
                let what = format!("the {state} draft {parent} beneath it to be saved again");
                parent_needs
                    .push(Need { who: record.authors.clone(), ..need(NeedKind::Reopen, what) });
            } else {
                drafts.push(LoadedVersion::of(live, budget, record, version)?);
            }
        }
        drafts.push(top);

        // The landed parents are part of what the stack was written on. If no other land has
        // touched the stack's paths, the stack is just as well written on the newest of them.
        let paths = drafts.iter().flat_map(|draft| draft.changes.iter().map(|it| &it.change.path));
        let mut conflicts = touched_since(live, paths, written_on).map_err(disk_error)?;
        conflicts.retain(|conflict| !landed.contains(&conflict.touched_by));
        let base = landed.into_iter().fold(written_on, Seq::max);
        Ok(Stack { drafts, base, conflicts, parent_needs })
    }

    pub(super) fn top(&self) -> &ReviewedVersion {
        &self.drafts.last().expect("a stack holds the draft that was asked for").reviewed
    }

    /// What the policy requires of the drafts if `submitter` submits them, or else if anyone does.
    pub(super) fn policy_needs(
        &self,
        policies: &Policies,
        submitter: Option<&Caller>,
    ) -> Vec<Need> {
        let exemptions = |draft: &ReviewedVersion| {
            let of = |it: &Caller| draft.exemptions(&it.actor(), it.grant.is_full_admin());
            submitter.map(of).unwrap_or_default()
        };
        let needs_of = |draft: &LoadedVersion| {
            let mut needs = draft.needs(policies, exemptions(&draft.reviewed));
            // Each draft of a stack is approved and checked by itself, often for the same files.
            for need in needs.iter_mut().filter(|_| self.drafts.len() > 1) {
                need.message = format!("in {}, {}", draft.reviewed.version.number, need.message);
            }
            needs
        };
        self.drafts.iter().flat_map(needs_of).take(NEEDS_MAX).collect()
    }

    /// What the stack needs whatever the policy says.
    pub(super) fn other_needs(&self) -> Vec<Need> {
        let paths = self.conflicts.iter().map(|conflict| &conflict.path);
        let what = "a rebase, because of lands after the draft's base";
        let rebase = (!self.conflicts.is_empty())
            .then(|| paths_need(NeedKind::Rebase, &self.top().record.id, paths, what));
        self.parent_needs.iter().cloned().chain(rebase).collect()
    }
}
