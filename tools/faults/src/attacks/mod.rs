//! Ways in which one client once could stop a cluster, each run against a cluster that is at work.
//!
//! Each attack gets a new cluster that is landing 80 changes a second and serving checkouts
//! (`bystanders`). No node may die or grow by more than 1 GiB (`memory`), and no request of another
//! client may fail. The replicas are then killed and must replay their logs within the same bound.

mod amplification;
mod bystanders;
mod findings;
mod memory;
mod rpc;
mod scenarios;
mod tiny_frames;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::RequestBuilder;
use rustix::process::{Pid, Signal, kill_process};
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;

use crate::api::Access;
use crate::overload::Report;
use crate::rig::{Rig, Role, trunkline};
use bystanders::Tally;
use memory::WatchedProcess;
use rpc::Protocol;
pub use scenarios::Attack;

const GROWTH_MIB_MAX: u64 = 1024;
/// The bystanders work alone for this long before and after an attack.
const MARGIN: Duration = Duration::from_secs(1);
/// An attack does not wait longer for any one answer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// How hard to attack.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Only these attacks
    #[arg(long, value_delimiter = ',')]
    pub only: Vec<Attack>,
    /// How long the attacks last that keep asking, or keep holding something
    #[arg(long, default_value_t = 15)]
    pub seconds: u64,
    /// The lands a second of the other clients
    #[arg(long, default_value_t = 80)]
    pub lands_per_s: u32,
    /// Scales the attacks that take much work to carry out. A debug build needs about 10. Below 100,
    /// the attacks that work only at full size are left out
    #[arg(long, default_value_t = 100)]
    pub percent: usize,
}

/// A cluster, and what attackers and bystanders need to reach it.
struct Target {
    protocol: Protocol,
    admin: Access,
    writer: Access,
    reader: Access,
    leader: String,
    dir: PathBuf,
    length: Duration,
    percent: usize,
    lands_per_s: u32,
    tally: Tally,
}

impl Target {
    /// The folder of the bystanders' node cache.
    fn node_cache(&self) -> PathBuf {
        self.dir.join("node-cache")
    }

    async fn new_token(&self, name: &str, options: &[&str]) -> Result<Access> {
        new_token(&self.admin, &self.dir, name, options).await
    }
}

async fn new_token(admin: &Access, dir: &Path, name: &str, options: &[&str]) -> Result<Access> {
    let create = [&["token", "create", "--name", name], options].concat();
    let made = trunkline(admin, &dir.join("admin-cache"), &create).await?;
    let token = made["token"].as_str().context("no token was made")?.to_owned();
    Ok(Access { token, ..admin.clone() })
}

/// Sends a request and drops its response as it arrives. Gives the status, or 0 for no whole answer.
async fn status_of(request: RequestBuilder) -> u16 {
    let exchange = async {
        let mut response = request.timeout(REQUEST_TIMEOUT).send().await?;
        while response.chunk().await?.is_some() {}
        reqwest::Result::Ok(response.status().as_u16())
    };
    exchange.await.unwrap_or(0)
}

fn expect_ok(status: u16) -> Result<()> {
    ensure!(status == 200, "the status was {status}");
    Ok(())
}

/// Runs one attack on a new cluster. Gives the report, and whether the cluster withstood the attack.
pub async fn run(rig: &mut Rig, attack: Attack, options: &Options) -> Result<(String, bool)> {
    bystanders::seed(rig).await?;
    let leader = rig.nodes[rig.leader().await.context("there is no leader")?].url();
    let target = Arc::new(Target {
        protocol: Protocol::of(&rig.access.http2()?, &leader).await?,
        admin: rig.access.clone(),
        writer: new_token(&rig.access, &rig.dir, "writers", &["--role=land"]).await?,
        reader: new_token(&rig.access, &rig.dir, "ci", &["--role=read"]).await?,
        leader,
        dir: rig.dir.clone(),
        length: Duration::from_secs(options.seconds),
        percent: options.percent,
        lands_per_s: options.lands_per_s,
        tally: Tally::default(),
    });
    let mut report = Report::default();
    let mut processes = watch_nodes(rig);
    processes.push(WatchedProcess::new("the node cache", start_node_cache(&target).await?));

    let stop = CancellationToken::new();
    // With threads of its own, the attacker can delay the bystanders only through the cluster.
    let attacker_threads = Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let attacker = async {
        let _stop_afterwards = stop.clone().drop_guard();
        tokio::time::sleep(MARGIN).await;
        let findings = attacker_threads.spawn(attack.run(target.clone())).await?;
        tokio::time::sleep(MARGIN).await;
        findings
    };
    let outcome = tokio::select! {
        outcome = async { tokio::join!(attacker, bystanders::run(&target, &stop)) } => Some(outcome),
        () = memory::watch(&mut processes) => None,
    };
    attacker_threads.shutdown_background();
    memory::sample(&mut processes);
    let node_cache = processes.last().filter(|process| !process.has_died);
    if let Some(pid) = node_cache.and_then(|process| Pid::from_raw(process.pid)) {
        kill_process(pid, Signal::KILL)?;
    }

    let has_finished = outcome.is_some();
    match outcome {
        Some((findings, bystanders)) => {
            bystanders?;
            findings?.into_iter().for_each(|(is_met, line)| report.judge(is_met, line));
        }
        None => report.judge(false, "stopped early, because a process died or ran away".into()),
    }
    judge_memory(&mut report, "under attack", &processes);
    for (kind, outcomes) in target.tally.0.lock().iter() {
        let (failed, count, slowest) = (outcomes.failures.len(), outcomes.count, outcomes.slowest);
        let first = outcomes.failures.first().and_then(|why| why.lines().next());
        let first = first.map_or(String::new(), |why| format!("; the first: {why:.200}"));
        let line = format!("{failed} of {count} other {kind} failed, slowest {slowest:.2?}{first}");
        report.judge(failed == 0, line);
    }
    if has_finished && attack.writes_to_the_log() {
        judge_memory(&mut report, "after a restart", &restart_replicas(rig).await?);
    }
    Ok((format!("{attack}\n{}", report.text), !report.has_missed))
}

fn watch_nodes(rig: &Rig) -> Vec<WatchedProcess> {
    let running = rig.nodes.iter().filter_map(|node| Some((&node.name, node.pid()?)));
    running.map(|(name, pid)| WatchedProcess::new(name, pid)).collect()
}

/// Gives the node cache's process id.
async fn start_node_cache(target: &Target) -> Result<i32> {
    let (folder, cache) = (target.dir.join("first-job").display().to_string(), target.node_cache());
    let checkout = ["checkout", &folder, "projects/099", "--method=plain"];
    trunkline(&target.reader, &cache, &checkout).await?;
    let status = trunkline(&target.reader, &cache, &["daemon", "status"]).await?;
    Ok(status["pid"].as_i64().context("the node cache gave no process id")? as i32)
}

async fn restart_replicas(rig: &mut Rig) -> Result<Vec<WatchedProcess>> {
    for replica in rig.members(Role::Replica) {
        rig.nodes[replica].end(Signal::KILL);
    }
    rig.start_members().await?;
    let mut replicas = watch_nodes(rig);
    replicas.retain(|process| process.name.starts_with("replica"));
    tokio::select! {
        whole = rig.wait_until_whole() => drop(whole?),
        () = memory::watch(&mut replicas) => {}
    }
    memory::sample(&mut replicas);
    Ok(replicas)
}

fn judge_memory(report: &mut Report, when: &str, processes: &[WatchedProcess]) {
    for process in processes.iter().filter(|process| process.has_died) {
        report.judge(false, format!("{} died {when}", process.name));
    }
    if let Some(WatchedProcess { name, growth_mib, .. }) =
        processes.iter().max_by_key(|process| process.growth_mib)
    {
        let line = format!("{when}, {name} grew most, by {growth_mib} MiB (1,024 are allowed)");
        report.judge(*growth_mib <= GROWTH_MIB_MAX, line);
    }
}
