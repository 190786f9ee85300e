//! The feed that this cache gives. Each follower keeps only its place, so a slow one costs nothing.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::timeout;
use trunkline_model::Seq;
use trunkline_protocol::{Error, FeedEvent, Result, Revocations, Stream};

use super::{Nodes, Trunk};
use crate::replicas::Replicas;

const BATCH_LANDS_MAX: u64 = 64;

impl Trunk {
    pub(crate) fn feed(self: &Arc<Self>, from: Seq) -> Stream<FeedEvent> {
        let follower = Follower {
            trunk: self.clone(),
            pulse: self.pulse.subscribe(),
            heartbeats: *self.pulse.borrow(),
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
struct Follower {
    trunk: Arc<Trunk>,
    pulse: watch::Receiver<u64>,
    heartbeats: u64,
    sent: Seq,
    checkpoint: Option<Seq>,
    revocations: Option<Arc<Revocations>>,
    /// A replica's feed, while the follower is further back than the window.
    history: Option<(Stream<FeedEvent>, OwnedSemaphorePermit)>,
}

impl Follower {
    async fn next_events(&mut self) -> Result<Vec<FeedEvent>> {
        loop {
            let heartbeats = *self.pulse.borrow_and_update();
            let mut events = Vec::from_iter(self.new_revocations());
            if !self.add_recent(&mut events) && events.is_empty() {
                events.push(self.next_old_land().await?);
            }
            // Passed on, never made up: this cache is in touch with a leader only if its source is.
            if events.is_empty() && heartbeats != self.heartbeats {
                events.push(FeedEvent::Heartbeat(self.trunk.newest()));
            }
            self.heartbeats = heartbeats;
            if !events.is_empty() {
                return Ok(events);
            }
            self.pulse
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

    /// Adds what is due from the window. False if the next land is too old for that.
    fn add_recent(&mut self, events: &mut Vec<FeedEvent>) -> bool {
        let window = self.trunk.window.read();
        if let Some(newest) = window.checkpoint(window.newest(), Nodes::Here)
            && self.checkpoint.replace(newest.seq) != Some(newest.seq)
        {
            events.push(FeedEvent::Checkpoint(newest));
        }
        let through = Seq(self.sent.0.saturating_add(BATCH_LANDS_MAX));
        let Some(lands) = window.lands(self.sent, through) else { return false };
        for land in lands {
            self.sent = land.summary.seq;
            events.push(FeedEvent::Landed(land.clone()));
        }
        self.history = None;
        true
    }

    async fn next_old_land(&mut self) -> Result<FeedEvent> {
        let from = self.sent.next();
        let (history, _) = match &mut self.history {
            Some(open) => open,
            closed => {
                let slot = self.trunk.history_slots.clone().acquire_owned();
                let Ok(Ok(slot)) = timeout(Replicas::READ_TIMEOUT, slot).await else {
                    return Err(Error::overloaded("too many follow from far back; try again"));
                };
                closed.insert((self.trunk.replicas.client().feed(from), slot))
            }
        };
        while let Some(event) = history.try_next().await? {
            if matches!(event, FeedEvent::Landed(_)) {
                self.sent = from;
                return Ok(event);
            }
        }
        Err(Error::unavailable("the replicas' feed ended; try again"))
    }
}
