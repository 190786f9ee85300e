//! Where the time of the bursts went: their phases, what the machines did, and who finished last.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use serde::Serialize;

use super::latency::Latency;
use super::rounded;
use super::timings::{TimedJob, Timings};
use crate::cores::CoreTimes;
use crate::record::{HostActivity, HostSample, JobRead};

const LAST_JOBS: usize = 5;
/// A host whose cores have less idle time than this share has no core to spare.
const FULL_BELOW_IDLE_SHARE: f64 = 0.1;

type LengthUs = fn(&JobRead) -> u64;

/// A job's phases in their order, each with the way to find its length.
const PHASES: [(&str, LengthUs); 4] = [
    ("wait", |read| read.wait_us),
    ("checkout", |read| read.checkout_us),
    ("read", |read| read.read_us),
    ("release", |read| read.release_us),
];

/// The figures of all bursts of a real-size run.
#[derive(Serialize)]
pub struct TimeSpent {
    phases: Vec<Phase>,
    /// What the hosts' cores did from a burst's land until 90% of its jobs had read their files.
    /// Only the time in which a host had a job counts.
    cores: Shares,
    /// The share of that time in which a host had no core to spare.
    full_share: f64,
    /// The most that any machine with a memory limit held, and that the kernel could not reclaim.
    unreclaimable_peak_mib: Option<u64>,
    /// The pages that those machines had to read again, over the whole run.
    refaulted_pages: u64,
    /// The jobs that took longest for their size.
    last: Vec<LastJob>,
}

#[derive(Serialize)]
struct Phase {
    name: &'static str,
    /// How long a job spent in it.
    jobs: Latency,
    /// From a burst's land until all of a machine's jobs of that burst were past it.
    machines: Latency,
}

/// Shares of the cores' time, which add up to 1.
#[derive(Serialize)]
struct Shares {
    user: f64,
    kernel: f64,
    /// The kernel's work for the network, among other devices.
    interrupts: f64,
    disk: f64,
    stolen: f64,
    idle: f64,
}

#[derive(Serialize)]
struct LastJob {
    machine: usize,
    files: u64,
    fetched_mb: u64,
    checkout_ms: u64,
    read_ms: u64,
    read_cpu_ms: u64,
    /// The other jobs that ran on its machine at some time while it did.
    beside: usize,
    /// What its host's cores did meanwhile.
    cores: Shares,
}

/// A job that has finished.
struct Finished<'a> {
    timed: &'a TimedJob<'a>,
    read: &'a JobRead,
    period_us: Range<u64>,
}

impl TimeSpent {
    /// `None` if no job of a burst has finished.
    pub(super) fn new(timings: &Timings) -> Option<Self> {
        let jobs = Vec::from_iter(timings.scored_jobs().filter_map(|timed| {
            let (read, due_us) = (timed.read.ok()?, timings.clock_us(timed.job.at_ms));
            Some(Finished { timed, read, period_us: due_us..due_us + read.took_us() })
        }));
        let mut bursts: BTreeMap<&str, Vec<&Finished>> = BTreeMap::new();
        for job in &jobs {
            job.timed.job.after.iter().for_each(|land| bursts.entry(land).or_default().push(job));
        }
        let bursts = Vec::from_iter(bursts.into_values());
        if bursts.is_empty() {
            return None;
        }
        let hosts = Vec::from_iter(timings.run.records.iter().flat_map(|record| &record.hosts));
        let busy = Vec::from_iter(bursts.iter().flat_map(|burst| {
            let period_us = until_most_have_finished(burst);
            Vec::from_iter(hosts.iter().flat_map(|host| with_a_job(host, &jobs, &period_us)))
        }));
        let is_full = |times: &&CoreTimes| {
            times.idle_s + times.disk_s < FULL_BELOW_IDLE_SHARE * times.total_s()
        };
        let mut last = bursts.concat();
        last.sort_by_key(|job| std::cmp::Reverse(job.timed.scaled_took()));
        let samples = || hosts.iter().flat_map(|host| &host.samples);
        let refaulted = |host: &&HostActivity| {
            host.samples.last()?.refaulted_pages.checked_sub(host.samples.first()?.refaulted_pages)
        };
        Some(Self {
            phases: (0..PHASES.len()).map(|index| Phase::new(index, &bursts)).collect(),
            full_share: rounded(
                busy.iter().filter(is_full).count() as f64 / busy.len().max(1) as f64,
            ),
            cores: Shares::of(busy.into_iter().sum()),
            unreclaimable_peak_mib: samples()
                .filter_map(|it| Some(it.unreclaimable_bytes? >> 20))
                .max(),
            refaulted_pages: hosts.iter().filter_map(refaulted).sum(),
            last: last.iter().take(LAST_JOBS).map(|job| LastJob::new(job, &jobs, &hosts)).collect(),
        })
    }
}

/// A burst's first job is due together with its land.
fn start_us(burst: &[&Finished]) -> u64 {
    burst.iter().map(|job| job.period_us.start).min().unwrap_or(0)
}

fn until_most_have_finished(burst: &[&Finished]) -> Range<u64> {
    let mut ends_us = Vec::from_iter(burst.iter().map(|job| job.period_us.end));
    ends_us.sort_unstable();
    start_us(burst)..ends_us[(ends_us.len() * 9).div_ceil(10) - 1]
}

/// The middle of each interval between two samples of a host, with the cores' time in that interval.
fn intervals(host: &HostActivity) -> impl Iterator<Item = (u64, CoreTimes)> {
    let interval = |pair: &[HostSample]| {
        (pair[0].at_us.midpoint(pair[1].at_us), pair[1].times.since(pair[0].times))
    };
    host.samples.windows(2).map(interval)
}

/// The intervals of a period in which a job ran on the host.
fn with_a_job(host: &HostActivity, jobs: &[Finished], period_us: &Range<u64>) -> Vec<CoreTimes> {
    let own =
        Vec::from_iter(jobs.iter().filter(|job| host.machines.contains(&job.timed.job.machine)));
    let counts = |at_us: &u64| {
        period_us.contains(at_us) && own.iter().any(|job| job.period_us.contains(at_us))
    };
    intervals(host).filter(|(at_us, _)| counts(at_us)).map(|(_, times)| times).collect()
}

impl Phase {
    fn new(index: usize, bursts: &[Vec<&Finished>]) -> Self {
        let (name, length_us) = PHASES[index];
        let machines_of = |burst: &Vec<&Finished>| {
            let (start_us, mut ends_us) = (start_us(burst), BTreeMap::new());
            for job in burst {
                let so_far_us: u64 = PHASES[..=index].iter().map(|(_, of)| of(job.read)).sum();
                let end_us = ends_us.entry(job.timed.job.machine).or_default();
                *end_us = (job.period_us.start + so_far_us - start_us).max(*end_us);
            }
            ends_us.into_values().map(Some)
        };
        Self {
            name,
            jobs: bursts.iter().flatten().map(|job| Some(length_us(job.read))).collect(),
            machines: bursts.iter().flat_map(machines_of).collect(),
        }
    }
}

impl Shares {
    fn of(times: CoreTimes) -> Self {
        let share = |part_s: f64| rounded(part_s / times.total_s().max(f64::MIN_POSITIVE));
        Self {
            user: share(times.user_s),
            kernel: share(times.kernel_s),
            interrupts: share(times.interrupts_s),
            disk: share(times.disk_s),
            stolen: share(times.stolen_s),
            idle: share(times.idle_s),
        }
    }
}

impl LastJob {
    fn new(job: &Finished, jobs: &[Finished], hosts: &[&HostActivity]) -> Self {
        let (machine, own) = (job.timed.job.machine, &job.period_us);
        let overlapping = jobs.iter().filter(|other| {
            other.timed.job.machine == machine
                && other.period_us.start < own.end
                && own.start < other.period_us.end
        });
        let host = hosts.iter().filter(|host| host.machines.contains(&machine));
        let meanwhile =
            host.flat_map(|host| intervals(host)).filter(|(at_us, _)| own.contains(at_us));
        Self {
            machine,
            files: job.read.found.files,
            fetched_mb: job.read.fetched_bytes / 1_000_000,
            checkout_ms: job.read.checkout_us / 1_000,
            read_ms: job.read.read_us / 1_000,
            read_cpu_ms: (job.read.cpu.read_s * 1e3) as u64,
            beside: overlapping.count().saturating_sub(1),
            cores: Shares::of(meanwhile.map(|(_, times)| times).sum()),
        }
    }
}

impl Display for Shares {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let Self { user, kernel, interrupts, disk, stolen, idle } = self;
        write!(out, "user={user:.2} kernel={kernel:.2} interrupts={interrupts:.2} ")?;
        write!(out, "disk={disk:.2} stolen={stolen:.2} idle={idle:.2}")
    }
}

impl Display for TimeSpent {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        for Phase { name, jobs, machines } in &self.phases {
            let Latency { p50_ms, p90_ms, p99_ms, .. } = jobs;
            write!(out, "time.{name} p50_ms={p50_ms} p90_ms={p90_ms} p99_ms={p99_ms} ")?;
            let Latency { p50_ms, p90_ms, worst_ms, .. } = machines;
            writeln!(out, "machines_ms={p50_ms}/{p90_ms}/{worst_ms}")?;
        }
        writeln!(out, "time.cores {} full={:.2}", self.cores, self.full_share)?;
        if let Some(mib) = self.unreclaimable_peak_mib {
            let pages = self.refaulted_pages;
            writeln!(out, "time.memory unreclaimable_mib={mib} refaulted_pages={pages}")?;
        }
        for job in &self.last {
            let LastJob { machine, files, fetched_mb, beside, cores, .. } = job;
            let LastJob { checkout_ms, read_ms, read_cpu_ms, .. } = job;
            write!(out, "time.last machine={machine} files={files} fetched_mb={fetched_mb} ")?;
            write!(out, "checkout_ms={checkout_ms} read_ms={read_ms} read_cpu_ms={read_cpu_ms} ")?;
            writeln!(out, "beside={beside} {cores}")?;
        }
        Ok(())
    }
}
