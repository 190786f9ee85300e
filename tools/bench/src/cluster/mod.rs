//! The cluster under test, reached as any user would: by HTTP and by the `trunkline` command.

mod command;
mod http;
mod local;
mod metrics;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

pub(crate) use self::command::spawn;
pub use self::command::{Exited, Trunkline, run_json, run_json_with_cpu};
pub use self::http::{Backoff, Line, Pool, Reply, escape};
pub use self::local::{LocalCluster, LocalOptions, peak_resident_bytes};
pub use self::metrics::{Tally, names, total};

const WARM_TIMEOUT: Duration = Duration::from_secs(1_800);

/// Where a cluster is. `trunkline up` writes this as `cluster.json`.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Address {
    /// The URLs to use if there are no regions, separated by commas.
    pub url: String,
    /// A token that may read and land.
    pub token: String,
    /// The certificate to trust.
    #[serde(default)]
    pub ca: Option<PathBuf>,
    /// The URLs of each region's caches. The replicas are in the first.
    #[serde(default)]
    pub regions: Vec<Vec<String>>,
    /// The nodes whose metrics to read.
    #[serde(default)]
    pub nodes: Vec<Node>,
    /// The search nodes.
    #[serde(default)]
    pub search_nodes: Vec<Node>,
}

/// One server process.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Node {
    /// Its URL.
    pub url: String,
    /// Its process id, which means something only on its own machine.
    pub pid: Option<u32>,
    /// `replica` or `cache`.
    pub role: String,
    /// Where its state is, on its own machine.
    pub data_dir: PathBuf,
}

impl Address {
    /// Reads a `cluster.json`.
    pub fn read(path: &Path) -> Result<Self> {
        let json = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        serde_json::from_slice(&json).with_context(|| format!("parsing {}", path.display()))
    }
}

/// A cluster, and the means to talk to it.
pub struct Cluster {
    /// Where it is. It has at least one region.
    pub address: Address,
    /// The command line client.
    pub trunkline: Trunkline,
    endpoints: Vec<http::Endpoints>,
    tls: Option<tokio_rustls::TlsConnector>,
}

impl Cluster {
    /// Resolves the cluster's names, but does not connect.
    pub fn new(mut address: Address, trunkline: Trunkline) -> Result<Self> {
        address.regions.retain(|urls| !urls.is_empty());
        if address.regions.is_empty() {
            ensure!(!address.url.is_empty(), "no cluster: set TRUNKLINE_URL, or give --cluster");
            address.regions.push(address.url.split(',').map(str::to_owned).collect());
        }
        let tls = address.ca.as_deref().map(http::connector).transpose()?;
        let resolve = |urls: &Vec<String>| http::Endpoints::new(urls, &address.token, tls.as_ref());
        let endpoints = address.regions.iter().map(resolve).collect::<Result<_>>()?;
        Ok(Self { address, trunkline, endpoints, tls })
    }

    /// How many regions there are.
    pub fn regions(&self) -> usize {
        self.endpoints.len()
    }

    /// Up to `lines` connections to a region, starting at the node that `spread` selects.
    pub fn pool(&self, region: usize, spread: usize, lines: usize) -> Pool {
        Pool::new(self.endpoints[region].clone(), spread, lines)
    }

    /// A connection to one node.
    pub fn node(&self, url: &str) -> Result<Pool> {
        let endpoints = http::Endpoints::new(&[url.into()], &self.address.token, self.tls.as_ref());
        Ok(Pool::new(endpoints?, 0, 1))
    }

    /// The newest number, confirmed by the quorum.
    pub async fn head(&self) -> Result<u64> {
        #[derive(Deserialize)]
        struct Head {
            seq: u64,
        }
        let reply = self.pool(0, 0, 1).get("/v1/head?fresh=true").await?;
        Ok(reply.json::<Head>().context("asking for the head")?.seq)
    }

    /// `trunkline` with the settings of a machine in `region` whose node cache is in `cache_dir`.
    pub fn command(&self, region: usize, cache_dir: &Path) -> tokio::process::Command {
        let mut command = self.trunkline.command();
        self.configure(&mut command, region, cache_dir);
        command
    }

    /// Gives any command those settings, and the path of `trunkline` as `TRUNKLINE_BIN`.
    pub fn configure(
        &self,
        command: &mut tokio::process::Command,
        region: usize,
        cache_dir: &Path,
    ) {
        command.env("TRUNKLINE_BIN", self.trunkline.program());
        command.env("TRUNKLINE_URL", self.address.regions[region].join(","));
        command.env("TRUNKLINE_TOKEN", &self.address.token).env("TRUNKLINE_CACHE_DIR", cache_dir);
        command.envs(self.address.ca.iter().map(|ca| ("TRUNKLINE_CA", ca)));
    }

    /// Waits until every regional cache, which must have the setting `warm`, holds its share of the head.
    pub async fn wait_until_warm(&self) -> Result<()> {
        let warmed = async {
            for url in self.address.regions.iter().flatten() {
                let cache = self.node(url)?;
                while !metrics::is_warm(&cache.get("/metrics").await?.text()) {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            }
            Ok(())
        };
        tokio::time::timeout(WARM_TIMEOUT, warmed)
            .await
            .context("a regional cache did not get warm")?
    }

    /// The most objects that any node has yet to write to the blob store. `None` if no node answers.
    pub async fn backlog(&self) -> Option<f64> {
        let ask = async |node: &Node| {
            let reply = self.node(&node.url).ok()?.line().await.attempt("/metrics", None).await;
            Some(metrics::backlog(&reply.ok()?.text()))
        };
        let answers = futures::future::join_all(self.address.nodes.iter().map(ask)).await;
        answers.into_iter().flatten().reduce(f64::max)
    }

    /// Waits until no node has contents left to write to the blob store.
    pub async fn drain(&self, timeout: Duration) -> Result<()> {
        let drained = async {
            for node in &self.address.nodes {
                let node = self.node(&node.url)?;
                while metrics::backlog(&node.get("/metrics").await?.text()) > 0.0 {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            }
            Ok(())
        };
        tokio::time::timeout(timeout, drained)
            .await
            .context("write-behind did not drain in time")?
    }
}
