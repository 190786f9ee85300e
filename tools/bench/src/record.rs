//! What one replayer sent and got back. A record holds observations only, and no judgement.
//!
//! Times are microseconds since 1970, so that the records of many machines share one axis.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cores::CoreTimes;
use crate::folder::Fingerprint;
use crate::trace::Mode;

const REFUSAL_PREFIX: &str = "trunkline-bench-refused-";

/// Everything that one replayer saw.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// The digest of the trace that it played.
    pub trace_digest: u64,
    /// The machine that it ran on.
    pub host: Host,
    /// How many regions the cluster has.
    pub regions: usize,
    /// Events due before this time in the trace are not scored.
    pub warm_up_ms: u64,
    /// The lands that it played.
    pub lands: Vec<LandRecord>,
    /// The jobs that it played.
    pub jobs: Vec<JobRecord>,
    /// Its reads of freshly landed files.
    pub probes: Vec<Probe>,
    /// Each time that a watch stream skipped or repeated a number.
    pub stream_faults: Vec<String>,
    /// How many of its writers still had a connection at the end.
    pub writers_connected: usize,
    /// What the servers, node caches and processes that it watched used while the run was scored.
    pub usage: Vec<Usage>,
    /// At the real size, what the hosts of its CI machines did while the run was scored.
    pub hosts: Vec<HostActivity>,
    /// The inodes that the kernel held when the scored part began, and when it ended.
    pub kernel_inodes: [u64; 2],
    /// The trunk after the run. One record of a run has this.
    pub audit: Option<Audit>,
    /// How the blob store caught up after the run. The record with the audit has this.
    #[serde(default)]
    pub catch_up: Option<CatchUp>,
}

/// The end of a wait for the replicas to write their contents to the blob store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CatchUp {
    /// When the wait ended.
    pub at_us: u64,
    /// The objects that were still to be written then. It is zero unless the wait timed out.
    pub backlog: f64,
}

/// The change id of the empty land by which a slice tells the others that a land was refused.
pub fn refusal_notice(start_at_us: u64, land: usize) -> String {
    format!("{REFUSAL_PREFIX}{start_at_us}-{land}")
}

/// The index of the land that a change id is the [`refusal_notice`] of.
pub fn refused_land(change_id: &str) -> Option<usize> {
    change_id.strip_prefix(REFUSAL_PREFIX)?.split_once('-')?.1.parse().ok()
}

impl Record {
    /// Reads a record file.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Ok::<_, anyhow::Error>(zstd::decode_all(File::open(path)?)?);
        let json = read().with_context(|| format!("reading {}", path.display()))?;
        serde_json::from_slice(&json).with_context(|| format!("{} is not a record", path.display()))
    }

    /// Writes a record file: JSON, compressed with zstd.
    pub fn write(&self, path: &Path) -> Result<()> {
        let packed = zstd::encode_all(&serde_json::to_vec(self)?[..], 9)?;
        std::fs::write(path, packed).with_context(|| format!("writing {}", path.display()))
    }
}

/// A kind of machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Host {
    /// The processor's name.
    pub processor: String,
    /// The cores that the replayer could use.
    pub cores: usize,
    /// The memory, in whole GiB.
    pub memory_gib: u64,
    /// The buckets of the kernel's table of inodes, if the kernel was started with `ihash_entries`.
    /// Otherwise their number follows from the memory.
    pub ihash_entries: Option<u64>,
}

/// One host of CI machines over time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostActivity {
    /// The numbers of the machines that ran on it.
    pub machines: Vec<usize>,
    /// Its counters, oldest first.
    pub samples: Vec<HostSample>,
}

/// A host's counters at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HostSample {
    /// When.
    pub at_us: u64,
    /// What its cores had done by then.
    pub times: CoreTimes,
    /// The most that one of its machines held and the kernel could not reclaim, if they have a limit.
    pub unreclaimable_bytes: Option<u64>,
    /// The evicted pages that those machines had read again by then.
    pub refaulted_pages: u64,
}

/// The fate of one land.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LandRecord {
    /// Its index among the trace's lands.
    pub land: usize,
    /// The base that it named.
    pub base: u64,
    /// The newest number that the replayer had seen before sending it.
    pub seen: u64,
    /// When it was due.
    pub due_us: u64,
    /// How long after that the last answer came.
    pub took_us: u64,
    /// How often it was sent again.
    pub retries: u32,
    /// For a land too large for JSON: how long after it was due its files were hashed, compressed,
    /// and either handed to an upload or set aside to travel in the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub staged_us: Option<u64>,
    /// The last answer.
    pub answer: Answer,
}

/// What a land was told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// It has this number.
    Accepted(u64),
    /// These paths conflict.
    Conflict(Vec<String>),
    /// It is malformed or does not fit the tree.
    Invalid(String),
    /// Its change id landed at this number, with other changes.
    Reused(u64),
    /// No verdict came, so it may or may not have landed.
    Failed(String),
}

impl Answer {
    /// Whether the land is known not to have taken a number.
    pub fn is_refusal(&self) -> bool {
        !matches!(self, Self::Accepted(_) | Self::Failed(_))
    }
}

/// The fate of one job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobRecord {
    /// Its index among the trace's jobs.
    pub job: usize,
    /// When it was due.
    pub due_us: u64,
    /// What it asked for.
    pub target: Target,
    /// What it read, or why it could not.
    pub outcome: Result<JobRead, String>,
}

/// Which number a job asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// The number of the land that it follows, or the number that the trace gives it.
    At(u64),
    /// The head, which was known to be at least `seen`.
    Head {
        /// The newest number that the replayer had seen.
        seen: u64,
        /// It follows a land of which no verdict came in time.
        gave_up: bool,
    },
}

/// A job that ran to its end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobRead {
    /// The number that the checkout said it holds.
    pub seq: u64,
    /// What the checkout said it fetched.
    pub fetched_bytes: u64,
    /// How the checkout said it put the files in place.
    #[serde(default)]
    pub method: String,
    /// What the reader found.
    pub found: Fingerprint,
    /// If the folder shows the whole revision, what was found at some paths beyond the job's list.
    pub sample: Option<PathSample>,
    /// From the due time until the number to read was known.
    pub wait_us: u64,
    /// From then until `trunkline checkout` had exited.
    pub checkout_us: u64,
    /// From then until the reader had exited, which stops the clock.
    pub read_us: u64,
    /// How long `trunkline release` took afterwards.
    pub release_us: u64,
    /// The CPU time of its processes.
    #[serde(default)]
    pub cpu: JobCpu,
}

/// Paths that were read after a job's clock had stopped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PathSample {
    /// The paths. Some of them name nothing.
    pub paths: Vec<String>,
    /// What the reader found there.
    pub found: Fingerprint,
}

/// The CPU time of a job's own processes, without the node cache. Jobs in containers have zeros.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct JobCpu {
    /// `trunkline checkout`.
    pub checkout_s: f64,
    /// The reader.
    pub read_s: f64,
    /// `trunkline release`.
    pub release_s: f64,
}

impl JobRead {
    /// Land-to-checkout.
    pub fn took_us(&self) -> u64 {
        self.wait_us + self.checkout_us + self.read_us
    }
}

/// An attempt to read a sampled land's file in one region, as soon as the region announces it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// The land's index in the trace.
    pub land: usize,
    /// The region.
    pub region: usize,
    /// `None` if the region never announced the land, or never answered.
    pub read: Option<ProbeRead>,
}

/// A probe that got an answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeRead {
    /// The number that the region announced.
    pub seq: u64,
    /// The file's path.
    pub path: String,
    /// The hash of its bytes, or `None` for "not found".
    pub hash: Option<u64>,
    /// When the last byte arrived.
    pub done_us: u64,
}

/// What one process, or one group of them, used.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// `replica`, `cache`, `node_cache`, `job` or `replayer`. The real size adds `machine` for the CI
    /// machines' cores, `wire` for the regional caches' connections, and `prewarm`.
    pub role: String,
    /// The region of a regional cache.
    pub region: Option<usize>,
    /// How much each counter grew.
    pub counters: BTreeMap<String, f64>,
    /// The highest value of each gauge.
    pub peaks: BTreeMap<String, f64>,
    /// The load over time.
    pub samples: Vec<Sample>,
}

/// A node's load at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// When.
    pub at_us: u64,
    /// The cores that it used since the last sample.
    pub cores: f64,
    /// What it had yet to write to the blob store.
    pub backlog: f64,
}

/// The trunk as the cluster tells it after the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Audit {
    /// The head after the import.
    pub imported: u64,
    /// The head before the run.
    pub start: u64,
    /// The head after the run.
    pub head: u64,
    /// When that head was asked for.
    pub read_at_us: u64,
    /// The files that earlier runs changed since the import, as they were at `start`.
    pub inherited: Vec<Inherited>,
    /// The changesets after `start`.
    pub log: Vec<Logged>,
}

/// A path that changed between the import and the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inherited {
    /// The path.
    pub path: String,
    /// Its mode, size and hash, unless it was deleted.
    pub file: Option<(Mode, u64, u64)>,
    /// Its size once compressed.
    #[serde(default)]
    pub compressed_bytes: u64,
}

/// One changeset of the trunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Logged {
    /// Its number.
    pub seq: u64,
    /// Its change id.
    pub change_id: String,
    /// The [`listing_digest`] of its changes.
    pub listing: u64,
}

/// Sums up a list of paths, each with its mode and size unless it is deleted, in any order.
pub fn listing_digest<'a>(changes: impl Iterator<Item = (&'a str, Option<(Mode, u64)>)>) -> u64 {
    changes.fold(0, |sum, (path, written)| {
        let what = written.map_or(u64::MAX, |(mode, size)| size << 2 | mode as u64);
        xxh3_64_with_seed(path.as_bytes(), what).wrapping_add(sum)
    })
}
