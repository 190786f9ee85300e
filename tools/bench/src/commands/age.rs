use anyhow::Result;
use trunkline_bench::age::LongHistory;

use super::{ClusterFlags, progress};

/// Gives a new cluster a long history of small edits. Run it again to make the history longer
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    history: LongHistory,
    #[command(flatten)]
    cluster: ClusterFlags,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.cluster()?;
        progress(format_args!("landing up to {}", self.history.head));
        self.history.land(&cluster.address).await?;
        progress(format_args!("the head is {}", cluster.head().await?));
        Ok(())
    }
}
