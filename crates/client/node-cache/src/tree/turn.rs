//! Lets checkouts wait their turn for the memory of their trees.
//!
//! A checkout without a tree costs the machine more. If that were the fate of every job that finds the
//! memory full, a busy machine would get slower just when it must be fast. But jobs may also run for
//! hours, so a checkout waits only while trees keep coming and going.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use trunkline_admission::CallerName;

use crate::NodeCache;
use crate::in_flight::Caller;
use crate::limits::{TURN_PATIENCE, TURN_WAIT_MAX};
use crate::memory::{MemoryCharge, MemoryStore};

#[derive(Debug)]
pub(crate) struct Turns {
    /// Each user has a queue, so that a user whose own share is full holds up no other.
    queues: Mutex<HashMap<CallerName, Weak<tokio::sync::Mutex<()>>>>,
    /// When a tree last took or gave back its memory.
    last_change: watch::Sender<Instant>,
}

impl Default for Turns {
    fn default() -> Self {
        Turns { queues: Mutex::default(), last_change: watch::Sender::new(Instant::now()) }
    }
}

impl NodeCache {
    /// Takes the memory for a new tree, first come first served. Idle trees do not count, because the
    /// new tree first takes its files from them, and they then make way.
    pub(super) async fn charge_in_turn(
        &self,
        memory: &Arc<MemoryStore>,
        bytes: u64,
        payer: Option<&Caller>,
    ) -> Option<MemoryCharge> {
        if bytes > memory.share_bytes(payer) {
            return None;
        }
        let turns = &self.0.turns;
        let queue = turns.queue_of(payer.map(|payer| payer.user.clone()).unwrap_or_default());
        let try_charge = || {
            let charge = memory.charge(bytes, payer, 0).or_else(|| {
                self.evict_idle_segments();
                memory.charge(bytes, payer, 0)
            });
            charge.inspect(|_| turns.note_change())
        };
        let wait = async {
            let (_turn, mut changes) = (queue.lock().await, turns.last_change.subscribe());
            loop {
                let deadline = *changes.borrow_and_update() + TURN_PATIENCE;
                if let Some(charge) = try_charge() {
                    return Some(charge);
                }
                timeout_at(deadline, changes.changed()).await.ok()?.ok()?;
            }
        };
        timeout(TURN_WAIT_MAX, wait).await.unwrap_or_else(|_| try_charge())
    }
}

impl Turns {
    pub(super) fn note_change(&self) {
        self.last_change.send_replace(Instant::now());
    }

    fn queue_of(&self, user: CallerName) -> Arc<tokio::sync::Mutex<()>> {
        let mut queues = self.queues.lock();
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = queues.get(&user).and_then(Weak::upgrade).unwrap_or_default();
        queues.insert(user, Arc::downgrade(&queue));
        queue
    }
}
