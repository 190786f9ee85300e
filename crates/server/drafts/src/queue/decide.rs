//! Decides the next step of one waiting submit under a queue, and takes it.
//!
//! A decision follows from the replicated state alone, and changes at most one entry. Each change
//! causes an event, after which the leader looks at that entry again.

use std::collections::BTreeSet;
use std::sync::Arc;

use metrics::counter;
use trunkline_model::{
    CandidateNumber, Ejection, EjectionCause, EntryState, Revision, Seq, Timestamp,
};
use trunkline_protocol::{Error, ErrorCode, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftOperation, DraftRecord, EntryPlan, LandRecord, QueueEntry, QueueStep, Tables, disk_error,
    touched_since,
};

use super::plan::{Planned, Planning, plan};
use super::stack::QueuedStack;
use super::terms::RequiredCheck;
use super::trees::{Comparison, LayerParts};
use crate::Host;
use crate::line::{Neighbours, Place};
use crate::queue_limits::{NAMED_CAUSES_MAX, PAUSE_DOUBLINGS_MAX, RESTARTS_BEFORE_YIELDING};
use crate::rebase::rebase_for_submit;
use crate::records::{act_for_submit, read_record};

/// When to look at a submit again, apart from its own events.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Wake {
    OnEvent,
    /// When the entry at this place changes or leaves.
    After(Place),
    /// The same, and that entry must be looked at because its plan is obsolete.
    AfterReplanning(Place),
    At(Timestamp),
    /// Never, because it is the entry's turn, and the caller must land it.
    Land,
}

/// `neighbours` is what the line said of the submit's entry before the stack was read.
pub(crate) async fn advance(
    host: &dyn Host,
    context: &RequestContext,
    queued: &QueuedStack,
    neighbours: Option<&Neighbours>,
) -> Result<Wake> {
    let decision = Decision { host, context, queued, record: &queued.stack.top().record };
    match decision.decide(neighbours).await {
        Err(conflict) if conflict.code == ErrorCode::Conflict => {
            let Error { message, mut paths, .. } = conflict;
            paths.truncate(NAMED_CAUSES_MAX);
            let ejection = Ejection { cause: EjectionCause::Conflict, message, paths };
            decision.take(QueueStep::Eject(ejection)).await
        }
        outcome => outcome,
    }
}

/// Has no effect if the record has changed since it was read. That change has caused an event.
pub(crate) async fn take_step(
    host: &dyn Host,
    record: &DraftRecord,
    step: QueueStep,
) -> Result<()> {
    let counter = match &step {
        QueueStep::Test(..) => Some(counter!("trunkline_queue_candidates_total")),
        QueueStep::Eject(Ejection { cause, .. }) => {
            Some(counter!("trunkline_queue_ejections_total", "cause" => cause.to_string()))
        }
        _ => None,
    };
    let (revision, step) = (record.revision, Box::new(step));
    let operation = DraftOperation::Queue { revision, step };
    if act_for_submit(host, record, &format!("queue {revision}"), operation).await? {
        counter.inspect(|counter| counter.increment(1));
    }
    Ok(())
}

struct Decision<'a> {
    host: &'a dyn Host,
    context: &'a RequestContext,
    queued: &'a QueuedStack,
    /// The top draft's record.
    record: &'a DraftRecord,
}

/// What has made an entry's last tested tree obsolete.
#[derive(Default)]
struct Disturbance {
    /// The lands from outside the queue.
    lands: BTreeSet<Seq>,
    /// Whether any of the lands, from outside or not, was of a draft.
    has_submit: bool,
    /// Whether an entry of the same author has missed its deadline.
    has_own_late_entry: bool,
}

impl Decision<'_> {
    async fn decide(&self, neighbours: Option<&Neighbours>) -> Result<Wake> {
        let QueuedStack { stack, terms, needs, .. } = self.queued;
        let entry = self.record.entry.as_deref();
        if stack.needs_rebase() && !entry.is_some_and(|entry| entry.state.has_place()) {
            self.queued.merge_with_head(self.host, self.context).await?;
        }
        let entry = match (entry, needs.first()) {
            (None, None) => return self.enter().await,
            (None, Some(_)) => return Ok(Wake::OnEvent),
            (Some(_), Some(need)) => {
                return self.take(QueueStep::Leave(need.message.clone())).await;
            }
            (Some(entry), None) => entry,
        };
        let Some(neighbours) = neighbours.filter(|line| line.entry.changed_at == entry.changed_at)
        else {
            // The line has yet to follow the entry's last event.
            return Ok(Wake::OnEvent);
        };
        match (entry.state.has_place(), neighbours.must_stay_outside) {
            (false, true) => return Ok(Wake::OnEvent),
            (false, false) => return self.enter().await,
            (true, true) => {
                return self.update(QueueEntry { state: EntryState::Held, ..entry.clone() }).await;
            }
            (true, false) => {}
        }
        // A result or a policy has changed the guard, and with it those that the entry waits for.
        if (&entry.writes, &entry.guard) != (&terms.writes, &terms.guard) {
            let (writes, guard) = (terms.writes.clone(), terms.guard.clone());
            return self.update(QueueEntry { writes, guard, ..entry.clone() }).await;
        }
        let chain = match &neighbours.chain {
            Ok(chain) => chain,
            Err(place) => return Ok(Wake::After(*place)),
        };
        match plan(self.host, self.context, self.queued, chain.clone()).await? {
            Planning::Done(planned) => self.judge(entry, &planned, chain, neighbours.awaited).await,
            Planning::StaleAhead(place) => Ok(Wake::AfterReplanning(place)),
            Planning::NeedsApproval => self.rebase().await,
            Planning::Blocked(blocked_by, reason) => {
                let (state, plan) = (EntryState::Blocked, EntryPlan::default());
                let outside = QueueEntry { candidate: None, deadline: None, ..entry.clone() };
                self.update(QueueEntry { state, plan, blocked_by, reason, ..outside }).await
            }
        }
    }

    /// Acts on what the results say of the planned tree.
    async fn judge(
        &self,
        entry: &QueueEntry,
        planned: &Planned,
        chain: &[Arc<QueueEntry>],
        awaited: Option<Place>,
    ) -> Result<Wake> {
        let terms = &self.queued.terms;
        let mut comparison =
            Comparison::with(self.host, &self.context.budget, &planned.merged.tree);
        let (mut missing, mut failure) = (Vec::new(), None);
        for check in &terms.checks {
            match terms.verdict(check, &mut comparison).await? {
                None => missing.push(check),
                Some(result) if result.passed => {}
                Some(result) => {
                    let link = result.link.as_ref().map(|link| format!(" ({link})"));
                    let what = format!("failed on {}{}", result.at, link.unwrap_or_default());
                    failure = Some((EjectionCause::Failed, &check.name, what));
                }
            }
        }
        let mut next = QueueEntry { plan: planned.plan.clone(), deadline: None, ..entry.clone() };
        let soonest = missing.iter().min_by_key(|check| check.deadline_seconds);
        if let Some(check) = soonest.filter(|_| failure.is_none()) {
            let (now, seconds) = (trunkline_auth::now(), check.deadline_seconds);
            let names = BTreeSet::from_iter(missing.iter().map(|check| check.name.clone()));
            let running = running_candidate(entry, &missing, &mut comparison).await?;
            let start = if running.is_some() { self.start_of(entry) } else { now };
            let deadline = Timestamp(start.0 + i64::from(seconds));
            (next.state, next.runs) = (EntryState::Testing, Vec::from_iter(names));
            next.deadline = (now <= deadline).then_some(deadline);
            match running {
                None => return self.test(next, entry.state, planned, &mut comparison).await,
                Some(_) if now <= deadline => {
                    return self.settle(next, planned, Wake::OnEvent).await;
                }
                Some(number) => {
                    let what = format!("reported nothing on {number} within {seconds} s");
                    failure = Some((EjectionCause::Deadline, &check.name, what));
                }
            }
        }

        let Some((cause, name, what)) = failure else {
            next.state = EntryState::Passed;
            // Another folder's policy chooses how long an entry whose guard this one writes may take.
            // So this entry waits for such entries only as long as its own policies let a run take.
            let now = trunkline_auth::now();
            let patience = Timestamp(now.0 + i64::from(terms.longest_deadline_seconds()));
            let deadline = entry
                .deadline
                .filter(|_| entry.state == EntryState::Passed)
                .unwrap_or(patience)
                .min(patience);
            next.deadline = Some(deadline);
            let awaited = if now <= deadline { awaited } else { chain.last().map(|it| it.place) };
            return match awaited {
                Some(place) => self.settle(next, planned, Wake::After(place)).await,
                None if self.queued.stack.needs_rebase() => self.rebase().await,
                None => Ok(Wake::Land),
            };
        };
        (next.state, next.reason) = (EntryState::Failed, format!("the check `{name}` {what}"));
        if let Some(suspect) = chain.iter().rfind(|ahead| ahead.state != EntryState::Passed) {
            return self.settle(next, planned, Wake::After(suspect.place)).await;
        }
        let advice = match cause {
            EjectionCause::Deadline => "see that its runner is working, then submit again",
            _ => {
                "pull, fix the draft and submit it again, or only submit again if the run was flaky"
            }
        };
        let message = format!("{}; {advice}", next.reason);
        self.take(QueueStep::Eject(Ejection { cause, message, paths: Vec::new() })).await
    }

    /// A clock that was wrong must neither lengthen nor shorten a deadline or a pause.
    fn start_of(&self, entry: &QueueEntry) -> Timestamp {
        self.host.queue_index().clock.start_of(entry)
    }

    /// Makes a candidate for an entry that was in the state `before`.
    async fn test(
        &self,
        mut next: QueueEntry,
        before: EntryState,
        planned: &Planned,
        comparison: &mut Comparison<'_>,
    ) -> Result<Wake> {
        let Disturbance { lands, has_submit, has_own_late_entry } = match before.is_planned() {
            true => self.disturbance(&next, comparison).await?,
            false => Disturbance::default(),
        };
        let further_restarts = next.restarts.checked_sub(RESTARTS_BEFORE_YIELDING);
        // An entry that yields would otherwise never land in a busy folder. And an author whose
        // runs hang would hold up a folder for one deadline after another.
        if has_submit && further_restarts.is_some() || has_own_late_entry {
            return self.enter().await;
        }
        if !lands.is_empty() {
            let pause = further_restarts.map(|count| 1 << count.min(PAUSE_DOUBLINGS_MAX));
            let end = pause.map(|seconds| Timestamp(self.start_of(&next).0 + seconds));
            if let Some(end) = end.filter(|end| trunkline_auth::now() < *end) {
                return Ok(Wake::At(end));
            }
            counter!("trunkline_queue_restarts_total").increment(1);
            next.restarts += 1;
            next.voided_by.extend(lands);
            next.voided_by.drain(..next.voided_by.len().saturating_sub(NAMED_CAUSES_MAX));
        }
        planned.stage(self.host, self.context).await?;
        planned.keep_parts(self.host, self.context).await?;
        self.host.queue_index().clock.note_start(next.place);
        self.take(QueueStep::Test(next, planned.candidate.clone())).await
    }

    async fn disturbance(
        &self,
        entry: &QueueEntry,
        comparison: &mut Comparison<'_>,
    ) -> Result<Disturbance> {
        let first_result = self.queued.terms.checks.iter().find_map(|check| check.results.first());
        let tested = entry.candidate.map(Revision::Candidate);
        let Some(tested) = tested.or(first_result.map(|result| result.at)) else {
            return Ok(Disturbance::default());
        };
        let (base, paths) = comparison.differences(tested, &entry.guard).await?;
        let (candidate, submitter) = (entry.candidate, entry.submitter.clone());
        let read = move |_: &dyn Host, live: &dyn Tables| {
            let mut found = Disturbance::default();
            for touch in touched_since(live, paths.iter(), base).map_err(disk_error)? {
                let land = LandRecord::read_existing(live, touch.touched_by).map_err(disk_error)?;
                let draft = DraftRecord::read(live, &land.header.change_id).map_err(disk_error)?;
                found.has_submit |= draft.is_some();
                if draft.is_none_or(|draft| draft.landed_from_queue.is_none()) {
                    found.lands.insert(land.seq);
                }
            }
            let parts =
                candidate.map(|number| LayerParts::of_candidate(live, number)).transpose()?;
            for version in parts.into_iter().flat_map(|parts| parts.versions) {
                let draft = read_record(live, &version.draft)?;
                found.has_own_late_entry |= draft.has_author(&submitter)
                    && draft.ejection.is_some_and(|end| end.cause == EjectionCause::Deadline);
            }
            Ok(found)
        };
        self.host.compute(&self.context.budget, read).await
    }

    /// Records a planned entry, unless nothing has changed.
    async fn settle(&self, next: QueueEntry, planned: &Planned, wake: Wake) -> Result<Wake> {
        let recorded = self.record.entry.as_deref();
        if recorded == Some(&next) {
            return Ok(wake);
        } else if recorded.is_none_or(|entry| entry.plan != next.plan) {
            planned.stage(self.host, self.context).await?;
        }
        self.update(next).await
    }

    async fn rebase(&self) -> Result<Wake> {
        rebase_for_submit(self.host, self.context, self.record, self.queued.head).await?;
        Ok(Wake::OnEvent)
    }

    async fn enter(&self) -> Result<Wake> {
        let Some(submit) = &self.record.waiting else { return Ok(Wake::OnEvent) };
        self.take(QueueStep::Enter(self.queued.new_entry(submit.actor.clone()))).await
    }

    async fn update(&self, entry: QueueEntry) -> Result<Wake> {
        self.take(QueueStep::Update(entry)).await
    }

    async fn take(&self, step: QueueStep) -> Result<Wake> {
        take_step(self.host, self.record, step).await.map(|()| Wake::OnEvent)
    }
}

/// The entry's candidate, if CI is running each missing check on it, and the results will hold.
async fn running_candidate(
    entry: &QueueEntry,
    missing: &[&RequiredCheck],
    comparison: &mut Comparison<'_>,
) -> Result<Option<CandidateNumber>> {
    let Some(at) = entry.candidate.map(Revision::Candidate) else { return Ok(None) };
    for check in missing {
        let is_running =
            entry.runs.contains(&check.name) && check.results.iter().all(|result| result.at != at);
        if !is_running || !comparison.is_same(at, &check.guard).await? {
            return Ok(None);
        }
    }
    Ok(entry.candidate)
}
