//! Judges records against the promises.
//!
//! The changesets that the audit read after the last fault say which land has which number. With the
//! contents that the writers sent, that gives the whole trunk, and every answer is compared with it.
//! So a land that was acknowledged, or only seen, and then lost shows as an answer that does not fit.

pub(crate) mod failures;
mod history;
mod lands;
mod local_work;
mod model;
mod reads;
mod stacks;
mod timeline;

use std::collections::BTreeMap;
use std::fmt;

use crate::record::{Answer, Call, Event, Phase};
use timeline::Timeline;

/// How many violations of one promise are kept, with their evidence.
const EXAMPLES_MAX: usize = 5;

/// What can be broken. `docs/design/promises.md` has the words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Numbers have no gaps, are never reused, and follow the order of time.
    Numbers,
    /// An acknowledged land keeps its number.
    Durable,
    /// Verdicts and conflicting paths are exact, and only what was accepted lands.
    Verdicts,
    /// A change id lands at most once.
    AtMostOnce,
    /// Everything gives the same bytes at one number.
    SameBytes,
    /// The head never goes back, and a fresh answer covers all earlier ones.
    Head,
    /// A watch stream misses and repeats nothing.
    Watch,
    /// Faults cause only retryable errors, and without a majority they come within 5 s.
    Retryable,
    /// Known numbers stay readable without a majority, and all recovers with no operator.
    Available,
    /// A stack lands whole and in order, or not at all.
    Stacks,
    /// A working copy is its base, its commits and its edits, and loses none of them.
    LocalWork,
    /// A restored cluster has all that was backed up, and is a new trunk.
    Restore,
    /// A land met the policy before it, or records an override. A refusal by the policy was due.
    Policy,
    /// A version, vote, comment or result exists exactly once if it was acknowledged, and never
    /// without a request.
    DraftRecords,
    /// The feed of drafts has no gaps, is the same on every node, and follows the order of time.
    DraftFeed,
    /// A land with `unchanged` is accepted only if those paths were not touched.
    Unchanged,
    /// A draft lands only by a submit that still stands, and a waiting submit lands it when it can.
    Submits,
    /// No version expires early, and `verify` finds all contents.
    Garbage,
}

/// The outcome of a check.
#[derive(Debug, Default)]
pub struct Findings {
    /// The last number on the trunk.
    pub head: u64,
    /// For each broken promise, how often, and the first few cases.
    pub violations: BTreeMap<Promise, (u64, Vec<String>)>,
    /// How many calls there were of each kind and outcome.
    pub calls: BTreeMap<String, u64>,
    /// How many faults there were of each kind.
    pub faults: BTreeMap<String, u64>,
}

impl Findings {
    pub(crate) fn violate(&mut self, promise: Promise, evidence: String) {
        let (count, examples) = self.violations.entry(promise).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_MAX {
            examples.push(evidence.chars().take(900).collect());
        }
    }

    pub(crate) fn count(&mut self, event: &Event) {
        fn outcome<T>(answer: &Answer<T>) -> &str {
            answer.as_ref().map_or_else(|failure| failure.code().unwrap_or("no answer"), |_| "ok")
        }
        let (kind, outcome) = match &event.call {
            Call::Land { answer, .. } => ("land", outcome(answer)),
            Call::Head { fresh: true, answer, .. } => ("fresh head", outcome(answer)),
            Call::Head { answer, .. } => ("head", outcome(answer)),
            Call::Change { answer, .. } => ("change id", outcome(answer)),
            Call::Changeset { answer, .. } => ("changeset", outcome(answer)),
            Call::File { answer, .. } => ("file", outcome(answer)),
            Call::Tree { answer, .. } => ("tree", outcome(answer)),
            Call::Watch { answer, .. } => ("watch", outcome(answer)),
            Call::Checkout { answer, .. } => (event.node.as_str(), outcome(answer)),
            Call::Stack { answer, .. } => ("stack", outcome(answer)),
            Call::Command { verb, answer } => (verb.as_str(), outcome(answer)),
            Call::View { answer, .. } => ("working copy", outcome(answer)),
            Call::Merge { answer, .. } => ("merge", outcome(answer)),
            Call::Restore { answer, .. } => ("restore", outcome(answer)),
            Call::Review(exchange) => (exchange.request.kind(), outcome(&exchange.answer)),
            Call::Week(_) => return,
            Call::Fault { name, .. } => return *self.faults.entry(name.clone()).or_default() += 1,
        };
        let place = if event.phase == Phase::Restored { "restored " } else { "" };
        *self.calls.entry(format!("{place}{kind}: {outcome}")).or_default() += 1;
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, counts) in [("calls", &self.calls), ("faults", &self.faults)] {
            writeln!(f, "{title}: {}", counts.values().sum::<u64>())?;
            counts.iter().try_for_each(|(name, count)| writeln!(f, "{count:>10}  {name}"))?;
        }
        for (promise, (count, examples)) in &self.violations {
            writeln!(f, "VIOLATED {count} times: {promise:?}")?;
            examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        let violations: u64 = self.violations.values().map(|(count, _)| count).sum();
        write!(f, "lands on the trunk: {}; violations: {violations}", self.head)
    }
}

/// A broken promise, and what should have happened.
pub(crate) type Judgement = Result<(), (Promise, String)>;

pub(crate) fn require(holds: bool, promise: Promise, why: impl FnOnce() -> String) -> Judgement {
    if holds { Ok(()) } else { Err((promise, why())) }
}

/// Checks all the records of one trunk, the audit's among them.
pub fn check(records: &[Vec<Event>]) -> Findings {
    let mut findings = Findings::default();
    let trunk = history::rebuild(records, &mut findings);
    findings.head = trunk.head();
    for record in records {
        let timeline = Timeline::new(record, &trunk);
        for event in record {
            findings.count(event);
            let heads = timeline.heads_during(event);
            let answer = match &event.call {
                Call::Land { land, answer } => lands::judge(&trunk, &timeline, heads, land, answer),
                Call::Stack { lands, answer } => stacks::judge(&trunk, heads, lands, answer),
                Call::View { work, answer } => local_work::judge_view(&trunk, heads, work, answer),
                Call::Merge { ours, theirs, answer: Ok(text) } => {
                    local_work::judge_merge(*ours, *theirs, text)
                }
                call => reads::judge(&trunk, heads, call),
            };
            for (promise, why) in
                [answer, failures::judge(event)].into_iter().filter_map(Result::err)
            {
                findings.violate(promise, format!("{why}: {event:?}"));
            }
        }
    }
    findings
}
