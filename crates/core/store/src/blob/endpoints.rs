//! Sends a request to one of a store's endpoints, with retries and hedging.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::Error;
use super::failure::is_throttling;

/// The time limit for a request with all its retries.
pub(super) const TIMEOUT: Duration = Duration::from_secs(20);
const ATTEMPTS_MAX: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// The pause after an answer such as `SlowDown` doubles up to the longer of these. Such an answer
/// uses up no attempt.
const BACKOFF_MIN: Duration = Duration::from_millis(100);
const BACKOFF_MAX: Duration = Duration::from_secs(4);
/// An attempt is hedged once it has taken this multiple of the mean latency. A store that is slow
/// for everyone therefore gets no extra load.
const HEDGE_FACTOR: u32 = 4;
const HEDGE_AFTER_MIN: Duration = Duration::from_millis(250);
/// How long an endpoint is avoided after it failed or was overtaken by a hedged attempt.
const AVOID_FOR: Duration = Duration::from_secs(2);

/// A store's endpoints, with their health and latency for one kind of request.
pub(super) struct EndpointPool {
    endpoints: Vec<Endpoint>,
    next: AtomicUsize,
    /// The moving average of the time that an attempt takes. `None` turns hedging off.
    mean_latency: Option<Mutex<Duration>>,
    pub(super) hedge_after_min: Duration,
}

struct Endpoint {
    store: Arc<dyn ObjectStore>,
    avoided_until: Mutex<Instant>,
}

impl Endpoint {
    fn avoid(&self) {
        *self.avoided_until.lock() = Instant::now() + AVOID_FOR;
    }

    fn is_usable(&self, now: Instant) -> bool {
        *self.avoided_until.lock() <= now
    }
}

impl EndpointPool {
    pub(super) fn new(stores: &[Arc<dyn ObjectStore>], hedges: bool) -> Self {
        let endpoint = |store| Endpoint { store, avoided_until: Mutex::new(Instant::now()) };
        EndpointPool {
            endpoints: stores.iter().cloned().map(endpoint).collect(),
            next: AtomicUsize::new(0),
            mean_latency: hedges.then(Mutex::default),
            hedge_after_min: HEDGE_AFTER_MIN,
        }
    }

    /// Runs `request` until it succeeds. A failed attempt is retried, and a slow attempt is hedged
    /// with a second one.
    pub(super) async fn call<T, F>(
        &self,
        request: impl Fn(Arc<dyn ObjectStore>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let deadline = Instant::now() + TIMEOUT;
        let mut running = FuturesUnordered::new();
        let mut tried: Vec<usize> = Vec::new();
        let (mut failure, mut backoff) = (None, BACKOFF_MIN);
        loop {
            if tried.len() < ATTEMPTS_MAX as usize {
                let endpoint = self.choose(tried.last().copied());
                let (started, answer) =
                    (Instant::now(), request(self.endpoints[endpoint].store.clone()));
                running.push(async move { (endpoint, started, answer.await) });
                tried.push(endpoint);
            } else if running.is_empty() {
                return Err(Error::Unavailable(failure.unwrap_or_default()));
            }
            let hedge_delay = self.hedge_delay().saturating_mul(1 << tried.len().saturating_sub(1));
            tokio::select! {
                Some((endpoint, started, answer)) = running.next() => match answer {
                    Ok(answer) => {
                        self.succeeded(endpoint, started.elapsed(), &tried);
                        return Ok(answer);
                    }
                    Err(cause) if is_throttling(&cause) && Instant::now() + backoff < deadline => {
                        self.endpoints[endpoint].avoid();
                        tried.pop();
                        // The request keeps its place in the window, so fewer are sent. Chance keeps
                        // the refused requests from coming back all at once.
                        sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
                        backoff = (2 * backoff).min(BACKOFF_MAX);
                    }
                    Err(cause) => {
                        self.endpoints[endpoint].avoid();
                        failure = Some(cause.to_string());
                        sleep(RETRY_PAUSE * (tried.len() as u32 - 1)).await;
                    }
                },
                () = sleep_until(deadline) => {
                    return Err(Error::Unavailable(format!("no answer in {TIMEOUT:?}")));
                }
                () = sleep(hedge_delay), if hedge_delay < TIMEOUT => {
                    metrics::counter!("trunkline_store_stalls_total").increment(1);
                }
            }
        }
    }

    /// Chooses endpoints round-robin, skipping the avoided ones and the one that was tried last.
    fn choose(&self, last: Option<usize>) -> usize {
        let count = self.endpoints.len();
        let first = last.map_or_else(|| self.next.fetch_add(1, Ordering::Relaxed), |last| last + 1);
        let now = Instant::now();
        let mut others = (first..first + count).map(|endpoint| endpoint % count);
        others
            .find(|endpoint| Some(*endpoint) != last && self.endpoints[*endpoint].is_usable(now))
            .unwrap_or(first % count)
    }

    /// Whether a slow attempt would be hedged now.
    pub(super) fn hedges(&self) -> bool {
        self.hedge_delay() < TIMEOUT
    }

    /// Stops the hedging until quick answers have lowered the mean latency again.
    pub(super) fn note_timeout(&self) {
        self.mean_latency.iter().for_each(|mean_latency| *mean_latency.lock() = TIMEOUT);
    }

    fn hedge_delay(&self) -> Duration {
        let hedge_after = |mean_latency: &Mutex<Duration>| *mean_latency.lock() * HEDGE_FACTOR;
        self.mean_latency
            .as_ref()
            .map_or(TIMEOUT, |mean_latency| hedge_after(mean_latency).max(self.hedge_after_min))
    }

    fn succeeded(&self, winner: usize, took: Duration, tried: &[usize]) {
        tried
            .iter()
            .take_while(|endpoint| **endpoint != winner)
            .for_each(|endpoint| self.endpoints[*endpoint].avoid());
        if let Some(mean_latency) = &self.mean_latency {
            let mut mean_latency = mean_latency.lock();
            *mean_latency = (*mean_latency * 15 + took) / 16;
        }
    }
}
