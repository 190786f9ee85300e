//! Which part of a trace a replayer plays, and how.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use crate::control_group::ControlGroup;
use crate::cores::Cores;
use crate::generate::Manifest;
use crate::trace::{Job, Land, Trace, size_allowance};

/// Stands for `--job-cores`.
pub const JOB_CORES_VARIABLE: &str = "TRUNKLINE_BENCH_JOB_CORES";
/// Stands for `--method`, in the product too.
pub(super) const METHOD_VARIABLE: &str = "TRUNKLINE_CHECKOUT_METHOD";

/// The machines or writers whose number leaves this remainder, written `remainder/modulus`.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    remainder: usize,
    modulus: usize,
}

impl Share {
    /// Every number.
    pub const ALL: Self = Self { remainder: 0, modulus: 1 };

    /// Whether a number is in the share.
    pub fn has(self, number: usize) -> bool {
        number % self.modulus == self.remainder
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers = text.split_once('/').map(|(part, whole)| (part.parse(), whole.parse()));
        match numbers {
            Some((Ok(remainder), Ok(modulus))) if remainder < modulus => {
                Ok(Self { remainder, modulus })
            }
            _ => Err("write K/N with K below N, such as 0/3".into()),
        }
    }
}

/// Whether a replayer sends the lands of its writers that are too large for JSON. Sending one keeps
/// a machine busy, which delays the small lands from that machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LargeLands {
    /// Send them, and the small lands too
    Include,
    /// Leave them to another slice
    Exclude,
    /// Send no other lands
    Only,
}

/// How a job gets its files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Method {
    /// `checkout --method volatile`, as the guide to CI advises
    #[default]
    Volatile,
    /// `checkout --method overlay`
    Overlay,
    /// `checkout --method plain`
    Plain,
    /// `mount`, which shows the whole revision and gets no list. The job reads only its own paths
    Mount,
}

impl Method {
    /// The command, and its value of [`METHOD_VARIABLE`], which any `--checkout-flag` may override.
    pub(super) fn command(self) -> (&'static str, &'static str) {
        match self {
            Self::Volatile => ("checkout", "volatile"),
            Self::Overlay => ("checkout", "overlay"),
            Self::Plain => ("checkout", "plain"),
            Self::Mount => ("mount", "auto"),
        }
    }

    /// Whether the job's folder shows more than the job's paths.
    pub(super) fn shows_whole_revision(self) -> bool {
        self == Self::Mount
    }
}

/// What a replay may use, and how long it waits.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Replay")]
pub struct Limits {
    /// The limit of each node cache [default: a generated workload's, or else the product's]
    #[arg(long, value_name = "B")]
    pub node_cache_bytes: Option<u64>,
    /// The memory in which each node cache may keep files [default: a generated workload's, or else the product's]
    #[arg(long, value_name = "B")]
    pub node_cache_memory_bytes: Option<u64>,
    /// Pin the CI machines to equal shares of these cores, such as 12-31 [default for `run halyard` and
    /// `run single-use`: the last 4 cores for each machine]
    #[arg(long, env = JOB_CORES_VARIABLE, value_name = "LIST", conflicts_with = "containers")]
    pub job_cores: Option<Cores>,
    /// Limit each CI machine to this much memory, with its page cache. It needs --prepared [default for
    /// `run halyard` and `run single-use`: 16, unless the machines' disks are in memory]
    #[arg(long, value_name = "GIB", conflicts_with = "containers", value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    pub machine_memory_gib: Option<u64>,
    /// The control group beneath which the machines get theirs.
    #[arg(skip)]
    pub(crate) control_group: Option<ControlGroup>,
    /// How jobs get their files
    #[arg(long, env = METHOD_VARIABLE, value_enum, default_value_t, conflicts_with = "containers")]
    pub method: Method,
    /// A flag for every `trunkline checkout`, as in --checkout-flag=--reuse. It may be repeated
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true, conflicts_with = "containers")]
    pub checkout_flag: Vec<String>,
    /// Check out into an earlier job's folder where one is idle, and release the folders only with their machine
    #[arg(long, conflicts_with = "containers")]
    pub keep_folders: bool,
    /// A shell command that each new machine runs, and that its jobs wait for. It has the machine's
    /// settings, and TRUNKLINE_BIN. What it fetches is reported as fetched ahead
    #[arg(long, value_name = "COMMAND", conflicts_with = "containers")]
    pub new_machine_command: Option<String>,
    /// How long before its first job a new machine starts that command
    #[arg(long, default_value_t = 10)]
    pub new_machine_lead_s: u64,
    /// How long a machine that will be replaced keeps its node cache running after its last job
    #[arg(long, default_value_t = 0)]
    pub machine_linger_s: u64,
    /// Keep the warm machines' node caches in this folder, so that a later run needs only `--past-jobs 12`
    #[arg(long, value_name = "DIR")]
    pub keep_warm_caches: Option<PathBuf>,
    /// Machines whose numbers differ by a multiple of this succeed each other on one host.
    #[arg(skip)]
    pub(super) machine_stride: Option<usize>,
    /// Whether the workload is of the real size.
    #[arg(skip)]
    pub(super) is_real_size: bool,
    /// Run each job in a container, as a user who is not root, with a shared node cache. It needs bubblewrap
    #[arg(long)]
    pub containers: bool,
    /// Where node caches and jobs' folders go [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub work_dir: Option<PathBuf>,
    /// A land with no verdict after this long has failed. One too large for JSON gets ten times it
    #[arg(long, default_value_t = 30)]
    pub land_timeout_s: u64,
    /// A job that has not read its files after this long has failed. The limit grows above 60,000 files
    #[arg(long, default_value_t = 120)]
    pub job_timeout_s: u64,
    /// How long to wait after the run for the blob store to catch up
    #[arg(long, default_value_t = 60)]
    pub store_timeout_s: u64,
    /// Remember here what earlier runs changed, so that the next audit reads only newer changes.
    /// Delete the file when you import again
    #[arg(long, env = "TRUNKLINE_BENCH_AUDIT_CACHE", value_name = "FILE")]
    pub audit_cache: Option<PathBuf>,
}

impl Limits {
    /// Fills in what the flags left open from a generated workload.
    pub fn or_from(self, manifest: Option<&Manifest>) -> Self {
        let node_cache_bytes = self.node_cache_bytes.or_else(|| manifest?.node_cache_bytes);
        let containers = self.containers || manifest.is_some_and(|it| it.containers);
        Self {
            node_cache_bytes,
            // A node cache finds a real limit by itself.
            node_cache_memory_bytes: self.node_cache_memory_bytes.or_else(|| {
                manifest?.node_cache_memory_bytes.filter(|_| self.machine_memory_gib.is_none())
            }),
            containers,
            machine_stride: manifest.map(|manifest| manifest.machine_stride),
            is_real_size: manifest.is_some_and(|manifest| manifest.repository.is_some()),
            ..self
        }
    }

    /// A fresh folder in the work folder, which goes away when it is dropped.
    pub fn scratch(&self) -> anyhow::Result<tempfile::TempDir> {
        let parent = self.work_dir.clone().unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)?;
        Ok(tempfile::Builder::new().prefix("bench-").tempdir_in(std::path::absolute(parent)?)?)
    }
}

/// One replayer's part in a run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The machines that it plays.
    pub machines: Option<Share>,
    /// The writers that it plays. It also probes their regions.
    pub writers: Option<Share>,
    /// Which of those writers' lands it sends.
    pub large_lands: LargeLands,
    /// When the trace's time 0 is. Without one, it starts when it is ready, and lets the warm-up
    /// finish before it goes on.
    pub start_at_us: Option<u64>,
    /// Events before this time in the trace are not scored.
    pub warm_up_ms: u64,
    /// The head after the import, if this replayer reads the servers' metrics and the trunk's log.
    pub audit_from: Option<u64>,
    /// With a start time, how long it keeps watching after the trace's last event.
    pub linger: Duration,
    /// Its limits.
    pub limits: Limits,
}

impl Plan {
    /// A plan for one replayer that plays a whole trace.
    pub fn whole(imported: u64, warm_up_ms: u64, limits: Limits) -> Self {
        let (machines, writers) = (Some(Share::ALL), Some(Share::ALL));
        let (audit_from, linger) = (Some(imported), Duration::ZERO);
        let (large_lands, start_at_us) = (LargeLands::Include, None);
        Self { machines, writers, large_lands, start_at_us, warm_up_ms, audit_from, linger, limits }
    }

    /// Whether it holds this writer's connection for small lands.
    pub(super) fn connects_writer(&self, writer: usize) -> bool {
        self.large_lands != LargeLands::Only && self.writers.is_some_and(|share| share.has(writer))
    }

    pub(super) fn plays_land(&self, land: &Land) -> bool {
        self.writers.is_some_and(|share| share.has(land.writer))
            && match self.large_lands {
                LargeLands::Include => true,
                LargeLands::Exclude => !super::bulk::is_needed(land),
                LargeLands::Only => super::bulk::is_needed(land),
            }
    }

    pub(super) fn lands<'a>(&self, trace: &'a Trace) -> impl Iterator<Item = (usize, &'a Land)> {
        trace.lands.iter().enumerate().filter(|(_, land)| self.plays_land(land))
    }

    pub(super) fn jobs<'a>(&self, trace: &'a Trace) -> impl Iterator<Item = (usize, &'a Job)> {
        let plays = |machine| self.machines.is_some_and(|share| share.has(machine));
        trace.jobs.iter().enumerate().filter(move |(_, job)| plays(job.machine))
    }

    /// How long a job may take.
    pub(super) fn job_timeout(&self, job: &Job) -> Duration {
        Duration::from_secs(self.limits.job_timeout_s)
            .mul_f64(size_allowance(job.files.unwrap_or(0)))
    }

    /// How long a land may take.
    pub(super) fn land_timeout(&self, land: &Land) -> Duration {
        let patience = if super::bulk::is_needed(land) { 10 } else { 1 };
        Duration::from_secs(patience * self.limits.land_timeout_s)
    }
}
