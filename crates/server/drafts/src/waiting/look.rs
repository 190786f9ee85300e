//! One look at one waiting submit: it lands, takes a step in the queue, goes on waiting or is cancelled.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trunkline_admission::{Budget, Workload};
use trunkline_auth::VerifiedToken;
use trunkline_model::{ChangeId, RepoPath, codec};
use trunkline_protocol::{self as protocol, Caller, Grant, Issuer, Result, TokenInfo};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftOperation, QueueStep, Tables, WaitingSubmit, disk_error, token_records,
};

use crate::Host;
use crate::line::Neighbours;
use crate::queue::{Wake, advance, take_step};
use crate::records::{act_for_submit, keeps_changing, read_record};
use crate::submit::{Attempt, Target, attempt, land_from_queue};

/// Damage in the blob store may pass. After this long the submit is cancelled, which tells the submitter.
const LOST_CONTENT_WAIT: Duration = Duration::from_secs(20);
/// An entry that cannot take its step for this long gives up its place. Otherwise a submitter who has
/// used up a quota would hold up everyone behind.
const STUCK_ENTRY_WAIT: Duration = Duration::from_secs(30);
/// An entry gives up its place this soon if it needs the blob store or the identity provider, and that is down.
const OUTAGE_WAIT: Duration = Duration::from_secs(2);
/// It then stays outside while a blob store is down, but no longer than this, because one of two may do.
const OUTSIDE_WAIT_MAX: Duration = Duration::from_secs(600);

/// Since when the looks at a submit have ended in retryable errors, and the cause of the last.
#[derive(Clone, Copy)]
pub(super) struct Failing {
    since: Instant,
    cause: Cause,
}

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    LostContent,
    BlobStore,
    Provider,
    Other,
}

impl Failing {
    /// How things stand after one more failed look.
    pub(super) fn after(earlier: Option<Failing>, error: &protocol::Error) -> Failing {
        let cause = if error.is_lost_content() {
            Cause::LostContent
        } else if error.is_about_blob_store() {
            Cause::BlobStore
        } else if error.is_about_identity_provider() {
            Cause::Provider
        } else {
            Cause::Other
        };
        // Only a lost content ends the submit, so its time is counted apart from that of all other causes.
        let earlier =
            earlier.filter(|it| (it.cause == Cause::LostContent) == (cause == Cause::LostContent));
        Failing { since: earlier.map_or_else(Instant::now, |it| it.since), cause }
    }

    fn awaits_provider(self) -> bool {
        self.cause == Cause::Provider && self.since.elapsed() >= OUTAGE_WAIT
    }

    async fn awaits_blob_store(self, host: &dyn Host) -> bool {
        self.cause == Cause::BlobStore
            && (OUTAGE_WAIT..OUTSIDE_WAIT_MAX).contains(&self.since.elapsed())
            && host.is_blob_store_down().await
    }
}

/// The drafts of the stack, or none if the submit no longer waits, and when to look again.
type Outcome = (Vec<ChangeId>, Wake);

/// `failing` is set if the last look at this submit has failed.
pub(super) async fn look_at(
    host: &dyn Host,
    id: &ChangeId,
    neighbours: Option<&Neighbours>,
    failing: Option<Failing>,
) -> Result<Outcome> {
    let (own_id, open_count) = (id.clone(), host.open_count());
    let record =
        host.compute(&Budget::unlimited(), move |_, live| read_record(live, &own_id)).await?;
    let ended = (Vec::new(), Wake::OnEvent);
    let Some(waiting) = &record.waiting else { return Ok(ended) };
    let error = match try_to_land(host, id, waiting, neighbours, failing).await {
        Ok(outcome) => return Ok(outcome.unwrap_or(ended)),
        Err(error) => error,
    };
    let reason = format!("{:.1000}", error.message);
    let failing = Failing::after(failing, &error);
    let failing_for = failing.since.elapsed();
    if error.is_retryable() && (failing_for < LOST_CONTENT_WAIT || !error.is_lost_content()) {
        if record.entry.is_some() && failing_for >= STUCK_ENTRY_WAIT && !failing.awaits_provider() {
            return take_step(host, &record, QueueStep::Leave(reason)).await.map(|()| ended);
        } else if record.entry.is_some()
            && (failing.awaits_provider() || failing.awaits_blob_store(host).await)
        {
            take_step(host, &record, QueueStep::Leave(reason)).await?;
        }
        return Err(error);
    } else if host.open_count() != open_count {
        return Err(protocol::Error::unavailable("the replica has reopened its data"));
    }
    let cancel = DraftOperation::CancelWait { submit: waiting.retry_id, reason };
    act_for_submit(host, &record, "cancel", cancel).await.map(|_| ended)
}

/// The result is `None` if the draft has landed. An error that is not retryable ends the submit.
async fn try_to_land(
    host: &dyn Host,
    id: &ChangeId,
    waiting: &WaitingSubmit,
    neighbours: Option<&Neighbours>,
    failing: Option<Failing>,
) -> Result<Option<Outcome>> {
    let target = Target {
        id: id.clone(),
        version: None,
        override_reason: None,
        waiting: Some(waiting.retry_id),
        retry_id: None,
    };
    let token = Arc::new(token_of(waiting, unchecked_paths(host, waiting).await?));
    // The stack may be as large as a land can be, and only that pool has room for it.
    let budget = host.admit(&token.caller, Workload::Upload)?;
    let (_cancel_on_drop, context) = (budget.cancel_on_drop(), RequestContext { token, budget });
    if waiting.token.serial < host.first_serial() {
        let reason = "the submit is from before a loss of data; submit again with a new token";
        return Err(protocol::Error::unauthenticated(reason));
    }
    context.token.check_expiry(host.queue_index().clock.steady_now())?;
    context.token.check_revocation(&host.logged_revocations())?;
    if context.token.check_expiry(trunkline_auth::now()).is_err() {
        let reason = "the leader's clock has jumped, so the submitter's token may have expired";
        if failing.is_none() {
            tracing::warn!(draft = %id, "{reason}");
        }
        return Err(protocol::Error::unavailable(reason));
    }
    let queued = match attempt(host, &context, &target, true).await? {
        Attempt::Landed(_) => return Ok(None),
        Attempt::Unmet(stack, _) => {
            let record = &stack.top().record;
            if record.entry.is_some() {
                let reason = "no policy puts its files under a queue any more".to_owned();
                take_step(host, record, QueueStep::Leave(reason)).await?;
            }
            return Ok(Some((stack.ids(), Wake::OnEvent)));
        }
        Attempt::Queued(queued) => queued,
    };
    if let Some(failing) = failing.filter(|_| queued.stack.top().record.entry.is_none()) {
        if failing.awaits_provider() {
            host.confirm_submitter(context.caller()).await?;
        } else if failing.awaits_blob_store(host).await {
            return Err(protocol::Error::unavailable("the blob store is still down"));
        }
    }
    match Box::pin(advance(host, &context, &queued, neighbours)).await? {
        Wake::Land => {
            host.confirm_submitter(context.caller()).await?;
            let seq = land_from_queue(host, &context, *queued).await?;
            seq.map(|_| None).ok_or_else(keeps_changing)
        }
        wake => Ok(Some((queued.stack.ids(), wake))),
    }
}

/// A token's paths were checked when it submitted, and the files of the stack cannot change while it
/// waits. But release 0.2.0 let an empty path allow everything, so such a token's paths are checked again.
async fn unchecked_paths(host: &dyn Host, waiting: &WaitingSubmit) -> Result<Vec<RepoPath>> {
    if waiting.token.random_serial.is_some() {
        return Ok(Vec::new());
    }
    let (expires, serial) = (waiting.expires, waiting.token.serial);
    let read = move |_: &dyn Host, live: &dyn Tables| {
        let next = token_records(live, (expires, serial.saturating_sub(1))).next().transpose();
        let Some(record) = next.map_err(disk_error)?.filter(|it| it.serial == serial) else {
            return Ok(Vec::new());
        };
        let damaged = |_| protocol::Error::unavailable("the record of the token is damaged");
        let TokenInfo { grant, .. } = codec::decode(&record.description).map_err(damaged)?;
        Ok(if grant.paths.iter().any(RepoPath::is_root) { grant.paths } else { Vec::new() })
    };
    host.compute(&Budget::unlimited(), read).await
}

/// The submitter's token, as far as it matters now.
fn token_of(
    WaitingSubmit { token, actor, is_full_admin, expires, .. }: &WaitingSubmit,
    paths: Vec<RepoPath>,
) -> VerifiedToken {
    let role = if *is_full_admin { protocol::Role::Admin } else { protocol::Role::Land };
    let grant = Grant { name: token.name.clone(), role, paths, acts_for: actor.acts_for.clone() };
    let issuer =
        token.issuer.as_ref().map(|it| Issuer { name: it.name.clone(), serial: it.serial });
    let caller = Caller {
        grant,
        serial: token.serial,
        random_serial: token.random_serial,
        issuer,
        expires: *expires,
        token: String::new(),
    };
    caller.into()
}
