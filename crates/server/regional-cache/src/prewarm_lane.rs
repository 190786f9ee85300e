//! Sends objects to machines that are prewarming, with the capacity that jobs and lands leave over.
//!
//! A few responses are sent at a time, and each pauses before every batch while the cache is needed
//! for anything else. A paused response sends one object each second, so that its client stays.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use trunkline_admission::{Acquire, BackgroundPriority, CallerName, FairPool, Permit};
use trunkline_protocol::{PackedObject, Result, Stream};

use crate::limits::{PREWARM_RESPONSES_AT_ONCE, PROBE_INTERVAL, QUEUED_BATCH_INTERVAL};
use crate::send_queue::SendQueues;

#[derive(Clone)]
pub(crate) struct PrewarmLane {
    turns: Arc<FairPool>,
    send_queues: Arc<SendQueues>,
    background: BackgroundPriority,
}

struct Response {
    lane: PrewarmLane,
    batches: Stream<Vec<PackedObject>>,
    /// What is left of a batch that was begun during a pause.
    unsent: Vec<PackedObject>,
    request: Acquire,
    turn: Option<Permit>,
}

impl PrewarmLane {
    pub(crate) fn new(send_queues: Arc<SendQueues>, background: BackgroundPriority) -> Self {
        PrewarmLane { turns: FairPool::new(PREWARM_RESPONSES_AT_ONCE), send_queues, background }
    }

    pub(crate) fn schedule(
        &self,
        caller: &CallerName,
        batches: Stream<Vec<PackedObject>>,
    ) -> Stream<Vec<PackedObject>> {
        let (lane, request) = (self.clone(), self.turns.acquire(caller, 1));
        let response = Response { lane, batches, unsent: Vec::new(), request, turn: None };
        stream::unfold(response, |mut response| async { Some((response.next().await?, response)) })
            .boxed()
    }
}

impl Response {
    async fn next(&mut self) -> Option<Result<Vec<PackedObject>>> {
        if self.unsent.is_empty() {
            self.unsent = match self.batches.next().await? {
                Ok(batch) => batch,
                failed => return Some(failed),
            };
        }
        let batch = match timeout(QUEUED_BATCH_INTERVAL, self.wait_for_free_link()).await {
            Ok(()) => std::mem::take(&mut self.unsent),
            Err(_) => Vec::from_iter(self.unsent.pop()),
        };
        let bytes: usize = batch.iter().map(|object| object.packed.len()).sum();
        metrics::counter!("trunkline_cache_prewarm_bytes_total").increment(bytes as u64);
        Some(Ok(batch))
    }

    async fn wait_for_free_link(&mut self) {
        if self.turn.is_none() {
            self.turn = Some((&mut self.request).await);
        }
        self.lane.background.yield_while(|| true).await;
        while !self.lane.send_queues.has_spare_capacity() {
            sleep(PROBE_INTERVAL / 4).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::Instant;
    use trunkline_model::ObjectId;

    use super::*;

    fn endless_batches() -> Stream<Vec<PackedObject>> {
        let object = PackedObject { id: ObjectId([0; 32]), packed: "packed".into() };
        stream::repeat(Ok(vec![object; 10])).boxed()
    }

    /// The objects that the response sends at once.
    fn ready_count(response: &mut Stream<Vec<PackedObject>>) -> usize {
        response.next().now_or_never().map_or(0, |batch| batch.unwrap().unwrap().len())
    }

    #[tokio::test(start_paused = true)]
    async fn prewarming_sends_one_object_a_second_while_a_job_is_served() {
        let lane = PrewarmLane::new(Arc::default(), BackgroundPriority::default());
        let mut prewarm = lane.schedule(&"ci".into(), endless_batches());
        assert_eq!(ready_count(&mut prewarm), 10);

        let mut job = lane.send_queues.schedule("other", endless_batches());
        assert!((0..3).all(|_| ready_count(&mut job) == 10));
        let started = Instant::now();
        assert_eq!(prewarm.next().await.unwrap().unwrap().len(), 1);
        assert_eq!(started.elapsed(), QUEUED_BATCH_INTERVAL);
        drop(job);
        assert_eq!([(); 2].map(|()| ready_count(&mut prewarm)), [9, 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn few_machines_are_served_at_once_and_one_token_cannot_take_every_turn() {
        let lane = PrewarmLane::new(Arc::default(), BackgroundPriority::default());
        let start = |token: &str| lane.schedule(&token.into(), endless_batches());
        let mut responses = Vec::from(["ci", "ci", "ci", "ci", "ci", "other"].map(start));
        assert_eq!(Vec::from_iter(responses.iter_mut().map(ready_count)), [10, 10, 10, 10, 0, 10]);
        drop(responses.remove(0));
        assert_eq!(ready_count(&mut responses[3]), 10);
    }
}
