//! Hosts, network and clients, stepped together; and the levers that tests pull.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot::error::TryRecvError;
use trunkline_consensus::{Config, Consensus, Member, MemberStatus, Role, Status};
use trunkline_trunk::{Ledger, Table};

use crate::check::{self, Violation};
use crate::clients::Clients;
use crate::disk::{Disk, Image};
use crate::host::Host;
use crate::machine::ledger;
use crate::network::{Network, Port, Quality};

const TICK: Duration = Duration::from_millis(2);
/// How long anything that must happen may take, once nothing stands in its way.
const PATIENCE: Duration = Duration::from_secs(30);

/// What to simulate.
#[derive(Clone, Copy)]
pub struct Options {
    /// The number of founders.
    pub replicas: usize,
    /// The last word on each replica's configuration.
    pub configure: fn(&mut Config),
    /// A planted bug: the log acknowledges without an fsync.
    pub skip_fsync: bool,
    /// A planted bug: the land rule finds no change id.
    pub forget_change_ids: bool,
}

impl Options {
    /// No bug is planted.
    pub fn new(replicas: usize) -> Self {
        Self { replicas, configure: |_| {}, skip_fsync: false, forget_change_ids: false }
    }
}

/// A cluster under load. Hosts go by their numbers.
pub struct World {
    pub(crate) hosts: Vec<Host>,
    pub(crate) network: Arc<Mutex<Network>>,
    pub(crate) clients: Clients,
    pub(crate) random: StdRng,
    options: Options,
    now: Duration,
}

impl World {
    /// Creates the cluster and starts its replicas.
    pub fn new(seed: u64, options: Options) -> Self {
        let mut world = Self {
            hosts: Vec::new(),
            network: Arc::default(),
            clients: Clients::default(),
            random: StdRng::seed_from_u64(seed),
            options,
            now: Duration::ZERO,
        };
        let founders: Vec<Member> =
            (0..options.replicas).map(|number| world.add_host(&format!("r{number}")).1).collect();
        for host in 0..options.replicas {
            world.hosts[host].found(&founders);
            world.start(host);
        }
        world
    }

    /// Adds a host with an empty disk, not yet started.
    pub fn add_host(&mut self, name: &str) -> (usize, Member) {
        let number = self.hosts.len();
        let me = Member { name: name.to_owned(), address: number.to_string() };
        let seeds = (0..self.options.replicas).map(|host| host.to_string()).collect();
        let mut config = Config::new("simulated", me.clone(), seeds);
        // Small, so that logs are cut and snapshots sent all the time.
        config.log_keep_count = self.random.random_range(5..100);
        config.log_cache_bytes = self.random.random_range(0..20_000);
        (self.options.configure)(&mut config);
        let disk = Disk::default();
        disk.contents().skips_fsync = self.options.skip_fsync;
        self.hosts.push(Host { config, disk, process: None, has_forgotten: false });
        self.restore_disk_speed(number);
        (number, me)
    }

    /// The time since the cluster was created.
    pub fn now(&self) -> Duration {
        self.now
    }

    fn step(&mut self) {
        self.now += TICK;
        self.network.lock().step(self.now, &mut self.random);
        for (number, host) in self.hosts.iter_mut().enumerate() {
            let _span = tracing::error_span!("at", now = ?self.now, host = number).entered();
            host.step(TICK);
        }
        self.clients.step(self.now, &self.hosts, &mut self.random);
    }

    /// Lets time pass.
    pub fn run_for_ms(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.now < end {
            self.step();
        }
    }

    /// Lets time pass until `is_done`, which must not take long.
    pub fn run_until(&mut self, what: &str, mut is_done: impl FnMut(&Self) -> bool) -> Result<(), Violation> {
        let end = self.now + PATIENCE;
        while !is_done(self) {
            if self.now >= end {
                let states: Vec<_> = (0..self.hosts.len()).map(|host| self.status(host)).collect();
                return Err(Violation::Stuck(format!("waiting until {what}: {states:?}")));
            }
            self.step();
        }
        Ok(())
    }

    /// Waits until every running replica has caught up and one leads, and returns that one.
    pub fn settle(&mut self) -> Result<usize, Violation> {
        let is_settled = |world: &Self| {
            let mut running = world.hosts.iter().filter(|host| host.process.is_some());
            running.all(Host::is_ready) && world.leader().is_some()
        };
        self.run_until("every replica is ready", is_settled)?;
        Ok(self.leader().expect("the wait ended with a leader"))
    }

    /// Makes an operator's call on a replica, and waits for its outcome.
    pub fn call<F>(&mut self, host: usize, request: impl FnOnce(Consensus) -> F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let mut outcome = self.hosts[host].call(request);
        loop {
            match outcome.try_recv() {
                Ok(outcome) => return outcome,
                Err(TryRecvError::Empty) => self.step(),
                Err(TryRecvError::Closed) => panic!("host {host} is down"),
            }
        }
    }

    /// `None` while the host is down.
    pub fn status(&self, host: usize) -> Option<Status> {
        Some(self.hosts[host].process.as_ref()?.consensus.status().borrow().clone())
    }

    /// The members, as a running host sees them.
    pub fn members(&self, host: usize) -> Vec<MemberStatus> {
        self.hosts[host].process.as_ref().map(|p| p.consensus.members()).unwrap_or_default()
    }

    /// Of those that take themselves for the leader, the one in the latest term.
    pub fn leader(&self) -> Option<usize> {
        let statuses = (0..self.hosts.len()).filter_map(|host| Some((host, self.status(host)?)));
        let leaders = statuses.filter(|(_, status)| status.role == Role::Leader);
        leaders.max_by_key(|(_, status)| status.term).map(|(host, _)| host)
    }

    /// The newest number on a host's disk.
    pub fn head(&self, host: usize) -> u64 {
        ledger(&self.hosts[host].disk).head.0
    }

    /// When each land was acknowledged.
    pub fn acknowledgements(&self) -> Vec<Duration> {
        self.clients.record.acknowledgements()
    }

    /// The longest that any running replica has kept a client waiting.
    pub fn slowest_answer(&self) -> Duration {
        self.clients.slowest_answer
    }

    /// Sends all requests to these hosts; with none, to any.
    pub fn direct_clients_to(&mut self, hosts: &[usize]) {
        self.clients.targets = hosts.to_vec();
    }

    /// Replaces the clients with new ones who have seen nothing, as after an accepted loss.
    pub fn forget_clients(&mut self) {
        self.clients.forget();
    }

    /// Starts a host's process, unless it runs.
    pub fn start(&mut self, host: usize) {
        if self.hosts[host].process.is_none() {
            let port = Port::listen(host, self.network.clone());
            self.hosts[host].start(port, self.random.random(), self.options.forget_change_ids);
        }
    }

    /// `kill -9`: connections close, and unsynced writes stay.
    pub fn kill(&mut self, host: usize) {
        self.hosts[host].process = None;
    }

    /// Connections go silent, and unsynced writes are lost.
    pub fn cut_power(&mut self, host: usize) {
        self.kill(host);
        self.network.lock().silence(host);
        self.hosts[host].disk.replace(self.copy_disk(host));
    }

    /// A copy of what is durable on the host's disk.
    pub fn copy_disk(&self, host: usize) -> Image {
        self.hosts[host].disk.contents().durable.clone()
    }

    /// Kills the process and swaps its disk's contents.
    pub fn replace_disk(&mut self, host: usize, image: Image) {
        self.kill(host);
        self.hosts[host].disk.replace(image);
        self.hosts[host].has_forgotten = true;
    }

    /// Kills the process and damages its log, so that opening finds it or only reading does.
    pub fn damage_log(&mut self, host: usize, is_obvious: bool) {
        let mut image = self.hosts[host].disk.contents().cached.clone();
        image.log.damage(is_obvious);
        self.replace_disk(host, image);
    }

    /// Changes the digest of a running replica's state, as a wrongly applied command would.
    pub fn corrupt_state(&mut self, host: usize) {
        let disk = &self.hosts[host].disk;
        let right = ledger(disk);
        let encode = |ledger: &Ledger| postcard::to_stdvec(ledger).expect("a ledger encodes");
        for ((table, _), value) in &mut disk.contents().cached.state.tables.0 {
            if *table == Table::Singles && *value == encode(&right) {
                *value = encode(&Ledger { digest: [0xee; 32], ..right }).into();
            }
        }
    }

    /// Makes the host's writes fail, or work again.
    pub fn set_disk_full(&mut self, host: usize, is_full: bool) {
        self.hosts[host].disk.contents().is_full = is_full;
    }

    /// Sets how long the host's fsync takes.
    pub fn slow_disk(&mut self, host: usize, sync_time_ms: u64) {
        self.hosts[host].disk.contents().sync_time = Duration::from_millis(sync_time_ms);
    }

    pub(crate) fn restore_disk_speed(&mut self, host: usize) {
        let sync_time_ms = self.random.random_range(0..8);
        self.slow_disk(host, sync_time_ms);
    }

    /// Freezes a process, or wakes it to a clock that has gone on.
    pub fn set_paused(&mut self, host: usize, is_paused: bool) {
        if let Some(process) = &mut self.hosts[host].process {
            process.is_paused = is_paused;
        }
    }

    /// Holds up all that `senders` send to `receivers`.
    pub fn cut_one_way(&mut self, senders: &[usize], receivers: &[usize]) {
        let pairs = senders.iter().flat_map(|from| receivers.iter().map(move |to| (*from, *to)));
        self.network.lock().cut.extend(pairs);
    }

    /// Holds up all traffic between two sides.
    pub fn cut(&mut self, one: &[usize], other: &[usize]) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Ends every partition.
    pub fn heal(&mut self) {
        self.network.lock().cut.clear();
    }

    /// Delays the host's packets by up to this much, and loses this share of them.
    pub fn degrade_links(&mut self, host: usize, delay_ms_max: u64, loss: f64) {
        let quality = Quality { delay_max: Duration::from_millis(delay_ms_max), loss };
        self.network.lock().quality.insert(host, quality);
    }

    /// Every host but `excluded`.
    pub fn all_but(&self, excluded: &[usize]) -> Vec<usize> {
        (0..self.hosts.len()).filter(|host| !excluded.contains(host)).collect()
    }

    /// Ends every fault but that hosts are down.
    pub(crate) fn calm(&mut self) {
        self.heal();
        self.network.lock().quality.clear();
        for host in 0..self.hosts.len() {
            self.restore_disk_speed(host);
            self.set_disk_full(host, false);
            self.set_paused(host, false);
        }
    }

    /// Ends all faults, waits until every land has a verdict and the running replicas are level,
    /// and checks the clients' record.
    pub fn finish(&mut self) -> Result<(), Violation> {
        self.calm();
        self.direct_clients_to(&[]);
        self.settle()?;
        self.clients.is_winding_down = true;
        self.run_until("every land has a verdict", |world| world.clients.are_idle())?;
        let running: Vec<Disk> =
            self.hosts.iter().filter(|h| h.process.is_some()).map(|h| h.disk.clone()).collect();
        let are_level = |_: &Self| running.iter().all(|disk| ledger(disk).head == ledger(&running[0]).head);
        self.run_until("the replicas are level", are_level)?;
        self.run_for_ms(200);
        for disk in &running {
            check::check(&self.clients.record, &check::read_trunk(disk))?;
        }
        self.run_until("the states are equal", |_| running.iter().all(|disk| ledger(disk) == ledger(&running[0])))
    }
}
