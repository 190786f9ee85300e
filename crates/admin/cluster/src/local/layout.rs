//! The nodes and ports of a new local cluster.

use std::path::Path;

use trunkline_store as store;

use super::ports;
use crate::description::{
    CacheDescription, ClusterDescription, DEFAULT_PORT, GitGatewayDescription, Host,
    ReplicaDescription, SearchNodeDescription,
};
use crate::error::{ClusterError, Result};
use crate::folder::RestoredHistory;
use crate::store_file::{is_same_store, local_store};

/// What a local cluster should look like. A value that is left out takes its default in a new
/// cluster, and matches any existing cluster.
#[derive(Debug, Clone, Default)]
pub struct LocalLayout {
    /// The number of replicas. The default is 3.
    pub replicas: Option<u16>,
    /// The number of caches in each region. The default is 2.
    pub caches: Option<u16>,
    /// The number of regions. The default is 1.
    pub regions: Option<u16>,
    /// The number of Git gateways. The default is 1.
    pub git_gateways: Option<u16>,
    /// The number of search nodes. The default is 1.
    pub search_nodes: Option<u16>,
    /// The first port, or 0 to pick free ports. The default is 7400.
    pub port: Option<u16>,
    /// Whether the nodes use TLS.
    pub tls: bool,
    /// Whether each cache fetches its share of the whole head when it starts.
    pub warm: bool,
    /// The blob store. The default is a folder inside the cluster folder.
    pub store: Option<store::Config>,
    /// Who may sign in. By default, nobody may.
    pub sign_in: Option<trunkline_sign_in::SignInConfig>,
}

impl LocalLayout {
    /// A new cluster with this layout, on ports that are free now.
    pub(super) fn describe(&self, dir: &Path) -> Result<ClusterDescription> {
        let (replica_count, region_size) = (self.replicas.unwrap_or(3), self.caches.unwrap_or(2));
        let cache_count = region_size * self.regions.unwrap_or(1);
        let gateway_count = self.git_gateways.unwrap_or(1);
        let port_count = 2 * replica_count + cache_count + gateway_count;
        let first = match self.port.unwrap_or(DEFAULT_PORT) {
            0 => ports::pick(port_count)?,
            first if first.checked_add(port_count - 1).is_some() => first,
            first => Err(ClusterError::InvalidRequest(format!(
                "there are no {port_count} ports from {first}"
            )))?,
        };
        (0..port_count).try_for_each(|index| ports::ensure_free(first + index))?;
        let replica = |index| ReplicaDescription {
            preferred_leader: false,
            name: format!("replica-{}", index + 1),
            host: Host::loopback(),
            port: first + index,
            peer_port: first + replica_count + cache_count + index,
            data_dir: None,
        };
        let cache = |index| {
            let name = format!("cache-{}", index + 1);
            let region = format!("region-{}", index / region_size + 1);
            let port = first + replica_count + index;
            CacheDescription {
                warm: self.warm,
                ..CacheDescription::new(name, region, Host::loopback(), port)
            }
        };
        let gateway = |index| {
            let port = first + 2 * replica_count + cache_count + index;
            GitGatewayDescription::new(format!("git-{}", index + 1), Host::loopback(), port)
        };
        Ok(ClusterDescription {
            tls: self.tls,
            second_store: None,
            store: self
                .store
                .clone()
                .or(RestoredHistory::in_folder(dir).store()?)
                .unwrap_or_else(local_store),
            replicas: (0..replica_count).map(replica).collect(),
            caches: (0..cache_count).map(cache).collect(),
            git_gateways: (0..gateway_count).map(gateway).collect(),
            search_nodes: Some(self.search_nodes_after(first + (port_count - 1))?),
            sign_in: self.sign_in.clone().unwrap_or_default(),
            limits: Default::default(),
            admission: Default::default(),
        })
    }

    /// Only other nodes connect to a search node, so a port that is taken is no reason to fail.
    pub(super) fn search_nodes_after(&self, last_port: u16) -> Result<Vec<SearchNodeDescription>> {
        let count = self.search_nodes.unwrap_or(1);
        let first_port = ports::pick_after(last_port, count)?;
        let node = |index| {
            let name = format!("search-{}", index + 1);
            SearchNodeDescription::new(name, Host::loopback(), first_port + index)
        };
        Ok((0..count).map(node).collect())
    }

    /// Fails if a value that was given differs from the existing cluster.
    pub(super) fn check_against(&self, dir: &Path, cluster: &ClusterDescription) -> Result {
        let mut sign_in = cluster.sign_in.clone();
        sign_in.client_secret_file = sign_in.client_secret_file.map(|file| dir.join(file));
        let differs = |given: Option<u16>, actual| given.is_some_and(|n| usize::from(n) != actual);
        let regions = cluster.regions();
        let search_count = cluster.search_nodes.as_ref().map(Vec::len);
        let checks = [
            ("replicas", differs(self.replicas, cluster.replicas.len())),
            ("caches", differs(self.caches, regions.first().map_or(0, Vec::len))),
            ("regions", !regions.is_empty() && differs(self.regions, regions.len())),
            ("git-gateways", differs(self.git_gateways, cluster.git_gateways.len())),
            ("search-nodes", search_count.is_some_and(|count| differs(self.search_nodes, count))),
            ("port", self.port.is_some_and(|port| port != 0 && port != cluster.replicas[0].port)),
            ("tls", self.tls && !cluster.tls),
            ("warm", self.warm && cluster.caches.iter().any(|cache| !cache.warm)),
            ("sign-in", self.sign_in.as_ref().is_some_and(|given| *given != sign_in)),
            (
                "store",
                self.store.as_ref().is_some_and(|it| !is_same_store(dir, it, &cluster.store)),
            ),
        ];
        match checks.iter().find(|(_, differs)| *differs) {
            Some((setting, _)) => Err(ClusterError::LayoutDiffers(setting)),
            None => Ok(()),
        }
    }
}
