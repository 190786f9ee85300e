//! Ends waiting submits, and decides who may do that.
//!
//! A draft lands by its own submit, or by the submit of any draft above it. Both kinds count here.

use std::collections::{BTreeSet, HashMap};

use trunkline_admission::Budget;
use trunkline_model::{ChangeId, RetryId};
use trunkline_protocol::{Caller, Error, ErrorCode, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftOperation, DraftRecord, Tables, disk_error, refusal_error, waiting_drafts,
};

use crate::Host;
use crate::records::{ancestry, read_existing_version, read_record, record, require_open};

/// Ends every waiting submit that would land the draft, or else none of them.
pub(crate) async fn cancel_submit(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<()> {
    let (own_id, own_context) = (id.clone(), context.clone());
    let find = move |host: &dyn Host, live: &dyn Tables| {
        let draft = without_undone_authors(live, read_record(live, &own_id)?)?;
        let caller = own_context.caller();
        require_open(&draft, &read_existing_version(live, draft.newest())?, &host.info())?;
        let above = waiting_above(live, &own_context.budget, &own_id)?;
        if draft.waiting.is_none() && above.is_empty() {
            return Err(Error::invalid("no submit is waiting for this draft"));
        } else if !may_cancel(caller, &draft) {
            return Err(Error::forbidden(
                "only the submitter, an administrator or an author whose work is in the draft may cancel a submit",
            ));
        } else if !is_in_charge(caller, &draft)
            && let Some(upper) = above.iter().find(|upper| !may_cancel(caller, upper))
        {
            return Err(Error::forbidden(format!(
                "the submit of the draft {:?} would still land this draft; ask an author of either \
                 to cancel it",
                upper.id.as_str()
            )));
        }
        Ok((draft, above))
    };
    let (draft, above) = host.compute(&context.budget, find).await?;
    let name = context.caller().actor().name;
    for upper in above {
        let Some(submit) = upper.waiting.map(|waiting| waiting.retry_id) else { continue };
        let reason = format!("{name} cancelled the submit of {:?} beneath it", id.as_str());
        let cancel = DraftOperation::CancelWait { submit, reason };
        match record(host, context, &upper.id, retry_id.step(submit.0), cancel).await? {
            // The command below then finds out whether this draft has landed with it.
            Ok(_) | Err(trunkline_state::Refusal::DraftLanded(_)) => {}
            Err(refusal) => return Err(refusal_error(refusal)),
        }
    }
    // This comes last, even if the draft has no submit, because its receipt stands for the whole request.
    let submit = draft.waiting.map_or(retry_id, |waiting| waiting.retry_id);
    let cancel = DraftOperation::CancelWait { submit, reason: format!("{name} cancelled it") };
    record(host, context, id, retry_id, cancel).await?.map(drop).map_err(refusal_error)
}

/// Another submit would replace the draft's waiting submit, which only some callers may cancel.
pub(crate) fn refuse_to_displace_submit(
    live: &dyn Tables,
    caller: &Caller,
    record: &DraftRecord,
) -> Result<()> {
    match &record.waiting {
        Some(waiting) if !may_cancel(caller, &without_undone_authors(live, record.clone())?) => {
            let message = format!(
                "a submit by {} waits for the draft {:?}; let it land, or ask an author to cancel it",
                waiting.actor.name,
                record.id.as_str()
            );
            Err(Error::new(ErrorCode::Stale, message))
        }
        _ => Ok(()),
    }
}

/// A new version would end the waiting submits of the draft and of the drafts above it.
pub(crate) fn refuse_to_end_submits(
    live: &dyn Tables,
    context: &RequestContext,
    record: &DraftRecord,
) -> Result<()> {
    let caller = context.caller();
    if is_in_charge(caller, &without_undone_authors(live, record.clone())?) {
        return Ok(());
    }
    let above = waiting_above(live, &context.budget, &record.id)?;
    [record]
        .into_iter()
        .chain(&above)
        .try_for_each(|draft| refuse_to_displace_submit(live, caller, draft))
}

/// Leaves out the authors all of whose saves were undone by a later save of an earlier version's files and message.
///
/// Anybody can save a version, so that must give no lasting say over the draft. Reviews still count every author.
pub(crate) fn without_undone_authors(
    live: &dyn Tables,
    mut record: DraftRecord,
) -> Result<DraftRecord> {
    if record.authors.len() == 1 {
        return Ok(record);
    }
    // For each content: who first saved it, and whose work it holds.
    let mut contents = HashMap::<_, (BTreeSet<String>, BTreeSet<String>)>::new();
    let mut present = BTreeSet::new();
    for number in &record.versions {
        let version = read_existing_version(live, *number)?;
        let savers = version.actor.names().filter(|_| version.rebase_of.is_none());
        let savers = BTreeSet::from_iter(savers.cloned());
        let content = (version.digest, RetryId::of(&version.message).0);
        if let Some((_, authors)) = contents.get(&content) {
            let undone = &present - authors;
            present.clone_from(authors);
            // Whoever undoes a save also disowns it in the versions that they have made on top of it.
            for (_, authors) in contents.values_mut().filter(|(first, _)| *first == savers) {
                authors.retain(|name| savers.contains(name) || !undone.contains(name));
            }
        } else {
            present.extend(savers.iter().cloned());
        }
        present.extend(version.merged_authors.iter().flatten().cloned());
        contents.entry(content).or_insert_with(|| (savers, present.clone()));
    }
    record.authors.retain(|name| present.contains(name));
    Ok(record)
}

/// Anybody can stack a draft on another's, so that must not take the lower draft from its authors.
pub(crate) fn is_in_charge(caller: &Caller, record: &DraftRecord) -> bool {
    caller.grant.is_full_admin() || record.has_author(&caller.actor())
}

fn may_cancel(caller: &Caller, record: &DraftRecord) -> bool {
    record.may_cancel_submit(&caller.actor(), caller.grant.is_full_admin())
}

/// The drafts that have a waiting submit, and a version of the draft `id` beneath them.
fn waiting_above(live: &dyn Tables, budget: &Budget, id: &ChangeId) -> Result<Vec<DraftRecord>> {
    let mut above = Vec::new();
    for upper in waiting_drafts(live).map_err(disk_error)?.iter().filter(|upper| *upper != id) {
        budget.check_cancelled()?;
        let record = read_record(live, upper)?;
        if ancestry(live, Some(record.newest()))?.iter().any(|version| version.draft == *id) {
            above.push(without_undone_authors(live, record)?);
        }
    }
    Ok(above)
}
