//! Compares two ways to list a job's files: a manifest, and walking tree nodes that the machine keeps.
//!
//! `trunkline-bench enter --prepared DIR -- walk_on_the_machine TRACE.jsonl LANDS_BETWEEN_JOBS`
//!
//! One machine runs the trace's jobs at rising trunk numbers, and never evicts a node.

#![expect(clippy::print_stdout, reason = "the figures are its purpose")]

use std::collections::HashMap;
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use futures::TryStreamExt;
use serde_json::Value;
use trunkline_client::{Client, Config, metric_value};
use trunkline_model::{RepoPath, Selection, Seq, TreeId, TreeLevel, TreeNode, View};
use trunkline_protocol::{Freshness, ObjectRequester};

type Result<T> = std::result::Result<T, Box<dyn Error>>;
type Nodes = HashMap<TreeId, Arc<TreeNode>>;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (trace, step) = (std::fs::read_to_string(&arguments[0])?, arguments[1].parse::<u64>()?);
    let url = std::env::var("TRUNKLINE_URL")?;
    let client = Client::new(Config {
        ca_file: std::env::var_os("TRUNKLINE_CA").map(Into::into),
        ..Config::new(&url, &std::env::var("TRUNKLINE_TOKEN")?)
    })?;
    let mut selections = Vec::<Selection>::new();
    for line in trace.lines() {
        if let Some(paths) = serde_json::from_str::<Value>(line)?["paths"].as_array() {
            let paths = paths.iter().filter_map(Value::as_str).map(RepoPath::file_or_folder);
            selections.push(paths.collect::<std::result::Result<_, _>>()?);
        }
    }
    let first = client.head(Freshness::Confirmed).await?.0 - step * selections.len() as u64;
    let cpu_s = async || -> Result<f64> {
        Ok(metric_value(&client.metrics(&url).await?, "process_cpu_seconds_total")
            .ok_or("no CPU")?)
    };
    // The first pass brings the old trees to the regional cache.
    for design in ["unscored", "manifest", "kept nodes", "new machines"] {
        let (meter, mut nodes) = (Arc::<AtomicU64>::default(), Nodes::new());
        let (machine, before_s) = (client.metered(meter.clone()), cpu_s().await?);
        let (started, mut files, mut round_trips) = (Instant::now(), 0, 0);
        for (number, selection) in (0..).zip(&selections) {
            let at = Seq(first + number * step);
            round_trips += 1;
            files += match design {
                "unscored" | "manifest" => {
                    machine.manifest(at, Seq::ZERO, selection).await?.items.len()
                }
                _ => walk(&machine, &mut nodes, at, selection, &mut round_trips).await?,
            };
            if design == "new machines" {
                nodes.clear();
            }
        }
        let jobs = files as f64 / 60_000.0;
        println!(
            "{design}: {files} files; for 60,000: {:.2} MB, {:.1} ms of the cache's CPU, {:.0} ms in all; \
             {} round trips; {} MB of nodes kept",
            meter.load(Relaxed) as f64 / 1e6 / jobs,
            (cpu_s().await? - before_s) * 1e3 / jobs,
            started.elapsed().as_secs_f64() * 1e3 / jobs,
            round_trips / selections.len(),
            nodes.values().map(|node| node.memory_bytes()).sum::<usize>() / 1_000_000,
        );
    }
    Ok(())
}

async fn walk(
    machine: &Client,
    nodes: &mut Nodes,
    at: Seq,
    selection: &Selection,
    round_trips: &mut usize,
) -> Result<usize> {
    let view = machine.view(at).await?;
    let mut level = TreeLevel::top(view.checkpoint().root, selection);
    while level.ids().len() > 0 {
        let missing =
            Vec::from_iter(level.ids().filter(|id| !nodes.contains_key(id)).map(Into::into));
        *round_trips += usize::from(!missing.is_empty());
        for object in machine.objects(missing, ObjectRequester::Client).try_concat().await? {
            nodes.insert(TreeId(object.id.0), Arc::new(TreeNode::decode(&object.unpack()?)?));
        }
        level = level.next(&*nodes, usize::MAX);
    }
    let page =
        view.changes_since(&*nodes, &View::default(), selection, &RepoPath::root(), usize::MAX)?;
    Ok(page.items.len())
}
