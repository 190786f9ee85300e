//! Streams the trunk's events to subscribers. Each subscriber has a cursor into the state, so a
//! slow subscriber needs no queue.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use trunkline_admission::Budget;
use trunkline_consensus::Status;
use trunkline_derived::DerivedData;
use trunkline_model::Seq;
use trunkline_protocol::{
    ChangesPage, FEED_BATCH_BYTES, FEED_BATCH_LANDS_MAX, FeedEvent, Landed, Result, Stream,
    Uploaded,
};
use trunkline_repo::RequestContext;
use trunkline_state::{Upload, UploadNumber};

use super::{Replica, disk_error};
use crate::state::{LiveState, Progress};

/// A subscriber that is more than this many uploads behind is not told of the older ones, so that
/// announcing uploads never delays its lands for long.
const UPLOADS_BEHIND_MAX: u64 = 256;
/// Bounds one announcement to about 1 MiB.
const UPLOADED_IDS_MAX: usize = 32_768;

struct Cursor {
    replica: Replica,
    budget: Budget,
    next: Seq,
    /// A regional cache builds views itself, so it gets even the longest file lists.
    is_regional_cache: bool,
    token: trunkline_state::TokenId,
    /// The page of the next land's file list that was sent most recently.
    page_sent: Option<Arc<ChangesPage>>,
    /// The last upload that was announced. Only a regional cache hears of uploads.
    upload_sent: UploadNumber,
    revocations_sent: Option<u64>,
    checkpoint_sent: Option<Seq>,
    progress: watch::Receiver<Progress>,
    derived: watch::Receiver<Arc<DerivedData>>,
    status: watch::Receiver<Status>,
    heartbeat: watch::Receiver<()>,
}

pub(super) fn feed(replica: Replica, context: &RequestContext, from: Seq) -> Stream<FeedEvent> {
    let cursor = Cursor {
        next: from.max(Seq(1)),
        is_regional_cache: context.caller().grant.is_regional_cache(),
        token: trunkline_state::token_id(context.caller()),
        page_sent: None,
        upload_sent: replica.state.info().uploads.last,
        revocations_sent: None,
        checkpoint_sent: None,
        progress: replica.state.watch(),
        derived: replica.derived.watch(),
        status: replica.log.status(),
        heartbeat: replica.heartbeat.subscribe(),
        replica,
        budget: context.budget.clone(),
    };
    let batches = stream::try_unfold(cursor, |mut cursor| async move {
        let events = cursor.advance().await?;
        Result::<_>::Ok(Some((stream::iter(events).map(Ok), cursor)))
    });
    batches.try_flatten().boxed()
}

impl Cursor {
    /// Waits for the next events.
    async fn advance(&mut self) -> Result<Vec<FeedEvent>> {
        loop {
            let events = self.pending_events().await?;
            if !events.is_empty() {
                return Ok(events);
            }
            tokio::select! {
                _ = self.progress.changed() => {}
                _ = self.derived.changed() => {}
                _ = self.status.changed() => {}
                _ = self.heartbeat.changed() => {
                    let mut events = self.pending_events().await?;
                    events.push(FeedEvent::Heartbeat(self.replica.state.info().head));
                    return Ok(events);
                }
            }
        }
    }

    async fn pending_events(&mut self) -> Result<Vec<FeedEvent>> {
        self.replica.check_ready()?;
        let Progress { info, revocations, .. } = self.progress.borrow_and_update().clone();
        let mut events = Vec::new();
        if self.revocations_sent.replace(info.revocations_version) != Some(info.revocations_version)
        {
            // Purges must wait for this cache, even if it has never reported an erasure.
            if self.is_regional_cache && info.purges.is_some() {
                let (replica, token) = (self.replica.clone(), self.token.clone());
                tokio::spawn(async move {
                    super::purges::record_report(&replica, token, Default::default()).await
                });
            }
            events
                .push(FeedEvent::Revocations(self.replica.revocation_lease.complete(revocations)));
        }
        if self.is_regional_cache && self.upload_sent < info.uploads.last {
            let (uploaded, through) =
                self.read_uploads(self.upload_sent, info.uploads.last).await?;
            self.upload_sent = through;
            events.push(FeedEvent::Uploaded(Arc::new(uploaded)));
        }
        if self.next <= info.head {
            for land in self.read_lands(info.head).await? {
                self.page_sent = self.read_next_page(&land).await?;
                if let Some(page) = &self.page_sent {
                    events.push(FeedEvent::ChangesPage(page.clone()));
                    break;
                }
                self.next = self.next.next();
                events.push(FeedEvent::Landed(land));
            }
        }
        let derived = self.derived.borrow_and_update().clone();
        let checkpoint = derived.newest_tree().checkpoint;
        let is_due = |sent| sent < checkpoint.seq && checkpoint.seq < self.next;
        if !derived.is_corrupt()
            && checkpoint.seq <= info.head
            && self.checkpoint_sent.is_none_or(is_due)
        {
            self.checkpoint_sent = Some(checkpoint.seq);
            events.push(FeedEvent::Checkpoint(checkpoint));
        }
        Ok(events)
    }

    /// The page of a long file list that must be sent before the land itself, if any is left.
    async fn read_next_page(&self, land: &Landed) -> Result<Option<Arc<ChangesPage>>> {
        let (seq, previous) = (land.summary.seq, self.page_sent.clone());
        let sent_count = previous.as_deref().map_or(0, ChangesPage::end);
        if !self.is_regional_cache
            || land.changes.is_some()
            || sent_count >= land.summary.change_count
        {
            return Ok(None);
        }
        let read = move |live: &LiveState| live.changes_page(seq, previous.as_deref());
        self.replica
            .compute(&self.budget, move |_, live| read(live).map(Some).map_err(disk_error))
            .await
    }

    /// Lists uploads after `sent`, and returns the number of the last one that it has covered.
    async fn read_uploads(
        &self,
        sent: UploadNumber,
        last: UploadNumber,
    ) -> Result<(Uploaded, UploadNumber)> {
        let read = move |live: &LiveState| {
            let mut uploaded = Uploaded { objects: Vec::new(), packed_bytes: 0 };
            let mut through = sent.max(last.saturating_sub(UPLOADS_BEHIND_MAX));
            while through < last && uploaded.objects.len() < UPLOADED_IDS_MAX {
                through += 1;
                uploaded.packed_bytes += Upload::read(live, through)?.map_or(0, |it| it.bytes);
                uploaded.objects.extend(Upload::objects(live, through)?.unwrap_or_default());
            }
            Ok((uploaded, through))
        };
        self.replica.compute(&self.budget, move |_, live| read(live).map_err(disk_error)).await
    }

    /// Reads a batch that holds at least the next land. Subscribers that keep up share one decoded
    /// copy of each land, and do not read the disk.
    async fn read_lands(&self, head: Seq) -> Result<Vec<Arc<Landed>>> {
        let numbers = (self.next.0..=head.0).map(Seq).take(FEED_BATCH_LANDS_MAX);
        let live = self.replica.state.live().map_err(disk_error)?;
        let recent = numbers.clone().map_while(|seq| live.recent_land(seq).map(Ok));
        let recent = batch(recent)?;
        if !recent.is_empty() {
            return Ok(recent);
        }
        let read = |live: &LiveState| batch(numbers.map(|seq| live.land(seq).map_err(disk_error)));
        self.replica.compute(&self.budget, move |_, live| read(live)).await
    }
}

fn batch(mut lands: impl Iterator<Item = Result<Arc<Landed>>>) -> Result<Vec<Arc<Landed>>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < FEED_BATCH_BYTES
        && let Some(land) = lands.next().transpose()?
    {
        bytes += land.memory_bytes();
        batch.push(land);
    }
    Ok(batch)
}
