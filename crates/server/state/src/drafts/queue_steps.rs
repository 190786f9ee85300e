//! Applies the steps of the merge queue, and results on its candidates.

use trunkline_model::{Candidate, CandidateNumber, CheckReport, DraftEventKind, Revision};

use super::apply::Edit;
use super::numbering::skip_ahead;
use super::queue::{CandidateReport, QueueEntry, QueueStep};
use super::room::is_same_check;
use super::rows::candidate_key;
use crate::{LAST_RESULT_FEATURE_LEVEL, Table};

impl Edit<'_, '_> {
    pub(super) fn take_step(&mut self, step: QueueStep) {
        match step {
            QueueStep::Enter(entry) => {
                self.record.entry = None;
                self.set_entry(entry);
            }
            QueueStep::Update(entry) => self.set_entry(entry),
            QueueStep::Test(mut entry, mut candidate) => {
                let (number, runs) = (self.next_candidate(), entry.runs.clone());
                candidate.number = number;
                self.add_candidate(candidate);
                (entry.candidate, entry.candidate_time) = (Some(number), self.time);
                self.set_entry(entry);
                for run in runs {
                    let at = Revision::Candidate(number);
                    self.emit(self.record.newest(), DraftEventKind::Run { run, at });
                }
            }
            QueueStep::Leave(reason) => {
                self.record.entry = None;
                self.emit(self.record.newest(), DraftEventKind::Dequeued { reason });
            }
            QueueStep::Eject(ejection) => {
                self.end_submit(&ejection.message, Some(ejection.cause));
                self.record.ejection = Some(ejection);
            }
        }
    }

    pub(super) fn set_entry(&mut self, mut entry: QueueEntry) {
        self.state.info.queue.get_or_insert_default();
        entry.changed_at = self.state.info.last_draft_event() + 1;
        entry.place = self.record.entry.as_ref().map_or(entry.changed_at, |old| old.place);
        entry.version = self.record.newest();
        self.emit(entry.version, DraftEventKind::Queued { state: entry.state, place: entry.place });
        self.record.entry = Some(Box::new(entry));
    }

    fn next_candidate(&mut self) -> CandidateNumber {
        let was_restored = self.state.info.was_restored.is_some();
        let totals = self.state.info.queue.get_or_insert_default();
        let next = totals.last_candidate.0 + 1;
        let must_skip = !std::mem::replace(&mut totals.has_numbered, true) && was_restored;
        CandidateNumber(if must_skip { skip_ahead(next, self.time) } else { next })
    }

    pub(super) fn add_candidate(&mut self, candidate: Candidate) {
        let number = candidate.number;
        self.state.info.queue.get_or_insert_default().last_candidate = number;
        self.emit(self.record.newest(), DraftEventKind::Candidate(candidate));
        let event = self.state.info.last_draft_event();
        self.state.put(Table::History, &candidate_key(number), &event);
    }

    /// Keeps a result unless a newer candidate has replaced its own. Even then it replaces a kept result
    /// on the same candidate, because the last result decides. Tells whether it is the reporter's first
    /// result of this check on a candidate that counts.
    pub(super) fn report_on_candidate(
        &mut self,
        number: CandidateNumber,
        report: CheckReport,
    ) -> bool {
        let is_same = |old: &CheckReport| is_same_check(old, &report);
        let kept = self.record.candidate_checks().find(|old| is_same(old)).map(|old| old.result.at);
        let newest = self.record.entry.as_ref().and_then(|entry| entry.candidate);
        let is_rerun = kept == Some(report.result.at);
        let is_newest_outside = newest.is_none()
            && self.record.waiting.is_some()
            && !matches!(kept, Some(Revision::Candidate(kept)) if kept > number);
        let counts = newest == Some(number)
            || self.state.info.feature_level >= LAST_RESULT_FEATURE_LEVEL
                && (is_rerun || is_newest_outside);
        let Some(token) = self.token.clone().filter(|_| counts) else { return false };
        let reports = self.record.candidate_reports.get_or_insert_default();
        reports.retain(|old| !is_same(&old.report));
        reports.push(CandidateReport { report, token });
        !is_rerun
    }
}
