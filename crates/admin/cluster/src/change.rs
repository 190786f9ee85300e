//! The changes that an operator can make to a cluster, and their effect on its description.

use std::path::PathBuf;

use crate::description::{
    CacheDescription, ClusterDescription, DEFAULT_PORT, GitGatewayDescription, Host,
    ReplicaDescription, SearchNodeDescription,
};
use crate::error::{ClusterError, Result};
use crate::folder::ClusterFolder;
use crate::local;

/// One change to the nodes of a running cluster. Existing nodes are given by name.
pub enum ClusterChange {
    /// Adds a replica, which votes once it has copied the state from the others.
    AddReplica {
        /// Its name and address.
        node: NewNode,
        /// The port for other replicas. The default is the one after its port for clients.
        peer_port: Option<u16>,
    },
    /// Adds a regional cache.
    AddCache {
        /// Its name and address.
        node: NewNode,
        /// Its region, which may be new. The default is the first region.
        region: Option<String>,
    },
    /// Adds a Git gateway.
    AddGitGateway {
        /// Its name and address.
        node: NewNode,
        /// The region whose caches it uses. The default is the first region.
        region: Option<String>,
    },
    /// Removes a Git gateway.
    RemoveGitGateway(String),
    /// Adds a search node.
    AddSearchNode {
        /// Its name and address.
        node: NewNode,
        /// The region whose caches it uses. The default is the first region.
        region: Option<String>,
    },
    /// Removes a search node.
    RemoveSearchNode(String),
    /// Removes a replica.
    RemoveReplica(String),
    /// Removes a regional cache, after the rest of its region has taken over its keys.
    RemoveCache(String),
    /// Starts a replica again on an empty disk.
    ReplaceReplica {
        /// The replica's name.
        name: String,
        /// Its new machine, if it moves.
        host: Option<String>,
    },
    /// Restarts every node, one at a time.
    RestartAll,
}

/// A node to add to a cluster.
pub struct NewNode {
    /// Its name.
    pub name: String,
    /// Its machine. Only a local cluster has a default, which is loopback.
    pub host: Option<String>,
    /// Its port for clients. The default is 7400, or a free port in a local cluster.
    pub port: Option<u16>,
    /// Its data folder. The default is `data` in the node's folder.
    pub data_dir: Option<PathBuf>,
}

impl ClusterChange {
    /// The name of the node that the change adds.
    pub(crate) fn added_name(&self) -> Option<&str> {
        match self {
            ClusterChange::AddReplica { node, .. }
            | ClusterChange::AddCache { node, .. }
            | ClusterChange::AddGitGateway { node, .. }
            | ClusterChange::AddSearchNode { node, .. } => Some(&node.name),
            _ => None,
        }
    }

    /// Whether the change is one of the replicas, which a majority of them must be up for.
    pub(crate) fn needs_running_replicas(&self) -> bool {
        use ClusterChange::{AddReplica, RemoveReplica, ReplaceReplica};
        matches!(self, AddReplica { .. } | RemoveReplica(_) | ReplaceReplica { .. })
    }

    /// The name of the node that the change removes.
    pub(crate) fn removed_name(&self) -> Option<&str> {
        match self {
            ClusterChange::RemoveReplica(name)
            | ClusterChange::RemoveCache(name)
            | ClusterChange::RemoveGitGateway(name)
            | ClusterChange::RemoveSearchNode(name) => Some(name),
            _ => None,
        }
    }

    /// Whether this change turns the cluster into the `described` one. A new node for which no port was
    /// named may have any.
    pub(crate) fn leads_to(&self, cluster: &ClusterFolder, described: &ClusterDescription) -> bool {
        let Ok(mut wanted) = self.apply_to(cluster) else { return false };
        match self {
            ClusterChange::AddReplica { node, peer_port } if node.port.is_none() => {
                if let Some((new, it)) = wanted.replicas.last_mut().zip(described.replicas.last()) {
                    (new.port, new.peer_port) = (it.port, peer_port.unwrap_or(it.peer_port));
                }
            }
            ClusterChange::AddCache { node, .. } if node.port.is_none() => {
                if let Some((new, it)) = wanted.caches.last_mut().zip(described.caches.last()) {
                    new.port = it.port;
                }
            }
            ClusterChange::AddGitGateway { node, .. } if node.port.is_none() => {
                let gateways = wanted.git_gateways.last_mut().zip(described.git_gateways.last());
                if let Some((new, it)) = gateways {
                    new.port = it.port;
                }
            }
            ClusterChange::AddSearchNode { node, .. } if node.port.is_none() => {
                let new = wanted.search_nodes.iter_mut().flatten().last();
                if let Some((new, present)) = new.zip(described.search_nodes().last()) {
                    new.port = present.port;
                }
            }
            _ => {}
        }
        toml::to_string(&wanted).ok() == toml::to_string(described).ok()
    }

    /// The cluster's description after this change. Nothing is written.
    pub(crate) fn apply_to(&self, cluster: &ClusterFolder) -> Result<ClusterDescription> {
        let mut description = cluster.description.clone();
        let ClusterDescription { replicas, caches, git_gateways, search_nodes, .. } =
            &mut description;
        let unknown = |role, name| {
            ClusterError::InvalidRequest(format!("the cluster has no {role} {name:?}"))
        };
        match self {
            ClusterChange::AddReplica { node, peer_port } => {
                let (host, port) = node.address(cluster)?;
                let (name, data_dir) = (node.name.clone(), node.data_dir.clone());
                let peer_port = peer_port.unwrap_or(port.saturating_add(1));
                replicas.push(ReplicaDescription {
                    name,
                    host,
                    port,
                    peer_port,
                    data_dir,
                    preferred_leader: false,
                });
            }
            ClusterChange::AddCache { node, region } => {
                let (host, port) = node.address(cluster)?;
                let (name, data_dir) = (node.name.clone(), node.data_dir.clone());
                let first_region = caches.first().map_or("region-1", |cache| &cache.region);
                let region = region.as_deref().unwrap_or(first_region).to_owned();
                // The new cache takes its sizes and options from another cache of its region.
                let sibling = caches.iter().find(|cache| cache.region == region).cloned();
                let default = CacheDescription::new(name.clone(), region, host.clone(), port);
                let template = sibling.unwrap_or(default);
                caches.push(CacheDescription { name, host, port, data_dir, ..template });
            }
            ClusterChange::AddGitGateway { node, region } => {
                let (host, port) = node.address(cluster)?;
                let default = GitGatewayDescription::new(node.name.clone(), host, port);
                let (region, data_dir) = (region.clone(), node.data_dir.clone());
                git_gateways.push(GitGatewayDescription { region, data_dir, ..default });
            }
            ClusterChange::RemoveGitGateway(name) => {
                let index = git_gateways.iter().position(|gateway| gateway.name == *name);
                git_gateways.remove(index.ok_or_else(|| unknown("Git gateway", name))?);
            }
            ClusterChange::AddSearchNode { node, region } => {
                let (host, port) = node.address(cluster)?;
                let default = SearchNodeDescription::new(node.name.clone(), host, port);
                let (region, data_dir) = (region.clone(), node.data_dir.clone());
                search_nodes.get_or_insert_default().push(SearchNodeDescription {
                    region,
                    data_dir,
                    ..default
                });
            }
            ClusterChange::RemoveSearchNode(name) => {
                let nodes = search_nodes.get_or_insert_default();
                let index = nodes.iter().position(|node| node.name == *name);
                nodes.remove(index.ok_or_else(|| unknown("search node", name))?);
            }
            ClusterChange::RemoveReplica(name) => {
                let index = replicas.iter().position(|replica| replica.name == *name);
                replicas.remove(index.ok_or_else(|| unknown("replica", name))?);
            }
            ClusterChange::RemoveCache(name) => {
                let index = caches.iter().position(|cache| cache.name == *name);
                let index = index.ok_or_else(|| unknown("cache", name))?;
                let first_region = caches[0].region.clone();
                caches.remove(index);
                // The first cache's region is the default for clients, gateways and other regions.
                if let Some(next) = caches.iter().position(|cache| cache.region == first_region) {
                    caches[..=next].rotate_right(1);
                }
            }
            ClusterChange::ReplaceReplica { name, host } => {
                let replica = replicas.iter_mut().find(|replica| replica.name == *name);
                let replica = replica.ok_or_else(|| unknown("replica", name))?;
                replica.host = host.clone().map_or(replica.host.clone(), Host);
            }
            ClusterChange::RestartAll => {}
        }
        description.check().map_err(|cause| ClusterError::InvalidRequest(cause.to_string()))?;
        let mut changed = ClusterFolder { dir: cluster.dir.clone(), description };
        changed.make_paths_relative(local::is_local(cluster), &[]);
        Ok(changed.description)
    }
}

impl NewNode {
    fn address(&self, cluster: &ClusterFolder) -> Result<(Host, u16)> {
        let host = self.host.clone().map(Host);
        if local::is_local(cluster) {
            // A replica needs a second port for its peers.
            let port = self.port.map_or_else(|| local::pick_ports(2), Ok)?;
            return Ok((host.unwrap_or_else(Host::loopback), port));
        }
        let no_host = || ClusterError::InvalidRequest("name its machine with `--host`".into());
        Ok((host.ok_or_else(no_host)?, self.port.unwrap_or(DEFAULT_PORT)))
    }
}
