//! Measures what the servers, the jobs' processes and the replayer itself use during a run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::future::OptionFuture;
use serde::Deserialize;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

use super::wire::WireMeter;
use super::{Stage, hosts, now_us};
use crate::cluster::{Pool, Tally, names, peak_resident_bytes};
use crate::cores::{Confinement, Cores, cpu_seconds};
use crate::record::{Host, HostActivity, Record, Usage};

/// Nodes are read all along, so that one which dies is counted up to about its death.
const READ_EVERY: Duration = Duration::from_secs(1);

pub struct Meter {
    own_cpu_s: f64,
    children_cpu_s: f64,
    stop: watch::Sender<bool>,
    nodes: JoinSet<Usage>,
    /// At the real size: the CI machines' cores, and their CPU time at the start.
    machines: Option<(MachineCores, f64)>,
    /// At the real size: the bytes that the regional caches on this machine send.
    wire: Option<JoinHandle<Result<u64>>>,
    /// At the real size: what the CI machines' hosts do.
    hosts: Option<JoinHandle<Result<Vec<HostActivity>>>>,
    kernel_inodes: u64,
}

impl Meter {
    pub async fn start(stage: &Stage, confinements: BTreeMap<usize, Confinement>) -> Result<Self> {
        let (stop, mut nodes) = (watch::Sender::new(false), JoinSet::new());
        let address = &stage.cluster.address;
        let urls =
            address.nodes.iter().map(|node| &node.url).chain(address.regions.iter().flatten());
        let urls: BTreeSet<_> = urls.filter(|_| stage.plan.audit_from.is_some()).collect();
        let first_readings = urls.into_iter().map(async |url| {
            let pool = stage.cluster.node(url)?;
            let region = address.regions.iter().position(|urls| urls.contains(url));
            Ok::<_, anyhow::Error>(first_reading(&pool, region).await.map(|tally| (pool, tally)))
        });
        for (pool, tally) in
            futures::future::try_join_all(first_readings).await?.into_iter().flatten()
        {
            nodes.spawn(keep_reading(pool, tally, stop.subscribe()));
        }
        let (mut machines, mut wire, mut hosts) = (None, None, None);
        if stage.plan.limits.is_real_size {
            let local =
                address.nodes.iter().filter(|node| node.role == "cache" && node.pid.is_some());
            let local = Vec::from_iter(local.map(|node| &node.url));
            if !local.is_empty() && stage.plan.audit_from.is_some() {
                let meter = WireMeter::start(local.into_iter()).await?;
                wire = Some(tokio::spawn(meter.sent_until(stop.subscribe())));
            }
            if stage.plan.machines.is_some() {
                let cores = MachineCores::new(stage)?;
                let cpu_s = cores.cpu_s();
                machines = Some((cores, cpu_s));
                hosts = Some(tokio::spawn(hosts::sample_until(confinements, stop.subscribe())));
            }
        }
        let (own_cpu_s, children_cpu_s) = cpu_seconds(std::process::id());
        let kernel_inodes = kernel_inodes();
        Ok(Self { own_cpu_s, children_cpu_s, stop, nodes, machines, wire, hosts, kernel_inodes })
    }

    /// Returns a record that holds only what the meter has measured.
    pub async fn finish(self) -> Result<Record> {
        let (own_cpu_s, children_cpu_s) = cpu_seconds(std::process::id());
        let process = |role: &str, cpu_s: f64| {
            let counters = [(names::CPU.to_owned(), cpu_s)].into();
            Usage { role: role.into(), counters, ..Usage::default() }
        };
        let machines =
            self.machines.map(|(cores, cpu_s)| process("machine", cores.cpu_s() - cpu_s));
        let mut replayer = process("replayer", own_cpu_s - self.own_cpu_s);
        let peak_bytes = peak_resident_bytes(std::process::id());
        replayer.peaks.extend(peak_bytes.map(|bytes| (names::PEAK_MEMORY.into(), bytes as f64)));
        self.stop.send_replace(true);
        let mut usage = self.nodes.join_all().await;
        usage.extend([replayer, process("job", children_cpu_s - self.children_cpu_s)]);
        usage.extend(machines);
        if let Some(wire) = self.wire {
            let counters = [(names::SENT_BYTES.to_owned(), wire.await?? as f64)].into();
            usage.push(Usage { role: "wire".into(), counters, ..Usage::default() });
        }
        Ok(Record {
            host: host(),
            usage,
            hosts: OptionFuture::from(self.hosts)
                .await
                .transpose()?
                .transpose()?
                .unwrap_or_default(),
            kernel_inodes: [self.kernel_inodes, kernel_inodes()],
            ..Record::default()
        })
    }
}

/// `None` for a node that is down, which then stays out of the report.
async fn first_reading(pool: &Pool, region: Option<usize>) -> Option<Tally> {
    #[derive(Deserialize)]
    struct Status {
        role: String,
    }
    let status: Status = serde_json::from_str(&read(pool, "/v1/status").await?).ok()?;
    let mut tally = match status.role.as_str() {
        "cache" => Tally::new("cache", region),
        "git" => Tally::new("git", None),
        _ => Tally::new("replica", None),
    };
    tally.start_from(&read(pool, "/metrics").await?, now_us());
    Some(tally)
}

async fn keep_reading(pool: Pool, mut tally: Tally, mut stop: watch::Receiver<bool>) -> Usage {
    loop {
        let is_last = tokio::time::timeout(READ_EVERY, stop.changed()).await.is_ok();
        if let Some(metrics) = read(&pool, "/metrics").await {
            tally.add(&metrics, now_us());
        }
        if is_last {
            return tally.usage;
        }
    }
}

async fn read(pool: &Pool, path: &str) -> Option<String> {
    let reply = pool.line().await.attempt(path, None).await.ok()?;
    reply.status.is_success().then(|| reply.text())
}

/// The CPU time of the CI machines' cores, which includes the kernel's threads.
struct MachineCores {
    cores: Cores,
    /// The replayer and the servers, if they run on those cores too.
    guests: Vec<u32>,
}

impl MachineCores {
    fn new(stage: &Stage) -> Result<Self> {
        let own = Cores::own()?;
        let cores = stage.plan.limits.job_cores.clone().unwrap_or_else(|| own.clone());
        let servers = stage.cluster.address.nodes.iter().filter_map(|node| node.pid);
        let is_shared = own.without(&cores).is_none();
        Ok(Self {
            cores,
            guests: servers.chain([std::process::id()]).filter(|_| is_shared).collect(),
        })
    }

    fn cpu_s(&self) -> f64 {
        self.cores.times().busy_s() - self.guests.iter().map(|&pid| cpu_seconds(pid).0).sum::<f64>()
    }
}

fn kernel_inodes() -> u64 {
    let counts = std::fs::read_to_string("/proc/sys/fs/inode-nr").unwrap_or_default();
    counts.split_whitespace().next().and_then(|count| count.parse().ok()).unwrap_or(0)
}

fn host() -> Host {
    let arguments = std::fs::read_to_string("/proc/cmdline").unwrap_or_default();
    let ihash_entries = arguments
        .split_whitespace()
        .find_map(|argument| argument.strip_prefix("ihash_entries=")?.parse().ok());
    let field = |file: &str, name: &str| {
        let text = std::fs::read_to_string(file).ok()?;
        let line = text.lines().find(|line| line.starts_with(name))?;
        Some(line.split_once(':')?.1.trim().to_owned())
    };
    let memory_kib = field("/proc/meminfo", "MemTotal")
        .and_then(|it| it.trim_end_matches(" kB").parse::<u64>().ok());
    Host {
        processor: field("/proc/cpuinfo", "model name").unwrap_or_default(),
        cores: std::thread::available_parallelism().map_or(0, usize::from),
        memory_gib: memory_kib.unwrap_or(0).div_ceil(1 << 20),
        ihash_entries,
    }
}
