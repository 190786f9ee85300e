//! Lands the drafts whose submit waits, once they need nothing more. Only the leader does this.
//!
//! The waiting submits are in the replicated state, so a new leader finds all of them. Two replicas
//! that both believe that they lead do no harm, because a change id lands at most once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};
use trunkline_admission::{Budget, Workload};
use trunkline_auth::VerifiedToken;
use trunkline_model::{ChangeId, DraftEventKind, EventNumber};
use trunkline_protocol::{self as protocol, Caller, Grant, Issuer, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftCommand, DraftOperation, DraftRecord, Tables, WaitingSubmit, disk_error, read_draft_event,
    waiting_drafts,
};

use crate::Host;
use crate::agenda::{Agenda, Submitter};
use crate::records::{propose, read_record};
use crate::submit::{Attempt, Target, attempt};

/// A change of policy makes every waiting draft be judged again, but no more often than this.
const POLICY_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Conflicts, expiry and revocations cause no event, so every draft is also looked at this often.
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// Damage in the blob store may pass. After this long the submit is cancelled, which tells the submitter.
const LOST_CONTENT_WAIT: Duration = Duration::from_secs(20);
const EVENTS_AT_ONCE: u64 = 1024;

/// The leader runs this for as long as it leads. It ends only if the state cannot be read.
pub async fn land_waiting_drafts(host: &dyn Host) -> Result<()> {
    let start = host.reach(move |info| info.drafts.is_some()).await;
    let (mut seen, mut swept_policies) = (start.last_draft_event(), start.policy_version);
    let (mut agenda, mut running) = (Agenda::default(), FuturesUnordered::new());
    let (mut swept_at, mut next_sweep) = (Instant::now(), Instant::now());
    let mut lost_since = BTreeMap::<ChangeId, Instant>::new();
    loop {
        let info = host.info();
        if info.policy_version != swept_policies {
            next_sweep = next_sweep.min(swept_at + POLICY_SWEEP_INTERVAL);
        }
        if Instant::now() >= next_sweep {
            for (draft, submitter) in host
                .compute(&Budget::unlimited(), |_, live| read_submits(live).map_err(disk_error))
                .await?
            {
                agenda.note_submit(draft, submitter);
            }
            (swept_at, swept_policies) = (Instant::now(), info.policy_version);
            next_sweep = swept_at + SWEEP_INTERVAL;
        }
        let through = info.last_draft_event().min(seen + EVENTS_AT_ONCE);
        if through > seen {
            for (draft, submitter) in read_events(host, seen + 1, through).await? {
                agenda.note_event(&draft);
                if let Some(submitter) = submitter {
                    agenda.note_submit(draft, submitter);
                }
            }
            seen = through;
        }
        while let Some(id) = agenda.start_next() {
            let awaits_repair =
                lost_since.get(&id).is_none_or(|it| it.elapsed() < LOST_CONTENT_WAIT);
            running.push(async move {
                let outcome = try_to_land(host, &id, awaits_repair).await;
                if outcome.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
                (id, outcome)
            });
        }
        let news = host.reach(move |now| {
            now.last_draft_event() > seen || now.policy_version != info.policy_version
        });
        tokio::select! {
            biased;
            Some((id, outcome)) = running.next() => {
                match &outcome {
                    Ok(_) => drop(lost_since.remove(&id)),
                    Err(error) if error.is_lost_content() => {
                        lost_since.entry(id.clone()).or_insert_with(Instant::now);
                    }
                    Err(_) => {}
                }
                agenda.finish(id, outcome.ok());
            }
            _ = news => {}
            () = sleep_until(next_sweep) => {}
        }
    }
}

/// Each draft whose submit waits.
fn read_submits(live: &dyn Tables) -> std::io::Result<Vec<(ChangeId, Submitter)>> {
    let mut submits = Vec::new();
    for id in waiting_drafts(live)? {
        let waiting = DraftRecord::read(live, &id)?.and_then(|record| record.waiting);
        submits.extend(waiting.map(|it| (id, it.actor.person().to_owned())));
    }
    Ok(submits)
}

/// For each event that can bear on a submit: its draft, and who submits if a submit starts to wait.
async fn read_events(
    host: &dyn Host,
    from: EventNumber,
    through: EventNumber,
) -> Result<Vec<(ChangeId, Option<Submitter>)>> {
    let read = move |live: &dyn Tables| {
        let mut events = Vec::new();
        for number in from..=through {
            let event = read_draft_event(live, number)?;
            if !matches!(event.kind, DraftEventKind::Commented(_) | DraftEventKind::Resolved { .. })
            {
                let starts_waiting = event.kind == DraftEventKind::SubmitWaiting;
                events.push((event.draft, starts_waiting.then(|| event.actor.person().to_owned())));
            }
        }
        Ok(events)
    };
    host.compute(&Budget::unlimited(), move |_, live| read(live).map_err(disk_error)).await
}

/// Lands a waiting draft, or cancels its submit if the draft can never land as it is. If the draft
/// goes on waiting, the result lists the drafts of its stack.
async fn try_to_land(host: &dyn Host, id: &ChangeId, awaits_repair: bool) -> Result<Vec<ChangeId>> {
    let (own_id, open_count) = (id.clone(), host.open_count());
    let record =
        host.compute(&Budget::unlimited(), move |_, live| read_record(live, &own_id)).await?;
    let Some(waiting) = record.waiting else { return Ok(Vec::new()) };
    let target = Target {
        id: id.clone(),
        version: None,
        override_reason: None,
        waiting: Some(waiting.retry_id),
        retry_id: None,
    };
    let land = async {
        let token = Arc::new(token_of(&waiting));
        // The stack may be as large as a land can be, and only that pool has room for it.
        let budget = host.admit(&token.caller, Workload::Upload)?;
        let (_cancel_on_drop, context) =
            (budget.cancel_on_drop(), RequestContext { token, budget });
        if waiting.token.serial < host.first_serial() {
            let reason = "the submit is from before a loss of data; submit again with a new token";
            return Err(protocol::Error::unauthenticated(reason));
        }
        context.token.check_expiry(trunkline_auth::now())?;
        context.token.check_revocation(&host.logged_revocations())?;
        attempt(host, &context, &target, true).await
    };
    let reason = match land.await {
        Ok(Attempt::Landed(_)) => return Ok(Vec::new()),
        Ok(Attempt::Unmet(unmet)) => return Ok(unmet.drafts),
        Err(error) if error.is_retryable() && (awaits_repair || !error.is_lost_content()) => {
            return Err(error);
        }
        Err(error) => format!("{:.1000}", error.message),
    };
    if host.open_count() != open_count {
        return Err(protocol::Error::unavailable("the replica has reopened its data"));
    }
    // The submitter's token may be the very reason, so the server acts without it.
    let command = DraftCommand {
        is_by_administrator: None,
        token: None,
        actor: waiting.actor,
        time: trunkline_auth::now(),
        id: id.clone(),
        retry_id: waiting.retry_id.step("cancel"),
        operation: DraftOperation::CancelWait { submit: waiting.retry_id, reason },
    };
    propose(host, &Budget::unlimited(), command).await.map(|_| Vec::new())
}

/// The submitter's token, as far as it matters now. Its paths were checked when it submitted, and
/// the files of the stack cannot change while it waits.
fn token_of(
    WaitingSubmit { token, actor, is_full_admin, expires, .. }: &WaitingSubmit,
) -> VerifiedToken {
    let role = if *is_full_admin { protocol::Role::Admin } else { protocol::Role::Land };
    let grant = Grant {
        name: token.name.clone(),
        role,
        paths: Vec::new(),
        acts_for: actor.acts_for.clone(),
    };
    let issuer =
        token.issuer.as_ref().map(|it| Issuer { name: it.name.clone(), serial: it.serial });
    let caller =
        Caller { grant, serial: token.serial, issuer, expires: *expires, token: String::new() };
    caller.into()
}
