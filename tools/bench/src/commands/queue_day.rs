use anyhow::{Result, ensure};
use trunkline_bench::queue::{DayOptions, play_day};

use super::{ClusterFlags, new_seed};

/// Plays a day of changes through a running cluster's merge queue. It needs an administrator's token
#[derive(clap::Args)]
pub struct Args {
    /// Draws the day. One cluster can play each seed once [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    day: DayOptions,
    #[command(flatten)]
    cluster: ClusterFlags,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        ensure!(
            self.day.projects > 0 && self.day.speedup >= 1.0,
            "give a project, and a speedup of 1 or more"
        );
        let (cluster, seed) = (self.cluster.cluster()?, self.seed.unwrap_or_else(new_seed));
        let report = play_day(&cluster, self.day, seed).await?;
        println!("seed={seed}\n{report}");
        ensure!(report.broken == 0, "{} changes broke the trunk", report.broken);
        Ok(())
    }
}
