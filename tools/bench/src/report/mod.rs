//! Turns the checked records of a run into figures. `docs/design/benchmarks.md` explains each.

mod bursts;
mod costs;
mod latency;
mod real_size;
mod summary;
mod time_spent;
mod timings;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

use self::bursts::{Bursts, Rate};
use self::costs::{Role, Store, Traffic};
pub use self::latency::Latency;
pub use self::real_size::RealSize;
use self::time_spent::TimeSpent;
use self::timings::{Jobs, Lands, Second, Timings};
use crate::check::{self, Run, Start, Wrong};
use crate::drafts::DraftTimings;
use crate::generate::{BurstKind, Manifest};
use crate::load::Load;
use crate::record::{Host, Record};
use crate::trace::Trace;

/// How many wrong answers and failures a report spells out.
const EXAMPLES_MAX: usize = 20;

/// How the import before a run went.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Import {
    /// Until the command had ended.
    pub seconds: f64,
    /// Until the blob store held everything.
    pub seconds_until_stored: f64,
    /// The peak memory of the command.
    pub importer_peak_bytes: u64,
    /// The highest peak memory of any node.
    pub server_peak_bytes: u64,
}

/// Everything that is known about one run.
#[derive(Serialize)]
pub struct Report {
    /// Wrong answers, in the warm-up too. This must be zero.
    pub wrong: usize,
    /// Lands and jobs that got no answer, in the warm-up too.
    pub failed: usize,
    /// The commit that was measured, if it is known.
    pub commit: Option<String>,
    /// The workload and its seeds, if it was generated.
    pub workload: Option<Manifest>,
    /// The import, if it was part of the run.
    pub import: Option<Import>,
    /// The drafts that were saved beside the run, if any were.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drafts: Option<DraftTimings>,
    /// The figures of the real size's targets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub real_size: Option<RealSize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time_spent: Option<TimeSpent>,
    machines: Vec<Machines>,
    /// The most inodes that any replayer's kernel held when the scored part began, and when it ended.
    kernel_inodes: [u64; 2],
    /// Lands of earlier runs on the same cluster, which the checker took on trust.
    inherited_lands: u64,
    lands: Lands,
    /// From a land's acknowledgement until one of its files had been read, for each region.
    readable: Vec<latency::Latency>,
    jobs: Jobs,
    /// The jobs of a generated workload's bursts. Their p99 is the workload's figure.
    burst: Option<Bursts>,
    /// The ordinary jobs that ran beside those bursts.
    beside: Option<Bursts>,
    /// The CPU time of the node caches and the jobs' own processes, over all scored jobs.
    cpu_ms_per_job: Option<f64>,
    store: Option<Store>,
    traffic: Traffic,
    roles: BTreeMap<String, Role>,
    wrong_examples: Vec<Wrong>,
    failure_examples: Vec<String>,
    timeline: Vec<Second>,
    /// For each role and region, and each rate that `monitor` samples: the mean of its machines in
    /// each second of the timeline, separated by blanks.
    machine_timeline: BTreeMap<String, BTreeMap<String, String>>,
}

/// The replayers that ran on one kind of machine.
#[derive(Serialize)]
struct Machines {
    replayers: usize,
    #[serde(flatten)]
    host: Host,
}

impl Report {
    /// Checks the records of a run and sums them up.
    pub fn new(
        trace: &Trace,
        records: &[Record],
        loads: &[Load],
        start: Start,
        workload: Option<Manifest>,
    ) -> Result<Self> {
        let run = Run::new(trace, records)?;
        let regions_warm = workload.as_ref().is_some_and(|workload| workload.regions_warm);
        let mut findings = check::check(&run, start, regions_warm)?;
        let timings = Timings::new(&run, &findings);
        let (lands, jobs, mut failures) = (timings.lands(), timings.jobs(), timings.failures());
        let (readable, timeline) = (timings.readable(), timings.timeline());
        let change_ids = |kind| {
            let bursts = workload.iter().flat_map(|workload| &workload.bursts);
            Vec::from_iter(bursts.filter(|it| it.kind == kind).map(|it| it.land.as_str()))
        };
        let [burst, beside] = [BurstKind::Main, BurstKind::Beside]
            .map(|kind| Bursts::new(&timings, &change_ids(kind), loads));
        // The jobs of a refused land read the head, and so would be quick for the wrong reason.
        let burst_lands =
            timings.scored_lands().filter(|it| change_ids(BurstKind::Main).contains(&&*it.land.id));
        let burst_lands =
            Vec::from_iter(burst_lands.filter_map(|it| Some((&it.land.id, it.record?))));
        for (id, _) in burst_lands.iter().filter(|(_, record)| record.answer.is_refusal()) {
            failures.push(format!("land {id}: it was refused, so its burst measured nothing"));
        }
        let store = Store::new(records, burst_lands.last().map(|(_, record)| *record));
        let machine_timeline = machine_timeline(&timings, loads);
        let roles = costs::roles(records, lands.accepted, jobs.all.count);
        let is_real_size = workload.as_ref().is_some_and(|workload| workload.repository.is_some());
        let real_size = is_real_size.then(|| RealSize::new(&timings, &findings.demand, &roles));
        let job_roles = ["node_cache", "job"].map(|role| roles.get(role)?.cpu_ms_per_job);
        let cpu_ms_per_job = job_roles.into_iter().sum::<Option<f64>>().map(rounded);
        let (wrong, failed) = (findings.wrong.len(), failures.len());
        findings.wrong.truncate(EXAMPLES_MAX);
        failures.truncate(EXAMPLES_MAX);

        let mut hosts: BTreeMap<&Host, usize> = BTreeMap::new();
        records.iter().for_each(|record| *hosts.entry(&record.host).or_default() += 1);
        let machines = |(host, replayers): (&Host, _)| Machines { replayers, host: host.clone() };
        Ok(Self {
            wrong,
            failed,
            commit: None,
            workload,
            import: None,
            drafts: None,
            real_size,
            time_spent: TimeSpent::new(&timings).filter(|_| is_real_size),
            kernel_inodes: [0, 1]
                .map(|when| records.iter().map(|it| it.kernel_inodes[when]).max().unwrap_or(0)),
            machines: hosts.into_iter().map(machines).collect(),
            inherited_lands: run.audit.start - run.audit.imported,
            traffic: Traffic::new(records, &findings.demand),
            roles,
            burst,
            beside,
            cpu_ms_per_job,
            store,
            machine_timeline,
            lands,
            readable,
            jobs,
            wrong_examples: findings.wrong,
            failure_examples: failures,
            timeline,
        })
    }

    /// Writes the report as JSON.
    pub fn write(&self, path: &Path) -> Result<()> {
        let mut json = serde_json::to_vec_pretty(self)?;
        json.push(b'\n');
        std::fs::write(path, json).with_context(|| format!("writing {}", path.display()))
    }
}

fn machine_timeline(
    timings: &Timings,
    loads: &[Load],
) -> BTreeMap<String, BTreeMap<String, String>> {
    let origin_us = timings.clock_us(0);
    let second_of = |at_us: u64| Some(at_us.checked_sub(origin_us + 500_000)? / 1_000_000);
    let samples = loads.iter().flat_map(|load| &load.samples);
    let seconds = samples.filter_map(|it| second_of(it.at_us)).max().map_or(0, |last| last + 1);
    let by_second =
        (0..seconds).map(|second| bursts::machines(loads, |it| second_of(it) == Some(second)));
    let by_second = Vec::from_iter(by_second);
    let series = |group: &String, name: &String| {
        let rates =
            by_second.iter().map(|groups| groups[group].get(name).copied().unwrap_or_default());
        let decimals = if name.contains("cores") { 2 } else { 0 };
        Vec::from_iter(rates.map(|Rate { mean, .. }| format!("{mean:.decimals$}"))).join(" ")
    };
    let overall = bursts::machines(loads, |at_us| at_us > origin_us);
    let of_group = |(group, rates): (String, BTreeMap<String, Rate>)| {
        let rates = rates.keys().map(|name| (name.clone(), series(&group, name))).collect();
        (group, rates)
    };
    overall.into_iter().map(of_group).collect()
}

/// Three decimals, so that reports are short.
fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

/// `None` unless both are known and the divisor is not zero.
fn ratio(part: Option<f64>, whole: f64) -> Option<f64> {
    part.filter(|_| whole > 0.0).map(|part| rounded(part / whole))
}
