//! Judges the record of a Git run against a model, which is a map from paths to their text.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use super::record::{Commit, Event, Files, Operation, Outcome, Span};
use crate::change::{Mode, digest};

const VIOLATIONS_SHOWN_MAX: usize = 20;

/// What the gateway promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// Each land has its edit's files, and builds on the newest version of each.
    NoLostUpdate,
    /// No edit lands twice.
    Once,
    /// An acknowledged push has landed whole, in order, and with the number that its client was told.
    Durable,
    /// An edit that was only ever refused does not land, and a refusal names a real conflict.
    Verdicts,
    /// A head is in the final history, and covers every earlier head and every acknowledged land. If
    /// its client was told that it is late, it covers the earlier heads and pushes of its repository.
    Head,
    /// Each gateway has one commit for each land, with that land's files, under the same id.
    SameHistory,
    /// Every node and every client works again after the faults.
    Available,
}

/// The result of a check.
#[derive(Debug, Default)]
pub struct Findings {
    /// The broken promises.
    pub violations: Vec<(Promise, String)>,
    /// How often each kind of event happened.
    pub counts: BTreeMap<String, usize>,
}

impl Findings {
    fn expect(&mut self, holds: bool, promise: Promise, detail: impl FnOnce() -> String) {
        self.violations.extend((!holds).then(|| (promise, detail())));
    }

    fn count(&mut self, what: impl Into<String>) {
        *self.counts.entry(what.into()).or_default() += 1;
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(out, "{count:9} {what}")?;
        }
        for (promise, detail) in self.violations.iter().take(VIOLATIONS_SHOWN_MAX) {
            writeln!(out, "BROKEN {promise:?}: {detail}")?;
        }
        write!(out, "violations: {}", self.violations.len())
    }
}

/// The trunk as the audit read it.
#[derive(Default)]
struct Trunk<'a> {
    lands: BTreeMap<u64, (&'a str, &'a Files)>,
    numbers: HashMap<&'a str, u64>,
}

/// Checks every promise. The events may be in any order.
pub fn check(events: &[Event]) -> Findings {
    let mut findings = Findings::default();
    for event in events {
        match event {
            Event::Fault { name, .. } => findings.count(format!("faults: {name}")),
            Event::Stuck { what } => findings.violations.push((Promise::Available, what.clone())),
            _ => {}
        }
    }
    let trunk = replay(events, &mut findings);
    check_answers(events, &trunk, &mut findings);
    for (repository, commits) in check_histories(events, &trunk, &mut findings) {
        check_heads(events, &trunk, repository, commits, &mut findings);
    }
    findings
}

fn replay<'a>(events: &'a [Event], findings: &mut Findings) -> Trunk<'a> {
    let (mut trunk, mut edits) = (Trunk::default(), HashMap::new());
    for event in events {
        match event {
            Event::Edit { name, files } => drop(edits.insert(&**name, files)),
            Event::Land { seq, edit, files } => drop(trunk.lands.insert(*seq, (edit, files))),
            _ => {}
        }
    }
    let mut texts: HashMap<&str, String> = HashMap::new();
    for (&seq, &(name, files)) in &trunk.lands {
        findings.count("lands");
        let earlier = trunk.numbers.insert(name, seq);
        findings.expect(earlier.is_none(), Promise::Once, || {
            format!("{name} landed as {earlier:?} and as {seq}")
        });
        let mut expected = Files::new();
        for (path, operation) in edits.get(name).copied().into_iter().flatten() {
            let (old, line) = (texts.remove(&**path).unwrap_or_default(), format!("{name}\n"));
            let new = match *operation {
                Operation::Append => Some((Mode::File, old + &line)),
                Operation::Write(mode) => Some((mode, line)),
                Operation::Delete => None,
            };
            expected.insert(path.clone(), new.as_ref().map(|(mode, text)| (*mode, digest(text))));
            texts.extend(new.map(|(_, text)| (&**path, text)));
        }
        findings.expect(*files == expected, Promise::NoLostUpdate, || {
            format!("land {seq} ({name}) has {files:?}, and the model has {expected:?}")
        });
    }
    trunk
}

fn check_answers(events: &[Event], trunk: &Trunk<'_>, findings: &mut Findings) {
    let (mut may_land, mut acknowledged) = (HashSet::new(), HashSet::new());
    for event in events {
        let Event::Sent { by_git, edits, outcome, .. } = event else { continue };
        let numbers = Vec::from_iter(edits.iter().map(|edit| trunk.numbers.get(&**edit).copied()));
        let kind = match outcome {
            Outcome::Landed(seq) => {
                let is_whole = numbers.iter().all(Option::is_some) && numbers.is_sorted();
                let holds = is_whole && numbers.last() == Some(&Some(*seq));
                findings.expect(holds, Promise::Durable, || {
                    format!("{edits:?} were acknowledged as {seq}, and landed as {numbers:?}")
                });
                if acknowledged.contains(&edits[0]) {
                    findings.count("pushes accepted on top of a push that was not pulled");
                }
                acknowledged.extend(edits);
                may_land.extend(edits.iter().map(String::as_str));
                "accepted"
            }
            Outcome::Conflict(paths) => {
                let is_real = |(path, seq): &(String, u64)| {
                    trunk.lands.get(seq).is_some_and(|(_, files)| files.contains_key(path))
                };
                let holds = paths.iter().all(is_real) && !(*by_git && paths.is_empty());
                findings.expect(holds, Promise::Verdicts, || {
                    format!("{edits:?} were refused for {paths:?}, which is no conflict")
                });
                "refused for a conflict"
            }
            Outcome::Unknown(_) => {
                may_land.extend(edits.iter().map(String::as_str));
                "with an unknown outcome"
            }
            Outcome::Unexpected(text) => {
                findings.violations.push((Promise::Verdicts, format!("{edits:?} got {text}")));
                "with an unexpected answer"
            }
        };
        findings.count(format!("{} {kind}", if *by_git { "pushes" } else { "native lands" }));
    }
    for (name, seq) in &trunk.numbers {
        findings.expect(may_land.contains(name), Promise::Verdicts, || {
            format!("{name} landed as {seq}, although it was refused or never sent")
        });
    }
}

/// Those of a land's files that lie in a repository.
fn inside(repository: &str, files: &Files) -> Files {
    let prefix = if repository.is_empty() { String::new() } else { format!("{repository}/") };
    let own = files.iter().filter(|(path, _)| path.starts_with(&prefix));
    own.map(|(path, file)| (path.clone(), *file)).collect()
}

/// Returns one history for each repository.
fn check_histories<'a>(
    events: &'a [Event],
    trunk: &Trunk<'_>,
    findings: &mut Findings,
) -> BTreeMap<&'a str, &'a [Commit]> {
    let mut histories = BTreeMap::<&str, &[Commit]>::new();
    for event in events {
        let Event::History { gateway, repository, commits } = event else { continue };
        findings.count("clones that passed `git fsck --strict`");
        *findings.counts.entry("commits compared".into()).or_default() += commits.len();
        let lands = trunk.lands.values().map(|(edit, files)| (*edit, inside(repository, files)));
        let lands = lands.filter(|(_, files)| repository.is_empty() || !files.is_empty());
        let same_files = lands.eq(commits.iter().map(|it| (&*it.edit, it.files.clone())));
        findings.expect(same_files, Promise::SameHistory, || {
            format!("the commits of {repository:?} from {gateway} differ from the lands")
        });
        let first = histories.entry(repository).or_insert(commits);
        let same_ids = first.iter().map(|it| &it.id).eq(commits.iter().map(|it| &it.id));
        findings.expect(same_ids, Promise::SameHistory, || {
            format!("{gateway} has other ids in {repository:?}")
        });
    }
    findings.expect(!histories.is_empty(), Promise::Available, || "no clone was audited".into());
    histories
}

fn check_heads(
    events: &[Event],
    trunk: &Trunk<'_>,
    repository: &str,
    commits: &[Commit],
    findings: &mut Findings,
) {
    let numbers = commits.iter().filter_map(|it| Some((&*it.id, *trunk.numbers.get(&*it.edit)?)));
    let numbers: HashMap<&str, u64> = numbers.collect();
    let mut own_lands = Vec::from_iter(numbers.values().copied());
    own_lands.sort_unstable();
    // `floors` holds when some client learned of a trunk number, and whether that binds a late head.
    let (mut floors, mut heads) = (Vec::new(), Vec::<(Span, u64, bool)>::new());
    for event in events {
        match event {
            Event::Sent { span, outcome: Outcome::Landed(seq), .. } => {
                floors.push((span.done_us, *seq, false))
            }
            Event::Pushed { span, repository: own, seq } if own == repository => {
                floors.push((span.done_us, *seq, true))
            }
            Event::Head { span, repository: own, id }
            | Event::LateHead { span, repository: own, id }
                if own == repository =>
            {
                let is_late = matches!(event, Event::LateHead { .. });
                findings.count(if is_late { "late heads" } else { "heads from clones and pulls" });
                let seq = numbers.get(&**id).copied();
                findings.expect(seq.is_some(), Promise::Head, || {
                    format!("the head {id} is not in the final history of {repository:?}")
                });
                floors.extend(seq.map(|seq| (span.done_us, seq, true)));
                heads.extend(seq.map(|seq| (*span, seq, is_late)));
            }
            _ => {}
        }
    }
    floors.sort_unstable();
    heads.sort_unstable_by_key(|(span, ..)| span.sent_us);
    let (mut floors, mut acknowledged, mut offered) = (floors.into_iter().peekable(), 0, 0);
    for (span, seq, is_late) in heads {
        while let Some((_, known, binds_all)) =
            floors.next_if(|(done_us, ..)| *done_us < span.sent_us)
        {
            acknowledged = acknowledged.max(known);
            offered = if binds_all { offered.max(known) } else { offered };
        }
        let floor = if is_late { offered } else { acknowledged };
        let next = own_lands.get(own_lands.partition_point(|own| *own <= seq));
        findings.expect(next.is_none_or(|next| *next > floor), Promise::Head, || {
            format!("{repository:?} ended at land {seq} at {span:?}, after land {floor} was known")
        });
    }
}
