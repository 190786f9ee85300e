//! What all of a replica's tasks share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::disk::Disk;
use crate::guard::SurveyBasis;
use crate::guard::standing::{HeldTickets, OwnTicket};
use crate::peer::Peers;
use crate::session::{HandOverAttempts, Session, Staging};
use crate::types::{LogId, ReplicaId};
use crate::{
    Config, DiskPosition, Duties, Error, LogStore, Machine, Member, Role, Status, Transport,
    Witness,
};

/// What the replica has to work with.
#[derive(Clone)]
pub(crate) enum Stage {
    /// Its disk cannot be read for now, so it cannot say what it holds.
    Closed,
    /// Its disk is empty or damaged.
    Empty,
    /// Its disk is open, and it is out of Raft.
    Guarded(Disk),
    Running(Arc<Session>),
}

/// Where requests go.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Here {
        term: u64,
    },
    Via {
        term: u64,
        leader: Member,
    },
    /// A leader is expected soon, so requests wait.
    Electing,
    /// None is expected, so requests fail at once and their clients can try another replica.
    CutOff,
}

impl Route {
    pub fn has_leader(&self) -> bool {
        matches!(self, Self::Here { .. } | Self::Via { .. })
    }

    pub fn ready_role(&self) -> Role {
        if matches!(self, Self::Here { .. }) { Role::Leader } else { Role::Follower }
    }
}

/// What a holder keeps of another replica's ticket. The module `guard::ticket` explains it.
pub(crate) struct HeldTicket {
    pub holder: ReplicaId,
    pub number: u64,
    pub epoch: crate::peer::Epoch,
    /// The newest entry that the holder knew of when it took the ticket.
    pub newest_entry: Option<LogId>,
    /// Whether the term's leader is a holder, or is the replica that left the ticket.
    pub includes_leader: bool,
    pub confirmed_to: Option<u64>,
}

/// Answers a peer's question, or says why it cannot.
type Answerer = Box<dyn Fn(Bytes) -> BoxFuture<'static, Result<Bytes, String>> + Send + Sync>;

pub(crate) struct Node {
    pub config: Config,
    pub machine: Arc<dyn Machine>,
    pub store: Arc<dyn LogStore>,
    pub peers: Peers,
    pub witness: Arc<dyn Witness>,
    /// Whether this process has left a record with the witness.
    pub has_recorded: AtomicBool,
    /// Whether the only voter is waiting to apply a commit that the witness has failed to note.
    pub is_witness_down: AtomicBool,
    pub last_survey: Mutex<Option<SurveyBasis>>,
    pub held_ticket: Mutex<Option<HeldTicket>>,
    pub standing_ticket: OwnTicket,
    pub held_standing_tickets: Mutex<HeldTickets>,
    pub status: watch::Sender<Status>,
    pub route: watch::Sender<Route>,
    /// How far the disk is in an earlier cluster, if it still holds that cluster's state.
    pub earlier_disk: Mutex<Option<DiskPosition>>,
    /// Held while Raft may apply to the machine.
    pub machine_turn: Arc<tokio::sync::Mutex<()>>,
    pub staging: Staging,
    pub answerer: OnceLock<Answerer>,
    pub duties: OnceLock<Box<dyn Duties>>,
    pub hand_over_attempts: Mutex<HandOverAttempts>,
    pub stop: CancellationToken,
    /// Closes the connections to the peers, which a stopping replica still needs.
    pub has_stopped: CancellationToken,
    stage: RwLock<Stage>,
    /// Addresses of members that neither the seeds nor the disk may name.
    hearsay: Mutex<BTreeSet<String>>,
    /// The addresses in the witness's newest record, as of the last time that it was read.
    pub recorded_addresses: Mutex<Vec<String>>,
    /// The address of each member whose new machine has introduced itself, by name.
    pub introduced: Mutex<BTreeMap<String, String>>,
    random: Mutex<StdRng>,
}

impl Node {
    pub fn new(
        config: Config,
        machine: Arc<dyn Machine>,
        store: Arc<dyn LogStore>,
        transport: Arc<dyn Transport>,
        witness: Arc<dyn Witness>,
    ) -> Self {
        let (stop, has_stopped) = (CancellationToken::new(), CancellationToken::new());
        let status = Status { role: Role::Recovering, leader: None, term: 0, waiting_for: None };
        Self {
            machine,
            store,
            witness,
            has_recorded: AtomicBool::new(false),
            is_witness_down: AtomicBool::new(false),
            peers: Peers::new(transport, &config.cluster_id, has_stopped.clone()),
            status: watch::Sender::new(status),
            route: watch::Sender::new(Route::CutOff),
            earlier_disk: Mutex::default(),
            last_survey: Mutex::default(),
            held_ticket: Mutex::default(),
            standing_ticket: OwnTicket::default(),
            held_standing_tickets: Mutex::default(),
            machine_turn: Arc::default(),
            staging: Staging::default(),
            answerer: OnceLock::new(),
            duties: OnceLock::new(),
            hand_over_attempts: Mutex::default(),
            stop,
            has_stopped,
            stage: RwLock::new(Stage::Closed),
            hearsay: Mutex::default(),
            recorded_addresses: Mutex::default(),
            introduced: Mutex::default(),
            random: Mutex::new(StdRng::seed_from_u64(config.entropy)),
            config,
        }
    }

    pub fn stage(&self) -> Stage {
        self.stage.read().clone()
    }

    pub fn set_stage(&self, stage: Stage) {
        // A disk that goes out of use takes its list of members with it.
        self.hear_of(self.peer_addresses());
        *self.stage.write() = stage;
    }

    pub fn disk(&self) -> Option<Disk> {
        match &*self.stage.read() {
            Stage::Closed | Stage::Empty => None,
            Stage::Guarded(disk) => Some(disk.clone()),
            Stage::Running(session) => Some(session.disk.clone()),
        }
    }

    pub fn session(&self) -> Result<Arc<Session>, Error> {
        match &*self.stage.read() {
            Stage::Running(session) => Ok(session.clone()),
            _ => Err(Error::Unavailable(format!("{} is out of the log", self.config.me.name))),
        }
    }

    /// Everywhere that another replica might be.
    pub fn peer_addresses(&self) -> BTreeSet<String> {
        let members = self.disk().map(|disk| disk.membership()).unwrap_or_default();
        let mut addresses = self.hearsay.lock().clone();
        addresses.extend(members.nodes().map(|(_, member)| member.address.clone()));
        addresses.extend(self.config.seeds.iter().cloned());
        addresses.extend(self.recorded_addresses.lock().iter().cloned());
        addresses.extend(self.introduced.lock().values().cloned());
        addresses.remove(&self.config.me.address);
        addresses
    }

    /// Replaces the addresses that were heard of before, unless there are none.
    pub fn hear_of(&self, addresses: BTreeSet<String>) {
        if !addresses.is_empty() {
            *self.hearsay.lock() = addresses;
        }
    }

    /// Takes a role that is not ready, and says why.
    pub fn wait_as(&self, role: Role, waiting_for: impl Into<String>) {
        let waiting_for = waiting_for.into();
        self.status.send_if_modified(|status| {
            let changed = status.role != role || status.waiting_for.as_ref() != Some(&waiting_for);
            if changed {
                tracing::info!(replica = self.config.me.name, ?role, waiting_for);
                status.role = role;
                status.waiting_for = Some(waiting_for);
            }
            changed
        });
    }

    pub fn set_ready(&self) {
        let role = self.route.borrow().ready_role();
        self.status.send_if_modified(|status| {
            let changed = !status.role.is_ready();
            if changed {
                tracing::info!(replica = self.config.me.name, "caught up");
                status.role = role;
                status.waiting_for = None;
            }
            changed
        });
    }

    pub fn set_route(&self, route: Route, term: u64) {
        self.route.send_if_modified(|old| std::mem::replace(old, route.clone()) != route);
        self.status.send_if_modified(|status| {
            let old = status.clone();
            status.term = status.term.max(term);
            status.leader = match &route {
                Route::Here { .. } => Some(self.config.me.clone()),
                Route::Via { leader, .. } => Some(leader.clone()),
                Route::Electing | Route::CutOff => None,
            };
            if status.role.is_ready() {
                status.role = route.ready_role();
            }
            *status != old
        });
    }

    /// The first members of a cluster have the ids below this range.
    pub fn new_replica_id(&self) -> ReplicaId {
        self.random.lock().random_range(1 << 16..1 << 53)
    }

    pub fn random_duration(&self, range: Range<Duration>) -> Duration {
        self.random.lock().random_range(range)
    }

    /// Runs `task` until it ends or the replica stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task));
    }
}
