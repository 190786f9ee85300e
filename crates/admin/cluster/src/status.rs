//! What the nodes of a running cluster report about themselves.

use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;
use trunkline_client::{Client, metric_value};
use trunkline_model::Seq;
use trunkline_protocol::{AdminReply, AdminRequest, ErrorCode, Freshness, MemberInfo, NodeRole};

use crate::error::Result;
use crate::folder::ClusterFolder;
use crate::survey::{SurveyedNode, survey};

const LEADER_WAIT: Duration = Duration::from_secs(1);
const OTHER_TRUNK: &str =
    "it runs with the keys of another trunk; give it its current folder, and restart it";

/// The state of a cluster, gathered from its nodes.
pub struct ClusterStatus {
    /// The newest head that any node reports.
    pub head: Seq,
    /// The replicas, and then the other nodes.
    pub nodes: Vec<NodeStatus>,
    /// The members of the replicated log. Reading them needs a leader and an admin token.
    pub members: Option<Vec<MemberInfo>>,
    /// Whether a quorum has confirmed the head, although no leader is among the nodes that answer.
    pub has_unseen_leader: bool,
}

/// The state of one node. A value is `None` if the node does not answer or does not report it.
#[derive(Default, Serialize)]
pub struct NodeStatus {
    /// The node's name.
    pub name: Option<String>,
    /// The URL at which the node was asked.
    pub url: String,
    /// What the node is doing.
    pub role: Option<NodeRole>,
    /// Whether the node would serve a request now.
    pub ready: bool,
    /// The newest number that the node has seen.
    pub head: Option<Seq>,
    /// How many lands the node is behind the cluster's head.
    pub lag: Option<u64>,
    /// For a cache, the share of requested objects that were in its memory, since it started.
    pub hit_rate: Option<f64>,
    /// For a replica, the landed objects that the blob store does not hold yet.
    pub backlog_objects: Option<u64>,
    /// The size of those objects.
    pub backlog_bytes: Option<u64>,
    /// For a node with two blob stores, whether it reaches the first and the second.
    pub stores_up: Option<[bool; 2]>,
    /// Whether the node has tried to read its blob stores. A ready replica does, for an administrator.
    pub store_checked: bool,
    /// Why that read failed.
    pub store_problem: Option<String>,
    /// For the leader, whether some contents may be in only one of two blob stores, and not on the replicas.
    pub single_copies: Option<bool>,
    /// The release of Trunkline that the node runs.
    pub version: Option<String>,
    /// For a replica, the cluster's feature level as far as the replica knows.
    pub feature_level: Option<u32>,
    /// For a replica, the highest feature level that it supports.
    pub supported_feature_level: Option<u32>,
    /// Why the node is not ready or does not answer.
    pub problem: Option<String>,
}

impl ClusterStatus {
    /// Asks the nodes at `urls`, and the nodes that they name. Fails only if no node answers.
    pub async fn gather(client: &Client, urls: &[String]) -> Result<Self> {
        let surveyed = survey(client, urls).await;
        if surveyed.iter().all(|node| node.status.is_err()) {
            surveyed[0].status.clone()?;
        }
        let mut nodes = join_all(surveyed.into_iter().map(|node| describe(client, node))).await;
        let head = nodes.iter().filter_map(|node| node.head).max().unwrap_or_default();
        nodes.iter_mut().for_each(|node| node.lag = node.head.map(|own| head.0 - own.0));
        let mut status = ClusterStatus { head, nodes, members: None, has_unseen_leader: false };
        if let Some(leader) = status.leader() {
            status.members = members(client, &leader.url).await;
        } else {
            let confirmed = timeout(LEADER_WAIT, client.head(Freshness::Confirmed)).await;
            status.has_unseen_leader = matches!(confirmed, Ok(Ok(_)));
        }
        Ok(status)
    }

    /// Asks every node that a cluster folder describes, with the folder's admin token.
    pub async fn of_folder(cluster: &ClusterFolder) -> Result<Self> {
        let described = cluster.nodes();
        let urls = Vec::from_iter(described.iter().map(|node| node.url.clone()));
        let mut status = Self::gather(&cluster.client()?, &urls).await?;
        // A node that is down cannot tell its name.
        for node in status.nodes.iter_mut().filter(|node| node.name.is_none()) {
            node.name = described.iter().find(|it| it.url == node.url).map(|it| it.name.clone());
        }
        Ok(status)
    }

    /// The cluster's feature level. It never falls, so the highest report is the most recent.
    pub fn feature_level(&self) -> Option<u32> {
        self.nodes.iter().filter_map(|node| node.feature_level).max()
    }

    /// The leader. A deposed leader may still claim the role, so the one with the newest head wins.
    pub fn leader(&self) -> Option<&NodeStatus> {
        let leaders = self.nodes.iter().filter(|node| node.role == Some(NodeRole::Leader));
        leaders.max_by_key(|node| node.head)
    }
}

async fn describe(client: &Client, SurveyedNode { url, status, .. }: SurveyedNode) -> NodeStatus {
    let status = match status {
        Ok(status) => status,
        Err(error) => {
            let is_other_trunk = error.code == ErrorCode::WrongTrunk;
            let problem = if is_other_trunk { OTHER_TRUNK.into() } else { error.message };
            return NodeStatus { url, problem: Some(problem), ..NodeStatus::default() };
        }
    };
    let metrics = client.metrics(&url).await.unwrap_or_default();
    let metric = |name| metric_value(&metrics, name);
    let hits = metric("trunkline_cache_hits_total").unwrap_or(0.0);
    let asked = hits + metric("trunkline_cache_misses_total").unwrap_or(0.0);
    let first_store = metric(r#"trunkline_store_up{store="first"}"#);
    let stores_up = first_store.zip(metric(r#"trunkline_store_up{store="second"}"#));
    let compares_stores = stores_up.is_some() && status.role == NodeRole::Leader;
    let is_serving_replica = matches!(status.role, NodeRole::Leader | NodeRole::Follower);
    let check = if is_serving_replica { check_stores(client, &url).await } else { None };
    NodeStatus {
        store_checked: check.is_some(),
        store_problem: check.and_then(Result::err),
        stores_up: stores_up.map(|(first, second)| [first > 0.0, second > 0.0]),
        single_copies: compares_stores.then(|| metric("trunkline_content_copies") != Some(2.0)),
        name: Some(status.name),
        url,
        role: Some(status.role),
        ready: status.ready,
        head: Some(status.head),
        lag: None,
        hit_rate: (asked > 0.0).then(|| hits / asked),
        backlog_objects: metric("trunkline_write_behind_backlog").map(|count| count as u64),
        backlog_bytes: metric("trunkline_write_behind_backlog_bytes").map(|bytes| bytes as u64),
        version: Some(status.version),
        feature_level: status.feature_levels.map(|levels| levels.cluster),
        supported_feature_level: status.feature_levels.map(|levels| levels.supported),
        problem: (!status.ready).then(|| {
            format!("waiting for {}", status.waiting_for.as_deref().unwrap_or("a leader"))
        }),
    }
}

async fn members(client: &Client, leader_url: &str) -> Option<Vec<MemberInfo>> {
    match client.only(leader_url).ok()?.admin(AdminRequest::ListMembers).await {
        Ok(AdminReply::Members(members)) => Some(members),
        _ => None,
    }
}

/// Gives `None` if the replica has not checked.
async fn check_stores(client: &Client, replica_url: &str) -> Option<Result<(), String>> {
    match client.only(replica_url).ok()?.admin(AdminRequest::CheckStores).await {
        Ok(AdminReply::StoreProblem(problem)) => Some(problem.map_or(Ok(()), Err)),
        _ => None,
    }
}
