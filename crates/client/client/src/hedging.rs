//! Keeps a slow node from being worse than a dead one.
//!
//! A node counts as [`Health::Slow`] for a while if it says that it is starved, or if it is
//! *overtaken*: it was late with an answer, and another node then answered the same question promptly.
//! Every choice among nodes puts slow ones behind the others. If all nodes are late, as under load,
//! none is overtaken. See journal/153-slow-machines.md.
//!
//! The question is usually a probe, because a request may be late for a good reason, such as a read
//! of the blob store. Only a read that needs nothing but the node's own disk is itself the question.

use std::collections::HashSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use trunkline_model::ObjectId;
use trunkline_protocol::{Error, ErrorCode, ObjectRequester, PackedObject, Result, Stream};

use crate::Client;
use crate::node::{Health, LATE_AFTER, Node, PROBE_AFTER};
use crate::retry::NodeRotation;

/// A read of a node's own disk is late once it has taken this multiple of the usual time.
const USUAL_TIME_FACTOR: u32 = 3;
/// Each read earns this share of a hedge, which bounds what hedging adds to the nodes' load.
const HEDGES_PER_READ: f64 = 0.05;
/// Enough for the reads that are under way when a node becomes slow.
const SAVED_HEDGES_MAX: f64 = 32.0;

/// Returns once `node` is slow while one of `nodes` is well. A request that waits for `node` should
/// then go elsewhere.
pub(crate) async fn until_overtaken(node: &Arc<Node>, nodes: &[Arc<Node>]) {
    let is_rival =
        |other: &&Arc<Node>| !Arc::ptr_eq(other, node) && other.is_fallback == node.is_fallback;
    let others = || nodes.iter().filter(is_rival);
    if others().next().is_none() {
        return pending().await;
    }
    sleep(LATE_AFTER).await;
    loop {
        if let Some(rival) = others().find(|other| other.health() == Health::Good) {
            // Taking one node after another out of use would overload the rest.
            let may_lose = !others().any(|other| other.is_slow());
            if node.is_slow() || (may_lose && loses_race_of_probes(node, rival).await) {
                return;
            }
        }
        sleep(PROBE_AFTER).await;
    }
}

/// Like [`until_overtaken`], but it starts no race. What a cache relays is for the leader, and a leader
/// that is merely busy would only get the same request again through a follower.
pub(crate) async fn until_known_slow(node: &Arc<Node>, nodes: &[Arc<Node>]) {
    loop {
        node.until_found_slow().await;
        if nodes.iter().any(|other| other.health() == Health::Good) {
            return;
        }
    }
}

async fn loses_race_of_probes(node: &Arc<Node>, rival: &Arc<Node>) -> bool {
    // A node that has just sent something is at work, and needs no probe.
    if node.silence() < LATE_AFTER || node.probe_promptly().await.is_some() {
        return false;
    }
    let has_lost =
        rival.probe_promptly().await == Some(Health::Good) && node.silence() >= 2 * LATE_AFTER;
    if has_lost {
        node.mark_slow();
    }
    has_lost
}

/// What a client has learned from its reads of the nodes' own disks.
pub(crate) struct LocalReadHistory {
    /// The moving average of the wait for an answer.
    usual_time: Duration,
    saved_hedges: f64,
}

impl Default for LocalReadHistory {
    fn default() -> Self {
        LocalReadHistory { usual_time: Duration::ZERO, saved_hedges: SAVED_HEDGES_MAX }
    }
}

impl LocalReadHistory {
    fn hedge_delay(&self) -> Duration {
        LATE_AFTER + USUAL_TIME_FACTOR * self.usual_time
    }

    fn record_answer(&mut self, waited: Duration) {
        // The few reads that wait out a stall must not delay the next hedges.
        self.usual_time = (self.usual_time * 7 + waited.min(self.hedge_delay())) / 8;
    }

    fn earn_hedge(&mut self) {
        self.saved_hedges = (self.saved_hedges + HEDGES_PER_READ).min(SAVED_HEDGES_MAX);
    }

    fn try_spend_hedge(&mut self) -> bool {
        let has_one = self.saved_hedges >= 1.0;
        self.saved_hedges -= f64::from(has_one);
        has_one
    }
}

impl Client {
    /// Fetches the objects that a replica holds itself, each at most once and unverified. The stream
    /// ends with an error if a replica that is up to date lacks the rest, or if every replica has failed.
    ///
    /// It asks the nearest replica that is well. If that replica is late, the next one is asked too,
    /// and the first to answer sends the rest.
    pub fn local_objects(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>> {
        self.shared.local_reads.lock().earn_hedge();
        let client = self.nearest_first();
        let read = LocalRead {
            rotation: NodeRotation::new(&client.nodes),
            is_spare: client.nodes.iter().map(|node| node.health() != Health::Down).collect(),
            client,
            missing: ids.iter().copied().collect(),
            ids,
            answers: Vec::new(),
        };
        stream::try_unfold(read, |mut read| async move {
            Ok(read.next_batch().await?.map(|batch| (batch, read)))
        })
        .boxed()
    }
}

/// One call of [`Client::local_objects`].
struct LocalRead {
    client: Client,
    rotation: NodeRotation,
    /// The nodes that have no open answer, and have not failed.
    is_spare: Vec<bool>,
    ids: Vec<ObjectId>,
    missing: HashSet<ObjectId>,
    /// The open answers, in the order in which their nodes were asked.
    answers: Vec<(usize, Stream<Vec<PackedObject>>)>,
}

impl LocalRead {
    async fn next_batch(&mut self) -> Result<Option<Vec<PackedObject>>> {
        let shared = self.client.shared.clone();
        let mut last_failure = Error::unavailable("no replica can be reached; try again");
        let mut began = Instant::now();
        while !self.missing.is_empty() {
            if self.answers.is_empty() {
                if !self.ask_next_node() {
                    return Err(last_failure);
                }
                began = Instant::now();
            }
            let delay = shared.local_reads.lock().hedge_delay();
            let batches = select_all(self.answers.iter_mut().map(|(_, answer)| answer.next()));
            let Ok((answer, position, _)) = timeout(delay, batches).await else {
                if self.is_spare.contains(&true) && shared.local_reads.lock().try_spend_hedge() {
                    self.ask_next_node();
                }
                continue;
            };
            match answer.transpose() {
                // A replica reports an object as not found only if the replica is up to date.
                Err(error) if error.code != ErrorCode::NotFound => {
                    drop(self.answers.remove(position));
                    last_failure = error;
                }
                answer => {
                    shared.local_reads.lock().record_answer(began.elapsed());
                    self.keep_only(position);
                    let Some(mut batch) = answer? else { break };
                    batch.retain(|object| self.missing.remove(&object.id));
                    return Ok(Some(batch));
                }
            }
        }
        Ok(None)
    }

    /// Returns whether a node was left to ask.
    fn ask_next_node(&mut self) -> bool {
        let Some(at) = self.rotation.next(|at| self.is_spare[at]) else { return false };
        self.ids.retain(|id| self.missing.contains(id));
        let client = self.client.only_node(self.client.nodes[at].clone());
        self.answers.push((at, client.objects(self.ids.clone(), ObjectRequester::LocalOnly)));
        self.is_spare[at] = false;
        true
    }

    /// Drops the other nodes' answers, so that no more objects travel twice.
    fn keep_only(&mut self, winner: usize) {
        let winning_answer = self.answers.remove(winner);
        for (position, (at, _)) in self.answers.drain(..).enumerate() {
            // The winner may yet stall, and these nodes have not failed.
            self.is_spare[at] = true;
            if position < winner {
                self.client.nodes[at].mark_slow();
            }
        }
        self.answers.push(winning_answer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn if_every_read_is_late_only_one_in_twenty_is_hedged() {
        let mut history = LocalReadHistory::default();
        let mut is_hedged = || {
            history.earn_hedge();
            history.try_spend_hedge()
        };
        let hedges = (0..10_000).filter(|_| is_hedged()).count();
        assert!((500..=500 + SAVED_HEDGES_MAX as usize).contains(&hedges), "{hedges}");
    }

    #[test]
    fn reads_are_not_late_at_the_pace_that_has_become_usual() {
        let (mut history, pace) = (LocalReadHistory::default(), Duration::from_millis(300));
        (0..20).for_each(|_| history.record_answer(pace));
        assert!(history.hedge_delay() > 2 * pace);
    }
}
