//! The figures that the targets of the real-size workloads are stated in.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::costs::Role;
use super::latency::Latency;
use super::timings::{TimedJob, Timings};
use super::{ratio, rounded};
use crate::check::{Demand, Warmth};
use crate::cluster::{names, total};
use crate::generate::QUIET_MS;
use crate::record::{JobRead, Usage};

/// What the scored jobs of a real-size workload took and cost.
#[derive(Serialize)]
pub struct RealSize {
    /// The groups of jobs that have any members.
    groups: Vec<Group>,
    /// The share of a job's bytes that earlier jobs had read on its machine, on average.
    held_share: Option<f64>,
    /// The methods that the checkouts used. `auto` falls back to another without a word.
    methods: BTreeSet<String>,
    cpu_s_per_job: MachineCpu,
    per_job: Transfers,
}

#[derive(Serialize)]
struct Group {
    name: &'static str,
    measured: Latency,
    /// The time of each job of more than 60,000 files is divided by its size over 60,000.
    scaled: Latency,
    files_per_job: Option<f64>,
    checkout_cpu_s: Option<f64>,
    read_cpu_s: Option<f64>,
    release_cpu_s: Option<f64>,
}

#[derive(Serialize)]
struct MachineCpu {
    /// All that the machines' cores did.
    total: Option<f64>,
    /// `checkout`, the reader and `release`.
    commands: Option<f64>,
    node_cache: Option<f64>,
    /// Kernel threads and interrupts, and any other program that ran on those cores.
    rest: Option<f64>,
}

/// Totals of the run, divided by the number of jobs.
#[derive(Serialize)]
struct Transfers {
    /// What the regional caches sent on the wire, without `ahead_mb`.
    regional_mb: Option<f64>,
    regional_cpu_s: Option<f64>,
    /// The same without what the lands cost. A fleet's lands are spread over far more jobs.
    regional_cpu_net_s: Option<f64>,
    /// The contents that node caches fetched from anywhere, without `ahead_mb`.
    fetched_mb: Option<f64>,
    /// The distinct contents that no earlier job had read on the machine.
    lacked_mb: Option<f64>,
    fetched_over_lacked: Option<f64>,
    /// What node caches had fetched when the command of `--new-machine-command` ended.
    ahead_mb: Option<f64>,
    /// What node caches fetched from others than the regional caches.
    from_peers_mb: Option<f64>,
}

impl RealSize {
    pub(super) fn new(timings: &Timings, demand: &Demand, roles: &BTreeMap<String, Role>) -> Self {
        let mut first_jobs = HashMap::new();
        for job in &timings.run.trace.jobs {
            first_jobs.entry(job.machine).or_insert(job.job);
        }
        let has_warmth =
            |job: &TimedJob, warmth| job.demand.is_some_and(|demand| demand.0 == warmth);
        let group = |name, is_member: &dyn Fn(&TimedJob) -> bool| {
            Group::new(name, &Vec::from_iter(timings.scored_jobs().filter(|job| is_member(job))))
        };
        let mut groups = vec![
            group("all", &|_| true),
            group("burst", &|timed| timed.job.after.is_some()),
            group("warm", &|timed| has_warmth(timed, Warmth::Warm)),
            group("first", &|timed| first_jobs[&timed.job.machine] == timed.job.job),
            group("empty", &|timed| has_warmth(timed, Warmth::Empty)),
            group("old_number", &|timed| timed.job.at.is_some()),
            group("folders", &|timed| !timed.is_scattered()),
            group("graphs", &|timed| timed.is_scattered()),
        ];
        let all = &groups[0];
        let per_job = |amount: Option<f64>| ratio(amount, all.measured.count as f64);
        let mb_per_job = |bytes: Option<f64>| per_job(bytes.map(|bytes| bytes / 1e6));
        let counter =
            |role: &str, name, labels: &[&str]| total(&roles.get(role)?.counters, name, labels);

        let machine = per_job(counter("machine", names::CPU, &[]));
        let commands = [all.checkout_cpu_s, all.read_cpu_s, all.release_cpu_s]
            .into_iter()
            .sum::<Option<f64>>();
        let node_cache = per_job(counter("node_cache", names::CPU, &[]));
        let rest = || Some(rounded(machine? - commands? - node_cache?));
        let cpu_s_per_job = MachineCpu {
            total: machine,
            commands: commands.map(rounded),
            node_cache,
            rest: rest(),
        };

        let ahead = counter("prewarm", names::UPSTREAM_BYTES, &[]).unwrap_or(0.0);
        let from_anywhere = counter("node_cache", names::UPSTREAM_BYTES, &[]).unwrap_or(0.0);
        let from_region = counter("node_cache", names::UPSTREAM_BYTES, &["region"]).unwrap_or(0.0);
        let (fetched, lacked) = (Some(from_anywhere - ahead), demand.distinct_lacked_bytes as f64);
        let transfers = Transfers {
            regional_mb: mb_per_job(
                counter("wire", names::SENT_BYTES, &[]).map(|sent| sent - ahead),
            ),
            regional_cpu_s: per_job(counter("cache", names::CPU, &[])),
            regional_cpu_net_s: per_job(cache_cpu_beyond_lands_s(timings)),
            fetched_mb: mb_per_job(fetched),
            lacked_mb: mb_per_job(Some(lacked)),
            fetched_over_lacked: ratio(fetched, lacked),
            ahead_mb: mb_per_job(Some(ahead)),
            from_peers_mb: mb_per_job(Some(from_anywhere - from_region)),
        };
        groups.retain(|group| group.measured.count > 0);
        let held_share =
            ratio(Some(demand.held_shares.iter().sum()), demand.held_shares.len() as f64);
        let methods =
            timings.scored_jobs().filter_map(|job| Some(job.read.ok()?.method.clone())).collect();
        Self { groups, held_share, methods, cpu_s_per_job, per_job: transfers }
    }

    /// The figures of a few jobs that ran together, on one line.
    pub fn brief(&self) -> String {
        let MachineCpu { total, node_cache, .. } = self.cpu_s_per_job;
        let Some(all) = self.groups.first() else { return String::new() };
        let figures = figures(&[
            ("held", self.held_share),
            ("cpu_s", total),
            ("processes_s", self.processes_s_per_job()),
            ("checkout", all.checkout_cpu_s),
            ("node_cache", node_cache),
            ("read", all.read_cpu_s),
            ("release", all.release_cpu_s),
            ("regional_mb", self.per_job.regional_mb.map(f64::round)),
        ]);
        format!("{} worst_ms={}{figures}", self.methods(), all.measured.worst_ms)
    }

    fn methods(&self) -> String {
        Vec::from_iter(self.methods.iter().map(String::as_str)).join("+")
    }

    /// All that the machines' cores did, for each job.
    pub fn cpu_s_per_job(&self) -> Option<f64> {
        self.cpu_s_per_job.total
    }

    /// The part of that which the commands and the node cache used. Other programs do not add to it.
    pub fn processes_s_per_job(&self) -> Option<f64> {
        Some(rounded(self.cpu_s_per_job.commands? + self.cpu_s_per_job.node_cache?))
    }
}

impl Group {
    fn new(name: &'static str, jobs: &[&TimedJob]) -> Self {
        let reads = || jobs.iter().filter_map(|job| job.read.ok());
        let mean =
            |of: fn(&JobRead) -> f64| ratio(Some(reads().map(of).sum()), reads().count() as f64);
        Self {
            name,
            measured: jobs.iter().map(|job| job.took()).collect(),
            scaled: jobs.iter().map(|job| job.scaled_took()).collect(),
            files_per_job: mean(|read| read.found.files as f64).map(f64::round),
            checkout_cpu_s: mean(|read| read.cpu.checkout_s),
            read_cpu_s: mean(|read| read.cpu.read_s),
            release_cpu_s: mean(|read| read.cpu.release_s),
        }
    }
}

/// The CPU time of the regional caches beyond their rate in the quiet start, when only lands ran.
/// The lands end before the slowest jobs do, so that rate is not charged to the seconds after them.
fn cache_cpu_beyond_lands_s(timings: &Timings) -> Option<f64> {
    let lands_end_us = timings.clock_us(timings.run.trace.lands.last()?.at_ms);
    let quiet_end_us = timings.clock_us(timings.run.records[0].warm_up_ms + QUIET_MS);
    let usage = timings.run.records.iter().flat_map(|record| &record.usage);
    let of_cache = |cache: &Usage| {
        let used_until = |end_us: u64| {
            let periods = cache.samples.windows(2).filter(|pair| pair[1].at_us <= end_us);
            periods.fold((0.0, 0.0), |(cpu_s, seconds), pair| {
                let period_s = (pair[1].at_us - pair[0].at_us) as f64 / 1e6;
                (cpu_s + pair[1].cores * period_s, seconds + period_s)
            })
        };
        let (quiet_cpu_s, quiet_s) = used_until(quiet_end_us);
        let lands_s = used_until(lands_end_us).1;
        (quiet_s > 0.0).then(|| used_until(u64::MAX).0 - quiet_cpu_s / quiet_s * lands_s)
    };
    usage.filter(|usage| usage.role == "cache").map(of_cache).sum()
}

/// ` key=value` for each figure that is known.
fn figures(figures: &[(&str, Option<f64>)]) -> String {
    figures.iter().filter_map(|(key, value)| Some(format!(" {key}={}", (*value)?))).collect()
}

impl Display for RealSize {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        for Group { name, measured, scaled, .. } in &self.groups {
            let Latency { count, p50_ms, p99_ms, .. } = measured;
            writeln!(
                out,
                "real.{name} count={count} p50_ms={p50_ms} p99_ms={p99_ms} scaled_p99_ms={}",
                scaled.p99_ms
            )?;
        }
        for group in self.groups.iter().filter(|group| matches!(group.name, "folders" | "graphs")) {
            let figures = figures(&[
                ("files", group.files_per_job),
                ("checkout_s", group.checkout_cpu_s),
                ("read_s", group.read_cpu_s),
                ("release_s", group.release_cpu_s),
            ]);
            writeln!(out, "real.cpu.{}{figures}", group.name)?;
        }
        let MachineCpu { total, commands, node_cache, rest } = self.cpu_s_per_job;
        let cpu = [
            ("total_s", total),
            ("commands_s", commands),
            ("node_cache_s", node_cache),
            ("rest_s", rest),
        ];
        writeln!(out, "real.cpu method={}{}", self.methods(), figures(&cpu))?;
        let per_job = &self.per_job;
        let transfers = [
            ("regional_mb", per_job.regional_mb),
            ("regional_cpu_s", per_job.regional_cpu_s),
            ("net_cpu_s", per_job.regional_cpu_net_s),
            ("fetched_mb", per_job.fetched_mb),
            ("lacked_mb", per_job.lacked_mb),
            ("ratio", per_job.fetched_over_lacked),
            ("ahead_mb", per_job.ahead_mb),
            ("from_peers_mb", per_job.from_peers_mb),
        ];
        writeln!(out, "real.per_job{}", figures(&transfers))
    }
}
