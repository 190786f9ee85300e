use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use trunkline_bench::generate::Manifest;
use trunkline_bench::record::Answer;
use trunkline_bench::replay::{LargeLands, Limits, Plan, Share, now_us, replay};
use trunkline_bench::trace::{Job, Trace};

use super::ClusterFlags;

/// Plays this machine's part of a trace from a given time, and writes a record for `merge`
#[derive(clap::Args)]
pub struct Args {
    /// The trace, which must be the same on every machine
    #[arg(long, value_name = "FILE")]
    trace: PathBuf,
    /// When the trace starts, in seconds since 1970. Leave time to connect the writers
    #[arg(long, value_name = "SECONDS")]
    start_at: f64,
    /// Play the machines whose number is K modulo N
    #[arg(long, value_name = "K/N")]
    machines: Option<Share>,
    /// Play the writers whose number is K modulo N, and probe their regions
    #[arg(long, value_name = "K/N")]
    writers: Option<Share>,
    /// Whether to send those writers' lands that are too large for JSON
    #[arg(long, default_value = "include")]
    large_lands: LargeLands,
    /// Also read the servers' metrics and the trunk's log; exactly one slice must. The value is the
    /// head that the import printed
    #[arg(long, value_name = "IMPORTED")]
    audit: Option<u64>,
    /// How long slices with --audit or --writers keep watching after the trace's last event
    #[arg(long, default_value_t = 5)]
    linger_s: u64,
    /// Events before this time are not scored [default: a generated workload's, or else 0]
    #[arg(long)]
    warm_up_ms: Option<u64>,
    /// Where to write the record
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    #[command(flatten)]
    cluster: ClusterFlags,
    #[command(flatten)]
    limits: Limits,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let is_own = |job: &Job| self.machines.is_some_and(|share| share.has(job.machine));
        let trace = Trace::read_with_paths_of(&self.trace, is_own)?;
        let lacks_paths = |job: &Job| is_own(job) && job.files.is_some() && job.paths.is_empty();
        ensure!(
            !trace.jobs.iter().any(lacks_paths),
            "the trace has another machine's paths; check --paths-of"
        );
        let manifest = Manifest::beside(&self.trace)?;
        let start_at_us = (self.start_at * 1e6) as u64;
        let late_s = now_us() as f64 / 1e6 - self.start_at;
        ensure!(late_s < 60.0, "--start-at was {late_s:.0} s ago; give a time in the future");
        if late_s > 0.0 {
            eprintln!("warning: starting {late_s:.1} s late, which the first events will pay for");
        }
        let plan = Plan {
            machines: self.machines,
            writers: self.writers,
            large_lands: self.large_lands,
            start_at_us: Some(start_at_us),
            warm_up_ms: self.warm_up_ms.or(manifest.as_ref().map(|it| it.warm_up_ms)).unwrap_or(0),
            audit_from: self.audit,
            linger: Duration::from_secs(self.linger_s),
            limits: self.limits.or_from(manifest.as_ref()),
        };
        let record = replay(self.cluster.cluster()?, Arc::new(trace), plan).await?;
        record.write(&self.record)?;

        let lands = record.lands.iter().filter_map(|land| match &land.answer {
            Answer::Failed(why) => Some(why),
            _ => None,
        });
        let failures: Vec<_> =
            record.jobs.iter().filter_map(|job| job.outcome.as_ref().err()).chain(lands).collect();
        let (lands, jobs) = (record.lands.len(), record.jobs.len());
        println!("played lands={lands} jobs={jobs} failed={}", failures.len());
        failures.first().inspect(|why| println!("first failure: {why}"));
        Ok(())
    }
}
