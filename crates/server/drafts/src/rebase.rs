//! Rebases a stack of drafts onto the head: it [merges](crate::merge) them, and saves the results.

use std::collections::BTreeSet;

use trunkline_admission::Budget;
use trunkline_model::{ChangeId, DraftChange, DraftVersion, RepoPath, RetryId, Seq};
use trunkline_protocol::{Error, ErrorCode, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{DraftRecord, StateInfo, Tables, Tip, disk_error, refusal_error};

use crate::Host;
use crate::cancel::refuse_to_end_submits;
use crate::lineage::{EditCache, Lineage};
use crate::merge::{MergedStack, merge_stack};
use crate::policy_gate::read_edits;
use crate::queue::refuse_save_of_queued_draft;
use crate::records::{
    ATTEMPTS_MAX, STACK_DRAFTS_MAX, ancestry, keeps_changing, read_changes, read_existing_version,
    read_record, require_open,
};
use crate::save::{Origin, Unsaved};
use crate::stack::{LoadedVersion, has_any_landed};

/// If the queue rebases, `for_submit` is the retry id of the draft's waiting submit, which goes on waiting.
pub(crate) async fn rebase(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    for_submit: Option<RetryId>,
) -> Result<()> {
    for _ in 0..ATTEMPTS_MAX {
        if try_rebase(host, context, id, retry_id, for_submit).await? {
            return Ok(());
        }
        host.confirm().await?;
    }
    Err(keeps_changing())
}

/// Rebases a stack in the name of its waiting submit, which goes on waiting.
pub(crate) async fn rebase_for_submit(
    host: &dyn Host,
    context: &RequestContext,
    top: &DraftRecord,
    head: Seq,
) -> Result<()> {
    let Some(submit) = &top.waiting else { return Ok(()) };
    let retry_id = submit.retry_id.step(format!("rebase {} {head}", top.revision));
    Box::pin(rebase(host, context, &top.id, retry_id, Some(submit.retry_id))).await
}

/// Returns false if one of the drafts got another version meanwhile, or landed.
async fn try_rebase(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    for_submit: Option<RetryId>,
) -> Result<bool> {
    let kept_submit = for_submit.map(|submit| (id.clone(), submit));
    let (budget, id, own_context) = (&context.budget, id.clone(), context.clone());
    let load = move |host: &dyn Host, live: &dyn Tables| {
        let drafts = newest_of_stack(host, live, &own_context, &id)?;
        // The head is read last, so that it includes every parent that was found to have landed.
        let info = StateInfo::read(live).map_err(disk_error)?;
        let tip = Tip::above(live, &info, drafts[0].reviewed.version.base).map_err(disk_error)?;
        let head = tip.map_err(refusal_error)?.head;
        // A parent that has landed in between would be merged with its own land.
        if has_any_landed(live, &drafts)? {
            return Ok(None);
        }
        let amended = amended_beneath(live, &own_context.budget, &drafts, head)?;
        let mut records = drafts.iter().rev().map(|draft| &draft.reviewed.record);
        if for_submit.is_none() {
            for record in records {
                refuse_save_of_queued_draft(host, live, own_context.caller(), record)?;
                refuse_to_end_submits(live, &own_context, record)?;
            }
        } else if records.next().and_then(|top| Some(top.waiting.as_ref()?.retry_id)) != for_submit
            || amended.iter().any(|beneath| !beneath.has_same_saves)
        {
            // The submitter has not seen what such a rebase would land.
            let message =
                "the stack has changed since it was submitted; look at it, then submit again";
            return Err(Error::new(ErrorCode::Stale, message));
        }
        Ok(Some((drafts, amended, head)))
    };
    let Some((drafts, amended, base)) = host.compute(budget, load).await? else {
        return Ok(false);
    };

    // Everything is merged before anything is saved, so that a conflict changes nothing.
    let head = host.trunk_view(budget, base).await?;
    let MergedStack { changesets: stack, lists, objects, .. } =
        merge_stack(host, context, &head, &Vec::from_iter(&drafts)).await?;
    let authors = merged_authors(&drafts, &lists, &amended);
    host.validate_stack(&stack, &context.caller().grant)?;
    read_edits(host, context, base, &stack, &objects).await?;
    crate::refused_content::refuse(host, context, &stack, &objects).await?;
    let tombstone_count = host.info().tombstone_count();
    let week = host.stage(context, &stack, objects).await?;

    let mut parent = None;
    for ((changeset, draft), (changes, authors)) in
        stack.iter().zip(&drafts).zip(lists.into_iter().zip(authors))
    {
        let (unsaved, old) =
            (Unsaved { changeset, base, parent, week, tombstone_count }, &draft.reviewed.version);
        // Only the top draft's receipt stands for the whole request. A draft beneath it may have
        // to be rebased again by a later attempt, onto a later head.
        let is_top = changeset.change_id == stack[stack.len() - 1].change_id;
        parent = if unsaved.equals(host, draft) {
            if unsaved.renew(host, context, is_top.then_some(retry_id), draft).await?.is_none() {
                return Ok(false);
            }
            Some(old.number)
        } else {
            let retry_id =
                if is_top { retry_id } else { retry_id.step(old.number.0.to_be_bytes()) };
            let merged_authors = Some(authors).filter(|it| !it.is_empty());
            let origin = Origin::Rebase { merged_authors, for_submit: kept_submit.clone() };
            let saved = unsaved.propose(host, context, retry_id, Some(draft), changes, origin);
            let saved = match saved.await {
                Ok(Some(saved)) => saved,
                Ok(None) => return Ok(false),
                Err(error) if !is_top && error.code == ErrorCode::Landed => return Ok(false),
                Err(error) => return Err(error),
            };
            // A receipt from another attempt may name a version on another base or parent.
            if !is_top {
                let version = crate::read::version(host, context, saved).await?;
                if (version.base, version.parent) != (base, parent) {
                    return Ok(false);
                }
            }
            Some(saved)
        };
    }
    Ok(true)
}

/// The newest version of a draft and of each unlanded draft beneath it, oldest first.
fn newest_of_stack(
    host: &dyn Host,
    live: &dyn Tables,
    context: &RequestContext,
    id: &ChangeId,
) -> Result<Vec<LoadedVersion>> {
    let (mut drafts, mut next) = (Vec::<LoadedVersion>::new(), Some(id.clone()));
    let mut landed_above = Vec::new();
    while let Some(id) = next {
        if drafts.len() == STACK_DRAFTS_MAX || drafts.iter().any(|it| it.reviewed.record.id == id) {
            return Err(Error::invalid(
                "the drafts beneath this one form a circle, or too long a stack; save the stack again",
            ));
        }
        let has_landed = |record: &DraftRecord| !drafts.is_empty() && record.landed_as.is_some();
        let record = read_record(live, &id)?;
        if has_landed(&record) {
            next = highest_unlanded_beneath(live, &record, &mut landed_above)?;
            continue;
        }
        let draft = LoadedVersion::newest(live, &context.budget, &id)?;
        if has_landed(&draft.reviewed.record) {
            next = highest_unlanded_beneath(live, &draft.reviewed.record, &mut landed_above)?;
            continue;
        }
        require_open(&draft.reviewed.record, &draft.reviewed.version, &host.info())?;
        refuse_to_undo(live, &context.budget, &draft, &landed_above)?;
        let parent = draft.reviewed.version.parent.map(|it| read_existing_version(live, it));
        next = parent.transpose()?.map(|parent| parent.draft);
        drafts.push(draft);
    }
    drafts.reverse();
    Ok(drafts)
}

/// A draft that has landed directly has left the drafts beneath it in the stack. This adds the
/// version of each landed draft that it passes to `passed`.
fn highest_unlanded_beneath(
    live: &dyn Tables,
    landed: &DraftRecord,
    passed: &mut Vec<DraftVersion>,
) -> Result<Option<ChangeId>> {
    for version in ancestry(live, Some(landed.newest()))?.into_iter().rev() {
        let record = read_record(live, &version.draft)?;
        if record.landed_as.is_none() {
            return Ok(Some(version.draft));
        }
        passed.push(read_existing_version(live, record.newest())?);
    }
    Ok(None)
}

/// A draft that landed from higher in the stack has replaced this draft's edit of a shared file.
/// Merging that edit onto the head would bring back whatever the higher draft removed.
fn refuse_to_undo(
    live: &dyn Tables,
    budget: &Budget,
    draft: &LoadedVersion,
    landed_above: &[DraftVersion],
) -> Result<()> {
    for landed in landed_above {
        let paths = read_changes(live, budget, landed)?.into_iter().map(|it| it.change.path);
        let paths = Vec::from_iter(paths.filter(|path| draft.touches(path)));
        if !paths.is_empty() {
            let message = format!(
                "the draft {:?} has landed ahead of {:?} beneath it, and both change the same files; \
                 save the stack again with only what should still land",
                landed.draft.as_str(),
                draft.reviewed.record.id.as_str()
            );
            return Err(Error { paths, ..Error::new(ErrorCode::Conflict, message) });
        }
    }
    Ok(())
}

/// What authors have changed beneath a draft since it was written.
struct Amended {
    /// The draft's own paths that are concerned.
    paths: BTreeSet<RepoPath>,
    /// The places of the amended parents in the stack.
    parents: Vec<usize>,
    has_same_saves: bool,
}

/// The amendments beneath each draft of a stack that is rebased onto `head`.
fn amended_beneath(
    live: &dyn Tables,
    budget: &Budget,
    drafts: &[LoadedVersion],
    head: Seq,
) -> Result<Vec<Amended>> {
    let mut cache = EditCache::default();
    let amended = |(at, draft): (usize, &LoadedVersion)| {
        let parents = drafts[..at].iter().map(|it| it.reviewed.version.clone()).collect();
        let lineage = Lineage::new(live, &draft.reviewed.version, head, parents)?;
        Ok(Amended {
            has_same_saves: lineage.has_same_saves(),
            parents: lineage.amended_parents().collect(),
            paths: lineage.amended_paths(live, budget, &mut cache, &draft.changes)?,
        })
    };
    drafts.iter().enumerate().map(amended).collect()
}

/// For each draft, those who have had a hand in its merged changes through a parent, and are not
/// authors yet.
fn merged_authors(
    drafts: &[LoadedVersion],
    lists: &[Vec<DraftChange>],
    amended: &[Amended],
) -> Vec<Vec<String>> {
    let mut authors = Vec::<Vec<String>>::new();
    for ((draft, list), amended) in drafts.iter().zip(lists).zip(amended) {
        let is_merged = |old: &DraftChange| {
            let found = list.binary_search_by(|new| new.change.path.cmp(&old.change.path));
            !found.is_ok_and(|at| list[at].before == old.before)
        };
        let is_edited = draft
            .changes
            .iter()
            .any(|old| amended.paths.contains(&old.change.path) && is_merged(old));
        let authors_of =
            |at: &usize| drafts[*at].reviewed.record.authors.iter().chain(&authors[*at]);
        let amenders = BTreeSet::from_iter(amended.parents.iter().flat_map(authors_of).cloned());
        let is_new = |name: &String| is_edited && !draft.reviewed.record.authors.contains(name);
        authors.push(amenders.into_iter().filter(is_new).collect());
    }
    authors
}
