//! Compares the records of a run with a plain model of the trunk.
//!
//! The cluster decides one thing that the model cannot: the order of the lands. So the checker takes
//! that order from the audit, replays it on the model with the trace's own contents, and then asks of
//! each land in it, each answer and each read whether the model allows it. A land whose answer was
//! lost is judged like any other if it is in the log.

mod contents;
mod lands;
mod model;
mod reads;
mod rule;
mod start;

use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

pub(crate) use self::contents::Measured;
pub use self::contents::Measurements;
pub use self::reads::{Amount, Demand, Warmth};
pub use self::start::Start;
use crate::record::{Audit, JobRecord, LandRecord, Record};
use crate::trace::Trace;

/// A way of being wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A number is missing from the log, or a stream skipped or repeated one.
    Gap,
    /// One change id has two numbers.
    DoubleLand,
    /// The log holds a change that nobody sent, or one that was refused.
    Phantom,
    /// An acknowledged land does not have its number in the log.
    LostLand,
    /// A path was named as conflicting, and does not.
    FalseConflict,
    /// A conflicting path was accepted, or left out of a refusal.
    MissedConflict,
    /// An invalid land was accepted, or a refusal has the wrong reason.
    WrongVerdict,
    /// A job read another number than it should have, or a land went before one that it followed.
    WrongNumber,
    /// A checkout lacks a file or has one too many.
    WrongFiles,
    /// A file has other bytes or another mode.
    WrongBytes,
}

/// One wrong answer.
#[derive(Clone, Debug, Serialize)]
pub struct Wrong {
    /// Which promise it breaks.
    pub kind: Kind,
    /// The event, and what was expected.
    pub detail: String,
}

impl Kind {
    fn because(self, detail: String) -> Wrong {
        Wrong { kind: self, detail }
    }
}

impl fmt::Display for Wrong {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.kind, self.detail)
    }
}

/// The records of one run, lined up with its trace.
pub struct Run<'a> {
    /// The trace.
    pub trace: &'a Trace,
    /// One record for each replayer.
    pub records: &'a [Record],
    /// The trunk after the run.
    pub audit: &'a Audit,
    /// The record of each of the trace's lands, unless no replayer played it.
    pub lands: Vec<Option<&'a LandRecord>>,
    /// The record of each of the trace's jobs, likewise.
    pub jobs: Vec<Option<&'a JobRecord>>,
}

impl<'a> Run<'a> {
    /// Fails if the records are not those of one run of this trace.
    pub fn new(trace: &'a Trace, records: &'a [Record]) -> Result<Self> {
        let audit = records.iter().find_map(|record| record.audit.as_ref());
        let audit = audit.context("no record holds the trunk's log; give one slice --audit")?;
        let (mut lands, mut jobs) = (vec![None; trace.lands.len()], vec![None; trace.jobs.len()]);
        for record in records {
            ensure!(record.trace_digest == trace.digest, "a record is of another trace");
            for land in &record.lands {
                let first = lands[land.land].replace(land).is_none();
                ensure!(first, "two slices played land {}", trace.lands[land.land].id);
            }
            for job in &record.jobs {
                let first = jobs[job.job].replace(job).is_none();
                ensure!(first, "two slices played job {}", trace.jobs[job.job].job);
            }
        }
        Ok(Self { trace, records, audit, lands, jobs })
    }

    /// How many regions the cluster has.
    pub fn regions(&self) -> usize {
        self.records[0].regions.max(1)
    }

    /// Whether an event that is due at this time counts towards the figures. All are checked.
    pub fn is_scored(&self, at_ms: u64) -> bool {
        at_ms >= self.records[0].warm_up_ms
    }

    /// How far apart the replayers' clocks may be.
    fn clock_skew_us(&self) -> u64 {
        if self.records.len() > 1 { 1_000_000 } else { 0 }
    }
}

/// What the checker found.
pub struct Findings {
    /// Every wrong answer.
    pub wrong: Vec<Wrong>,
    /// Jobs that read the head because they never heard of a land that was accepted.
    pub missed_their_land: Vec<usize>,
    /// What the jobs needed, by the model.
    pub demand: Demand,
}

/// Checks a run that began at `start`. `regions_warm` says that the regions already held those files.
pub fn check(run: &Run, start: Start, regions_warm: bool) -> Result<Findings> {
    let (model, repo) = start.into_model(run.audit)?;
    let stream_faults = run.records.iter().flat_map(|record| &record.stream_faults);
    let mut wrong: Vec<_> = stream_faults.map(|fault| Kind::Gap.because(fault.clone())).collect();

    let history = lands::History::replay(run, model, &mut wrong);
    history.check_answers(run, &mut wrong)?;

    let reads = reads::Reads::new(run, &history, repo.as_deref(), regions_warm)?;
    wrong.extend(reads.wrong());
    Ok(Findings { wrong, missed_their_land: reads.missed_their_land(), demand: reads.demand() })
}
