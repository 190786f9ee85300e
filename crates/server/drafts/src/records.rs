//! Reads a draft's record, and proposes changes to it. All kinds of request share this.

use std::time::Duration;

use metrics::counter;
use tokio::time::timeout;
use trunkline_admission::{Budget, QuotaPurpose};
use trunkline_model::{
    ChangeId, DraftChange, DraftState, DraftVersion, RepoPath, RetryId, VersionNumber, codec,
};
use trunkline_protocol::{Error, ErrorCode, Result, Role};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftCommand, DraftOperation, DraftReceipt, DraftRecord, Outcome, Refusal, StateInfo, Tables,
    disk_error, read_version, refusal_error, token_id, unexpected, version_changes,
    version_landed_as,
};

use crate::Host;

/// How long a request waits for its host to apply an event.
pub(crate) const READ_WAIT_MAX: Duration = Duration::from_secs(1);
/// How many drafts one stack may hold. Reading any of them reads all that lie beneath it.
pub(crate) const STACK_DRAFTS_MAX: usize = 100;
/// Every reader of a draft gets the messages of all its versions.
pub(crate) const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// The memory of one change beside its paths: as it was read, as it is judged, and as it lands.
pub const CHANGE_MEMORY_BYTES: usize = 512;
/// How often a request starts over because the draft changed, before its caller is told to retry.
pub(crate) const ATTEMPTS_MAX: usize = 8;
/// The least that a record counts against the caller's upload quota, since records are kept for good.
const RECORD_BYTES_MIN: usize = 4096;

pub(crate) async fn begin_write(host: &dyn Host, context: &RequestContext) -> Result<()> {
    if context.caller().grant.role < Role::Land {
        return Err(Error::forbidden("this token may only read; ask for one with the role land"));
    }
    host.confirm().await
}

pub(crate) async fn find_receipt(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<Option<DraftReceipt>> {
    let (id, actor) = (id.clone(), context.caller().actor());
    let read = move |live: &dyn Tables| DraftReceipt::read(live, &id, &actor, retry_id);
    host.compute(&context.budget, move |_, live| read(live).map_err(disk_error)).await
}

/// Proposes an operation in the caller's name, and charges it to the caller's quota.
pub(crate) async fn record(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    operation: DraftOperation,
) -> Result<Result<DraftReceipt, Refusal>> {
    let caller = context.caller();
    let (token, actor, time) = (Some(token_id(caller)), caller.actor(), trunkline_auth::now());
    let is_by_administrator = caller.grant.is_full_admin().then_some(true);
    let command = DraftCommand {
        token,
        actor,
        time,
        id: id.clone(),
        retry_id,
        operation,
        is_by_administrator,
    };
    let bytes = codec::encoded_len(&command).max(RECORD_BYTES_MIN) as u64;
    host.charge(&context.budget, QuotaPurpose::Upload, bytes)?;
    propose(host, &context.budget, command).await
}

/// Proposes an operation in the name of a draft's waiting submit, and tells whether it was accepted.
/// The submitter's token may be the very reason for it, so the server acts without that token.
pub(crate) async fn act_for_submit(
    host: &dyn Host,
    record: &DraftRecord,
    step: &str,
    operation: DraftOperation,
) -> Result<bool> {
    let Some(submit) = &record.waiting else { return Ok(false) };
    let command = DraftCommand {
        is_by_administrator: None,
        token: None,
        actor: submit.actor.clone(),
        time: trunkline_auth::now(),
        id: record.id.clone(),
        retry_id: submit.retry_id.step(step),
        operation,
    };
    Ok(propose(host, &Budget::unlimited(), command).await?.is_ok())
}

/// Returns once this replica has applied the command, so that the caller can read its effect.
async fn propose(
    host: &dyn Host,
    budget: &Budget,
    command: DraftCommand,
) -> Result<Result<DraftReceipt, Refusal>> {
    let receipt = match host.propose_draft(budget, command).await? {
        Ok(Outcome::Drafted(receipt)) => receipt,
        Ok(other) => return Err(unexpected(other)),
        Err(refusal) => return Ok(Err(refusal)),
    };
    counter!("trunkline_draft_records_total").increment(1);
    let applied = host.reach(move |info| info.last_draft_event() >= receipt.event);
    if timeout(READ_WAIT_MAX, applied).await.is_err() {
        host.confirm().await?;
    }
    Ok(Ok(receipt))
}

pub(crate) fn read_record(tables: &dyn Tables, id: &ChangeId) -> Result<DraftRecord> {
    let unknown = || Error::not_found(format!("there is no draft {:?}", id.as_str()));
    DraftRecord::read(tables, id).map_err(disk_error)?.ok_or_else(unknown)
}

pub(crate) fn read_existing_version(
    tables: &dyn Tables,
    number: VersionNumber,
) -> Result<DraftVersion> {
    let unknown = || Error::not_found(format!("there is no version {number}"));
    read_version(tables, number).map_err(disk_error)?.ok_or_else(unknown)
}

/// Reads a whole file list, and keeps its memory charged for as long as the request lasts.
pub(crate) fn read_changes(
    live: &dyn Tables,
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
pub(crate) fn ancestry(live: &dyn Tables, top: Option<VersionNumber>) -> Result<Vec<DraftVersion>> {
    let (mut versions, mut next) = (Vec::new(), top);
    while let Some(number) = next {
        let version = read_existing_version(live, number)?;
        next = version.parent;
        versions.push(version);
    }
    versions.reverse();
    Ok(versions)
}

/// The state of a draft whose newest version is `newest`.
pub(crate) fn state_of(
    record: &DraftRecord,
    newest: &DraftVersion,
    info: &StateInfo,
) -> DraftState {
    match record.state {
        DraftState::Open if info.has_expired(newest.week) => DraftState::Expired,
        state => state,
    }
}

pub(crate) fn require_open(
    record: &DraftRecord,
    newest: &DraftVersion,
    info: &StateInfo,
) -> Result<()> {
    let id = record.id.as_str();
    match (record.landed_as, state_of(record, newest, info)) {
        (Some(seq), _) => Err(refusal_error(Refusal::DraftLanded(seq))),
        (None, DraftState::Abandoned) => Err(Error::invalid(format!(
            "the draft {id:?} was abandoned; save it again to reopen it"
        ))),
        (None, DraftState::Expired) => Err(expired(&record.id)),
        (None, _) => Ok(()),
    }
}

/// Whether the contents of a version may have been deleted. Those of a landed version never are.
pub(crate) fn has_lost_contents(
    live: &dyn Tables,
    info: &StateInfo,
    version: &DraftVersion,
) -> Result<bool> {
    Ok(info.has_expired(version.week)
        && version_landed_as(live, version).map_err(disk_error)?.is_none())
}

pub(crate) fn expired(id: &ChangeId) -> Error {
    let message = format!("the draft {:?} has expired; save it again to reopen it", id.as_str());
    Error::new(ErrorCode::Expired, message)
}

pub(crate) fn keeps_changing() -> Error {
    Error::unavailable("the draft keeps changing; send the request again")
}
