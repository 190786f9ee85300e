//! Following the trunk, on whichever node is well.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{sleep_until, timeout};
use trunkline_model::Seq;
use trunkline_protocol::wire::{FeedCall, Frame};
use trunkline_protocol::{Error, FeedEvent, RequestId, Result, Stream};

use crate::Client;
use crate::node::{Health, Node};
use crate::request::{Answer, Outgoing, garbled};
use crate::retry::{Backoff, Turns};

/// A node that is in touch with a leader sends several heartbeats in this time. It doubles with
/// each silence in a row, so that a slow link still gets through.
const SILENCE_MIN: Duration = Duration::from_millis(700);
const SILENCE_MAX: Duration = Duration::from_secs(6);

impl Client {
    /// Every land from `from` on, with none missed or repeated, across the failures of nodes.
    ///
    /// It ends with an error that is not retryable, or once no node has sent anything for as long
    /// as the deadline; `with_deadline(Duration::MAX)` follows for ever. After a change of node,
    /// revocations, checkpoints and heartbeats are the new node's, and may be older.
    pub fn feed(&self, from: Seq) -> Stream<FeedEvent> {
        let follower = Follower {
            client: self.clone(),
            id: RequestId::current(),
            next: from.max(Seq(1)),
            turns: Turns::new(&self.nodes),
            backoff: None,
            silence: SILENCE_MIN,
            source: None,
        };
        stream::try_unfold(follower, |mut follower| async move {
            Ok(Some((follower.next_event().await?, follower)))
        })
        .boxed()
    }
}

struct Follower {
    client: Client,
    id: RequestId,
    next: Seq,
    turns: Turns,
    /// Since the last land or heartbeat. Other events are no progress: a node that is cut off
    /// still opens each feed with its revocations.
    backoff: Option<Backoff>,
    silence: Duration,
    source: Option<(Arc<Node>, Answer)>,
}

impl Follower {
    async fn next_event(&mut self) -> Result<FeedEvent> {
        let fresh = || Backoff::new(self.client.persistence(), self.client.nodes.len());
        let mut backoff = self.backoff.take().unwrap_or_else(fresh);
        loop {
            match self.attempt().await {
                Ok(event @ (FeedEvent::Landed(_) | FeedEvent::Heartbeat(_))) => {
                    self.silence = SILENCE_MIN;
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
        let (node, mut answer) = match self.source.take() {
            Some(source) => source,
            None => self.subscribe().await?,
        };
        let frame = loop {
            let before = answer.received_bytes();
            match timeout(self.silence, answer.frame()).await {
                Ok(frame) => break frame?,
                // A long frame on a slow link is not silence.
                Err(_) if answer.received_bytes() > before => {}
                Err(_) => return Err(self.note_silence(&node)),
            }
        };
        let Frame::Event(event) = frame else { return Err(garbled(&node, "it is not a feed")) };
        if let FeedEvent::Landed(landed) = &event {
            if landed.summary.seq != self.next {
                return Err(garbled(&node, "it misses or repeats a number"));
            }
            self.client.floor().raise(self.next);
            self.next = self.next.next();
        }
        self.source = Some((node, answer));
        Ok(event)
    }

    async fn subscribe(&mut self) -> Result<(Arc<Node>, Answer)> {
        let at = self.turns.next(|_| true).expect("a client has a node");
        let node = self.client.nodes[at].clone();
        let outgoing = Outgoing::new(&FeedCall(self.next), self.id.clone())?;
        match timeout(self.silence, self.client.open(&node, &outgoing)).await {
            Ok(answer) => Ok((node, answer?)),
            Err(_) => Err(self.note_silence(&node)),
        }
    }

    fn note_silence(&mut self, node: &Node) -> Error {
        node.mark(Health::Unready);
        self.silence = (self.silence * 2).min(SILENCE_MAX);
        node.silent()
    }
}
