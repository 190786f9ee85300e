//! A pool that callers share fairly, with a queue for those who must wait.
//!
//! The rule is the *dynamic threshold* by which network switches share a buffer between ports: a
//! caller may take more only if, afterwards, as much is free as the caller holds. A lone caller can
//! therefore take half of the pool, each of `n` busy callers gets `1 / (n + 1)` of it, and room is
//! left for a newcomer. Nothing has to be configured for each caller.
//!
//! When something is released, the waiting caller that holds the least is served first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::oneshot;

use crate::CallerName;
use crate::caller_memory::MemoryAccount;
use crate::mutex::lock;

const WASTED_FETCH_PENALTY: Duration = Duration::from_secs(10);

/// A number of requests, bytes or threads that callers share fairly.
pub struct FairPool {
    share: usize,
    state: Mutex<State>,
}

struct State {
    free: usize,
    /// Only callers that hold something or wait for something.
    callers: HashMap<CallerName, Usage>,
    /// The callers that wait, in the order in which they are served.
    queue: BTreeSet<(Priority, CallerName)>,
    next_ticket: u64,
}

/// What a caller holds, and the ticket of its oldest waiter. Lower is served first.
type Priority = (usize, u64);

#[derive(Default)]
struct Usage {
    held: usize,
    /// By ticket, which is the order of arrival.
    waiters: BTreeMap<u64, Waiter>,
}

struct Waiter {
    /// The least that the waiter takes, and the most that it wants.
    amount: usize,
    amount_max: usize,
    sender: oneshot::Sender<Permit>,
}

impl Usage {
    fn priority(&self) -> Option<Priority> {
        self.waiters.first_key_value().map(|(ticket, _)| (self.held, *ticket))
    }

    /// The caller may hold one unit more than stays free, so that the last unit is usable too.
    fn may_take(&self, amount: usize, free: usize) -> bool {
        amount == 0 || free.checked_sub(amount).is_some_and(|left| self.held + amount <= left + 1)
    }

    fn take(&mut self, amount: usize, free: &mut usize) -> bool {
        let is_granted = self.may_take(amount, *free);
        if is_granted {
            self.held += amount;
            *free -= amount;
        }
        is_granted
    }

    /// Takes as much within `amounts` as the caller may have, and returns how much that is.
    fn take_within(&mut self, amounts: RangeInclusive<usize>, free: &mut usize) -> Option<usize> {
        let allowed = (*free + 1).saturating_sub(self.held) / 2;
        let amount = allowed.clamp(*amounts.start(), *amounts.end());
        self.take(amount, free).then_some(amount)
    }
}

impl State {
    /// Changes one caller's usage and the free amount, and keeps the queue in order.
    fn update<T>(
        &mut self,
        caller: &CallerName,
        change: impl FnOnce(&mut Usage, &mut usize) -> T,
    ) -> T {
        let usage = self.callers.entry(caller.clone()).or_default();
        let before = usage.priority();
        let outcome = change(usage, &mut self.free);
        let after = usage.priority();
        if usage.held == 0 && after.is_none() {
            self.callers.remove(caller);
        }
        if before != after {
            if let Some(priority) = before {
                self.queue.remove(&(priority, caller.clone()));
            }
            self.queue.extend(after.map(|priority| (priority, caller.clone())));
        }
        outcome
    }

    /// Removes the first waiter that may be served now, and charges its caller.
    fn grant_next(&mut self) -> Option<(CallerName, Waiter)> {
        let mut candidates = self.queue.iter().take_while(|((held, _), _)| *held < self.free);
        let (_, caller) = candidates.find(|((_, ticket), caller)| {
            let usage = &self.callers[caller];
            usage.may_take(usage.waiters[ticket].amount, self.free)
        })?;
        let caller = caller.clone();
        let waiter = self.update(&caller, |usage, free| {
            let (_, waiter) = usage.waiters.pop_first().expect("a queued caller has a waiter");
            let amount = usage.take_within(waiter.amount..=waiter.amount_max, free);
            Waiter { amount: amount.expect("the least amount was found to fit"), ..waiter }
        });
        Some((caller, waiter))
    }
}

impl FairPool {
    /// A pool of which one caller can hold `share`. Its capacity is twice that.
    pub fn new(share: usize) -> Arc<Self> {
        let share = share.min(usize::MAX / 4);
        let state = State {
            free: 2 * share,
            callers: HashMap::default(),
            queue: BTreeSet::new(),
            next_ticket: 0,
        };
        Arc::new(FairPool { share, state: Mutex::new(state) })
    }

    /// The most that one caller can hold.
    pub fn share(&self) -> usize {
        self.share
    }

    /// What all callers hold together.
    pub fn used(&self) -> usize {
        2 * self.share - lock(&self.state).free
    }

    /// Whether any caller waits.
    pub fn has_waiters(&self) -> bool {
        !lock(&self.state).queue.is_empty()
    }

    /// What one caller holds.
    pub fn held_by(&self, caller: &CallerName) -> usize {
        lock(&self.state).callers.get(caller).map_or(0, |usage| usage.held)
    }

    /// Takes `amount` if the caller may have it now. A small amount may so pass a large one that waits.
    pub fn try_acquire(self: &Arc<Self>, caller: &CallerName, amount: usize) -> Option<Permit> {
        let is_granted = lock(&self.state).update(caller, |usage, free| usage.take(amount, free));
        is_granted.then(|| self.permit(caller.clone(), amount))
    }

    /// Waits until the caller may have `amount`. An amount above the share is never granted.
    pub fn acquire(self: &Arc<Self>, caller: &CallerName, amount: usize) -> Acquire {
        self.acquire_within(caller, amount..=amount)
    }

    /// Waits until the caller may have the least of `amounts`, and then takes as much as it may have.
    ///
    /// Small amounts can pass a large one for as long as other callers are busy. So work that can be
    /// split should wait in this way.
    pub fn acquire_within(
        self: &Arc<Self>,
        caller: &CallerName,
        amounts: RangeInclusive<usize>,
    ) -> Acquire {
        let (amount, amount_max) = (*amounts.start(), *amounts.end());
        let mut state = lock(&self.state);
        let ticket = state.next_ticket;
        state.next_ticket += 1;
        let taken = state.update(caller, |usage, free| {
            usage.take_within(amounts, free).ok_or_else(|| {
                let (sender, receiver) = oneshot::channel();
                usage.waiters.insert(ticket, Waiter { amount, amount_max, sender });
                receiver
            })
        });
        Acquire(match taken {
            Ok(amount) => Progress::Granted(Some(self.permit(caller.clone(), amount))),
            Err(receiver) => {
                Progress::Queued { pool: self.clone(), caller: caller.clone(), ticket, receiver }
            }
        })
    }

    fn permit(self: &Arc<Self>, caller: CallerName, amount: usize) -> Permit {
        Permit { pool: self.clone(), caller, amount, account: None }
    }

    /// Applies a change that may make room, and then serves the waiters that fit.
    fn release(self: &Arc<Self>, caller: &CallerName, change: impl FnOnce(&mut Usage, &mut usize)) {
        let granted: Vec<_> = {
            let mut state = lock(&self.state);
            state.update(caller, change);
            std::iter::from_fn(|| state.grant_next()).collect()
        };
        // A waiter that has just left drops its permit, which takes the lock again.
        for (caller, Waiter { amount, sender, .. }) in granted {
            drop(sender.send(self.permit(caller, amount)));
        }
    }
}

/// The wait for a [`Permit`]. Dropping it leaves the queue.
pub struct Acquire(Progress);

enum Progress {
    Granted(Option<Permit>),
    Queued {
        pool: Arc<FairPool>,
        caller: CallerName,
        ticket: u64,
        receiver: oneshot::Receiver<Permit>,
    },
}

impl Future for Acquire {
    type Output = Permit;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Permit> {
        let permit = match &mut self.0 {
            Progress::Granted(permit) => permit.take(),
            Progress::Queued { receiver, .. } => ready!(Pin::new(receiver).poll(context)).ok(),
        };
        self.0 = Progress::Granted(None);
        Poll::Ready(permit.expect("a waiter leaves the queue only with its permit, and only once"))
    }
}

impl Drop for Acquire {
    fn drop(&mut self) {
        if let Progress::Queued { pool, caller, ticket, .. } = &self.0 {
            pool.release(caller, |usage, _| drop(usage.waiters.remove(ticket)));
        }
    }
}

/// An amount that a caller holds of a pool. Dropping the permit releases the amount.
#[must_use]
pub struct Permit {
    pool: Arc<FairPool>,
    caller: CallerName,
    amount: usize,
    /// Where an amount of memory is counted besides the pool.
    pub(crate) account: Option<MemoryAccount>,
}

impl Permit {
    /// How much it holds.
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Moves up to `amount` into a permit of its own.
    pub fn split(&mut self, amount: usize) -> Permit {
        let amount = amount.min(self.amount);
        self.amount -= amount;
        let (pool, caller) = (self.pool.clone(), self.caller.clone());
        Permit { pool, caller, amount, account: self.account.clone() }
    }

    /// Takes over another permit of the same pool and caller.
    pub fn merge(&mut self, mut other: Permit) {
        assert!(Arc::ptr_eq(&self.pool, &other.pool) && self.caller == other.caller);
        self.amount += std::mem::take(&mut other.amount);
    }

    /// Ends a permit for fetches, of which `wasted` were for objects that exist nowhere.
    ///
    /// Such an object is sought in every place that might hold it, and no cache remembers the
    /// outcome. So its share stays charged for a while, which limits how often a caller can ask.
    pub fn release_with_penalty(mut self, wasted: usize) {
        if wasted > 0 {
            drop_after(WASTED_FETCH_PENALTY, self.split(wasted));
        }
    }
}

/// Without a runtime the process is shutting down, and the value is dropped at once.
pub(crate) fn drop_after(delay: Duration, value: impl Send + 'static) {
    if let Ok(runtime) = tokio::runtime::Handle::try_current() {
        runtime.spawn(async move {
            tokio::time::sleep(delay).await;
            drop(value);
        });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.amount > 0 {
            if let Some(account) = &self.account {
                account.release(self.amount);
            }
            self.pool.release(&self.caller, |usage, free| {
                usage.held -= self.amount;
                *free += self.amount;
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use proptest::prelude::*;

    use super::*;

    fn take_all(pool: &Arc<FairPool>, caller: &str) -> Vec<Permit> {
        std::iter::from_fn(|| pool.try_acquire(&caller.into(), 1)).collect()
    }

    #[test]
    fn greedy_callers_leave_room_for_a_newcomer_and_give_everything_back() {
        let pool = FairPool::new(2048);
        let greedy = ["a", "b", "c"].map(|caller| take_all(&pool, caller));
        assert_eq!(greedy.each_ref().map(Vec::len), [2048, 1024, 512]);
        assert!(pool.try_acquire(&"modest".into(), 1).is_some());
        drop(greedy);
        assert_eq!(take_all(&pool, "a").len(), 2048);
    }

    #[test]
    fn one_large_amount_cannot_take_the_whole_pool() {
        let pool = FairPool::new(1000);
        assert!(pool.try_acquire(&"a".into(), 1001).is_none());
        let _first = pool.try_acquire(&"a".into(), 1000).unwrap();
        assert!(pool.try_acquire(&"b".into(), 1000).is_none());
        let _second = pool.try_acquire(&"b".into(), 500).unwrap();
        assert!(pool.try_acquire(&"c".into(), 250).is_some());
    }

    #[test]
    fn the_waiting_caller_that_holds_least_is_served_first() {
        let pool = FairPool::new(2);
        let mut greedy = take_all(&pool, "greedy");
        let _others = [take_all(&pool, "b"), take_all(&pool, "c")];
        let mut backlog = [(); 3].map(|()| pool.acquire(&"greedy".into(), 1));
        let mut newcomer = pool.acquire(&"newcomer".into(), 1);
        assert!((&mut newcomer).now_or_never().is_none());
        greedy.pop();
        assert!(newcomer.now_or_never().is_some());
        greedy.pop();
        let served = backlog.each_mut().map(|waiter| waiter.now_or_never());
        assert_eq!(served.each_ref().map(Option::is_some), [true, false, false]);
    }

    #[test]
    fn a_large_waiter_that_leaves_lets_the_next_one_in() {
        let pool = FairPool::new(10);
        let mut held = pool.try_acquire(&"a".into(), 10).unwrap();
        let (large, mut small) = (pool.acquire(&"a".into(), 8), pool.acquire(&"a".into(), 1));
        drop(held.split(2));
        assert!((&mut small).now_or_never().is_none());
        drop(large);
        assert!(small.now_or_never().is_some());
    }

    proptest! {
        #[test]
        fn no_caller_exceeds_its_share_no_waiter_is_forgotten_and_nothing_leaks(
            steps in prop::collection::vec((0..4_u8, 0..4_u8, 0..12_usize), 1..200),
        ) {
            let pool = FairPool::new(10);
            let (mut permits, mut waiters) = (Vec::new(), Vec::<Acquire>::new());
            for (action, caller, number) in steps {
                let caller = caller.to_string().into();
                match action {
                    0 => permits.extend(pool.try_acquire(&caller, number)),
                    1 => waiters.push(pool.acquire(&caller, number)),
                    2 if number < permits.len() => drop(permits.swap_remove(number)),
                    3 if number < waiters.len() => drop(waiters.swap_remove(number)),
                    _ => {}
                }
                waiters.retain_mut(|it| it.now_or_never().map(|it| permits.push(it)).is_none());
                prop_assert_eq!(pool.used(), permits.iter().map(Permit::amount).sum::<usize>());
                let state = lock(&pool.state);
                for usage in state.callers.values() {
                    prop_assert!(usage.held <= 10);
                    let oldest = usage.waiters.values().next();
                    prop_assert!(oldest.is_none_or(|it| !usage.may_take(it.amount, state.free)));
                }
            }
            drop((permits, waiters));
            let state = lock(&pool.state);
            prop_assert!(state.free == 20 && state.callers.is_empty() && state.queue.is_empty());
        }
    }
}
