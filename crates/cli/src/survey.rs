//! Finding a cluster's nodes from the few that the settings name.

use futures::future::join_all;
use trunkline_client::Client;
use trunkline_protocol::{NodeRole, Result, Status};

/// A node, and what it says of itself.
pub struct Surveyed {
    pub url: String,
    /// As it says, or else as the caches that named it do.
    pub is_replica: bool,
    pub status: Result<Status>,
}

/// These nodes, the caches of their regions and their replicas; the replicas first.
pub async fn survey(client: &Client, urls: &[String]) -> Vec<Surveyed> {
    let ask = async |url: &String| {
        let status = async { client.only(url)?.status().await }.await;
        let is_replica = status.as_ref().is_ok_and(|status| status.role != NodeRole::Cache);
        Surveyed { url: url.trim_end_matches('/').to_owned(), is_replica, status }
    };
    let mut nodes = join_all(urls.iter().map(ask)).await;
    let answers = || nodes.iter().filter_map(|node| node.status.as_ref().ok());
    let replicas: Vec<_> = answers().flat_map(|status| status.replicas.clone()).collect();
    let mut others: Vec<_> = answers().flat_map(|status| status.region.clone()).collect();
    others.extend(replicas.iter().cloned());
    others.retain(|url| nodes.iter().all(|node| node.url != *url));
    others.sort();
    others.dedup();
    nodes.extend(join_all(others.iter().map(ask)).await);
    nodes.iter_mut().for_each(|node| node.is_replica |= replicas.contains(&node.url));
    nodes.sort_by_key(|node| !node.is_replica);
    nodes
}
