//! Applies a change to a running cluster, one node at a time.
//!
//! A local cluster's steps are carried out here. For a cluster on other machines, the same steps
//! are listed for the operator.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, fs};

use trunkline_auth::NodeKind;
use trunkline_protocol::{AdminReply, AdminRequest};

use crate::change::ClusterChange;
use crate::error::{ClusterError, Result};
use crate::folder::bootstrap_files::remove_bootstrap_files;
use crate::folder::{ClusterFolder, NodeFolder};
use crate::local;
use crate::readiness::{Replacement, plan_replacement, ready_replicas, require_all_ready};

const MEMBERS_WAIT: Duration = Duration::from_secs(10);

enum Step {
    Start(NodeFolder),
    StartEmpty(NodeFolder, Replacement),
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
    /// The steps that the operator must carry out, in order. A local cluster with a leader has none.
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
        local::resume_restart(&old).await?;
        if unfinished.as_ref().is_some_and(|before| is_repeated(&change, before, &old)) {
            let added = change.added_name().map(|name| named(&old, name));
            let is_stale = |node: &NodeFolder| {
                must_restart(&old, node, &change) && Some(&*node.name) != change.added_name()
            };
            let restarts = old.nodes().into_iter().filter(is_stale).map(Step::Restart);
            let steps = added.map(Step::Start).into_iter().chain(restarts).collect();
            return Ok(Rollout { cluster: old, steps, old_data });
        }
        if let ClusterChange::RemoveReplica(name) = &change
            && is_undescribed_member(&old, name).await?
        {
            old.check_writable()?;
            old.client()?.admin(AdminRequest::RemoveReplica { name: name.clone() }).await?;
            let cluster = ClusterFolder::write(&old.dir, old.description)?;
            let stale = cluster.nodes().into_iter().filter(|_| unfinished.is_some());
            let stale = stale.filter(|node| must_restart(&cluster, node, &change));
            return Ok(Rollout { steps: stale.map(Step::Restart).collect(), cluster, old_data });
        }
        let new = ClusterFolder { dir: old.dir.clone(), description: change.apply_to(&old)? };
        if !matches!(change, ClusterChange::RestartAll) {
            new.check_writable()?;
        }
        let mut steps = match &change {
            ClusterChange::AddReplica { node, .. }
            | ClusterChange::AddCache { node, .. }
            | ClusterChange::AddGitGateway { node, .. }
            | ClusterChange::AddSearchNode { node, .. } => {
                vec![add(&old, &new, named(&new, &node.name)).await?]
            }
            ClusterChange::ReplaceReplica { name, .. } => {
                vec![replace(&old, named(&new, name)).await?]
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
                require_all_ready(&old).await?;
                let steps = old.nodes().into_iter().map(Step::Restart).collect();
                return Ok(Rollout { cluster: old, steps, old_data });
            }
        };
        // Until the cluster has started, these files are the only copy of a restored history.
        let is_running = change.needs_running_replicas() || !ready_replicas(&old).await?.is_empty();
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
            old.issue_node_token(&named(&new, name)).await?;
        }
        if local::is_local(&old) {
            local::begin_change(&old, change.removed_name())?;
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
        let unrevoked = local::revoke_removed_nodes(&cluster).await?;
        local::end_change(&cluster)?;
        let steps_left =
            unrevoked.iter().map(|name| format!("Run `trunkline token revoke {name}`."));
        Ok(RolloutReport { steps_left: steps_left.collect(), old_data })
    }
}

impl Step {
    async fn carry_out(&self, cluster: &ClusterFolder, old_data: &mut Vec<PathBuf>) -> Result {
        if let Step::StartEmpty(node, _) | Step::Stop(node) = self {
            old_data.extend(local::retire(cluster, node)?);
        }
        match self {
            Step::Start(node) | Step::StartEmpty(node, _) => local::restart(cluster, node).await,
            Step::Restart(node) => local::restart_resumably(cluster, node).await,
            Step::Stop(_) | Step::CopySearchList(_) => Ok(()),
        }
    }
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

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (node, action) = match self {
            Step::Stop(node) => {
                write!(f, "On {}: stop {} for good.", node.host.0, node.name)?;
                let revoke = |name| write!(f, " Then run `trunkline token revoke {name}`.");
                return node.token_name().map_or(Ok(()), revoke);
            }
            Step::CopySearchList(node) => {
                let (host, list) = (&node.host.0, node.search_list());
                return match list.exists() {
                    true => write!(f, "On {host}: copy in {}.", list.display()),
                    false => write!(f, "On {host}: delete the copy of {}.", list.display()),
                };
            }
            Step::Start(node) => (node, "start it"),
            Step::StartEmpty(node, Replacement::StopOldLast) => (
                node,
                "start it on an empty data folder. Keep the old replica running until the new one \
                 is ready, and then stop it for good",
            ),
            Step::StartEmpty(node, Replacement::OfLostDisks(_)) => (
                node,
                "start it on an empty data folder. That gives up the old replica's disk, so first make \
                 sure that its machine is switched off for good. No replica gets ready until every \
                 lost one is replaced",
            ),
            Step::StartEmpty(node, Replacement::StopOldFirst) => {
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
        node.raise_generation()?;
    }
    Ok(Step::Start(node))
}

async fn replace(old: &ClusterFolder, node: NodeFolder) -> Result<Step> {
    if local::is_local(old) {
        if !node.host.is_loopback() {
            return Err(ClusterError::RemoteNode(node.name));
        }
        if let Some(sharer) = old.sharer_of_data(&node) {
            return Err(ClusterError::InvalidRequest(format!(
                "the data folder of {} cannot be emptied, because it also holds {sharer}; give each \
                 a folder of its own",
                node.name
            )));
        }
    }
    let replacement = plan_replacement(old, &node).await?;
    node.set_lost_disks(match &replacement {
        Replacement::OfLostDisks(ids) => ids,
        Replacement::StopOldFirst | Replacement::StopOldLast => &[],
    })?;
    node.raise_generation()?;
    Ok(Step::StartEmpty(node, replacement))
}

/// Whether the replicas have a member of this name that the description lacks, as after an
/// `add-replica` that was interrupted.
async fn is_undescribed_member(cluster: &ClusterFolder, name: &str) -> Result<bool> {
    if cluster.node(name).is_some() {
        return Ok(false);
    }
    let reply =
        cluster.client()?.with_deadline(MEMBERS_WAIT).admin(AdminRequest::ListMembers).await;
    Ok(
        matches!(reply, Ok(AdminReply::Members(members)) if members.iter().any(|it| it.name == name)),
    )
}

fn named(cluster: &ClusterFolder, name: &str) -> NodeFolder {
    cluster.node(name).expect("the change names one of its nodes")
}
