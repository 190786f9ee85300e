//! A local cluster: a [`ClusterFolder`] whose nodes run as processes on this machine.

mod first_search_node;
mod layout;
mod ports;
mod process;
mod start;
mod unfinished;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
pub use first_search_node::add_first_search_nodes;
pub use layout::LocalLayout;
pub(crate) use ports::pick as pick_ports;
pub use process::claim;
use serde_json::{Value, json};
pub use start::{StartedNodes, start};
pub(crate) use start::{check_startable, is_ready, launch, restart, status_of};
use trunkline_auth::NodeKind;
pub(crate) use unfinished::{
    before_unfinished_change, begin_change, end_change, note_restart, restart_resumably,
    resume_restart, retire, retire_removed_nodes, revoke_removed_nodes,
};

use crate::error::ClusterError;
use crate::files::replace_file;
use crate::folder::{ClusterFolder, FolderLock, NodeFolder};

const MANIFEST: &str = "cluster.json";

/// Opens the cluster in `dir`, or creates one with this layout. A port that is taken or a layout
/// that differs from the existing cluster's changes nothing.
pub async fn open_or_create(
    dir: &Path,
    layout: &LocalLayout,
) -> Result<(ClusterFolder, FolderLock), ClusterError> {
    let is_new_folder = !dir.exists();
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let lock = FolderLock::acquire(dir)?;
    if let Some(cluster) = ClusterFolder::open(dir)? {
        layout.check_against(&cluster.dir, &cluster.description)?;
        return Ok((cluster.finish_creation()?.run_in_place()?, lock));
    }
    let description = layout.describe(dir);
    if description.is_err() && is_new_folder {
        let _ = fs::remove_dir(dir);
    }
    let planned = ClusterFolder { description: description?, dir: dir.canonicalize()? };
    planned.check_keeps_replicas()?;
    planned.found_trunk_if_absent().await?;
    Ok((ClusterFolder::write(dir, planned.description)?.run_in_place()?, lock))
}

/// Rewrites `cluster.json`, and returns its content. A node that is not running has no pid.
pub fn publish(cluster: &ClusterFolder) -> Result<Value> {
    let entry = |node: &NodeFolder| {
        anyhow::Ok(json!({
            "name": node.name,
            "role": node.role(),
            "url": node.url,
            "pid": process::find(node).map(|pid| pid.as_raw_nonzero()),
            "data_dir": node.data_dir.to_string_lossy(),
            "command": process::command_line(node)?,
        }))
    };
    // Scripts rely on the roles in `nodes`, so the search nodes have a list of their own.
    let (search_nodes, nodes): (Vec<_>, Vec<_>) =
        cluster.nodes().into_iter().partition(|node| node.kind == NodeKind::Search);
    let manifest = json!({
        "url": cluster.description.client_url(),
        "token": cluster.admin_token()?,
        "ca": cluster.ca().as_ref().map(|path| path.to_string_lossy()),
        "regions": cluster.description.regions(),
        "nodes": nodes.iter().map(entry).collect::<Result<Vec<_>>>()?,
        "search_nodes": search_nodes.iter().map(entry).collect::<Result<Vec<_>>>()?,
    });
    replace_file(&cluster.dir.join(MANIFEST), format!("{manifest:#}\n"))?;
    Ok(manifest)
}

/// Whether `up` runs this cluster, rather than service managers on other machines.
pub fn is_local(cluster: &ClusterFolder) -> bool {
    cluster.dir.join(MANIFEST).exists() && cluster.is_on_loopback()
}

/// Where the cluster's folder was when its nodes were last started or stopped.
pub(crate) fn last_dir(cluster: &ClusterFolder) -> Option<PathBuf> {
    let manifest: Value =
        serde_json::from_slice(&fs::read(cluster.dir.join(MANIFEST)).ok()?).ok()?;
    let config = manifest["nodes"][0]["command"].as_array()?.last()?.as_str()?;
    Some(Path::new(config).parent()?.parent()?.to_owned())
}

/// Whether a process runs the node now.
pub fn is_running(node: &NodeFolder) -> bool {
    process::find(node).is_some()
}

/// Stops every node, and says how many were running.
pub fn stop(cluster: &ClusterFolder) -> Result<usize> {
    let nodes = cluster.nodes();
    let mut stopped_count = 0;
    retire_removed_nodes(cluster)?;
    // The outer tiers stop first, so that the lands which they are forwarding can finish.
    for kind in [NodeKind::Search, NodeKind::GitGateway, NodeKind::Cache, NodeKind::Replica] {
        stopped_count += process::stop(&Vec::from_iter(nodes.iter().filter(|n| n.kind == kind)))?;
    }
    end_change(cluster)?;
    // The file would make later commands start the nodes of a cluster from `init` in this folder.
    if is_local(cluster) {
        publish(cluster)?;
    }
    Ok(stopped_count)
}
