use std::num::NonZeroUsize;

use anyhow::Result;
use trunkline_bench::queue::{fill_backlog, time_other_lands};

use super::{ClusterFlags, new_seed, progress};

/// Fills a running cluster's merge queue, and then times other lands. It needs an administrator's token
#[derive(clap::Args)]
pub struct Args {
    /// Entries to add first. Give 0 to only time lands
    #[arg(long, default_value_t = 50_000)]
    entries: usize,
    /// Folders over which to spread the entries
    #[arg(long, default_value = "1000")]
    folders: NonZeroUsize,
    /// For how long to land 80 other changes per second
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    #[command(flatten)]
    cluster: ClusterFlags,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let (cluster, seed) = (self.cluster.cluster()?, new_seed());
        if self.entries > 0 {
            progress("Filling the queue");
            fill_backlog(&cluster, self.entries, self.folders.get(), seed).await?;
            progress("Landing");
        }
        println!("queue.other_lands {}", time_other_lands(&cluster, self.seconds, seed).await);
        Ok(())
    }
}
