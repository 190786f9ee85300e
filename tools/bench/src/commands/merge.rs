use std::path::PathBuf;

use anyhow::Result;
use trunkline_bench::generate::Manifest;
use trunkline_bench::load::Load;
use trunkline_bench::prepared::Prepared;
use trunkline_bench::record::Record;
use trunkline_bench::report::Report;
use trunkline_bench::trace::Trace;

use super::ReportFlags;

/// Checks the records of all slices of one run together. It needs no cluster
#[derive(clap::Args)]
pub struct Args {
    /// The Git repository that the cluster had imported. A real-size workload needs none
    #[arg(long, value_name = "GITDIR")]
    repo: Option<PathBuf>,
    /// A folder that `prepare` made from the same seed, which spares hashing a real-size repository
    #[arg(long, env = "TRUNKLINE_BENCH_PREPARED", value_name = "DIR")]
    prepared: Option<PathBuf>,
    /// The trace that the slices played
    #[arg(long, value_name = "FILE")]
    trace: PathBuf,
    /// The records. Events that none of them holds count as failed
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// Files that `monitor` wrote during the run
    #[arg(long, value_name = "FILE", num_args = 1..)]
    loads: Vec<PathBuf>,
    #[command(flatten)]
    report: ReportFlags,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let records = self.records.iter().map(|file| Record::read(file));
        let (records, trace) = (records.collect::<Result<Vec<_>>>()?, Trace::read(&self.trace)?);
        let manifest = Manifest::beside(&self.trace)?;
        let start = match &self.prepared {
            Some(dir) => Prepared::open(dir)?.start()?,
            None => super::start_of(self.repo.as_deref(), manifest.as_ref())?,
        };
        let loads = self.loads.iter().map(|file| Load::read(file)).collect::<Result<Vec<_>>>()?;
        self.report.publish(Report::new(&trace, &records, &loads, start, manifest)?)
    }
}
