//! Follows the trunk, moving to another node when one fails.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{sleep_until, timeout};
use trunkline_model::{ChangesetId, Seq};
use trunkline_protocol::wire::{FeedCall, Frame};
use trunkline_protocol::{Error, ErrorCode, FeedEvent, RequestId, Result, Stream};

use crate::Client;
use crate::fallback::usual_count;
use crate::node::{ConnectionKind, Health, Node};
use crate::request::{EncodedCall, ResponseBody, bad_response};
use crate::retry::{Backoff, NodeRotation};

/// A node that can reach a leader sends several heartbeats in this time. The timeout doubles each
/// time that it expires in a row, so that a slow link still works.
const IDLE_TIMEOUT_MIN: Duration = Duration::from_millis(700);
const IDLE_TIMEOUT_MAX: Duration = Duration::from_secs(6);

impl Client {
    /// Every land from `from` on, with none missed or repeated, across the failures of nodes.
    ///
    /// The stream ends on an error that is not retryable, or when no node has sent anything for as
    /// long as the deadline. Use `with_deadline(Duration::MAX)` to follow for ever. After a change
    /// of node, revocations, checkpoints and heartbeats come from the new node, and may be older.
    ///
    /// Each new node must first repeat the last land. If that node has a different land under the
    /// same number, the cluster has lost lands, and the feed ends with `wrong_trunk`.
    pub fn feed(&self, from: Seq) -> Stream<FeedEvent> {
        self.follow(from.max(Seq(1)), None)
    }

    /// Like [`Self::feed`], for a caller that has already seen the land with this number and id.
    pub fn feed_after(&self, seq: Seq, id: ChangesetId) -> Stream<FeedEvent> {
        self.follow(seq.next(), Some(id).filter(|_| seq > Seq::ZERO))
    }

    fn follow(&self, next: Seq, last_id: Option<ChangesetId>) -> Stream<FeedEvent> {
        let follower = FeedFollower {
            client: self.clone(),
            id: RequestId::current(),
            next,
            last_id,
            rotation: NodeRotation::new(&self.nodes),
            backoff: None,
            idle_timeout: IDLE_TIMEOUT_MIN,
            subscription: None,
        };
        stream::try_unfold(follower, |mut follower| async move {
            Ok(Some((follower.next_event().await?, follower)))
        })
        .boxed()
    }
}

struct FeedFollower {
    client: Client,
    id: RequestId,
    next: Seq,
    /// The id of the land before `next`, if that is known.
    last_id: Option<ChangesetId>,
    rotation: NodeRotation,
    /// The backoff since the last land or heartbeat. Other events do not count as progress, because
    /// even a partitioned node starts each feed with its revocations.
    backoff: Option<Backoff>,
    idle_timeout: Duration,
    subscription: Option<Subscription>,
}

struct Subscription {
    node: Arc<Node>,
    answer: ResponseBody,
    /// The number that the node must send next.
    expected: Seq,
}

impl FeedFollower {
    async fn next_event(&mut self) -> Result<FeedEvent> {
        let fresh = || Backoff::new(self.client.retry_policy(), usual_count(&self.client.nodes));
        let mut backoff = self.backoff.take().unwrap_or_else(fresh);
        loop {
            match self.attempt().await {
                Ok(event @ (FeedEvent::Landed(_) | FeedEvent::Heartbeat(_))) => {
                    self.idle_timeout = IDLE_TIMEOUT_MIN;
                    return Ok(event);
                }
                Ok(event) => {
                    self.backoff = Some(backoff);
                    return Ok(event);
                }
                Err(error) => {
                    tracing::debug!(%error, "the feed broke off");
                    sleep_until(backoff.after(&error).ok_or(error)?).await;
                }
            }
        }
    }

    async fn attempt(&mut self) -> Result<FeedEvent> {
        let mut subscription = match self.subscription.take() {
            Some(subscription) => subscription,
            None => self.subscribe().await?,
        };
        let event = loop {
            let event = self.listen(&mut subscription).await?;
            let FeedEvent::Landed(landed) = &event else { break event };
            let (seq, id) = (landed.summary.seq, landed.summary.id);
            if seq != subscription.expected {
                return Err(bad_response(&subscription.node, "it misses or repeats a number"));
            }
            subscription.expected = seq.next();
            if seq == self.next {
                self.client.floor().raise(seq);
                (self.next, self.last_id) = (seq.next(), Some(id));
                break event;
            }
            if self.last_id != Some(id) {
                let message = format!("land {seq} was lost, and its number reused; start again");
                return Err(Error::new(ErrorCode::WrongTrunk, message));
            }
        };
        self.subscription = Some(subscription);
        Ok(event)
    }

    async fn listen(
        &mut self,
        Subscription { node, answer, .. }: &mut Subscription,
    ) -> Result<FeedEvent> {
        loop {
            let before = answer.received_bytes();
            match timeout(self.idle_timeout, answer.frame()).await {
                Ok(frame) => {
                    let Frame::Event(event) = frame? else {
                        return Err(bad_response(node, "it is not a feed"));
                    };
                    return Ok(event);
                }
                // A long frame is still arriving over a slow link.
                Err(_) if answer.received_bytes() > before => {}
                Err(_) => return Err(self.note_timeout(node)),
            }
        }
    }

    async fn subscribe(&mut self) -> Result<Subscription> {
        let at = self.rotation.next(|_| true).expect("a client has a node");
        let node = self.client.nodes[at].clone();
        let expected = Seq(self.next.0 - u64::from(self.last_id.is_some()));
        let encoded =
            EncodedCall::new(&FeedCall(expected), self.id.clone())?.on(ConnectionKind::Feed);
        match timeout(self.idle_timeout, self.client.open(&node, &encoded)).await {
            Ok(answer) => Ok(Subscription { answer: answer?, node, expected }),
            Err(_) => Err(self.note_timeout(&node)),
        }
    }

    fn note_timeout(&mut self, node: &Node) -> Error {
        node.mark(Health::Unready);
        self.idle_timeout = (self.idle_timeout * 2).min(IDLE_TIMEOUT_MAX);
        node.unresponsive()
    }
}
