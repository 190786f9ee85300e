//! Bounds on what is in flight, shared fairly between tokens.
//!
//! One rule serves every pool: a token may take more only while it holds no more than is free. A
//! token alone can so use half a pool, each of n greedy ones gets 1/(n+1), and a share is always
//! left for a newcomer. Nothing waits and nothing is configured for each token.
//!
//! The pool of writes is also a queue, and a full one may be seconds long on a slow cluster. So it
//! gives up a place for each write that was slow, and gets one back for each that was not.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;
use trunkline_protocol::{Error, FEED_BATCH_LANDS_MAX, RequestId, Result, Stream};

const ACCOUNTS_MAX: usize = 65_536;
/// Under a flood, the pool of writes settles where half of them take longer than this.
const SLOW_WRITE: Duration = Duration::from_millis(250);
/// Enough for ordinary traffic when it is the disks or the distance that make writes slow.
const WRITES_MIN: usize = 512;
const REFUSED_PLACE_REST: Duration = Duration::from_secs(1);

/// Something of which a node has only so much.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Pool {
    Reads,
    Writes,
    /// Watches and feeds.
    Streams,
    BodyBytes,
    /// Apart from the others, so that an import's last land does not shut out everyday ones.
    LargeBodyBytes,
    /// Made, but not yet taken by the client.
    AnswerBytes,
}

/// What each pool is called and holds, in the order of [`Pool`].
const POOLS: [(&str, usize); 6] = [
    ("reads", 16_384),
    ("writes", 4096),
    ("streams", 65_536),
    ("body bytes", 512 << 20),
    ("large body bytes", 1 << 30),
    ("answer bytes", 1 << 30),
];

impl Pool {
    pub(crate) fn refusal(self) -> Error {
        let name = POOLS[self as usize].0;
        Error::overloaded(format!("this token has its share of the node's {name}; try again soon"))
    }

    /// Counts the refusals.
    pub(crate) fn shed(self) -> metrics::Counter {
        metrics::counter!("trunkline_http_shed_total", "pool" => POOLS[self as usize].0)
    }
}

type Counts = [AtomicUsize; POOLS.len()];

/// The whole node's resources.
pub(crate) struct Budget {
    node: Arc<Node>,
    accounts: Cache<String, Arc<Account>>,
}

struct Node {
    used: Counts,
    capacities: Counts,
    cores: Arc<Semaphore>,
    core_count: usize,
}

/// What the tokens of one name hold.
pub(crate) struct Account {
    node: Arc<Node>,
    used: Counts,
    /// Its places in the queue for cores. They are few, so others never wait behind its backlog.
    places: Semaphore,
}

impl Budget {
    pub(crate) fn new() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let cores = Arc::new(Semaphore::new(core_count));
        let capacities = POOLS.map(|(_, capacity)| capacity.into());
        let node = Arc::new(Node { used: Counts::default(), capacities, cores, core_count });
        Budget { node, accounts: Cache::new(ACCOUNTS_MAX) }
    }

    pub(crate) fn account(&self, name: &str) -> Arc<Account> {
        let open = || {
            let (node, places) = (self.node.clone(), Semaphore::new(self.node.core_count));
            Ok::<_, std::convert::Infallible>(Arc::new(Account {
                node,
                used: Counts::default(),
                places,
            }))
        };
        let Ok(account) = self.accounts.get_or_insert_with(name, open);
        account
    }
}

impl Account {
    /// Takes `amount` until the share is dropped, or refuses at once.
    pub(crate) fn take(self: &Arc<Self>, pool: Pool, amount: usize) -> Result<Share> {
        let mut share = Share { account: self.clone(), pool, amount: 0 };
        share.grow(amount).map(|()| share)
    }

    /// Like [`Self::take`], but leaves it to the caller to count and word the refusal.
    pub(crate) fn try_take(self: &Arc<Self>, pool: Pool, amount: usize) -> Option<Share> {
        self.claim(pool, amount).then(|| Share { account: self.clone(), pool, amount })
    }

    fn claim(&self, pool: Pool, more: usize) -> bool {
        let (pool, node) = (pool as usize, &self.node);
        let (own, capacity) = (self.used[pool].load(Relaxed), node.capacities[pool].load(Relaxed));
        let fits = |used: usize| (used + more.max(own) <= capacity).then_some(used + more);
        let is_granted = more == 0 || node.used[pool].fetch_update(Relaxed, Relaxed, fits).is_ok();
        if is_granted {
            self.used[pool].fetch_add(more, Relaxed);
        }
        is_granted
    }

    /// Counts an answer's bytes until they have been written out.
    pub(crate) fn charge(self: &Arc<Self>, answer: Bytes) -> Result<Bytes> {
        let _share = self.take(Pool::AnswerBytes, answer.len())?;
        Ok(Bytes::from_owner(Charged { answer, _share }))
    }

    /// Joins the events of a feed that are ready at once into one write, and counts that.
    pub(crate) fn charge_events(
        self: Arc<Self>,
        events: impl futures::Stream<Item = Bytes> + Send + 'static,
    ) -> Stream<Bytes> {
        let writes = events.ready_chunks(FEED_BATCH_LANDS_MAX);
        writes.map(move |events| self.charge(events.concat().into())).boxed()
    }

    /// Runs long work off the async threads, one job a core at a time.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _place = self.places.acquire().await;
        let core = self.node.cores.clone().acquire_owned().await;
        let id = RequestId::current();
        let job = tokio::task::spawn_blocking(move || {
            let _core = core;
            id.enter(work)
        });
        job.await.map_err(|cause| Error::unavailable(format!("the node failed: {cause}")))?
    }
}

/// A part of a pool, given back when dropped.
pub(crate) struct Share {
    account: Arc<Account>,
    pool: Pool,
    amount: usize,
}

impl Share {
    pub(crate) fn grow(&mut self, more: usize) -> Result<()> {
        if !self.account.claim(self.pool, more) {
            self.pool.shed().increment(1);
            return Err(self.pool.refusal());
        }
        self.amount += more;
        Ok(())
    }

    /// Notes that a write which was let in here found no room further on. That answer comes quickly
    /// and costs much, so its place stays taken for a while, and the next are refused here.
    pub(crate) fn refused_further_on(self: &Arc<Self>) {
        if let Pool::Writes = self.pool {
            self.took(REFUSED_PLACE_REST);
            let place = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(REFUSED_PLACE_REST).await;
                drop(place);
            });
        }
    }

    /// Notes how long the request that holds this place took to carry out.
    pub(crate) fn took(&self, time: Duration) {
        if let Pool::Writes = self.pool {
            let pool = self.pool as usize;
            let step = |now| if time > SLOW_WRITE { now - 1 } else { now + 1 };
            let next = |now| Some(usize::clamp(step(now), WRITES_MIN, POOLS[pool].1));
            let _ = self.account.node.capacities[pool].fetch_update(Relaxed, Relaxed, next);
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.account.used[self.pool as usize].fetch_sub(self.amount, Relaxed);
        self.account.node.used[self.pool as usize].fetch_sub(self.amount, Relaxed);
    }
}

struct Charged {
    answer: Bytes,
    _share: Share,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(budget: &Budget, name: &str) -> Vec<Share> {
        let account = budget.account(name);
        std::iter::from_fn(|| account.take(Pool::Writes, 1).ok()).collect()
    }

    #[test]
    fn greedy_tokens_leave_room_for_a_newcomer_and_give_all_back() {
        let budget = Budget::new();
        let greedy: Vec<_> = ["a", "b", "c"].map(|name| take_all(&budget, name)).into();
        assert_eq!(greedy.iter().map(Vec::len).collect::<Vec<_>>(), [2049, 1024, 512]);
        assert!(budget.account("modest").take(Pool::Writes, 1).is_ok());
        drop(greedy);
        assert_eq!(take_all(&budget, "a").len(), 2049);
    }

    #[test]
    fn slow_writes_shorten_the_queue_and_quick_ones_restore_it() {
        let budget = Budget::new();
        let write = |time| budget.account("a").take(Pool::Writes, 1).unwrap().took(time);
        (0..5000).for_each(|_| write(2 * SLOW_WRITE));
        let greedy = take_all(&budget, "a");
        assert_eq!(greedy.len(), WRITES_MIN / 2 + 1);
        assert!(budget.account("modest").take(Pool::Writes, 1).is_ok());
        drop(greedy);
        (0..5000).for_each(|_| write(Duration::ZERO));
        assert_eq!(take_all(&budget, "a").len(), 2049);
    }
}
