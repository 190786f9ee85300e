//! Gives a local cluster that release 0.1.0 has created the search node that a new one has.

use super::LocalLayout;
use crate::error::Result;
use crate::folder::ClusterFolder;

/// Adds the search nodes of `layout` to a cluster whose description says nothing of search. Tells
/// whether it did. It starts and restarts no node. Needs the folder's lock.
pub fn add_first_search_nodes(cluster: &mut ClusterFolder, layout: &LocalLayout) -> Result<bool> {
    if cluster.description.search_nodes.is_some() {
        return Ok(false);
    }
    let nodes = cluster.nodes();
    let last_port = nodes.iter().flat_map(|node| node.ports.clone()).max().unwrap_or_default();
    let mut added = layout.search_nodes_after(last_port)?;
    added.retain(|node| cluster.node(&node.name).is_none());
    cluster.add_search_nodes(added)?;
    Ok(true)
}
