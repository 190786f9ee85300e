//! One bound on the memory that a caller holds in all its pools together.
//!
//! The pools keep callers from starving one another, but one caller's shares of them add up to more
//! than a node can spare. So a caller's memory is also counted here. Each workload has a guaranteed
//! part that no other workload can take, and the workloads share the rest in the order of arrival.
//! Unread responses therefore cannot take the memory that the same caller's lands need.
//!
//! The caller's connections and their buffers count too. Requests usually leave a third of the total to
//! them. Only a request that needs more than one workload can usually hold may use that third.
//!
//! A large land needs more than its guaranteed part. If it is refused because of what the caller's
//! readers hold, it *claims* that memory. The server then ends their responses, and for a few seconds
//! they get only their guaranteed parts.

use std::ops::Range;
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
/// Each [`ConnectionPhase`] has an account after those of the workloads.
const ACCOUNTS: usize = WORKLOADS + 2;
/// Each workload is guaranteed one such part of the total, and the connections share another.
const TOTAL_PARTS: usize = 30;
/// How many parts the requests of all workloads may usually hold together.
const REQUEST_PARTS: usize = 20;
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

    pub(crate) fn unused_request_bytes(&self, caller: &str) -> usize {
        let callers = lock(&self.callers);
        let held =
            callers.get(caller).map_or(0, |it| lock(&it.held).bytes[..WORKLOADS].iter().sum());
        (self.total_bytes / TOTAL_PARTS * REQUEST_PARTS).saturating_sub(held)
    }

    /// Does nothing if the readers are within their guaranteed parts, since ending them would free little.
    pub(crate) fn claim_from_readers(&self, caller: &CallerName) {
        let account = self.numbered_account(caller, Workload::Land as usize);
        let mut held = lock(&account.memory.held);
        held.has_new_claim |= account.do_readers_borrow(&held);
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
        (workload != Workload::Anonymous).then(|| self.numbered_account(caller, workload as usize))
    }

    pub(crate) fn for_connection(
        &self,
        caller: &CallerName,
        phase: ConnectionPhase,
    ) -> ConnectionMemory {
        let account = self.numbered_account(caller, WORKLOADS + phase as usize);
        ConnectionMemory { account, bytes: 0 }
    }

    fn numbered_account(&self, caller: &CallerName, number: usize) -> MemoryAccount {
        let mut callers = lock(&self.callers);
        if callers.len() == callers.capacity() {
            callers.retain(|_, memory| Arc::strong_count(memory) > 1);
        }
        let memory = callers.entry(caller.clone()).or_insert_with(|| {
            let (total_bytes, held, queues) = (self.total_bytes, <_>::default(), <_>::default());
            Arc::new(CallerMemory { total_bytes, held, queues })
        });
        MemoryAccount { memory: memory.clone(), number }
    }
}

/// What a connection's memory is counted as.
#[derive(Clone, Copy)]
pub enum ConnectionPhase {
    /// The connection stays for as long as its client likes.
    Open,
    /// The connection only finishes its requests. Such connections have a guaranteed part of their own,
    /// so a caller whose watches hold all its memory can still connect and land.
    Closing,
}

/// Memory that a connection holds of its caller's total, until it is dropped.
pub struct ConnectionMemory {
    account: MemoryAccount,
    bytes: usize,
}

impl ConnectionMemory {
    /// Adds `bytes`, and tells whether they fit.
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        self.account.try_take(bytes, RequestSize::Usual).then(|| self.bytes += bytes).is_some()
    }

    /// Adds `bytes` once they fit.
    pub async fn grow(&mut self, bytes: usize) {
        self.account.take(bytes, RequestSize::Usual).await;
        self.bytes += bytes;
    }
}

impl Drop for ConnectionMemory {
    fn drop(&mut self) {
        self.account.release(self.bytes);
    }
}

struct CallerMemory {
    total_bytes: usize,
    held: Mutex<Held>,
    queues: [WaitQueue; ACCOUNTS],
}

#[derive(Default)]
struct Held {
    bytes: [usize; ACCOUNTS],
    /// Whether a waiter may need to be woken, which spares most releases that work.
    has_waiter: [bool; ACCOUNTS],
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
    /// The largest lands need more than the ceiling. Such a request may have all that is not
    /// guaranteed to others, but must wait until the caller's other workloads are within their guaranteed parts.
    AboveCeiling,
}

/// The part of a caller's memory that one workload or its connections hold.
#[derive(Clone)]
pub(crate) struct MemoryAccount {
    memory: Arc<CallerMemory>,
    number: usize,
}

impl MemoryAccount {
    fn guaranteed_bytes(&self) -> usize {
        self.memory.total_bytes / TOTAL_PARTS
    }

    /// The most that one workload can usually hold.
    pub(crate) fn ceiling_bytes(&self) -> usize {
        (REQUEST_PARTS - (WORKLOADS - 1)) * self.guaranteed_bytes()
    }

    /// The most that one request can ever reserve.
    pub(crate) fn request_bytes_max(&self) -> usize {
        ((TOTAL_PARTS - WORKLOADS) * self.guaranteed_bytes()).saturating_sub(OPEN_REQUEST_BYTES)
    }

    /// Counts `bytes` if they fit. The caller must [release](Self::release) them.
    pub(crate) fn try_take(&self, bytes: usize, size: RequestSize) -> bool {
        self.take_from(&mut lock(&self.memory.held), bytes, size)
    }

    /// Notes that a request which needs this much in all was refused, and lets a large write claim the
    /// memory of the readers and the connections. A smaller write only has to wait for the caller's other writes.
    pub(crate) fn claim_for(&self, needed_bytes: usize) {
        let guaranteed = self.guaranteed_bytes();
        if needed_bytes + OPEN_REQUEST_BYTES > guaranteed && !READERS.contains(&self.number) {
            let mut held = lock(&self.memory.held);
            held.has_new_claim |= self.do_readers_borrow(&held)
                || needed_bytes + self.borrowed(&held.bytes, WORKLOADS..ACCOUNTS)
                    > self.request_bytes_max();
        }
    }

    fn do_readers_borrow(&self, held: &Held) -> bool {
        READERS.iter().any(|reader| held.bytes[*reader] > self.guaranteed_bytes())
    }

    /// Waits until `bytes` fit, and counts them. Nothing is counted if the wait is cancelled.
    pub(crate) async fn take(&self, bytes: usize, size: RequestSize) {
        if self.try_take(bytes, size) {
            return;
        }
        let queue = &self.memory.queues[self.number];
        let _first = queue.first.lock().await;
        while !self.take_or_ask_to_be_woken(bytes, size) {
            queue.released.notified().await;
        }
    }

    fn take_or_ask_to_be_woken(&self, bytes: usize, size: RequestSize) -> bool {
        let mut held = lock(&self.memory.held);
        let is_taken = self.take_from(&mut held, bytes, size);
        held.has_waiter[self.number] = !is_taken;
        is_taken
    }

    /// What some accounts hold beyond their guaranteed parts.
    fn borrowed(&self, bytes: &[usize; ACCOUNTS], accounts: Range<usize>) -> usize {
        let guaranteed =
            |at| self.guaranteed_bytes() / if at < WORKLOADS { 1 } else { ACCOUNTS - WORKLOADS };
        accounts.map(|at| bytes[at].saturating_sub(guaranteed(at))).sum()
    }

    fn take_from(&self, held: &mut Held, bytes: usize, size: RequestSize) -> bool {
        let (part_bytes, mut wanted) = (self.guaranteed_bytes(), held.bytes);
        wanted[self.number] += bytes;
        let [by_this, by_requests, by_all] =
            [self.number..self.number + 1, 0..WORKLOADS, 0..ACCOUNTS]
                .map(|accounts| self.borrowed(&wanted, accounts));
        let is_claimed = READERS.contains(&self.number)
            && held.claimed_until.is_some_and(|until| until > Instant::now());
        let fits_among_requests = self.number >= WORKLOADS
            || by_requests <= (REQUEST_PARTS - WORKLOADS) * part_bytes
            || (size == RequestSize::AboveCeiling && by_requests == by_this);
        let fits_in_total = by_all <= (TOTAL_PARTS - WORKLOADS - 1) * part_bytes;
        let fits = by_this == 0 || (fits_among_requests && fits_in_total && !is_claimed);
        if fits {
            held.bytes = wanted;
        }
        fits || bytes == 0
    }

    pub(crate) fn release(&self, bytes: usize) {
        let has_waiter = {
            let mut held = lock(&self.memory.held);
            held.bytes[self.number] -= bytes;
            std::mem::take(&mut held.has_waiter)
        };
        let waiting = self.memory.queues.iter().zip(has_waiter).filter(|(_, waits)| *waits);
        waiting.for_each(|(queue, _)| queue.released.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_mix_of_requests_and_connections_passes_the_total_or_takes_a_guaranteed_part(
            steps in vec((0..ACCOUNTS, 0..3000_usize, 0..8_u32, any::<bool>()), 0..100),
        ) {
            let (memories, mut held) = (CallerMemories::new(3000), [0; ACCOUNTS]);
            let accounts: [_; ACCOUNTS] =
                std::array::from_fn(|at| memories.numbered_account(&"ada".into(), at));
            for (at, bytes, shift, is_large) in steps {
                let size = if is_large { RequestSize::AboveCeiling } else { RequestSize::Usual };
                if accounts[at].try_take(bytes >> shift, size) {
                    held[at] += bytes >> shift;
                } else {
                    let guaranteed_bytes = if at < WORKLOADS { 100 } else { 50 };
                    prop_assert!(held[at] + (bytes >> shift) > guaranteed_bytes);
                }
                prop_assert!(held.iter().sum::<usize>() <= 3000);
            }
        }
    }
}
