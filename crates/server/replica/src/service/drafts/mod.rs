//! Drafts and their review. Each kind of request has a file, and this file holds shared code.
//!
//! Every request about a draft first confirms that this replica is current. A refusal or an answer
//! therefore covers every record that was acknowledged before the request, on any node.

mod agenda;
mod base_tree;
mod evidence;
mod lineage;
mod list;
mod read;
mod rebase;
mod review;
mod save;
mod stack;
mod submit;
mod voided;
mod waiting;

use std::time::Duration;

use async_trait::async_trait;
use metrics::counter;
pub(super) use stack::{CHANGE_MEMORY_BYTES, ancestry};
use tokio::time::timeout;
use trunkline_admission::{Budget, QuotaPurpose};
use trunkline_model::{
    ChangeId, DraftChange, DraftState, DraftVersion, EventNumber, Page, RepoPath, RetryId,
    VersionNumber, codec,
};
use trunkline_protocol::{
    Caller, Draft, DraftAction, DraftEvents, DraftPage, DraftQuery, DraftUpdate, Error, ErrorCode,
    Result, Role, SaveRequest, SubmitRequest, Submitted, VoidedEvents,
};
use trunkline_repo::{DraftService, RequestContext};
use trunkline_state::{
    DraftCommand, DraftOperation, DraftReceipt, DraftRecord, Outcome, Refusal, StateInfo, Tables,
    read_version,
};
pub(super) use voided::VoidedSearch;
pub(crate) use waiting::keep_landing;

use super::land::propose_fragments;
use super::quota::QuotaCharge;
use super::{READ_WAIT_MAX, Replica, disk_error, unexpected};
use crate::state::{LiveState, refusal_error, token_id};

/// How many drafts one stack may hold. Reading any of them reads all that lie beneath it.
const STACK_DRAFTS_MAX: usize = 100;
/// Every reader of a draft gets the messages of all its versions.
const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// How often a request starts over because the draft changed, before its caller is told to retry.
const ATTEMPTS_MAX: usize = 8;
/// The least that a record counts against the caller's upload quota, since records are kept for good.
const RECORD_BYTES_MIN: usize = 4096;

#[async_trait]
impl DraftService for Replica {
    async fn save_drafts(
        &self,
        context: &RequestContext,
        request: SaveRequest,
    ) -> Result<Vec<VersionNumber>> {
        self.on_one_state(async {
            self.begin_draft_write(context).await?;
            save::save(self, context, request).await
        })
        .await
    }

    async fn update_draft(&self, context: &RequestContext, update: DraftUpdate) -> Result<Draft> {
        self.on_one_state(async {
            self.begin_draft_write(context).await?;
            let DraftUpdate { id, retry_id, action } = update;
            // A caller who reuses a retry id for another request must not be told that it took effect.
            let retry_id = retry_id.step(codec::encode(&action));
            if find_receipt(self, context, &id, retry_id).await?.is_none() {
                let is_review = matches!(action, DraftAction::Review(_) | DraftAction::Check(_));
                let outcome = match action {
                    DraftAction::Review(new) => {
                        review::review(self, context, &id, retry_id, new).await
                    }
                    DraftAction::Check(result) => {
                        review::check(self, context, &id, retry_id, result).await
                    }
                    DraftAction::Rebase => rebase::rebase(self, context, &id, retry_id).await,
                    DraftAction::Abandon => review::abandon(self, context, &id, retry_id).await,
                    DraftAction::CancelSubmit => {
                        review::cancel_submit(self, context, &id, retry_id).await
                    }
                };
                if let Err(refusal) = outcome {
                    if refusal.is_retryable() {
                        return Err(refusal);
                    }
                    // Another copy of the request may have taken effect since the receipt was sought.
                    let receipt = if is_review && may_not_last(&refusal) {
                        record(self, context, &id, retry_id, DraftOperation::Refuse).await?.ok()
                    } else {
                        find_receipt(self, context, &id, retry_id).await?
                    };
                    if receipt.is_none() {
                        return Err(refusal);
                    }
                }
            }
            read::draft(self, context, id).await
        })
        .await
    }

    async fn submit_draft(
        &self,
        context: &RequestContext,
        request: SubmitRequest,
    ) -> Result<Submitted> {
        self.on_one_state(async {
            self.begin_draft_write(context).await?;
            submit::submit(self, context, request).await
        })
        .await
    }

    async fn draft(&self, context: &RequestContext, id: ChangeId) -> Result<Draft> {
        self.on_one_state(async {
            self.confirm().await?;
            read::draft(self, context, id).await
        })
        .await
    }

    async fn list_drafts(&self, context: &RequestContext, query: DraftQuery) -> Result<DraftPage> {
        self.on_one_state(async {
            self.confirm().await?;
            list::list(self, context, query).await
        })
        .await
    }

    async fn draft_version(
        &self,
        context: &RequestContext,
        number: VersionNumber,
    ) -> Result<DraftVersion> {
        self.on_one_state(read::version(self, context, number)).await
    }

    async fn draft_changes(
        &self,
        context: &RequestContext,
        number: VersionNumber,
        after: RepoPath,
    ) -> Result<Page<DraftChange, RepoPath>> {
        self.on_one_state(read::changes(self, context, number, after)).await
    }

    async fn draft_events(
        &self,
        context: &RequestContext,
        from: Option<EventNumber>,
    ) -> Result<DraftEvents> {
        self.on_one_state(read::events(self, context, from)).await
    }

    async fn voided_events(
        &self,
        context: &RequestContext,
        after: Option<ChangeId>,
    ) -> Result<VoidedEvents> {
        self.on_one_state(async {
            self.confirm().await?;
            voided::page(self, context, after).await
        })
        .await
    }
}

impl Replica {
    async fn begin_draft_write(&self, context: &RequestContext) -> Result<()> {
        if context.caller().grant.role < Role::Land {
            return Err(Error::forbidden(
                "this token may only read; ask for one with the role land",
            ));
        }
        self.confirm().await?;
        self.reach_base_level().await.map(drop)
    }
}

/// A draft can be reopened, and a policy can change, while another copy of a vote or a result is on
/// its way. The log must then keep that copy from taking effect.
fn may_not_last(refusal: &Error) -> bool {
    !matches!(refusal.code, ErrorCode::Landed | ErrorCode::NotFound)
}

async fn find_receipt(
    replica: &Replica,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
) -> Result<Option<DraftReceipt>> {
    let (id, actor) = (id.clone(), context.caller().actor());
    let read = move |live: &LiveState| DraftReceipt::read(live, &id, &actor, retry_id);
    replica.compute(&context.budget, move |_, live| read(live).map_err(disk_error)).await
}

/// Proposes an operation in the caller's name, and charges it to the caller's quota.
async fn record(
    replica: &Replica,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    operation: DraftOperation,
) -> Result<Result<DraftReceipt, Refusal>> {
    let caller = context.caller();
    let (token, actor, time) = (Some(token_id(caller)), caller.actor(), trunkline_auth::now());
    let command = DraftCommand { token, actor, time, id: id.clone(), retry_id, operation };
    let bytes = codec::encoded_len(&command).max(RECORD_BYTES_MIN) as u64;
    QuotaCharge::spend(replica, &context.budget, QuotaPurpose::Upload, bytes)?.keep(bytes);
    propose(replica, &context.budget, command).await
}

/// Returns once this replica has applied the command, so that the caller can read its effect.
async fn propose(
    replica: &Replica,
    budget: &Budget,
    command: DraftCommand,
) -> Result<Result<DraftReceipt, Refusal>> {
    let entries = command.into_entries(replica.entry_bytes);
    propose_fragments(replica, budget, entries.ahead).await?;
    let receipt = match replica.propose_for(budget, entries.verdict, Duration::ZERO).await? {
        Ok(Outcome::Drafted(receipt)) => receipt,
        Ok(other) => return Err(unexpected(other)),
        Err(refusal) => return Ok(Err(refusal)),
    };
    counter!("trunkline_draft_records_total").increment(1);
    let applied = replica.state.reach(move |info| info.last_draft_event() >= receipt.event);
    if timeout(READ_WAIT_MAX, applied).await.is_err() {
        replica.confirm().await?;
    }
    Ok(Ok(receipt))
}

fn read_record(tables: &dyn Tables, id: &ChangeId) -> Result<DraftRecord> {
    let unknown = || Error::not_found(format!("there is no draft {:?}", id.as_str()));
    DraftRecord::read(tables, id).map_err(disk_error)?.ok_or_else(unknown)
}

fn read_existing_version(tables: &dyn Tables, number: VersionNumber) -> Result<DraftVersion> {
    let unknown = || Error::not_found(format!("there is no version {number}"));
    read_version(tables, number).map_err(disk_error)?.ok_or_else(unknown)
}

/// The state of a draft whose newest version is `newest`.
fn state_of(record: &DraftRecord, newest: &DraftVersion, info: &StateInfo) -> DraftState {
    match record.state {
        DraftState::Open if info.has_expired(newest.week) => DraftState::Expired,
        state => state,
    }
}

fn require_open(record: &DraftRecord, newest: &DraftVersion, info: &StateInfo) -> Result<()> {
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

/// Another submit or a rebase would end a waiting submit, which only some callers may cancel.
fn refuse_to_displace_submit(caller: &Caller, record: &DraftRecord) -> Result<()> {
    match &record.waiting {
        Some(waiting)
            if !record.may_cancel_submit(&caller.actor(), caller.grant.is_full_admin()) =>
        {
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

fn expired(id: &ChangeId) -> Error {
    let message = format!("the draft {:?} has expired; save it again to reopen it", id.as_str());
    Error::new(ErrorCode::Expired, message)
}

fn keeps_changing() -> Error {
    Error::unavailable("the draft keeps changing; send the request again")
}
