//! The named workloads, and the flags that bend them.

use std::fmt;

use anyhow::{Result, ensure};
use clap::ValueEnum;

use super::layout::Shape;

/// A region without replicas, if the cluster has more than one region.
const FAR_REGION: usize = 1;

/// The load of each CI machine at the real size: 10,000 jobs in a burst and 290 a second, on 1,000.
const BURST_JOBS_FOR_EACH_MACHINE: usize = 10;
const BACKGROUND_PER_S_FOR_EACH_MACHINE: f64 = 0.29;

/// At the real size, only lands run for this long, which shows what they alone cost a regional cache.
pub const QUIET_MS: u64 = 8_000;

/// A named workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Name {
    /// A few seconds of everything on a small repository, with odd and refused lands
    Smoke,
    /// 80 lands a second from 2,000 writers
    Lands,
    /// 2,400 lands a second offered by 23,000 writers, on stale bases
    Peak,
    /// As many lands of 1 to 10 files of 2 KB as --rate says
    Ceiling,
    /// Lands whose bases are by turns 1 and 100,000 lands old
    OldBases,
    /// The standard burst
    Burst,
    /// 200 jobs at once on 20 machines, with every cache cold
    Cold,
    /// 10,000 jobs of 400 files on 95 machines, at a land of 500 new files that all of them read
    Fanout,
    /// Small lands while a change of 50,000 files lands
    BigChange,
    /// Small lands while a file of 1 GiB lands and 100 jobs read it
    BigFile,
    /// Edits and reads of single files in a folder of 100,000 entries
    Wide,
    /// Lands and jobs of 60,000 files in a repository of 3 million
    Huge,
    /// One land edits 30,000 files, and 500 jobs on 95 machines read the projects that it touched
    Sweep,
    /// One land moves 20,000 files unchanged, and 200 jobs on 95 machines read them
    Move,
    /// An incompressible file of 300 MiB lands, and 12 jobs read it beside 400 ordinary jobs
    Asset,
    /// 700 jobs of 6,000 files on average, on 70 machines of one region, which is meant to have two caches
    Crowded,
    /// The jobs of `crowded`, in two bursts that overlap
    CrowdedOverlap,
    /// 100 jobs of 60,000 files on 95 machines
    RealSize,
    /// The standard burst, with each job in a container of its own, as a user who is not root
    Unprivileged,
    /// 2,000 lands a second for 20 s, on stale bases
    Surge,
    /// The real size: five bursts on five machines of 4 cores, with 3 million files and jobs of 60,000
    Halyard,
    /// One host runs 30 jobs of the real size in 10 s, and then 60
    Dense,
    /// Two bursts of the real size, in which every job has a new machine
    SingleUse,
    /// Jobs of the real size start together on one machine. The command `job-cost` runs a series of these
    JobCost,
}

impl Name {
    /// Whether the workload runs on the repository that `prepare` makes.
    pub fn is_real_size(self) -> bool {
        matches!(self, Self::Halyard | Self::Dense | Self::SingleUse | Self::JobCost)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// Changes to a named workload.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct Options {
    /// Multiplies the machines, writers and jobs, but not the repository or the land rate
    #[arg(long)]
    pub scale: Option<f64>,
    /// Files in the repository
    #[arg(long)]
    pub files: Option<usize>,
    /// Lands offered a second
    #[arg(long)]
    pub rate: Option<f64>,
    /// Writers, each with its own connection
    #[arg(long)]
    pub writers: Option<usize>,
    /// How long lands and background jobs go on [default: past the last burst, or 60]
    #[arg(long)]
    pub seconds: Option<f64>,
    /// The mean number of lands that a base is behind
    #[arg(long)]
    pub base_lag: Option<f64>,
    /// CI machines at any one time
    #[arg(long)]
    pub machines: Option<usize>,
    /// Put all CI machines in region 1. With --scale 0.3337, `burst` is then one region at full size
    #[arg(long)]
    pub one_region: bool,
    /// The share of machines that are new at each burst
    #[arg(long)]
    pub replaced: Option<f64>,
    /// Bursts of jobs
    #[arg(long)]
    pub bursts: Option<usize>,
    /// Jobs in each burst
    #[arg(long)]
    pub burst_jobs: Option<usize>,
    /// Seconds from the start of one burst to the start of the next
    #[arg(long)]
    pub spacing_s: Option<f64>,
    /// Files that a job reads
    #[arg(long)]
    pub job_files: Option<usize>,
    /// The share of jobs that name scattered files, or at the real size a build graph, instead of projects
    #[arg(long, visible_alias = "graphs")]
    pub scattered: Option<f64>,
    /// At the real size, the jobs whose files a warm machine has read
    #[arg(long)]
    pub past_jobs: Option<usize>,
    /// At the real size, how long separate machines get to warm up. One machine takes as long as it needs
    #[arg(long)]
    pub warm_up_s: Option<u64>,
    /// In `job-cost`, the share of the jobs' bytes that the machine holds
    #[arg(long)]
    pub held: Option<f64>,
    /// The size of the file that `big-file` or `asset` lands
    #[arg(long)]
    pub big_file_bytes: Option<u64>,
    /// Beyond the first 20,000, files repeat 100,000 tiny contents. Trees keep their full size
    #[arg(long)]
    pub small_files: bool,
    /// The regional caches start empty, and no job warms the node caches
    #[arg(long)]
    pub cold: bool,
    /// At the real size, write the paths of only the machines whose number is K modulo the machine
    /// stride. All machines' paths take gigabytes, and only `merge` needs them
    #[arg(long, value_name = "K")]
    pub paths_of: Option<usize>,
}

/// What the steady stream of lands looks like.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Mix {
    /// The sizes, counts and popularity of a real repository.
    Realistic,
    /// The same, plus odd names and modes, large files, and lands that must be refused.
    Awkward,
    /// Edits of 1 to 10 files of 2 KB, which take turns.
    Small,
    /// New files only, since on a very old base nearly every edit would be refused.
    OldBases,
    /// An edit of one file in the wide folder.
    Wide,
}

/// What the land that sets off a burst brings.
#[derive(Clone, Copy, Debug)]
pub(super) enum Trigger {
    /// New files, which every job of the burst reads.
    Read { files: usize },
    /// New files, which no job reads.
    Unread { files: usize },
    /// One file, which every job of the burst reads.
    BigFile { bytes: u64 },
    /// An edit of every file in 15% of the projects. Jobs choose their projects among those.
    Sweep,
    /// The vendored projects under another folder. Jobs choose their projects among those.
    Move,
}

impl Trigger {
    pub const ORDINARY: Self = Self::Read { files: 5 };
}

/// How many files the jobs of a burst read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum JobSizes {
    /// Each reads [`Fleet::job_files`].
    Equal,
    /// Log-normal, with a mean of one and a half times [`Fleet::job_files`], and at most five times.
    LongTail,
}

/// The CI machines and their jobs.
#[derive(Clone, Copy, Debug)]
pub(super) struct Fleet {
    pub machines: usize,
    /// All machines are in region 1 of three, instead of being spread over the regions.
    pub in_one_region: bool,
    pub job_files: usize,
    pub job_sizes: JobSizes,
    pub scattered_share: f64,
    /// Unscored jobs that each machine runs first.
    pub warm_up_jobs: usize,
    pub warm_up_gap_ms: u64,
    /// At the real size, the jobs that a warm machine has behind it.
    pub past_jobs: usize,
    /// In `job-cost`, the share of the jobs' bytes that the machine holds.
    pub held_share: f64,
    /// The warm-up reads other projects than the bursts do.
    pub warms_other_projects: bool,
    pub background_per_s: f64,
    pub bursts: usize,
    pub burst_jobs: usize,
    /// Ordinary jobs that run beside each burst, and follow a small land of their own.
    pub jobs_beside: usize,
    pub burst_ms: u64,
    pub spacing_ms: u64,
    /// The share of machines replaced by empty ones at each burst.
    pub replaced_share: f64,
    pub trigger: Trigger,
    /// The writer of the land that sets off a burst, which decides the region that sends it.
    pub trigger_writer: usize,
}

impl Fleet {
    /// Leaves time for the last warm-up jobs to finish, since slices cannot wait for each other.
    pub fn warm_up_ms(&self) -> u64 {
        match self.warm_up_jobs as u64 {
            0 => 0,
            jobs => (jobs + 2) * self.warm_up_gap_ms,
        }
    }

    /// A multiple of three, so that a machine's successor is in its region.
    pub fn stride(&self) -> usize {
        if self.in_one_region { 3 * self.machines } else { self.machines.next_multiple_of(3) }
    }

    /// The number of a host's first machine.
    pub fn first_machine(&self, host: usize) -> usize {
        if self.in_one_region { 3 * host + FAR_REGION } else { host }
    }

    /// When a burst starts, counted from the end of the warm-up.
    pub fn burst_offset_ms(&self, burst: usize) -> u64 {
        (self.spacing_ms / 4).min(5_000) + burst as u64 * self.spacing_ms
    }
}

/// Everything that decides a workload, except its seeds.
#[derive(Clone, Debug)]
pub struct Workload {
    pub(super) name: Name,
    pub(super) repo: Shape,
    pub(super) mix: Mix,
    pub(super) lands_per_s: f64,
    pub(super) writers: usize,
    pub(super) base_lag_mean: f64,
    pub(super) duration_ms: u64,
    /// Whether the duration follows from the bursts, which the flags may change.
    ends_after_bursts: bool,
    pub(super) fleet: Fleet,
    pub(super) regions_warm: bool,
    pub(super) paths_of: Option<usize>,
}

impl Workload {
    /// The named workload with the options applied.
    pub fn new(name: Name, options: &Options) -> Result<Self> {
        let mut workload = Self::named(name);
        workload.apply(options);
        let Self { repo, fleet, writers, .. } = &workload;
        ensure!(repo.projects >= 4, "--files must be at least {}", 4 * repo.files_in_project);
        ensure!(fleet.machines > 0 && *writers > 0, "there must be a machine and a writer");
        let most = (repo.projects - 1) * repo.files_in_project;
        let needs_projects = matches!(fleet.trigger, Trigger::Sweep | Trigger::Move);
        let fewest = 10 * repo.files_in_project;
        ensure!(!needs_projects || repo.projects >= 10, "--files must be at least {fewest}");
        ensure!(fleet.job_files <= most, "--job-files must be at most {most} for so few --files");
        let is_share = |share: f64| (0.0..=1.0).contains(&share);
        ensure!(
            [fleet.scattered_share, fleet.held_share, fleet.replaced_share]
                .into_iter()
                .all(is_share),
            "--scattered, --held and --replaced are shares from 0 to 1"
        );
        let has_other_data = options.small_files || options.big_file_bytes.is_some();
        ensure!(
            !(name.is_real_size() && has_other_data),
            "{name} takes neither --small-files nor --big-file-bytes"
        );
        Ok(workload)
    }

    fn named(name: Name) -> Self {
        let burst = Fleet {
            machines: 950,
            in_one_region: false,
            job_files: 4_000,
            job_sizes: JobSizes::Equal,
            scattered_share: 0.05,
            warm_up_jobs: 4,
            warm_up_gap_ms: 3_000,
            past_jobs: 0,
            held_share: 0.0,
            warms_other_projects: false,
            background_per_s: 17.0,
            bursts: 5,
            burst_jobs: 10_000,
            jobs_beside: 0,
            burst_ms: 10_000,
            spacing_ms: 20_000,
            replaced_share: 0.2,
            trigger: Trigger::ORDINARY,
            trigger_writer: 0,
        };
        let idle =
            Fleet { machines: 1, warm_up_jobs: 0, background_per_s: 0.0, bursts: 0, ..burst };
        let once = Fleet { bursts: 1, burst_ms: 0, replaced_share: 0.0, ..idle };
        let lands = Self {
            name,
            repo: Shape::even(500, 400),
            mix: Mix::Realistic,
            lands_per_s: 80.0,
            writers: 2_000,
            base_lag_mean: 10.0,
            duration_ms: 60_000,
            ends_after_bursts: true,
            fleet: idle,
            regions_warm: false,
            paths_of: None,
        };
        let with = |fleet| Self { fleet, duration_ms: 30_000, ..lands.clone() };
        // A hard burst has a tenth of the fleet. Small lands go on until its slowest job should end.
        let tenth = Fleet { machines: 95, background_per_s: 2.0, bursts: 1, ..burst };
        let special = Fleet { trigger_writer: FAR_REGION, ..tenth };
        let hard = |seconds: u64, fleet| Self {
            writers: 2_300,
            duration_ms: seconds * 1_000,
            ends_after_bursts: false,
            regions_warm: true,
            ..with(fleet)
        };
        let crowded = Fleet {
            machines: 70,
            in_one_region: true,
            job_sizes: JobSizes::LongTail,
            warms_other_projects: true,
            burst_jobs: 700,
            replaced_share: 0.25,
            ..tenth
        };
        let halyard = Fleet {
            machines: 5,
            job_files: 60_000,
            scattered_share: 0.5,
            warm_up_jobs: 1,
            warm_up_gap_ms: 60_000,
            past_jobs: 400,
            spacing_ms: 30_000,
            ..burst
        };
        // One of the 30 regional caches has this share of the writers.
        let real = |fleet| Self {
            repo: Shape::lifelike(3_000_000),
            writers: 770,
            regions_warm: true,
            ..with(fleet)
        };
        let one_host = Fleet { machines: 1, background_per_s: 0.0, replaced_share: 0.0, ..halyard };
        match name {
            Name::Halyard => real(halyard),
            Name::Dense => {
                real(Fleet { bursts: 2, burst_jobs: 30, spacing_ms: 45_000, ..one_host })
            }
            Name::SingleUse => {
                let fleet =
                    Fleet { bursts: 2, background_per_s: 0.0, replaced_share: 1.0, ..halyard };
                real(Fleet { warm_up_jobs: 0, past_jobs: 0, ..fleet })
            }
            Name::JobCost => {
                let fleet = Fleet { bursts: 0, burst_jobs: 1, held_share: 0.95, ..one_host };
                Self { lands_per_s: 0.0, ..real(fleet) }
            }
            Name::Smoke => Self {
                repo: Shape::even(40, 20),
                mix: Mix::Awkward,
                lands_per_s: 25.0,
                writers: 12,
                fleet: Fleet {
                    machines: 3,
                    job_files: 80,
                    scattered_share: 0.25,
                    background_per_s: 2.0,
                    bursts: 2,
                    burst_jobs: 8,
                    burst_ms: 1_000,
                    spacing_ms: 2_000,
                    replaced_share: 0.34,
                    ..idle
                },
                ..lands
            },
            Name::Lands => lands,
            Name::Peak => {
                Self { lands_per_s: 2_400.0, writers: 23_000, base_lag_mean: 30.0, ..lands }
            }
            Name::Ceiling => {
                Self { mix: Mix::Small, lands_per_s: 10_000.0, duration_ms: 20_000, ..lands }
            }
            Name::OldBases => Self { mix: Mix::OldBases, lands_per_s: 2_500.0, ..lands },
            Name::Burst | Name::Unprivileged => {
                Self { writers: 23_000, regions_warm: true, ..with(burst) }
            }
            Name::Cold => {
                Self { lands_per_s: 0.0, ..with(Fleet { machines: 20, burst_jobs: 200, ..once }) }
            }
            Name::Fanout => {
                let trigger = Trigger::Read { files: 500 };
                let fleet = Fleet { machines: 95, job_files: 400, bursts: 1, trigger, ..burst };
                let fleet = Fleet { background_per_s: 2.0, ..fleet };
                Self { writers: 2_300, regions_warm: true, ..with(fleet) }
            }
            Name::BigChange => {
                with(Fleet { burst_jobs: 0, trigger: Trigger::Unread { files: 50_000 }, ..once })
            }
            Name::BigFile => {
                let trigger = Trigger::BigFile { bytes: 1 << 30 };
                let fleet = Fleet { machines: 10, job_files: 0, burst_jobs: 100, trigger, ..once };
                with(Fleet { burst_ms: 10_000, ..fleet })
            }
            Name::Wide => Self {
                repo: Shape {
                    projects: 4,
                    files_in_project: 400,
                    wide_files: 100_000,
                    ..lands.repo
                },
                mix: Mix::Wide,
                lands_per_s: 20.0,
                writers: 20,
                duration_ms: 10_000,
                fleet: Fleet { job_files: 1, background_per_s: 1.0, ..idle },
                ..lands
            },
            Name::Huge => Self {
                repo: Shape { projects: 7_500, ..lands.repo },
                ..with(Fleet { machines: 3, job_files: 60_000, background_per_s: 0.3, ..idle })
            },
            Name::Sweep => hard(30, Fleet { burst_jobs: 500, trigger: Trigger::Sweep, ..special }),
            Name::Move => hard(25, Fleet { burst_jobs: 200, trigger: Trigger::Move, ..special }),
            Name::Asset => {
                let trigger = Trigger::BigFile { bytes: 300 << 20 };
                hard(30, Fleet { burst_jobs: 12, jobs_beside: 400, trigger, ..special })
            }
            Name::Crowded => hard(22, crowded),
            Name::CrowdedOverlap => {
                let halves = Fleet { bursts: 2, burst_jobs: 350, ..crowded };
                hard(22, Fleet { burst_ms: 7_000, spacing_ms: 3_000, ..halves })
            }
            Name::RealSize => {
                // Smaller jobs in the background would lower the CPU time of the average job.
                let fleet = Fleet { job_files: 60_000, background_per_s: 0.0, ..tenth };
                hard(22, Fleet { burst_jobs: 100, warm_up_jobs: 1, warm_up_gap_ms: 6_000, ..fleet })
            }
            Name::Surge => Self { lands_per_s: 2_000.0, base_lag_mean: 30.0, ..hard(20, idle) },
        }
    }

    fn apply(&mut self, options: &Options) {
        let scale = options.scale.unwrap_or(1.0);
        let scaled = |count: usize| ((count as f64 * scale).round() as usize).max(count.min(1));
        let milliseconds = |seconds: f64| (seconds * 1e3) as u64;
        self.paths_of = options.paths_of;
        self.repo.has_small_files = options.small_files;
        let fleet = &mut self.fleet;
        if let Some(files) = options.files {
            let projects = files / self.repo.files_in_project;
            if !self.name.is_real_size() {
                fleet.job_files = (fleet.job_files * projects).div_ceil(self.repo.projects);
            }
            self.repo.projects = projects;
        }
        self.lands_per_s = options.rate.unwrap_or(self.lands_per_s);
        self.writers = options.writers.unwrap_or(scaled(self.writers));
        self.base_lag_mean = options.base_lag.unwrap_or(self.base_lag_mean);
        fleet.machines = options.machines.unwrap_or(scaled(fleet.machines));
        fleet.replaced_share = options.replaced.unwrap_or(fleet.replaced_share);
        fleet.in_one_region |= options.one_region;
        fleet.background_per_s = match fleet.background_per_s * scale {
            rate if rate > 1.0 => rate.round(),
            rate => rate,
        };
        fleet.bursts = options.bursts.unwrap_or(fleet.bursts);
        fleet.burst_jobs = options.burst_jobs.unwrap_or(scaled(fleet.burst_jobs));
        fleet.jobs_beside = scaled(fleet.jobs_beside);
        fleet.spacing_ms = options.spacing_s.map_or(fleet.spacing_ms, milliseconds);
        fleet.job_files = options.job_files.unwrap_or(fleet.job_files);
        fleet.scattered_share = options.scattered.unwrap_or(fleet.scattered_share);
        if let Some(bytes) = options.big_file_bytes {
            fleet.trigger = Trigger::BigFile { bytes };
        }
        if options.cold {
            (self.regions_warm, fleet.warm_up_jobs, fleet.past_jobs) = (false, 0, 0);
        }
        if self.ends_after_bursts && fleet.bursts > 0 && fleet.background_per_s > 0.0 {
            let tail_ms = fleet.burst_ms + fleet.burst_offset_ms(0);
            self.duration_ms = fleet.burst_offset_ms(fleet.bursts - 1) + tail_ms;
        }
        if self.name.is_real_size() {
            self.apply_real_size(options);
        }
        self.duration_ms = options.seconds.map_or(self.duration_ms, milliseconds);
    }

    /// Each machine keeps its load, however many machines there are.
    fn apply_real_size(&mut self, options: &Options) {
        let fleet = &mut self.fleet;
        if matches!(self.name, Name::Halyard | Name::SingleUse) {
            fleet.burst_jobs =
                options.burst_jobs.unwrap_or(BURST_JOBS_FOR_EACH_MACHINE * fleet.machines);
        }
        if self.name == Name::Halyard {
            fleet.background_per_s = BACKGROUND_PER_S_FOR_EACH_MACHINE * fleet.machines as f64;
        }
        if fleet.warm_up_jobs > 0 {
            fleet.past_jobs = options.past_jobs.unwrap_or(fleet.past_jobs);
            // The warm-up lasts for three gaps.
            fleet.warm_up_gap_ms = options
                .warm_up_s
                .map_or(fleet.warm_up_gap_ms, |seconds| seconds.max(1) * 1_000 / 3);
        }
        fleet.held_share = options.held.unwrap_or(fleet.held_share);
        let last_ms =
            self.burst_start_ms(self.fleet.bursts.saturating_sub(1)) - self.fleet.warm_up_ms();
        self.duration_ms = last_ms + 2 * self.fleet.burst_ms;
    }

    /// When a burst of the real size starts. Before the first, new machines have time to prewarm.
    pub(super) fn burst_start_ms(&self, burst: usize) -> u64 {
        let first_ms = QUIET_MS + if self.name == Name::Halyard { 10_000 } else { 0 };
        self.fleet.warm_up_ms() + first_ms + burst as u64 * self.fleet.spacing_ms
    }

    /// The cores that the CI machines need for themselves, if the workload says.
    pub fn job_cores(&self) -> Option<usize> {
        matches!(self.name, Name::Halyard | Name::SingleUse).then_some(4 * self.fleet.machines)
    }

    /// Such a CI machine has 16 GiB, of which a node cache takes a quarter by default.
    pub(super) fn node_cache_memory_bytes(&self) -> Option<u64> {
        self.job_cores().map(|_| 4 << 30)
    }

    /// Arrival times of a Poisson process that starts after the warm-up.
    pub(super) fn arrivals_ms(&self, per_s: f64, random: &mut crate::random::Random) -> Vec<u64> {
        let count = (per_s * self.duration_ms as f64 / 1e3).round() as usize;
        let start_ms = self.fleet.warm_up_ms();
        let offsets = (0..count).map(|_| start_ms + random.below(self.duration_ms as usize) as u64);
        let mut times: Vec<u64> = offsets.collect();
        times.sort_unstable();
        times
    }
}
