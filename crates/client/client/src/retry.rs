//! Retries, failover and hedging.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep_until};
use trunkline_protocol::wire::{Call, Wire};
use trunkline_protocol::{Error, ErrorCode, RequestId, Result};

use crate::Client;
use crate::client::RetryPolicy;
use crate::fallback::{usable_among, usual_count};
use crate::hedging::{until_known_slow, until_overtaken};
use crate::node::{ConnectionKind, Health, Node};
use crate::request::{EncodedCall, bad_response};

const PAUSE_MIN: Duration = Duration::from_millis(10);
const OVERLOAD_PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// Whether the node has said that it will go on refusing for longer than a client pauses.
pub(crate) fn is_long_refusal(error: &Error) -> bool {
    error.retry_after_s.is_some_and(|seconds| u64::from(seconds) > PAUSE_MAX.as_secs())
}

/// Whether sending the same bytes again is of no use. A land that has missed its window needs a new one.
fn is_for_the_sender(error: &Error) -> bool {
    is_long_refusal(error) || error.clock_s.is_some()
}

/// Whether a refusal speaks only for the node or the proxy that has sent it, although another attempt
/// has failed without a verdict or is still running.
fn leaves_outcome_open(refusal: &Error, has_other_failed: bool, is_other_running: bool) -> bool {
    match refusal.code {
        ErrorCode::WrongTrunk => has_other_failed || is_other_running,
        // A node that is merely down must not hide that a token has ended, or that a request is too large.
        ErrorCode::Unauthenticated | ErrorCode::TooLarge => is_other_running,
        _ => false,
    }
}

/// Decides whether and when to try again.
pub(crate) struct Backoff {
    retry_policy: RetryPolicy,
    began: Instant,
    /// Failures so far.
    failures: usize,
    /// The first attempt at each node needs no pause.
    node_count: usize,
}

impl Backoff {
    pub(crate) fn new(retry_policy: RetryPolicy, node_count: usize) -> Self {
        Backoff { retry_policy, began: Instant::now(), failures: 0, node_count }
    }

    /// Starts afresh, after progress.
    pub(crate) fn reset(&mut self) {
        (self.began, self.failures) = (Instant::now(), 0);
    }

    fn deadline(&self) -> Duration {
        match self.retry_policy {
            RetryPolicy::Once => Duration::ZERO,
            RetryPolicy::For(deadline) | RetryPolicy::Relaying(deadline) => deadline,
        }
    }

    fn is_over(&self) -> bool {
        self.began.elapsed() >= self.deadline()
    }

    /// When to make the next attempt, or `None` to give up. The pause grows with the time already
    /// spent, so that a call notices the end of an election quickly and does not hammer a cluster
    /// that is down.
    pub(crate) fn after(&mut self, error: &Error) -> Option<Instant> {
        if error.made_progress == Some(true) {
            // A node that relays the request passes the progress on to its own caller.
            self.reset();
            return matches!(self.retry_policy, RetryPolicy::For(_)).then(Instant::now);
        }
        self.failures += 1;
        if is_for_the_sender(error) {
            return None;
        }
        // During an upgrade, another node may support the request.
        let may_pass_elsewhere =
            error.code == ErrorCode::Unsupported && self.failures < self.node_count;
        if !(error.is_retryable() || may_pass_elsewhere) || self.is_over() {
            return None;
        }
        let pause = match error.code {
            ErrorCode::Overloaded if matches!(self.retry_policy, RetryPolicy::Relaying(_)) => {
                return None;
            }
            ErrorCode::Overloaded => self.began.elapsed().clamp(OVERLOAD_PAUSE_MIN, PAUSE_MAX),
            _ if self.failures < self.node_count => Duration::ZERO,
            _ => (self.began.elapsed() / 10).clamp(PAUSE_MIN, PAUSE_MAX),
        };
        Some(Instant::now() + pause.mul_f64(rand::random_range(0.5..1.5)))
    }
}

/// Chooses the node for each attempt of one call.
pub(crate) struct NodeRotation {
    nodes: Arc<[Arc<Node>]>,
    attempts: Vec<u32>,
}

impl NodeRotation {
    pub(crate) fn new(nodes: &Arc<[Arc<Node>]>) -> Self {
        NodeRotation { nodes: nodes.clone(), attempts: vec![0; nodes.len()] }
    }

    /// The healthiest of the `free` nodes that were tried least often. A node that is down comes
    /// last until a probe finds it healthy, because trying it may cost a timeout.
    pub(crate) fn next(&mut self, free: impl Fn(usize) -> bool) -> Option<usize> {
        let rank = |at: &usize| {
            let node = &self.nodes[*at];
            let health = node.health();
            (health == Health::Down, self.attempts[*at], health, node.is_fallback)
        };
        let chosen = self.choices(free).min_by_key(rank)?;
        self.attempts[chosen] += 1;
        Some(chosen)
    }

    fn choices(&self, free: impl Fn(usize) -> bool) -> impl Iterator<Item = usize> {
        let is_usable = usable_among(&self.nodes);
        (0..self.nodes.len()).filter(move |at| free(*at) && is_usable(&self.nodes[*at]))
    }
}

impl Client {
    pub(crate) async fn call<C: Call<Reply: Wire>>(&self, call: C) -> Result<C::Reply> {
        let encoded = EncodedCall::new(&call, RequestId::current())?;
        drop(call);
        self.call_encoded(&encoded).await
    }

    /// For callers that do without the call if it is [unsupported](ErrorCode::Unsupported), as it is by a
    /// node of another role. They get that refusal even while some nodes are down.
    pub(crate) async fn call_with_fallback_on<C: Call<Reply: Wire>>(
        &self,
        kind: ConnectionKind,
        call: C,
    ) -> Result<C::Reply> {
        self.call_encoded(&EncodedCall::new(&call, RequestId::current())?.with_fallback().on(kind))
            .await
    }

    /// For calls whose reply can be megabytes long, and would delay the lands behind it.
    pub(crate) async fn call_in_bulk<C: Call<Reply: Wire>>(&self, call: C) -> Result<C::Reply> {
        self.call_on(ConnectionKind::Bulk, call).await
    }

    pub(crate) async fn call_on<C: Call<Reply: Wire>>(
        &self,
        kind: ConnectionKind,
        call: C,
    ) -> Result<C::Reply> {
        self.call_encoded(&EncodedCall::new(&call, RequestId::current())?.on(kind)).await
    }

    pub(crate) async fn call_encoded<Reply: Wire>(&self, encoded: &EncodedCall) -> Result<Reply> {
        self.with_retries(encoded, |node| self.ask(node, encoded)).await
    }

    /// Makes one attempt.
    pub(crate) async fn ask<Reply: Wire>(
        &self,
        node: &Arc<Node>,
        encoded: &EncodedCall,
    ) -> Result<Reply> {
        let answer = self.exchange(node, encoded).await?;
        Wire::decode(answer).map_err(|cause| match cause.code {
            ErrorCode::Unsupported => cause,
            _ => bad_response(node, cause),
        })
    }

    /// Makes attempts until one succeeds or fails for good. If the newest attempt's node becomes
    /// unhealthy or is overtaken, another attempt starts. The earlier attempt continues, because it may still
    /// answer first.
    pub(crate) async fn with_retries<'a, T, F>(
        &'a self,
        encoded: &EncodedCall,
        attempt: impl Fn(&'a Arc<Node>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut backoff = Backoff::new(self.retry_policy(), usual_count(&self.nodes));
        let mut rotation = NodeRotation::new(&self.nodes);
        let mut running = FuturesUnordered::new();
        let mut busy = vec![false; self.nodes.len()];
        // An error from a node is more informative than another node's timeout.
        let mut best_error: Option<Error> = None;
        let mut newest = 0;
        let mut start_at = None;
        let mut is_due = true;
        let mut may_hedge = encoded.may_be_hedged();
        let until_slow = |node| match self.retry_policy() {
            RetryPolicy::Relaying(_) => until_known_slow(node, &self.nodes).left_future(),
            _ => until_overtaken(node, &self.nodes).right_future(),
        };
        loop {
            if std::mem::take(&mut is_due)
                && let Some(at) = rotation.next(|at| !busy[at])
            {
                let attempt = attempt(&self.nodes[at]);
                running.push(async move { (at, attempt.await) });
                (newest, busy[at]) = (at, true);
            }
            let node = &self.nodes[newest];
            // If no other node is left, wait for a node that still answers probes to give its own
            // error.
            let can_move = !backoff.is_over() && rotation.choices(|at| !busy[at]).next().is_some();
            let unhealthy = if can_move { Health::Unready } else { Health::Down };
            let error = tokio::select! {
                biased;
                Some((at, outcome)) = running.next() => {
                    busy[at] = false;
                    let error = match outcome {
                        Err(error) if error.is_retryable() => error,
                        Err(error) if error.code == ErrorCode::Unsupported => error,
                        Err(error) if encoded.has_effect()
                            && leaves_outcome_open(&error, best_error.is_some(), !running.is_empty()) =>
                        {
                            Error::unavailable(format!(
                                "an earlier attempt may still take effect, and {} refuses the request: {error}",
                                self.nodes[at].url()
                            ))
                        }
                        settled => return settled,
                    };
                    tracing::debug!(url = self.nodes[at].url(), %error, "an attempt failed");
                    let rank = |it: &Error| (it.seq, it.needs_contents);
                    if error.is_retryable() && best_error.as_ref().is_none_or(|known| rank(known) <= rank(&error)) {
                        best_error = Some(error.clone());
                    }
                    if at != newest {
                        continue;
                    }
                    error
                }
                () = async { sleep_until(start_at.unwrap_or_else(Instant::now)).await }, if start_at.is_some() => {
                    (start_at, is_due) = (None, true);
                    continue;
                }
                () = until_slow(node), if may_hedge && start_at.is_none() && can_move => {
                    (may_hedge, is_due) = (false, true);
                    continue;
                }
                () = node.until_health(unhealthy), if start_at.is_none() => node.unresponsive(),
            };
            // Sending a large request may have used up the deadline, so restart it after the first
            // failure.
            if encoded.is_large() && backoff.failures == 0 {
                backoff.reset();
            }
            let next_start = backoff.after(&error);
            // With nowhere else to go, a single missed probe is too little to give a node up.
            let is_alive = |node: &Arc<Node>| {
                node.health() != Health::Down || node.silence() < backoff.deadline() / 2
            };
            let pending = (0..busy.len()).find(|at| busy[*at] && is_alive(&self.nodes[*at]));
            match next_start {
                Some(when) if when <= Instant::now() => (start_at, is_due) = (None, true),
                Some(when) => start_at = Some(when),
                None if error.code == ErrorCode::Unsupported && encoded.has_fallback => {
                    return Err(error);
                }
                // During an upgrade, the node that supports the call may merely be slow.
                None if error.code == ErrorCode::Unsupported
                    && let Some(at) = pending =>
                {
                    (newest, start_at) = (at, None);
                }
                // An earlier attempt may have taken effect, or its node may support the call once it is
                // back. So the refusal must not look final.
                None if error.code == ErrorCode::Unsupported
                    && (best_error.is_some() || !running.is_empty()) =>
                {
                    let other =
                        best_error.map_or("another node is unresponsive".into(), |it| it.message);
                    return Err(Error::unavailable(format!("{error}; also, {other}")));
                }
                None if error.made_progress == Some(true) || is_for_the_sender(&error) => {
                    return Err(error);
                }
                // The deadline only ends new attempts. One that a live node is working on may still succeed.
                None => match pending.filter(|_| backoff.is_over()) {
                    Some(at) => (newest, start_at) = (at, None),
                    None => return Err(best_error.unwrap_or(error)),
                },
            }
        }
    }
}
