//! The flags of `up` that say what a new cluster is like.

use std::path::{Path, PathBuf};

use clap::value_parser;
use trunkline_store as store;

use super::ports;
use crate::error::{CommandError, Result};
use crate::plan::{
    Cache, DEFAULT_PORT, Description, Host, Replica, Restored, local_store, read_store,
};

#[derive(clap::Args)]
pub struct Shape {
    /// How many replicas [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=9))]
    replicas: Option<u16>,
    /// How many caches each region has [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(0..=64))]
    caches: Option<u16>,
    /// How many regions [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=16))]
    regions: Option<u16>,
    /// The first port. Each cache takes one and each replica two; 0 picks free ones [default: 7400]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    /// Use TLS, with a certificate authority of the cluster's own
    #[arg(long)]
    tls: bool,
    /// Have each cache fetch its share of the whole head when it starts
    #[arg(long)]
    warm: bool,
    /// A TOML file with a `[store.s3]` table, as in deploy/cluster.toml [default: D/blobs]
    #[arg(long, value_name = "FILE")]
    store: Option<PathBuf>,
}

impl Shape {
    /// A new cluster of this shape, on ports that are free now.
    pub fn describe(&self, dir: &Path) -> Result<Description> {
        let (replica_count, region_size) = (self.replicas.unwrap_or(3), self.caches.unwrap_or(2));
        let cache_count = region_size * self.regions.unwrap_or(1);
        let port_count = 2 * replica_count + cache_count;
        let first = match self.port.unwrap_or(DEFAULT_PORT) {
            0 => ports::pick(port_count)?,
            first if first.checked_add(port_count - 1).is_some() => first,
            first => {
                Err(CommandError::usage(format!("there are no {port_count} ports from {first}")))?
            }
        };
        (0..port_count).try_for_each(|index| ports::ensure_free(first + index))?;
        let replica = |index| Replica {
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
            Cache { warm: self.warm, ..Cache::new(name, region, Host::loopback(), port) }
        };
        Ok(Description {
            tls: self.tls,
            store: self
                .read_store()?
                .or(Restored::in_folder(dir).store()?)
                .unwrap_or_else(local_store),
            replicas: (0..replica_count).map(replica).collect(),
            caches: (0..cache_count).map(cache).collect(),
            limits: Default::default(),
        })
    }

    /// Fails if a flag that was given asks for something that the cluster is not.
    pub fn check_against(&self, cluster: &Description) -> Result {
        let differs = |given: Option<u16>, actual| given.is_some_and(|n| usize::from(n) != actual);
        let regions = cluster.regions();
        let checks = [
            ("--replicas", differs(self.replicas, cluster.replicas.len())),
            ("--caches", differs(self.caches, regions.first().map_or(0, Vec::len))),
            ("--regions", !regions.is_empty() && differs(self.regions, regions.len())),
            ("--port", self.port.is_some_and(|port| port != 0 && port != cluster.replicas[0].port)),
            ("--tls", self.tls && !cluster.tls),
            ("--warm", self.warm && cluster.caches.iter().any(|cache| !cache.warm)),
            ("--store", self.read_store()?.is_some_and(|store| store != cluster.store)),
        ];
        let Some((flag, _)) = checks.iter().find(|(_, differs)| *differs) else { return Ok(()) };
        Err(CommandError::usage(format!("the cluster in this folder was made with another {flag}"))
            .hint("leave the flag out to start it as it is, or pass `--dir` for a new cluster"))
    }

    fn read_store(&self) -> Result<Option<store::Config>> {
        Ok(self.store.as_deref().map(read_store).transpose()?)
    }
}
