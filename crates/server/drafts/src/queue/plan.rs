//! Works out the tree that the trunk will have once an entry has landed.
//!
//! Each entry records its own merged files. So an entry merges only its own files, however long the
//! chain ahead of it is, and a new leader has nothing to work out again.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use trunkline_model::{
    Candidate, CandidateNumber, Change, Changes, DraftChange, FileEntry, RepoPath, Selection,
    TreeSource, codec,
};
use trunkline_protocol::{Error, ErrorCode, NewChangeset, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{EntryPlan, QueueEntry, Tables, disk_error, find_change};

use super::stack::QueuedStack;
use crate::Host;
use crate::base_tree::{find_all, with_changes};
use crate::line::Place;
use crate::merge::{MergedStack, merge_stack};
use crate::queue_limits::MERGED_LIST_BYTES_MAX;
use crate::records::{ancestry, keeps_changing, read_changes, read_existing_version, read_record};
use crate::renewal::keep_versions;

/// An entry's stack, merged onto the head and the entries ahead.
pub(super) struct Planned {
    pub(super) merged: MergedStack,
    pub(super) plan: EntryPlan,
    /// Describes the merged tree. It has no number yet.
    pub(super) candidate: Candidate,
}

pub(super) enum Planning {
    Done(Box<Planned>),
    /// The plan of the entry at this place does not fit the head any more.
    StaleAhead(Place),
    /// The stack cannot be merged with the entries at these places, for this reason.
    Blocked(Vec<Place>, String),
    /// A file needs a new approval once it is merged with the head.
    NeedsApproval,
}

/// The net change of each path.
type NetChanges = BTreeMap<RepoPath, DraftChange>;

/// Fails with `conflict` if the stack conflicts with the head.
pub(super) async fn plan(
    host: &dyn Host,
    context: &RequestContext,
    queued: &QueuedStack,
    chain: Vec<Arc<QueueEntry>>,
) -> Result<Planning> {
    let (budget, base) = (&context.budget, queued.head);
    let head = host.trunk_view(budget, base).await?;
    let chain = read_chain(host, context, base, chain).await?;

    let edits = Vec::from_iter(
        chain.iter().flat_map(|(entry, changes)| changes.values().map(move |edit| (entry, edit))),
    );
    let paths = Vec::from_iter(edits.iter().map(|(_, edit)| edit.change.path.clone()));
    let at_head = find_all(host, budget, &paths, |trees, path| head.file(trees, path)).await?;
    let mut files = BTreeMap::<&RepoPath, Option<FileEntry>>::new();
    for ((entry, DraftChange { change, before, .. }), at_head) in edits.iter().zip(at_head) {
        if files.insert(&change.path, change.file).unwrap_or(at_head) != *before {
            return Ok(Planning::StaleAhead(entry.place));
        }
    }
    let ahead = with_changes(&head, edits.iter().map(|(_, edit)| &edit.change));

    // Two stacks can share their lower drafts, which then land with the earlier entry.
    let drafts_ahead = Vec::from_iter(chain.iter().flat_map(|(entry, _)| &entry.plan.drafts));
    let ids_ahead = HashSet::<_>::from_iter(drafts_ahead.iter().map(|(id, _)| id));
    let drafts = queued.stack.drafts.iter();
    let own = Vec::from_iter(drafts.filter(|draft| !ids_ahead.contains(&draft.reviewed.record.id)));
    let blocked = |paths: &[RepoPath], problem: &str| {
        let selection = Selection::from(paths.to_vec());
        let writers =
            chain.iter().filter(|(_, edits)| edits.keys().any(|path| selection.overlaps(path)));
        let places = Vec::from_iter(writers.map(|(entry, _)| entry.place));
        let reason = || format!("{:?} {problem}", paths[0].to_string());
        (!places.is_empty()).then(|| Planning::Blocked(places, reason()))
    };
    let merged = match merge_stack(host, context, &ahead, &own).await {
        Err(error) if error.code == ErrorCode::Conflict => {
            let problem = "conflicts with an entry ahead, and the draft is ejected if that lands";
            return blocked(&error.paths, problem).ok_or(error);
        }
        merged => merged?,
    };
    if !merged.unapproved_paths.is_empty() {
        let problem = "is also changed by an entry ahead, and needs a new approval once that has \
                       landed, because no policy lists it under `merge`";
        return Ok(blocked(&merged.unapproved_paths, problem).unwrap_or(Planning::NeedsApproval));
    }

    let net_change = |trees: &dyn TreeSource, path: &RepoPath| {
        let file = merged.tree.file(trees, path)?;
        let change = Change { path: path.clone(), file, copied_from: None };
        Ok(DraftChange::new(change, ahead.file(trees, path)?))
    };
    let merged_paths = Vec::from_iter(merged.merged_paths.iter().cloned());
    let versions = Vec::from_iter(own.iter().map(|draft| &draft.reviewed.version));
    let plan = EntryPlan {
        merged: find_all(host, budget, &merged_paths, net_change).await?,
        drafts: versions.iter().map(|version| (version.draft.clone(), version.number)).collect(),
        change_count: versions.iter().map(|version| version.change_count).sum(),
    };
    if codec::encoded_len(&plan.merged) > MERGED_LIST_BYTES_MAX {
        return Err(Error::too_large(
            "the queue would have to merge too many files; rebase the draft, then submit it again",
        ));
    }

    // A merged file lies over all versions, so it must give way to a later entry's plain write.
    let mut last_merged = BTreeMap::<&RepoPath, &Change>::new();
    for (entry, changes) in &chain {
        last_merged.retain(|path, _| !changes.contains_key(path));
        last_merged.extend(entry.plan.merged.iter().map(|edit| (&edit.change.path, &edit.change)));
    }
    last_merged.retain(|path, _| !own.iter().any(|draft| draft.touches(path)));
    last_merged.extend(plan.merged.iter().map(|edit| (&edit.change.path, &edit.change)));
    let candidate = Candidate {
        number: CandidateNumber::default(),
        base,
        versions: drafts_ahead.into_iter().chain(&plan.drafts).map(|(_, number)| *number).collect(),
        merged: last_merged.into_values().cloned().collect(),
        top: queued.stack.top().version.number,
        week: host.info().week(),
    };
    Ok(Planning::Done(Box::new(Planned { merged, plan, candidate })))
}

/// Those of the entries that had not landed at `head`, each with its planned changes.
async fn read_chain(
    host: &dyn Host,
    context: &RequestContext,
    head: trunkline_model::Seq,
    chain: Vec<Arc<QueueEntry>>,
) -> Result<Vec<(Arc<QueueEntry>, NetChanges)>> {
    if chain.is_empty() {
        return Ok(Vec::new());
    }
    let budget = context.budget.clone();
    let read = move |_: &dyn Host, live: &dyn Tables| {
        let mut unlanded = Vec::new();
        for entry in chain {
            if find_change(live, None, &entry.id)
                .map_err(disk_error)?
                .is_some_and(|seq| seq <= head)
            {
                continue;
            }
            let mut net = NetChanges::new();
            for (_, number) in &entry.plan.drafts {
                for edit in read_changes(live, &budget, &read_existing_version(live, *number)?)? {
                    let file = edit.change.file;
                    net.entry(edit.change.path.clone()).or_insert(edit).change.file = file;
                }
            }
            net.extend(
                entry.plan.merged.iter().map(|edit| (edit.change.path.clone(), edit.clone())),
            );
            unlanded.push((entry, net));
        }
        Ok(unlanded)
    };
    host.compute(&context.budget, read).await
}

impl Planned {
    /// Lets all that the candidate contains live as long as the candidate, which is five weeks from now.
    pub(super) async fn keep_parts(&self, host: &dyn Host, context: &RequestContext) -> Result<()> {
        let Candidate { versions, mut merged, week, .. } = self.candidate.clone();
        let read = move |host: &dyn Host, live: &dyn Tables| {
            // A version can be read only as long as its parents can, even if those are no parts.
            let mut parts = BTreeMap::new();
            for number in versions {
                for version in ancestry(live, Some(number))? {
                    let can_be_kept = !host.info().has_expired(version.week)
                        && read_record(live, &version.draft)?.landed_as.is_none();
                    if version.number == number || can_be_kept {
                        parts.insert(version.number, version);
                    }
                }
            }
            Ok(Vec::from_iter(parts.into_values()))
        };
        match keep_versions(host, context, host.compute(&context.budget, read).await?, week).await {
            // An entry ahead has just landed, so the next plan will not contain it.
            Err(error) if error.code == ErrorCode::Stale => return Err(keeps_changing()),
            outcome => outcome?,
        }
        // An entry ahead may have staged its merged files in an earlier week. If one of those has
        // been purged since, that ends only the submit of that entry.
        let revocations = host.logged_revocations();
        merged.retain(|change| !revocations.1.covers_file(change.file));
        let Some(top) = self.merged.changesets.last().filter(|_| !merged.is_empty()) else {
            return Ok(());
        };
        let changeset = NewChangeset { changes: Changes::new(merged)?, ..top.clone() };
        host.stage(context, &[changeset], Vec::new()).await.map(drop)
    }

    /// Stores the contents of the merged files, which candidates and later entries will read.
    pub(super) async fn stage(&self, host: &dyn Host, context: &RequestContext) -> Result<()> {
        let MergedStack { changesets, merged_paths, objects, .. } = &self.merged;
        if objects.is_empty() {
            return Ok(());
        }
        let only_merged = |changeset: &NewChangeset| {
            let merged =
                changeset.changes.iter().filter(|change| merged_paths.contains(&change.path));
            let writes =
                merged.filter_map(|change| Some(Change::write(change.path.clone(), change.file?)));
            Ok(NewChangeset { changes: Changes::new(writes.collect())?, ..changeset.clone() })
        };
        let stack = changesets.iter().map(only_merged).collect::<Result<Vec<_>>>()?;
        crate::refused_content::refuse(host, context, &stack, objects).await?;
        host.stage(context, &stack, objects.clone()).await.map(drop)
    }
}
