//! The public face of a running replica.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::timeout;
use tokio_util::sync::DropGuard;

use crate::disk::Disk;
use crate::node::{Node, Route};
use crate::peer::{Lane, LeaderRequest, Request, Response, unexpected};
use crate::route::{ask_leader, ask_leader_within, cannot_call_leader};
use crate::types::LogId;
use crate::{
    Config, DiskPosition, Duties, Error, LogStore, Machine, Member, MemberStatus, Role, Software,
    Status, Transport, Witness, guard, succession, supervisor,
};

const BARRIERS_WAITING_MAX: usize = 1 << 16;

type Barrier = oneshot::Sender<Result<LogId, Error>>;

/// One replica of the log. It stops when the last clone is dropped.
#[derive(Clone)]
pub struct Consensus {
    node: Arc<Node>,
    /// Room for proposals, in bytes. Each takes at least its share by count, so one limit is both.
    room: Arc<Semaphore>,
    barriers: mpsc::Sender<Barrier>,
    _stop_on_drop: Arc<DropGuard>,
}

impl Consensus {
    /// Opens the disk and returns; [`Self::status`] tells when the replica has caught up. Its
    /// tasks run on the current runtime. Fails if the disk belongs to another cluster or member.
    pub async fn start(
        config: Config,
        machine: Arc<dyn Machine>,
        log: Arc<dyn LogStore>,
        transport: Arc<dyn Transport>,
        witness: Arc<dyn Witness>,
    ) -> io::Result<Self> {
        let node = Arc::new(Node::new(config, machine, log, transport.clone(), witness));
        let opened = match Disk::open(&node.config, &node.store, &*node.machine).await {
            Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
            opened => opened,
        };
        if !matches!(opened, Ok(Some(_))) {
            node.wait_as(Role::Rebuilding, "a leader to copy from");
        }
        let (barriers, waiting) = mpsc::channel(BARRIERS_WAITING_MAX);
        node.spawn(crate::peer_server::serve(node.clone(), transport));
        node.spawn(guard::look_for_members(node.clone()));
        node.spawn(guard::standing::keep_ticket(node.clone()));
        node.spawn(fetch_read_indexes(node.clone(), waiting));
        tokio::spawn(supervisor::supervise(node.clone(), opened));
        Ok(Self {
            room: Arc::new(Semaphore::new(node.config.pending_bytes_max)),
            barriers,
            _stop_on_drop: Arc::new(node.stop.clone().drop_guard()),
            node,
        })
    }

    /// Has `command` committed and applied, and returns the leader's machine's reply. On a
    /// follower, the local machine may not have applied it yet.
    ///
    /// A command is sent again when the leader changes, so it may be applied more than once.
    pub async fn propose(&self, command: Bytes) -> Result<Bytes, Error> {
        self.propose_slow(command, Duration::ZERO).await
    }

    /// Like [`Self::propose`], for a command that may take `work` to apply and answer.
    pub async fn propose_slow(&self, command: Bytes, work: Duration) -> Result<Bytes, Error> {
        let config = &self.node.config;
        if command.len() > config.command_bytes_max {
            let (size, limit) = (command.len(), config.command_bytes_max);
            return Err(Error::Refused(format!("a command of {size} bytes is over {limit}")));
        }
        self.expect_ready()?;
        if self.node.is_witness_down.load(Ordering::Relaxed) {
            return Err(Error::unavailable(
                "a cluster of one replica accepts no change while its blob store is down",
            ));
        }
        let share = command.len().max(config.pending_bytes_max / config.pending_count_max);
        let _room = self.room.try_acquire_many(share as u32).map_err(|_| Error::Overloaded)?;
        let patience = config.request_timeout + work;
        match ask_leader_within(&self.node, LeaderRequest::Propose(command), patience).await? {
            Response::Reply(reply) => Ok(reply),
            _ => Err(unexpected()),
        }
    }

    /// Returns once the local machine has applied every command that was answered, anywhere,
    /// before this call. A quorum confirms the leader each time; no lease is trusted.
    pub async fn read_barrier(&self) -> Result<(), Error> {
        self.expect_ready()?;
        let (barrier, read_index) = oneshot::channel();
        self.barriers.try_send(barrier).map_err(|_| Error::Overloaded)?;
        let passed = async {
            let read_index = read_index.await.map_err(Error::unavailable)??;
            let progress = self.node.session()?.disk.progress.clone();
            progress.wait_until_applied(read_index).await;
            self.expect_ready()
        };
        let outcome = timeout(self.node.config.request_timeout, passed).await;
        outcome.unwrap_or_else(|_| Err(Error::unavailable("this replica lags behind the leader")))
    }

    /// Returns once no file of this replica's log holds a command that was applied before the call. A peer
    /// that is down then needs a snapshot.
    pub async fn erase_applied(&self) -> Result<(), Error> {
        self.node.session()?.erase_applied().await.map_err(Error::unavailable)
    }

    /// Returns once this replica expects no leader, and so no new entries.
    pub async fn until_cut_off(&self) {
        self.node.route.subscribe().wait_for(|route| *route == Route::CutOff).await.ok();
    }

    /// This replica's role and leader.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.node.status.subscribe()
    }

    /// Whether this replica hears a leader that it cannot call. It then takes no proposals or read barriers.
    pub fn cannot_call_leader(&self) -> bool {
        cannot_call_leader(&self.node)
    }

    /// The members that this replica knows of, by name.
    pub fn members(&self) -> Vec<MemberStatus> {
        let Some(disk) = self.node.disk() else { return Vec::new() };
        let session = self.node.session().ok();
        let membership = disk.membership();
        let mut members: Vec<MemberStatus> = membership
            .nodes()
            .map(|(&id, member)| MemberStatus {
                member: member.clone(),
                replica_id: id,
                is_voter: crate::types::is_voter(&membership, id),
                lag_entries: session.as_ref().and_then(|session| session.lag_entries(id)),
                silent_ms: session.as_ref().and_then(|session| session.silent_ms(id)),
            })
            .collect();
        members.sort_by(|a, b| a.member.name.cmp(&b.member.name));
        members
    }

    /// The ids of the voters' disks. While the voters change there are two sets, and an election needs
    /// a majority of each.
    pub fn voter_sets(&self) -> Vec<BTreeSet<u64>> {
        self.node.disk().map_or(Vec::new(), |disk| disk.membership().get_joint_config().clone())
    }

    /// The id of the disk that this replica runs on, if that disk is open. A member counts only with the
    /// disk that [`MemberStatus::replica_id`] names.
    pub fn replica_id(&self) -> Option<u64> {
        self.node.disk().map(|disk| disk.id)
    }

    /// The version that this replica runs.
    pub fn software(&self) -> &Software {
        &self.node.config.software
    }

    /// Asks a member which version it runs. Returns `None` unless that member answers in time.
    pub async fn software_of(&self, member: &Member) -> Option<Software> {
        let config = &self.node.config;
        if member.name == config.me.name {
            return Some(config.software.clone());
        }
        let answer = self.node.peers.call(&member.address, Lane::Control, &Request::Software);
        match timeout(config.request_timeout, answer).await {
            // Another replica may have taken over the address.
            Ok(Ok(Response::Software { name, software })) if name == member.name => Some(software),
            _ => None,
        }
    }

    /// Sets how this replica answers its peers' calls of [`Self::ask`]. Only the first call counts.
    pub fn answer_with<F>(&self, answer: impl Fn(Bytes) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<Bytes, String>> + Send + 'static,
    {
        self.node.answerer.get_or_init(|| Box::new(move |question| Box::pin(answer(question))));
    }

    /// Sets the work that this replica must be able to do in order to lead. Only the first call counts.
    pub fn set_duties(&self, duties: impl Duties) {
        self.node.duties.get_or_init(|| Box::new(duties));
    }

    /// Sends a member a question that bypasses the log. It is on its way when this returns.
    pub fn ask(
        &self,
        address: &str,
        question: Bytes,
    ) -> impl Future<Output = Result<Bytes, Error>> + Send + use<> {
        let call = self.node.peers.call(address, Lane::Questions, &Request::Question(question));
        async move {
            match call.await? {
                Response::Reply(answer) => Ok(answer),
                _ => Err(unexpected()),
            }
        }
    }

    /// Adds a member. A replica started under that name, before or after, learns the state and
    /// then becomes a voter.
    ///
    /// Replacing a member needs no call: start an empty replica under its name, at any address.
    pub async fn add_member(&self, member: Member) -> Result<(), Error> {
        ask_leader(&self.node, LeaderRequest::AddMember(member)).await.map(drop)
    }

    /// Removes a member, if there is one of that name. Its replica should then be stopped.
    pub async fn remove_member(&self, name: &str) -> Result<(), Error> {
        ask_leader(&self.node, LeaderRequest::RemoveMember(name.to_owned())).await.map(drop)
    }

    /// If this replica leads others, has the most advanced of them take over.
    pub async fn hand_over(&self) -> Result<(), Error> {
        match self.node.session() {
            Ok(session) => session.hand_over(&self.node).await,
            Err(_) => Ok(()),
        }
    }

    /// How far this replica's disk is, unless its state is empty or damaged. The operator compares the
    /// replicas' answers in order to choose the survivor of a loss.
    pub fn disk_position(&self) -> Result<Option<DiskPosition>, Error> {
        guard::report(&self.node).map(|_| succession::disk_position(&self.node))
    }

    /// Returns once this replica's log has finished a write, or at once unless the replica is ready.
    pub async fn probe_log(&self) {
        if let Some(disk) = self.node.disk().filter(|_| self.expect_ready().is_ok()) {
            // After a failure the replica is not ready anyway.
            disk.log.flush().await.ok();
        }
    }

    /// The other replicas that answer this one now, whether or not they are members.
    pub async fn running_peers(&self) -> Vec<Member> {
        guard::running_peers(&self.node).await
    }

    /// Replaces the witness's record if it is damaged or missing. Every voter must answer, so nothing
    /// that one of them holds is lost.
    pub async fn rewrite_record(&self, disk_age: guard::DiskAge) -> Result<(), Error> {
        guard::rewrite_record(&self.node, disk_age).await
    }

    /// Stops the replica, and returns once it has let go of its log and machine.
    pub async fn shutdown(&self) {
        self.node.stop.cancel();
        self.status().wait_for(|status| status.role == Role::Stopped).await.ok();
    }

    fn expect_ready(&self) -> Result<(), Error> {
        let status = self.node.status.borrow();
        if status.role.is_ready() {
            return Ok(());
        }
        let awaited = status.waiting_for.as_deref().unwrap_or("its peers");
        Err(Error::Unavailable(format!("this replica is waiting for {awaited}")))
    }
}

/// One question to the leader serves every barrier that came before it was asked.
async fn fetch_read_indexes(node: Arc<Node>, mut waiting: mpsc::Receiver<Barrier>) {
    let mut barriers = Vec::new();
    while waiting.recv_many(&mut barriers, BARRIERS_WAITING_MAX).await > 0 {
        let read_index =
            ask_leader(&node, LeaderRequest::ReadIndex).await.and_then(Response::position);
        for barrier in barriers.drain(..) {
            barrier.send(read_index.clone()).ok();
        }
    }
}
