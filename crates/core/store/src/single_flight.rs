//! Merges concurrent cache misses for batches of keys.
//!
//! A caller joins with all the keys that it lacks. The keys that nobody is fetching yet become its
//! [`FetchClaim`]. The caller hands the claim to a separate task, so that the fetch continues if
//! the caller goes away. Each value reaches every waiting caller as soon as it arrives. A slow key
//! therefore delays no other key, and a slow caller delays no other caller.
//!
//! A value can arrive after a caller's cache miss and before the caller joins. A fetching task must
//! therefore store each value in the cache before it delivers the value, and must check the cache
//! again before it fetches a claim.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::mem;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use trunkline_protocol::{Error, Result};

/// How many bytes may wait for one caller. Further values are
/// [skipped](FetchReceiver::into_skipped).
const BACKLOG_BYTES_MAX: usize = 32 << 20;
/// How many bytes may wait for all callers together. A value counts once, however many callers wait
/// for it. Beyond this, each caller gets one batch, and further values are skipped.
const TOTAL_BACKLOG_BYTES_MAX: usize = 128 << 20;
/// While a caller awaits more values, they are batched for this long or up to this size. Passing on
/// each value by itself would cost a wake-up and a write per object and caller.
const BATCH_DELAY: Duration = Duration::from_millis(20);
const BATCH_BYTES: usize = 256 << 10;
/// A caller takes about this many bytes at a time, because what it has taken is no longer counted.
const HANDOVER_BYTES_MAX: usize = 1 << 20;

/// The keys that are being fetched, and the callers that wait for each key. Clones share this
/// state.
#[derive(Clone)]
pub struct SingleFlight<K, V> {
    waiting: Arc<Mutex<HashMap<K, Waiters<K, V>>>>,
    weigh: fn(&V) -> usize,
    backlog_bytes: Arc<AtomicUsize>,
}

/// Counts values that were delivered together, until the last caller has taken them or has gone.
struct Delivery {
    bytes: usize,
    backlog_bytes: Arc<AtomicUsize>,
}

impl Drop for Delivery {
    fn drop(&mut self) {
        self.backlog_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

type Waiters<K, V> = Vec<Weak<Inbox<K, V>>>;

struct Inbox<K, V> {
    state: Mutex<InboxState<K, V>>,
    changed: Notify,
}

struct InboxState<K, V> {
    handovers: VecDeque<Handover<V>>,
    bytes: usize,
    skipped: Vec<K>,
    failure: Option<Error>,
    awaited: usize,
}

/// The values that a caller takes at once.
struct Handover<V> {
    values: Vec<V>,
    bytes: usize,
    deliveries: Vec<Arc<Delivery>>,
}

/// Whether a caller's inbox has a batch to hand over. The caller is woken whenever this changes.
#[derive(PartialEq, Eq)]
enum Readiness {
    Empty,
    Batching,
    Ready,
}

impl<K, V> InboxState<K, V> {
    fn push(&mut self, value: V, bytes: usize, delivery: Option<&Arc<Delivery>>) {
        if self.handovers.back().is_none_or(|last| last.bytes >= HANDOVER_BYTES_MAX) {
            self.handovers.push_back(Handover { values: vec![], bytes: 0, deliveries: vec![] });
        }
        let last = self.handovers.back_mut().expect("one was just added");
        if let Some(delivery) = delivery
            && last.deliveries.last().is_none_or(|known| !Arc::ptr_eq(known, delivery))
        {
            last.deliveries.push(delivery.clone());
        }
        last.values.push(value);
        last.bytes += bytes;
        self.bytes += bytes;
    }

    fn readiness(&self) -> Readiness {
        if self.awaited == 0 || self.bytes >= BATCH_BYTES || self.failure.is_some() {
            Readiness::Ready
        } else if self.handovers.is_empty() {
            Readiness::Empty
        } else {
            Readiness::Batching
        }
    }
}

impl<K: Copy + Eq + Hash, V: Clone> SingleFlight<K, V> {
    /// `weigh` returns how many bytes of memory a value keeps alive.
    pub fn new(weigh: fn(&V) -> usize) -> Self {
        SingleFlight { waiting: Arc::default(), weigh, backlog_bytes: Arc::default() }
    }

    /// Waits for `keys`, and claims those that nobody is fetching.
    pub fn join(&self, keys: Vec<K>) -> (FetchClaim<K, V>, FetchReceiver<K, V>) {
        let state = Mutex::new(InboxState {
            handovers: VecDeque::new(),
            bytes: 0,
            skipped: Vec::new(),
            failure: None,
            awaited: keys.len(),
        });
        let inbox = Arc::new(Inbox { state, changed: Notify::new() });
        let mut claimed = HashSet::new();
        let mut waiting = self.waiting.lock();
        for key in keys {
            let waiters = match waiting.entry(key) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    claimed.insert(key);
                    entry.insert(Vec::new())
                }
            };
            waiters.push(Arc::downgrade(&inbox));
        }
        (FetchClaim { single_flight: self.clone(), keys: claimed }, FetchReceiver(inbox))
    }

    /// How many keys are being fetched.
    pub fn count(&self) -> usize {
        self.waiting.lock().len()
    }
}

/// Keys that the holder must fetch. Dropping the claim fails the undelivered keys as unavailable.
pub struct FetchClaim<K: Copy + Eq + Hash, V: Clone> {
    single_flight: SingleFlight<K, V>,
    keys: HashSet<K>,
}

impl<K: Copy + Eq + Hash, V: Clone> FetchClaim<K, V> {
    /// The undelivered keys, in no particular order.
    pub fn keys(&self) -> Vec<K> {
        self.keys.iter().copied().collect()
    }

    /// How many keys are still owed.
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Whether every key has been delivered or failed.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Moves `keys` to a new claim. Keys that are not in this claim are ignored.
    #[must_use]
    pub fn split_off(&mut self, keys: impl IntoIterator<Item = K>) -> Self {
        let keys = keys.into_iter().filter(|key| self.keys.remove(key)).collect();
        FetchClaim { single_flight: self.single_flight.clone(), keys }
    }

    /// Delivers values to the callers that wait for them. Keys that are not in this claim are
    /// ignored.
    pub fn deliver(&mut self, values: impl IntoIterator<Item = (K, V)>) {
        let (values, weigh) = (Vec::from_iter(values), self.single_flight.weigh);
        let bytes = values.iter().map(|(_, value)| weigh(value)).sum();
        let backlog_bytes = self.single_flight.backlog_bytes.clone();
        let has_room = backlog_bytes.fetch_add(bytes, Ordering::Relaxed) < TOTAL_BACKLOG_BYTES_MAX;
        let delivery = Arc::new(Delivery { bytes, backlog_bytes });
        let bytes_max = if has_room { BACKLOG_BYTES_MAX } else { BATCH_BYTES };
        self.settle(values, |state, key, value| {
            if state.bytes < bytes_max {
                state.push(value.clone(), weigh(value), has_room.then_some(&delivery));
            } else {
                state.skipped.push(key);
            }
        });
    }

    /// Fails every caller that waits for an undelivered key.
    pub fn fail(&mut self, error: &Error) {
        self.settle(self.keys().into_iter().map(|key| (key, ())), |state, _, ()| {
            state.failure.get_or_insert_with(|| error.clone());
        });
    }

    fn settle<T>(
        &mut self,
        outcomes: impl IntoIterator<Item = (K, T)>,
        record: impl Fn(&mut InboxState<K, V>, K, &T),
    ) {
        let claimed: Vec<_> =
            outcomes.into_iter().filter(|(key, _)| self.keys.remove(key)).collect();
        let waiters: Vec<_> = {
            let mut waiting = self.single_flight.waiting.lock();
            claimed.iter().map(|(key, _)| waiting.remove(key).unwrap_or_default()).collect()
        };
        for ((key, outcome), waiters) in claimed.iter().zip(waiters) {
            for inbox in waiters.iter().filter_map(Weak::upgrade) {
                let mut state = inbox.state.lock();
                let before = state.readiness();
                record(&mut state, *key, outcome);
                state.awaited -= 1;
                if state.readiness() != before {
                    inbox.changed.notify_one();
                }
            }
        }
    }
}

impl<K: Copy + Eq + Hash, V: Clone> Drop for FetchClaim<K, V> {
    fn drop(&mut self) {
        if !self.is_empty() {
            self.fail(&Error::unavailable("a fetch was interrupted; try again"));
        }
    }
}

/// Receives the values that one caller waits for. Dropping it does not cancel any fetch.
pub struct FetchReceiver<K, V>(Arc<Inbox<K, V>>);

impl<K, V> FetchReceiver<K, V> {
    /// Returns the next values that have arrived, or the first failure. Returns `None`
    /// once every key has been delivered. This method is safe to cancel.
    pub async fn next(&mut self) -> Option<Result<Vec<V>>> {
        let mut deadline = None;
        loop {
            let readiness = self.0.state.lock().readiness();
            let changed = self.0.changed.notified();
            match readiness {
                Readiness::Ready => break,
                Readiness::Empty => changed.await,
                Readiness::Batching => {
                    let deadline = *deadline.get_or_insert_with(|| Instant::now() + BATCH_DELAY);
                    if timeout_at(deadline, changed).await.is_err() {
                        break;
                    }
                }
            }
        }
        let mut state = self.0.state.lock();
        let Some(handover) = state.handovers.pop_front() else {
            return state.failure.take().map(Err);
        };
        state.bytes -= handover.bytes;
        Some(Ok(handover.values))
    }

    /// The keys whose values arrived while this caller was too far behind to buffer them. Those
    /// values are in the cache by now, so the caller should look them up again.
    pub fn into_skipped(self) -> Vec<K> {
        mem::take(&mut self.0.state.lock().skipped)
    }
}
