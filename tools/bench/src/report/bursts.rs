//! Figures over the jobs of bursts alone, and over the time that those jobs took, so that the quiet
//! periods of a run do not dilute them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;

use super::latency::Latency;
use super::timings::{Jobs, TimedJob, TimedLand, Timings};
use super::{ratio, rounded};
use crate::check::Warmth;
use crate::load::Load;

const SLOWEST_JOBS: usize = 3;
/// A program that used less of a core than this is left out.
const PROGRAM_CORES_MIN: f64 = 0.02;

/// All bursts of one kind.
#[derive(Serialize)]
pub struct Bursts {
    #[serde(flatten)]
    pub jobs: Jobs,
    /// Other writers' lands of up to 100 KB that were due during a burst, by their region.
    pub small_lands_by_region: Vec<Latency>,
    /// A burst lasts from its land's due time until its last job has ended.
    pub jobs_per_s: Option<f64>,
    /// Jobs for each second of CPU that the caches of their regions used during the bursts.
    pub jobs_per_cache_cpu_s: Option<f64>,
    /// Jobs a second for each core that those caches' machines have. It needs `merge --loads`.
    pub jobs_per_s_per_cache_core: Option<f64>,
    pub each: Vec<Burst>,
    pub slowest: Vec<SlowJob>,
    /// The machines of each role and region during the bursts. It needs `merge --loads`.
    pub machines: BTreeMap<String, BTreeMap<String, Rate>>,
}

#[derive(Serialize)]
pub struct Burst {
    /// The change id of the land that set it off.
    pub land: String,
    pub land_is_accepted: bool,
    pub land_ms: Option<f64>,
    /// The part of `land_ms` in which the sender staged the files, if the land is too large for JSON.
    pub land_staged_ms: Option<f64>,
    pub land_retries: u32,
    /// Its finished jobs, over the time from its land until its last job ended.
    pub jobs_per_s: Option<f64>,
    /// The time of each job of more than 60,000 files is divided by its size over 60,000.
    pub scaled_jobs: Latency,
    #[serde(flatten)]
    pub jobs: Latency,
}

#[derive(Serialize)]
pub struct SlowJob {
    pub job: u64,
    pub machine: usize,
    /// Counted from the end of the warm-up, like the timeline.
    pub due_ms: u64,
    pub wait_ms: f64,
    pub checkout_ms: f64,
    pub read_ms: f64,
    pub files: u64,
    pub fetched_bytes: u64,
    pub is_scattered: bool,
    pub machine_was_empty: bool,
    /// The other jobs that ran on its machine at some time while it did.
    pub overlapping_jobs: usize,
}

/// One of [`crate::load::LoadSample::rates`], for one machine.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Rate {
    pub mean: f64,
    /// The highest of any machine in any second.
    pub peak: f64,
}

impl Bursts {
    /// Sums up the bursts that follow the lands with these change ids, if there are any.
    pub fn new(timings: &Timings, change_ids: &[&str], loads: &[Load]) -> Option<Self> {
        let regions = timings.run.regions();
        let (mut jobs, mut each, mut periods_ms) = (Vec::new(), Vec::new(), Vec::new());
        for &id in change_ids {
            let land = timings.scored_lands().find(|it| it.land.id == id)?;
            let own = timings.scored_jobs().filter(|it| it.job.after.as_deref() == Some(id));
            let own = Vec::from_iter(own);
            let answered_ms = land.land.at_ms + land.took().unwrap_or(0) / 1_000;
            let end_ms = own.iter().map(|job| period_ms(job).end).fold(answered_ms, u64::max);
            periods_ms.push(land.land.at_ms..end_ms);
            each.push(Burst {
                land: id.to_owned(),
                land_is_accepted: land.is_accepted(),
                land_ms: land.took().map(millis),
                land_staged_ms: land.record.and_then(|it| it.staged_us).map(millis),
                land_retries: land.record.map_or(0, |it| it.retries),
                jobs_per_s: ratio(
                    Some(own.iter().filter(|job| job.read.is_ok()).count() as f64),
                    (end_ms - land.land.at_ms) as f64 / 1e3,
                ),
                scaled_jobs: own.iter().map(|job| job.scaled_took()).collect(),
                jobs: own.iter().map(|job| job.took()).collect(),
            });
            jobs.extend(own);
        }
        let periods_ms = joined(periods_ms);
        let small_lands_in = |region| {
            let during = timings.scored_lands().filter(|it| {
                it.land.writer % regions == region
                    && periods_ms.iter().any(|period| period.contains(&it.land.at_ms))
                    && it.is_small()
            });
            during.map(TimedLand::took).collect()
        };

        // A sample covers the second before its time, so the middle of that second decides.
        let clock =
            |period: &Range<u64>| timings.clock_us(period.start)..timings.clock_us(period.end);
        let periods_us = Vec::from_iter(periods_ms.iter().map(clock));
        let is_during =
            |at_us: u64| periods_us.iter().any(|it| it.contains(&at_us.saturating_sub(500_000)));
        let read_in = BTreeSet::from_iter(jobs.iter().map(|it| it.job.machine % regions));
        let usage = timings.run.records.iter().flat_map(|record| &record.usage);
        let caches = usage.filter(|it| it.region.is_some_and(|region| read_in.contains(&region)));
        let cache_samples = caches.flat_map(|cache| cache.samples.windows(2));
        let cache_cpu_s = (cache_samples.filter(|pair| is_during(pair[1].at_us)))
            .map(|pair| pair[1].cores * (pair[1].at_us - pair[0].at_us) as f64 / 1e6);
        let cache_machines =
            loads.iter().filter(|it| it.role == "cache" && read_in.contains(&it.region));
        let count = Some(jobs.len() as f64);
        let jobs_per_s =
            ratio(count, periods_ms.iter().map(|it| (it.end - it.start) as f64 / 1e3).sum());
        (!each.is_empty()).then(|| Self {
            jobs: Jobs::new(&jobs, regions),
            small_lands_by_region: (0..regions).map(small_lands_in).collect(),
            jobs_per_s,
            jobs_per_cache_cpu_s: ratio(count, cache_cpu_s.sum()),
            jobs_per_s_per_cache_core: ratio(
                jobs_per_s,
                cache_machines.map(|it| it.cores as f64).sum(),
            ),
            each,
            slowest: slowest(timings, jobs),
            machines: machines(loads, is_during),
        })
    }
}

fn millis(micros: u64) -> f64 {
    micros as f64 / 1e3
}

/// From when a job was due until it ended, in the trace's time.
fn period_ms(job: &TimedJob) -> Range<u64> {
    job.job.at_ms..job.job.at_ms + job.took().unwrap_or(0).div_ceil(1_000)
}

/// Joins the periods that overlap. They must be in the order of their starts.
fn joined(periods: Vec<Range<u64>>) -> Vec<Range<u64>> {
    let mut joined: Vec<Range<u64>> = Vec::new();
    for period in periods {
        match joined.last_mut() {
            Some(last) if period.start <= last.end => last.end = last.end.max(period.end),
            _ => joined.push(period),
        }
    }
    joined
}

fn slowest(timings: &Timings, mut jobs: Vec<&TimedJob>) -> Vec<SlowJob> {
    jobs.sort_by_key(|job| std::cmp::Reverse(job.took()));
    let describe = |timed: &TimedJob| {
        let (job, read, own) = (timed.job, timed.read.ok()?, period_ms(timed));
        let on_machine = timings.scored_jobs().filter(|other| other.job.machine == job.machine);
        let overlapping =
            on_machine.map(period_ms).filter(|it| it.start < own.end && own.start < it.end);
        Some(SlowJob {
            job: job.job,
            machine: job.machine,
            due_ms: job.at_ms - timings.run.records[0].warm_up_ms,
            wait_ms: millis(read.wait_us),
            checkout_ms: millis(read.checkout_us),
            read_ms: millis(read.read_us),
            files: read.found.files,
            fetched_bytes: read.fetched_bytes,
            is_scattered: timed.is_scattered(),
            machine_was_empty: timed.demand.is_some_and(|(warmth, _)| warmth == Warmth::Empty),
            overlapping_jobs: overlapping.count().saturating_sub(1),
        })
    };
    jobs.into_iter().filter_map(describe).take(SLOWEST_JOBS).collect()
}

/// The rates of the machines of each role and region, over the samples whose time is chosen.
pub fn machines(
    loads: &[Load],
    is_chosen: impl Fn(u64) -> bool,
) -> BTreeMap<String, BTreeMap<String, Rate>> {
    let mut groups: BTreeMap<String, Vec<_>> = BTreeMap::new();
    for load in loads {
        let samples = load.samples.iter().filter(|sample| is_chosen(sample.at_us));
        groups.entry(format!("{}.region{}", load.role, load.region)).or_default().extend(samples);
    }
    let groups = groups.into_iter().map(|(group, samples)| {
        let mut rates: BTreeMap<String, Rate> = BTreeMap::new();
        for (name, &value) in samples.iter().flat_map(|sample| &sample.rates) {
            let rate = rates.entry(name.clone()).or_default();
            rate.mean += value / samples.len() as f64;
            rate.peak = rate.peak.max(value);
        }
        rates.retain(|name, rate| !name.starts_with("cores.") || rate.mean >= PROGRAM_CORES_MIN);
        for rate in rates.values_mut() {
            *rate = Rate { mean: rounded(rate.mean), peak: rounded(rate.peak) };
        }
        (group, rates)
    });
    groups.collect()
}
