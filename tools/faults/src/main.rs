//! The command line of the fault suite. Exit code 1 means a broken promise, or a failure to test.

#![allow(clippy::print_stdout, clippy::print_stderr)]

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use trunkline_faults::api::Access;
use trunkline_faults::check::check;
use trunkline_faults::load::{Load, Shape, Share, Shared, audit, restore};
use trunkline_faults::rig::{Build, Plan, Rig, disk, has_fuse, network};
use trunkline_faults::suite::Fault;
use trunkline_faults::{attacks, failover, git, lost_region, overload, record, reviews, suite};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Fails Trunkline's nodes under load, and checks what clients saw against each promise.
#[derive(Parser)]
enum Command {
    /// Start a cluster on this machine, break it under load, and check the record
    Suite {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        shape: Shape,
        /// How often each fault happens
        #[arg(long, default_value_t = 1)]
        rounds: u32,
        /// Only these faults
        #[arg(long, value_delimiter = ',')]
        only: Vec<Fault>,
    },
    /// Race submits of drafts against votes, new versions and policy edits while nodes fail
    Reviews {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        options: reviews::Options,
        /// Only these faults
        #[arg(long, value_delimiter = ',')]
        only: Vec<Fault>,
    },
    /// Measure the longest gap between acknowledgements when the leader is lost. Needs root
    Failover {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        trials: failover::Trials,
    },
    /// Cut off a region with the leader and the first of two blob stores. Needs root and --garage
    LostRegion {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        shape: Shape,
    },
    /// Offer ten times the best rate, from many tokens and from one, and take a region's caches down
    Overload {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        setting: overload::Setting,
    },
    /// Attack a cluster that is landing and serving checkouts, in each way that once did harm
    Attacks {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        options: attacks::Options,
    },
    /// Have real `git` clients push beside native writers while nodes fail, and check the record
    Git {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        options: git::Options,
    },
    /// Flood a cluster that runs elsewhere, as `overload` does. Needs an administrator's token
    Flood {
        #[command(flatten)]
        access: Access,
        #[command(flatten)]
        road: overload::Road,
        /// The length of each flood
        #[arg(long, default_value_t = 15)]
        seconds: u64,
    },
    /// Load a cluster that something else breaks, until SIGTERM, and write a record
    Load {
        #[command(flatten)]
        client: Recording,
        #[command(flatten)]
        shape: Shape,
    },
    /// After every load has ended and all is repaired, read the whole trunk back into a record
    Audit {
        #[command(flatten)]
        client: Recording,
        #[command(flatten)]
        share: Share,
    },
    /// Restore the backup of a `load --backups` on this machine, and read that back into a record
    Restore {
        #[command(flatten)]
        client: Recording,
        /// How many replicas the new cluster has
        #[arg(long, default_value_t = 3)]
        new_replicas: usize,
    },
    /// Flip bits in every file below a folder, and cut some short
    Damage { folder: PathBuf },
    /// Judge all the records of one trunk, the audit's among them
    Check {
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
    /// Judge the records that a run of `reviews` has kept
    CheckReviews {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// The length of that run's weeks
        #[arg(long)]
        week_s: Option<u64>,
    },
}

#[derive(clap::Args)]
struct Recording {
    #[command(flatten)]
    access: Access,
    /// The record to write
    #[arg(long)]
    record: PathBuf,
    /// A folder for node caches and working copies
    #[arg(long)]
    work_dir: PathBuf,
}

fn main() -> Result<ExitCode> {
    let command = Command::parse();
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let is_kept = tokio::runtime::Runtime::new()?.block_on(run(command))?;
    Ok(if is_kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Gives whether every promise was kept.
async fn run(command: Command) -> Result<bool> {
    match command {
        Command::Suite { plan, shape, rounds, only } => {
            on_rig(&plan, Build::Cramped, async |rig| {
                let faults =
                    possible(if only.is_empty() { Fault::value_variants() } else { &only }, rig)?;
                let findings =
                    suite::run(rig, &shape, &faults, rounds, |line| eprintln!("{line}")).await?;
                println!(
                    "{} replicas, seed {}, {rounds} rounds\n{findings}",
                    plan.replicas, shape.seed
                );
                Ok(findings.violations.is_empty())
            })
            .await
        }
        Command::Reviews { plan, options, only } => {
            on_rig(&plan, Build::Cramped, async |rig| {
                let faults = possible(if only.is_empty() { reviews::FAULTS } else { &only }, rig)?;
                let progress = |line: &str| eprintln!("{line}");
                reviews::run(rig, &options, plan.week_s, &faults, progress).await.map(show)
            })
            .await
        }
        Command::CheckReviews { records, week_s } => {
            let records =
                records.iter().map(|path| record::read(path)).collect::<Result<Vec<_>>>()?;
            Ok(show(reviews::judge(&records.concat(), week_s)))
        }
        Command::Failover { plan, trials } => {
            on_rig(&plan, Build::Default, async |rig| failover::run(rig, &trials).await.map(show))
                .await
        }
        Command::LostRegion { plan, shape } => {
            ensure!(plan.garage.is_some(), "both blob stores are Garage; give --garage");
            let plan = Plan { replicas: 5, far_region: true, ..plan };
            on_rig(&plan, Build::TwoStores, async |rig| {
                lost_region::run(rig, &shape, |line| eprintln!("{line}")).await.map(show)
            })
            .await
        }
        Command::Overload { plan, setting } => {
            on_rig(&plan, Build::Default, async |rig| overload::run(rig, &setting).await.map(show))
                .await
        }
        Command::Attacks { plan, options } => {
            ensure!(plan.dir.is_none(), "each attack needs a new cluster; set TMPDIR, not --dir");
            let mut all = attacks::Attack::value_variants().to_vec();
            all.retain(|attack| options.percent >= 100 || !attack.needs_full_size());
            let mut is_kept = true;
            for attack in if options.only.is_empty() { &all } else { &options.only } {
                let test =
                    async |rig: &mut Rig| attacks::run(rig, *attack, &options).await.map(show);
                // No link is cut, so the nodes need no addresses of their own.
                is_kept &= on_new_rig(&plan, attack.build(), false, test).await?;
            }
            Ok(is_kept)
        }
        Command::Git { plan, options } => {
            // No link is cut, so the nodes need no addresses of their own.
            on_new_rig(&plan, Build::GitGateways, false, async |rig| {
                let findings = git::run(rig, &options, |line| eprintln!("{line}")).await?;
                println!("{options:?}\n{findings}");
                Ok(findings.violations.is_empty())
            })
            .await
        }
        Command::Flood { access, road, seconds } => {
            overload::flood_cluster(&access, &road, Duration::from_secs(seconds)).await.map(show)
        }
        Command::Load { client, shape } => {
            let mut terminated = signal(SignalKind::terminate())?;
            let shared = Shared::new(client.access, &client.record)?;
            let load = Load::start(&shared, &shape, &client.work_dir)?;
            while tokio::time::timeout(Duration::from_secs(10), terminated.recv()).await.is_err() {
                eprintln!("{} s: head {:?}", shared.recorder.now_us() / 1_000_000, shared.newest);
            }
            load.stop().await;
            shared.recorder.finish().map(|()| true)
        }
        Command::Audit { client, share } => {
            let shared = Shared::new(client.access, &client.record)?;
            audit(&shared, &client.work_dir, share).await?;
            shared.recorder.finish().map(|()| true)
        }
        Command::Restore { client, new_replicas } => {
            restore(&client.access, &client.work_dir, &client.record, new_replicas)
                .await
                .map(|()| true)
        }
        Command::Damage { folder } => {
            disk::damage(&folder, &mut StdRng::from_os_rng())?;
            Ok(true)
        }
        Command::Check { records } => {
            let records =
                records.iter().map(|path| record::read(path)).collect::<Result<Vec<_>>>()?;
            let findings = check(&records);
            println!("{findings}");
            Ok(findings.violations.is_empty())
        }
    }
}

fn show((report, is_met): (String, bool)) -> bool {
    println!("{}", report.trim_end());
    is_met
}

/// Runs a test on a new cluster, whose folder is kept if the test fails.
async fn on_rig(
    plan: &Plan,
    build: Build,
    test: impl AsyncFnOnce(&mut Rig) -> Result<bool>,
) -> Result<bool> {
    on_new_rig(plan, build, network::confine()?, test).await
}

async fn on_new_rig(
    plan: &Plan,
    build: Build,
    is_confined: bool,
    test: impl AsyncFnOnce(&mut Rig) -> Result<bool>,
) -> Result<bool> {
    let dir = match &plan.dir {
        Some(dir) => std::fs::create_dir(dir).and_then(|()| dir.canonicalize())?,
        None => tempfile::TempDir::with_prefix("faults-")?.keep(),
    };
    let outcome =
        async { test(&mut Rig::start(plan, &dir, build, is_confined).await?).await }.await;
    if plan.dir.is_none() && matches!(outcome, Ok(true)) {
        Rig::remove(&dir).await?;
    } else {
        eprintln!("The nodes' logs and the record are in {}", dir.display());
    }
    outcome
}

/// Leaves out the faults that this machine cannot make, and says so. CI must make them all.
fn possible(faults: &[Fault], rig: &Rig) -> Result<Vec<Fault>> {
    let mut skipped: Vec<String> = Vec::new();
    let needs_root = faults.iter().filter(|fault| fault.lack(rig) == Some("root"));
    skipped.extend(needs_root.map(|fault| format!("{fault:?}, for want of root")));
    skipped.extend(rig.network.is_none().then(|| "overlay checkouts, for want of root".into()));
    skipped.extend((!has_fuse()).then(|| "mounts, for want of /dev/fuse".into()));
    skipped.iter().for_each(|what| eprintln!("SKIPPED {what}"));
    ensure!(skipped.is_empty() || std::env::var("CI").as_deref() != Ok("true"), "CI skips nothing");
    Ok(faults.iter().copied().filter(|fault| fault.lack(rig).is_none()).collect())
}
