//! What a backup adds to the events of a draft, so that a restore builds the same record.
//!
//! The events alone do not say which votes a revocation had voided when the draft landed. Nor do they say
//! which results on candidates the queue kept, because that depends on the policy and on the queue's entry.

use minicbor::{Decode, Encode};
use trunkline_model::{CheckReport, DraftEvent, DraftEventKind, Ejection, Review, Revision};

use super::DraftRecord;
use super::queue::CandidateReport;
use super::room::is_same_check;
use crate::TokenId;

/// What a draft showed when a backup read one of its events.
///
/// That was after the event, and perhaps after the backup's last event. So a standing only selects among
/// the things that the events up to its own have made.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct DraftStanding {
    /// The votes.
    #[n(0)]
    pub reviews: Vec<Review>,
    /// The results, including those on candidates.
    #[n(1)]
    pub checks: Vec<CheckReport>,
    /// Why the queue had ended the last submit.
    #[n(2)]
    pub ejection: Option<Ejection>,
}

/// What the queue has left in a record: the results on candidates, and the ejection.
pub(super) type QueueTraces = (Option<Vec<CandidateReport>>, Option<Ejection>);

fn is_candidate(revision: Revision) -> bool {
    matches!(revision, Revision::Candidate(_))
}

impl DraftStanding {
    /// Whether the event leaves open what it has done to the record.
    pub fn is_needed_by(event: &DraftEvent) -> bool {
        use DraftEventKind::*;
        match &event.kind {
            Landed { .. } | Rebased | SubmitWaiting => true,
            Checked(result) => is_candidate(result.at),
            SubmitCancelled { cause, .. } => cause.is_some(),
            Saved
            | Voted { .. }
            | Commented(_)
            | Resolved { .. }
            | Run { .. }
            | Abandoned
            | Renewed { .. }
            | Queued { .. }
            | Dequeued { .. }
            | Candidate(_)
            | CheckStarted(_)
            | ReviewRequested { .. } => false,
        }
    }

    /// Leaves out what the event does not need.
    #[must_use]
    pub fn part_for(&self, event: &DraftEvent) -> Self {
        let mut part = self.clone();
        if !matches!(event.kind, DraftEventKind::Landed { .. }) {
            part.reviews.clear();
            part.checks.retain(|report| is_candidate(report.result.at));
        }
        part
    }

    /// Drops the votes and results that did not stand when the draft landed.
    pub(super) fn settle_landed(&self, record: &mut DraftRecord) {
        record.reviews.retain(|review| self.reviews.contains(review));
        // A voided result may have kept one for an older version out of the repeated record.
        record.checks =
            self.checks.iter().filter(|it| !is_candidate(it.result.at)).cloned().collect();
    }

    /// The traces after `event`, given those before it. `token` is that of the actor, unless the event is void.
    pub(super) fn traces_after(
        &self,
        event: &DraftEvent,
        token: Option<TokenId>,
        before: QueueTraces,
    ) -> QueueTraces {
        let (mut reports, mut ejection) = (before.0.unwrap_or_default(), before.1);
        if let (DraftEventKind::Checked(result), Some(token)) = (&event.kind, token) {
            let report = CheckReport {
                actor: event.actor.clone(),
                result: result.clone(),
                version: event.version,
            };
            if self.checks.contains(&report) {
                reports.retain(|old| !is_same_check(&old.report, &event.actor, &result.name));
                reports.push(CandidateReport { report, token });
            }
        }
        if let DraftEventKind::SubmitCancelled { reason, .. } = &event.kind {
            ejection = self.ejection.clone().filter(|it| it.message == *reason);
        }
        let place =
            |it: &CandidateReport| self.checks.iter().position(|report| *report == it.report);
        reports.retain(|it| place(it).is_some());
        reports.sort_by_cached_key(place);
        (
            Some(reports).filter(|it| !it.is_empty()),
            ejection.filter(|it| Some(it) == self.ejection.as_ref()),
        )
    }
}
