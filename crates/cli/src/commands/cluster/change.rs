use std::path::PathBuf;

use serde_json::json;
use trunkline_cluster::{ClusterChange, Rollout, RolloutReport};

use crate::cluster::ClusterDir;
use crate::context::Context;
use crate::error::Result;

#[derive(clap::Subcommand)]
pub enum Change {
    /// Add a replica
    ///
    /// The new replica copies the state from the others, and votes once it has caught up.
    AddReplica {
        #[command(flatten)]
        node: NewNode,
        /// The port for other replicas [default: the one after --port]
        #[arg(long, value_name = "P")]
        peer_port: Option<u16>,
    },
    /// Remove a replica
    ///
    /// The command is refused unless a majority of the remaining replicas is up.
    RemoveReplica(Node),
    /// Restart a replica on an empty disk or a new machine
    ///
    /// The replica copies the state from the others.
    ReplaceReplica {
        #[command(flatten)]
        node: Node,
        /// The replica's new machine [default: the same machine]
        #[arg(long)]
        host: Option<String>,
    },
    /// Add a regional cache
    ///
    /// The new cache takes over a share of its region's objects.
    AddCache {
        #[command(flatten)]
        node: NewNode,
        /// The cache's region, which may be a new one [default: the first region]
        #[arg(long)]
        region: Option<String>,
    },
    /// Remove a regional cache, once the others of its region have taken over its objects
    DrainCache(Node),
    /// Add a Git gateway
    AddGitGateway {
        #[command(flatten)]
        node: NewNode,
        /// The region whose caches the gateway uses [default: the first region]
        #[arg(long)]
        region: Option<String>,
    },
    /// Remove a Git gateway
    RemoveGitGateway(Node),
    /// Add a search node
    AddSearchNode {
        #[command(flatten)]
        node: NewNode,
        /// The region whose caches the node uses and serves [default: the first region]
        #[arg(long)]
        region: Option<String>,
    },
    /// Remove a search node
    RemoveSearchNode(Node),
    /// Restart every node, one at a time, for example after an upgrade
    ///
    /// The order is that of an upgrade: replicas, regional caches, Git gateways, search nodes.
    Restart(ClusterDir),
}

#[derive(clap::Args)]
pub struct Node {
    /// The node's name
    name: String,
    #[command(flatten)]
    dir: ClusterDir,
}

#[derive(clap::Args)]
pub struct NewNode {
    #[command(flatten)]
    node: Node,
    /// The node's machine; required unless `trunkline up` runs the cluster
    #[arg(long)]
    host: Option<String>,
    /// The port for clients [default: 7400, or a free port if `trunkline up` runs the cluster]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    /// The node's data folder [default: `data` in the node's folder]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub async fn run(context: &Context, change: Change) -> Result {
    let (dir, change) = change.into_parts();
    let (cluster, _lock) = dir.open()?;
    let rollout = Rollout::prepare(cluster, change).await?;
    let progress = context.ui.progress("Changing the cluster", Some(0));
    let show = |done: usize, all: usize| {
        progress.set_length(all as u64);
        progress.set_position(done as u64);
    };
    let RolloutReport { steps_left: steps, old_data } = rollout.carry_out(&show).await?;
    drop(progress);
    let numbered = steps.iter().zip(1..).map(|(step, number)| format!("\n{number}. {step}"));
    let mut text = match steps.len() {
        0 => "Done.".to_owned(),
        _ => format!(
            "Now, waiting each time until /healthz says 200:{}",
            String::from_iter(numbered)
        ),
    };
    let old_data = Vec::from_iter(old_data.iter().map(|folder| folder.to_string_lossy()));
    text.extend(
        old_data.iter().map(|folder| format!("\nThe node's old data is kept in {folder}.")),
    );
    context.ui.result(&json!({"steps_left": steps, "old_data": old_data}), text)
}

impl Change {
    fn into_parts(self) -> (ClusterDir, ClusterChange) {
        match self {
            Change::AddReplica { node, peer_port } => {
                let (dir, node) = node.into_parts();
                (dir, ClusterChange::AddReplica { node, peer_port })
            }
            Change::AddCache { node, region } => {
                let (dir, node) = node.into_parts();
                (dir, ClusterChange::AddCache { node, region })
            }
            Change::AddGitGateway { node, region } => {
                let (dir, node) = node.into_parts();
                (dir, ClusterChange::AddGitGateway { node, region })
            }
            Change::RemoveGitGateway(Node { name, dir }) => {
                (dir, ClusterChange::RemoveGitGateway(name))
            }
            Change::AddSearchNode { node, region } => {
                let (dir, node) = node.into_parts();
                (dir, ClusterChange::AddSearchNode { node, region })
            }
            Change::RemoveSearchNode(Node { name, dir }) => {
                (dir, ClusterChange::RemoveSearchNode(name))
            }
            Change::RemoveReplica(Node { name, dir }) => (dir, ClusterChange::RemoveReplica(name)),
            Change::DrainCache(Node { name, dir }) => (dir, ClusterChange::RemoveCache(name)),
            Change::ReplaceReplica { node: Node { name, dir }, host } => {
                (dir, ClusterChange::ReplaceReplica { name, host })
            }
            Change::Restart(dir) => (dir, ClusterChange::RestartAll),
        }
    }
}

impl NewNode {
    fn into_parts(self) -> (ClusterDir, trunkline_cluster::NewNode) {
        let NewNode { node: Node { name, dir }, host, port, data_dir } = self;
        (dir, trunkline_cluster::NewNode { name, host, port, data_dir })
    }
}
