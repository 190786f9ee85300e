//! What a local cluster still owes to a change that was interrupted.
//!
//! A change rewrites the description before it starts and stops nodes. Until it has finished, the
//! folder also keeps the description from before, which is the only record of a removed node.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use trunkline_auth::NodeKind;
use trunkline_protocol::AdminRequest;

use super::process;
use crate::description::ClusterDescription;
use crate::error::ClusterError;
use crate::files::{ignore_not_found, replace_file};
use crate::folder::{ClusterFolder, NodeFolder};

const DESCRIPTION_BEFORE: &str = "before-change.toml";
/// Lists the names of the tokens of removed nodes, until the cluster has revoked them.
const UNREVOKED: &str = "unrevoked.txt";
/// Lists the nodes that a command has stopped, or is about to stop, in order to start them again.
const RESTARTING: &str = "restarting.txt";
const REVOKE_WAIT: Duration = Duration::from_secs(10);

/// Records that a change of this cluster begins, which removes the node named `removed`.
pub fn begin_change(cluster: &ClusterFolder, removed: Option<&str>) -> Result<()> {
    if let Some(name) = removed.and_then(|name| cluster.node(name)?.token_name()) {
        write_note(cluster, UNREVOKED, &(read_note(cluster, UNREVOKED)? + &name))?;
    }
    replace_file(&cluster.dir.join(DESCRIPTION_BEFORE), toml::to_string(&cluster.description)?)
}

/// Records that no node runs with a configuration from before the change.
pub fn end_change(cluster: &ClusterFolder) -> io::Result<()> {
    remove_note(cluster, RESTARTING)?;
    remove_note(cluster, DESCRIPTION_BEFORE)
}

/// Revokes the tokens of removed nodes, for which every revocation and purge would otherwise wait.
/// Returns the names that the cluster has not revoked, which the next call tries again.
pub async fn revoke_removed_nodes(cluster: &ClusterFolder) -> Result<Vec<String>> {
    let in_use = Vec::from_iter(cluster.nodes().iter().filter_map(NodeFolder::token_name));
    let mut unrevoked = Vec::new();
    for name in read_note(cluster, UNREVOKED)?.lines().map(String::from) {
        let client = cluster.client()?.with_deadline(REVOKE_WAIT);
        let revoke = AdminRequest::RevokeToken { name: name.clone() };
        if !in_use.contains(&name) && client.admin(revoke).await.is_err() {
            unrevoked.push(name);
        }
    }
    write_note(cluster, UNREVOKED, &unrevoked.join("\n"))?;
    Ok(unrevoked)
}

/// Restarts a node, in such a way that [`resume_restart`] can start it after an interruption.
pub async fn restart_resumably(
    cluster: &ClusterFolder,
    node: &NodeFolder,
) -> Result<(), ClusterError> {
    note_restart(cluster, std::slice::from_ref(node))?;
    super::restart(cluster, node).await?;
    Ok(remove_note(cluster, RESTARTING)?)
}

/// Records that these nodes are about to be stopped, and must run again afterwards.
pub fn note_restart(cluster: &ClusterFolder, nodes: &[NodeFolder]) -> Result<()> {
    let names = Vec::from_iter(nodes.iter().map(|node| &*node.name));
    write_note(cluster, RESTARTING, &names.join("\n"))
}

/// Starts the nodes that an interrupted command has left stopped, or stopping.
pub async fn resume_restart(cluster: &ClusterFolder) -> Result<()> {
    for node in read_note(cluster, RESTARTING)?.lines().filter_map(|name| cluster.node(name)) {
        process::stop(&[&node])?;
        // A node that cannot start must not block its own removal. Any step that needs it reports it.
        super::launch(std::slice::from_ref(&node)).await.ok();
        super::publish(cluster)?;
        if node.kind == NodeKind::Replica {
            super::start::wait_for_answer(&cluster.client_from_key()?, &node).await;
        }
    }
    Ok(remove_note(cluster, RESTARTING)?)
}

fn read_note(cluster: &ClusterFolder, name: &str) -> io::Result<String> {
    let file = cluster.dir.join(name);
    if file.try_exists()? { fs::read_to_string(file) } else { Ok(String::new()) }
}

fn write_note(cluster: &ClusterFolder, name: &str, lines: &str) -> Result<()> {
    match lines {
        "" => Ok(remove_note(cluster, name)?),
        lines => replace_file(&cluster.dir.join(name), format!("{lines}\n")),
    }
}

fn remove_note(cluster: &ClusterFolder, name: &str) -> io::Result<()> {
    ignore_not_found(fs::remove_file(cluster.dir.join(name)))
}

/// The cluster as it was before a change that has not finished.
pub fn before_unfinished_change(cluster: &ClusterFolder) -> Result<Option<ClusterFolder>> {
    let file = cluster.dir.join(DESCRIPTION_BEFORE);
    let description = file.try_exists()?.then(|| ClusterDescription::read(&file)).transpose()?;
    Ok(description.map(|description| ClusterFolder { dir: cluster.dir.clone(), description }))
}

/// Stops the nodes that an unfinished change has removed, and gives the folders that hold their data.
pub fn retire_removed_nodes(cluster: &ClusterFolder) -> Result<Vec<PathBuf>> {
    let earlier = before_unfinished_change(cluster)?.map_or_else(Vec::new, |it| it.nodes());
    let removed = earlier.iter().filter(|node| cluster.node(&node.name).is_none());
    let mut old_data = Vec::new();
    for node in removed {
        process::stop(&[node])?;
        // A mount point can never be renamed, which must not stop `down` and every later change.
        old_data
            .extend(set_data_aside(cluster, node).unwrap_or_else(|_| Some(node.data_dir.clone())));
    }
    Ok(old_data)
}

/// Stops a node, and renames its data folder to the first free name like `data.old` or `data.old-2`.
/// A later node of the same name then starts with an empty disk. Gives that name, if there was data.
pub fn retire(cluster: &ClusterFolder, node: &NodeFolder) -> Result<Option<PathBuf>> {
    process::stop(&[node])?;
    set_data_aside(cluster, node).with_context(|| {
        format!("{} has stopped, but {:?} cannot be renamed; empty it", node.name, node.data_dir)
    })
}

fn set_data_aside(cluster: &ClusterFolder, node: &NodeFolder) -> io::Result<Option<PathBuf>> {
    if cluster.sharer_of_data(node).is_some() {
        return Ok(Some(node.data_dir.clone()));
    }
    let extensions =
        ["old".to_owned()].into_iter().chain((2..).map(|count| format!("old-{count}")));
    let mut names = extensions.map(|extension| node.data_dir.with_added_extension(extension));
    let aside = names.find(|name| name.symlink_metadata().is_err()).expect("the names never end");
    ignore_not_found(fs::rename(&node.data_dir, &aside))?;
    Ok(aside.exists().then_some(aside))
}
