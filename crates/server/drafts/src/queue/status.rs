//! Answers questions about the queue, on any replica.

use trunkline_model::{ChangeId, EntryState, Selection, VersionNumber, codec};
use trunkline_policy::paths_need;
use trunkline_protocol::{
    Caller, EntryStatus, Error, Need, NeedKind, QueuePage, QueueQuery, Result,
};
use trunkline_repo::RequestContext;
use trunkline_state::{DraftRecord, QueueEntry, Tables, disk_error};

use crate::Host;
use crate::line::Line;
use crate::queue_limits::{
    NAMED_ENTRIES_MAX, PAGE_ENTRIES_MAX, RESTARTS_BEFORE_YIELDING, SHARE_PLACES_MAX,
};

/// A message names this many of the entries that an entry waits for.
const MESSAGE_ENTRIES_MAX: usize = 3;

/// A page of the queue, as a quorum confirms it.
pub async fn queue(
    host: &dyn Host,
    context: &RequestContext,
    QueueQuery { path, after, limit }: QueueQuery,
) -> Result<QueuePage> {
    host.confirm().await?;
    let start = after.map_or(0, |place| place.saturating_add(1));
    let limit = limit.map_or(PAGE_ENTRIES_MAX, usize::from).clamp(1, PAGE_ENTRIES_MAX);
    let list = move |line: &Line| {
        let found = line.page(&Selection::from(vec![path]), start, limit + 1);
        let listed = found.iter().take(limit);
        QueuePage {
            entries: listed.map(|entry| status_of(line, entry)).collect(),
            next: (found.len() > limit).then(|| found[limit - 1].place),
            total: line.entries().len() as u64,
        }
    };
    let budget = &context.budget;
    let page = host.compute(budget, |host, live| host.read_queue(live, list)).await?;
    // The page is held decoded, and once more in the answer.
    budget.keep(budget.try_reserve(3 * codec::encoded_len(&page))?);
    Ok(page)
}

/// The status of a draft's entry, if it has one.
pub(crate) fn entry_status(
    host: &dyn Host,
    live: &dyn Tables,
    record: &DraftRecord,
) -> Result<Option<EntryStatus>> {
    let status = |entry| host.read_queue(live, |line| status_of(line, entry));
    record.entry.as_deref().map(status).transpose()
}

pub(super) fn status_of(line: &Line, entry: &QueueEntry) -> EntryStatus {
    let awaited = line.waits_for(entry, NAMED_ENTRIES_MAX);
    let waits_for = Vec::from_iter(awaited.iter().map(|ahead| ahead.id.clone()));
    let versions = Vec::from_iter(awaited.iter().map(|ahead| ahead.version));
    EntryStatus {
        id: entry.id.clone(),
        version: entry.version,
        state: entry.state,
        candidate: entry.candidate,
        message: why_it_waits(entry, &versions),
        waits_for,
        submitter: entry.submitter.clone(),
        restarts: entry.restarts,
        voided_by: entry.voided_by.clone(),
        deadline: entry.deadline,
    }
}

fn why_it_waits(entry: &QueueEntry, waits_for: &[VersionNumber]) -> String {
    let mut parts = vec![match entry.state {
        EntryState::Waiting => "it has a place, and no candidate yet".to_owned(),
        EntryState::Testing => format!(
            "`{}` must pass on {}",
            entry.runs.join("` and `"),
            entry.candidate.unwrap_or_default()
        ),
        EntryState::Passed => "its checks have passed".to_owned(),
        EntryState::Failed => format!("{}, but an entry ahead may be the cause", entry.reason),
        EntryState::Blocked => entry.reason.clone(),
        EntryState::Held => format!(
            "{} has {SHARE_PLACES_MAX} places for the same paths, and it enters when one is free",
            entry.submitter.person()
        ),
    }];
    if !waits_for.is_empty() {
        let (others, nearest) =
            waits_for.split_at(waits_for.len().saturating_sub(MESSAGE_ENTRIES_MAX));
        let names = Vec::from_iter(nearest.iter().map(ToString::to_string));
        let more = if others.is_empty() { "" } else { " and others" };
        parts.push(format!("it waits for {}{more}", names.join(", ")));
    }
    if !entry.voided_by.is_empty() {
        let lands = Vec::from_iter(entry.voided_by.iter().map(ToString::to_string));
        parts.push(format!("lands from outside the queue restarted it ({})", lands.join(", ")));
    }
    if entry.restarts >= RESTARTS_BEFORE_YIELDING {
        parts.push("later entries may pass it".to_owned());
    }
    parts.join("; ")
}

pub(crate) fn queue_need(id: &ChangeId, why: &str) -> Need {
    paths_need(NeedKind::Queue, id, [].into_iter(), &format!("its turn in the queue: {why}"))
}

/// A new version would end the submit, and make the candidates behind it again.
///
/// Anybody can stack a draft on somebody else's. So a draft that is only beneath another person's entry
/// stays open to its first author.
pub(crate) fn refuse_save_of_queued_draft(
    host: &dyn Host,
    live: &dyn Tables,
    caller: &Caller,
    record: &DraftRecord,
) -> Result<()> {
    if host.info().queue.is_none() || caller.grant.is_full_admin() {
        return Ok(());
    }
    let actor = caller.actor();
    let other_submitter = |entry: &QueueEntry| {
        (entry.submitter.person() != actor.person()).then(|| entry.submitter.name.clone())
    };
    let above = |line: &Line| line.entries_above(&record.id).find_map(other_submitter);
    let submitter = match &record.entry {
        Some(entry) => other_submitter(entry),
        None if record.is_owned_by(live, &actor).map_err(disk_error)? => None,
        None => host.read_queue(live, above)?,
    };
    submitter.map_or(Ok(()), |submitter| {
        Err(Error::forbidden(format!(
            "the draft {:?} is in the queue, so only its submitter {submitter} or an administrator \
             may change it; have the submit cancelled first",
            record.id.as_str()
        )))
    })
}
