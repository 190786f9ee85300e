//! Lands a draft together with the drafts beneath it.

use trunkline_admission::Workload;
use trunkline_model::{
    Actor, ChangeId, Changes, DraftEventKind, RetryId, Review, Seq, VersionNumber, Vote, codec,
};
use trunkline_protocol::{Error, ErrorCode, LandRequest, Need, Result, SubmitRequest, Submitted};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftOperation, DraftRecord, Refusal, Tables, WaitingSubmit, disk_error, is_attempt_refused,
    read_draft_event, refusal_error, token_id,
};

use crate::Host;
use crate::cancel::refuse_to_displace_submit;
use crate::conditions::validate_conditions;
use crate::lineage::is_clean_rebase;
use crate::policy_gate::{attempt_of, refuse_for_good};
use crate::queue::{Admission, QueuedStack};
use crate::readiness::{Route, lasting_refusal, load_stack};
use crate::rebase::rebase_for_submit;
use crate::records::{
    ATTEMPTS_MAX, ancestry, begin_write, find_receipt, keeps_changing, read_existing_version,
    read_record, record, require_open,
};
use crate::reviewed::ReviewedVersion;
use crate::run_requests::request_checks;
use crate::stack::{LoadedVersion, Stack};

/// A submit of more changes is charged as an upload, like a direct land with a body of that size.
const SMALL_SUBMIT_CHANGES_MAX: u64 = 4096;

/// Which draft to land, and on what condition.
#[derive(Clone)]
pub(crate) struct Target {
    pub(crate) id: ChangeId,
    pub(crate) version: Option<VersionNumber>,
    pub(crate) override_reason: Option<String>,
    /// The waiting submit on whose behalf the server acts.
    pub(crate) waiting: Option<RetryId>,
    /// Set for a caller's own submit, because a refusal must stop its other copies.
    pub(crate) retry_id: Option<RetryId>,
}

pub(crate) enum Attempt {
    Landed(Seq),
    /// The stack still has these needs.
    Unmet(Stack, Vec<Need>),
    /// The queue decides when the stack lands.
    Queued(Box<QueuedStack>),
}

/// Lands a draft with the drafts beneath it, or records that it should land once it may.
pub async fn submit(
    host: &dyn Host,
    context: &RequestContext,
    request: SubmitRequest,
) -> Result<Submitted> {
    begin_write(host, context).await?;
    let SubmitRequest { id, retry_id, version, wait, override_reason } = request;
    let caller = context.caller();
    validate_conditions(&[], override_reason.as_deref(), &caller.grant)?;
    let land_retry_id = retry_id.step(codec::encode(&(&id, version, &override_reason, wait)));
    let target =
        Target { id, version, override_reason, waiting: None, retry_id: Some(land_retry_id) };
    // A caller who reuses a retry id for another version makes another submit. The id is derived
    // even without a version, or a caller could choose the id of a save's receipt.
    let wait_retry_id = wait.then(|| retry_id.step(codec::encode(&version)));
    let refusal = match admit_by_size(host, context, &target, wait_retry_id).await {
        Err(refusal) if !refusal.is_retryable() => refusal,
        answer => return answer,
    };
    // An approval, a rebase or a save can end the cause of a refusal while another copy of the
    // request is on its way. So the log stops the later copies, and tells what the earlier ones did.
    refuse_for_good(host, &context.budget, attempt_of(caller, land_retry_id)).await?;
    let mut waits = false;
    if let Some(retry_id) = wait_retry_id
        && record(host, context, &target.id, retry_id, DraftOperation::Refuse).await?.is_ok()
    {
        refuse_if_cancelled(host, context, &target.id, retry_id).await?;
        waits = true;
    }
    let actor = caller.actor();
    match host.compute(&context.budget, move |_, live| landed_as(live, &target, &actor)).await? {
        Some(seq) => Ok(Submitted::Landed { seq }),
        None if waits => Ok(Submitted::Waiting { needs: Vec::new() }),
        None => Err(refusal),
    }
}

/// Runs [`land_or_wait`] within the budget that suits the stack's size.
async fn admit_by_size(
    host: &dyn Host,
    context: &RequestContext,
    target: &Target,
    wait_retry_id: Option<RetryId>,
) -> Result<Submitted> {
    let id = target.id.clone();
    let count_changes = move |_: &dyn Host, live: &dyn Tables| {
        let stack = ancestry(live, Some(read_record(live, &id)?.newest()))?;
        Ok(stack.iter().map(|version| version.change_count).sum::<u64>())
    };
    if host.compute(&context.budget, count_changes).await? <= SMALL_SUBMIT_CHANGES_MAX {
        return land_or_wait(host, context, target, wait_retry_id).await;
    }
    let budget = host.admit(context.caller(), Workload::Upload)?;
    let (_cancel_on_drop, _running) = (budget.cancel_on_drop(), budget.wait_to_run().await?);
    let context = RequestContext { token: context.token.clone(), budget };
    land_or_wait(host, &context, target, wait_retry_id).await
}

/// With `wait_retry_id`, a draft that needs more is not refused, but made to wait under that id.
async fn land_or_wait(
    host: &dyn Host,
    context: &RequestContext,
    target: &Target,
    wait_retry_id: Option<RetryId>,
) -> Result<Submitted> {
    let (caller, id, wait) = (context.caller(), &target.id, wait_retry_id.is_some());
    if let Some(retry_id) = wait_retry_id
        && find_receipt(host, context, id, retry_id).await?.is_some()
    {
        refuse_if_cancelled(host, context, id, retry_id).await?;
    }
    for _ in 0..ATTEMPTS_MAX {
        let (stack, needs, entry) = match attempt(host, context, target, wait).await? {
            Attempt::Landed(seq) => return Ok(Submitted::Landed { seq }),
            Attempt::Unmet(stack, needs) => (stack, needs, None),
            Attempt::Queued(queued) => match Box::pin(queued.admit(host, context, wait)).await? {
                Admission::Wait(needs, entry) => (queued.stack, needs, entry),
                Admission::Land => match land_from_queue(host, context, *queued).await? {
                    Some(seq) => return Ok(Submitted::Landed { seq }),
                    None => continue,
                },
            },
        };
        let Some(retry_id) = wait_retry_id else {
            return Err(Error::policy("the draft cannot land yet", needs));
        };
        let version = stack.top().version.number;
        let submit = WaitingSubmit {
            token: token_id(caller),
            actor: caller.actor(),
            is_full_admin: caller.grant.is_full_admin(),
            expires: caller.waiting_submit_expiry(),
            retry_id,
        };
        match record(host, context, id, retry_id, DraftOperation::Wait { version, submit, entry })
            .await?
        {
            // The receipt may be that of an earlier copy of this request.
            Ok(_) => {
                refuse_if_cancelled(host, context, id, retry_id).await?;
                return Ok(Submitted::Waiting { needs });
            }
            // The next attempt finds out which version has landed.
            Err(Refusal::DraftChanged | Refusal::DraftLanded(_)) => host.confirm().await?,
            Err(refusal) => return Err(refusal_error(refusal)),
        }
    }
    Err(keeps_changing())
}

/// Fails if a submit that has been recorded no longer waits, and its draft has not landed.
async fn refuse_if_cancelled(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<()> {
    let (id, actor) = (id.clone(), context.caller().actor());
    let record = host.compute(&context.budget, move |_, live| read_record(live, &id)).await?;
    let is_own = |it: WaitingSubmit| it.retry_id == retry_id && it.actor.name == actor.name;
    if record.landed_as.is_some() || record.waiting.is_some_and(is_own) {
        return Ok(());
    }
    let message = "this submit has been cancelled or replaced since it was first sent; look at the \
                   draft, then submit again with a new `retry_id`";
    Err(Error::new(ErrorCode::Stale, message))
}

/// Fails unless the submitter can know which files a submit without a version lands. That is so if
/// the draft was saved only once, or last by the submitter, or if the submitter has approved that
/// very version. A rebase brings in the newest saves of the
/// drafts beneath, so the same must then hold for those.
fn require_known_files(live: &dyn Tables, newest: VersionNumber, submitter: &Actor) -> Result<()> {
    for version in ancestry(live, Some(newest))?.into_iter().rev() {
        let record = read_record(live, &version.draft)?;
        let saved = read_existing_version(live, version.saved_as())?;
        let mut writers =
            Vec::from_iter((saved.number != record.versions[0]).then_some(saved.actor.name));
        let rebases = record.versions.iter().filter(|number| **number > saved.number);
        for &number in rebases.filter(|number| **number <= version.number) {
            writers
                .extend(read_existing_version(live, number)?.merged_authors.into_iter().flatten());
        }
        let has_approved = |review: &Review| {
            (&review.actor, review.vote, review.version)
                == (submitter, Vote::Approve, version.number)
        };
        if !record.reviews.iter().any(has_approved)
            && let Some(other) = writers.iter().find(|name| **name != submitter.name)
        {
            let message = format!(
                "{other} has changed the draft {:?} since its first version, so its id does not say \
                 which files you mean; read {newest}, and send it as `version`",
                version.draft.as_str()
            );
            return Err(Error::new(ErrorCode::Stale, message));
        }
        if version.rebase_of.is_none() {
            break;
        }
    }
    Ok(())
}

/// The submitter's last save of a draft, if somebody else has saved since. A submitter who names no
/// version means that one.
fn superseded_save(
    live: &dyn Tables,
    record: &DraftRecord,
    submitter: &Actor,
) -> Result<Option<VersionNumber>> {
    let newest_save = read_existing_version(live, record.newest())?.saved_as();
    for &number in record.versions.iter().rev() {
        let version = read_existing_version(live, number)?;
        if version.rebase_of.is_none() && version.actor.name == submitter.name {
            return Ok(Some(number).filter(|own| *own != newest_save));
        }
    }
    Ok(None)
}

/// The number of a draft that has landed. It is an error if what landed is not the version that the
/// submitter means, with the drafts beneath it.
fn landed_as(live: &dyn Tables, target: &Target, submitter: &Actor) -> Result<Option<Seq>> {
    let (record, named) = (&read_record(live, &target.id)?, target.version);
    let Some(seq) = record.landed_as else { return Ok(None) };
    let named = match named {
        None if target.waiting.is_none() => superseded_save(live, record, submitter)?,
        named => named,
    };
    let what = match (record.landed_version, named) {
        (None, _) => "with other files than any of its versions".to_owned(),
        (Some(landed), Some(named)) if !has_landed(live, record, named)? => {
            format!("in the version {landed}, and {named} has not landed")
        }
        (Some(landed), _) => match unlanded_parent(live, landed)? {
            Some(parent) => format!("without {parent}, which lies beneath it"),
            None => return Ok(Some(seq)),
        },
    };
    let message = format!(
        "the draft's change id has landed as {seq} {what}; look at that land, and save what is \
         missing under a new change id"
    );
    Err(Error::new(ErrorCode::Stale, message))
}

/// Whether a draft has landed in the version `number`, or in a clean rebase of it.
fn has_landed(live: &dyn Tables, record: &DraftRecord, number: VersionNumber) -> Result<bool> {
    let Some(landed) = record.landed_version else { return Ok(false) };
    Ok(record.versions.contains(&number)
        && is_clean_rebase(live, &read_existing_version(live, landed)?, number)?)
}

/// A direct land can bring the files of one draft without those of the drafts beneath it.
fn unlanded_parent(live: &dyn Tables, landed: VersionNumber) -> Result<Option<VersionNumber>> {
    for parent in ancestry(live, read_existing_version(live, landed)?.parent)? {
        if !has_landed(live, &read_record(live, &parent.draft)?, parent.number)? {
            return Ok(Some(parent.number));
        }
    }
    Ok(None)
}

/// Lands the stack if it needs nothing. With `will_wait`, a need that only a new version can meet is
/// an error, because a new version cancels the wait.
pub(crate) async fn attempt(
    host: &dyn Host,
    context: &RequestContext,
    target: &Target,
    will_wait: bool,
) -> Result<Attempt> {
    let mut was_invalid = false;
    for _ in 0..ATTEMPTS_MAX {
        let (own_context, own_target) = (context.clone(), target.clone());
        let plan = move |host: &dyn Host, live: &dyn Tables| {
            let planned = plan(host, live, &own_context, &own_target, will_wait);
            // If the draft has landed, even while it was being read, nothing else matters.
            landed_as(live, &own_target, &own_context.caller().actor())?
                .map_or(planned, |seq| Ok(Plan::Report(Attempt::Landed(seq))))
        };
        let plan = host.compute(&context.budget, plan).await?;
        if target.waiting.is_some() && matches!(plan, Plan::Land(..)) {
            host.confirm_submitter(context.caller()).await?;
        }
        match plan {
            Plan::Report(attempt) => {
                match &attempt {
                    Attempt::Landed(_) => {}
                    Attempt::Unmet(stack, needs) => {
                        request_checks(host, context, stack, needs).await?
                    }
                    Attempt::Queued(queued) => {
                        request_checks(host, context, &queued.stack, &queued.needs).await?
                    }
                }
                return Ok(attempt);
            }
            Plan::Rebase(stack, head) => {
                rebase_for_submit(host, context, &stack.top().record, head).await?
            }
            Plan::Land(stack, request) => match land(host, context, &stack, request).await {
                Ok(Some(seq)) => return Ok(Attempt::Landed(seq)),
                Ok(None) => {}
                // A version may have expired, and lost its contents, since the plan was made.
                Err(error) if error.code == ErrorCode::Invalid && !was_invalid => {
                    was_invalid = true;
                    host.confirm().await?;
                }
                Err(error) => return Err(error),
            },
        }
    }
    Err(keeps_changing())
}

/// The result is `None` if the land must be planned again, because a record, a policy or a guard has
/// changed, or a draft beneath the top has landed.
async fn land(
    host: &dyn Host,
    context: &RequestContext,
    stack: &Stack,
    request: LandRequest,
) -> Result<Option<Seq>> {
    let drafts = stack.reviews().into_iter().cloned().collect();
    match host.land_drafts(context, request, drafts).await {
        Ok(seq) => Ok(Some(seq)),
        Err(error) if crate::refused_content::is_refusal(&error) => Err(error),
        Err(error)
            if matches!(error.code, ErrorCode::Stale | ErrorCode::Policy)
                || is_partly_landed(&error) =>
        {
            host.confirm().await.map(|()| None)
        }
        Err(error) => Err(error),
    }
}

/// Like [`land`]. After a conflict too the land is planned again, because the queue may merge it.
pub(crate) async fn land_from_queue(
    host: &dyn Host,
    context: &RequestContext,
    queued: QueuedStack,
) -> Result<Option<Seq>> {
    match land(host, context, &queued.stack, queued.request).await {
        Err(error) if error.code == ErrorCode::Conflict => host.confirm().await.map(|()| None),
        outcome => outcome,
    }
}

fn is_partly_landed(error: &Error) -> bool {
    error.seq.is_some() && matches!(error.code, ErrorCode::Invalid | ErrorCode::ChangeIdReused)
}

enum Plan {
    Report(Attempt),
    Land(Stack, LandRequest),
    /// The waiting submit goes on once the stack has been rebased onto this head or a later one.
    Rebase(Stack, Seq),
}

fn plan(
    host: &dyn Host,
    live: &dyn Tables,
    context: &RequestContext,
    target: &Target,
    will_wait: bool,
) -> Result<Plan> {
    let (info, grant) = (host.info(), &context.caller().grant);
    let top = LoadedVersion::newest(live, &context.budget, &target.id)?;
    let (record, newest) = (&top.reviewed.record, &top.reviewed.version);
    require_open(record, newest, &info)?;
    if let Some(version) = target.version.filter(|version| *version != newest.number)
        && !has_waited_since(live, record, version)?
    {
        let message = format!(
            "the draft's newest version is {}, and not {version}; look at it, then submit again",
            newest.number
        );
        return Err(Error::new(ErrorCode::Stale, message));
    }
    if target.waiting.is_some() && target.waiting != record.waiting.as_ref().map(|it| it.retry_id) {
        return Err(Error::new(ErrorCode::Stale, "the submit no longer waits"));
    }
    let (caller, (_, policies)) = (context.caller(), host.policies());
    let exemptions =
        |draft: &ReviewedVersion| draft.exemptions(&caller.actor(), grant.is_full_admin());
    let (stack, route) = match target.override_reason {
        Some(_) => (Stack::load(live, &context.budget, &info, top)?, Route::Direct),
        None => load_stack(
            live,
            &context.budget,
            &info,
            &policies,
            top,
            target.waiting.is_some(),
            exemptions,
        )?,
    };
    if let Some(refusal) = lasting_refusal(host, live, &stack, target.override_reason.is_some())? {
        return Err(refusal);
    }
    let terms = match route {
        Route::Queue(terms) => Some(terms),
        Route::DirectAfterRebase => {
            // Two submits on one open parent would rebase it in turn for as long as they wait. So the
            // rebase comes last, unless it takes a landed parent out of the stack, which happens once.
            let needs = stack.policy_needs(&policies, Some(caller), false);
            return Ok(match needs.is_empty() || stack.landed_stand_ins().next().is_some() {
                true => Plan::Rebase(stack, info.head),
                false => Plan::Report(Attempt::Unmet(stack, needs)),
            });
        }
        Route::Direct => None,
    };
    let changesets = stack.drafts.iter().map(|draft| {
        let changes = draft.changes.iter().map(|edit| edit.change.clone());
        Ok(draft.changeset(Changes::new(changes.collect())?))
    });
    let changesets = changesets.collect::<Result<Vec<_>>>()?;
    host.validate_stack(&changesets, grant)?;

    let mut needs = match target.override_reason {
        Some(_) => Vec::new(),
        None => stack.policy_needs(&policies, Some(caller), terms.is_some()),
    };
    if terms.is_none()
        && !stack.conflicts.is_empty()
        && stack.parent_needs.is_empty()
        && (will_wait || needs.is_empty())
    {
        let conflict =
            Error::conflict(stack.conflicts.into_iter().map(|it| (it.path, it.touched_by)));
        let message = "lands after the draft's base touched the same paths; rebase the draft, then submit again";
        return Err(Error { message: message.into(), ..conflict });
    }
    needs.splice(
        ..0,
        if terms.is_some() { stack.parent_needs.clone() } else { stack.other_needs() },
    );
    if target.version.is_none() && target.waiting.is_none() && (will_wait || needs.is_empty()) {
        require_known_files(live, stack.top().version.number, &context.caller().actor())?;
    }
    if will_wait && !stack.parent_needs.is_empty() {
        return Err(Error::policy("the draft cannot land as it is", needs));
    } else if will_wait && (terms.is_some() || !needs.is_empty()) {
        refuse_to_displace_submit(live, caller, &stack.top().record)?;
    }
    // A stack that must be merged cannot land at once, and its retry must name the conflict again.
    let may_land_now = needs.is_empty() && !stack.needs_rebase();
    if let Some(retry_id) = target.retry_id.filter(|_| may_land_now)
        && is_attempt_refused(live, attempt_of(context.caller(), retry_id)).map_err(disk_error)?
    {
        return Err(refusal_error(Refusal::RefusedBefore));
    }
    let (override_reason, retry_id) = (target.override_reason.clone(), target.retry_id);
    let request = LandRequest {
        base: stack.base,
        stack: changesets,
        override_reason,
        retry_id,
        ..Default::default()
    };
    Ok(match terms {
        Some(terms) => {
            // The conflicts were sought after this head was read. If there are none, the stack is
            // just as well written on that head. Otherwise its own base lets the land rule refuse it.
            let head = request.base.max(info.head);
            let base = if stack.needs_rebase() { stack.top().version.base } else { head };
            let request = LandRequest { base, ..request };
            Plan::Report(Attempt::Queued(Box::new(QueuedStack {
                stack,
                terms,
                needs,
                head,
                request,
            })))
        }
        None if needs.is_empty() => Plan::Land(stack, request),
        None => Plan::Report(Attempt::Unmet(stack, needs)),
    })
}

/// Whether a submit of this version still waits, so that only the queue has made the later versions.
fn has_waited_since(
    live: &dyn Tables,
    record: &DraftRecord,
    version: VersionNumber,
) -> Result<bool> {
    for &number in record.events.iter().rev().take_while(|_| record.waiting.is_some()) {
        let event = read_draft_event(live, number).map_err(disk_error)?;
        match event.kind {
            DraftEventKind::SubmitWaiting if event.version == version => return Ok(true),
            DraftEventKind::SubmitCancelled { .. } | DraftEventKind::Saved => break,
            _ => {}
        }
    }
    Ok(false)
}
