//! Limits how long a working copy's land can be on its way.
//!
//! A user who is offline cannot withdraw a land. So each copy of it expires within seconds, and a
//! withdrawal that the cluster does not confirm waits for that.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;
use trunkline_model::Seq;
use trunkline_protocol::{Error, ErrorCode, LandRequest, RequestId, Result};

use crate::Client;
use crate::client::RetryPolicy;
use crate::request::EncodedCall;

/// How far this machine's clock may be ahead of a replica's without costing a second request.
const CLOCK_AHEAD_MS_MAX: i64 = 2_000;
const TRAVEL_MS_MAX: i64 = 5_000;
const WINDOW: Duration = Duration::from_millis((CLOCK_AHEAD_MS_MAX + TRAVEL_MS_MAX) as u64);

/// What the refusals of one land have shown of the replicas' clocks and of the link.
#[derive(Default)]
struct Timing {
    /// The least and the most that a replica's clock is ahead of this machine's.
    offsets_ms: Option<[i64; 2]>,
    slowest_refusal_ms: i64,
}

impl Timing {
    fn window_ms(&self) -> [u64; 2] {
        let [least, most] = self.offsets_ms.unwrap_or_default();
        // A link that is always slow must still carry a land.
        let travel_ms = TRAVEL_MS_MAX.max(self.slowest_refusal_ms * 3 / 2);
        [least.saturating_sub(CLOCK_AHEAD_MS_MAX), most.saturating_add(travel_ms)]
            .map(|shift| LandRequest::clock_ms().saturating_add_signed(shift))
    }

    /// Turns the refusal of a copy that has missed its window into an error that is retried.
    fn learn_from(&mut self, mut error: Error, sent: Instant) -> Error {
        let Some(clock_s) = error.clock_s.take() else { return error };
        // The land might have succeeded without a window, so the wait must not use up its deadline.
        error.made_progress = self.offsets_ms.is_none().then_some(true);
        let offset = i64::from(clock_s.get()) * 1000 - LandRequest::clock_ms() as i64;
        let [least, most] = self.offsets_ms.unwrap_or([offset; 2]);
        self.offsets_ms = Some([least.min(offset), most.max(offset)]);
        self.slowest_refusal_ms = self.slowest_refusal_ms.max(sent.elapsed().as_millis() as i64);
        error
    }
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
        let (timing, request, id) = (Mutex::<Timing>::default(), &request, &RequestId::current());
        let timing = || timing.lock().unwrap_or_else(PoisonError::into_inner);
        let attempt = |node| async move {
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
        for offset_ms in [-3_600_000, 0, 3_600_000] {
            let clock_ms = || LandRequest::clock_ms().saturating_add_signed(offset_ms);
            let clock_s = ((clock_ms() / 1000) as u32).try_into().ok();
            let refusal = Error { clock_s, ..Error::unavailable("") };
            let (mut timing, before_ms) = (Timing::default(), clock_ms());
            let error = timing.learn_from(refusal, Instant::now() - Duration::from_secs(20));
            assert_eq!((error.made_progress, error.clock_s), (Some(true), None));
            let [first, last] = timing.window_ms();
            assert!(first <= clock_ms() && before_ms + 20_000 < last && last < clock_ms() + 60_000);
        }
    }
}
