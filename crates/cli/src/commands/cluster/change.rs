use std::path::PathBuf;

use serde_json::json;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::local::{self, ClusterDir};
use crate::plan::{Cache, DEFAULT_PORT, Description, Host, Plan, Replica};
use crate::rollout::{Edit, Rollout};

#[derive(clap::Subcommand)]
pub enum Change {
    /// Add a replica. It copies the state from the others, and then votes
    AddReplica {
        #[command(flatten)]
        node: NewNode,
        /// The port for other replicas [default: the one after --port]
        #[arg(long, value_name = "P")]
        peer_port: Option<u16>,
    },
    /// Remove a replica. It is refused unless a majority of the others is up
    RemoveReplica(Node),
    /// Give a replica an empty disk, or a new machine. It copies the state from the others
    ReplaceReplica {
        #[command(flatten)]
        node: Node,
        /// Its new machine
        #[arg(long)]
        host: Option<String>,
    },
    /// Add a cache to a region. It takes over a share of the keys
    AddCache {
        #[command(flatten)]
        node: NewNode,
        /// Its region, which may be a new one [default: the first]
        #[arg(long)]
        region: Option<String>,
    },
    /// Have a cache's region take over its keys, and then stop it
    DrainCache(Node),
    /// Restart every node, one at a time, as for an upgrade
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
    /// Its machine; needed unless the cluster is from `up`
    #[arg(long)]
    host: Option<String>,
    /// The port for clients [default: 7400, or a free one on a cluster from `up`]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    /// Its data folder [default: `data` in the node's folder]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub async fn run(context: &Context, change: Change) -> Result {
    let dir = match &change {
        Change::AddReplica { node: NewNode { node, .. }, .. }
        | Change::AddCache { node: NewNode { node, .. }, .. }
        | Change::ReplaceReplica { node, .. }
        | Change::RemoveReplica(node)
        | Change::DrainCache(node) => &node.dir,
        Change::Restart(dir) => dir,
    };
    let (plan, _lock) = dir.open()?;
    let mut description = plan.description.clone();
    let edit = edit(&plan, &mut description, change)?;
    description.check().map_err(CommandError::usage)?;
    let rollout = Rollout::prepare(plan, description, edit).await?;
    let steps = rollout.carry_out(&context.ui).await?;
    let numbered = steps.iter().zip(1..).map(|(step, number)| format!("\n{number}. {step}"));
    let text = match steps.len() {
        0 => "Done.".to_owned(),
        _ => format!(
            "Now, waiting each time until /healthz says 200:{}",
            String::from_iter(numbered)
        ),
    };
    context.ui.result(&json!({"steps_left": steps}), text)
}

fn edit(plan: &Plan, description: &mut Description, change: Change) -> Result<Edit> {
    let unknown = |role, name| CommandError::usage(format!("the cluster has no {role} {name:?}"));
    Ok(match change {
        Change::AddReplica { node, peer_port } => {
            let (host, port) = node.address(plan)?;
            let (name, data_dir) = (node.node.name, node.data_dir);
            let peer_port = peer_port.unwrap_or(port.saturating_add(1));
            description.replicas.push(Replica {
                name: name.clone(),
                host,
                port,
                peer_port,
                data_dir,
            });
            Edit::Add(name)
        }
        Change::AddCache { node, region } => {
            let (host, port) = node.address(plan)?;
            let first = description.caches.first().map(|cache| cache.region.clone());
            let region = region.or(first).unwrap_or_else(|| "region-1".to_owned());
            let (name, data_dir) = (node.node.name, node.data_dir);
            // It gets the sizes of its region's other caches.
            let model = description.caches.iter().find(|cache| cache.region == region).cloned();
            let plain = Cache::new(name.clone(), region, host.clone(), port);
            let cache =
                Cache { name: name.clone(), host, port, data_dir, ..model.unwrap_or(plain) };
            description.caches.push(cache);
            Edit::Add(name)
        }
        Change::RemoveReplica(Node { name, .. }) => {
            let found = description.replicas.iter().position(|replica| replica.name == name);
            Edit::Remove(description.replicas.remove(found.ok_or(unknown("replica", name))?).name)
        }
        Change::DrainCache(Node { name, .. }) => {
            let found = description.caches.iter().position(|cache| cache.name == name);
            Edit::Remove(description.caches.remove(found.ok_or(unknown("cache", name))?).name)
        }
        Change::ReplaceReplica { node: Node { name, .. }, host } => {
            let found = description.replicas.iter_mut().find(|replica| replica.name == name);
            let replica = found.ok_or(unknown("replica", name))?;
            replica.host = host.map_or(replica.host.clone(), Host);
            Edit::Replace(replica.name.clone())
        }
        Change::Restart(_) => Edit::RestartAll,
    })
}

impl NewNode {
    fn address(&self, plan: &Plan) -> Result<(Host, u16)> {
        if local::is_local(plan) {
            let port = self.port.map_or_else(|| local::pick_ports(2), Ok)?;
            return Ok((self.host.clone().map_or_else(Host::loopback, Host), port));
        }
        let host =
            self.host.clone().ok_or(CommandError::usage("name its machine with `--host`"))?;
        Ok((Host(host), self.port.unwrap_or(DEFAULT_PORT)))
    }
}
