//! A machine: a disk, and at times a replica's process with a runtime and a clock of its own.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::{Builder, RngSeed, Runtime};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use trunkline_auth::SigningKey;
use trunkline_consensus::{Config, Consensus, Member, create_cluster};
use trunkline_derived::Derived;
use trunkline_replica::Limits;
use trunkline_replica::{Replica, ReplicaComponents, State, StoreWitness, Threads, TrunkTakeover};
use trunkline_state::StateInfo;
use trunkline_store::{ClusterStores, Endpoints};

use crate::Bug;
use crate::databases::DiskFolder;
use crate::disk::Disk;
use crate::losses::Lineage;
use crate::machine::SlowState;
use crate::network::Port;

/// Just above a usual land, so that a long one need not be large.
pub(crate) const ENTRY_BYTES: usize = 640;

pub(crate) struct Process {
    pub consensus: Consensus,
    pub replica: Replica,
    pub state: State,
    pub strays: Arc<AtomicBool>,
    _tasks: JoinSet<()>,
    runtime: Runtime,
    pub is_paused: bool,
    /// Time that has passed without the process seeing it: a pause, or a jump of its clock.
    pub unseen: Duration,
}

pub(crate) struct Host {
    pub config: Config,
    /// What the replica is told about its machine.
    pub is_starved: tokio::sync::watch::Sender<bool>,
    pub limits: Limits,
    pub lineage: Lineage,
    pub disk: Disk,
    pub process: Option<Process>,
    /// Where its state stood when its last process ended.
    pub last_info: StateInfo,
    /// Its disk has lost something that it promised, and it has not caught up since.
    pub has_forgotten: bool,
    /// What was durable on the disk when that was last replaced.
    pub replaced_disk: Option<crate::Image>,
}

fn runtime(seed: u64) -> Runtime {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true);
    builder.rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.build().expect("a runtime without threads or I/O always builds")
}

/// Runs a process's tasks until `work` ends, and then panics if any of them did.
///
/// Tokio can shut a runtime down at a task's panic. But if dropping the other tasks then wakes one of
/// them, tokio aborts the whole simulation.
fn drive<T>(runtime: &Runtime, work: impl Future<Output = T>) -> T {
    thread_local!(static HAS_PANICKED: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            HAS_PANICKED.set(true);
            print(panic);
        }));
    });
    HAS_PANICKED.set(false);
    let outcome = runtime.block_on(work);
    assert!(!HAS_PANICKED.get(), "a task of a replica panicked");
    outcome
}

/// Each piece of work is a task that starts a little late, so that pieces overtake each other.
fn threads(disk: Disk, seed: u64) -> Threads {
    let random = Mutex::new(StdRng::seed_from_u64(seed));
    Threads::new(move |work| {
        let (mut random, delay_max) = (random.lock(), disk.contents().thread_delay_max);
        let (turns, delay) =
            (random.random_range(0..3), random.random_range(Duration::ZERO..=delay_max));
        tokio::spawn(async move {
            for _ in 0..turns {
                tokio::task::yield_now().await;
            }
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            work.await;
        });
    })
}

impl Host {
    pub fn found(&self, members: &[Member]) {
        let (config, disk) = (&self.config, &self.disk);
        let state = State::new(DiskFolder::state(disk, None), threads(disk.clone(), 0));
        let created = create_cluster(&config.cluster_id, members, &config.me.name, disk, &state);
        drive(&runtime(0), created).expect("the disk is new");
        disk.write_back();
    }

    pub fn start(&mut self, port: Port, endpoints: Vec<Endpoints>, entropy: u64, bug: Option<Bug>) {
        let (runtime, disk, strays) = (runtime(entropy), &self.disk, Arc::<AtomicBool>::default());
        let state = State::new(DiskFolder::state(disk, bug), threads(disk.clone(), entropy));
        let machine =
            SlowState { state: state.clone(), disk: disk.clone(), bug, strays: strays.clone() };
        let Lineage { trunk, earlier_trunks, survivor, members } = self.lineage.clone();
        let earlier_trunk_count = earlier_trunks.len();
        let trunks = [&earlier_trunks[..], &[trunk]].concat();
        let connect =
            || ClusterStores::behind(endpoints.clone(), trunks.clone(), state.recorded_stores());
        let started = async {
            let earlier_cluster_ids = earlier_trunks.iter().map(ToString::to_string).collect();
            let takeover = TrunkTakeover::new(earlier_trunks, members, state.clone(), connect());
            let config = Config {
                entropy,
                cluster_id: trunk.to_string(),
                earlier_cluster_ids,
                takeover: (survivor == self.config.me.name).then(|| Arc::new(takeover) as _),
                ..self.config.clone()
            };
            let witness = Arc::new(StoreWitness::new(connect().blobs().clone(), trunk));
            let (machine, log) = (Arc::new(machine), Arc::new(disk.clone()));
            Consensus::start(config, machine, log, Arc::new(port), witness).await
        };
        let consensus = drive(&runtime, started).expect("the disk is this replica's");
        let derived = Derived::open(DiskFolder::derived(disk), self.limits.tree_cache_bytes);
        let (replica, _tasks) = {
            let _inside = runtime.enter();
            Replica::start(ReplicaComponents {
                sign_in: Default::default(),
                git_gateways: Vec::new(),
                caching_nodes: Vec::new(),
                member_urls: Default::default(),
                name: self.config.me.name.clone(),
                limits: self.limits,
                background: Default::default(),
                admission: None,
                entry_bytes: ENTRY_BYTES,
                key: SigningKey::generate(trunk),
                earlier_trunk_count,
                log: consensus.clone(),
                state: state.clone(),
                derived: derived.expect("an empty database always opens"),
                stores: connect(),
            })
        };
        let (is_paused, unseen) = (false, Duration::ZERO);
        self.process =
            Some(Process { consensus, replica, state, strays, _tasks, runtime, is_paused, unseen });
    }

    /// Its destructors run, unlike a killed process's, so what they do to the disk is undone.
    pub fn kill(&mut self) {
        self.last_info = self.info();
        let cached = self.disk.contents().cached.clone();
        let durable = self.disk.contents().durable.clone();
        self.process = None;
        let mut disk = self.disk.contents();
        (disk.cached, disk.durable) = (cached, durable);
    }

    pub fn info(&self) -> StateInfo {
        self.process.as_ref().map_or(self.last_info, |process| process.state.info())
    }

    pub fn is_ready(&self) -> bool {
        self.process.as_ref().is_some_and(|p| p.consensus.status().borrow().role.is_ready())
    }

    /// The id of the disk that the replica runs on.
    pub fn replica_id(&self) -> Option<u64> {
        self.process.as_ref()?.consensus.replica_id()
    }

    pub fn voter_sets(&self) -> Vec<BTreeSet<u64>> {
        self.process.as_ref().map_or(Vec::new(), |process| process.consensus.voter_sets())
    }

    /// A replica reports a term only once it takes part in Raft. Before the first election there is
    /// no term, but it then waits for nothing but a leader.
    pub fn has_passed_guard(&self) -> bool {
        self.process.as_ref().is_some_and(|process| {
            let status = process.consensus.status().borrow().clone();
            status.term > 0 || status.waiting_for.as_deref() == Some("a leader")
        })
    }

    pub fn step(&mut self, tick: Duration) {
        let Some(process) = &mut self.process else { return };
        if process.is_paused {
            process.unseen += tick;
            return;
        }
        let unseen = std::mem::take(&mut process.unseen);
        drive(&process.runtime, async {
            if !unseen.is_zero() {
                tokio::time::advance(unseen).await;
            }
            tokio::time::sleep(tick).await;
        });
        if self.has_forgotten && self.is_ready() && !self.disk.contents().cached.log.is_damaged() {
            self.has_forgotten = false;
        }
    }

    /// Runs an operator's request inside the process.
    pub fn call<F>(&self, request: impl FnOnce(Consensus) -> F) -> oneshot::Receiver<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.spawn(|process| request(process.consensus.clone()))
    }

    /// If the process is down or dies, the sender is dropped.
    pub fn spawn<F>(&self, request: impl FnOnce(&Process) -> F) -> oneshot::Receiver<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        if let Some(process) = &self.process {
            let request = request(process);
            process.runtime.spawn(async move { _ = sender.send(request.await) });
        }
        receiver
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "a task of a replica panicked"]
    fn a_panic_in_a_task_that_nobody_awaits_fails_the_run() {
        let runtime = runtime(0);
        runtime.spawn(async { panic!("an assertion failed") });
        drive(&runtime, async { tokio::time::sleep(Duration::from_millis(1)).await });
    }
}
