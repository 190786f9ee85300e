//! Lists drafts, each with what keeps it from landing.

use std::collections::BTreeSet;

use trunkline_admission::Budget;
use trunkline_model::{ChangeId, DraftEventKind, DraftState, EjectionCause, Vote};
use trunkline_policy::{Exemptions, Policies, Standing};
use trunkline_protocol::{DraftPage, DraftQuery, DraftSummary, Need, NeedKind, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftRecord, StateInfo, Tables, branch_name, disk_error, drafts_in_state, read_draft_event,
};

use crate::Host;
use crate::read::names_with;
use crate::readiness::stack_needs;
use crate::records::{CHANGE_MEMORY_BYTES, ancestry, read_existing_version, read_record, state_of};
use crate::stack::LoadedVersion;

/// How many drafts one page of a list holds at most.
const PAGE_DRAFTS_MAX: usize = 100;
/// A page also ends after this much work, counted in changes read. That takes about 0.2 s.
const PAGE_WORK_MAX: u64 = 200_000;
/// Every fetch in version 0 of Git's protocol asks for a brief page.
const BRIEF_PAGE_WORK_MAX: u64 = 25_000;
/// Looking at one draft costs about as much as reading this many of its changes.
const DRAFT_WORK: u64 = 20;
/// Judging a draft by one policy, with all that it inherits, can cost as much as this many changes.
const POLICY_WORK: u64 = 100;
/// A list shows this many characters of the first line of each message.
const TITLE_CHARS_MAX: usize = 200;
/// Looking for the conflicts of one change costs about as much as reading this many changes.
const CONFLICT_WORK: u64 = 5;
/// A cancelled submit is sought among this many of a draft's newest events.
const RECENT_EVENTS: usize = 32;

/// A page of the drafts that meet a query.
pub async fn list(
    host: &dyn Host,
    context: &RequestContext,
    query: DraftQuery,
) -> Result<DraftPage> {
    host.confirm().await?;
    let budget = context.budget.clone();
    let list = move |host: &dyn Host, live: &dyn Tables| {
        let (info, (_, policies)) = (host.info(), host.policies());
        let wanted = query.state.unwrap_or(DraftState::Open);
        let stored = if wanted == DraftState::Expired { DraftState::Open } else { wanted };
        let mut search = Search {
            host,
            live,
            budget: &budget,
            info,
            policies: &policies,
            query: &query,
            wanted,
            work: 0,
        };
        let work_max =
            if query.is_brief == Some(true) { BRIEF_PAGE_WORK_MAX } else { PAGE_WORK_MAX };
        let mut drafts = Vec::new();
        let beneath = query.on_top_of.as_ref().map(|id| read_record(live, id)).transpose()?;
        for row in drafts_in_state(live, stored, query.after) {
            let (newest, id) = row.map_err(disk_error)?;
            // A version is always newer than the one beneath it.
            if beneath.as_ref().is_some_and(|lower| newest < lower.versions[0]) {
                break;
            }
            drafts.extend(search.summary_if_wanted(&id, beneath.as_ref())?);
            if drafts.len() == PAGE_DRAFTS_MAX || search.work >= work_max {
                return Ok(DraftPage { drafts, next: Some(newest) });
            }
        }
        Ok(DraftPage { drafts, next: None })
    };
    host.compute(&context.budget, list).await
}

struct Search<'a> {
    host: &'a dyn Host,
    live: &'a dyn Tables,
    budget: &'a Budget,
    info: StateInfo,
    policies: &'a Policies,
    query: &'a DraftQuery,
    wanted: DraftState,
    work: u64,
}

impl Search<'_> {
    fn summary_if_wanted(
        &mut self,
        id: &ChangeId,
        beneath: Option<&DraftRecord>,
    ) -> Result<Option<DraftSummary>> {
        let DraftQuery { author, reviewer, path, only_awaiting, is_brief, .. } = self.query;
        let record = read_record(self.live, id)?;
        self.work += DRAFT_WORK;
        if author.as_ref().is_some_and(|author| !record.authors.contains(author)) {
            return Ok(None);
        }
        let newest = read_existing_version(self.live, record.newest())?;
        let state = state_of(&record, &newest, &self.info);
        let lies_on = |lower: &DraftRecord| {
            newest.parent.is_some_and(|parent| lower.versions.contains(&parent))
        };
        if state != self.wanted || !beneath.is_none_or(lies_on) {
            return Ok(None);
        }
        let tells_needs = state == DraftState::Open && *is_brief != Some(true);
        // The files are charged only while this one draft is looked at.
        let (mut draft, mut _memory) = (None, None);
        if tells_needs || path.is_some() {
            self.work += newest.change_count;
            _memory =
                Some(self.budget.try_reserve(newest.change_count as usize * CHANGE_MEMORY_BYTES)?);
            let loaded =
                LoadedVersion::of(self.live, &Budget::unlimited(), record.clone(), newest.clone())?;
            if let Some(path) = path
                && !loaded.reviewed.files.iter().any(|file| path.covers(&file.path))
            {
                return Ok(None);
            }
            draft = Some(loaded).filter(|_| tells_needs);
        }
        let DraftRecord { authors, reviews, landed_as: seq, waiting, .. } = record;
        let mut summary = DraftSummary {
            branch: branch_name(self.live, record.branch).map_err(disk_error)?,
            newest,
            state,
            seq,
            authors,
            reviews,
            needs: Vec::new(),
            awaits_reviewer: false,
            approvers: None,
            failed_checks: None,
            waiting: waiting.map(|submit| submit.actor),
            submit_cancelled: None,
            ejection_cause: None,
        };
        if let Some(draft) = &draft {
            self.add_review(&mut summary, draft);
        }
        if let Some(reviewer) = reviewer {
            let has_voted = summary.reviews.iter().any(|review| review.actor.name == *reviewer);
            if !summary.awaits_reviewer && (!has_voted || *only_awaiting == Some(true)) {
                return Ok(None);
            }
        }
        if let Some(draft) = draft {
            if let Some((reason, cause)) = self.cancellation(&draft.reviewed.record)? {
                (summary.submit_cancelled, summary.ejection_cause) = (Some(reason), cause);
            }
            summary.needs = self.needs_of_stack(draft)?;
        }
        let title = summary.newest.message.lines().next().unwrap_or_default();
        summary.newest.message = title.chars().take(TITLE_CHARS_MAX).collect();
        Ok(Some(summary))
    }

    /// Adds what the policy makes of the draft's own votes and results.
    fn add_review(&mut self, summary: &mut DraftSummary, draft: &LoadedVersion) {
        self.work += self.policy_work(draft);
        let needs = draft.needs(self.policies, Exemptions::default(), false);
        summary.approvers = names_with(&draft.standings(self.policies), Standing::Counts);
        let reports = &draft.reviewed.record.checks;
        let has_failed = |name: &&String| {
            let check = self.policies.find_check(name).ok().flatten();
            let mut failures = reports.iter().filter(|report| !report.result.passed);
            check.is_some_and(|check| failures.any(|report| check.is_answered_by(report)))
        };
        let needed = needs.iter().filter_map(|need| need.check.as_ref());
        let failed = Vec::from_iter(needed.filter(has_failed).cloned());
        summary.failed_checks = Some(failed).filter(|names| !names.is_empty());
        let mut requested = draft.reviewed.record.requested_reviewers.iter();
        summary.awaits_reviewer = self.query.reviewer.as_ref().is_some_and(|name| {
            requested.any(|asked| asked.contains(name)) || self.awaits(summary, &needs, name)
        });
    }

    /// Whether it is this reviewer's turn.
    fn awaits(&self, draft: &DraftSummary, needs: &[Need], reviewer: &String) -> bool {
        let can_give = |kind| {
            let mut who = needs.iter().filter(|need| need.kind == kind).flat_map(|need| &need.who);
            who.any(|listed| self.policies.includes(listed, reviewer))
        };
        match draft.reviews.iter().find(|review| review.actor.name == *reviewer) {
            // After a block it is the author's turn, until the next save.
            Some(own) if own.vote == Vote::Block => {
                own.version < draft.newest.saved_as()
                    && (can_give(NeedKind::Unblock) || can_give(NeedKind::Approval))
            }
            // A large group is listed by its name, whoever of its members has approved or is an author.
            _ => {
                can_give(NeedKind::Approval)
                    && !draft.authors.contains(reviewer)
                    && !draft.approvers.iter().flatten().any(|name| name == reviewer)
            }
        }
    }

    fn needs_of_stack(&mut self, top: LoadedVersion) -> Result<Vec<NeedKind>> {
        let beneath = ancestry(self.live, top.reviewed.version.parent)?;
        let change_count: u64 = beneath.iter().map(|version| version.change_count).sum();
        let _memory = self.budget.try_reserve(change_count as usize * CHANGE_MEMORY_BYTES)?;
        self.work += DRAFT_WORK * beneath.len() as u64
            + CONFLICT_WORK * (change_count + top.reviewed.version.change_count);
        let why = top.reviewed.record.entry.as_ref().map(|_| "it is an entry");
        let (stack, needs) = stack_needs(self.host, self.live, &Budget::unlimited(), top, why)?;
        self.work +=
            stack.drafts.iter().rev().skip(1).map(|draft| self.policy_work(draft)).sum::<u64>();
        let kinds = needs.into_iter().map(|need| need.kind);
        Ok(Vec::from_iter(BTreeSet::from_iter(kinds)))
    }

    fn policy_work(&self, draft: &LoadedVersion) -> u64 {
        let governed = self.policies.govern(&draft.reviewed.files, Exemptions::default());
        POLICY_WORK * governed.policy_count() as u64
    }

    fn cancellation(
        &mut self,
        record: &DraftRecord,
    ) -> Result<Option<(String, Option<EjectionCause>)>> {
        for &number in record.events.iter().rev().take(RECENT_EVENTS) {
            self.work += DRAFT_WORK;
            match read_draft_event(self.live, number).map_err(disk_error)?.kind {
                DraftEventKind::SubmitCancelled { reason, cause } => {
                    return Ok(Some((reason, cause)));
                }
                DraftEventKind::SubmitWaiting | DraftEventKind::Saved => break,
                _ => {}
            }
        }
        Ok(None)
    }
}
