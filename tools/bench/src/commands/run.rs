use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::OptionFuture;
use trunkline_bench::check::Start;
use trunkline_bench::cluster::{Cluster, LocalCluster, LocalOptions, Trunkline};
use trunkline_bench::cores::Cores;
use trunkline_bench::drafts::{ReviewLoad, Reviews};
use trunkline_bench::generate::Manifest;
use trunkline_bench::prepared::{CopyOptions, Prepared, enter_namespaces};
use trunkline_bench::replay::{Limits, warm_regions};
use trunkline_bench::report::{Import, Report};
use trunkline_bench::search::SearchingAgents;

use super::generate::WorkloadFlags;
use super::replay::replay_and_check;
use super::{ReportFlags, progress};

/// What a CI machine of the real size gives to checkouts, reading and clean-up.
const MACHINE_MEMORY_GIB: u64 = 16;

/// Runs a workload on a fresh cluster on this machine: up, generate, import, replay, check, down
#[derive(clap::Args)]
pub struct Args {
    /// Keep the workload, and the stopped cluster with its logs
    #[arg(long)]
    keep: bool,
    /// Run a real-size workload on a private copy of this folder, which `prepare` has made. It needs root
    #[arg(long, value_name = "DIR", conflicts_with_all = ["keep", "LocalOptions", "ReviewLoad"])]
    prepared: Option<PathBuf>,
    /// Build the search index first, and have this many agents search without pause during the workload
    #[arg(long, value_name = "COUNT", requires = "prepared")]
    searching_agents: Option<u16>,
    #[command(flatten)]
    trunkline: Trunkline,
    #[command(flatten)]
    workload: WorkloadFlags,
    #[command(flatten)]
    cluster: LocalOptions,
    #[command(flatten)]
    copy: CopyOptions,
    #[command(flatten)]
    limits: Limits,
    #[command(flatten)]
    reviews: ReviewLoad,
    #[command(flatten)]
    report: ReportFlags,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        if let Some(dir) = &self.prepared {
            let prepared = Prepared::open(dir)?;
            return self.run_prepared(prepared).await;
        }
        let name = self.workload.name;
        ensure!(
            !name.is_real_size(),
            "{name} needs --prepared; see `trunkline-bench prepare --help`"
        );
        let mut scratch = self.limits.scratch()?;
        scratch.disable_cleanup(self.keep);
        let dir = scratch.path();
        if self.keep {
            eprintln!("working in {}", dir.display());
        }
        let manifest = self.workload.generate(dir, true)?;
        let local = LocalCluster::new(dir.join("cluster"), self.trunkline.clone());
        let report = self.measure(&local, dir, &manifest).await;
        progress("stopping");
        let stopped = local.down().await;
        let report = report?;
        stopped?;
        self.publish(report)
    }

    async fn run_prepared(mut self, prepared: Prepared) -> Result<()> {
        self.workload.use_repository(prepared.repository)?;
        let job_cores = self.workload.workload()?.job_cores();
        if job_cores.is_some() && !self.copy.machines_in_memory {
            self.limits.machine_memory_gib.get_or_insert(MACHINE_MEMORY_GIB);
        }
        if let (None, Some(count)) = (&self.limits.job_cores, job_cores) {
            self.limits.job_cores = Some(Cores::own()?.last(count).with_context(|| {
                format!("the CI machines need {count} cores, and the servers more; lower --machines, or give --job-cores")
            })?);
        }
        let Some(scratch) = enter_namespaces(&prepared, &mut self.limits).await? else {
            return Ok(());
        };
        self.limits.work_dir = Some(self.copy.machines_folder(&scratch).await?);
        let manifest = self.workload.generate(&scratch, false)?;
        progress("starting the cluster, and filling its regional cache");
        let cluster = prepared.start_copy(
            &scratch,
            self.trunkline.clone(),
            &self.copy,
            manifest.regions_warm,
        );
        let (cluster, start) = (Arc::new(cluster.await?), prepared.start()?);
        let (trace, limits) = (scratch.join("trace.jsonl"), self.limits.clone());
        let start_agents = |count| SearchingAgents::start(&cluster, count, &scratch);
        let agents =
            OptionFuture::from(self.searching_agents.map(start_agents)).await.transpose()?;
        let report =
            replay_and_check(cluster, start, &trace, manifest.warm_up_ms, limits, || ()).await?;
        if let Some(agents) = agents {
            progress(&agents.stop().await?);
        }
        self.publish(report)
    }

    fn publish(self, report: Report) -> Result<()> {
        let failed = report.failed;
        self.report.publish(report)?;
        ensure!(failed == 0, "{failed} lands and jobs failed");
        Ok(())
    }

    async fn measure(
        &self,
        local: &LocalCluster,
        dir: &Path,
        manifest: &Manifest,
    ) -> Result<Report> {
        let (repo, trace) = (dir.join("repo.git"), dir.join("trace.jsonl"));
        // The replay deals with an interrupt itself, since it has jobs to clean up.
        let (cluster, import) = tokio::select! {
            prepared = self.prepare(local, &repo, manifest) => prepared?,
            _ = tokio::signal::ctrl_c() => return Err(anyhow!("interrupted")),
        };
        if self.reviews.policies {
            Reviews::open(cluster.clone()).await?.land_policies().await?;
        }
        let (is_over, ended) = tokio::sync::oneshot::channel::<()>();
        let saver = match self.reviews.drafts_per_s {
            0 => None,
            per_s => {
                let (reviews, dir) = (Reviews::open(cluster.clone()).await?, dir.join("drafts"));
                Some(tokio::spawn(async move { reviews.save_until(per_s, &dir, ended).await }))
            }
        };
        let (warm_up_ms, limits) = (manifest.warm_up_ms, self.limits.clone());
        let start = Start::from_git(&repo)?;
        let report =
            replay_and_check(cluster, start, &trace, warm_up_ms, limits, || drop(is_over)).await;
        let drafts = OptionFuture::from(saver).await.transpose()?.transpose();
        let mut report = report?;
        report.drafts = drafts?;
        report.failed += report.drafts.map_or(0, |drafts| drafts.failed);
        report.import = Some(import);
        Ok(report)
    }

    async fn prepare(
        &self,
        local: &LocalCluster,
        repo: &Path,
        manifest: &Manifest,
    ) -> Result<(Arc<Cluster>, Import)> {
        progress("starting the cluster");
        let cluster = Arc::new(local.up(&self.cluster).await?);
        progress("importing");
        let import = local.import(&cluster, repo).await?;
        if !manifest.regions_warm {
            return Ok((Arc::new(local.empty_caches(&cluster, &self.cluster).await?), import));
        }
        progress("filling the regional caches");
        warm_regions(&cluster, &Vec::from_iter(0..cluster.regions()), &self.limits).await?;
        Ok((cluster, import))
    }
}
