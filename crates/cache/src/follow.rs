//! Following the replicas' feed, and getting each new checkpoint's tree.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use metrics::counter;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use trunkline_model::{Checkpoint, Seq};
use trunkline_protocol::{Error, FeedEvent, Freshness, Result};

use crate::Cache;
use crate::trees::Walked;
use crate::trunk::Nodes;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A region's caches often start together. One that did not wait for the others would take all
/// their keys for its own.
const PEERS_WAIT: Duration = Duration::from_secs(3);

/// Tries until it succeeds, and logs each new kind of failure once.
pub(crate) async fn persist<T, F: Future<Output = Result<T>>>(
    what: &str,
    mut attempt: impl FnMut() -> F,
) -> T {
    let mut last = None;
    loop {
        match attempt().await {
            Ok(outcome) => return outcome,
            Err(error) if last.replace(error.code) != Some(error.code) => {
                tracing::warn!(%error, "cannot {what}; trying on");
            }
            Err(_) => {}
        }
        sleep(RETRY_PAUSE).await;
    }
}

impl Cache {
    /// Runs for as long as the cache does.
    pub(crate) async fn follow(self: Arc<Self>) {
        let client = || self.replicas.client();
        let first_view = || async { client().view(client().head(Freshness::Known).await?).await };
        let start = persist("reach the replicas", first_view).await;
        self.trunk.start_at(start.checkpoint());
        self.trunk.saw(start.seq());
        let (announce, checkpoints) = watch::channel(start.checkpoint());
        let confirm = || self.trunk.head(Seq::ZERO, Freshness::Confirmed);
        let listen = || self.listen(start.seq(), &announce);
        tokio::join!(
            persist("confirm the head", confirm),
            persist("follow the replicas' feed", listen),
            self.get_trees(checkpoints),
        );
    }

    /// Ends only with an error. Lands up to `started_at` are history, and not fetched ahead.
    async fn listen(&self, started_at: Seq, announce: &watch::Sender<Checkpoint>) -> Result<()> {
        let mut leader = self.replicas.leader();
        loop {
            leader.mark_unchanged();
            let mut feed = self.replicas.client().feed(self.trunk.next_to_hear());
            loop {
                let event = tokio::select! {
                    event = feed.try_next() => event?,
                    // The leader hears first, and a follower can lag without falling silent.
                    _ = leader.changed() => break,
                };
                let event = event.ok_or_else(|| Error::unavailable("the feed ended"))?;
                match &event {
                    FeedEvent::Landed(land) if land.summary.seq > started_at => {
                        self.ahead.landed(land)
                    }
                    FeedEvent::Checkpoint(new) if new.seq > announce.borrow().seq => {
                        announce.send_replace(*new);
                    }
                    _ => {}
                }
                self.trunk.hear(event);
            }
        }
    }

    /// When checkpoints come faster than their trees, those in between are skipped.
    async fn get_trees(&self, mut checkpoints: watch::Receiver<Checkpoint>) {
        self.wait_for_peers().await;
        let mut walked = Walked::default();
        loop {
            let checkpoint = *checkpoints.borrow_and_update();
            match self.get_tree(checkpoint, &mut walked).await {
                Ok(()) => {
                    self.trunk.note_checkpoint(checkpoint, Nodes::Here);
                    checkpoints.changed().await.expect("the sender lives as long as this future");
                }
                Err(error) => {
                    tracing::debug!(%error, "could not get a checkpoint's tree");
                    sleep(5 * RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn get_tree(&self, checkpoint: Checkpoint, walked: &mut Walked) -> Result<()> {
        let is_derived = match self.trunk.local_view(checkpoint.seq).await {
            Some(view) => self.trees.derive(view, checkpoint.root).await?,
            None => false,
        };
        if !is_derived {
            self.trees.fetch_ahead(checkpoint.root, walked).await?;
        }
        let how = if is_derived { "derived" } else { "fetched" };
        counter!("trunkline_cache_checkpoints_total", "how" => how).increment(1);
        Ok(())
    }

    pub(crate) async fn wait_for_peers(&self) {
        let all_ready = async {
            while !self.objects.peers.are_ready().await {
                sleep(RETRY_PAUSE).await;
            }
        };
        if timeout(PEERS_WAIT, all_ready).await.is_err() {
            tracing::info!("going on without some of the region's caches");
        }
    }
}
