//! The feed that this cache sends. Each follower is only a cursor, so a slow one costs little.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, OwnedMappedMutexGuard, OwnedMutexGuard, watch};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use trunkline_admission::{FairPool, Permit};
use trunkline_auth::VerifiedToken;
use trunkline_model::Seq;
use trunkline_protocol::{
    Error, FEED_BATCH_BYTES, FEED_BATCH_LANDS_MAX, FeedEvent, Result, Revocations, Stream,
};

use super::{TreeLocation, TrunkState};
use crate::limits::{HISTORY_FEED_TIME_SLICE, UPSTREAM_TIMEOUT};

type Feed = Stream<FeedEvent>;
/// A replica's feed. It is `None` once its time slice is over.
type History = Arc<Mutex<Option<Feed>>>;

impl TrunkState {
    pub(crate) fn feed(
        self: &Arc<Self>,
        token: Arc<VerifiedToken>,
        from: Seq,
    ) -> Stream<FeedEvent> {
        let follower = FeedCursor {
            trunk: self.clone(),
            token,
            signal: self.signal.subscribe(),
            heartbeats: *self.signal.borrow(),
            sent: Seq(from.0.saturating_sub(1)),
            checkpoint: None,
            revocations: None,
            history: None,
        };
        let batches = stream::try_unfold(follower, |mut follower| async move {
            let events = follower.next_events().await?;
            Ok::<_, Error>(Some((stream::iter(events).map(Ok), follower)))
        });
        batches.try_flatten().boxed()
    }
}

/// What one follower has been told.
struct FeedCursor {
    trunk: Arc<TrunkState>,
    token: Arc<VerifiedToken>,
    signal: watch::Receiver<u64>,
    heartbeats: u64,
    sent: Seq,
    checkpoint: Option<Seq>,
    revocations: Option<Arc<Revocations>>,
    /// A replica's feed, while the follower is behind the recent lands.
    history: Option<(History, AbortOnDropHandle<()>)>,
}

impl FeedCursor {
    async fn next_events(&mut self) -> Result<Vec<FeedEvent>> {
        loop {
            let heartbeats = *self.signal.borrow_and_update();
            let mut events = Vec::from_iter(self.new_revocations());
            if !self.add_recent(&mut events) && events.is_empty() {
                events.push(self.next_old_land().await?);
            }
            // Heartbeats are only forwarded, because this cache is in touch with a leader only if
            // its source is.
            if events.is_empty() && heartbeats != self.heartbeats {
                events.push(FeedEvent::Heartbeat(self.trunk.newest()));
            }
            self.heartbeats = heartbeats;
            if !events.is_empty() {
                return Ok(events);
            }
            self.signal
                .changed()
                .await
                .expect("the follower holds the trunk, which holds the sender");
        }
    }

    fn new_revocations(&mut self) -> Option<FeedEvent> {
        let now = self.trunk.revocations()?;
        let before = self.revocations.replace(now.clone());
        before
            .is_none_or(|before| !Arc::ptr_eq(&before, &now))
            .then_some(FeedEvent::Revocations(now))
    }

    /// Adds the recent events that are due. Returns false if the next land is not a recent one.
    fn add_recent(&mut self, events: &mut Vec<FeedEvent>) -> bool {
        let recent = self.trunk.recent.read();
        if let Some(newest) = recent.checkpoint(recent.newest(), TreeLocation::Local)
            && self.checkpoint.replace(newest.seq) != Some(newest.seq)
        {
            events.push(FeedEvent::Checkpoint(newest));
        }
        let through = Seq(self.sent.0.saturating_add(FEED_BATCH_LANDS_MAX as u64));
        let Some(lands) = recent.lands(self.sent, through) else { return false };
        let mut bytes = 0;
        for land in lands {
            self.sent = land.summary().seq;
            events.push(FeedEvent::Landed(land.landed.clone()));
            // A stalled follower keeps these lands in memory after the cache has dropped them.
            bytes += land.landed.memory_bytes();
            if bytes >= FEED_BATCH_BYTES {
                break;
            }
        }
        self.history = None;
        true
    }

    async fn next_old_land(&mut self) -> Result<FeedEvent> {
        let mut history = self.open_history().await?;
        while let Some(event) = history.try_next().await? {
            if let FeedEvent::Landed(land) = &event {
                self.sent = land.summary.seq;
                return Ok(event);
            }
        }
        Err(Error::unavailable("the replicas' feed ended; try again"))
    }

    /// The replica's feed. It stays open while the caller holds the guard.
    async fn open_history(&mut self) -> Result<OwnedMappedMutexGuard<Option<Feed>, Feed>> {
        if let Some((history, _)) = &self.history
            && let Ok(open) =
                OwnedMutexGuard::try_map(history.clone().lock_owned().await, Option::as_mut)
        {
            return Ok(open);
        }
        let feeds = self.trunk.history_feeds.clone();
        let permit = feeds.acquire(&self.token.caller.account().into(), 1);
        let Ok(permit) = timeout(UPSTREAM_TIMEOUT, permit).await else {
            return Err(Error::overloaded("too many follow from far back; try again"));
        };
        let history = History::default();
        let feed = self.trunk.replicas.client_for(&self.token.caller)?.feed(self.sent.next());
        let open = OwnedMutexGuard::map(history.clone().lock_owned().await, |it| it.insert(feed));
        let time_slice = tokio::spawn(close_when_contended(history.clone(), feeds, permit));
        self.history = Some((history, AbortOnDropHandle::new(time_slice)));
        Ok(open)
    }
}

/// A follower that reads slowly, or not at all, would otherwise keep its permit for ever.
async fn close_when_contended(history: History, feeds: Arc<FairPool>, _permit: Permit) {
    loop {
        sleep(HISTORY_FEED_TIME_SLICE).await;
        if feeds.has_waiters() {
            *history.lock().await = None;
            return;
        }
    }
}
