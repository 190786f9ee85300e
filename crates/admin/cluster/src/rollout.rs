//! Applies a change to a running cluster, one node at a time.
//!
//! A local cluster's steps are carried out here. For a cluster on other machines, the same steps
//! are listed for the operator.

use std::collections::HashMap;
use std::{fmt, fs, io};

use trunkline_auth::NodeKind;
use trunkline_protocol::AdminRequest;

use crate::bootstrap::remove_bootstrap_files;
use crate::change::ClusterChange;
use crate::error::{ClusterError, Result};
use crate::files::ignore_not_found;
use crate::folder::{ClusterFolder, NodeFolder};
use crate::local;

enum Step {
    Start(NodeFolder),
    StartEmpty(NodeFolder),
    Restart(NodeFolder),
    Stop(NodeFolder),
}

/// The steps that remain once a change has been agreed and written to the cluster folder.
pub struct Rollout {
    cluster: ClusterFolder,
    steps: Vec<Step>,
}

impl Rollout {
    /// Has the replicas agree to the change, and rewrites the cluster folder. If the change is
    /// refused, nothing has changed.
    pub async fn prepare(old: ClusterFolder, change: ClusterChange) -> Result<Self> {
        let new = ClusterFolder { dir: old.dir.clone(), description: change.apply_to(&old)? };
        let mut steps = match &change {
            ClusterChange::AddReplica { node, .. }
            | ClusterChange::AddCache { node, .. }
            | ClusterChange::AddGitGateway { node, .. } => {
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
            ClusterChange::RemoveGitGateway(name) => vec![Step::Stop(named(&old, name))],
            ClusterChange::RestartAll => {
                require_ready_replicas(&old, None).await?;
                let steps = old.nodes().into_iter().map(Step::Restart).collect();
                return Ok(Rollout { cluster: old, steps });
            }
        };
        remove_bootstrap_files(&old)?;
        let configs = |cluster: &ClusterFolder| -> HashMap<_, _> {
            cluster
                .nodes()
                .into_iter()
                .map(|n| (n.name.clone(), fs::read(n.config()).ok()))
                .collect()
        };
        let before = configs(&old);
        let cluster = ClusterFolder::write(&new.dir, new.description)?;
        let after = configs(&cluster);
        // Replicas learn of new members from the log. Other nodes read them only at a start.
        let is_stale = |node: &NodeFolder| {
            node.kind != NodeKind::Replica
                && before.get(&node.name).is_some_and(|old| *old != after[&node.name])
        };
        steps.extend(cluster.nodes().into_iter().filter(is_stale).map(Step::Restart));
        // A cache keeps serving until the others of its region have restarted and own its keys.
        if let ClusterChange::RemoveCache(name) = &change {
            steps.push(Step::Stop(named(&old, name)));
        }
        Ok(Rollout { cluster, steps })
    }

    /// Carries out the steps of a local cluster. For any other cluster, returns the steps as
    /// instructions for the operator. `on_progress` gets the steps done and the steps in all.
    pub async fn carry_out(self, on_progress: &dyn Fn(usize, usize)) -> Result<Vec<String>> {
        if !local::is_local(&self.cluster) {
            return Ok(self.steps.iter().map(Step::to_string).collect());
        }
        for (done, step) in self.steps.iter().enumerate() {
            on_progress(done, self.steps.len());
            let outcome = step.carry_out(&self.cluster).await;
            local::publish(&self.cluster)?;
            outcome?;
        }
        Ok(Vec::new())
    }
}

impl Step {
    async fn carry_out(&self, cluster: &ClusterFolder) -> Result {
        match self {
            Step::Start(node) | Step::Restart(node) => local::restart(cluster, node).await,
            Step::StartEmpty(node) => {
                local::stop_nodes(&[node])?;
                set_data_aside(node)?;
                local::restart(cluster, node).await
            }
            Step::Stop(node) => {
                local::stop_nodes(&[node])?;
                Ok(set_data_aside(node)?)
            }
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (node, action) = match self {
            Step::Stop(node) => {
                return write!(f, "On {}: stop {} for good.", node.host.0, node.name);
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
    let (client, mut ready_count) = (cluster.client()?, 0);
    for node in cluster.nodes() {
        if node.kind == NodeKind::Replica && Some(&*node.name) != replaced {
            ready_count += usize::from(local::is_ready(&client, &node).await);
        }
    }
    let count = cluster.description.replicas.len();
    // With fewer than three replicas a restart is a short outage, which the operator has accepted.
    let needed = if replaced.is_none() { count } else { count / 2 + 1 };
    if ready_count >= needed {
        return Ok(());
    }
    let reason =
        format!("this needs {needed} other replicas that are ready, and there are {ready_count}");
    Err(ClusterError::NotReady { reason, dir: cluster.dir.clone() })
}

fn named(cluster: &ClusterFolder, name: &str) -> NodeFolder {
    cluster
        .nodes()
        .into_iter()
        .find(|node| node.name == name)
        .expect("the change names one of its nodes")
}

/// Renames the node's data folder to `NAME.old`, in place of any earlier one. A later node of the
/// same name then starts with an empty disk.
fn set_data_aside(node: &NodeFolder) -> io::Result<()> {
    let aside = node.data_dir.with_added_extension("old");
    ignore_not_found(fs::remove_dir_all(&aside))?;
    ignore_not_found(fs::rename(&node.data_dir, aside))
}
