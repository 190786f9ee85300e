//! Agents that search without pause, beside the lands and jobs of a workload.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::task::JoinSet;

use crate::cluster::{Address, Cluster, Pool, escape, run_json};
use crate::random::Random;

const IDENTIFIER_COUNT: usize = 1000;
const IDENTIFIER_BYTES_MIN: usize = 8;

/// Running agents. Each has a token and a connection of its own.
pub struct SearchingAgents {
    agents: JoinSet<Result<Vec<Duration>>>,
    is_over: Arc<AtomicBool>,
    began: Instant,
}

impl SearchingAgents {
    /// Waits until the head is indexed, and starts the agents. `dir` is scratch space.
    pub async fn start(cluster: &Cluster, count: u16, dir: &Path) -> Result<Self> {
        build_index(cluster).await?;
        let identifiers: Arc<[String]> = draw_identifiers(&cluster.pool(0, 0, 1)).await?.into();
        let (mut agents, is_over) = (JoinSet::new(), Arc::<AtomicBool>::default());
        let began = Instant::now();
        for number in 0..usize::from(count) {
            let mut create = cluster.command(0, dir);
            create.args([
                "token",
                "create",
                "--name",
                &format!("agent-{number}"),
                "--role",
                "read",
            ]);
            let created: Value = run_json(create).await?;
            let token = created["token"].as_str().context("no token was printed")?.to_owned();
            let address = Address { token, ..cluster.address.clone() };
            let pool = Cluster::new(address, cluster.trunkline.clone())?.pool(0, number, 1);
            let (identifiers, is_over) = (identifiers.clone(), is_over.clone());
            agents.spawn(async move {
                let (mut random, mut times) = (Random::new(number as u64), Vec::new());
                while !is_over.load(Ordering::Relaxed) {
                    let (word, asked) =
                        (&identifiers[random.below(identifiers.len())], Instant::now());
                    let reply = pool.get(&format!("/v1/grep/head?pattern={word}")).await?;
                    ensure!(reply.status.is_success(), "a search failed: {}", reply.text());
                    times.push(asked.elapsed());
                }
                Ok(times)
            });
        }
        Ok(SearchingAgents { agents, is_over, began })
    }

    /// Stops the agents, and sums up their searches in one line.
    pub async fn stop(self) -> Result<String> {
        self.is_over.store(true, Ordering::Relaxed);
        let of_each_agent = self.agents.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        let mut times = of_each_agent.concat();
        times.sort_unstable();
        let [p50, p99] =
            [50, 99].map(|rank| times.get(times.len() * rank / 100).copied().unwrap_or_default());
        let per_s = times.len() as f64 / self.began.elapsed().as_secs_f64();
        Ok(format!("searches: {per_s:.0} a second, p50 {p50:.0?}, p99 {p99:.0?}"))
    }
}

async fn build_index(cluster: &Cluster) -> Result<()> {
    let reached = format!("trunkline_search_indexed {}", cluster.head().await?);
    ensure!(!cluster.address.search_nodes.is_empty(), "the cluster has no search node");
    for node in &cluster.address.search_nodes {
        let node = cluster.node(&node.url)?;
        node.get("/v1/grep/0?pattern=start").await?.json::<Value>()?;
        while !String::from_utf8_lossy(&node.get("/metrics").await?.body)
            .lines()
            .any(|line| line == reached)
        {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
    Ok(())
}

/// Identifiers of random files, rare and common ones alike.
async fn draw_identifiers(pool: &Pool) -> Result<Vec<String>> {
    let (mut random, mut identifiers) = (Random::new(0), Vec::new());
    for _ in 0..IDENTIFIER_COUNT {
        let mut path = String::new();
        loop {
            let listing: Value = pool.get(&format!("/v1/tree/head{path}")).await?.json()?;
            let entries = listing["entries"].as_array().context("a listing has no entries")?;
            let entry = &entries[random.below(entries.len())];
            path += &format!("/{}", escape(entry["name"].as_str().unwrap_or_default()));
            if entry["mode"] != "dir" {
                break;
            }
        }
        let text = pool.get(&format!("/v1/file/head{path}")).await?.body;
        let words = text.split(|byte| !byte.is_ascii_alphanumeric() && *byte != b'_');
        let words = Vec::from_iter(words.filter(|word| word.len() >= IDENTIFIER_BYTES_MIN));
        if !words.is_empty() {
            identifiers
                .push(String::from_utf8_lossy(words[random.below(words.len())]).into_owned());
        }
    }
    ensure!(!identifiers.is_empty(), "the files have no identifiers to search for");
    Ok(identifiers)
}
