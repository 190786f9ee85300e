//! Makes a workload from a seed: a Git repository, a trace, and a note of how to run them.

mod distributions;
mod history;
mod jobs;
mod lands;
mod layout;
mod real_size;
mod repo;
mod selections;
mod workloads;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub(crate) use self::distributions::{PATH_POPULARITY, Zipf, file_size};
pub use self::history::History;
pub use self::layout::{File, Layout};
pub use self::repo::{Commits, create_repo, write_repo};
pub(crate) use self::workloads::QUIET_MS;
pub use self::workloads::{Name, Options, Workload};
use crate::trace::Trace;

/// Names a repository of the real-size workloads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Repository {
    /// How many files it has.
    pub files: usize,
    /// The seed that it is drawn from.
    pub seed: u64,
}

impl Repository {
    const FILES_MIN: usize = 1_600;

    /// Its files.
    pub fn layout(self) -> Result<Layout> {
        ensure!(self.files >= Self::FILES_MIN, "--files must be at least {}", Self::FILES_MIN);
        Ok(Layout::lifelike(self.files, self.seed))
    }
}

/// What a replay should know about a generated trace. It lies beside it as `workload.json`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The workload's name.
    pub name: String,
    /// The seed of the trace.
    pub seed: u64,
    /// The seed of the repository.
    pub repo_seed: u64,
    /// Events before this time fill the node caches and are not scored.
    pub warm_up_ms: u64,
    /// When the last event is due.
    #[serde(default)]
    pub end_ms: u64,
    /// The limit for each node cache: a tenth of the head's bytes. The real size has the product's default.
    pub node_cache_bytes: Option<u64>,
    /// Machines whose numbers differ by a multiple of this succeed each other on one host.
    pub machine_stride: usize,
    /// Whether the regional caches are meant to start holding the head.
    pub regions_warm: bool,
    /// Whether each job runs in a container of its own.
    #[serde(default)]
    pub containers: bool,
    /// The repository of a real-size workload, from which the checker makes its model.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repository: Option<Repository>,
    /// The memory in which each node cache may keep files, if the workload limits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node_cache_memory_bytes: Option<u64>,
    /// The bursts, in order.
    #[serde(default)]
    pub bursts: Vec<Burst>,
}

/// The jobs that follow one land.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Burst {
    /// The change id of that land.
    pub land: String,
    /// Whether the workload's p99 covers these jobs.
    pub kind: BurstKind,
}

/// What a burst is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BurstKind {
    /// The jobs that the workload is about.
    Main,
    /// Ordinary jobs that show what the main burst costs others.
    Beside,
}

impl Manifest {
    const FILE_NAME: &str = "workload.json";

    /// The manifest beside a trace, if it has one. Passing over a damaged one would lift the node
    /// caches' limit, and so flatter the run.
    pub fn beside(trace: &Path) -> Result<Option<Self>> {
        let file = trace.with_file_name(Self::FILE_NAME);
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&file)?)?);
        let manifest = file.exists().then(read).transpose();
        manifest.with_context(|| format!("reading {}; generate it again", file.display()))
    }
}

/// A generated workload, before it is written.
pub struct Generated {
    /// The files of the repository.
    pub layout: Layout,
    /// The lands and jobs.
    pub trace: Trace,
    /// How to run them.
    pub manifest: Manifest,
}

impl Generated {
    /// Draws a workload. The same arguments give the same result on any machine.
    pub fn new(workload: &Workload, seed: u64, repo_seed: u64) -> Self {
        let layout = Layout::new(workload.repo, repo_seed);
        let mut trace = Trace::default();
        lands::add_steady(&mut trace, workload, &layout, seed);
        let is_real_size = workload.name.is_real_size();
        let add_jobs = if is_real_size { real_size::add_all } else { jobs::add_all };
        let bursts = add_jobs(&mut trace, workload, &layout, seed);
        trace.sort();
        for (number, job) in trace.jobs.iter_mut().enumerate() {
            job.job = number as u64;
        }
        let manifest = Manifest {
            name: workload.name.to_string(),
            seed,
            repo_seed,
            warm_up_ms: workload.fleet.warm_up_ms(),
            end_ms: trace.end_ms(),
            node_cache_bytes: (!is_real_size).then(|| layout.bytes() / 10),
            node_cache_memory_bytes: workload.node_cache_memory_bytes(),
            repository: is_real_size.then(|| Repository { files: layout.files(), seed: repo_seed }),
            machine_stride: workload.fleet.stride(),
            regions_warm: workload.regions_warm,
            containers: workload.name == Name::Unprivileged,
            bursts,
        };
        Self { layout, trace, manifest }
    }

    /// Writes `trace.jsonl` and `workload.json` into `out`.
    pub fn write_trace(&self, out: &Path) -> Result<()> {
        std::fs::create_dir_all(out).with_context(|| format!("creating {}", out.display()))?;
        self.trace.write(&out.join("trace.jsonl"))?;
        let manifest = serde_json::to_vec_pretty(&self.manifest)?;
        Ok(std::fs::write(out.join(Manifest::FILE_NAME), manifest)?)
    }
}
