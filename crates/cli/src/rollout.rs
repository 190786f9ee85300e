//! Taking a running cluster from one description to the next, a node at a time.
//!
//! The same steps are carried out on a cluster from `up`, and listed for one on other machines.

use std::collections::HashMap;
use std::{fmt, fs, io};

use trunkline_protocol::{AdminRequest, Error};

use crate::error::{CommandError, Result};
use crate::local;
use crate::plan::{self, Description, NodeFolder, NodeRole, Plan, unless_gone};
use crate::ui::Ui;

/// What differs, by the node's name.
pub enum Edit {
    Add(String),
    Remove(String),
    Replace(String),
    RestartAll,
}

enum Step {
    Start(NodeFolder),
    StartEmpty(NodeFolder),
    Restart(NodeFolder),
    Stop(NodeFolder),
}

/// A change that the replicas have agreed to and the folder holds, and what is left of it.
pub struct Rollout {
    plan: Plan,
    steps: Vec<Step>,
}

impl Rollout {
    /// If the change is refused, nothing has changed.
    pub async fn prepare(old: Plan, description: Description, edit: Edit) -> Result<Self> {
        let new = Plan { dir: old.dir.clone(), description };
        let mut steps = match &edit {
            Edit::Add(name) => vec![add(&old, &new, named(&new, name)).await?],
            Edit::Replace(name) => {
                require_others(&old, name).await?;
                vec![Step::StartEmpty(named(&new, name))]
            }
            Edit::Remove(name) if named(&old, name).role == NodeRole::Replica => {
                old.client()?.admin(AdminRequest::RemoveReplica { name: name.clone() }).await?;
                Vec::new()
            }
            Edit::Remove(_) => Vec::new(),
            Edit::RestartAll => {
                require_others(&old, "").await?;
                let steps = old.nodes().into_iter().map(Step::Restart).collect();
                return Ok(Rollout { plan: old, steps });
            }
        };
        plan::withdraw_tickets(&old)?;
        let configs = |plan: &Plan| -> HashMap<_, _> {
            plan.nodes().into_iter().map(|n| (n.name.clone(), fs::read(n.config()).ok())).collect()
        };
        let before = configs(&old);
        let plan = Plan::write(&new.dir, new.description)?;
        let after = configs(&plan);
        // Replicas learn of each other from the log. Caches know only what they were started with.
        let is_stale = |node: &NodeFolder| {
            node.role == NodeRole::Cache
                && before.get(&node.name).is_some_and(|old| *old != after[&node.name])
        };
        steps.extend(plan.nodes().into_iter().filter(is_stale).map(Step::Restart));
        if let Edit::Remove(name) = &edit {
            let node = named(&old, name);
            // A replica without a seat is of no use, while a cache serves until its peers take over.
            let place = if node.role == NodeRole::Replica { 0 } else { steps.len() };
            steps.insert(place, Step::Stop(node));
        }
        Ok(Rollout { plan, steps })
    }

    /// Gives the steps that are left for the operator: none on this machine, and all otherwise.
    pub async fn carry_out(self, ui: &Ui) -> Result<Vec<String>> {
        if !local::is_local(&self.plan) {
            return Ok(self.steps.iter().map(Step::to_string).collect());
        }
        let progress = ui.progress("Changing the cluster", Some(self.steps.len() as u64));
        for step in &self.steps {
            let outcome = step.carry_out(&self.plan).await;
            local::publish(&self.plan)?;
            outcome?;
            progress.inc(1);
        }
        Ok(Vec::new())
    }
}

impl Step {
    async fn carry_out(&self, plan: &Plan) -> Result {
        match self {
            Step::Start(node) | Step::Restart(node) => local::restart(plan, node).await,
            Step::StartEmpty(node) => {
                local::stop_nodes(&[node])?;
                set_data_aside(node)?;
                local::restart(plan, node).await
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
                (node, "start it on an empty data folder, its predecessor stopped")
            }
            Step::Restart(node) => (node, "restart it"),
        };
        write!(f, "On {}: copy in {} and {action}.", node.host.0, node.folder.display())
    }
}

async fn add(old: &Plan, new: &Plan, node: NodeFolder) -> Result<Step> {
    if local::is_local(old) {
        local::check_startable(&node)?;
    }
    if let Some(replica) = new.description.replicas.iter().find(|it| it.name == node.name) {
        let (name, address) = (node.name.clone(), replica.host.with_port(replica.peer_port));
        old.client()?.admin(AdminRequest::AddReplica { name, address }).await?;
    }
    Ok(Step::Start(node))
}

/// Fails unless the cluster can do without a replica: the one named, or with no name any.
async fn require_others(plan: &Plan, name: &str) -> Result {
    let (client, mut ready_count) = (plan.client()?, 0);
    for node in plan.nodes().iter().filter(|n| n.role == NodeRole::Replica && n.name != name) {
        ready_count += usize::from(local::is_ready(&client, node).await);
    }
    let count = plan.description.replicas.len();
    // With fewer than three, any restart is a short outage, and that is no reason to refuse one.
    let needed = if name.is_empty() { count } else { count / 2 + 1 };
    if ready_count >= needed {
        return Ok(());
    }
    let message =
        format!("this needs {needed} other replicas that are ready, and there are {ready_count}");
    Err(CommandError::from(Error::unavailable(message)).hint("see `trunkline cluster status`"))
}

fn named(plan: &Plan, name: &str) -> NodeFolder {
    plan.nodes()
        .into_iter()
        .find(|node| node.name == name)
        .expect("the edit names one of its nodes")
}

/// Keeps the data until the next time, and leaves none for a later node of the same name.
fn set_data_aside(node: &NodeFolder) -> io::Result<()> {
    let aside = node.data_dir.with_added_extension("old");
    unless_gone(fs::remove_dir_all(&aside))?;
    unless_gone(fs::rename(&node.data_dir, aside))
}
