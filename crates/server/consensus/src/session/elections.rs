//! Decides when this replica starts an election, when it steps down as leader, and where it sends
//! requests.
//!
//! Time is measured by counting this task's ticks, and not by reading the clock. A process that was
//! paused or starved of CPU therefore does not conclude that its peers were silent.
//!
//! Beside Raft's heartbeats, whose answers can queue behind an fsync, a leader sends pings that
//! touch no disk. So slow disks alone cause no election.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use openraft::LogIdOptionExt;
use openraft::alias::SerdeInstantOf;
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::following::Stall;
use super::{Session, recovery};
use crate::Role;
use crate::node::{Node, Route};
use crate::peer::{Lane, RaftRequest, Request};
use crate::types::{LogId, ReplicaId, Types, Vote, is_quorum};

/// The election timeout in ticks. A tick is `Config::election_timeout` divided by this number, and
/// all times below are in ticks.
const ELECTION_TIMEOUT: u32 = 20;
/// Followers campaign this far apart, in the order of their ids, so that votes rarely split.
const STAGGER: u32 = 2;
/// After a longer silence a follower stops outranking its rivals, in case it cannot win.
const CONTENDER_TIME: u32 = 80;
const PING_INTERVAL: u32 = 4;
/// A leader steps down when a quorum has not answered for this long.
const QUORUM_TIMEOUT: u32 = 28;
/// Requests stop waiting for a leader when none has been heard for this long.
const CUT_OFF_AFTER: u32 = 40;
/// A leader steps down when its state machine has applied no committed entry for this long.
const APPLY_TIMEOUT: u32 = 400;
/// A leader steps down when a peer has written an entry, and its own log nothing, for this long.
const WRITE_TIMEOUT: u32 = 250;

pub(super) async fn watch_leadership(session: &Session, node: &Node) -> io::Result<()> {
    let tick = node.config.election_timeout / ELECTION_TIMEOUT;
    let mut ticks = interval(tick);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut follower = Follower::new(node, tick);
    let mut leader: Option<Leader> = None;
    let may_campaign =
        || session.may_campaign() && !session.is_standing_aside.load(Ordering::Relaxed);
    loop {
        ticks.tick().await;
        let (running, vote, leads, contact) = session.metrics(|metrics| {
            let leads = metrics.state.is_leader();
            (metrics.running_state.clone(), metrics.vote, leads, metrics.last_leader_contact)
        });
        running.map_err(io::Error::other)?;
        let term = vote.leader_id.term;
        if leader.as_ref().map(|leader| leader.term) != leads.then_some(term) {
            leader = leads.then(|| Leader::new(term));
            // Only a leader runs `openraft`'s own election timer. That timer restores its
            // leadership if a hand-over fails.
            session.raft.runtime_config().elect(leads);
        }
        let route = if let Some(leader) = &mut leader {
            if let Err(cause) = leader.tick(session, node) {
                tracing::warn!(term, cause, "stepping down");
                return Ok(());
            }
            follower.silent_ticks = 0;
            Route::Here { term }
        } else {
            if follower.tick(session, node, vote, contact) && may_campaign() {
                session.raft.trigger().elect(true).await.map_err(io::Error::other)?;
            }
            follower.route(session, vote)
        };
        let is_contender =
            (ELECTION_TIMEOUT..CONTENDER_TIME).contains(&follower.silent_ticks) && may_campaign();
        session.is_contender.store(is_contender, Ordering::Relaxed);
        if route.has_leader() && term > follower.last_term_with_leader {
            follower.last_term_with_leader = term;
            tracing::info!(term, ?route, "there is a leader");
            metrics::counter!("trunkline_elections_total").increment(leads.into());
        }
        node.set_route(route, term);
    }
}

struct Follower {
    tick: Duration,
    vote: Option<Vote>,
    /// The time of the last contact with the leader, and the number of pings received. A change in
    /// either shows that the leader is alive.
    last_activity: (Option<SerdeInstantOf<Types>>, u64),
    silent_ticks: u32,
    ticks_until_campaign: u32,
    /// How often this replica has campaigned or changed its vote since it last heard a leader.
    attempts: u32,
    /// How many of those were changes of its vote. A campaign without a majority changes none.
    votes: u32,
    last_term_with_leader: u64,
}

impl Follower {
    fn new(node: &Node, tick: Duration) -> Self {
        let mut follower = Self {
            tick,
            vote: None,
            last_activity: (None, 0),
            silent_ticks: CUT_OFF_AFTER,
            ticks_until_campaign: 0,
            attempts: 0,
            votes: 0,
            last_term_with_leader: 0,
        };
        follower.back_off(node);
        follower
    }

    /// Returns whether it is time to campaign.
    fn tick(
        &mut self,
        session: &Session,
        node: &Node,
        vote: Vote,
        contact: Option<SerdeInstantOf<Types>>,
    ) -> bool {
        let activity = (contact, session.pings.load(Ordering::Relaxed));
        let is_heard = std::mem::replace(&mut self.last_activity, activity) != activity;
        let has_voted = self.vote.replace(vote).is_some_and(|old| old != vote);
        if is_heard && vote.committed {
            let leader = vote.leader_id.voted_for;
            let rank = session.metrics(|metrics| {
                let voters = metrics.membership_config.voter_ids();
                voters.filter(|id| *id != leader && *id < session.disk.id).count() as u32
            });
            self.silent_ticks = 0;
            (self.attempts, self.votes) = (0, 0);
            self.ticks_until_campaign = ELECTION_TIMEOUT + 1 + rank * STAGGER;
            return false;
        }
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.ticks_until_campaign = self.ticks_until_campaign.saturating_sub(1);
        let is_due = self.ticks_until_campaign == 0 && !has_voted;
        self.votes = self.votes.saturating_add(has_voted.into());
        if is_due || has_voted {
            self.back_off(node);
        }
        is_due
    }

    /// Delays the next campaign for longer after each attempt, so that an election has time to
    /// finish even with slow disks and links.
    fn back_off(&mut self, node: &Node) {
        let shortest = self.tick * (3 + 2 * self.attempts.min(16));
        // Votes split again and again while the spread is no longer than the sync of a vote.
        let spread = if self.votes < 3 { 0 } else { 2 << self.votes.min(6) };
        let wait = node.random_duration(shortest..shortest * 2 + self.tick * spread);
        self.ticks_until_campaign = wait.div_duration_f64(self.tick) as u32;
        self.attempts = self.attempts.saturating_add(1);
    }

    fn route(&self, session: &Session, vote: Vote) -> Route {
        if self.silent_ticks >= CUT_OFF_AFTER {
            return Route::CutOff;
        }
        let id = vote.leader_id.voted_for;
        let leader = session.metrics(|metrics| metrics.membership_config.get_node(&id).cloned());
        match leader.filter(|_| vote.committed && id != session.disk.id) {
            Some(leader) => Route::Via { term: vote.leader_id.term, leader },
            None => Route::Electing,
        }
    }
}

struct Leader {
    term: u64,
    /// The number of ticks since this replica became leader.
    age: u64,
    pings: FuturesUnordered<BoxFuture<'static, Option<ReplicaId>>>,
    /// The value of `age` when each peer last answered.
    heard_at: BTreeMap<ReplicaId, u64>,
    apply_stall: Stall<Option<LogId>>,
    write_stall: Stall<u64>,
}

impl Leader {
    fn new(term: u64) -> Self {
        let (pings, heard_at, apply_stall, write_stall) = Default::default();
        Self { term, age: 0, pings, heard_at, apply_stall, write_stall }
    }

    /// Returns an error with the reason if this replica should step down.
    fn tick(&mut self, session: &Session, node: &Node) -> Result<(), &'static str> {
        let (stored, committed, applied) = session.metrics(|metrics| {
            (metrics.membership_config.clone(), metrics.local_committed, metrics.last_applied)
        });
        let (membership, me) = (stored.membership(), session.disk.id);
        while let Some(Some(pong)) = self.pings.next().now_or_never() {
            if let Some(id) = pong {
                self.heard_at.insert(id, self.age);
                session.pongs.lock().insert(id, Instant::now());
            }
        }
        if self.age.is_multiple_of(PING_INTERVAL.into()) {
            for (&to, member) in membership.nodes().filter(|(id, _)| **id != me) {
                let ping =
                    Request::Raft { to, request: RaftRequest::Ping { term: self.term, applied } };
                let pong = node.peers.call(&member.address, Lane::Control, &ping);
                self.pings.push(pong.map(move |pong| pong.ok().map(|_| to)).boxed());
                // The first ping may have to connect.
                self.heard_at.entry(to).or_insert(self.age + u64::from(ELECTION_TIMEOUT));
            }
        }
        self.age += 1;
        let is_heard = |id| {
            let silence = self.heard_at.get(&id).map_or(0, |at| self.age.saturating_sub(*at));
            id == me || silence <= QUORUM_TIMEOUT.into()
        };
        if !is_quorum(membership, is_heard) {
            return Err("no majority answers");
        }

        // Where all disks are slow, or the others could elect nobody, stepping down would not help.
        let written_count = session.disk.log.written_floor().log.next_index();
        let is_ahead = |id| id != me && session.matched_count(id) > Some(written_count);
        let is_overtaken = membership.voter_ids().any(is_ahead)
            && is_quorum(membership, |id| id != me && is_heard(id));
        let must_apply = committed > applied && membership.voter_ids().count() > 1;
        let cause = if self.write_stall.observe(written_count, is_overtaken) > WRITE_TIMEOUT {
            "its disk has stalled"
        } else if self.apply_stall.observe(applied, must_apply) > APPLY_TIMEOUT {
            "its state machine has stalled"
        } else {
            return Ok(());
        };
        // Requests that this replica still took would hang on the same disk.
        node.wait_as(Role::Recovering, recovery::WORKING_DISK);
        Err(cause)
    }
}
