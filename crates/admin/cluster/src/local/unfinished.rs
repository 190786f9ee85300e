//! What a local cluster still owes to a change that was interrupted.
//!
//! A change rewrites the description before it starts and stops nodes. Until it has finished, the
//! folder also keeps the description from before, which is the only record of a removed node.

use std::fs;
use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::process;
use crate::description::ClusterDescription;
use crate::files::{ignore_not_found, replace_file};
use crate::folder::{ClusterFolder, NodeFolder};

const DESCRIPTION_BEFORE: &str = "before-change.toml";

/// Records that a change of this cluster begins.
pub fn begin_change(cluster: &ClusterFolder) -> Result<()> {
    replace_file(&cluster.dir.join(DESCRIPTION_BEFORE), toml::to_string(&cluster.description)?)
}

/// Records that no node runs with a configuration from before the change.
pub fn end_change(cluster: &ClusterFolder) -> io::Result<()> {
    ignore_not_found(fs::remove_file(cluster.dir.join(DESCRIPTION_BEFORE)))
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
        old_data.extend(set_data_aside(node).unwrap_or_else(|_| Some(node.data_dir.clone())));
    }
    Ok(old_data)
}

/// Stops a node, and renames its data folder to the first free name like `data.old` or `data.old-2`.
/// A later node of the same name then starts with an empty disk. Gives that name, if there was data.
pub fn retire(node: &NodeFolder) -> Result<Option<PathBuf>> {
    process::stop(&[node])?;
    set_data_aside(node).with_context(|| {
        format!("{} has stopped, but {:?} cannot be renamed; empty it", node.name, node.data_dir)
    })
}

fn set_data_aside(node: &NodeFolder) -> io::Result<Option<PathBuf>> {
    let extensions =
        ["old".to_owned()].into_iter().chain((2..).map(|count| format!("old-{count}")));
    let mut names = extensions.map(|extension| node.data_dir.with_added_extension(extension));
    let aside = names.find(|name| name.symlink_metadata().is_err()).expect("the names never end");
    ignore_not_found(fs::rename(&node.data_dir, &aside))?;
    Ok(aside.exists().then_some(aside))
}
