use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use trunkline_bench::cluster::Trunkline;
use trunkline_bench::generate::{Generated, Name, Options, Workload};
use trunkline_bench::prepared::{CopyOptions, Prepared, enter_namespaces};
use trunkline_bench::replay::{Limits, Plan, replay};
use trunkline_bench::report::Report;

use super::{new_seed, progress};

/// Measures what a job costs its machine, for each kind of job and each share of its bytes held
#[derive(clap::Args)]
pub struct Args {
    /// A folder that `prepare` has made
    #[arg(long, value_name = "DIR")]
    prepared: PathBuf,
    /// The percentages of a job's bytes that its machine holds
    #[arg(long, value_delimiter = ',', default_value = "95,65,0", value_parser = clap::value_parser!(u8).range(..=100))]
    held: Vec<u8>,
    /// How jobs name their files
    #[arg(long, value_delimiter = ',', default_value = "folders,graphs")]
    kinds: Vec<Kind>,
    /// How many jobs start together
    #[arg(long, value_delimiter = ',', default_value = "1", value_parser = clap::value_parser!(u16).range(1..))]
    at_once: Vec<u16>,
    /// Files that a job reads
    #[arg(long, default_value_t = 60_000)]
    job_files: usize,
    /// How often to measure each case, with new jobs and a new machine
    #[arg(long, default_value_t = 1)]
    repeats: u64,
    /// Decides the jobs [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    trunkline: Trunkline,
    #[command(flatten)]
    copy: CopyOptions,
    #[command(flatten)]
    limits: Limits,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Kind {
    /// Whole projects
    Folders,
    /// The single files and small folders that a build graph gives
    Graphs,
}

impl Args {
    pub async fn run(mut self) -> Result<()> {
        let prepared = Prepared::open(&self.prepared)?;
        let Some(scratch) = enter_namespaces(&prepared, &mut self.limits).await? else {
            return Ok(());
        };
        self.limits.work_dir = Some(self.copy.machines_folder(&scratch).await?);
        let seed = self.seed.unwrap_or_else(new_seed);
        progress(format!("starting the cluster, for jobs from seed {seed}"));
        let cluster = prepared.start_copy(&scratch, self.trunkline.clone(), &self.copy, true);
        let (cluster, start) = (Arc::new(cluster.await?), prepared.start()?);
        progress("measuring");
        let (mut wrong, mut failed, mut cpu_s, mut processes_s) = (0, 0, Vec::new(), Vec::new());
        for (name, options) in self.cases(prepared.repository.files) {
            let workload = Workload::new(Name::JobCost, &options)?;
            for repeat in 0..self.repeats {
                let Generated { trace, manifest, .. } =
                    Generated::new(&workload, seed.wrapping_add(repeat), prepared.repository.seed);
                let limits = self.limits.clone().or_from(Some(&manifest));
                let (plan, trace) =
                    (Plan::whole(start.head(), manifest.warm_up_ms, limits), Arc::new(trace));
                let record = replay(Arc::clone(&cluster), Arc::clone(&trace), plan).await?;
                let report = Report::new(&trace, &[record], &[], start.clone(), Some(manifest))?;
                let figures =
                    report.real_size.as_ref().context("job-cost is a real-size workload")?;
                println!("{}{name} {}", report.examples(), figures.brief());
                cpu_s.extend(figures.cpu_s_per_job());
                processes_s.extend(figures.processes_s_per_job());
                (wrong, failed) = (wrong + report.wrong, failed + report.failed);
            }
        }
        let mean = |values: Vec<f64>| values.iter().sum::<f64>() / values.len() as f64;
        println!("mean cpu_s={:.3} processes_s={:.3}", mean(cpu_s), mean(processes_s));
        println!("result wrong={wrong} failed={failed}");
        ensure!(wrong + failed == 0, "{wrong} answers were wrong, and {failed} jobs failed");
        Ok(())
    }

    /// Each case's name and workload.
    fn cases(&self, files: usize) -> Vec<(String, Options)> {
        let mut cases = Vec::new();
        for &at_once in &self.at_once {
            for &kind in &self.kinds {
                for &held in &self.held {
                    let options = Options {
                        files: Some(files),
                        job_files: Some(self.job_files),
                        burst_jobs: Some(at_once.into()),
                        scattered: Some(if kind == Kind::Graphs { 1.0 } else { 0.0 }),
                        held: Some(f64::from(held) / 100.0),
                        ..Options::default()
                    };
                    cases.push((format!("{kind:?}.{held}.x{at_once}").to_lowercase(), options));
                }
            }
        }
        cases
    }
}
