//! Runs real `git` clients beside native writers, while gateways, caches and replicas fail.
//!
//! `pusher` and `writer` only write the [`record`]. Afterwards `audit` reads the trunk, and clones every
//! repository from both gateways and from a gateway whose disk was emptied. [`check`] judges it all.

mod audit;
pub mod check;
mod command;
mod pusher;
pub mod record;
mod writer;

use std::fs::{self, File};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::check::{Findings, check};
use self::command::Git;
use self::pusher::Pusher;
use self::record::{Event, Operation, Span};
use self::writer::Writer;
use crate::rig::{Rig, Role, disk};

/// The folders that pushers clone. One lies inside another, and one's name starts with another's.
const VIEWS: [&str; 4] = ["app", "app/lib", "app-2", "deep/er/still"];
/// How long after the last fault every client must have finished.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);

/// The size of a run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How many developers use Git
    #[arg(long, default_value_t = 200)]
    pushers: usize,
    /// How many native clients land beside them
    #[arg(long, default_value_t = 8)]
    writers: usize,
    /// A native client's mean pause between lands, in milliseconds
    #[arg(long, default_value_t = 200)]
    writer_pause_ms: u64,
    /// How often each fault happens, at least
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// Go on until the trunk has this many lands
    #[arg(long, default_value_t = 0)]
    lands: u64,
    /// The mean length of a fault, and of the pause after it, in milliseconds
    #[arg(long, default_value_t = 2000)]
    fault_ms: u64,
    /// Decides the order of the faults, and what the clients edit
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Kill,
    Pause,
    /// The node is killed, and returns with an empty disk.
    Wipe,
}

#[derive(Clone, Copy, Debug)]
enum Target {
    Gateway,
    Cache,
    Leader,
    Everything,
}

/// What all clients share.
struct Clients {
    gateways: Vec<String>,
    caches: Vec<String>,
    /// How many files of each view the clients compete for.
    shared_file_count: usize,
    began: Instant,
    events: Mutex<Vec<Event>>,
    /// Cancelled when the faults are over.
    stop: CancellationToken,
    stopped_at: OnceLock<Instant>,
}

impl Clients {
    fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    fn since(&self, sent_us: u64) -> Span {
        Span { sent_us, done_us: self.now_us() }
    }

    fn add(&self, event: Event) {
        self.events.lock().push(event);
    }

    fn add_failure(&self, outcome: Result<()>) {
        if let Err(error) = outcome {
            self.add(Event::Stuck { what: format!("{error:#}") });
        }
    }

    fn shared_path(&self, view: &str, random: &mut StdRng) -> String {
        let number = random.random_range(0..self.shared_file_count);
        format!("{view}/shared/{}/{number}", number % 16)
    }

    fn expect_recovery(&self) -> Result<()> {
        let is_late = self.stopped_at.get().is_some_and(|at| at.elapsed() > RECOVERY_TIMEOUT);
        ensure!(!is_late, "a client still fails long after the last fault");
        Ok(())
    }
}

/// Runs the clients and the faults, writes `record.zst` in the rig's folder, and judges that record.
pub async fn run(rig: &mut Rig, options: &Options, progress: impl Fn(&str)) -> Result<Findings> {
    let clients = &Arc::new(Clients {
        gateways: rig.members(Role::Git).into_iter().map(|index| rig.nodes[index].url()).collect(),
        caches: rig.access.caches.clone(),
        // Most pushes then succeed, and many conflict.
        shared_file_count: 4 * options.pushers + options.lands as usize / 400,
        began: Instant::now(),
        events: Mutex::default(),
        stop: CancellationToken::new(),
        stopped_at: OnceLock::new(),
    });
    let mut random = StdRng::seed_from_u64(options.seed);
    let users = stream::iter(0..options.pushers).map(|number| new_user(rig, number));
    let users: Vec<Git> = users.buffered(8).try_collect().await?;
    let mut new_writer = |name: String| {
        let (api, random) = (rig.access.http1()?, StdRng::from_rng(&mut random));
        anyhow::Ok(Writer {
            clients: clients.clone(),
            api,
            random,
            name,
            own_files: Default::default(),
        })
    };
    let first_files = VIEWS.map(|view| (format!("{view}/first"), Operation::Append));
    new_writer("first".into())?.land("first".into(), first_files.into()).await?;
    let mut tasks = JoinSet::new();
    for number in 0..options.writers {
        tasks.spawn(new_writer(format!("native-{number}"))?.run(options.writer_pause_ms));
    }
    for (number, git) in users.into_iter().enumerate() {
        let (clients, random) = (clients.clone(), StdRng::from_rng(&mut random));
        tasks.spawn(async move { Pusher::new(&clients, git, number, random).run().await });
    }
    clients.add_failure(inject_faults(rig, clients, options, &mut random, &progress).await);
    clients.stopped_at.get_or_init(Instant::now);
    clients.stop.cancel();
    tasks.join_all().await.into_iter().for_each(|outcome| clients.add_failure(outcome));
    clients.add_failure(audit(rig, clients, &progress).await);

    let events = clients.events.lock();
    let mut record = zstd::Encoder::new(File::create(rig.dir.join("record.zst"))?, 3)?;
    for event in events.iter() {
        std::io::Write::write_all(&mut record, (serde_json::to_string(event)? + "\n").as_bytes())?;
    }
    record.finish()?;
    Ok(check(&events))
}

async fn new_user(rig: &Rig, number: usize) -> Result<Git> {
    let name = format!("pusher-{number}");
    let created = rig.admin(&["token", "create", "--name", &name, "--role", "land"]).await?;
    let token = created["token"].as_str().context("`token create` printed no token")?.into();
    Ok(Git { folder: rig.dir.join("clients").join(name), token, ca: rig.access.ca.clone() })
}

/// The cluster recovers after each fault, so at most one replica lacks its data at any time.
async fn inject_faults(
    rig: &mut Rig,
    clients: &Clients,
    options: &Options,
    random: &mut StdRng,
    progress: impl Fn(&str),
) -> Result<()> {
    let mut faults = vec![(Harm::Kill, Target::Everything)];
    for harm in [Harm::Kill, Harm::Pause, Harm::Wipe] {
        faults.extend([Target::Gateway, Target::Cache, Target::Leader].map(|it| (harm, it)));
    }
    let (mut rounds, mut head) = (0, 0);
    while rounds < options.rounds || head < options.lands {
        rounds += 1;
        faults.shuffle(random);
        for (harm, target) in &faults {
            let [calm, length] = [(); 2].map(|()| {
                Duration::from_millis(options.fault_ms).mul_f64(random.random_range(0.5..1.5))
            });
            sleep(calm).await;
            let mut any = |role| Vec::from_iter(rig.members(role).choose(random).copied());
            let nodes = match target {
                Target::Gateway => any(Role::Git),
                Target::Cache => any(Role::Cache),
                Target::Leader => rig.leader().await.map_or(any(Role::Replica), |it| vec![it]),
                Target::Everything => {
                    [Role::Replica, Role::Cache, Role::Git].map(|role| rig.members(role)).concat()
                }
            };
            let (at_us, name) = (clients.now_us(), format!("{harm:?} {target:?}"));
            progress(&format!("{:7.1} s, head {head}: {name}", at_us as f64 / 1e6));
            clients.add(Event::Fault { at_us, name });
            nodes.into_iter().try_for_each(|index| strike(rig, index, *harm))?;
            sleep(length).await;
            rig.reconnect_and_restart().await?;
            head = rig.wait_until_whole().await?;
        }
    }
    Ok(())
}

fn strike(rig: &mut Rig, index: usize, harm: Harm) -> Result<()> {
    let node = &mut rig.nodes[index];
    ensure!(!node.has_exited(), "{} ended by itself", node.name);
    match harm {
        Harm::Pause => node.signal(Signal::STOP),
        Harm::Kill => node.end(Signal::KILL),
        Harm::Wipe => {
            node.end(Signal::KILL);
            disk::empty(&node.data())?;
        }
    }
    Ok(())
}

async fn audit(rig: &mut Rig, clients: &Clients, progress: impl Fn(&str)) -> Result<()> {
    let step = |name: &str| progress(&format!("{:7.1} s: {name}", clients.now_us() as f64 / 1e6));
    let _ = fs::remove_dir_all(rig.dir.join("clients"));
    rig.reconnect_and_restart().await?;
    // A push that was killed may still be on its way, but not through a gateway that has restarted.
    let gateways = rig.members(Role::Git);
    gateways.iter().try_for_each(|index| strike(rig, *index, Harm::Kill))?;
    rig.start_members().await?;
    let head = rig.wait_until_whole().await?;
    step(&format!("reading {head} lands"));
    audit::lands(clients, &rig.access.http1()?, head).await?;
    for (index, is_rebuilt) in [(gateways[0], false), (gateways[1], false), (gateways[0], true)] {
        if is_rebuilt {
            strike(rig, index, Harm::Wipe)?;
            rig.start_members().await?;
            rig.wait_for(index).await?;
        }
        let (node, rig) = (&rig.nodes[index], &*rig);
        let name = &format!("{}{}", node.name, if is_rebuilt { " with an empty disk" } else { "" });
        step(&format!("cloning from {name}"));
        let clone = async |(number, repository): (usize, &str)| {
            let (token, ca) = (rig.access.token.clone(), rig.access.ca.clone());
            let git = Git { folder: rig.dir.join(format!("clone-{number}")), token, ca };
            let commits = audit::history(&git, &node.url(), repository).await?;
            let (gateway, repository) = (name.clone(), repository.into());
            clients.add(Event::History { gateway, repository, commits });
            anyhow::Ok(())
        };
        try_join_all(VIEWS.into_iter().chain([""]).enumerate().map(clone)).await?;
    }
    step("done");
    for node in rig.nodes.iter().filter(|node| node.is_member) {
        let log = fs::read(node.home.join("node.log"))?;
        ensure!(!String::from_utf8_lossy(&log).contains("panicked at"), "{} panicked", node.name);
    }
    Ok(())
}
