//! Applies a change to a running cluster, one node at a time.
//!
//! A local cluster's steps are carried out here. For a cluster on other machines, the same steps
//! are listed for the operator.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use futures::future::join_all;
use tokio::time::sleep;
use trunkline_auth::NodeKind;
use trunkline_protocol::{AdminRequest, Grant};

use crate::change::ClusterChange;
use crate::error::{ClusterError, Result};
use crate::folder::bootstrap_files::remove_bootstrap_files;
use crate::folder::{ClusterFolder, NodeFolder};
use crate::local;

/// One probe can fail on a healthy replica, if its machine is busy or an election is under way.
const READY_WAIT: Duration = Duration::from_secs(10);
const REVOKE_WAIT: Duration = Duration::from_secs(3);
const PROBE_PAUSE: Duration = Duration::from_millis(100);

enum Step {
    Start(NodeFolder),
    StartEmpty(NodeFolder),
    Restart(NodeFolder),
    Stop(NodeFolder),
    /// The node reads its list of search nodes for each search, so it needs no restart.
    CopySearchList(NodeFolder),
}

/// The steps that remain once a change has been agreed and written to the cluster folder.
pub struct Rollout {
    cluster: ClusterFolder,
    steps: Vec<Step>,
    old_data: Vec<PathBuf>,
}

/// What the operator must know after a change.
pub struct RolloutReport {
    /// The steps that the operator must carry out, in order. A local cluster has none.
    pub steps_left: Vec<String>,
    /// The folders that now hold the data of removed or replaced nodes.
    pub old_data: Vec<PathBuf>,
}

impl Rollout {
    /// Has the replicas agree to the change, and rewrites the cluster folder. If the change is
    /// refused, it has had no effect. The steps also finish an earlier change that was interrupted.
    pub async fn prepare(old: ClusterFolder, change: ClusterChange) -> Result<Self> {
        let unfinished = local::before_unfinished_change(&old)?;
        let old_data = local::retire_removed_nodes(&old)?;
        if unfinished.as_ref().is_some_and(|before| is_repeated(&change, before, &old)) {
            let added = change.added_name().map(|name| named(&old, name));
            let is_stale = |node: &NodeFolder| {
                must_restart(&old, node, &change) && Some(&*node.name) != change.added_name()
            };
            let restarts = old.nodes().into_iter().filter(is_stale).map(Step::Restart);
            let steps = added.map(Step::Start).into_iter().chain(restarts).collect();
            return Ok(Rollout { cluster: old, steps, old_data });
        }
        let new = ClusterFolder { dir: old.dir.clone(), description: change.apply_to(&old)? };
        let mut steps = match &change {
            ClusterChange::AddReplica { node, .. }
            | ClusterChange::AddCache { node, .. }
            | ClusterChange::AddGitGateway { node, .. }
            | ClusterChange::AddSearchNode { node, .. } => {
                vec![add(&old, &new, named(&new, &node.name)).await?]
            }
            ClusterChange::ReplaceReplica { name, .. } => {
                require_ready_replicas(&old, Some(name)).await?;
                vec![Step::StartEmpty(named(&new, name))]
            }
            ClusterChange::RemoveReplica(name) => {
                old.client()?.admin(AdminRequest::RemoveReplica { name: name.clone() }).await?;
                vec![Step::Stop(named(&old, name))]
            }
            ClusterChange::RemoveCache(_) => Vec::new(),
            ClusterChange::RemoveGitGateway(name) | ClusterChange::RemoveSearchNode(name) => {
                vec![Step::Stop(named(&old, name))]
            }
            ClusterChange::RestartAll => {
                require_ready_replicas(&old, None).await?;
                let steps = old.nodes().into_iter().map(Step::Restart).collect();
                return Ok(Rollout { cluster: old, steps, old_data });
            }
        };
        // Until the cluster has started, these files are the only copy of a restored history.
        let is_running = change.needs_running_replicas() || is_any_replica_ready(&old).await?;
        if is_running {
            remove_bootstrap_files(&old)?;
        }
        let configs = |cluster: &ClusterFolder| -> HashMap<_, _> {
            cluster
                .nodes()
                .into_iter()
                .map(|n| (n.name.clone(), fs::read(n.config()).ok()))
                .collect()
        };
        let before = configs(&old);
        let search_list = |node: &NodeFolder| fs::read(node.search_list()).ok();
        let kept = old.nodes().into_iter().filter_map(|node| new.node(&node.name));
        let search_lists = Vec::from_iter(kept.map(|node| (search_list(&node), node)));
        if let Some(name) = change.added_name().filter(|_| is_running) {
            old.renew_revoked_token(&named(&new, name)).await?;
        }
        if local::is_local(&old) {
            local::begin_change(&old)?;
        }
        let cluster = ClusterFolder::write(&new.dir, new.description)?;
        let after = configs(&cluster);
        let is_stale = |node: &NodeFolder| {
            let has_changed = |old| unfinished.is_some() || old != &after[&node.name];
            must_restart(&cluster, node, &change) && before.get(&node.name).is_some_and(has_changed)
        };
        steps.extend(cluster.nodes().into_iter().filter(is_stale).map(Step::Restart));
        let outdated = search_lists.into_iter().filter(|(old, node)| *old != search_list(node));
        steps.extend(outdated.map(|(_, node)| Step::CopySearchList(node)));
        // A cache keeps serving until the others of its region have restarted and own its keys.
        if let ClusterChange::RemoveCache(name) = &change {
            steps.push(Step::Stop(named(&old, name)));
        }
        Ok(Rollout { cluster, steps, old_data })
    }

    /// Carries out the steps of a local cluster. For any other cluster, returns the steps as
    /// instructions for the operator. `on_progress` gets the steps done and the steps in all.
    pub async fn carry_out(self, on_progress: &dyn Fn(usize, usize)) -> Result<RolloutReport> {
        let Rollout { cluster, steps, mut old_data } = self;
        if !local::is_local(&cluster) {
            let steps_left = steps.iter().map(Step::to_string).collect();
            return Ok(RolloutReport { steps_left, old_data });
        }
        for (done, step) in steps.iter().enumerate() {
            on_progress(done, steps.len());
            let outcome = step.carry_out(&cluster, &mut old_data).await;
            local::publish(&cluster)?;
            outcome?;
        }
        local::publish(&cluster)?;
        local::end_change(&cluster)?;
        Ok(RolloutReport { steps_left: Vec::new(), old_data })
    }
}

impl Step {
    async fn carry_out(&self, cluster: &ClusterFolder, old_data: &mut Vec<PathBuf>) -> Result {
        if let Step::StartEmpty(node) | Step::Stop(node) = self {
            old_data.extend(local::retire(node)?);
        }
        match self {
            Step::Start(node) | Step::StartEmpty(node) | Step::Restart(node) => {
                local::restart(cluster, node).await
            }
            Step::Stop(node) if node.kind == NodeKind::Cache => {
                let revoke = AdminRequest::RevokeToken { name: cache_token_name(node) };
                // The cache is gone either way, and `token revoke` names it if this has failed.
                cluster.client()?.with_deadline(REVOKE_WAIT).admin(revoke).await.ok();
                Ok(())
            }
            Step::Stop(_) | Step::CopySearchList(_) => Ok(()),
        }
    }
}

/// Every revocation waits for a cache that is silent, until the cache's own token is revoked.
fn cache_token_name(cache: &NodeFolder) -> String {
    format!("{}{}", Grant::CACHE_PREFIX, cache.name)
}

/// Whether `change` is the one that has turned the description `before` into the description `now`.
fn is_repeated(change: &ClusterChange, before: &ClusterFolder, now: &ClusterFolder) -> bool {
    let presence = |name| (before.node(name).is_some(), now.node(name).is_some());
    let is_same_node = change.added_name().map(presence) == Some((false, true))
        || change.removed_name().map(presence) == Some((true, false));
    is_same_node && change.leads_to(before, &now.description)
}

/// Whether the node must restart to learn of the change. Replicas learn of new members from the log.
/// They tell clients of the Git gateways only if there is no cache to do so.
fn must_restart(cluster: &ClusterFolder, node: &NodeFolder, change: &ClusterChange) -> bool {
    node.kind != NodeKind::Replica
        || cluster.description.caches.is_empty() && !change.needs_running_replicas()
}

async fn is_any_replica_ready(cluster: &ClusterFolder) -> Result<bool> {
    let (client, nodes) = (cluster.client()?, cluster.nodes());
    let replicas = nodes.iter().filter(|node| node.kind == NodeKind::Replica);
    Ok(join_all(replicas.map(|node| local::is_ready(&client, node))).await.contains(&true))
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (node, action) = match self {
            Step::Stop(node) if node.kind == NodeKind::Cache => {
                let revoke = format!("trunkline token revoke {}", cache_token_name(node));
                return write!(
                    f,
                    "On {}: stop {} for good. Then run `{revoke}`.",
                    node.host.0, node.name
                );
            }
            Step::Stop(node) => {
                return write!(f, "On {}: stop {} for good.", node.host.0, node.name);
            }
            Step::CopySearchList(node) => {
                return write!(f, "On {}: copy in {}.", node.host.0, node.search_list().display());
            }
            Step::Start(node) => (node, "start it"),
            Step::StartEmpty(node) => {
                (node, "start it on an empty data folder, after stopping the old replica")
            }
            Step::Restart(node) => (node, "restart it"),
        };
        write!(f, "On {}: copy in {} and {action}.", node.host.0, node.folder.display())
    }
}

async fn add(old: &ClusterFolder, new: &ClusterFolder, node: NodeFolder) -> Result<Step> {
    if local::is_local(old) {
        local::check_startable(&node)?;
    }
    if let Some(replica) = new.description.replicas.iter().find(|it| it.name == node.name) {
        let (name, address) = (node.name.clone(), replica.host.with_port(replica.peer_port));
        old.client()?.admin(AdminRequest::AddReplica { name, address }).await?;
    }
    Ok(Step::Start(node))
}

/// Fails unless enough replicas are ready. To replace a replica, a majority must be ready without
/// it. To restart every node, all replicas must be ready.
async fn require_ready_replicas(cluster: &ClusterFolder, replaced: Option<&str>) -> Result {
    let (client, mut asked) = (cluster.client()?, cluster.nodes());
    asked.retain(|node| node.kind == NodeKind::Replica && Some(&*node.name) != replaced);
    let count = cluster.description.replicas.len();
    // With fewer than three replicas a restart is a short outage, which the operator has accepted.
    let needed = if replaced.is_none() { count } else { count / 2 + 1 };
    let deadline = Instant::now() + READY_WAIT;
    let ready_count = loop {
        let answers = join_all(asked.iter().map(|node| local::is_ready(&client, node))).await;
        match answers.into_iter().filter(|is_ready| *is_ready).count() {
            enough if enough >= needed => return Ok(()),
            too_few if Instant::now() > deadline => break too_few,
            _ => sleep(PROBE_PAUSE).await,
        }
    };
    let reason =
        format!("this needs {needed} other replicas that are ready, and there are {ready_count}");
    Err(ClusterError::NotReady { reason, dir: cluster.dir.clone() })
}

fn named(cluster: &ClusterFolder, name: &str) -> NodeFolder {
    cluster.node(name).expect("the change names one of its nodes")
}
