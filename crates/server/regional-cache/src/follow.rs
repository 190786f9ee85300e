//! Follows the replicas' feed, and gets each new checkpoint's tree.

use std::sync::Arc;

use futures::TryFutureExt;
use metrics::counter;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trunkline_client::Client;
use trunkline_follower::{FeedConsumer, retry_for_ever};
use trunkline_model::{Change, ChangesetId, Checkpoint, RepoPath, Seq};
use trunkline_protocol::{Error, ErrorCode, FeedEvent, Freshness, LogRequest, Result};

use crate::RegionalCache;
use crate::limits::{PEERS_WAIT, RETRY_PAUSE, TREE_INTERVAL};
use crate::prefetch::count_dropped;
use crate::replicas::hide_own_token_error;
use crate::trees::VisitedNodes;
use crate::trunk::TreeLocation;

/// Applies the replicas' feed to a cache.
struct FollowState<'a> {
    cache: &'a RegionalCache,
    /// Lands up to this number are older than this run, and are not prefetched.
    started_at: Seq,
    /// The feed starts after this land.
    first_land: (Seq, ChangesetId),
    checkpoints: watch::Sender<Checkpoint>,
    /// Notified when the source is behind this cache. The source may lag, or may have lost lands.
    source_is_behind: Notify,
}

impl FeedConsumer for FollowState<'_> {
    /// The leader applies a land first, and a follower can lag without falling silent.
    fn source(&self) -> (Client, impl Future<Output = ()> + Send) {
        let mut leader = self.cache.replicas.leader();
        (self.cache.replicas.client(), async move { drop(leader.changed().await) })
    }

    fn apply(&self, event: FeedEvent) {
        self.cache.apply_event(event, self);
    }

    fn note_failure(&self, error: &Error) {
        if error.code == ErrorCode::Unauthenticated {
            *self.cache.last_start_error.lock() = Some(hide_own_token_error(error.clone()).message);
        }
    }

    fn forget_lost_lands(&self) {
        self.cache.trunk.restart_after_data_loss();
    }
}

impl RegionalCache {
    /// Runs for as long as the cache does.
    pub(crate) async fn follow(self: Arc<Self>) {
        let record_error =
            |error: &Error| *self.last_start_error.lock() = Some(error.message.clone());
        let state =
            retry_for_ever("reach the replicas", || self.find_start().inspect_err(record_error))
                .await;
        let confirm = async {
            loop {
                let head =
                    || self.trunk.head(Seq::ZERO, Freshness::Confirmed).inspect_err(record_error);
                retry_for_ever("confirm the head", head).await;
                state.source_is_behind.notified().await;
            }
        };
        tokio::join!(
            confirm,
            self.trunk.follower.follow(state.first_land, &state),
            self.get_trees(state.checkpoints.subscribe()),
        );
    }

    async fn find_start(&self) -> Result<FollowState<'_>> {
        let client = self.replicas.client();
        let view = client.view(client.head(Freshness::Known).await?).await?;
        let checkpoint = view.checkpoint();
        let request = LogRequest { from: checkpoint.seq, path: RepoPath::root(), limit: 1 };
        let id = client.log(request).await?.first().map_or(ChangesetId::ROOT, |land| land.id);
        self.trunk.start_at(checkpoint, id);
        self.trunk.record_seq(view.seq());
        Ok(FollowState {
            started_at: view.seq(),
            cache: self,
            first_land: (checkpoint.seq, id),
            checkpoints: watch::Sender::new(checkpoint),
            source_is_behind: Notify::new(),
        })
    }

    fn apply_event(&self, event: FeedEvent, state: &FollowState<'_>) {
        match &event {
            FeedEvent::Landed(land) => {
                let changes = land.changes.as_deref().unwrap_or_default();
                // Little of a flood is ever read, and this cache is too busy to fetch it.
                if self.background.must_yield_for(&land.summary.header.landed_by) {
                    count_dropped(changes.len());
                } else {
                    self.prefetch_if_new(land.summary.seq, changes, state);
                }
            }
            FeedEvent::ChangesPage(page) => self.prefetch_if_new(page.seq, &page.changes, state),
            FeedEvent::Uploaded(uploaded) => self.prefetcher.on_uploaded(uploaded),
            FeedEvent::Checkpoint(new) if new.seq > state.checkpoints.borrow().seq => {
                state.checkpoints.send_replace(*new);
            }
            FeedEvent::Heartbeat(head) if *head < self.trunk.newest() => {
                state.source_is_behind.notify_one()
            }
            _ => {}
        }
        self.trunk.apply_event(event);
    }

    fn prefetch_if_new(&self, seq: Seq, changes: &[Change], state: &FollowState<'_>) {
        if seq > state.started_at {
            self.prefetcher.on_landed(changes);
        }
    }

    /// Gets the tree of each new checkpoint, and skips checkpoints that come too close together.
    async fn get_trees(&self, mut checkpoints: watch::Receiver<Checkpoint>) {
        self.wait_for_peers().await;
        let mut visited = VisitedNodes::default();
        loop {
            let checkpoint = *checkpoints.borrow_and_update();
            match self.get_tree(checkpoint, &mut visited).await {
                Ok(()) => {
                    self.trunk.record_checkpoint(checkpoint, TreeLocation::Local);
                    let next_due = Instant::now() + TREE_INTERVAL;
                    checkpoints.changed().await.expect("the sender lives as long as this future");
                    let is_far = |new: &Checkpoint| !self.trunk.is_near(checkpoint.seq, new.seq);
                    let _ = timeout_at(next_due, checkpoints.wait_for(is_far)).await;
                    // Meanwhile readers use the replicas' trees, and fetch the nodes that they need.
                    self.background.yield_while(|| true).await;
                }
                Err(error) => {
                    tracing::debug!(%error, "could not get a checkpoint's tree");
                    sleep(5 * RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn get_tree(&self, checkpoint: Checkpoint, visited: &mut VisitedNodes) -> Result<()> {
        let is_derived = match self.trunk.local_view(checkpoint.seq).await {
            Some(view) => self.trees.derive(view, checkpoint.root).await?,
            None => false,
        };
        if !is_derived {
            self.trees.prefetch(checkpoint.root, visited).await?;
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
            tracing::info!("continuing without some of the region's caches");
        }
    }
}
