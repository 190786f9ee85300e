//! A cluster on this machine: a [`Plan`] whose nodes run in place, as `up` and `down` leave it.

mod ports;
mod process;
mod shape;
mod start;

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
pub use ports::pick as pick_ports;
pub use process::{claim, stop as stop_nodes};
use serde_json::{Value, json};
pub use shape::Shape;
pub use start::{check_startable, is_ready, restart, start};

use crate::error::CommandError;
use crate::plan::{NodeFolder, NodeRole, Plan, replace_file};
use crate::settings::default_cluster_dir;

const MANIFEST: &str = "cluster.json";

/// Which cluster.
#[derive(clap::Args)]
pub struct ClusterDir {
    /// The cluster's folder [default: ~/.local/share/trunkline/cluster]
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
}

impl ClusterDir {
    pub fn path(&self) -> PathBuf {
        self.dir.clone().unwrap_or_else(default_cluster_dir)
    }

    /// The cluster, and a lock that keeps others from changing it.
    pub fn open(&self) -> Result<(Plan, File), CommandError> {
        let dir = self.path();
        let missing = || {
            CommandError::failed(format!("there is no cluster in {}", dir.display()))
                .hint("pass the `--dir` that `trunkline up` or `trunkline init` was given")
        };
        let lock = dir.is_dir().then(|| lock(&dir)).ok_or_else(missing)??;
        Ok((Plan::open(&dir)?.ok_or_else(missing)?, lock))
    }
}

/// Keeps other runs of `up` and `down` out of the folder until the result is dropped.
pub fn lock(dir: &Path) -> Result<File> {
    let lock = || File::open(dir).and_then(|folder| folder.lock().map(|()| folder));
    lock().with_context(|| format!("cannot lock {}", dir.display()))
}

/// Brings `cluster.json` up to date, and gives what it holds. A node that is not running has no pid.
pub fn publish(plan: &Plan) -> Result<Value> {
    let entry = |node: &NodeFolder| {
        anyhow::Ok(json!({
            "name": node.name,
            "role": node.role.to_string(),
            "url": node.url,
            "pid": process::find(node).map(|pid| pid.as_raw_nonzero()),
            "data_dir": node.data_dir.to_string_lossy(),
            "command": process::command_line(node)?,
        }))
    };
    let manifest = json!({
        "url": plan.description.client_url(),
        "token": plan.admin_token()?,
        "ca": plan.ca().as_ref().map(|path| path.to_string_lossy()),
        "regions": plan.description.regions(),
        "nodes": plan.nodes().iter().map(entry).collect::<Result<Vec<_>>>()?,
    });
    replace_file(&plan.dir.join(MANIFEST), format!("{manifest:#}\n"))?;
    Ok(manifest)
}

/// Whether `up` runs this cluster, rather than service managers on other machines.
pub fn is_local(plan: &Plan) -> bool {
    plan.dir.join(MANIFEST).exists()
}

pub fn is_running(node: &NodeFolder) -> bool {
    process::find(node).is_some()
}

/// Stops every node, and says how many were running.
pub fn stop(plan: &Plan) -> Result<usize> {
    let nodes = plan.nodes();
    // Caches first, so that the lands which they are passing on can finish.
    let (caches, replicas): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|n| n.role == NodeRole::Cache);
    let stopped_count = process::stop(&caches)? + process::stop(&replicas)?;
    publish(plan)?;
    Ok(stopped_count)
}
