//! The latencies and rates of a run's scored events.

use std::collections::BTreeMap;

use serde::Serialize;

use super::latency::{Latency, Millis, Took};
use super::{ratio, rounded};
use crate::check::{Findings, Run, Warmth};
use crate::record::{Answer, JobRead, LandRecord};
use crate::trace::{Job, Land, size_allowance};

const SMALL_LAND_BYTES_MAX: u64 = 100_000;
const HUGE_LAND_BYTES_MIN: u64 = 16 << 20;

#[derive(Serialize)]
pub struct Lands {
    pub accepted: usize,
    pub refused: usize,
    pub failed: usize,
    pub retries: u64,
    pub accepted_per_s: Option<f64>,
    pub refused_per_s: Option<f64>,
    pub writers_connected: usize,
    /// Until the verdict, whichever it was.
    #[serde(flatten)]
    pub all: Latency,
    /// Lands of up to 100 KB, by their writer's region.
    pub small_by_region: Vec<Latency>,
    /// Lands of 16 MiB and more.
    pub huge: Latency,
    /// By the power of ten at or below the age of the base, in lands.
    pub by_base_age: BTreeMap<u64, Latency>,
}

#[derive(Serialize)]
pub struct Jobs {
    pub failed: usize,
    #[serde(flatten)]
    pub all: Latency,
    pub empty_machines: Latency,
    pub warm_machines: Latency,
    /// Jobs that name more than a hundred single files.
    pub scattered: Latency,
    pub not_scattered: Latency,
    pub by_region: Vec<Latency>,
    /// Where the time of the finished jobs went. `release` is after the clock has stopped.
    pub steps: BTreeMap<&'static str, Latency>,
    pub files_per_job: Option<u64>,
    pub fetched_bytes_per_job: Option<u64>,
    pub fetched_bytes: u64,
    /// The compressed size of the files that no finished job had read on the job's machine.
    pub lacked_bytes: u64,
}

/// The events that were due in one second, and the servers' load in it.
#[derive(Serialize)]
pub struct Second {
    second: u64,
    lands_accepted: usize,
    land_p99_ms: Millis,
    jobs: usize,
    job_p50_ms: Millis,
    job_p99_ms: Millis,
    replica_cores: f64,
    cache_cores: f64,
    write_behind_backlog: f64,
}

pub struct TimedLand<'a> {
    pub land: &'a Land,
    pub record: Option<&'a LandRecord>,
}

impl TimedLand<'_> {
    pub fn took(&self) -> Took {
        self.record.filter(|it| !matches!(it.answer, Answer::Failed(_))).map(|it| it.took_us)
    }

    pub fn is_small(&self) -> bool {
        self.land.content_bytes() <= SMALL_LAND_BYTES_MAX
    }

    pub fn is_accepted(&self) -> bool {
        self.record.is_some_and(|record| matches!(record.answer, Answer::Accepted(_)))
    }
}

pub struct TimedJob<'a> {
    pub job: &'a Job,
    pub read: Result<&'a JobRead, &'a str>,
    pub demand: Option<(Warmth, u64)>,
}

impl TimedJob<'_> {
    pub fn took(&self) -> Took {
        self.read.ok().map(JobRead::took_us)
    }

    /// The time that the job would have taken with at most 60,000 files, if time grew with size.
    pub fn scaled_took(&self) -> Took {
        self.read.ok().map(|read| (read.took_us() as f64 / size_allowance(read.found.files)) as u64)
    }

    pub fn is_scattered(&self) -> bool {
        self.job.paths.iter().filter(|it| !it.ends_with('/')).count() > 100
    }
}

impl Jobs {
    pub fn new(jobs: &[&TimedJob], regions: usize) -> Self {
        let latency = |chosen: &dyn Fn(&TimedJob) -> bool| -> Latency {
            jobs.iter().filter(|it| chosen(it)).map(|it| it.took()).collect()
        };
        let with = |warmth| latency(&|it| it.demand.is_some_and(|(its, _)| its == warmth));
        let reads = || jobs.iter().filter_map(|it| it.read.ok());
        let step = |took: fn(&JobRead) -> u64| reads().map(|read| Some(took(read))).collect();
        let in_region = |region| latency(&|it| it.job.machine % regions == region);
        let fetched_bytes = reads().map(|read| read.fetched_bytes).sum();
        let per_job = |total: u64| total.checked_div(reads().count() as u64);
        Self {
            failed: jobs.iter().filter(|it| it.read.is_err()).count(),
            all: latency(&|_| true),
            empty_machines: with(Warmth::Empty),
            warm_machines: with(Warmth::Warm),
            scattered: latency(&|it| it.is_scattered()),
            not_scattered: latency(&|it| !it.is_scattered()),
            by_region: (0..regions).map(in_region).collect(),
            steps: BTreeMap::from([
                ("wait", step(|read| read.wait_us)),
                ("checkout", step(|read| read.checkout_us)),
                ("read", step(|read| read.read_us)),
                ("release", step(|read| read.release_us)),
            ]),
            files_per_job: per_job(reads().map(|read| read.found.files).sum()),
            fetched_bytes_per_job: per_job(fetched_bytes),
            fetched_bytes,
            lacked_bytes: jobs.iter().filter_map(|it| it.demand).map(|(_, it)| it).sum(),
        }
    }
}

pub struct Timings<'a> {
    pub run: &'a Run<'a>,
    lands: Vec<TimedLand<'a>>,
    jobs: Vec<TimedJob<'a>>,
}

impl<'a> Timings<'a> {
    pub fn new(run: &'a Run<'a>, findings: &Findings) -> Self {
        let lands = run.trace.lands.iter().zip(&run.lands);
        let jobs = run.trace.jobs.iter().enumerate().map(|(index, job)| {
            let read = match run.jobs[index] {
                None => Err("no replayer played it"),
                _ if findings.missed_their_land.contains(&index) => {
                    Err("it never heard of its land")
                }
                Some(record) => record.outcome.as_ref().map_err(String::as_str),
            };
            TimedJob { job, read, demand: findings.demand.jobs.get(&index).copied() }
        });
        let lands = lands.map(|(land, &record)| TimedLand { land, record }).collect();
        Self { run, lands, jobs: jobs.collect() }
    }

    pub fn scored_lands(&self) -> impl Iterator<Item = &TimedLand<'a>> {
        self.lands.iter().filter(|it| self.run.is_scored(it.land.at_ms))
    }

    pub fn scored_jobs(&self) -> impl Iterator<Item = &TimedJob<'a>> {
        self.jobs.iter().filter(|it| self.run.is_scored(it.job.at_ms))
    }

    /// Why each land or job failed, scored or not.
    pub fn failures(&self) -> Vec<String> {
        let lands = self.lands.iter().filter_map(|it| match it.record.map(|it| &it.answer) {
            None => Some(format!("land {}: no replayer played it", it.land.id)),
            Some(Answer::Failed(why)) => Some(format!("land {}: {why}", it.land.id)),
            Some(_) => None,
        });
        let jobs = self.jobs.iter().filter_map(|TimedJob { job, read, .. }| {
            Some(format!("job {} on machine {}: {}", job.job, job.machine, read.err()?))
        });
        jobs.chain(lands).collect()
    }

    pub fn lands(&self) -> Lands {
        let latency = |chosen: &dyn Fn(&Land) -> bool| -> Latency {
            self.scored_lands().filter(|it| chosen(it.land)).map(TimedLand::took).collect()
        };
        let all = latency(&|_| true);
        let accepted = self.scored_lands().filter(|it| it.is_accepted()).count();
        let failed = self.scored_lands().filter(|it| it.took().is_none()).count();
        let refused = all.count - accepted - failed;

        // A cluster that falls behind is still answering after the last land was due.
        let records = || self.scored_lands().filter_map(|it| it.record);
        let first_us = records().map(|record| record.due_us).min().unwrap_or(0);
        let last_us = records().map(|record| record.due_us + record.took_us).max().unwrap_or(0);
        let per_s = |count: usize| ratio(Some(count as f64), (last_us - first_us) as f64 / 1e6);

        let mut by_base_age: BTreeMap<u64, Vec<Took>> = BTreeMap::new();
        for (timed, record) in self.scored_lands().filter_map(|it| Some((it, it.record?))) {
            let age = 10u64.pow(record.seen.saturating_sub(record.base).max(1).ilog10());
            by_base_age.entry(age).or_default().push(timed.took());
        }
        let regions = self.run.regions();
        let small_in = |region| {
            latency(&|it| {
                it.writer % regions == region && it.content_bytes() <= SMALL_LAND_BYTES_MAX
            })
        };
        Lands {
            accepted,
            refused,
            failed,
            retries: records().map(|record| u64::from(record.retries)).sum(),
            accepted_per_s: per_s(accepted),
            refused_per_s: per_s(refused),
            writers_connected: self.run.records.iter().map(|it| it.writers_connected).sum(),
            all,
            small_by_region: (0..regions).map(small_in).collect(),
            huge: latency(&|land| land.content_bytes() >= HUGE_LAND_BYTES_MIN),
            by_base_age: by_base_age
                .into_iter()
                .map(|(age, all)| (age, <_>::from_iter(all)))
                .collect(),
        }
    }

    pub fn readable(&self) -> Vec<Latency> {
        let in_region = |region| {
            let probes = self.run.records.iter().flat_map(|record| &record.probes);
            let samples = probes.filter(|probe| probe.region == region).filter_map(|probe| {
                let timed = &self.lands[probe.land];
                let counts = timed.is_accepted() && self.run.is_scored(timed.land.at_ms);
                let acked_us = timed.record.filter(|_| counts).map(|it| it.due_us + it.took_us)?;
                Some(probe.read.as_ref().map(|read| read.done_us.saturating_sub(acked_us)))
            });
            samples.collect()
        };
        (0..self.run.regions()).map(in_region).collect()
    }

    pub fn jobs(&self) -> Jobs {
        Jobs::new(&Vec::from_iter(self.scored_jobs()), self.run.regions())
    }

    pub fn timeline(&self) -> Vec<Second> {
        let warm_up_ms = self.run.records[0].warm_up_ms;
        let mut seconds: BTreeMap<u64, (Vec<_>, Vec<_>)> = BTreeMap::new();
        let second_of = |at_ms: u64| (at_ms - warm_up_ms) / 1_000;
        for land in self.scored_lands() {
            seconds.entry(second_of(land.land.at_ms)).or_default().0.push(land);
        }
        for job in self.scored_jobs() {
            seconds.entry(second_of(job.job.at_ms)).or_default().1.push(job.took());
        }
        let origin_us = self.origin_us();
        let entry = |(second, (lands, jobs)): (u64, (Vec<&TimedLand>, Vec<Took>))| {
            let end_us = origin_us + second * 1_000_000 + 500_000;
            let samples = |role: &'static str| {
                let usage = self.run.records.iter().flat_map(|record| &record.usage);
                let nodes = usage.filter(move |usage| usage.role == role);
                nodes.filter_map(|usage| usage.samples.iter().find(|it| it.at_us >= end_us))
            };
            let cores = |role| rounded(samples(role).fold(0.0, |sum, it| sum + it.cores));
            let jobs = Latency::from_iter(jobs);
            Second {
                second,
                lands_accepted: lands.iter().filter(|land| land.is_accepted()).count(),
                land_p99_ms: Latency::from_iter(lands.iter().map(|land| land.took())).p99_ms,
                jobs: jobs.count,
                job_p50_ms: jobs.p50_ms,
                job_p99_ms: jobs.p99_ms,
                replica_cores: cores("replica"),
                cache_cores: cores("cache"),
                write_behind_backlog: samples("replica").map(|it| it.backlog).fold(0.0, f64::max),
            }
        };
        seconds.into_iter().map(entry).collect()
    }

    /// The time since 1970 of a scored moment of the trace.
    pub fn clock_us(&self, at_ms: u64) -> u64 {
        self.origin_us() + at_ms.saturating_sub(self.run.records[0].warm_up_ms) * 1_000
    }

    /// When the warm-up ended.
    fn origin_us(&self) -> u64 {
        let (run, warm_up_ms) = (self.run, self.run.records[0].warm_up_ms);
        let lands =
            run.lands.iter().flatten().map(|it| (run.trace.lands[it.land].at_ms, it.due_us));
        let jobs = run.jobs.iter().flatten().map(|it| (run.trace.jobs[it.job].at_ms, it.due_us));
        let scored = lands.chain(jobs).find(|(at_ms, _)| run.is_scored(*at_ms));
        scored.map_or(0, |(at_ms, due_us)| due_us - (at_ms - warm_up_ms) * 1_000)
    }
}
