//! A node's folder: its configuration, with relative paths so that it can be copied anywhere.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Result;
use trunkline_auth::NodeKind;
use trunkline_node::Member;
use trunkline_protocol::Grant;
use trunkline_search::SEARCH_NODES_FILE;
use trunkline_store as store;

use super::ClusterFolder;
use super::keys::{ClusterKeys, SIGNING_KEY, copy_into};
use crate::description::{
    CacheDescription, GitGatewayDescription, Host, ReplicaDescription, SearchNodeDescription,
};
use crate::files::{ignore_not_found, replace_file};

pub(super) const CONFIG: &str = "node.toml";
/// These two are not in the description, because commands write them and operators do not.
const LOST_DISKS: &str = "lost-disks.json";
const GENERATION: &str = "generation";
const SIGN_IN_KEY: &str = "sign-in.key";
const STORE_KEY: &str = "store.key";
const SECOND_STORE_KEY: &str = "second-store.key";

/// One node of a [`ClusterFolder`].
pub struct NodeFolder {
    /// The node's name.
    pub name: String,
    /// Whether the node is a replica, a regional cache, a Git gateway or a search node.
    pub kind: NodeKind,
    /// The machine that runs the node.
    pub host: Host,
    /// The ports that the node listens on. The first is for clients.
    pub ports: Vec<u16>,
    /// The URL for clients.
    pub url: String,
    /// The folder with the node's configuration and keys.
    pub folder: PathBuf,
    /// The folder with all of the node's changing state.
    pub data_dir: PathBuf,
}

impl NodeFolder {
    /// The node's role, as `serve` and `cluster.json` spell it.
    pub fn role(&self) -> &'static str {
        match self.kind {
            NodeKind::Replica => "replica",
            NodeKind::Cache => "cache",
            NodeKind::GitGateway => "git",
            NodeKind::Search => "search",
        }
    }

    /// The node's configuration file.
    pub fn config(&self) -> PathBuf {
        self.folder.join(CONFIG)
    }

    /// The file that tells the node where to forward searches.
    pub(crate) fn search_list(&self) -> PathBuf {
        self.folder.join(SEARCH_NODES_FILE)
    }

    /// The name of the node's own token. A replica has none.
    pub(crate) fn token_name(&self) -> Option<String> {
        match self.kind {
            NodeKind::Replica => None,
            NodeKind::Cache => Some(cache_token_name(&self.name)),
            NodeKind::GitGateway => Some(gateway_token_name(&self.name)),
            NodeKind::Search => Some(search_token_name(&self.name)),
        }
    }

    /// Sets `lost_disks` for each later writing of a replica's configuration.
    pub(crate) fn set_lost_disks(&self, ids: &[u64]) -> Result<()> {
        let file = self.folder.join(LOST_DISKS);
        match ids {
            [] => Ok(ignore_not_found(fs::remove_file(file))?),
            ids => replace_file(&file, serde_json::to_string(ids)?),
        }
    }

    fn lost_disks(&self) -> Vec<u64> {
        let text = fs::read(self.folder.join(LOST_DISKS)).unwrap_or_default();
        serde_json::from_slice(&text).unwrap_or_default()
    }

    /// Lets a replica's next configuration outrank every earlier one of its name. The time keeps that order
    /// even if the node's folder was deleted in between, or put back from an older copy.
    pub(crate) fn raise_generation(&self) -> Result<()> {
        let next = self.generation().unwrap_or(0).saturating_add(1);
        let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        replace_file(&self.folder.join(GENERATION), next.max(now_s).to_string())
    }

    fn generation(&self) -> Option<u64> {
        fs::read_to_string(self.folder.join(GENERATION)).ok()?.trim().parse().ok()
    }

    /// The node's log file in a local cluster.
    pub fn log(&self) -> PathBuf {
        self.folder.join("node.log")
    }
}

pub(super) fn list(cluster: &ClusterFolder) -> Vec<NodeFolder> {
    let node = |name: &String, kind, host: &Host, ports: Vec<u16>, data| NodeFolder {
        name: name.clone(),
        kind,
        host: host.clone(),
        url: cluster.description.url(host, ports[0]),
        ports,
        folder: cluster.dir.join(name),
        data_dir: cluster.dir.join(name).join(data_dir(data)),
    };
    let replicas = (cluster.description.replicas.iter())
        .map(|r| node(&r.name, NodeKind::Replica, &r.host, vec![r.port, r.peer_port], &r.data_dir));
    let caches = (cluster.description.caches.iter())
        .map(|c| node(&c.name, NodeKind::Cache, &c.host, vec![c.port], &c.data_dir));
    let gateways = (cluster.description.git_gateways.iter())
        .map(|g| node(&g.name, NodeKind::GitGateway, &g.host, vec![g.port], &g.data_dir));
    let searchers = (cluster.description.search_nodes().iter())
        .map(|s| node(&s.name, NodeKind::Search, &s.host, vec![s.port], &s.data_dir));
    replicas.chain(caches).chain(gateways).chain(searchers).collect()
}

pub(super) fn write_all(cluster: &ClusterFolder, keys: &ClusterKeys) -> Result<()> {
    cluster
        .description
        .replicas
        .iter()
        .try_for_each(|replica| write_replica(cluster, keys, replica))?;
    cluster.description.caches.iter().try_for_each(|cache| write_cache(cluster, keys, cache))?;
    cluster
        .description
        .git_gateways
        .iter()
        .try_for_each(|it| write_git_gateway(cluster, keys, it))?;
    write_search(cluster, keys)
}

/// Writes the search nodes' folders, and each other node's list of them.
pub(super) fn write_search(cluster: &ClusterFolder, keys: &ClusterKeys) -> Result<()> {
    let described = &cluster.description;
    described.search_nodes().iter().try_for_each(|node| write_search_node(cluster, keys, node))?;
    let replicas = described.replicas.iter().map(|node| (&node.name, None));
    let caches = described.caches.iter().map(|node| (&node.name, Some(&*node.region)));
    let gateways = described.git_gateways.iter().map(|node| (&node.name, node.region.as_deref()));
    for (name, region) in replicas.chain(caches).chain(gateways) {
        let file = cluster.dir.join(name).join(SEARCH_NODES_FILE);
        match &described.search_node_urls(region)[..] {
            [] => ignore_not_found(fs::remove_file(file))?,
            urls => replace_file(&file, urls.join("\n") + "\n")?,
        }
    }
    Ok(())
}

fn write_replica(
    cluster: &ClusterFolder,
    keys: &ClusterKeys,
    replica: &ReplicaDescription,
) -> Result<()> {
    let (ReplicaDescription { name, host, .. }, folder) =
        (replica, cluster.dir.join(&replica.name));
    let member = |r: &ReplicaDescription| Member {
        name: r.name.clone(),
        address: r.host.with_port(r.peer_port),
    };
    let config = trunkline_node::ReplicaConfig {
        name: name.clone(),
        data_dir: data_dir(&replica.data_dir),
        signing_key: keys.install_signing_key(&folder)?,
        peer_listen: host.listen_address(replica.peer_port),
        members: cluster.description.replicas.iter().map(member).collect(),
        client_ports: cluster
            .description
            .replicas
            .iter()
            .map(|it| (it.name.clone(), it.port))
            .collect(),
        preferred_leader: replica.preferred_leader,
        earlier_trunks: keys.succession.earlier_trunks.clone(),
        survivor: keys.succession.survivor.clone(),
        lost_disks: cluster.node(name).map_or_else(Vec::new, |node| node.lost_disks()),
        generation: cluster.node(name).and_then(|node| node.generation()),
        server: trunkline_auth::ListenConfig {
            listen: host.listen_address(replica.port),
            tls: keys.install_certificate(&folder, name, NodeKind::Replica, host)?,
        },
        store: install_store(cluster, &folder, &cluster.description.store, STORE_KEY)?,
        second_store: install_second_store(cluster, &folder, true)?,
        git_gateways: cluster.description.git_gateway_urls(None),
        caching_nodes: (cluster.description.caches.iter().map(|it| cache_token_name(&it.name)))
            .chain(cluster.description.search_nodes().iter().map(|it| search_token_name(&it.name)))
            .collect(),
        sign_in: install_sign_in(cluster, &folder)?,
        limits: cluster.description.limits,
        admission: cluster.description.admission,
    };
    replace_file(&folder.join(CONFIG), toml::to_string(&config)?)
}

fn write_cache(
    cluster: &ClusterFolder,
    keys: &ClusterKeys,
    cache: &CacheDescription,
) -> Result<()> {
    let (CacheDescription { name, host, .. }, folder) = (cache, cluster.dir.join(&cache.name));
    // A cache must not keep a secret from an earlier replica of the same name, or from before
    // `reads_store` was turned off.
    ignore_not_found(fs::remove_file(folder.join(SIGNING_KEY)))?;
    ignore_not_found(fs::remove_file(folder.join(SIGN_IN_KEY)))?;
    if !cache.reads_store {
        ignore_not_found(fs::remove_file(folder.join(STORE_KEY)))?;
    }
    replace_file(&folder.join(trunkline_node::NODE_NAMES_FILE), cluster.description.node_names())?;
    let config = trunkline_regional_cache::Config {
        name: name.clone(),
        data_dir: data_dir(&cache.data_dir),
        url: cluster.description.url(host, cache.port),
        region: cluster.description.region_urls(&cache.region),
        replicas: cluster.description.replica_urls(),
        fills_from: (cluster.description.source_region(cache))
            .map_or_else(Vec::new, |region| cluster.description.region_urls(region)),
        git_gateways: cluster.description.git_gateway_urls(Some(&cache.region)),
        public_key_file: keys.install_public_key(&folder)?,
        token_file: keys.install_token(&folder, &cache_token_name(name))?,
        memory_bytes: cache.memory_bytes,
        disk_bytes: cache.disk_bytes,
        warm: cache.warm,
        server: trunkline_auth::ListenConfig {
            listen: host.listen_address(cache.port),
            tls: keys.install_certificate(&folder, name, NodeKind::Cache, host)?,
        },
        store: cache
            .reads_store
            .then(|| install_store(cluster, &folder, &cluster.description.store, STORE_KEY))
            .transpose()?,
        second_store: install_second_store(cluster, &folder, cache.reads_store)?,
        admission: cluster.description.admission,
    };
    replace_file(&folder.join(CONFIG), toml::to_string(&config)?)
}

fn write_git_gateway(
    cluster: &ClusterFolder,
    keys: &ClusterKeys,
    gateway: &GitGatewayDescription,
) -> Result<()> {
    let GitGatewayDescription { name, host, .. } = gateway;
    let folder = cluster.dir.join(name);
    remove_secrets(&folder)?;
    let config = trunkline_git_gateway::Config {
        name: name.clone(),
        data_dir: data_dir(&gateway.data_dir),
        upstream: cluster.description.upstream_urls_with_fallbacks(gateway.region.as_deref()),
        public_key_file: keys.install_public_key(&folder)?,
        token_file: keys.install_token(&folder, &gateway_token_name(name))?,
        memory_bytes: gateway.memory_bytes,
        warm: gateway.warm,
        trees_max: gateway.trees_max,
        derive_all: gateway.derive_all,
        fetch: gateway.fetch,
        server: trunkline_auth::ListenConfig {
            listen: host.listen_address(gateway.port),
            tls: keys.install_certificate(&folder, name, NodeKind::GitGateway, host)?,
        },
        admission: cluster.description.admission,
    };
    replace_file(&folder.join(CONFIG), toml::to_string(&config)?)
}

fn write_search_node(
    cluster: &ClusterFolder,
    keys: &ClusterKeys,
    node: &SearchNodeDescription,
) -> Result<()> {
    let SearchNodeDescription { name, host, .. } = node;
    let folder = cluster.dir.join(name);
    remove_secrets(&folder)?;
    let config = trunkline_search::Config {
        name: name.clone(),
        data_dir: data_dir(&node.data_dir),
        upstream: cluster.description.upstream_urls_with_fallbacks(node.region.as_deref()),
        public_key_file: keys.install_public_key(&folder)?,
        token_file: keys.install_token(&folder, &search_token_name(name))?,
        warm: node.warm,
        server: trunkline_auth::ListenConfig {
            listen: host.listen_address(node.port),
            tls: keys.install_certificate(&folder, name, NodeKind::Search, host)?,
        },
        admission: cluster.description.admission,
    };
    replace_file(&folder.join(CONFIG), toml::to_string(&config)?)
}

/// A node that needs no secret must not keep one from an earlier node of the same name.
fn remove_secrets(folder: &Path) -> Result<()> {
    for secret in [SIGNING_KEY, SIGN_IN_KEY, STORE_KEY, SECOND_STORE_KEY] {
        ignore_not_found(fs::remove_file(folder.join(secret)))?;
    }
    Ok(())
}

fn cache_token_name(cache: &str) -> String {
    format!("{}{cache}", Grant::CACHE_PREFIX)
}

fn gateway_token_name(gateway: &str) -> String {
    format!("{}{gateway}", Grant::GIT_GATEWAY_PREFIX)
}

fn search_token_name(node: &str) -> String {
    format!("{}{node}", Grant::SEARCH_NODE_PREFIX)
}

fn data_dir(described: &Option<PathBuf>) -> PathBuf {
    described.clone().unwrap_or_else(|| "data".into())
}

/// Copies the secret that the identity provider wants, if any, into a replica's folder.
fn install_sign_in(
    cluster: &ClusterFolder,
    node: &Path,
) -> Result<trunkline_sign_in::SignInConfig> {
    let mut config = cluster.description.sign_in.clone();
    match &mut config.client_secret_file {
        Some(secret) => *secret = copy_into(node, &cluster.dir.join(&secret), SIGN_IN_KEY)?,
        None => ignore_not_found(fs::remove_file(node.join(SIGN_IN_KEY)))?,
    }
    Ok(config)
}

/// Copies the blob store's secret into a node's folder, and gives the store's configuration with
/// paths that start from that folder.
fn install_store(
    cluster: &ClusterFolder,
    node: &Path,
    store: &store::Config,
    key_file: &str,
) -> Result<store::Config> {
    let mut config = store.clone();
    match &mut config {
        store::Config::Folder(folder) => *folder = Path::new("..").join(&folder),
        store::Config::S3(s3) => {
            if let Some(secret) = &mut s3.secret_key_file {
                *secret = copy_into(node, &cluster.dir.join(&secret), key_file)?;
            }
        }
    }
    Ok(config)
}

/// A node that does not use a second store must not keep the secret of an earlier one.
fn install_second_store(
    cluster: &ClusterFolder,
    node: &Path,
    reads_store: bool,
) -> Result<Option<store::Config>> {
    let Some(store) = cluster.description.second_store.as_ref().filter(|_| reads_store) else {
        ignore_not_found(fs::remove_file(node.join(SECOND_STORE_KEY)))?;
        return Ok(None);
    };
    install_store(cluster, node, store, SECOND_STORE_KEY).map(Some)
}
