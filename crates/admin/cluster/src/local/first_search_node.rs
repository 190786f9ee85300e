//! Gives a local cluster that release 0.1.0 has created the search node that a new one has.

use futures::future::join_all;

use super::LocalLayout;
use super::start::status_of;
use crate::error::Result;
use crate::folder::ClusterFolder;

/// Adds the search nodes of `layout` to a running cluster whose description says nothing of search. Tells
/// whether it did. It starts and restarts no node. Needs the folder's lock.
pub async fn add_first_search_nodes(
    cluster: &mut ClusterFolder,
    layout: &LocalLayout,
) -> Result<bool> {
    if cluster.description.search_nodes.is_some() {
        return Ok(false);
    }
    // Release 0.1.0 cannot read the new description, and may be in use until its last node has gone.
    let (client, nodes) = (cluster.client()?, cluster.nodes());
    let statuses = join_all(nodes.iter().map(|node| status_of(&client, node))).await;
    let current =
        statuses.iter().flatten().filter(|status| status.version == env!("CARGO_PKG_VERSION"));
    if current.count() < nodes.len() {
        return Ok(false);
    }
    let last_port = nodes.iter().flat_map(|node| node.ports.clone()).max().unwrap_or_default();
    let mut added = layout.search_nodes_after(last_port)?;
    added.retain(|node| cluster.node(&node.name).is_none());
    cluster.add_search_nodes(added)?;
    Ok(true)
}
