//! What a stack must prove in order to land through the queue, and the proof.

use std::collections::BTreeMap;
use std::sync::Arc;

use trunkline_admission::Budget;
use trunkline_model::{CandidateNumber, CheckReport, CheckResult, Guard, RepoPath, Revision};
use trunkline_policy::{DEADLINE_SECONDS_DEFAULT, Exemptions, Governed, Policies};
use trunkline_protocol::{Error, ErrorCode, LandRequest, Result};
use trunkline_state::Tables;

use super::trees::Comparison;
use crate::base_tree::with_changes;
use crate::named_paths::folder_for_absent_input;
use crate::{Host, ReviewedVersion};

/// The checks that a stack under a queue requires, with the results that may meet them.
#[derive(Clone, PartialEq)]
pub(crate) struct Terms {
    pub(super) checks: Vec<RequiredCheck>,
    /// Covers the stack's files.
    pub(super) writes: Guard,
    /// Covers those files, and the guard of each check.
    pub(super) guard: Guard,
    /// The unchecked inputs that name nothing, each with the folder that is guarded in its place.
    absent_inputs: BTreeMap<RepoPath, RepoPath>,
}

#[derive(Clone, PartialEq)]
pub(super) struct RequiredCheck {
    pub(super) name: String,
    /// The guard of each passed result below, with the stack's own files.
    pub(super) guard: Guard,
    /// The newest result on a candidate, and then the one on the draft itself. The first whose tree
    /// is the right one decides.
    pub(super) results: Vec<CheckResult>,
    pub(super) deadline_seconds: u32,
    /// The paths in the guard that may be misspelt, because nobody looked for them when their policy landed.
    unchecked_inputs: Vec<RepoPath>,
}

fn candidate_of(report: &&CheckReport) -> Option<CandidateNumber> {
    if let Revision::Candidate(number) = report.result.at { Some(number) } else { None }
}

impl Terms {
    /// The result is `None` if no file of the stack lies under a queue, as on a release branch.
    /// `exemptions` tells what each draft is exempt from.
    pub(crate) fn of(
        policies: &Policies,
        drafts: &[&Arc<ReviewedVersion>],
        exemptions: impl Fn(&ReviewedVersion) -> Exemptions,
    ) -> Option<Terms> {
        let governed = drafts.iter().map(|draft| policies.govern(&draft.files, exemptions(draft)));
        let governed = Vec::from_iter(governed);
        let top = &drafts.last()?.record;
        if top.branch.is_some() || !governed.iter().any(Governed::is_queued) {
            return None;
        }
        let files = drafts.iter().flat_map(|draft| &draft.files);
        let writes = Guard::from_iter(files.map(|file| file.path.clone()));

        let mut checks = Vec::new();
        for check in Governed::checks_of_all(&governed) {
            let counts = |report: &&CheckReport| check.is_answered_by(report);
            let on_candidate = top.candidate_checks().filter(counts).max_by_key(candidate_of);
            let on_draft = top.checks.iter().filter(counts).max_by_key(|report| report.version);
            let reports = on_candidate.into_iter().chain(on_draft);
            let mut results = Vec::from_iter(reports.map(|report| report.result.clone()));
            // A run that fails often cannot tell what it would have read.
            let newest = results.iter().find(|result| result.passed || result.guard.is_some());
            let sent = newest.and_then(|result| result.guard.clone());
            results.retain(|result| !result.passed || result.guard == sent);
            let (inputs, unchecked_inputs) = match &sent {
                Some(sent) => (Vec::from_iter(sent.paths()), Vec::new()),
                None => (Vec::from_iter(check.default_guard()), check.unchecked_inputs().to_vec()),
            };
            checks.push(RequiredCheck {
                name: check.name().into_owned(),
                guard: inputs.into_iter().chain(writes.paths()).cloned().collect(),
                results,
                deadline_seconds: check.deadline_seconds(),
                unchecked_inputs,
            });
        }
        // A failure has replaced the pass whose guard chose the candidate's entries. Any of them may be its cause.
        let has_failure = top.candidate_checks().any(|report| !report.result.passed);
        let tested = top.entry.as_ref().filter(|_| has_failure).map(|entry| &entry.guard);
        let guards = checks.iter().map(|check| &check.guard).chain([&writes]).chain(tested);
        let guard = guards.flat_map(|guard| guard.paths()).cloned().collect();
        Some(Terms { checks, writes, guard, absent_inputs: BTreeMap::new() })
    }

    /// Widens each guard that has an unchecked input which names nothing at the head.
    pub(crate) fn with_absent_inputs_covered(mut self, live: &dyn Tables) -> Result<Terms> {
        let widened = |guard: &Guard, folders: &[RepoPath]| {
            guard.paths().iter().chain(folders).cloned().collect()
        };
        for check in &mut self.checks {
            let mut folders = Vec::new();
            for input in &check.unchecked_inputs {
                if let Some(folder) = folder_for_absent_input(live, input, &self.writes)? {
                    self.absent_inputs.insert(input.clone(), folder.clone());
                    folders.push(folder);
                }
            }
            if !folders.is_empty() {
                check.guard = widened(&check.guard, &folders);
                self.guard = widened(&self.guard, &folders);
            }
        }
        Ok(self)
    }

    /// The end of a message that says why the stack waits. It is empty unless an input names nothing.
    pub(crate) fn absent_input_note(&self) -> String {
        let note = |(input, folder): (&RepoPath, &RepoPath)| {
            let place = if folder.is_root() {
                "the whole tree".into()
            } else {
                format!("all of {folder:?}")
            };
            format!(
                "; a policy's input {input:?} names nothing, so its checks depend on {place} until \
                 that input is corrected"
            )
        };
        self.absent_inputs.first_key_value().map(note).unwrap_or_default()
    }

    pub(super) fn longest_deadline_seconds(&self) -> u32 {
        let longest = self.checks.iter().map(|check| check.deadline_seconds).max();
        longest.unwrap_or(DEADLINE_SECONDS_DEFAULT)
    }

    /// Keeps the queue's promise. This compares each tested tree with the request's base and changes,
    /// and then makes the land rule refuse the land if a later land has touched a guard.
    pub(crate) async fn prove(
        &self,
        host: &dyn Host,
        budget: &Budget,
        request: &mut LandRequest,
    ) -> Result<()> {
        let base = host.trunk_view(budget, request.base).await?;
        let changes = request.stack.iter().flat_map(|changeset| changeset.changes.iter());
        let landed = with_changes(&base, changes);
        let mut comparison = Comparison::with(host, budget, &landed);
        for check in &self.checks {
            if !self.verdict(check, &mut comparison).await?.is_some_and(|result| result.passed) {
                let name = &check.name;
                let message =
                    format!("the check `{name}` has not passed on the tree that would land");
                return Err(Error::new(ErrorCode::Stale, message));
            }
        }
        request.unchanged.extend_from_slice(self.guard.paths());
        Ok(())
    }

    /// The result of a check that holds for the compared tree. A failure holds only if the whole
    /// guard is the same, so that no entry is ejected for the fault of one that has left.
    pub(super) async fn verdict<'a>(
        &self,
        check: &'a RequiredCheck,
        comparison: &mut Comparison<'_>,
    ) -> Result<Option<&'a CheckResult>> {
        for result in &check.results {
            let guard = if result.passed { &check.guard } else { &self.guard };
            if comparison.is_same(result.at, guard).await? {
                return Ok(Some(result));
            }
        }
        Ok(None)
    }
}
