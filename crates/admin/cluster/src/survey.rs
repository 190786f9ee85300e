//! Discovers a cluster's nodes, starting from the few that a client's settings name.

use futures::future::join_all;
use trunkline_client::{Client, bare_url};
use trunkline_protocol::{NodeRole, Result, Status};

/// A node that was discovered, and its answer.
pub struct SurveyedNode {
    /// The node's URL, without a final `/`.
    pub url: String,
    /// Whether the node is a replica, by its own answer or by the answer of a cache that named it.
    pub is_replica: bool,
    /// The node's answer, or why it gave none.
    pub status: Result<Status>,
}

/// Asks the nodes at `urls`, the other caches of their regions, their replicas, the Git gateways
/// and the search nodes. The replicas come first in the result.
pub async fn survey(client: &Client, urls: &[String]) -> Vec<SurveyedNode> {
    let ask = async |url: &String| {
        let status = async { client.only(url)?.status().await }.await;
        let is_replica = status.as_ref().is_ok_and(|status| {
            !matches!(status.role, NodeRole::Cache | NodeRole::Git | NodeRole::Search)
        });
        SurveyedNode { url: bare_url(url).to_owned(), is_replica, status }
    };
    let mut nodes = join_all(urls.iter().map(ask)).await;
    let answers = || nodes.iter().filter_map(|node| node.status.as_ref().ok());
    let replicas: Vec<_> = answers().flat_map(|status| status.replicas.clone()).collect();
    let mut others: Vec<_> = answers().flat_map(|status| status.region.clone()).collect();
    let lists = answers()
        .map(|status| &status.git_gateways)
        .chain(answers().map(|status| &status.search_nodes));
    let outermost: Vec<_> = lists.flatten().flatten().cloned().collect();
    others.extend(outermost.iter().cloned());
    others.extend(replicas.iter().cloned());
    others.retain(|url| nodes.iter().all(|node| node.url != *url));
    others.sort();
    others.dedup();
    nodes.extend(join_all(others.iter().map(ask)).await);
    nodes.iter_mut().for_each(|node| node.is_replica |= replicas.contains(&node.url));
    nodes.sort_by_key(|node| (!node.is_replica, outermost.iter().position(|url| *url == node.url)));
    nodes
}
