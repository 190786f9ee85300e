//! A report in a few lines of `topic key=value ...`, with the verdict last.

use std::fmt::{self, Display, Formatter};

use super::Report;
use super::bursts::{Bursts, Rate, SlowJob};
use super::costs::{Fetched, Flow};
use super::timings::Jobs;
use crate::cluster::{names, total};

const EXAMPLES_SHOWN: usize = 5;

/// A figure, or a dash if it is unknown.
fn shown(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

impl Display for Report {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        out.write_str(&self.examples())?;
        let workload = self.workload.as_ref();
        let (name, seed) = (shown(workload.map(|it| &it.name)), shown(workload.map(|it| it.seed)));
        writeln!(out, "run workload={name} seed={seed} commit={}", shown(self.commit.as_ref()))?;
        if let Some(import) = self.import {
            writeln!(
                out,
                "import seconds={:.1} until_stored={:.1} importer_peak_mib={} server_peak_mib={}",
                import.seconds,
                import.seconds_until_stored,
                import.importer_peak_bytes >> 20,
                import.server_peak_bytes >> 20
            )?;
        }
        self.costs(out)?;
        self.timings(out)?;
        self.drafts.iter().try_for_each(|drafts| writeln!(out, "{drafts}"))?;
        for (name, burst) in [("beside", &self.beside), ("burst", &self.burst)] {
            burst.as_ref().map_or(Ok(()), |burst| bursts(out, name, burst))?;
        }
        self.real_size(out)?;
        write!(out, "result wrong={} failed={}", self.wrong, self.failed)
    }
}

impl Report {
    /// A line for each of the first few wrong answers and failures.
    pub fn examples(&self) -> String {
        let wrong = self.wrong_examples.iter().map(|wrong| format!("WRONG {wrong}\n"));
        let failures = self.failure_examples.iter().map(|failure| format!("FAILED {failure}\n"));
        wrong.take(EXAMPLES_SHOWN).chain(failures.take(EXAMPLES_SHOWN)).collect()
    }

    fn real_size(&self, out: &mut Formatter) -> fmt::Result {
        let Some(figures) = &self.real_size else { return Ok(()) };
        write!(out, "{figures}")?;
        for (number, burst) in self.burst.iter().flat_map(|bursts| &bursts.each).enumerate() {
            let (jobs, scaled, rate) = (burst.jobs, burst.scaled_jobs, shown(burst.jobs_per_s));
            write!(out, "real.burst.{number} count={} p99_ms={} ", jobs.count, jobs.p99_ms)?;
            writeln!(out, "scaled_p99_ms={} jobs_per_s={rate}", scaled.p99_ms)?;
        }
        let origin = &self.traffic.origin.reads;
        let (reads, ratio) = (shown(origin.all), shown(origin.contents_over_lacked));
        writeln!(out, "real.origin reads={reads} contents_ratio={ratio}")?;
        writeln!(out, "real.lands {}", self.lands.all)?;
        let buckets = shown(self.machines.iter().filter_map(|it| it.host.ihash_entries).min());
        let [before, after] = self.kernel_inodes;
        writeln!(out, "real.kernel ihash_entries={buckets} inodes={before}..{after}")?;
        self.time_spent.iter().try_for_each(|time_spent| write!(out, "{time_spent}"))
    }

    fn costs(&self, out: &mut Formatter) -> fmt::Result {
        for (name, role) in self.roles.iter().filter(|(name, _)| *name != "wire") {
            write!(out, "role.{name} cpu_s={}", shown(role.cpu_s))?;
            let figures = [
                ("ms_per_land", role.cpu_ms_per_land),
                ("ms_per_job", role.cpu_ms_per_job.filter(|_| self.jobs.all.count > 1)),
                ("peak_mib", role.peak_bytes.map(|bytes| (bytes >> 20) as f64)),
                ("hit_rate", role.hit_rate),
                ("backlog_peak", total(&role.peaks, names::BACKLOG, &[])),
                ("tree_bytes", total(&role.counters, names::TREE_BYTES, &[])),
                ("elections", total(&role.counters, names::ELECTIONS, &[])),
            ];
            for (key, value) in figures {
                value.map_or(Ok(()), |value| write!(out, " {key}={value}"))?;
            }
            writeln!(out)?;
        }
        writeln!(out, "job cpu_ms={}", shown(self.cpu_ms_per_job))?;
        if let Some(store) = &self.store {
            write!(out, "store caught_up_s={} ", shown(store.caught_up_s))?;
            write!(out, "after_burst_land_s={} ", shown(store.caught_up_s_after_burst_land))?;
            write!(out, "backlog_at_start={} ", store.backlog_at_start)?;
            writeln!(
                out,
                "backlog_peak={} backlog_left={}",
                store.backlog_peak, store.backlog_left
            )?;
        }
        flow(out, "origin", &self.traffic.origin)?;
        if self.readable.len() > 1 {
            flow(out, "between_regions", &self.traffic.between_regions)?;
        }
        Ok(())
    }

    fn timings(&self, out: &mut Formatter) -> fmt::Result {
        let Self { lands, jobs, .. } = self;
        for (region, (small, readable)) in
            lands.small_by_region.iter().zip(&self.readable).enumerate()
        {
            writeln!(out, "lands.small.region{region} {small}")?;
            writeln!(out, "readable.region{region} {readable}")?;
        }
        let groups = [
            ("lands.huge", lands.huge),
            ("jobs.empty", jobs.empty_machines),
            ("jobs.warm", jobs.warm_machines),
            ("jobs.scattered", jobs.scattered),
        ];
        for (name, latency) in groups.iter().filter(|(_, latency)| latency.count > 0) {
            writeln!(out, "{name} {latency}")?;
        }
        steps(out, "jobs", jobs)?;
        writeln!(out, "jobs.bytes fetched={} lacked={}", jobs.fetched_bytes, jobs.lacked_bytes)?;
        let (accepted, refused, retries) = (lands.accepted, lands.refused, lands.retries);
        let (rate, writers) = (shown(lands.accepted_per_s), lands.writers_connected);
        write!(out, "lands accepted={accepted} refused={refused} accepted_per_s={rate} ")?;
        writeln!(out, "retries={retries} writers={writers} {}", lands.all)?;
        writeln!(out, "jobs {}", jobs.all)
    }
}

fn steps(out: &mut Formatter, name: &str, jobs: &Jobs) -> fmt::Result {
    write!(out, "{name}.steps")?;
    for (step, latency) in &jobs.steps {
        write!(out, " {step}_p50_ms={} {step}_p99_ms={}", latency.p50_ms, latency.p99_ms)?;
    }
    writeln!(out)
}

fn bursts(out: &mut Formatter, name: &str, bursts: &Bursts) -> fmt::Result {
    for (group, rates) in bursts.machines.iter().filter(|_| name == "burst") {
        write!(out, "{name}.machines.{group}")?;
        for (rate, Rate { mean, peak }) in rates.iter().filter(|(_, rate)| rate.peak >= 0.1) {
            write!(out, " {rate}={mean:.2}/{peak:.2}")?;
        }
        writeln!(out)?;
    }
    for (region, latency) in bursts.small_lands_by_region.iter().enumerate() {
        writeln!(out, "{name}.small_lands.region{region} {latency}")?;
    }
    for (number, burst) in bursts.each.iter().enumerate() {
        let (land_ms, staged_ms) = (shown(burst.land_ms), shown(burst.land_staged_ms));
        write!(out, "{name}.{number} land_ms={land_ms} staged_ms={staged_ms} ")?;
        writeln!(out, "retries={} {}", burst.land_retries, burst.jobs)?;
    }
    if let Some(job) = bursts.slowest.first() {
        let SlowJob { wait_ms, checkout_ms, read_ms, files, fetched_bytes, .. } = job;
        write!(
            out,
            "{name}.slowest due_ms={} wait_ms={wait_ms} checkout_ms={checkout_ms} ",
            job.due_ms
        )?;
        write!(out, "read_ms={read_ms} files={files} fetched_bytes={fetched_bytes} ")?;
        writeln!(out, "scattered={} overlapping={}", job.is_scattered, job.overlapping_jobs)?;
    }
    steps(out, name, &bursts.jobs)?;
    write!(out, "{name}.cost fetched_bytes_per_job={} ", shown(bursts.jobs.fetched_bytes_per_job))?;
    write!(out, "jobs_per_cache_cpu_s={} ", shown(bursts.jobs_per_cache_cpu_s))?;
    writeln!(out, "jobs_per_s_per_cache_core={}", shown(bursts.jobs_per_s_per_cache_core))?;
    writeln!(out, "{name} {}", bursts.jobs.all)
}

fn flow(out: &mut Formatter, name: &str, flow: &Flow) -> fmt::Result {
    let lines =
        [("reads", &flow.reads, flow.lacked.objects), ("bytes", &flow.bytes, flow.lacked.bytes)];
    for (unit, fetched, lacked) in lines {
        let Fetched { all, trees, over_lacked, contents_over_lacked } = *fetched;
        let [all, trees, ratio, contents_ratio] =
            [all, trees, over_lacked, contents_over_lacked].map(shown);
        write!(out, "{name}.{unit} all={all} trees={trees} contents_lacked={lacked} ")?;
        writeln!(out, "ratio={ratio} contents_ratio={contents_ratio}")?;
    }
    Ok(())
}
