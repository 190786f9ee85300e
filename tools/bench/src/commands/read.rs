use std::path::PathBuf;

use anyhow::Result;
use trunkline_bench::folder;

/// Reads every byte in a folder and prints a fingerprint. This is the process that a job runs
#[derive(clap::Args)]
pub struct Args {
    /// The folder
    dir: PathBuf,
    /// The folder at the top to leave out, which holds the working copy's own state
    #[arg(long, value_name = "NAME", default_value = ".trunkline")]
    skip: String,
    /// Read only the files and folders that this file names, each ended by a zero byte
    #[arg(long, value_name = "FILE")]
    only: Option<PathBuf>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let found = match &self.only {
            Some(list) => folder::read_listed(&self.dir, &std::fs::read(list)?)?,
            None => folder::read(&self.dir, &self.skip)?,
        };
        println!("{}", serde_json::to_string(&found)?);
        Ok(())
    }
}
