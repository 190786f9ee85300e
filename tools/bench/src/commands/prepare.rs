use std::path::PathBuf;

use anyhow::Result;
use trunkline_bench::cluster::Trunkline;
use trunkline_bench::control_group::ControlGroup;
use trunkline_bench::generate::Repository;
use trunkline_bench::prepared::Prepared;

use super::{new_seed, progress};

/// Generates and imports the repository of the real-size workloads once, for `run --prepared`. It needs root
#[derive(clap::Args)]
pub struct Args {
    /// A new folder. 3 million files need about 26 GB
    dir: PathBuf,
    /// Files in the repository
    #[arg(long, default_value_t = 3_000_000)]
    files: usize,
    /// Replicas. Each takes 3 GB for 3 million files
    #[arg(long, default_value_t = 3)]
    replicas: u16,
    /// Decides all of the data [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    trunkline: Trunkline,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let repository = Repository { files: self.files, seed: self.seed.unwrap_or_else(new_seed) };
        progress(format!("preparing {} files from seed {}", repository.files, repository.seed));
        // The blob store's inodes would stay in the kernel, and slow the jobs of every later run.
        let top = ControlGroup::top()?;
        let group = top.child(&format!("trunkline-bench-{}", std::process::id()))?;
        group.enter()?;
        let created =
            Prepared::create(&self.dir, repository, self.replicas, self.trunkline, progress).await;
        top.enter()?;
        created.and(group.drop_caches()).and(group.remove())?;
        progress("prepared");
        Ok(())
    }
}
