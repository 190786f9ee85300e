//! Limits how long a working copy's land can be on its way.
//!
//! A user who is offline cannot withdraw a land. So each copy of it expires within seconds, and a
//! withdrawal that the cluster does not confirm waits for that. The window goes by a time that a
//! replica has stated, because this machine's wall clock may be wrong.

use std::num::NonZeroU32;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;
use trunkline_model::Seq;
use trunkline_protocol::{Error, ErrorCode, LandRequest, RequestId, Result};

use crate::Client;
use crate::client::RetryPolicy;
use crate::request::EncodedCall;

/// How far a replica's clock may be behind that of the replica that has stated the time.
const CLOCK_SKEW_MS_MAX: u64 = 2_000;
const TRAVEL_MS_MAX: u64 = 5_000;
const WINDOW: Duration = Duration::from_millis(CLOCK_SKEW_MS_MAX + TRAVEL_MS_MAX);

/// What the replicas have shown of their clocks and of the link during one land.
struct Timing {
    began: Instant,
    /// The earliest and the latest time that a replica's clock showed at `began`. An answer that is held
    /// up makes a time too early, which only closes the window sooner.
    origins_ms: Option<[u64; 2]>,
    slowest_refusal_ms: Option<u64>,
}

impl Timing {
    fn new() -> Self {
        Timing { began: Instant::now(), origins_ms: None, slowest_refusal_ms: None }
    }

    fn window_ms(&self) -> [u64; 2] {
        // A replica that heeds the window then refuses the copy, and states its time.
        let Some([earliest, latest]) = self.origins_ms else { return LandRequest::CLOSED_WINDOW };
        // A link that is always slow must still carry a land.
        let travel_ms = TRAVEL_MS_MAX.max(self.slowest_refusal_ms.unwrap_or(0) * 3 / 2);
        [earliest.saturating_sub(CLOCK_SKEW_MS_MAX), latest + travel_ms]
            .map(|origin_ms| origin_ms + elapsed_ms(self.began))
    }

    fn note_clock(&mut self, clock_s: NonZeroU32) {
        let origin_ms = (u64::from(clock_s.get()) * 1000).saturating_sub(elapsed_ms(self.began));
        let [earliest, latest] = self.origins_ms.unwrap_or([origin_ms; 2]);
        self.origins_ms = Some([earliest.min(origin_ms), latest.max(origin_ms)]);
    }

    /// Turns the refusal of a copy that has missed its window into an error that is retried.
    fn learn_from(&mut self, mut error: Error, sent: Instant) -> Error {
        let Some(clock_s) = error.clock_s.take() else { return error };
        // The land might have succeeded without a window, so the wait must not use up its deadline.
        error.made_progress = self.slowest_refusal_ms.is_none().then_some(true);
        self.note_clock(clock_s);
        self.slowest_refusal_ms = self.slowest_refusal_ms.max(Some(elapsed_ms(sent)));
        error
    }
}

fn elapsed_ms(since: Instant) -> u64 {
    since.elapsed().as_millis() as u64
}

impl Client {
    pub(crate) async fn send_land(&self, request: LandRequest) -> Result<Seq> {
        // Only a working copy makes its id secret. A node that relays a land keeps its sender's window.
        if !request.retry_id.is_some_and(|id| id.is_secret())
            || matches!(self.retry_policy(), RetryPolicy::Relaying(_))
            || request.arrival_window_ms.is_some()
        {
            return self.call(request).await;
        }
        if request.withdrawn_attempt().is_some() {
            let (closed, answer) = (Instant::now() + WINDOW, self.call(request).await);
            // A cluster that does not understand the withdrawal may not heed the window either.
            if answer.as_ref().is_err_and(|refusal| refusal.code != ErrorCode::Invalid) {
                tokio::time::sleep_until(closed).await;
            }
            return answer;
        }
        let (timing, request, id) = (Mutex::new(Timing::new()), &request, &RequestId::current());
        let timing = || timing.lock().unwrap_or_else(PoisonError::into_inner);
        let query = &EncodedCall::new(&LandRequest::clock_query(), id.clone())?;
        let attempt = |node| async move {
            if timing().origins_ms.is_none() {
                match self.ask::<Seq>(node, query).await {
                    Err(Error { clock_s: Some(clock_s), .. }) => timing().note_clock(clock_s),
                    Err(error) if error.is_retryable() => return Err(error),
                    // An older node states no time. Any other refusal meets the land too.
                    _ => {}
                }
            }
            let (mut copy, sent) = (request.clone(), Instant::now());
            copy.arrival_window_ms = Some(timing().window_ms());
            let encoded = EncodedCall::new(&copy, id.clone())?;
            drop(copy);
            self.ask(node, &encoded).await.map_err(|error| timing().learn_from(error, sent))
        };
        Box::pin(self.with_retries(&EncodedCall::new(request, id.clone())?, attempt)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_window_fits_a_replica_with_another_clock_behind_a_slow_link() {
        for clock_s in [3_600, 1_800_000_000, u32::MAX] {
            let refusal = Error { clock_s: NonZeroU32::new(clock_s), ..Error::unavailable("") };
            let (mut timing, stated_ms) = (Timing::new(), u64::from(clock_s) * 1000);
            assert_eq!(timing.window_ms(), LandRequest::CLOSED_WINDOW);
            let error = timing.learn_from(refusal, Instant::now() - Duration::from_secs(20));
            assert_eq!((error.made_progress, error.clock_s), (Some(true), None));
            let [first, last] = timing.window_ms();
            let now_ms = stated_ms + elapsed_ms(timing.began);
            assert!(first <= now_ms && stated_ms + 20_000 < last && last < now_ms + 60_000);
        }
    }
}
