use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use trunkline_bench::cluster::Trunkline;
use trunkline_bench::cores::command_on;
use trunkline_bench::prepared::{CopyOptions, Prepared, enter_namespaces};
use trunkline_bench::replay::Limits;

/// Runs a command beside a private copy of a prepared cluster, for experiments by hand
///
/// The command gets TRUNKLINE_URL, TRUNKLINE_TOKEN, TRUNKLINE_CA and TRUNKLINE_CACHE_DIR. The copy's
/// folder is $TRUNKLINE_BENCH_SCRATCH/cluster. Everything is deleted when the command ends.
#[derive(clap::Args)]
pub struct Args {
    /// A folder that `prepare` has made
    #[arg(long, value_name = "DIR")]
    prepared: PathBuf,
    /// The regional cache starts empty
    #[arg(long)]
    cold: bool,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
    #[command(flatten)]
    trunkline: Trunkline,
    #[command(flatten)]
    copy: CopyOptions,
    #[command(flatten)]
    limits: Limits,
}

impl Args {
    pub async fn run(mut self) -> Result<()> {
        let prepared = Prepared::open(&self.prepared)?;
        let Some(scratch) = enter_namespaces(&prepared, &mut self.limits).await? else {
            return Ok(());
        };
        let cluster = prepared.start_copy(&scratch, self.trunkline, &self.copy, !self.cold).await?;
        let mut command = command_on(self.limits.job_cores.as_ref(), &self.command[0]);
        let cache_dir = self.copy.machines_folder(&scratch).await?.join("node-cache");
        cluster.configure(command.args(&self.command[1..]), 0, &cache_dir);
        let status =
            command.status().await.with_context(|| format!("starting {:?}", self.command[0]))?;
        ensure!(status.success(), "{:?} ended with {status}", self.command[0]);
        Ok(())
    }
}
