//! Hosts, network and clients, stepped together.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot::Receiver;
use tokio::sync::oneshot::error::TryRecvError;
use trunkline_consensus::{Config, Consensus, Member, MemberStatus, Role, Status};
use trunkline_replica::{Limits, Replica, State};
use trunkline_repo::RequestContext;
use trunkline_state::{StateInfo, find_change};
use trunkline_store::BlobStore;

use crate::check::{self, Violation};
use crate::clients::{Clients, Land, Verdict};
use crate::disk::Disk;
use crate::host::Host;
use crate::losses::Lineage;
use crate::network::Network;
use crate::requests::{ADMIN, change_id};
use crate::reviews::{self, Reviewers};
use crate::store::{self, Store};

const TICK: Duration = Duration::from_millis(2);
/// How long anything that must happen may take, once nothing stands in its way.
const PATIENCE: Duration = Duration::from_secs(30);

thread_local! {
    /// The time of the world that this thread runs, to stamp log lines with.
    pub static LOG_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// A mistake that the simulation must catch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bug {
    /// The log acknowledges without an fsync.
    AckBeforeFsync,
    /// The land rule finds no change id.
    NoChangeIdCheck,
    /// A mark drops all contents, also those that came after the ones that were stored.
    ContentsDroppedEarly,
    /// A replica that catches up by snapshot does not get the contents that are not stored yet.
    SnapshotWithoutContents,
    /// A land counts as judged by the current policies, whichever it was judged by.
    StaleJudgement,
}

/// What to simulate.
#[derive(Clone, Copy)]
pub struct Options {
    /// The number of members.
    pub replicas: usize,
    /// The last word on each replica's configuration.
    pub configure: fn(&mut Config),
    /// The bug to plant.
    pub bug: Option<Bug>,
    /// Whether drafts are reviewed and submitted beside the ordinary lands.
    pub has_reviews: bool,
    /// Whether a random run begins with one or two accepted losses of data.
    pub has_losses: bool,
    /// Whether the hosts are spread over three regions, of which the first two have a blob store.
    pub has_regions: bool,
}

impl Options {
    /// No bug is planted.
    pub fn new(replicas: usize) -> Self {
        Self {
            replicas,
            configure: |_| {},
            bug: None,
            has_reviews: false,
            has_losses: false,
            has_regions: false,
        }
    }
}

/// A cluster under load. Hosts go by their numbers.
pub struct World {
    pub(crate) hosts: Vec<Host>,
    pub(crate) network: Arc<Mutex<Network>>,
    pub(crate) stores: Vec<Store>,
    pub(crate) clients: Clients,
    pub(crate) reviewers: Reviewers,
    pub(crate) random: StdRng,
    pub(crate) options: Options,
    /// The lands that processes had applied when they were killed.
    pub(crate) applied_by_killed: BTreeSet<(usize, u64)>,
    /// The newest trunk, which a host gets only with its new configuration.
    pub(crate) lineage: Lineage,
    now: Duration,
}

impl World {
    /// Creates the cluster and starts its replicas.
    pub fn new(seed: u64, options: Options) -> Self {
        let mut world = Self {
            hosts: Vec::new(),
            network: Arc::default(),
            stores: (seed..=seed + u64::from(options.has_regions)).map(Store::new).collect(),
            clients: Clients::default(),
            reviewers: Reviewers::default(),
            random: StdRng::seed_from_u64(seed),
            options,
            applied_by_killed: BTreeSet::new(),
            lineage: Lineage::first(),
            now: Duration::ZERO,
        };
        world.stores.iter().for_each(|store| store.label(world.lineage.trunk));
        let members: Vec<Member> =
            (0..options.replicas).map(|number| world.add_host(&format!("r{number}")).1).collect();
        for host in 0..options.replicas {
            world.hosts[host].found(&members);
            world.start(host);
        }
        world
    }

    /// Adds a host with an empty disk, not yet started.
    pub fn add_host(&mut self, name: &str) -> (usize, Member) {
        let number = self.hosts.len();
        let me = Member { name: name.to_owned(), address: number.to_string() };
        let seeds = (0..self.options.replicas).map(|host| host.to_string()).collect();
        let mut config = Config::new(self.lineage.trunk.to_string(), me.clone(), seeds);
        config.generation = number as u64;
        // Small, so that logs are cut and snapshots sent all the time.
        config.log_keep_count = self.random.random_range(5..100);
        config.log_cache_bytes = self.random.random_range(0..20_000);
        config.software = trunkline_replica::software();
        let is_starved = tokio::sync::watch::Sender::new(false);
        config.is_starved = is_starved.subscribe();
        (self.options.configure)(&mut config);
        let disk = Disk::default();
        disk.contents().skips_fsync = self.options.bug == Some(Bug::AckBeforeFsync);
        // With the blob store down, the smaller backlog fills in a few seconds.
        let backlog_bytes_max = if self.random.random_bool(0.2) { 4000 } else { u64::MAX };
        let mut limits = Limits {
            backlog_bytes_max,
            upload_backlog_bytes_max: backlog_bytes_max,
            upload_keep_s: crate::requests::UPLOAD_KEEP.as_secs(),
            // Short, so that contents leave the replicas while the faults go on.
            stored_keep_s: 1,
            ..Limits::default()
        };
        if self.options.has_reviews {
            limits.week_s = reviews::WEEK.as_secs();
        }
        let last_info = StateInfo::default();
        self.hosts.push(Host {
            config,
            is_starved,
            limits,
            lineage: self.lineage.clone(),
            disk,
            process: None,
            last_info,
            replaced_disk: None,
            has_forgotten: false,
        });
        self.restore_disk_speed(number);
        (number, me)
    }

    /// The time since the cluster was created.
    pub fn now(&self) -> Duration {
        self.now
    }

    fn step(&mut self) {
        self.now += TICK;
        LOG_TIME.set(self.now);
        self.network.lock().step(self.now, &mut self.random);
        for (number, host) in self.hosts.iter_mut().enumerate() {
            let _span = tracing::error_span!("on", host = number).entered();
            host.step(TICK);
        }
        self.clients.step(self.now, &self.hosts, &mut self.random);
        if self.options.has_reviews {
            self.reviewers.step(self.now, &self.hosts, &mut self.random);
        }
    }

    /// Lets time pass.
    pub fn run_for_ms(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.now < end {
            self.step();
        }
    }

    /// Lets time pass until `is_done`, which must not take long.
    pub fn run_until(
        &mut self,
        what: &str,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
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
        let outcome = self.start_call(host, request);
        self.wait_for(outcome)
    }

    /// Like [`Self::call`], without the wait.
    pub fn start_call<F>(
        &self,
        host: usize,
        request: impl FnOnce(Consensus) -> F,
    ) -> Receiver<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.hosts[host].call(request)
    }

    /// Starts a request of an administrator on a replica, with a connection to the blob store.
    pub fn send<F>(
        &self,
        host: usize,
        request: impl FnOnce(Replica, RequestContext, BlobStore) -> F,
    ) -> Receiver<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let store = BlobStore::behind(store::endpoints(&self.stores, host).remove(0));
        self.hosts[host].spawn(|process| request(process.replica.clone(), ADMIN.clone(), store))
    }

    /// What a request needs in order to come from a token with this name and the role `land`.
    pub fn writer(name: &str) -> RequestContext {
        crate::requests::context_of(name, trunkline_protocol::Role::Land, None)
    }

    /// Lets time pass until a request has its outcome.
    pub fn wait_for<T>(&mut self, mut outcome: Receiver<T>) -> T {
        loop {
            match outcome.try_recv() {
                Ok(outcome) => return outcome,
                Err(TryRecvError::Empty) => self.step(),
                Err(TryRecvError::Closed) => panic!("the request's host is down"),
            }
        }
    }

    /// `None` while the host is down.
    pub fn status(&self, host: usize) -> Option<Status> {
        Some(self.hosts[host].process.as_ref()?.consensus.status().borrow().clone())
    }

    /// Whether a host's replica has a floor, and takes part in Raft.
    pub fn has_passed_guard(&self, host: usize) -> bool {
        self.hosts[host].has_passed_guard()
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

    /// The newest number that a host has, or had when its process ended.
    pub fn head(&self, host: usize) -> u64 {
        self.hosts[host].info().head.0
    }

    /// How many contents the host holds that no mark covers yet.
    pub fn backlog(&self, host: usize) -> u64 {
        self.hosts[host].info().objects_to_store()
    }

    /// How often a file of an acknowledged land has been read back.
    pub fn files_read(&self) -> usize {
        self.clients.record.revisits.len()
    }

    fn running_states(&self) -> Vec<State> {
        self.hosts.iter().filter_map(|host| Some(host.process.as_ref()?.state.clone())).collect()
    }

    /// Checks that no running replica has dropped a content that the blob store lacks.
    pub fn check_contents(&self) -> Result<(), Violation> {
        let check = |state| check::check_contents(&self.clients.record, state, &self.stores);
        self.running_states().iter().try_for_each(check)
    }

    /// How many entries a host's log holds.
    pub fn log_length(&self, host: usize) -> usize {
        self.hosts[host].disk.contents().cached.log.length()
    }

    /// Lets `grace_ms` pass for answers that are on their way, and then counts the lands that are
    /// acknowledged within `duration_ms`.
    ///
    /// The retry of a land that is on the trunk needs no quorum, so it is not counted. That is known
    /// in two cases. Either a replica gave the same acknowledgement in time, and that answer was lost.
    /// Or its client sent it again after this call, and a replica had applied it: before this call,
    /// or in time and from the logs of a majority.
    ///
    /// Nor is a request from before this call counted if a process had applied its land when it was
    /// killed. A follower that has the verdict waits a moment for that land, which a dead leader
    /// never sends.
    pub fn count_new_lands_within_ms(&mut self, grace_ms: u64, duration_ms: u64) -> usize {
        let (called, mut applied) = (self.now, self.applied_lands(&self.running_states()));
        self.run_for_ms(grace_ms);
        let (lost, began) = (self.clients.lost_acknowledgements.clone(), self.now);
        applied.extend(self.applied_lands(&self.states_backed_by_a_majority()));
        self.run_for_ms(duration_ms);
        let is_new = |(index, land): &(usize, &Land)| match land.verdict {
            Some((at, Verdict::Landed(seq))) if at > began => {
                let is_retry = land.last_sent > land.first_sent.max(called);
                let land = &(*index, seq);
                !(lost.contains(land)
                    || is_retry && applied.contains(land)
                    || !is_retry && self.applied_by_killed.contains(land))
            }
            _ => false,
        };
        self.clients.record.lands.iter().enumerate().filter(is_new).count()
    }

    /// The running states whose last command is durable in the logs of a majority.
    fn states_backed_by_a_majority(&self) -> Vec<State> {
        let backed_state = |host: &Host| {
            let command = host.disk.contents().last_applied.clone()?;
            // A follower's answer may still be on its way when its disk is replaced.
            let holders = self.hosts.iter().filter(|holder| {
                holder.disk.contents().durable.log.holds(&command)
                    || holder.replaced_disk.as_ref().is_some_and(|disk| disk.log.holds(&command))
            });
            let state = &host.process.as_ref()?.state;
            (holders.count() > self.options.replicas / 2).then(|| state.clone())
        };
        self.hosts.iter().filter_map(backed_state).collect()
    }

    /// The place in the record and the number of each land that one of these states holds.
    pub(crate) fn applied_lands(&self, states: &[State]) -> BTreeSet<(usize, u64)> {
        let mut applied = BTreeSet::new();
        for tables in states.iter().filter_map(|state| state.tables().ok()) {
            let number =
                |index| Some((index, find_change(&*tables, None, &change_id(index)).ok()??.0));
            applied.extend((0..self.clients.record.lands.len()).filter_map(number));
        }
        applied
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

    /// Ends all faults, waits until every land has a verdict and the running replicas are level,
    /// and checks the clients' record.
    pub fn finish(&mut self) -> Result<(), Violation> {
        self.wind_down_and_check().or_else(|violation| {
            // A cluster may be stuck because its history has split, which is the graver news.
            if let Violation::Stuck(_) = violation {
                for state in self.running_states() {
                    check::check_prefix(&self.clients.record, &check::read_trunk(&state))?;
                }
            }
            Err(violation)
        })
    }

    fn wind_down_and_check(&mut self) -> Result<(), Violation> {
        self.calm();
        self.bring_stores_back();
        self.direct_clients_to(&[]);
        self.settle()?;
        (self.clients.is_winding_down, self.reviewers.is_winding_down) = (true, true);
        self.run_until("every reviewer has an answer", |world| world.reviewers.are_idle())?;
        self.run_until("every land has a verdict", |world| world.clients.are_idle())?;
        let running = self.running_states();
        let all = |condition: fn(StateInfo, StateInfo) -> bool| {
            let running = &running;
            move |_: &Self| running.iter().all(|state| condition(state.info(), running[0].info()))
        };
        self.run_until("the replicas are level", all(|own, first| own.head == first.head))?;
        self.run_for_ms(200);
        for state in &running {
            let trunk = check::read_trunk(state);
            if !self.options.has_reviews {
                check::check_all_were_sent(&self.clients.record, &trunk)?;
            }
            check::check(&self.clients.record, &trunk)?;
        }
        // With no backlog left, every content must be in the blob store.
        self.run_until("the contents are stored", all(|own, _| own.objects_to_store() == 0))?;
        self.run_until("unnamed uploads expire", all(|own, _| own.uploads.unstored_bytes == 0))?;
        self.run_until("nothing is retained", all(|own, _| own.retained().bytes == 0))?;
        self.check_contents()?;
        if self.options.has_regions {
            let trunk = check::read_trunk(&running[0]);
            let files =
                trunk.iter().flat_map(|land| land.changes.iter()).filter_map(|change| change.file);
            let contents = Vec::from_iter(files.map(|file| file.content.into()));
            self.run_until("each store has every content", |world| {
                let has_all = |store| {
                    check::check_contents(&world.clients.record, &running[0], store).is_ok()
                };
                world.now.subsec_millis() == 0
                    && world.stores.chunks(1).all(has_all)
                    && world.stores.iter().all(|store| contents.iter().all(|id| store.holds(*id)))
            })?;
        }
        self.run_until("the states are equal", all(|own, first| own == first))?;
        // A waiting submit may have landed meanwhile.
        self.run_until("its contents are stored", all(|own, _| own.objects_to_store() == 0))?;
        let check = |state| reviews::check(&self.reviewers.record, state, &self.stores);
        running.first().filter(|_| self.options.has_reviews).map_or(Ok(()), check)
    }
}
