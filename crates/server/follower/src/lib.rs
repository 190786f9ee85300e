//! Follows the trunk's feed and its revocations, for a node behind the replicas.
//!
//! A regional cache and a Git gateway each hold a [`Follower`], and implement [`FeedConsumer`]. The
//! follower delivers every land once and in order, across failures and changes of source. It also
//! keeps the revoked tokens, which only ever grow. It stores no land, and confirms no head.
//!
//! A [`Relay`] passes the calls of such a node on to the regional caches.

mod erasing;
mod relay;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::RwLock;
pub use relay::{Relay, RelayingNode};
use tokio::time::sleep;
use trunkline_client::Client;
use trunkline_model::{ChangesetId, Seq};
use trunkline_protocol::{Error, ErrorCode, FeedEvent, Result, Revocations};

pub use erasing::{Erase, keep_erasing};

/// The pause before the feed is opened again.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The same after a refusal, which lasts until an operator acts.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

/// A node that follows the feed.
pub trait FeedConsumer: Sync {
    /// A client with the node's own token, and a future that ends once another source is better.
    fn source(&self) -> (Client, impl Future<Output = ()> + Send);

    /// Applies the next event. The follower has recorded a list of revocations by now.
    fn apply(&self, event: FeedEvent);

    /// The feed has broken off, and the follower will open it again.
    fn note_failure(&self, error: &Error);

    /// The source has another land under the node's newest number, so the node must start afresh.
    fn forget_lost_lands(&self);
}

/// What a node has heard of revocations through its feed.
#[derive(Default)]
pub struct Follower {
    revocations: RwLock<Option<Arc<Revocations>>>,
    /// Set while the node's own token is refused, so that it hears of no revocation.
    is_refused: AtomicBool,
}

impl Follower {
    /// The revoked tokens. This is `None` until the feed has brought them, and while the node's own
    /// token is refused. The pointer changes only when the list does.
    pub fn revocations(&self) -> Option<Arc<Revocations>> {
        self.revocations.read().clone().filter(|_| !self.is_refused.load(Ordering::Acquire))
    }

    /// Delivers all that follows the land with this number and id. It runs until it is dropped.
    pub async fn follow(&self, mut newest: (Seq, ChangesetId), consumer: &impl FeedConsumer) {
        let mut last_code = None;
        loop {
            let (client, source_changed) = consumer.source();
            let error = tokio::select! {
                Err(error) = self.read_feed(&client, &mut newest, consumer) => error,
                () = source_changed => continue,
            };
            match error.code {
                ErrorCode::WrongTrunk => consumer.forget_lost_lands(),
                // Sources that cannot be reached are no reason to stop serving, but a refusal is.
                ErrorCode::Unauthenticated => self.is_refused.store(true, Ordering::Release),
                _ => {}
            }
            if last_code.replace(error.code) != Some(error.code) {
                tracing::warn!(%error, "cannot follow the trunk; retrying");
            }
            consumer.note_failure(&error);
            sleep(if error.is_retryable() { RETRY_PAUSE } else { REFUSAL_PAUSE }).await;
        }
    }

    async fn read_feed(
        &self,
        client: &Client,
        newest: &mut (Seq, ChangesetId),
        consumer: &impl FeedConsumer,
    ) -> Result<Infallible> {
        let mut feed = client.feed_after(newest.0, newest.1);
        while let Some(event) = feed.try_next().await? {
            match &event {
                FeedEvent::Landed(land) => *newest = (land.summary.seq, land.summary.id),
                FeedEvent::Revocations(received) => self.record(received),
                _ => {}
            }
            consumer.apply(event);
        }
        Err(Error::unavailable("the feed ended"))
    }

    /// A source that lags may report fewer revocations, and must not undo any.
    fn record(&self, received: &Revocations) {
        let mut known = self.revocations.write();
        let all = received.merged_with(known.as_deref());
        if known.as_deref() != Some(&all) {
            *known = Some(Arc::new(all));
        }
        self.is_refused.store(false, Ordering::Release);
    }
}

/// Tries until it succeeds, and logs each new kind of failure once. `what` completes "cannot ...".
pub async fn retry_for_ever<T, F: Future<Output = Result<T>>>(
    what: &str,
    mut attempt: impl FnMut() -> F,
) -> T {
    let mut last_code = None;
    loop {
        match attempt().await {
            Ok(outcome) => return outcome,
            Err(error) if last_code.replace(error.code) != Some(error.code) => {
                tracing::warn!(%error, "cannot {what}; retrying");
            }
            Err(_) => {}
        }
        sleep(RETRY_PAUSE).await;
    }
}
