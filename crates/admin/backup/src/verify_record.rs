//! Remembers how far earlier checks have come, so that a check need not start at the first land.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use trunkline_model::RepoPath;

/// Old bytes rot too, so each run checks one part in this many of what earlier runs have checked.
const RECHECK_PARTS: u64 = 30;
/// The record is saved after this many lands or events, which take a few seconds to check.
const SPAN_LENGTH: u64 = 20_000;
/// Bounds a plan, since a damaged index can state any number of lands.
const SPANS_MAX: u64 = 10_000;

/// Consecutive lands, or consecutive events of drafts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub(crate) after: u64,
    pub(crate) through: u64,
}

impl Span {
    pub(crate) fn len(&self) -> u64 {
        self.through - self.after
    }

    pub(crate) fn contains(&self, number: u64) -> bool {
        self.after < number && number <= self.through
    }

    fn pieces(self) -> impl Iterator<Item = Span> {
        let length = SPAN_LENGTH.max(self.len() / SPANS_MAX);
        let piece = move |after| Span { after, through: after + length.min(self.through - after) };
        (self.after..self.through).step_by(length as usize).map(piece)
    }
}

/// How much of the lands, or of the events, has been checked.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Coverage {
    pub(crate) checked_through: u64,
    /// The rechecks go backward, so that a growing history cannot keep them from coming round. The next
    /// one ends here, or at `checked_through` if this is 0.
    recheck_through: u64,
    /// The spans that were not found sound. Every run checks them again.
    #[serde(default)]
    failed: Vec<Span>,
}

impl Coverage {
    /// What a run must check if the last number is `end`: all that is new, an older part, and what has failed.
    pub(crate) fn plan(&mut self, end: u64) -> Vec<Span> {
        let is_malformed = |span: &Span| span.after > span.through || span.through > end;
        if self.failed.iter().any(is_malformed)
            || self.checked_through > end
            || self.recheck_through > self.checked_through
        {
            *self = Coverage::default();
        }
        if self.recheck_through == 0 {
            // The new lands will raise `checked_through`, and a recheck that fails must not move with it.
            self.recheck_through = self.checked_through;
        }
        let through = self.recheck_through;
        let after = through.saturating_sub(self.checked_through.div_ceil(RECHECK_PARTS));
        let older = Vec::from_iter(Span { after, through }.pieces());
        let new = Span { after: self.checked_through, through: end };
        let mut plan = Vec::from_iter(new.pieces().chain(older.into_iter().rev()));
        plan.extend(Vec::from_iter(self.failed.iter().filter(|span| !plan.contains(span))));
        plan
    }

    /// Notes that the plan's next span has been checked.
    pub(crate) fn advance(&mut self, span: Span, is_sound: bool) {
        self.failed.retain(|other| other.after < span.after || other.through > span.through);
        self.failed.extend((!is_sound).then_some(span));
        if span.through > self.checked_through {
            self.checked_through = span.through;
        } else if span.through == self.recheck_through {
            self.recheck_through = span.after;
        }
    }
}

/// What earlier checks of one cluster or backup have covered. With the default, which has no file, a
/// check covers everything.
#[derive(Default, Serialize, Deserialize)]
pub struct VerifyRecord {
    #[serde(skip)]
    file: Option<PathBuf>,
    subject: String,
    pub(crate) lands: Coverage,
    pub(crate) draft_events: Coverage,
    /// The paths of the `POLICY` files that are not in force after the checked lands.
    pub(crate) policies_without_effect: BTreeSet<String>,
}

impl VerifyRecord {
    /// Reads the record in `file`, or creates it. A record of another `subject` starts again.
    pub fn open(file: &Path, subject: String) -> io::Result<Self> {
        let text = match std::fs::read(file) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        let mut record = VerifyRecord::default();
        if !text.is_empty() {
            let advice = "it is not a record of `trunkline verify`; name another file";
            record = serde_json::from_slice(&text).map_err(|_| io::Error::other(advice))?;
        }
        if record.subject != subject {
            record = VerifyRecord { subject, ..VerifyRecord::default() };
        }
        record.file = Some(file.into());
        record.save().map(|()| record)
    }

    pub(crate) fn note_policy(&mut self, path: &RepoPath, lacks_effect: bool) {
        match lacks_effect {
            true => self.policies_without_effect.insert(path.to_string()),
            false => self.policies_without_effect.remove(&path.to_string()),
        };
    }

    pub(crate) fn save(&self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let temporary = file.with_added_extension(format!("{}.tmp", std::process::id()));
        trunkline_durable::replace(file, &temporary, &serde_json::to_vec_pretty(self)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn daily_runs_check_each_land_at_once_and_again_within_two_months() {
        const LANDS_PER_DAY: usize = 100;
        let (mut coverage, mut last_checked) = (Coverage::default(), vec![None; 50_000]);
        for day in 0..200 {
            last_checked.resize(last_checked.len() + LANDS_PER_DAY, None);
            let plan = coverage.plan(last_checked.len() as u64);
            let work = plan.iter().map(Span::len).sum::<u64>() as usize;
            assert!(day == 0 || work <= LANDS_PER_DAY + last_checked.len() / 30);
            for span in plan {
                last_checked[span.after as usize..span.through as usize].fill(Some(day));
                coverage.advance(span, true);
            }
            assert!(last_checked.iter().all(|last| last.is_some_and(|last| day - last < 60)));
        }
    }

    #[test]
    fn old_damage_stays_in_every_plan_while_the_history_grows() {
        for damaged in (1..=3000).step_by(37) {
            let (mut coverage, mut was_found) = (Coverage::default(), false);
            coverage.plan(3000).into_iter().for_each(|span| coverage.advance(span, true));
            for day in 1..100 {
                let plan = coverage.plan(3000 + day * 40);
                let is_found = plan.iter().any(|span| span.contains(damaged));
                assert!(is_found || !was_found, "day {day} has forgotten land {damaged}");
                was_found = is_found;
                // Other damage must not keep the rechecks from coming round.
                let is_sound =
                    |span: Span| ![damaged, 3000, 3001].iter().any(|it| span.contains(*it));
                plan.into_iter().for_each(|span| coverage.advance(span, is_sound(span)));
            }
            assert!(was_found, "land {damaged} was never checked again");
        }
    }

    #[test]
    fn an_interrupted_run_goes_on_where_it_stopped() {
        let mut coverage = Coverage::default();
        let plan = coverage.plan(90_000);
        plan[..2].iter().for_each(|span| coverage.advance(*span, true));
        assert_eq!(coverage.plan(90_000)[..3], plan[2..]);
        assert_eq!(
            coverage.plan(7),
            [Span { after: 0, through: 7 }],
            "a shorter history is another"
        );
    }
}
