//! A cluster on this machine: a [`Plan`] whose nodes run in place, as `up` and `down` leave it.

mod ports;
mod process;
mod shape;
mod start;

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
pub use process::claim;
use serde_json::{Value, json};
pub use shape::Shape;
pub use start::start;

use crate::plan::{NodeFolder, NodeRole, Plan, replace_file};
use crate::settings::default_cluster_dir;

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
    replace_file(&plan.dir.join("cluster.json"), format!("{manifest:#}\n"))?;
    Ok(manifest)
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
