//! Lets checkouts wait their turn for the memory of their trees.
//!
//! A checkout without a tree costs the machine more. If that were the fate of every job that finds the
//! memory full, a busy machine would get slower just when it must be fast. But jobs may also run for
//! hours, so a checkout waits only while trees keep coming and going.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use trunkline_admission::CallerName;

use crate::NodeCache;
use crate::in_flight::Caller;
use crate::limits::{TREE_BYTES_PER_SECOND, TURN_PATIENCE, TURN_WAIT_MAX};
use crate::memory::{MemoryCharge, MemoryStore};

#[derive(Debug)]
pub(crate) struct Turns {
    /// Each user has a queue, so that a user whose own share is full holds up no other.
    queues: Mutex<HashMap<CallerName, Weak<tokio::sync::Mutex<()>>>>,
    activity: watch::Sender<Activity>,
}

#[derive(Debug, Clone, Copy)]
struct Activity {
    /// How many trees are being built.
    building_count: usize,
    /// How many released trees are about to become spare parts.
    returning_count: usize,
    /// Until when a short job can be expected to give back its memory.
    hopeful_until: Instant,
}

impl Default for Turns {
    fn default() -> Self {
        let activity =
            Activity { building_count: 0, returning_count: 0, hopeful_until: Instant::now() };
        Turns { queues: Mutex::default(), activity: watch::Sender::new(activity) }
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

    /// Takes the memory for a new tree, first come first served. Spare parts do not count, because the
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
        let queue = turns.queue_of(payer.map(|payer| payer.user.clone()).unwrap_or_default());
        let try_charge = || {
            let charge = memory.charge(bytes, payer, 0).or_else(|| {
                self.evict_idle_segments();
                memory.charge(bytes, payer, 0)
            })?;
            turns.activity.send_modify(|activity| activity.building_count += 1);
            Some((charge, Turn { turns, bytes }))
        };
        let wait = async {
            let (_first, mut changes) = (queue.lock().await, turns.activity.subscribe());
            loop {
                let Activity { building_count, hopeful_until, .. } = *changes.borrow_and_update();
                if let Some(granted) = try_charge() {
                    return Some(granted);
                }
                match building_count {
                    0 => timeout_at(hopeful_until, changes.changed()).await.ok()?.ok()?,
                    _ => changes.changed().await.ok()?,
                }
            }
        };
        timeout(TURN_WAIT_MAX, wait).await.unwrap_or_else(|_| try_charge())
    }
}

impl Turns {
    /// Notes that a tree has come or gone, and that its job has so many bytes yet to read.
    pub(super) fn note_change(&self, unread_bytes: u64) {
        let until = Instant::now() + TURN_PATIENCE + time_to_handle(unread_bytes);
        self.activity.send_modify(|now| now.hopeful_until = now.hopeful_until.max(until));
    }

    fn queue_of(&self, user: CallerName) -> Arc<tokio::sync::Mutex<()>> {
        let mut queues = self.queues.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = queues.get(&user).and_then(Weak::upgrade).unwrap_or_default();
        queues.insert(user, Arc::downgrade(&queue));
        queue
    }
}

fn time_to_handle(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / TREE_BYTES_PER_SECOND as f64)
}
