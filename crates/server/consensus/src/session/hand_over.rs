//! Passes the lead to another replica: on request, when the leader cannot do its work or is starved,
//! and when a preferred replica is well.
//!
//! A hand-over is an ordinary election that the leader invites. The heir campaigns, and the others vote,
//! only as far as the guard lets them. So nothing here bears on safety.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, timeout};

use super::Session;
use crate::Error;
use crate::duties::Ability;
use crate::node::{Node, Route};
use crate::peer::{Fitness, Lane, RaftRequest, Request, Response};
use crate::types::{LogId, ReplicaId};

/// How often a leader that is not the best choice looks for an heir.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// A preferred replica must be well for this long before it gets the lead. A region that comes and
/// goes then does not take the lead with it each time.
const PROBATION: Duration = Duration::from_secs(10);
/// Each hand-over that fails pauses lands, so the pause before the next one doubles up to this.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(600);

/// The same for a leader that cannot do its work, where waiting costs more.
const UNFIT_RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);
/// An unfit leader hands over once this many searches in a row have found a fitter replica. The end of
/// an outage that all replicas shared then causes no election.
const UNFIT_SEARCHES_MIN: u32 = 3;
/// How long a leader that is asked to hand over waits for a sign of life from a possible heir.
const SIGN_OF_LIFE_TIMEOUT: Duration = Duration::from_millis(500);

/// The hand-overs that the replica has begun by itself since one last succeeded. It outlives the
/// session, because a hand-over that fails may end the session.
#[derive(Default)]
pub(crate) struct HandOverAttempts {
    count: u32,
    last_at: Option<Instant>,
}

impl HandOverAttempts {
    fn is_due(&self, pause_max: Duration) -> bool {
        let pause = SEARCH_INTERVAL * 2u32.saturating_pow(self.count);
        self.last_at.is_none_or(|at| at.elapsed() >= pause.min(pause_max))
    }
}

impl Node {
    /// Fails unless this replica could lead.
    pub(crate) fn fitness(&self) -> Result<Fitness, Error> {
        if !self.status.borrow().role.is_ready() {
            return Err(Error::unavailable("it has not caught up since it started"));
        }
        Ok(Fitness {
            is_starved: *self.config.is_starved.borrow(),
            is_preferred: self.config.is_preferred_leader,
            applied: self.session()?.disk.progress.applied(),
        })
    }
}

pub(super) async fn make_way_for_better_leaders(session: &Session, node: &Node) -> Infallible {
    let mut is_starved = node.config.is_starved.clone();
    let mut on_probation: Option<(ReplicaId, Instant)> = None;
    loop {
        let committed = session.metrics(|metrics| metrics.local_committed);
        tokio::select! {
            biased;
            Ok(()) = is_starved.changed() => {}
            () = sleep(SEARCH_INTERVAL) => {}
        }
        let is_starved = *is_starved.borrow_and_update();
        let is_best = node.config.is_preferred_leader && !is_starved;
        let is_due = node.hand_over_attempts.lock().is_due(RETRY_PAUSE_MAX);
        let heir = match session.raft.is_leader() && !is_best && is_due {
            true => {
                let favourite = on_probation.map(|(id, _)| id).filter(|_| !is_starved);
                let suits = |id, fitness: &Fitness| {
                    favourite.is_none_or(|favourite| favourite == id)
                        && !fitness.is_starved
                        && (is_starved || fitness.is_preferred)
                };
                session.find_heir(node, committed, suits, None).await
            }
            false => None,
        };
        on_probation = heir.map(|id| on_probation.unwrap_or((id, Instant::now())));
        let has_served = on_probation.is_some_and(|(_, since)| since.elapsed() >= PROBATION);
        let Some(heir) = heir.filter(|_| is_starved || has_served) else { continue };
        on_probation = None;
        let reason = if is_starved { "this one is starved" } else { "that one is preferred" };
        session.make_way_for(node, heir, reason).await;
    }
}

/// Hands over if another replica can do more of a leader's work.
pub(super) async fn make_way_when_unfit(session: &Session, node: &Node) -> Infallible {
    let mut searches = 0;
    loop {
        let committed = session.metrics(|metrics| metrics.local_committed);
        sleep(SEARCH_INTERVAL).await;
        let found = session.find_fitter_replica(node, committed).await;
        searches = if found.is_some() { searches + 1 } else { 0 };
        let is_due = node.hand_over_attempts.lock().is_due(UNFIT_RETRY_PAUSE_MAX);
        if let Some((heir, reason)) = found.filter(|_| searches >= UNFIT_SEARCHES_MIN && is_due) {
            searches = 0;
            let hand_over = session.make_way_for(node, heir, reason);
            join(hand_over, session.leave_stuck_entries_behind(node, heir, committed)).await;
            session.is_standing_aside.store(false, Ordering::Relaxed);
        }
    }
}

impl Session {
    /// If this replica is an unfit leader: an heir that would do better, and why.
    async fn find_fitter_replica(
        &self,
        node: &Node,
        committed: Option<LogId>,
    ) -> Option<(ReplicaId, &'static str)> {
        if !self.raft.is_leader() || self.disk.other_voters().is_empty() {
            return None;
        }
        let (needed, reason) = match node.test_ability(true).await {
            Ability::Disconnected => (
                Ability::CannotStore,
                "no majority can call this one, or large packets are lost; check firewalls and MTUs",
            ),
            Ability::ThreadsHang => (Ability::CannotStore, "this one's threads hang"),
            Ability::CannotStore if self.disk.log.has_hanging_read() => {
                (Ability::Full, "this one's disk hangs on reads")
            }
            Ability::CannotStore => (Ability::Full, "this one cannot use the blob store"),
            Ability::Full => return None,
        };
        Some((self.find_heir(node, committed, |_, _| true, Some(needed)).await?, reason))
    }

    /// An heir waits for the leader's whole log, which may never come if nothing was committed after
    /// `committed`. It is then invited to campaign without the rest.
    async fn leave_stuck_entries_behind(
        &self,
        node: &Node,
        heir: ReplicaId,
        committed: Option<LogId>,
    ) {
        let (vote, is_stuck) = self.metrics(|metrics| {
            (metrics.vote, metrics.state.is_leader() && metrics.local_committed == committed)
        });
        if is_stuck && self.disk.last_log_id() > committed {
            // With the longest log, this replica would win again.
            self.is_standing_aside.store(true, Ordering::Relaxed);
            let invite = |(to, address): (ReplicaId, String)| {
                let request =
                    RaftRequest::TransferLeader(TransferLeaderRequest::new(vote, heir, committed));
                node.peers.call(&address, Lane::Control, &Request::Raft { to, request })
            };
            join_all(self.disk.other_voters().into_iter().map(invite)).await;
        }
    }

    /// The first voter to answer that `suits`, has stored and applied `committed`, and has the `needed`
    /// ability. By default that is this leader's own.
    async fn find_heir(
        &self,
        node: &Node,
        committed: Option<LogId>,
        suits: impl Fn(ReplicaId, &Fitness) -> bool,
        needed: Option<Ability>,
    ) -> Option<ReplicaId> {
        let suits = &suits;
        let examine = |(id, address): (ReplicaId, String)| async move {
            let ask = |request| node.peers.call(&address, Lane::Control, &request);
            let Ok(Response::Fitness(fitness)) = ask(Request::Fitness).await else { return None };
            let is_current = fitness.applied >= committed
                && self.matched_count(id) >= Some(committed.next_index());
            if !(suits(id, &fitness) && is_current && self.is_alive(id)) {
                return None;
            }
            let ability = match ask(Request::Ability).await {
                Ok(Response::Ability(Ability::Full)) => return Some(id),
                Ok(Response::Ability(ability)) if ability > Ability::Disconnected => ability,
                _ => return None,
            };
            let needed = match needed {
                Some(needed) => needed,
                // The leader takes the same test as the heir did.
                None => node.test_ability(false).await,
            };
            (ability >= needed).then_some(id)
        };
        let verdicts =
            FuturesUnordered::from_iter(self.disk.other_voters().into_iter().map(examine));
        verdicts.filter_map(std::future::ready).next().await
    }

    pub async fn hand_over(&self, node: &Node) -> Result<(), Error> {
        let mut others = self.disk.other_voters();
        others.sort_by_cached_key(|(id, _)| {
            Reverse((self.is_alive(*id), self.matched_count(*id), *id))
        });
        let Some(&(mut heir, _)) = others.first().filter(|_| self.raft.is_leader()) else {
            return Ok(());
        };
        // In an idle log, a replica that has only just died looks as good as any.
        for (id, address) in others.iter().filter(|(id, _)| self.is_alive(*id)) {
            let answer = node.peers.call(address, Lane::Control, &Request::Fitness);
            if let Ok(Ok(_)) = timeout(SIGN_OF_LIFE_TIMEOUT, answer).await {
                heir = *id;
                break;
            }
        }
        self.hand_over_to(node, heir).await
    }

    async fn make_way_for(&self, node: &Node, heir: ReplicaId, reason: &str) {
        tracing::info!(heir, reason, "handing the lead to a better replica");
        let attempts = &node.hand_over_attempts;
        let count = attempts.lock().count.saturating_add(1);
        *attempts.lock() = HandOverAttempts { count, last_at: Some(Instant::now()) };
        let outcome = self.hand_over_to(node, heir).await.and_then(|()| {
            let has_won = self.metrics(|metrics| metrics.vote.leader_id.voted_for) == heir;
            has_won.then_some(()).ok_or_else(|| Error::unavailable("another replica took over"))
        });
        match outcome {
            Ok(()) => *attempts.lock() = HandOverAttempts::default(),
            Err(cause) => {
                tracing::warn!(heir, %cause, "cannot hand over the lead");
                attempts.lock().last_at = Some(Instant::now());
            }
        }
    }

    async fn hand_over_to(&self, node: &Node, heir: ReplicaId) -> Result<(), Error> {
        let mut routes = node.route.subscribe();
        self.raft.trigger().transfer_leader(heir).await.map_err(Error::unavailable)?;
        let replaced = routes.wait_for(|route| matches!(route, Route::Via { .. }));
        let replaced = timeout(node.config.request_timeout, replaced).await;
        replaced.map(drop).map_err(|_| Error::unavailable("no other replica took over in time"))
    }
}
