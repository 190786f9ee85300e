//! Reads one draft, and the feed of events.

use std::collections::BTreeMap;

use tokio::time::timeout;
use trunkline_model::{
    CandidateNumber, ChangeId, CheckRun, DraftChange, DraftEvent, DraftEventKind, DraftState,
    DraftVersion, EventNumber, Layer, Page, RepoPath, VersionNumber, codec,
};
use trunkline_policy::Standing;
use trunkline_protocol::{Draft, DraftEvents, FEED_BATCH_BYTES, PostedComment, Result, Thread};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftRecord, Tables, branch_name, disk_error, read_draft_event, version_changes,
};

use crate::Host;
use crate::queue::entry_status;
use crate::readiness::stack_needs;
use crate::records::{READ_WAIT_MAX, read_existing_version, read_record, state_of};
use crate::stack::LoadedVersion;

/// A page of a file list ends after 1 MiB, and is held both encoded and decoded.
const CHANGES_PAGE_BYTES_MAX: usize = 3 << 20;
const EVENTS_AT_ONCE: u64 = 256;

/// A draft with its whole review, as a quorum confirms it.
pub async fn draft(host: &dyn Host, context: &RequestContext, id: ChangeId) -> Result<Draft> {
    host.confirm().await?;
    as_known(host, context, id).await
}

pub(crate) async fn as_known(
    host: &dyn Host,
    context: &RequestContext,
    id: ChangeId,
) -> Result<Draft> {
    let budget = context.budget.clone();
    let read = move |host: &dyn Host, live: &dyn Tables| {
        let (info, mut record) = (host.info(), read_record(live, &id)?);
        record.void_by_name(live).map_err(disk_error)?;
        // The history is held decoded, and once more in the answer.
        budget.keep(budget.try_reserve(2 * record.history_bytes as usize)?);
        let versions = record.versions.iter().map(|number| read_existing_version(live, *number));
        let versions = versions.collect::<Result<Vec<_>>>()?;
        let newest = versions.last().expect("a draft has a version");
        let (state, mut needs) = (state_of(&record, newest, &info), Vec::new());
        let (mut standings, queue) = (Vec::new(), entry_status(host, live, &record)?);
        if state == DraftState::Open {
            let top = LoadedVersion::of(live, &budget, record.clone(), newest.clone())?;
            let (_, policies) = host.policies();
            standings = top.standings(&policies);
            let why = queue.as_ref().map(|entry| entry.message.as_str());
            (_, needs) = stack_needs(host, live, &budget, top, why)?;
        }
        let (threads, events) = read_history(live, &record)?;
        let checks = record.checks.iter().chain(record.candidate_checks()).cloned().collect();
        let DraftRecord { authors, reviews, landed_as: seq, waiting, ejection, .. } = record;
        let is_open = state == DraftState::Open;
        let candidate = queue.as_ref().and_then(|entry| entry.candidate);
        let running = running_checks(&events, newest.number, candidate);
        let waiting = waiting.map(|waiting| waiting.actor);
        Ok(Draft {
            branch: branch_name(live, record.branch).map_err(disk_error)?,
            id,
            state,
            seq,
            authors,
            versions,
            reviews,
            checks,
            threads,
            events,
            needs,
            waiting,
            queue,
            ejected: ejection.filter(|_| is_open),
            running_checks: Some(running).filter(|runs| is_open && !runs.is_empty()),
            requested_reviewers: record
                .requested_reviewers
                .filter(|names| is_open && !names.is_empty()),
            lapsed_approvals: names_with(&standings, Standing::Lapsed),
            approvals_without_ownership: names_with(&standings, Standing::NotAnOwner),
        })
    };
    host.compute(&context.budget, read).await
}

/// The runs on this version or this candidate that have started, and have had no result since.
fn running_checks(
    events: &[DraftEvent],
    newest: VersionNumber,
    candidate: Option<CandidateNumber>,
) -> Vec<CheckRun> {
    let current = [Some(Layer::Draft(newest)), candidate.map(Layer::Candidate)];
    let mut running = BTreeMap::new();
    for event in events {
        let (name, at, run) = match &event.kind {
            DraftEventKind::CheckStarted(run) => (&run.name, run.at, Some(run)),
            DraftEventKind::Checked(result) => (&result.name, result.at, None),
            _ => continue,
        };
        if let Some(tested) = current.iter().position(|layer| *layer == at.layer()) {
            running.insert((tested, name, &event.actor.name), run);
        }
    }
    running.into_values().flatten().cloned().collect()
}

/// `None` in place of an empty list.
pub(crate) fn names_with(
    standings: &[(String, Standing)],
    wanted: Standing,
) -> Option<Vec<String>> {
    let names = standings.iter().filter(|(_, standing)| *standing == wanted);
    Some(Vec::from_iter(names.map(|(name, _)| name.clone()))).filter(|names| !names.is_empty())
}

/// A draft's comments as threads, and its other events.
fn read_history(live: &dyn Tables, record: &DraftRecord) -> Result<(Vec<Thread>, Vec<DraftEvent>)> {
    let (mut threads, mut events) = (Vec::<Thread>::new(), Vec::new());
    for &number in &record.events {
        let event = read_draft_event(live, number).map_err(disk_error)?;
        let position = |id| threads.binary_search_by_key(&id, |thread| thread.id).ok();
        match event.kind {
            DraftEventKind::Commented(comment) => {
                let (version, actor, time) = (event.version, event.actor, event.time);
                let at = comment.thread.and_then(position);
                let posted = PostedComment { id: number, version, actor, time, comment };
                match at {
                    Some(at) => threads[at].comments.push(posted),
                    None => {
                        threads.push(Thread { id: number, resolved: false, comments: vec![posted] })
                    }
                }
            }
            DraftEventKind::Resolved { thread, resolved } => {
                if let Some(at) = position(thread) {
                    threads[at].resolved = resolved;
                }
                events.push(event);
            }
            _ => events.push(event),
        }
    }
    Ok((threads, events))
}

/// One version of any draft.
pub async fn version(
    host: &dyn Host,
    context: &RequestContext,
    number: VersionNumber,
) -> Result<DraftVersion> {
    host.check_ready()?;
    // A version never changes, so only "not found" needs a quorum.
    if host.info().drafts.is_none_or(|totals| totals.last_version < number) {
        host.confirm().await?;
    }
    host.compute(&context.budget, move |_, live| read_existing_version(live, number)).await
}

/// A page of a version's changes.
pub async fn changes(
    host: &dyn Host,
    context: &RequestContext,
    number: VersionNumber,
    after: RepoPath,
) -> Result<Page<DraftChange, RepoPath>> {
    let version = version(host, context, number).await?;
    let _page = context.budget.reserve(CHANGES_PAGE_BYTES_MAX).await?;
    let read = move |live: &dyn Tables| version_changes(live, &version, &after);
    host.compute(&context.budget, move |_, live| read(live).map_err(disk_error)).await
}

/// The events from a number on. Without a number, the answer only tells where the feed ends.
pub async fn events(
    host: &dyn Host,
    context: &RequestContext,
    from: Option<EventNumber>,
) -> Result<DraftEvents> {
    host.check_ready()?;
    let Some(from) = from.map(|from| from.max(1)) else {
        host.confirm().await?;
        let info = host.info();
        let has_lost_data = host.logged_revocations().first_serial_after_old_losses() > 0;
        return Ok(DraftEvents {
            week: Some(info.week()),
            was_restored: info.was_restored.or(has_lost_data.then_some(true)),
            ..no_events(info.last_draft_event() + 1)
        });
    };
    let Ok(info) =
        timeout(READ_WAIT_MAX, host.reach(move |info| info.last_draft_event() >= from)).await
    else {
        // A replica that is cut off must fail, so that its follower moves to another.
        host.confirm().await?;
        return Ok(no_events(from));
    };
    let read = move |_: &dyn Host, live: &dyn Tables| {
        let (mut events, mut bytes) = (Vec::new(), 0);
        for number in from..=info.last_draft_event().min(from + EVENTS_AT_ONCE - 1) {
            let event = read_draft_event(live, number).map_err(disk_error)?;
            bytes += codec::encoded_len(&event);
            events.push(event);
            if bytes >= FEED_BATCH_BYTES {
                break;
            }
        }
        Ok(DraftEvents { next: from + events.len() as u64, events, week: None, was_restored: None })
    };
    host.compute(&context.budget, read).await
}

/// The answer to a reader who has come to the end of the feed, and will go on at `next`.
fn no_events(next: EventNumber) -> DraftEvents {
    DraftEvents { events: Vec::new(), next, week: None, was_restored: None }
}
