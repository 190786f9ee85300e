//! Reads one draft, lists of drafts, and the feed of their events.

use tokio::time::timeout;
use trunkline_admission::Budget;
use trunkline_model::{
    ChangeId, DraftChange, DraftEvent, DraftEventKind, DraftState, DraftVersion, EventNumber, Page,
    RepoPath, VersionNumber, Vote, codec,
};
use trunkline_policy::{Exemptions, Policies};
use trunkline_protocol::{
    Draft, DraftEvents, DraftPage, DraftQuery, DraftSummary, FEED_BATCH_BYTES, NeedKind,
    PostedComment, Result, Thread,
};
use trunkline_repo::RequestContext;
use trunkline_state::{DraftRecord, StateInfo, drafts_in_state, read_draft_event, version_changes};

use super::stack::{CHANGE_MEMORY_BYTES, LoadedVersion, Stack};
use super::{read_existing_version, read_record, state_of};
use crate::service::{READ_WAIT_MAX, Replica, disk_error};
use crate::state::LiveState;

/// How many drafts one page of a list holds at most.
const PAGE_DRAFTS_MAX: usize = 100;
/// A page also ends after this much work, counted in changes read. That takes about 0.2 s.
const PAGE_WORK_MAX: u64 = 200_000;
/// Looking at one draft costs about as much as reading this many of its changes.
const DRAFT_WORK: u64 = 20;
/// Judging a draft by one policy, with all that it inherits, can cost as much as this many changes.
const POLICY_WORK: u64 = 100;
/// A list shows this many characters of the first line of each message.
const TITLE_CHARS_MAX: usize = 200;
/// A page of a file list ends after 1 MiB, and is held both encoded and decoded.
const CHANGES_PAGE_BYTES_MAX: usize = 3 << 20;
const EVENTS_AT_ONCE: u64 = 256;

pub(super) async fn draft(
    replica: &Replica,
    context: &RequestContext,
    id: ChangeId,
) -> Result<Draft> {
    let budget = context.budget.clone();
    let read = move |replica: &Replica, live: &LiveState| {
        let (info, record) = (replica.state.info(), read_record(live, &id)?);
        // The history is held decoded, and once more in the answer.
        budget.keep(budget.try_reserve(2 * record.history_bytes as usize)?);
        let versions = record.versions.iter().map(|number| read_existing_version(live, *number));
        let versions = versions.collect::<Result<Vec<_>>>()?;
        let newest = versions.last().expect("a draft has a version");
        let (state, mut needs) = (state_of(&record, newest, &info), Vec::new());
        if state == DraftState::Open {
            let top = LoadedVersion::of(live, &budget, record.clone(), newest.clone())?;
            let stack = Stack::load(live, &budget, &info, top)?;
            needs = stack.other_needs();
            needs.extend(stack.policy_needs(&replica.state.policies().1, None));
        }
        let (threads, events) = read_history(live, &record)?;
        let DraftRecord { authors, reviews, checks, landed_as: seq, waiting, .. } = record;
        let waiting = waiting.map(|waiting| waiting.actor);
        Ok(Draft {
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
        })
    };
    replica.compute(&context.budget, read).await
}

/// A draft's comments as threads, and its other events.
fn read_history(live: &LiveState, record: &DraftRecord) -> Result<(Vec<Thread>, Vec<DraftEvent>)> {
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

pub(super) async fn list(
    replica: &Replica,
    context: &RequestContext,
    query: DraftQuery,
) -> Result<DraftPage> {
    let budget = context.budget.clone();
    let list = move |replica: &Replica, live: &LiveState| {
        let (info, (_, policies)) = (replica.state.info(), replica.state.policies());
        let wanted = query.state.unwrap_or(DraftState::Open);
        let stored = if wanted == DraftState::Expired { DraftState::Open } else { wanted };
        let mut search = Search {
            live,
            budget: &budget,
            info,
            policies: &policies,
            query: &query,
            wanted,
            work: 0,
        };
        let mut drafts = Vec::new();
        for row in drafts_in_state(live, stored, query.after) {
            let (newest, id) = row.map_err(disk_error)?;
            drafts.extend(search.summary_if_wanted(&id)?);
            if drafts.len() == PAGE_DRAFTS_MAX || search.work >= PAGE_WORK_MAX {
                return Ok(DraftPage { drafts, next: Some(newest) });
            }
        }
        Ok(DraftPage { drafts, next: None })
    };
    replica.compute(&context.budget, list).await
}

struct Search<'a> {
    live: &'a LiveState,
    budget: &'a Budget,
    info: StateInfo,
    policies: &'a Policies,
    query: &'a DraftQuery,
    wanted: DraftState,
    work: u64,
}

impl Search<'_> {
    fn summary_if_wanted(&mut self, id: &ChangeId) -> Result<Option<DraftSummary>> {
        let DraftQuery { author, reviewer, path, .. } = self.query;
        let record = read_record(self.live, id)?;
        self.work += DRAFT_WORK;
        if author.as_ref().is_some_and(|author| !record.authors.contains(author)) {
            return Ok(None);
        }
        let mut newest = read_existing_version(self.live, record.newest())?;
        let state = state_of(&record, &newest, &self.info);
        if state != self.wanted {
            return Ok(None);
        }
        let (mut needs, mut awaits_reviewer) = (Vec::new(), false);
        let is_judged = state == DraftState::Open && !self.policies.is_empty();
        if is_judged || path.is_some() {
            self.work += newest.change_count;
            // The files are charged only while this one draft is looked at.
            let _files =
                self.budget.try_reserve(newest.change_count as usize * CHANGE_MEMORY_BYTES)?;
            let draft =
                LoadedVersion::of(self.live, &Budget::unlimited(), record.clone(), newest.clone())?;
            if path
                .as_ref()
                .is_some_and(|path| !draft.changes.iter().any(|it| path.covers(&it.change.path)))
            {
                return Ok(None);
            }
            let governed = self.policies.govern(&draft.reviewed.files, Exemptions::default());
            self.work += POLICY_WORK * governed.policy_count() as u64;
            for need in
                draft.needs(self.policies, Exemptions::default()).into_iter().filter(|_| is_judged)
            {
                let can_give =
                    |name: &String| need.who.iter().any(|who| self.policies.includes(who, name));
                awaits_reviewer |=
                    need.kind == NeedKind::Approval && reviewer.as_ref().is_some_and(can_give);
                needs.push(need.kind);
            }
            needs.sort();
            needs.dedup();
        }
        if let Some(reviewer) = reviewer {
            let vote = record.reviews.iter().find(|review| review.actor.name == *reviewer);
            // A large group is listed by its name, whoever of its members has approved or is an author.
            let has_approved =
                vote.is_some_and(|it| it.vote == Vote::Approve && it.version == newest.number);
            awaits_reviewer &= !has_approved && !record.authors.contains(reviewer);
            if vote.is_none() && !awaits_reviewer {
                return Ok(None);
            }
        }
        newest.message = newest
            .message
            .lines()
            .next()
            .unwrap_or_default()
            .chars()
            .take(TITLE_CHARS_MAX)
            .collect();
        let DraftRecord { authors, reviews, landed_as: seq, .. } = record;
        Ok(Some(DraftSummary { newest, state, seq, authors, reviews, needs, awaits_reviewer }))
    }
}

pub(super) async fn version(
    replica: &Replica,
    context: &RequestContext,
    number: VersionNumber,
) -> Result<DraftVersion> {
    replica.check_ready()?;
    // A version never changes, so only "not found" needs a quorum.
    if replica.state.info().drafts.is_none_or(|totals| totals.last_version < number) {
        replica.confirm().await?;
    }
    replica.compute(&context.budget, move |_, live| read_existing_version(live, number)).await
}

pub(super) async fn changes(
    replica: &Replica,
    context: &RequestContext,
    number: VersionNumber,
    after: RepoPath,
) -> Result<Page<DraftChange, RepoPath>> {
    let version = version(replica, context, number).await?;
    let _page = context.budget.reserve(CHANGES_PAGE_BYTES_MAX).await?;
    let read = move |live: &LiveState| version_changes(live, &version, &after);
    replica.compute(&context.budget, move |_, live| read(live).map_err(disk_error)).await
}

pub(super) async fn events(
    replica: &Replica,
    context: &RequestContext,
    from: Option<EventNumber>,
) -> Result<DraftEvents> {
    replica.check_ready()?;
    let Some(from) = from.map(|from| from.max(1)) else {
        replica.confirm().await?;
        let info = replica.state.info();
        let none = no_events(replica, context, info.last_draft_event() + 1).await?;
        return Ok(DraftEvents {
            week: Some(info.week()),
            was_restored: info.was_restored,
            ..none
        });
    };
    let Ok(info) =
        timeout(READ_WAIT_MAX, replica.state.reach(move |info| info.last_draft_event() >= from))
            .await
    else {
        // A replica that is cut off must fail, so that its follower moves to another.
        replica.confirm().await?;
        return no_events(replica, context, from).await;
    };
    let read = move |replica: &Replica, live: &LiveState| {
        let (mut events, mut bytes) = (Vec::new(), 0);
        for number in from..=info.last_draft_event().min(from + EVENTS_AT_ONCE - 1) {
            let event = read_draft_event(live, number).map_err(disk_error)?;
            bytes += codec::encoded_len(&event);
            events.push(event);
            if bytes >= FEED_BATCH_BYTES {
                break;
            }
        }
        // The era is read last, so that no event in the answer is from a later one.
        let (era, next) = (replica.known_era()?, from + events.len() as u64);
        let previous = (era > 0 && from > 1).then(|| read_draft_event(live, from - 1));
        let previous_time = previous.transpose().map_err(disk_error)?.map(|event| event.time);
        Ok(DraftEvents {
            events,
            next,
            week: None,
            era: Some(era),
            previous_time,
            was_restored: None,
        })
    };
    replica.compute(&context.budget, read).await
}

/// The answer to a reader who has come to the end of the feed, and will go on at `next`.
async fn no_events(
    replica: &Replica,
    context: &RequestContext,
    next: EventNumber,
) -> Result<DraftEvents> {
    let (era, mut previous_time) = (replica.known_era()?, None);
    if era > 0 && (1..=replica.state.info().last_draft_event()).contains(&(next - 1)) {
        let read = move |_: &Replica, live: &LiveState| {
            read_draft_event(live, next - 1).map_err(disk_error)
        };
        previous_time = Some(replica.compute(&context.budget, read).await?.time);
    }
    Ok(DraftEvents {
        events: Vec::new(),
        next,
        week: None,
        era: Some(era),
        previous_time,
        was_restored: None,
    })
}
