//! A cluster on this machine, for the length of one run.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde::de::IgnoredAny;

use super::{Address, Cluster, Trunkline, command, run_json};
use crate::report::Import;

/// The shape of a cluster on this machine.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct LocalOptions {
    /// Replicas
    #[arg(long, default_value_t = 3)]
    pub replicas: u16,
    /// Regional caches in each region
    #[arg(long, default_value_t = 2)]
    pub caches: u16,
    /// Regions, with no delay between them
    #[arg(long, default_value_t = 1)]
    pub regions: u16,
    /// Use plain HTTP instead of TLS
    #[arg(long)]
    pub no_tls: bool,
    /// A TOML file with a `[store.s3]` table [default: a local folder]
    #[arg(long, value_name = "FILE")]
    pub store: Option<PathBuf>,
}

/// The folder of a cluster that `trunkline up` runs.
pub struct LocalCluster {
    dir: PathBuf,
    trunkline: Trunkline,
}

impl LocalCluster {
    /// Starts nothing yet.
    pub fn new(dir: PathBuf, trunkline: Trunkline) -> Self {
        Self { dir, trunkline }
    }

    /// Starts the nodes. Call [`LocalCluster::down`] afterwards, even if this fails.
    pub async fn up(&self, options: &LocalOptions) -> Result<Cluster> {
        let &LocalOptions { replicas, caches, regions, no_tls, ref store } = options;
        let counts =
            [("port", 0), ("replicas", replicas), ("caches", caches), ("regions", regions)];
        let mut flags =
            Vec::from_iter(counts.map(|(flag, value)| OsString::from(format!("--{flag}={value}"))));
        flags.extend((!no_tls).then(|| "--tls".into()));
        flags.extend(store.iter().flat_map(|store| ["--store".into(), store.into()]));
        self.up_with(flags).await
    }

    /// Like [`LocalCluster::up`], with the flags of `trunkline up`. An existing cluster needs none.
    pub async fn up_with(&self, flags: Vec<OsString>) -> Result<Cluster> {
        let mut up = self.trunkline.command();
        up.args(["up", "--detach", "--dir"]).arg(&self.dir).args(flags);
        run_json::<IgnoredAny>(up).await?;
        Cluster::new(Address::read(&self.dir.join("cluster.json"))?, self.trunkline.clone())
    }

    /// Starts the regional caches again with nothing, since they fetch ahead during an import.
    pub async fn empty_caches(&self, cluster: &Cluster, options: &LocalOptions) -> Result<Cluster> {
        self.remove_caches(cluster).await?;
        self.up(options).await
    }

    /// Kills the regional caches, and deletes their data.
    pub async fn remove_caches(&self, cluster: &Cluster) -> Result<()> {
        for cache in cluster.address.nodes.iter().filter(|node| node.role == "cache") {
            let pid = cache.pid.context("cluster.json gives no process id")?;
            kill_process(Pid::from_raw(pid as i32).context("a process id is 0")?, Signal::KILL)?;
            while peak_resident_bytes(pid).is_some() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            tokio::fs::remove_dir_all(&cache.data_dir).await?;
        }
        Ok(())
    }

    /// Stops the nodes.
    pub async fn down(&self) -> Result<()> {
        let mut down = self.trunkline.command();
        down.args(["down", "--dir"]).arg(&self.dir);
        run_json::<IgnoredAny>(down).await.map(drop)
    }

    /// Imports a repository, and waits until the blob store has all of it.
    pub async fn import(&self, cluster: &Cluster, repo: &Path) -> Result<Import> {
        let started = Instant::now();
        let mut import = cluster.command(0, &self.dir.join("importer"));
        import.args(["import", "git"]).arg(repo);
        let (name, child) = command::spawn(import).await?;
        let (importer, mut importer_peak_bytes) = (child.id().unwrap_or(0), 0);
        let mut ended = std::pin::pin!(child.wait_with_output());
        let output = loop {
            importer_peak_bytes = peak_resident_bytes(importer).unwrap_or(importer_peak_bytes);
            if let Ok(output) = tokio::time::timeout(Duration::from_millis(50), &mut ended).await {
                break output?;
            }
        };
        command::finish::<IgnoredAny>(&name, output)?;
        let seconds = started.elapsed().as_secs_f64();
        cluster.drain(Duration::from_secs(3_600)).await?;
        let pids = cluster.address.nodes.iter().filter_map(|node| node.pid);
        Ok(Import {
            seconds,
            seconds_until_stored: started.elapsed().as_secs_f64(),
            importer_peak_bytes,
            server_peak_bytes: pids.filter_map(peak_resident_bytes).max().unwrap_or(0),
        })
    }
}

/// The most memory that a process on this machine has held.
pub fn peak_resident_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
