//! A folder with a stopped cluster that has imported a lifelike repository. It is made once, and any
//! number of runs then start from it, at the same time and with any version of Trunkline.

mod private_copy;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::de::IgnoredAny;
use tokio::task::JoinHandle;

pub use self::private_copy::{CopyOptions, enter_namespaces};
use crate::check::{Measurements, Start};
use crate::cluster::{Cluster, LocalCluster, Trunkline, run_json};
use crate::generate::{Commits, History, Layout, Repository, create_repo};

/// It is written last, so a folder that has it is complete.
const DESCRIPTION: &str = "repository.json";
const MEASUREMENTS: &str = "measurements";
const CLUSTER: &str = "cluster";
/// About 1 GB of Git objects lies on the disk for the batch that is imported, and as much for the next.
const FILES_IN_BATCH: usize = 100_000;

/// A prepared folder.
pub struct Prepared {
    dir: PathBuf,
    /// What its cluster has imported.
    pub repository: Repository,
}

impl Prepared {
    /// Opens a folder that [`Prepared::create`] has finished.
    pub fn open(dir: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(dir.join(DESCRIPTION))?)?);
        let repository = read().with_context(|| {
            format!("{} is not prepared; run `trunkline-bench prepare`", dir.display())
        })?;
        Ok(Self { dir: dir.canonicalize()?, repository })
    }

    /// Generates and imports a repository in the new folder `dir`.
    pub async fn create(
        dir: &Path,
        repository: Repository,
        replicas: u16,
        trunkline: Trunkline,
        on_progress: impl Fn(String),
    ) -> Result<()> {
        ensure!(
            !dir.exists(),
            "{} exists already; remove it or choose another folder",
            dir.display()
        );
        fs::create_dir_all(dir).with_context(|| format!("creating {}", dir.display()))?;
        let layout = repository.layout()?;
        let measuring = tokio::task::spawn_blocking({
            let file = dir.join(MEASUREMENTS);
            move || Measurements::of(&History::new(&repository.layout()?))?.write(&file)
        });
        let local = LocalCluster::new(dir.join(CLUSTER), trunkline);
        let imported = tokio::select! {
            imported = import(&local, replicas, &layout, dir, on_progress) => imported,
            _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
        };
        let stopped = local.down().await;
        imported.and(stopped).and(measuring.await?)?;
        Ok(fs::write(dir.join(DESCRIPTION), serde_json::to_vec(&repository)?)?)
    }

    /// The folder of the stopped cluster. Nothing may write to it.
    fn cluster_dir(&self) -> PathBuf {
        self.dir.join(CLUSTER)
    }

    /// The model of what the cluster holds.
    pub fn start(&self) -> Result<Start> {
        let measurements = Measurements::read(&self.dir.join(MEASUREMENTS))?;
        Start::from_history(&History::new(&self.repository.layout()?), Some(measurements))
    }
}

async fn import(
    local: &LocalCluster,
    replica_count: u16,
    layout: &Layout,
    dir: &Path,
    on_progress: impl Fn(String),
) -> Result<()> {
    // One cache serves 33 CI machines, which is more than one host can play.
    let flags = [
        &format!("--replicas={replica_count}"),
        "--caches=1",
        "--git-gateways=0",
        "--tls",
        "--port=0",
    ];
    let cluster = local.up_with(flags.map(Into::into).into()).await?;
    // A running cache would prefetch what is imported, and keep it on the disk.
    local.remove_caches(&cluster).await?;
    let mut address = cluster.address;
    address.nodes.retain(|node| node.role == "replica");
    address.regions = vec![address.nodes.iter().map(|node| node.url.clone()).collect()];
    import_history(&Cluster::new(address, cluster.trunkline)?, layout, dir, on_progress).await
}

/// Imports a generated history into an empty cluster, through a few gigabytes of scratch space in `dir`.
/// It returns when the cluster's nodes have stored and derived everything.
pub async fn import_history(
    replicas: &Cluster,
    layout: &Layout,
    dir: &Path,
    on_progress: impl Fn(String),
) -> Result<()> {
    let (scratch, history) = (tempfile::tempdir_in(dir)?, History::new(layout));
    let repo = scratch.path().join("repo.git");
    create_repo(&repo)?;
    let mut importing: Option<JoinHandle<Result<()>>> = None;
    for commits in history.runs(FILES_IN_BATCH) {
        on_progress(format!("importing up to commit {} of {}", commits.end, history.commits()));
        // The last batch is still being imported while this one's blobs are written.
        let blobs = tempfile::tempdir_in(&scratch)?;
        let batch = tokio::task::block_in_place(|| {
            Commits::with_temporary_blobs(&history, commits, &blobs.path().join("blobs.git"))
        })?;
        if let Some(importing) = importing.take() {
            importing.await??;
        }
        tokio::task::block_in_place(|| batch.append_to(&repo))?;
        let mut import = replicas.command(0, &scratch.path().join("importer"));
        import.args(["import", "git", "--find-copies=changed"]).arg(&repo);
        importing = Some(tokio::spawn(async move {
            let imported = run_json::<IgnoredAny>(import).await;
            drop(blobs);
            imported.map(drop)
        }));
    }
    importing.context("the repository has no commits")?.await??;
    let (head, commits) = (replicas.head().await?, history.commits() as u64);
    ensure!(head == commits, "importing {commits} commits gave the head {head}");
    on_progress("waiting for the blob store".into());
    replicas.drain(Duration::from_secs(3_600)).await?;
    // Listing the head waits until its trees are derived, which no run should have to pay for.
    for node in &replicas.address.nodes {
        replicas.node(&node.url)?.get(&format!("/v1/tree/{head}/")).await?.json::<IgnoredAny>()?;
    }
    Ok(())
}
