//! One run of Raft on an open disk, and the duties that go with it.

mod audit;
mod batching;
mod compaction;
mod elections;
mod following;
mod hand_over;
mod leading;
mod members;
mod raft_network;
mod recording;
mod recovery;
pub(crate) mod snapshot;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub(crate) use hand_over::HandOverAttempts;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use openraft::{RaftMetrics, SnapshotPolicy};
use parking_lot::Mutex;
use raft_network::Network;
pub(crate) use snapshot::Staging;
use tokio::task::unconstrained;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::disk::Disk;
use crate::guard::{CommitRecorder, Record, standing};
use crate::node::Node;
use crate::peer::{Floor, RaftRequest, Response};
use crate::state_machine::StateMachine;
use crate::types::{LogId, ReplicaId, Types, Vote, damaged, spent_vote, term_of};
use crate::{Config, Error, Member};

type Raft = openraft::Raft<Types, StateMachine>;

pub(crate) struct Session {
    pub raft: Raft,
    pub disk: Disk,
    /// Ends a wait for the witness, which would keep the machine from its next user.
    pub ended: CancellationToken,
    floor: Mutex<Floor>,
    proposals: batching::ProposalQueue,
    /// Counts the pings from the current leader.
    pings: AtomicU64,
    /// Set while this replica has only just lost its leader, and could be elected.
    is_contender: AtomicBool,
    /// When each peer last answered this replica's ping.
    pongs: Mutex<BTreeMap<ReplicaId, Instant>>,
    /// Set while this replica must not campaign against its heir.
    is_standing_aside: AtomicBool,
    following: Mutex<following::Following>,
    /// Held while the membership is changed.
    membership_change: tokio::sync::Mutex<()>,
    /// The last record that this session has left with the witness, unless another is on its way.
    recorded: Mutex<Option<(LogId, Record)>>,
    /// The replicas that have asked for a vote at a new address, and when each last asked.
    applicants: Mutex<BTreeMap<ReplicaId, (Member, Instant)>>,
}

impl Session {
    pub async fn start(node: &Arc<Node>, disk: Disk, floor: Floor) -> io::Result<Arc<Self>> {
        // Raft takes the state that it finds to be durable, and may cut the log behind it.
        sync_if_in_use(node, &disk).await?;
        // The vote on disk may not be the last one cast in its term.
        let (term, _) = disk.log.term_and_committed();
        disk.log.set_vote(spent_vote(term.max(floor.term))).await?;

        let ended = CancellationToken::new();
        let state_machine = StateMachine {
            machine: node.machine.clone(),
            progress: disk.progress.clone(),
            alarm: disk.alarm.clone(),
            commits: Some(CommitRecorder::new(node.clone(), disk.clone(), ended.clone())),
            _turn: Arc::new(node.machine_turn.clone().lock_owned().await),
        };
        let (config, network) = (raft_config(&node.config)?, Network(node.clone()));
        let raft = Raft::build(disk.id, config, network, disk.log.clone(), state_machine).await;
        let raft = raft.map_err(io::Error::other)?;
        // Likewise for the committed entries that it has just applied again.
        sync_if_in_use(node, &disk).await?;
        raft.run();
        Ok(Arc::new(Self {
            raft,
            disk,
            ended,
            floor: Mutex::new(floor),
            proposals: batching::ProposalQueue::default(),
            pings: AtomicU64::new(0),
            is_contender: AtomicBool::new(false),
            pongs: Mutex::default(),
            is_standing_aside: AtomicBool::new(false),
            following: Mutex::default(),
            membership_change: tokio::sync::Mutex::default(),
            recorded: Mutex::default(),
            applicants: Mutex::default(),
        }))
    }

    /// Returns if the leader must step down. `openraft` cannot be told to stop leading, so it is then
    /// started again.
    pub async fn run(&self, node: &Node) -> io::Result<()> {
        tokio::select! {
            biased;
            ending = elections::watch_leadership(self, node) => ending,
            error = audit::recover_then_audit(self, node) => Err(error),
            never = audit::write_checkpoints(self, node) => match never {},
            never = recovery::refresh_floor(self, node) => match never {},
            never = self.proposals.keep_writing(&self.raft) => match never {},
            never = members::finish_changes(self, node) => match never {},
            never = hand_over::make_way_for_better_leaders(self, node) => match never {},
            never = hand_over::make_way_when_unfit(self, node) => match never {},
            never = following::keep_calling_the_leader(self, node) => match never {},
            never = recording::keep_recording(self, node) => match never {},
            never = compaction::keep_log_short(self, node) => match never {},
        }
    }

    pub fn floor(&self) -> Floor {
        *self.floor.lock()
    }

    fn metrics<T>(&self, read: impl FnOnce(&RaftMetrics<Types>) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    pub fn expect_addressed_to(&self, to: ReplicaId) -> Result<(), Error> {
        if to != self.disk.id {
            return Err(Error::unavailable("another replica has that address now"));
        }
        Ok(())
    }

    /// Every answer of Raft must pass through this before it goes to a peer.
    pub async fn release<T>(&self, node: &Node, answer: T) -> T {
        standing::before_answering(node, self.disk.log.term_and_committed().0).await;
        answer
    }

    pub async fn answer(&self, to: ReplicaId, request: RaftRequest) -> Result<Response, Error> {
        self.expect_addressed_to(to)?;
        match request {
            RaftRequest::Append(append) => {
                let entries = append.entries.iter().map(|entry| entry.log_id);
                self.expect_same_history(
                    &append.vote,
                    append.prev_log_id.into_iter().chain(entries),
                )?;
                // Were this to yield before it is queued, the next append could overtake it.
                let result = unconstrained(self.raft.append_entries(append)).await;
                result.map(Response::from_append_result).map_err(Error::unavailable)
            }
            RaftRequest::PreVote(request) => {
                self.expect_above_floor(&request)?;
                if self.outranks(&request) {
                    return Err(Error::unavailable("it is campaigning itself"));
                }
                self.raft.pre_vote(request).await.map(Response::Voted).map_err(Error::unavailable)
            }
            RaftRequest::Vote(request) => {
                self.expect_above_floor(&request)?;
                self.raft.vote(request).await.map(Response::Voted).map_err(Error::unavailable)
            }
            RaftRequest::TransferLeader(request) => {
                if *request.to_node_id() == self.disk.id && !self.may_campaign() {
                    return Err(Error::unavailable("it has not caught up since it started"));
                }
                let response = self.raft.handle_transfer_leader(request).await;
                response.map(Response::Transferred).map_err(Error::unavailable)
            }
            RaftRequest::Ping { term, applied } => {
                if term < self.disk.log.term_and_committed().0 {
                    return Err(Error::unavailable("it is in a later term"));
                }
                self.pings.fetch_add(1, Ordering::Relaxed);
                self.compare_progress(applied);
                Ok(Response::Done)
            }
            RaftRequest::DigestAt(log_id) => {
                Ok(Response::Digest(self.disk.progress.digest_at(log_id)))
            }
        }
    }

    fn may_campaign(&self) -> bool {
        self.disk.last_log_id() >= self.floor().log
    }

    /// Between distant replicas, campaigns cross on their way and split the votes again and again. So
    /// among equal logs, the lowest id goes first.
    fn outranks(&self, rival: &VoteRequest<Types>) -> bool {
        self.is_contender.load(Ordering::Relaxed)
            && self.disk.id < rival.vote.leader_id.voted_for
            && self.disk.last_log_id() == rival.last_log_id
            && self.disk.log.term_and_committed().0 + 1 == rival.vote.leader_id.term
    }

    fn expect_above_floor(&self, request: &VoteRequest<Types>) -> Result<(), Error> {
        if request.last_log_id < self.floor().log {
            return Err(Error::unavailable(
                "the candidate may lack entries that this voter forgot",
            ));
        }
        Ok(())
    }

    /// A leader's log contradicts what is committed here only if release 0.1.0 accepted a loss of
    /// data while this replica was away. This replica then holds entries that were given up, and is rebuilt.
    pub fn expect_same_history(
        &self,
        leader: &Vote,
        its_entries: impl IntoIterator<Item = LogId>,
    ) -> Result<(), Error> {
        let (term, committed) = self.disk.log.term_and_committed();
        let committed = committed.max(self.disk.progress.applied());
        let Some(ours) = committed.filter(|_| leader.leader_id.term >= term) else { return Ok(()) };
        let contradicts = |theirs: LogId| {
            (theirs.index <= ours.index && term_of(&theirs) > term_of(&ours))
                || (theirs.index >= ours.index && term_of(&theirs) < term_of(&ours))
        };
        if its_entries.into_iter().any(contradicts) {
            let error = damaged("it holds entries that the cluster has given up");
            self.disk.alarm.raise(&error);
            return Err(Error::unavailable(error));
        }
        Ok(())
    }
}

/// A newcomer's machine may be damaged, and is not touched until a snapshot replaces it.
async fn sync_if_in_use(node: &Node, disk: &Disk) -> io::Result<()> {
    if disk.progress.applied().is_some() { node.machine.sync().await } else { Ok(()) }
}

fn raft_config(config: &Config) -> io::Result<Arc<openraft::Config>> {
    let election_ms = config.election_timeout.as_millis() as u64;
    let raft_config = openraft::Config {
        heartbeat_interval: config.heartbeat.as_millis() as u64,
        // `elections` decides when to campaign. This is the time for which a follower that has
        // heard its leader refuses to vote.
        election_timeout_max: election_ms,
        election_timeout_min: election_ms.saturating_sub(1),
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // Safe only because of the guard.
        allow_log_reversion: Some(true),
        // `compaction` decides when to cut the log.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        // A full channel would stall heartbeats; the limit on proposals keeps it from filling.
        state_machine_channel_size: Some(config.pending_count_max as u64 * 4),
        backoff: Some("100ms".into()),
        ..Default::default()
    };
    raft_config.validate().map(Arc::new).map_err(io::Error::other)
}
