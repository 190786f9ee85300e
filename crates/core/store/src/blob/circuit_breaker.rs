//! Fails reads at once while the store is unresponsive, so that readers do not pile up.
//!
//! One slow read proves nothing, because it may only be far back in a queue. The store counts as
//! unresponsive once it has answered no read at all for 3 s. Reads then fail at once, until a probe
//! has finished. A store whose last answer was slow gets twice as long as that answer took.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::Error;

/// Longer than a store with several nodes takes to fail over from a dead node.
const UNRESPONSIVE_AFTER: Duration = Duration::from_secs(3);
/// Bounds what a read that waited out an outage adds to the next wait.
const UNRESPONSIVE_AFTER_MAX: Duration = Duration::from_secs(10);

pub(super) struct CircuitBreaker {
    last_answer: Mutex<Instant>,
    /// The silence after which the store counts as unresponsive.
    patience: Mutex<Duration>,
    is_probing: AtomicBool,
}

impl CircuitBreaker {
    pub(super) fn new() -> Self {
        CircuitBreaker {
            last_answer: Mutex::new(Instant::now()),
            patience: Mutex::new(UNRESPONSIVE_AFTER),
            is_probing: AtomicBool::new(false),
        }
    }

    /// Runs a read unless the store is unresponsive. The read that detects this continues as one
    /// probe. `other_read` is a second probe, because perhaps only the first read's key hangs.
    pub(super) async fn guard<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Future<Output = Result<T, Error>> + Send + 'static,
        other_read: impl FnOnce() -> BoxFuture<'static, bool>,
    ) -> Result<T, Error> {
        if !self.is_probing.load(Ordering::Relaxed) {
            let mut read = Box::pin(self.clone().timed(read));
            tokio::select! {
                biased;
                answer = &mut read => {
                    *self.last_answer.lock() = Instant::now();
                    return answer;
                }
                () = self.until_unresponsive() => self.probe_with(read, other_read()),
            }
        }
        let patience = *self.patience.lock();
        Err(Error::Unavailable(format!("it has not answered for {patience:.0?}")))
    }

    async fn timed<T>(
        self: Arc<Self>,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let answer = read.await;
        let took = if answer.is_ok() { began.elapsed() } else { Duration::ZERO };
        *self.patience.lock() = (2 * took).clamp(UNRESPONSIVE_AFTER, UNRESPONSIVE_AFTER_MAX);
        answer
    }

    async fn until_unresponsive(&self) {
        let mut since = Instant::now();
        loop {
            let patience = *self.patience.lock();
            sleep_until(since + patience).await;
            let last_answer = *self.last_answer.lock();
            if last_answer <= since {
                return;
            }
            since = last_answer;
        }
    }

    fn probe_with(
        self: &Arc<Self>,
        read: impl Future + Send + 'static,
        other_read: BoxFuture<'static, bool>,
    ) {
        if !self.is_probing.swap(true, Ordering::Relaxed) {
            let circuit_breaker = self.clone();
            tokio::spawn(async move {
                let mut read = Box::pin(read.map(drop));
                // A store that is slow for every key needs the patience that the first probe measures.
                let is_alone = tokio::select! {
                    biased;
                    () = &mut read => false,
                    Ok(true) = timeout(UNRESPONSIVE_AFTER, other_read) => true,
                };
                circuit_breaker.is_probing.store(false, Ordering::Relaxed);
                if is_alone {
                    read.await;
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_is_used_and_a_silent_one_is_not_waited_for() {
        let circuit_breaker = Arc::new(CircuitBreaker::new());
        let read_taking = async |seconds| {
            let read = async move {
                sleep(Duration::from_secs(seconds)).await;
                Ok(())
            };
            circuit_breaker.guard(read, || pending().boxed()).await.is_ok()
        };
        assert!(!read_taking(4).await);
        sleep(Duration::from_secs(2)).await;
        assert!(read_taking(4).await, "the probe has shown that the store is only slow");
        assert!(read_taking(0).await);
        let began = Instant::now();
        assert!(!read_taking(600).await);
        assert_eq!(began.elapsed(), UNRESPONSIVE_AFTER);
    }

    #[tokio::test(start_paused = true)]
    async fn one_key_that_hangs_fails_no_read_of_another() {
        let (circuit_breaker, other) = (Arc::new(CircuitBreaker::new()), || ready(true).boxed());
        assert!(circuit_breaker.guard::<()>(pending(), other).await.is_err());
        sleep(Duration::from_millis(1)).await;
        assert!(circuit_breaker.guard(ready(Ok(())), other).await.is_ok());
    }
}
