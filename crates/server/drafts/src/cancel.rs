//! Ends waiting submits, and decides who may do that.
//!
//! A draft lands by its own submit, or by the submit of any draft above it. Both kinds count here.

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
        let draft = read_record(live, &own_id)?;
        let caller = own_context.caller();
        require_open(&draft, &read_existing_version(live, draft.newest())?, &host.info())?;
        let above = waiting_above(live, &own_context.budget, &own_id)?;
        if draft.waiting.is_none() && above.is_empty() {
            return Err(Error::invalid("no submit is waiting for this draft"));
        } else if !may_cancel(live, caller, &draft)? {
            return Err(Error::forbidden(
                "only the draft's first author, the submitter or an administrator may cancel a submit",
            ));
        }
        let is_in_charge = is_in_charge(live, caller, &draft)?;
        for upper in above.iter().filter(|_| !is_in_charge) {
            if !may_cancel(live, caller, upper)? {
                return Err(Error::forbidden(format!(
                    "the submit of the draft {:?} would still land this draft; ask the first author \
                     of either to cancel it",
                    upper.id.as_str()
                )));
            }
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
        Some(waiting) if !may_cancel(live, caller, record)? => {
            let message = format!(
                "a submit by {} waits for the draft {:?}; let it land, or ask the draft's first \
                 author to cancel it",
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
    if is_in_charge(live, caller, record)? {
        return Ok(());
    }
    let above = waiting_above(live, &context.budget, &record.id)?;
    [record]
        .into_iter()
        .chain(&above)
        .try_for_each(|draft| refuse_to_displace_submit(live, caller, draft))
}

/// Anybody can save a version of a draft, or stack a draft on it. Neither takes it from its first author.
pub(crate) fn is_in_charge(
    live: &dyn Tables,
    caller: &Caller,
    record: &DraftRecord,
) -> Result<bool> {
    Ok(caller.grant.is_full_admin()
        || record.is_owned_by(live, &caller.actor()).map_err(disk_error)?)
}

fn may_cancel(live: &dyn Tables, caller: &Caller, record: &DraftRecord) -> Result<bool> {
    Ok(!record.has_submit_of_another(&caller.actor()) || is_in_charge(live, caller, record)?)
}

/// The drafts that have a waiting submit, and a version of the draft `id` beneath them.
fn waiting_above(live: &dyn Tables, budget: &Budget, id: &ChangeId) -> Result<Vec<DraftRecord>> {
    let mut above = Vec::new();
    for upper in waiting_drafts(live).map_err(disk_error)?.iter().filter(|upper| *upper != id) {
        budget.check_cancelled()?;
        let record = read_record(live, upper)?;
        if ancestry(live, Some(record.newest()))?.iter().any(|version| version.draft == *id) {
            above.push(record);
        }
    }
    Ok(above)
}
