//! Bounds the work of checking the signatures of forged tokens.
//!
//! An address is *suspect* while many of its checks fail. Its checks then run one at a time, with a pause
//! after each failure. They queue instead of being refused, because a good client may share the address.
//! It may share the connection too, behind a shared node cache or a proxy. The connections that have
//! shown a forged token have one place in the queue between them, and take turns at it.
//! A token that the node remembers needs no check, and never waits.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use trunkline_admission::machine_address;
use trunkline_protocol::{Error, Result};

/// Each failure is remembered for this much longer than the one before it.
const FAILURE_WEIGHT: Duration = Duration::from_millis(100);
/// An address is suspect after about this many failures, if more than 10 come in each second.
const FREE_FAILURES: u32 = 100;
/// How long an address stays suspect after its last failure, at most.
const SUSPICION_MAX: Duration = Duration::from_secs(2);
/// A check takes about 50 µs, so a suspect address gets a twentieth of a core.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(1);
const TURN_WAIT_MAX: Duration = Duration::from_secs(4);

/// Finds the state of each address.
#[derive(Default)]
pub(crate) struct SignatureThrottles(Mutex<HashMap<IpAddr, Arc<Source>>>);

/// What all connections from one address share.
#[derive(Default)]
struct Source {
    failures: Mutex<Option<Failures>>,
    /// The end of the pause after the last failure. The lock's queue is the queue of checks.
    turn: tokio::sync::Mutex<Option<Instant>>,
    /// The one place in that queue for the connections that have shown a forged token.
    place_after_failure: tokio::sync::Mutex<()>,
    hasher: RandomState,
}

struct Failures {
    forgotten_at: Instant,
    last_token_hash: u64,
}

/// Decides when the signatures that one connection shows are checked.
#[derive(Default)]
pub(crate) struct SignatureThrottle {
    source: Arc<Source>,
    has_failed: AtomicBool,
    /// Only one of the connection's requests is in a queue of its address.
    place: tokio::sync::Mutex<()>,
}

impl SignatureThrottles {
    pub(crate) fn for_connection(&self, peer: IpAddr) -> SignatureThrottle {
        let mut sources = self.0.lock();
        if sources.len() == sources.capacity() {
            sources.retain(|_, it| Arc::strong_count(it) > 1 || !it.failure_time().is_zero());
        }
        let source = sources.entry(machine_address(peer)).or_default().clone();
        SignatureThrottle { source, has_failed: false.into(), place: <_>::default() }
    }
}

impl Source {
    /// How long it takes until all failures are forgotten.
    fn failure_time(&self) -> Duration {
        self.failures.lock().as_ref().map_or(Duration::ZERO, |it| it.forgotten_at - Instant::now())
    }

    fn record_failure(&self, token: &str) {
        let time = self.failure_time() + FAILURE_WEIGHT;
        let forgotten_at =
            Instant::now() + time.min(FREE_FAILURES * FAILURE_WEIGHT + SUSPICION_MAX);
        let last_token_hash = self.hasher.hash_one(token);
        *self.failures.lock() = Some(Failures { forgotten_at, last_token_hash });
    }

    fn has_failed_last(&self, token: &str) -> bool {
        let hash = self.hasher.hash_one(token);
        self.failures.lock().as_ref().is_some_and(|it| it.last_token_hash == hash)
    }
}

impl SignatureThrottle {
    /// Runs the check of a token's signature, unless it would have to wait.
    pub(crate) fn try_check<T>(
        &self,
        token: &str,
        check: impl Fn() -> Result<T>,
    ) -> Option<Result<T>> {
        let is_suspect = self.source.failure_time() > FREE_FAILURES * FAILURE_WEIGHT;
        (!is_suspect).then(|| check().inspect_err(|_| self.record_failure(token)))
    }

    /// Runs the check of a token's signature in its turn.
    pub(crate) async fn check<T>(&self, token: &str, check: impl Fn() -> Result<T>) -> Result<T> {
        if let Some(outcome) = self.try_check(token, &check) {
            return outcome;
        }
        self.refuse_repeated_failure(token)?;
        let turn = timeout(TURN_WAIT_MAX, async {
            let own_place = self.place.lock().await;
            let shared_place = match self.has_failed.load(Ordering::Relaxed) {
                true => Some(self.source.place_after_failure.lock().await),
                false => None,
            };
            ((own_place, shared_place), self.source.turn.lock().await)
        });
        let (_places, mut paused_until) = turn.await.map_err(|_| refusal())?;
        // The same token may have failed meanwhile.
        self.refuse_repeated_failure(token)?;
        if let Some(end) = paused_until.filter(|end| *end > Instant::now()) {
            sleep_until(end).await;
        }
        check().inspect_err(|_| {
            self.record_failure(token);
            *paused_until = Some(Instant::now() + PAUSE_AFTER_FAILURE);
        })
    }

    /// Keeps the queue short for the tokens that may be good.
    fn refuse_repeated_failure(&self, token: &str) -> Result<()> {
        if self.source.has_failed_last(token) {
            return Err(refusal());
        }
        Ok(())
    }

    fn record_failure(&self, token: &str) {
        self.has_failed.store(true, Ordering::Relaxed);
        self.source.record_failure(token);
    }
}

fn refusal() -> Error {
    Error::overloaded(
        "many tokens from this address were not signed by this cluster; check the token, and try \
         again soon",
    )
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn failures_from_one_address_are_spread_out_and_a_good_token_gets_its_turn() {
        let (throttles, began) = (SignatureThrottles::default(), Instant::now());
        let check = async |address: &str, token: u32, outcome: Result<()>| {
            let connection = throttles.for_connection(address.parse().unwrap());
            let outcome = connection.check(&token.to_string(), || outcome.clone()).await;
            (outcome, began.elapsed())
        };
        let flood = (0..1000).map(|token| check("1::1", token, Err(Error::unauthenticated(""))));
        let (_, neighbour, stranger) =
            tokio::join!(join_all(flood), check("1::2", 1000, Ok(())), check("2::1", 1000, Ok(())));
        assert!(began.elapsed() >= 890 * PAUSE_AFTER_FAILURE);
        assert_eq!((neighbour.0, stranger), (Ok(()), (Ok(()), Duration::ZERO)));
    }
}
