//! One bound on the memory that a caller holds in all its pools together.
//!
//! The pools keep callers from starving one another, but one caller's shares of them add up to more
//! than a node can spare. So a caller's memory is also counted here. Each workload has a guaranteed
//! part that no other workload can take, and the workloads share the rest in the order of arrival.
//! Unread responses therefore cannot take the memory that the same caller's lands need.
//!
//! A large land needs more than its guaranteed part. If it is refused because of what the caller's
//! readers hold, it *claims* that memory. The server then ends their responses, and for a few seconds
//! they get only their guaranteed parts.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::mutex::lock;
use crate::{CallerName, Workload};

/// What any open request takes: its task, its stream and its handler's state. It counts only towards
/// the caller's total, because each pool limits its requests by their number.
pub(crate) const OPEN_REQUEST_BYTES: usize = 8 << 10;

/// The workloads of a caller with a token. They come first in [`Workload::ALL`].
const WORKLOADS: usize = Workload::Anonymous as usize;
const _: () = assert!(WORKLOADS + 1 == Workload::ALL.len());
/// Each workload is guaranteed one such part of the total.
const GUARANTEED_PARTS: usize = 20;
/// The workloads whose memory a large land may claim.
const READERS: [usize; 3] =
    [Workload::Read as usize, Workload::History as usize, Workload::Watch as usize];
/// Long enough for the refused land's next attempt to arrive.
const CLAIM_DURATION: Duration = Duration::from_secs(5);

/// Finds each caller's [`CallerMemory`].
pub(crate) struct CallerMemories {
    total_bytes: usize,
    callers: Mutex<HashMap<CallerName, Arc<CallerMemory>>>,
}

impl CallerMemories {
    pub(crate) fn new(total_bytes: usize) -> Self {
        CallerMemories { total_bytes, callers: Mutex::default() }
    }

    pub(crate) fn held_by(&self, caller: &str) -> usize {
        lock(&self.callers).get(caller).map_or(0, |memory| lock(&memory.held).bytes.iter().sum())
    }

    /// Puts the new claims into force, and returns their callers.
    pub(crate) fn grant_claims(&self) -> Vec<CallerName> {
        let callers = lock(&self.callers);
        let claimants = callers.iter().filter(|(_, memory)| {
            let mut held = lock(&memory.held);
            let has_claim = std::mem::take(&mut held.has_new_claim);
            if has_claim {
                held.claimed_until = Some(Instant::now() + CLAIM_DURATION);
            }
            has_claim
        });
        claimants.map(|(caller, _)| caller.clone()).collect()
    }

    /// `None` for requests without a token, which have only one small pool.
    pub(crate) fn account(&self, caller: &CallerName, workload: Workload) -> Option<MemoryAccount> {
        if workload == Workload::Anonymous {
            return None;
        }
        let mut callers = lock(&self.callers);
        if callers.len() == callers.capacity() {
            callers.retain(|_, memory| Arc::strong_count(memory) > 1);
        }
        let memory = callers.entry(caller.clone()).or_insert_with(|| {
            let (total_bytes, held, queues) = (self.total_bytes, <_>::default(), <_>::default());
            Arc::new(CallerMemory { total_bytes, held, queues })
        });
        Some(MemoryAccount { memory: memory.clone(), workload: workload as usize })
    }
}

struct CallerMemory {
    total_bytes: usize,
    held: Mutex<Held>,
    queues: [WaitQueue; WORKLOADS],
}

#[derive(Default)]
struct Held {
    bytes: [usize; WORKLOADS],
    /// Whether a waiter may need to be woken, which spares most releases that work.
    has_waiter: [bool; WORKLOADS],
    has_new_claim: bool,
    claimed_until: Option<Instant>,
}

/// Only the first waiter is woken by a release, however many wait.
#[derive(Default)]
struct WaitQueue {
    first: tokio::sync::Mutex<()>,
    released: Notify,
}

/// Whether a request may go beyond [`MemoryAccount::ceiling_bytes`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestSize {
    Usual,
    /// The largest lands need more than the ceiling. Such a request is limited only by its pool, but
    /// must wait until the caller's other workloads are within their guaranteed parts.
    AboveCeiling,
}

/// One workload's part of a caller's memory.
#[derive(Clone)]
pub(crate) struct MemoryAccount {
    memory: Arc<CallerMemory>,
    workload: usize,
}

impl MemoryAccount {
    fn guaranteed_bytes(&self) -> usize {
        self.memory.total_bytes / GUARANTEED_PARTS
    }

    /// The most that one workload can hold.
    pub(crate) fn ceiling_bytes(&self) -> usize {
        self.memory.total_bytes - (WORKLOADS - 1) * self.guaranteed_bytes()
    }

    /// Counts `bytes` if they fit. The caller must [release](Self::release) them.
    pub(crate) fn try_take(&self, bytes: usize, size: RequestSize) -> bool {
        self.take_from(&mut lock(&self.memory.held), bytes, size)
    }

    /// Notes that a request which needs this much in all was refused, and lets a large write claim the
    /// memory of the readers. A smaller write only has to wait for the caller's other writes.
    pub(crate) fn claim_for(&self, needed_bytes: usize) {
        let guaranteed = self.guaranteed_bytes();
        if needed_bytes + OPEN_REQUEST_BYTES > guaranteed && !READERS.contains(&self.workload) {
            let mut held = lock(&self.memory.held);
            held.has_new_claim |= READERS.iter().any(|reader| held.bytes[*reader] > guaranteed);
        }
    }

    /// Waits until `bytes` fit, and counts them. Nothing is counted if the wait is cancelled.
    pub(crate) async fn take(&self, bytes: usize, size: RequestSize) {
        if self.try_take(bytes, size) {
            return;
        }
        let queue = &self.memory.queues[self.workload];
        let _first = queue.first.lock().await;
        while !self.take_or_ask_to_be_woken(bytes, size) {
            queue.released.notified().await;
        }
    }

    fn take_or_ask_to_be_woken(&self, bytes: usize, size: RequestSize) -> bool {
        let mut held = lock(&self.memory.held);
        let is_taken = self.take_from(&mut held, bytes, size);
        held.has_waiter[self.workload] = !is_taken;
        is_taken
    }

    fn take_from(&self, held: &mut Held, bytes: usize, size: RequestSize) -> bool {
        let (guaranteed, own) = (self.guaranteed_bytes(), held.bytes[self.workload] + bytes);
        let others = held.bytes.iter().enumerate().filter(|(at, _)| *at != self.workload);
        let borrowed_by_others: usize =
            others.map(|(_, bytes)| bytes.saturating_sub(guaranteed)).sum();
        let is_claimed = READERS.contains(&self.workload)
            && held.claimed_until.is_some_and(|until| until > Instant::now());
        let can_borrow = own + borrowed_by_others <= self.ceiling_bytes()
            || (size == RequestSize::AboveCeiling && borrowed_by_others == 0);
        let fits = own <= guaranteed || (can_borrow && !is_claimed);
        if fits {
            held.bytes[self.workload] = own;
        }
        fits || bytes == 0
    }

    pub(crate) fn release(&self, bytes: usize) {
        let has_waiter = {
            let mut held = lock(&self.memory.held);
            held.bytes[self.workload] -= bytes;
            std::mem::take(&mut held.has_waiter)
        };
        let waiting = self.memory.queues.iter().zip(has_waiter).filter(|(_, waits)| *waits);
        waiting.for_each(|(queue, _)| queue.released.notify_one());
    }
}
