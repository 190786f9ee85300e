use std::time::Duration;

use anyhow::{Result, ensure};
use trunkline_bench::drafts::{ReviewLoad, Reviews};

use super::ClusterFlags;

/// Lands policies and saves drafts on a running cluster, to load it while another command replays
#[derive(clap::Args)]
pub struct Args {
    /// For how long to save drafts
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[command(flatten)]
    load: ReviewLoad,
    #[command(flatten)]
    cluster: ClusterFlags,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let reviews = Reviews::open(self.cluster.cluster()?).await?;
        if self.load.policies {
            reviews.land_policies().await?;
        }
        if self.load.drafts_per_s > 0 {
            let (scratch, end) =
                (tempfile::tempdir()?, tokio::time::sleep(Duration::from_secs(self.seconds)));
            let timings = reviews.save_until(self.load.drafts_per_s, scratch.path(), end).await?;
            println!("{timings}");
            ensure!(timings.failed == 0, "{} saves and jobs failed", timings.failed);
        }
        Ok(())
    }
}
