use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use trunkline_bench::generate::{
    Generated, Manifest, Name, Options, Repository, Workload, write_repo,
};

/// Writes a workload: DIR/repo.git, DIR/trace.jsonl and DIR/workload.json
#[derive(clap::Args)]
pub struct Args {
    /// The folder to write into
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Leave out the repository, which only the import and the checker need
    #[arg(long)]
    trace_only: bool,
    #[command(flatten)]
    workload: WorkloadFlags,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let manifest = self.workload.generate(&self.out, !self.trace_only)?;
        println!("{}", serde_json::to_string(&manifest)?);
        Ok(())
    }
}

/// Chooses a workload.
#[derive(clap::Args)]
pub struct WorkloadFlags {
    /// The workload
    pub name: Name,
    /// Decides all of the data [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// The repository's own seed, to draw a new trace for a repository that is already imported
    #[arg(long)]
    repo_seed: Option<u64>,
    #[command(flatten)]
    options: Options,
}

impl WorkloadFlags {
    /// The workload that the flags describe.
    pub fn workload(&self) -> Result<Workload> {
        Workload::new(self.name, &self.options)
    }

    /// Draws the workload for this repository, which is imported already.
    pub fn use_repository(&mut self, repository: Repository) -> Result<()> {
        ensure!(
            self.name.is_real_size(),
            "{} has its own repository; leave out --prepared",
            self.name
        );
        let is_open = self.options.files.is_none() && self.repo_seed.is_none();
        ensure!(is_open, "--prepared decides --files and --repo-seed; leave them out");
        (self.options.files, self.repo_seed) = (Some(repository.files), Some(repository.seed));
        Ok(())
    }

    pub fn generate(&self, out: &Path, with_repo: bool) -> Result<Manifest> {
        let workload = self.workload()?;
        let seed = self.seed.unwrap_or_else(super::new_seed);
        let generated = Generated::new(&workload, seed, self.repo_seed.unwrap_or(seed));
        let Generated { layout, trace, .. } = &generated;
        super::progress(format!(
            "generating {} from seed {seed}: {} files, {} lands and {} jobs in {} s",
            self.name,
            layout.files(),
            trace.lands.len(),
            trace.jobs.len(),
            trace.end_ms().div_ceil(1_000)
        ));
        if with_repo {
            write_repo(layout, &out.join("repo.git"))?;
        }
        generated.write_trace(out)?;
        Ok(generated.manifest)
    }
}
