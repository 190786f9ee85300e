use anyhow::Result;
use trunkline_bench::generate::Repository;
use trunkline_bench::prepared::import_history;

use super::{ClusterFlags, progress};

/// Generates the repository of the real-size workloads, and imports it into a running, empty cluster
#[derive(clap::Args)]
pub struct Args {
    /// Files in the repository
    #[arg(long, default_value_t = 3_000_000)]
    files: usize,
    /// Decides all of the data
    #[arg(long)]
    seed: u64,
    #[command(flatten)]
    cluster: ClusterFlags,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let layout = Repository { files: self.files, seed: self.seed }.layout()?;
        let cluster = self.cluster.cluster()?;
        import_history(&cluster, &layout, &std::env::temp_dir(), progress).await?;
        println!("{}", serde_json::json!({ "head": cluster.head().await? }));
        Ok(())
    }
}
