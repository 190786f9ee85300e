//! The TOML file that lists the nodes and the blob store of a cluster.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use trunkline_sign_in::SignInConfig;
use trunkline_store as store;

use crate::files::read_toml;

/// A whole cluster. `deploy/cluster.toml` is an example.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterDescription {
    /// Whether the nodes use TLS. Only a cluster on loopback may turn it off.
    #[serde(default = "default_true")]
    pub tls: bool,
    /// The blob store.
    pub store: store::Config,
    /// A second blob store in another region, which holds the same contents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_store: Option<store::Config>,
    /// The replicas, usually three or five.
    pub replicas: Vec<ReplicaDescription>,
    /// The regional caches. The first one's region is the default for clients.
    #[serde(default)]
    pub caches: Vec<CacheDescription>,
    /// The Git gateways.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub git_gateways: Vec<GitGatewayDescription>,
    /// The search nodes. Only a cluster from release 0.1.0 has `None`, and `up` then adds one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub search_nodes: Option<Vec<SearchNodeDescription>>,
    /// Who may get a token without an administrator.
    #[serde(default, skip_serializing_if = "SignInConfig::is_empty")]
    pub sign_in: SignInConfig,
    /// The limits of every replica.
    #[serde(default)]
    pub limits: trunkline_replica::Limits,
    /// What one caller may use of each node.
    #[serde(default, skip_serializing_if = "trunkline_admission::Limits::is_default")]
    pub admission: trunkline_admission::Limits,
}

/// One replica of a [`ClusterDescription`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaDescription {
    /// The name of the node, and of its folder and certificate.
    pub name: String,
    /// The machine that runs the node.
    pub host: Host,
    /// The port for clients.
    #[serde(default = "default_port")]
    pub port: u16,
    /// The port for other replicas.
    #[serde(default = "default_peer_port")]
    pub peer_port: u16,
    /// The node's data folder. The default is `data` in the node's folder.
    pub data_dir: Option<PathBuf>,
    /// Makes the lead return to this replica, or to another with this setting, whenever one is well. A
    /// leader near the writers saves each land a round trip between regions. It is off because each
    /// return pauses lands briefly, and gains nothing within one region. Turn it on for the replicas of
    /// the busiest region. See `journal/155-regions.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub preferred_leader: bool,
}

/// One regional cache of a [`ClusterDescription`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CacheDescription {
    /// The name of the node, and of its folder and certificate.
    pub name: String,
    /// The name of the cache's region. The caches of one region divide the objects among themselves.
    pub region: String,
    /// The machine that runs the node.
    pub host: Host,
    /// The port for clients.
    #[serde(default = "default_port")]
    pub port: u16,
    /// The node's data folder. The default is `data` in the node's folder.
    pub data_dir: Option<PathBuf>,
    /// How much memory the cache may use for objects.
    #[serde(default = "trunkline_regional_cache::Config::default_memory_bytes")]
    pub memory_bytes: u64,
    /// How much disk space the cache may use for objects.
    #[serde(default = "trunkline_regional_cache::Config::default_disk_bytes")]
    pub disk_bytes: u64,
    /// Whether the cache, when it starts, prefetches the contents that it owns of all files at the
    /// head.
    #[serde(default)]
    pub warm: bool,
    /// The region whose caches this cache asks before it asks the blob store. The default is the
    /// first region. A cache that names its own region goes straight to the blob store.
    pub fills_from: Option<String>,
    /// Whether the cache reads the blob store. If not, the cache gets no key to the blob store and
    /// reads contents through the replicas.
    #[serde(default = "default_true")]
    pub reads_store: bool,
}

/// One Git gateway of a [`ClusterDescription`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GitGatewayDescription {
    /// The name of the node, and of its folder and certificate.
    pub name: String,
    /// The region whose caches the gateway uses. The default is the first region.
    pub region: Option<String>,
    /// The machine that runs the node.
    pub host: Host,
    /// The port for clients.
    #[serde(default = "default_port")]
    pub port: u16,
    /// The node's data folder. The default is `data` in the node's folder.
    pub data_dir: Option<PathBuf>,
    /// How much memory the gateway may use for Git trees.
    #[serde(default = "trunkline_git_gateway::Config::default_memory_bytes")]
    pub memory_bytes: u64,
    /// Whether the gateway derives the whole trunk's repository when it starts, and not on first use.
    #[serde(default)]
    pub warm: bool,
    /// The gateway drops the whole trunk's old trees after deriving this many.
    #[serde(default = "trunkline_git_gateway::Config::default_trees_max")]
    pub trees_max: u64,
    /// Whether an empty gateway derives every land, and does not start from the Git index.
    #[serde(default)]
    pub derive_all: bool,
    /// The largest fetch that the gateway serves.
    #[serde(default)]
    pub fetch: trunkline_git_gateway::FetchLimits,
}

/// One search node of a [`ClusterDescription`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SearchNodeDescription {
    /// The name of the node, and of its folder and certificate.
    pub name: String,
    /// The region whose caches the node uses and serves. The default is the first region.
    pub region: Option<String>,
    /// The machine that runs the node.
    pub host: Host,
    /// The port for the nodes that forward searches.
    #[serde(default = "default_port")]
    pub port: u16,
    /// The node's data folder. The default is `data` in the node's folder.
    pub data_dir: Option<PathBuf>,
    /// See [`trunkline_search::Config::warm`].
    #[serde(default)]
    pub warm: bool,
}

/// A host name or an IP address, by which other nodes and clients reach a node.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Host(pub String);

/// The default port for clients, which is also the first port of a local cluster.
pub(crate) const DEFAULT_PORT: u16 = 7400;

fn default_true() -> bool {
    true
}

fn default_port() -> u16 {
    DEFAULT_PORT
}

fn default_peer_port() -> u16 {
    DEFAULT_PORT + 1
}

impl CacheDescription {
    /// A cache with the default sizes and options.
    pub(crate) fn new(name: String, region: String, host: Host, port: u16) -> Self {
        CacheDescription {
            name,
            region,
            host,
            port,
            data_dir: None,
            memory_bytes: trunkline_regional_cache::Config::default_memory_bytes(),
            disk_bytes: trunkline_regional_cache::Config::default_disk_bytes(),
            warm: false,
            fills_from: None,
            reads_store: true,
        }
    }
}

impl GitGatewayDescription {
    /// A gateway in the first region, with the default sizes and options.
    pub(crate) fn new(name: String, host: Host, port: u16) -> Self {
        GitGatewayDescription {
            name,
            region: None,
            host,
            port,
            data_dir: None,
            memory_bytes: trunkline_git_gateway::Config::default_memory_bytes(),
            trees_max: trunkline_git_gateway::Config::default_trees_max(),
            derive_all: false,
            warm: false,
            fetch: Default::default(),
        }
    }
}

impl SearchNodeDescription {
    /// A search node in the first region, with the default options.
    pub(crate) fn new(name: String, host: Host, port: u16) -> Self {
        SearchNodeDescription { name, region: None, host, port, data_dir: None, warm: false }
    }
}

impl Host {
    pub(crate) fn loopback() -> Self {
        Host(Ipv4Addr::LOCALHOST.to_string())
    }

    pub(crate) fn with_port(&self, port: u16) -> String {
        match self.0.parse::<IpAddr>() {
            Ok(address) => SocketAddr::new(address, port).to_string(),
            Err(_) => format!("{}:{port}", self.0),
        }
    }

    /// A loopback host listens only on loopback. Any other host listens on all addresses of one
    /// family. For a name that is IPv4, because some machines cannot open an IPv6 socket.
    pub(crate) fn listen_address(&self, port: u16) -> SocketAddr {
        let address = match self.0.parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => address,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.0 == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(address, port)
    }

    fn is_well_formed(&self) -> bool {
        let is_name_part = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        self.0.parse::<IpAddr>().is_ok() || !self.0.is_empty() && self.0.chars().all(is_name_part)
    }

    pub(crate) fn is_same_machine(&self, other: &Host) -> bool {
        self.0.eq_ignore_ascii_case(&other.0) || self.is_loopback() && other.is_loopback()
    }

    pub(crate) fn is_loopback(&self) -> bool {
        self.listen_address(0).ip().is_loopback()
    }
}

impl ClusterDescription {
    /// Reads and checks a description.
    pub fn read(path: &Path) -> Result<Self> {
        let description: ClusterDescription = read_toml(path)?;
        description.check().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(description)
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!(!self.replicas.is_empty(), "it has no replica; add three or five `[[replicas]]`");
        ensure!(
            self.second_store.as_ref() != Some(&self.store),
            "`second_store` is the same as `store`; name a folder or a bucket in another region"
        );
        self.sign_in.check().map_err(anyhow::Error::msg)?;
        let replicas = self.replicas.iter().map(|r| (&r.name, &r.host, vec![r.port, r.peer_port]));
        let caches = self.caches.iter().map(|cache| (&cache.name, &cache.host, vec![cache.port]));
        let gateways = self.git_gateways.iter().map(|it| (&it.name, &it.host, vec![it.port]));
        let searchers =
            self.search_nodes().iter().map(|node| (&node.name, &node.host, vec![node.port]));
        let (mut names, mut addresses) = (HashSet::new(), HashSet::new());
        for (name, host, ports) in replicas.chain(caches).chain(gateways).chain(searchers) {
            // A node's name becomes a file name, and the cluster folder uses these names itself.
            let is_reserved = ["", "blobs", "ca", "keys", "restored", "signing"].contains(&&**name);
            let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
            ensure!(is_plain && !is_reserved, "{name:?} cannot name a node; try one like cache-1");
            ensure!(names.insert(name), "two nodes are called {name}; give each its own name");
            ensure!(
                host.is_well_formed(),
                "{:?} cannot be the host of {name}; give a host name or an IP address, with no port",
                host.0
            );
            ensure!(self.tls || host.is_loopback(), "{name} is not on loopback; set `tls = true`");
            for port in ports {
                let is_free = port != 0 && addresses.insert((host, port));
                ensure!(
                    is_free,
                    "{name} cannot have {}; give it a free port",
                    host.with_port(port)
                );
            }
        }
        for cache in &self.caches {
            let Some(source) = self.source_region(cache) else { continue };
            let name = &cache.name;
            let mut sources = self.caches.iter().filter(|it| it.region == source).peekable();
            ensure!(
                sources.peek().is_some(),
                "{name} fills from {source:?}; name a region that exists"
            );
            ensure!(
                sources.all(|it| self.source_region(it).is_none()),
                "{name} fills from {source}, which fills from another; name a region that does not"
            );
        }
        let gateways = self.git_gateways.iter().map(|node| (&node.name, &node.region));
        let searchers = self.search_nodes().iter().map(|node| (&node.name, &node.region));
        for (name, region) in gateways.chain(searchers) {
            ensure!(
                !self.upstream_urls(region.as_deref()).is_empty(),
                "the region of {name} has no cache; name a region that exists",
            );
        }
        Ok(())
    }

    pub(crate) fn stores(&self) -> impl Iterator<Item = &store::Config> {
        std::iter::once(&self.store).chain(&self.second_store)
    }

    /// The data folders that are not left at their default.
    pub(crate) fn data_dirs_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let replicas = self.replicas.iter_mut().map(|node| &mut node.data_dir);
        let caches = self.caches.iter_mut().map(|node| &mut node.data_dir);
        let gateways = self.git_gateways.iter_mut().map(|node| &mut node.data_dir);
        let searchers = self.search_nodes.iter_mut().flatten().map(|node| &mut node.data_dir);
        replicas.chain(caches).chain(gateways).chain(searchers).flatten()
    }

    /// The other region that a cache fills from, if any.
    pub(crate) fn source_region<'a>(&'a self, cache: &'a CacheDescription) -> Option<&'a str> {
        let source = cache.fills_from.as_ref().unwrap_or(&self.caches.first()?.region);
        (*source != cache.region).then_some(source)
    }

    pub(crate) fn url(&self, host: &Host, port: u16) -> String {
        format!("{}://{}", if self.tls { "https" } else { "http" }, host.with_port(port))
    }

    pub(crate) fn replica_urls(&self) -> Vec<String> {
        self.replicas.iter().map(|replica| self.url(&replica.host, replica.port)).collect()
    }

    pub(crate) fn region_urls(&self, region: &str) -> Vec<String> {
        let caches = self.caches.iter().filter(|cache| cache.region == region);
        caches.map(|cache| self.url(&cache.host, cache.port)).collect()
    }

    /// The URLs of each region, in the order in which the regions first appear.
    pub(crate) fn regions(&self) -> Vec<Vec<String>> {
        let mut seen = HashSet::new();
        let first_of_each = self.caches.iter().filter(|cache| seen.insert(&cache.region));
        first_of_each.map(|cache| self.region_urls(&cache.region)).collect()
    }

    /// The value for `TRUNKLINE_URL`: the first region, or the replicas if there is no cache.
    pub fn client_url(&self) -> String {
        self.upstream_urls(None).join(",")
    }

    /// The nodes that a client in this region uses. `None` stands for the default region.
    pub(crate) fn upstream_urls(&self, region: Option<&str>) -> Vec<String> {
        let region = region.or(self.caches.first().map(|cache| &*cache.region));
        region.map_or_else(|| self.replica_urls(), |region| self.region_urls(region))
    }

    /// Like [`Self::upstream_urls`], followed by the other regions' caches as fallbacks.
    pub(crate) fn upstream_urls_with_fallbacks(&self, region: Option<&str>) -> Vec<String> {
        let own = self.upstream_urls(region);
        let others = self.regions().into_iter().filter(|urls| *urls != own).flatten();
        let fallbacks = others.map(|url| format!("{}{url}", trunkline_client::FALLBACK_PREFIX));
        own.iter().cloned().chain(fallbacks).collect()
    }

    pub(crate) fn search_nodes(&self) -> &[SearchNodeDescription] {
        self.search_nodes.as_deref().unwrap_or_default()
    }

    /// A line with the URL and the name of each node.
    pub(crate) fn node_names(&self) -> String {
        let replicas = self.replicas.iter().map(|it| (&it.name, &it.host, it.port));
        let caches = self.caches.iter().map(|it| (&it.name, &it.host, it.port));
        let gateways = self.git_gateways.iter().map(|it| (&it.name, &it.host, it.port));
        let searchers = self.search_nodes().iter().map(|it| (&it.name, &it.host, it.port));
        let nodes = replicas.chain(caches).chain(gateways).chain(searchers);
        nodes.map(|(name, host, port)| format!("{} {name}\n", self.url(host, port))).collect()
    }

    /// The URLs of the search nodes. If `region` has any, the others are marked as fallbacks.
    pub(crate) fn search_node_urls(&self, region: Option<&str>) -> Vec<String> {
        let caches = self.upstream_urls(region);
        let is_near =
            |node: &SearchNodeDescription| self.upstream_urls(node.region.as_deref()) == caches;
        let has_near = self.search_nodes().iter().any(is_near);
        let url = |node: &SearchNodeDescription| {
            let prefix =
                if has_near && !is_near(node) { trunkline_client::FALLBACK_PREFIX } else { "" };
            format!("{prefix}{}", self.url(&node.host, node.port))
        };
        self.search_nodes().iter().map(url).collect()
    }

    /// The URLs of the Git gateways, with those of `region` first.
    pub(crate) fn git_gateway_urls(&self, region: Option<&str>) -> Vec<String> {
        let mut gateways = Vec::from_iter(&self.git_gateways);
        let caches = self.upstream_urls(region);
        gateways.sort_by_key(|gateway| self.upstream_urls(gateway.region.as_deref()) != caches);
        gateways.iter().map(|gateway| self.url(&gateway.host, gateway.port)).collect()
    }
}
