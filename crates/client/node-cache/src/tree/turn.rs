//! Lets checkouts wait their turn for the memory of their trees.
//!
//! A checkout without a tree costs the machine more. If that were the fate of every job that finds the
//! memory full, a busy machine would get slower just when it must be fast. But jobs may also run for
//! hours, so a checkout waits only while trees keep coming and going.
//!
//! Turns go by a deadline that is later for a larger tree. In the order of arrival, all small jobs would
//! wait while the memory drains for a large one. See journal entry 241.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use trunkline_admission::CallerName;

use crate::NodeCache;
use crate::in_flight::Caller;
use crate::limits::{TREE_BYTES_PER_SECOND, TURN_PATIENCE, TURN_SLACK_FACTOR, TURN_WAIT_MAX};
use crate::memory::{MemoryCharge, MemoryStore};

#[derive(Debug)]
pub(crate) struct Turns {
    activity: watch::Sender<Activity>,
}

#[derive(Debug)]
struct Activity {
    waiting: Vec<Arc<Waiter>>,
    /// How many trees are being built.
    building_count: usize,
    /// How many released trees are about to become spare parts.
    returning_count: usize,
    /// Until when a short job can be expected to give back its memory.
    hopeful_until: Instant,
}

impl Default for Turns {
    fn default() -> Self {
        let activity = Activity {
            waiting: Vec::new(),
            building_count: 0,
            returning_count: 0,
            hopeful_until: Instant::now(),
        };
        Turns { activity: watch::Sender::new(activity) }
    }
}

/// A checkout that has no memory yet.
#[derive(Debug)]
struct Waiter {
    user: CallerName,
    deadline: Instant,
}

impl Waiter {
    /// Nobody holds up another user, because a user whose own share of the memory is full may wait long.
    fn goes_before(&self, other: &Waiter) -> bool {
        self.user == other.user && self.deadline < other.deadline
    }
}

/// Keeps a checkout among those that wait.
struct Queued<'a> {
    turns: &'a Turns,
    waiter: Arc<Waiter>,
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        let is_other = |waiter: &Arc<Waiter>| !Arc::ptr_eq(waiter, &self.waiter);
        self.turns.activity.send_modify(|activity| activity.waiting.retain(is_other));
    }
}

/// Lasts while one tree is being built.
pub(super) struct Turn<'a> {
    turns: &'a Turns,
    bytes: u64,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.note_change(self.bytes);
        self.turns.activity.send_modify(|activity| activity.building_count -= 1);
    }
}

/// Lasts until a released tree has been handed on, or has turned out to be still in use.
pub struct TreeReturn(NodeCache);

impl TreeReturn {
    pub(super) fn new(cache: &NodeCache) -> Self {
        cache.0.turns.activity.send_modify(|activity| activity.returning_count += 1);
        TreeReturn(cache.clone())
    }
}

impl Drop for TreeReturn {
    fn drop(&mut self) {
        self.0.0.turns.activity.send_modify(|activity| activity.returning_count -= 1);
    }
}

impl NodeCache {
    /// Waits for released trees if there are too few spare parts for a new tree of this size, as when a
    /// runner starts its next job at once. It waits no longer than unpacking the tree would take.
    pub(super) async fn wait_for_returns(&self, bytes: u64) {
        let mut changes = self.0.turns.activity.subscribe();
        let has_parts =
            changes.wait_for(|now| now.returning_count == 0 || self.spare_bytes() >= bytes);
        let _ = timeout(time_to_handle(bytes), has_parts).await;
    }

    /// Takes the memory for a new tree in its turn. Spare parts do not count, because the
    /// new tree first takes its files from them, and they then make way.
    pub(super) async fn charge_in_turn(
        &self,
        memory: &Arc<MemoryStore>,
        bytes: u64,
        payer: Option<&Caller>,
    ) -> Option<(MemoryCharge, Turn<'_>)> {
        if bytes > memory.share_bytes(payer) {
            return None;
        }
        let turns = &self.0.turns;
        let queued = turns.enqueue(payer, bytes);
        let try_charge = || {
            let charge = memory.charge(bytes, payer, 0).or_else(|| {
                self.evict_idle_segments();
                memory.charge(bytes, payer, 0)
            })?;
            turns.activity.send_modify(|activity| activity.building_count += 1);
            Some((charge, Turn { turns, bytes }))
        };
        let wait = async {
            let mut changes = turns.activity.subscribe();
            loop {
                let (is_next, building_count, hopeful_until) = {
                    let now = changes.borrow_and_update();
                    let is_ahead = |other: &Arc<Waiter>| other.goes_before(&queued.waiter);
                    (!now.waiting.iter().any(is_ahead), now.building_count, now.hopeful_until)
                };
                if is_next && let Some(granted) = try_charge() {
                    return Some(granted);
                }
                match building_count {
                    0 if is_next => {
                        timeout_at(hopeful_until, changes.changed()).await.ok()?.ok()?
                    }
                    _ => changes.changed().await.ok()?,
                }
            }
        };
        let granted = timeout(TURN_WAIT_MAX, wait).await.unwrap_or_else(|_| try_charge());
        if granted.is_none() {
            tracing::info!(bytes, "a checkout has waited in vain for memory");
        }
        granted
    }
}

impl Turns {
    /// Notes that a tree has come or gone, and that its job has so many bytes yet to read.
    pub(super) fn note_change(&self, unread_bytes: u64) {
        let until = Instant::now() + TURN_PATIENCE + time_to_handle(unread_bytes);
        self.activity.send_modify(|now| now.hopeful_until = now.hopeful_until.max(until));
    }

    fn enqueue(&self, payer: Option<&Caller>, bytes: u64) -> Queued<'_> {
        let user = payer.map(|payer| payer.user.clone()).unwrap_or_default();
        let slack = (time_to_handle(bytes) * TURN_SLACK_FACTOR).min(TURN_WAIT_MAX / 2);
        let waiter = Arc::new(Waiter { user, deadline: Instant::now() + slack });
        self.activity.send_modify(|activity| activity.waiting.push(waiter.clone()));
        Queued { turns: self, waiter }
    }
}

fn time_to_handle(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / TREE_BYTES_PER_SECOND as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_small_tree_passes_a_large_one_only_until_that_has_waited_long() {
        let turns = Turns::default();
        let large = turns.enqueue(None, 100 << 30);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(turns.enqueue(None, 1 << 20).waiter.goes_before(&large.waiter));
        tokio::time::advance(TURN_WAIT_MAX / 2).await;
        assert!(large.waiter.goes_before(&turns.enqueue(None, 0).waiter));
        assert_eq!(turns.activity.borrow().waiting.len(), 1);
    }
}
