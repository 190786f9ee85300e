//! Measures what the servers, the jobs' processes and the replayer itself use during a run.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::{Stage, now_us};
use crate::cluster::{Pool, Tally, names, peak_resident_bytes};
use crate::load::TICKS_PER_S;
use crate::record::{Host, Usage};

/// Nodes are read all along, so that one which dies is counted up to about its death.
const READ_EVERY: Duration = Duration::from_secs(1);

pub struct Meter {
    own_cpu_s: f64,
    children_cpu_s: f64,
    stop: watch::Sender<bool>,
    nodes: JoinSet<Usage>,
}

impl Meter {
    pub async fn start(stage: &Stage) -> Result<Self> {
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
        let (own_cpu_s, children_cpu_s) = cpu_seconds();
        Ok(Self { own_cpu_s, children_cpu_s, stop, nodes })
    }

    pub async fn finish(self) -> Vec<Usage> {
        let (own_cpu_s, children_cpu_s) = cpu_seconds();
        let process = |role: &str, cpu_s: f64| {
            let counters = [(names::CPU.to_owned(), cpu_s)].into();
            Usage { role: role.into(), counters, ..Usage::default() }
        };
        let mut replayer = process("replayer", own_cpu_s - self.own_cpu_s);
        let peak_bytes = peak_resident_bytes(std::process::id());
        replayer.peaks.extend(peak_bytes.map(|bytes| (names::PEAK_MEMORY.into(), bytes as f64)));
        self.stop.send_replace(true);
        let mut usage = self.nodes.join_all().await;
        usage.extend([replayer, process("job", children_cpu_s - self.children_cpu_s)]);
        usage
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

/// The CPU time of this process, and of its children that have ended.
fn cpu_seconds() -> (f64, f64) {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap_or("").split_whitespace();
    let ticks: Vec<f64> = fields.skip(11).take(4).filter_map(|field| field.parse().ok()).collect();
    match ticks[..] {
        [user, system, child_user, child_system] => {
            ((user + system) / TICKS_PER_S, (child_user + child_system) / TICKS_PER_S)
        }
        _ => (0.0, 0.0),
    }
}

pub fn host() -> Host {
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
    }
}
