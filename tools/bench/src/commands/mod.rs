//! One file for each command, and the flags that several share.

pub mod age;
pub mod damage;
pub mod drafts;
pub mod enter;
pub mod exchanges;
pub mod generate;
pub mod import;
pub mod job_cost;
pub mod merge;
pub mod monitor;
pub mod prepare;
pub mod queue_backlog;
pub mod queue_day;
pub mod read;
pub mod replay;
pub mod run;
pub mod slice;
pub mod warm;

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use trunkline_bench::check::Start;
use trunkline_bench::cluster::{Address, Cluster, Node, Trunkline};
use trunkline_bench::generate::{History, Manifest};
use trunkline_bench::report::Report;

/// Says which step begins, and how long after the first.
fn progress(step: impl Display) {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    eprintln!("[{:5.1} s] {step}", FIRST.elapsed().as_secs_f64());
}

/// The model of what was imported. A real-size workload's is generated, since jobs read its history.
fn start_of(repo: Option<&Path>, manifest: Option<&Manifest>) -> Result<Start> {
    match manifest.and_then(|manifest| manifest.repository) {
        Some(repository) => Start::from_history(&History::new(&repository.layout()?), None),
        None => Start::from_git(repo.context("give --repo, the repository that was imported")?),
    }
}

fn new_seed() -> u64 {
    trunkline_bench::replay::now_us() % 1_000_000_000
}

/// Says where a running cluster is.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterFlags {
    /// A cluster.json, in place of the flags below
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The URLs of a cluster with one region, separated by commas
    #[arg(long, env = "TRUNKLINE_URL")]
    url: Option<String>,
    /// The URLs of one region's caches. Give it for every region, the replicas' own first
    #[arg(long, value_name = "URLS")]
    region: Vec<String>,
    /// Other nodes whose metrics to report, such as the replicas
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    nodes: Vec<String>,
    /// A token that may read and land
    #[arg(long, env = "TRUNKLINE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The certificate to trust for https
    #[arg(long, env = "TRUNKLINE_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    #[command(flatten)]
    trunkline: Trunkline,
}

impl ClusterFlags {
    fn cluster(self) -> Result<Arc<Cluster>> {
        let split = |urls: &String| urls.split(',').map(str::to_owned).collect();
        let address = match &self.cluster {
            Some(file) => Address::read(file)?,
            None => Address {
                search_nodes: Vec::new(),
                url: self.url.unwrap_or_default(),
                token: self.token.unwrap_or_default(),
                ca: self.ca,
                regions: self.region.iter().map(split).collect(),
                nodes: self.nodes.into_iter().map(|url| Node { url, ..Node::default() }).collect(),
            },
        };
        Ok(Arc::new(Cluster::new(address, self.trunkline)?))
    }
}

/// Says what becomes of a report.
#[derive(clap::Args)]
#[command(next_help_heading = "Report")]
pub struct ReportFlags {
    /// Where to write the whole report, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// The commit being measured [default: that of the current folder]
    #[arg(long)]
    commit: Option<String>,
}

impl ReportFlags {
    /// Writes the report and prints its summary. A wrong answer is an error.
    fn publish(self, mut report: Report) -> Result<()> {
        report.commit = self.commit.or_else(current_commit);
        if let Some(file) = &self.report {
            report.write(file)?;
        }
        println!("{report}");
        ensure!(report.wrong == 0, "the cluster gave {} wrong answers", report.wrong);
        Ok(())
    }
}

fn current_commit() -> Option<String> {
    let mut git = Command::new("git");
    let output = git.args(["describe", "--always", "--dirty", "--exclude=*"]).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
