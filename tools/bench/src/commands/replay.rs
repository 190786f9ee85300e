use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use trunkline_bench::check::Start;
use trunkline_bench::cluster::Cluster;
use trunkline_bench::generate::Manifest;
use trunkline_bench::replay::{Limits, Plan, replay};
use trunkline_bench::report::Report;
use trunkline_bench::trace::Trace;

use super::{ClusterFlags, ReportFlags, progress};

/// Plays a whole trace from this machine against a running cluster, and checks every answer
#[derive(clap::Args)]
pub struct Args {
    /// The Git repository that the cluster has imported
    #[arg(long, value_name = "GITDIR")]
    repo: PathBuf,
    /// The trace
    #[arg(long, value_name = "FILE")]
    trace: PathBuf,
    /// Events before this time finish first, and are not scored
    #[arg(long, default_value_t = 0)]
    warm_up_ms: u64,
    #[command(flatten)]
    cluster: ClusterFlags,
    #[command(flatten)]
    limits: Limits,
    #[command(flatten)]
    report: ReportFlags,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.cluster()?;
        let start = super::start_of(Some(&self.repo), Manifest::beside(&self.trace)?.as_ref())?;
        let report =
            replay_and_check(cluster, start, &self.trace, self.warm_up_ms, self.limits, || ());
        self.report.publish(report.await?)
    }
}

pub async fn replay_and_check(
    cluster: Arc<Cluster>,
    start: Start,
    trace_file: &Path,
    warm_up_ms: u64,
    limits: Limits,
    when_replayed: impl FnOnce(),
) -> Result<Report> {
    let (trace, manifest) = (Arc::new(Trace::read(trace_file)?), Manifest::beside(trace_file)?);
    let plan = Plan::whole(start.head(), warm_up_ms, limits.or_from(manifest.as_ref()));
    progress(format!("replaying for {} s", trace.end_ms().div_ceil(1_000)));
    let record = replay(cluster, Arc::clone(&trace), plan).await?;
    when_replayed();
    progress("checking");
    Report::new(&trace, &[record], &[], start, manifest)
}
