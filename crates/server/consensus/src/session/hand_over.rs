//! Passes the lead to another replica: on request, when the leader is starved, and when a preferred
//! replica is well.
//!
//! A hand-over is an ordinary election that the leader invites. The heir campaigns, and the others vote,
//! only as far as the guard lets them. So nothing here bears on safety.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep, timeout};

use super::Session;
use crate::Error;
use crate::node::{Node, Route};
use crate::peer::{Fitness, Lane, Request, Response};
use crate::types::{LogId, ReplicaId};

/// How often a leader that is not the best choice looks for an heir.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// A preferred replica must be well for this long before it gets the lead. A region that comes and
/// goes then does not take the lead with it each time.
const PROBATION: Duration = Duration::from_secs(10);
/// Each hand-over that fails pauses lands, so the pause before the next one doubles up to this.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(600);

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
    let mut retry_pause = SEARCH_INTERVAL;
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
        let heir = match session.raft.is_leader() && !is_best {
            true => {
                let favourite = on_probation.map(|(id, _)| id).filter(|_| !is_starved);
                let suits = |id, fitness: &Fitness| {
                    favourite.is_none_or(|favourite| favourite == id)
                        && (is_starved || fitness.is_preferred)
                };
                session.find_heir(node, committed, suits).await
            }
            false => None,
        };
        on_probation = heir.map(|id| on_probation.unwrap_or((id, Instant::now())));
        let has_served = on_probation.is_some_and(|(_, since)| since.elapsed() >= PROBATION);
        let Some(heir) = heir.filter(|_| is_starved || has_served) else { continue };
        tracing::info!(heir, is_starved, "handing the lead to a better replica");
        on_probation = None;
        match session.hand_over_to(node, heir).await {
            Ok(()) => retry_pause = SEARCH_INTERVAL,
            Err(cause) => {
                tracing::warn!(heir, %cause, "cannot hand over the lead");
                retry_pause = (2 * retry_pause).min(RETRY_PAUSE_MAX);
                sleep(retry_pause).await;
            }
        }
    }
}

impl Session {
    /// The first voter to answer that `suits`, is not starved, and has stored and applied `committed`.
    async fn find_heir(
        &self,
        node: &Node,
        committed: Option<LogId>,
        suits: impl Fn(ReplicaId, &Fitness) -> bool,
    ) -> Option<ReplicaId> {
        let membership = self.disk.membership();
        let ask = |id: ReplicaId| {
            let address = &membership.get_node(&id)?.address;
            let answer = node.peers.call(address, Lane::Control, &Request::Fitness);
            Some(async move { (id, answer.await) })
        };
        let others = membership.voter_ids().filter(|id| *id != self.disk.id);
        let mut answers: FuturesUnordered<_> = others.filter_map(ask).collect();
        while let Some((id, answer)) = answers.next().await {
            if let Ok(Response::Fitness(fitness)) = answer
                && !fitness.is_starved
                && suits(id, &fitness)
                && fitness.applied >= committed
                && self.matched_count(id) >= Some(committed.next_index())
                && self.is_alive(id)
            {
                return Some(id);
            }
        }
        None
    }

    pub async fn hand_over(&self, node: &Node) -> Result<(), Error> {
        let membership = self.disk.membership();
        let others = membership.voter_ids().filter(|id| *id != self.disk.id);
        let heir = others.max_by_key(|id| (self.is_alive(*id), self.matched_count(*id)));
        let Some(heir) = heir.filter(|_| self.raft.is_leader()) else { return Ok(()) };
        self.hand_over_to(node, heir).await
    }

    async fn hand_over_to(&self, node: &Node, heir: ReplicaId) -> Result<(), Error> {
        let mut routes = node.route.subscribe();
        self.raft.trigger().transfer_leader(heir).await.map_err(Error::unavailable)?;
        let replaced = routes.wait_for(|route| matches!(route, Route::Via { .. }));
        let replaced = timeout(node.config.request_timeout, replaced).await;
        replaced.map(drop).map_err(|_| Error::unavailable("no other replica took over in time"))
    }
}
