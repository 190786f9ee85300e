//! Makes a cache whose network is saturated finish its responses in the order of their requests.
//!
//! TCP shares a link equally between connections. When CI asks for more than the link can carry,
//! the machines with the most jobs end very late. The link's queue also fills, and delays every land
//! that the cache forwards. Sending only a few responses at a time moves the same bytes, and avoids
//! both problems.
//!
//! How many responses it takes to fill the link depends on the link and on the readers. The limit
//! therefore adapts: it falls while the link is congested, and rises otherwise. Each token has its
//! own queue and limit, so no caller waits behind another caller's requests.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, stream};
use metrics::gauge;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use trunkline_protocol::{Result, Stream};

use crate::congestion::CongestionProbe;
use crate::limits::{
    IDLE_PROBE_INTERVAL, LOCAL_BATCH_WAIT, PROBE_INTERVAL, QUEUED_BATCH_INTERVAL,
    RESPONSES_AT_ONCE_MIN, RESPONSES_AT_ONCE_SLACK,
};

/// The queues of responses, by token name.
#[derive(Default)]
pub(crate) struct SendQueues {
    by_token_name: Mutex<HashMap<String, TokenQueue>>,
    became_busy: Notify,
    is_congested: AtomicBool,
}

struct TokenQueue {
    limit: usize,
    /// The responses that hold a permit.
    sending_count: usize,
    waiting: VecDeque<oneshot::Sender<()>>,
    /// Whether any response with a permit has sent a batch since the limit was last adjusted.
    has_sent: bool,
}

impl TokenQueue {
    fn new() -> Self {
        let limit = RESPONSES_AT_ONCE_SLACK;
        TokenQueue { limit, sending_count: 0, waiting: VecDeque::new(), has_sent: false }
    }

    fn is_busy(&self) -> bool {
        self.sending_count > RESPONSES_AT_ONCE_MIN || !self.waiting.is_empty()
    }

    fn adjust_limit(&mut self, is_congested: bool) {
        // Responses whose readers have all stalled are not the cause of any congestion.
        self.limit = if std::mem::take(&mut self.has_sent) && is_congested {
            self.limit.min(self.sending_count).saturating_sub(1).max(RESPONSES_AT_ONCE_MIN)
        } else {
            (self.limit + 1 + self.limit / 8).min(2 * self.sending_count + RESPONSES_AT_ONCE_SLACK)
        };
        self.grant_permits();
    }

    fn grant_permits(&mut self) {
        while self.sending_count < self.limit
            && let Some(waiter) = self.waiting.pop_front()
        {
            self.sending_count += usize::from(waiter.send(()).is_ok());
        }
    }
}

impl SendQueues {
    /// Passes on a response's batches when it is that response's turn.
    pub(crate) fn schedule<T: Send + 'static>(
        self: &Arc<Self>,
        token_name: &str,
        batches: Stream<Vec<T>>,
    ) -> Stream<Vec<T>> {
        let response = ScheduledResponse {
            queues: self.clone(),
            token_name: token_name.to_owned(),
            batches,
            unsent: Vec::new(),
            state: ResponseState::AtFirstBatch,
        };
        stream::unfold(response, |mut response| async { Some((response.next().await?, response)) })
            .boxed()
    }

    /// Whether the link is free, and no response is making progress on it or waiting for it. Asking
    /// keeps the link probed often.
    pub(crate) fn has_spare_capacity(&self) -> bool {
        self.became_busy.notify_one();
        let is_sending = |queue: &TokenQueue| queue.has_sent || !queue.waiting.is_empty();
        !self.is_congested.load(Ordering::Relaxed)
            && !self.by_token_name.lock().values().any(is_sending)
    }

    /// Runs for as long as the cache does.
    pub(crate) async fn keep_adjusting_limits(self: Arc<Self>, mut probe: CongestionProbe) {
        loop {
            let next_due = Instant::now() + PROBE_INTERVAL;
            let is_congested = probe.is_congested().await;
            self.is_congested.store(is_congested, Ordering::Relaxed);
            let is_busy = {
                let mut queues = self.by_token_name.lock();
                queues.values_mut().for_each(|queue| queue.adjust_limit(is_congested));
                let waiting_count: usize = queues.values().map(|queue| queue.waiting.len()).sum();
                gauge!("trunkline_cache_responses_waiting").set(waiting_count as f64);
                queues.values().any(TokenQueue::is_busy)
            };
            if !is_busy {
                let _ = timeout(IDLE_PROBE_INTERVAL, self.became_busy.notified()).await;
            }
            sleep_until(next_due).await;
        }
    }
}

struct ScheduledResponse<T> {
    queues: Arc<SendQueues>,
    token_name: String,
    batches: Stream<Vec<T>>,
    /// What is left of a batch that was begun while the response waited.
    unsent: Vec<T>,
    state: ResponseState,
}

enum ResponseState {
    /// The first batch is sent at once, so a small response never waits.
    AtFirstBatch,
    AtSecondBatch,
    Waiting(oneshot::Receiver<()>),
    Sending,
    /// The next batch is slow to come from the disk or from upstream, so others use the link meanwhile.
    Paused,
}

impl<T> ScheduledResponse<T> {
    async fn next(&mut self) -> Option<Result<Vec<T>>> {
        if self.unsent.is_empty() {
            let batch = match timeout(LOCAL_BATCH_WAIT, self.batches.next()).await {
                Ok(batch) => batch,
                Err(_) => {
                    if matches!(self.state, ResponseState::Waiting(_) | ResponseState::Sending) {
                        self.leave_queue();
                    }
                    self.batches.next().await
                }
            };
            self.unsent = match batch? {
                Ok(batch) => batch,
                failed => return Some(failed),
            };
        }
        match self.state {
            ResponseState::AtFirstBatch => self.state = ResponseState::AtSecondBatch,
            ResponseState::AtSecondBatch => self.join_queue(VecDeque::push_back),
            ResponseState::Paused => self.join_queue(VecDeque::push_front),
            ResponseState::Sending => self.with_queue(|queue| queue.has_sent = true),
            ResponseState::Waiting(_) => {}
        }
        if let ResponseState::Waiting(granted) = &mut self.state {
            if timeout(QUEUED_BATCH_INTERVAL, granted).await.is_err() {
                // A client gives up on a cache that sends nothing. Whole batches would fill the link
                // once a thousand responses wait.
                return Some(Ok(Vec::from_iter(self.unsent.pop())));
            }
            self.state = ResponseState::Sending;
        }
        Some(Ok(std::mem::take(&mut self.unsent)))
    }

    fn join_queue(&mut self, push: fn(&mut VecDeque<oneshot::Sender<()>>, oneshot::Sender<()>)) {
        let (grant, granted) = oneshot::channel();
        self.with_queue(|queue| {
            push(&mut queue.waiting, grant);
            queue.grant_permits();
            if queue.is_busy() {
                self.queues.became_busy.notify_one();
            }
        });
        self.state = ResponseState::Waiting(granted);
    }

    fn leave_queue(&mut self) {
        let holds_permit = match std::mem::replace(&mut self.state, ResponseState::Paused) {
            // After closing, no permit can be granted unseen.
            ResponseState::Waiting(mut granted) => {
                granted.close();
                granted.try_recv().is_ok()
            }
            state => matches!(state, ResponseState::Sending),
        };
        if holds_permit {
            self.with_queue(|queue| {
                queue.sending_count -= 1;
                queue.grant_permits();
            });
        }
    }

    /// A token's queue exists only while it has responses.
    fn with_queue(&self, change: impl FnOnce(&mut TokenQueue)) {
        let mut queues = self.queues.by_token_name.lock();
        let queue = queues.entry(self.token_name.clone()).or_insert_with(TokenQueue::new);
        change(queue);
        if queue.sending_count == 0 {
            assert!(queue.waiting.is_empty(), "a response waits although none is being sent");
            queues.remove(&self.token_name);
        }
    }
}

impl<T> Drop for ScheduledResponse<T> {
    fn drop(&mut self) {
        self.leave_queue();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// An endless response that has sent its first batch, and has asked for the second.
    fn start(queues: &Arc<SendQueues>, token_name: &str) -> Stream<Vec<()>> {
        let mut response =
            queues.schedule(token_name, stream::repeat_with(|| Ok(vec![(); 9])).boxed());
        assert!(can_send(&mut response), "the first batch never waits");
        can_send(&mut response);
        response
    }

    fn can_send(response: &mut Stream<Vec<()>>) -> bool {
        tokio::task::unconstrained(response.next()).now_or_never().is_some()
    }

    fn adjust(queues: &SendQueues, is_congested: bool) {
        queues.by_token_name.lock().values_mut().for_each(|it| it.adjust_limit(is_congested));
    }

    /// Five responses of one token on a congested link. The first two are being sent.
    fn congested(queues: &Arc<SendQueues>) -> Vec<Stream<Vec<()>>> {
        let mut responses = vec![start(queues, "ci"), start(queues, "ci")];
        assert!(responses.iter_mut().all(can_send));
        adjust(queues, true);
        responses.extend([(); 3].map(|()| start(queues, "ci")));
        responses
    }

    fn senders(responses: &mut [Stream<Vec<()>>]) -> Vec<bool> {
        responses.iter_mut().map(can_send).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_congested_link_serves_each_token_in_the_order_of_its_requests() {
        let queues = Arc::default();
        let mut responses = congested(&queues);
        assert_eq!(senders(&mut responses), [true, true, false, false, false]);
        assert!(can_send(&mut start(&queues, "ada")));

        // One response ends, and the caller of a waiting one hangs up.
        drop((responses.remove(2), responses.remove(0)));
        assert_eq!(senders(&mut responses), [true, true, false]);
        drop(responses);
        assert!(queues.by_token_name.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn more_responses_start_when_the_link_is_free_or_their_readers_stall() {
        let queues = Arc::default();
        let mut responses = congested(&queues);
        adjust(&queues, true);
        assert_eq!(senders(&mut responses), [true, true, true, false, false]);
        adjust(&queues, false);
        assert_eq!(senders(&mut responses), [true, true, true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_response_sends_just_enough_to_keep_its_client() {
        let queues = Arc::default();
        let (mut responses, started) = (congested(&queues), Instant::now());
        assert_eq!(responses[4].next().await.unwrap().unwrap().len(), 1);
        assert_eq!(started.elapsed(), QUEUED_BATCH_INTERVAL);
        assert!(!can_send(&mut responses[4]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_response_from_a_slow_disk_queues_too() {
        let queues = Arc::default();
        let _others = congested(&queues);
        let read = |()| tokio::time::sleep(2 * LOCAL_BATCH_WAIT).map(|()| Ok(vec![(); 9]));
        let response = queues.schedule("ci", stream::repeat(()).then(read).boxed());
        let sizes: Vec<_> = response.take(2).map(|batch| batch.unwrap().len()).collect().await;
        assert_eq!(sizes, [9, 1]);
    }
}
