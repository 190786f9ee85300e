//! The calls about drafts and their review.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::{
    ChangeId, DraftChange, DraftEvent, DraftVersion, EventNumber, Layer, Overlay, Page, RepoPath,
    Seq, VersionNumber,
};
use trunkline_protocol::wire::{
    DraftCall, DraftChangesCall, DraftEventsCall, DraftVersionCall, LayerBaseCall, OverlayCall,
};
use trunkline_protocol::{
    Draft, DraftAction, DraftEvents, DraftPage, DraftQuery, DraftUpdate, Error, Freshness,
    HistoryName, QueuePage, QueueQuery, Result, SaveRequest, Stream, SubmitRequest, Submitted,
    new_retry_id,
};

use crate::Client;
use crate::node::ConnectionKind;
use crate::releases::with_numbers_beside;

impl Client {
    /// Saves a stack of drafts, and gives the newest version of each, in the order of the stack.
    pub async fn save_drafts(&self, request: SaveRequest) -> Result<Vec<VersionNumber>> {
        let base = request.base;
        self.with_quorum().call(request).await.map_err(|error| with_numbers_beside(base, error))
    }

    /// A draft with its whole review.
    pub async fn draft(&self, id: ChangeId) -> Result<Draft> {
        self.with_quorum().call(DraftCall(id)).await
    }

    /// Reviews, checks, rebases or abandons a draft, and gives the draft after that.
    pub async fn update_draft(&self, id: ChangeId, action: DraftAction) -> Result<Draft> {
        self.send_draft_update(DraftUpdate { id, retry_id: new_retry_id(), action }).await
    }

    /// Like [`Self::update_draft`], for a caller that chooses the retry id.
    pub async fn send_draft_update(&self, update: DraftUpdate) -> Result<Draft> {
        self.with_quorum().call(update).await
    }

    /// Lands a draft and the drafts beneath it, now or once they need nothing more.
    pub async fn submit_draft(&self, request: SubmitRequest) -> Result<Submitted> {
        let submitted = self.with_quorum().call(request).await?;
        if let Submitted::Landed { seq } = submitted {
            self.floor().raise(seq);
        }
        Ok(submitted)
    }

    /// Like [`Self::upload_from_caches`], for the files of a version and of the versions beneath it.
    /// `admit` may refuse the size in bytes of each list of changes, and then of all distinct contents.
    pub async fn upload_draft_from_caches(
        &self,
        version: VersionNumber,
        admit: impl Fn(u64) -> Result<()>,
    ) -> Result<()> {
        const CHANGE_BYTES: u64 = 512;
        let (mut files, mut next) = (Vec::new(), Some(version));
        while let Some(number) = next {
            let version = self.draft_version(number).await?;
            if self.draft(version.draft).await?.seq.is_some() {
                break;
            }
            admit(version.change_count * CHANGE_BYTES)?;
            files.extend(self.draft_changes(number).await?.iter().filter_map(|it| it.change.file));
            next = version.parent;
        }
        let sizes: HashMap<_, _> = files.iter().map(|file| (file.content, file.size)).collect();
        admit(sizes.values().sum())?;
        self.upload_from_caches(&files).await
    }

    /// One page of the drafts that match a query.
    pub async fn list_drafts(&self, query: DraftQuery) -> Result<DraftPage> {
        self.with_quorum().call(query).await
    }

    /// A page of the merge queue.
    pub async fn queue(&self, query: QueueQuery) -> Result<QueuePage> {
        self.with_quorum().call(query).await
    }

    /// One version of any draft, without its files.
    pub async fn draft_version(&self, number: VersionNumber) -> Result<DraftVersion> {
        self.call(DraftVersionCall { number }).await
    }

    /// The trunk number on which a layer was written. Fails if its contents have expired.
    pub async fn layer_base(&self, layer: Layer) -> Result<Seq> {
        self.call(LayerBaseCall(layer)).await
    }

    /// What a layer does to a tree. Fails if its contents have expired.
    pub async fn overlay(&self, layer: Layer) -> Result<Overlay> {
        self.overlay_over(layer, None).await
    }

    /// Like [`Self::overlay`], without the parents that have landed by the number `over`.
    pub async fn overlay_over(&self, layer: Layer, over: Option<Seq>) -> Result<Overlay> {
        self.call_in_bulk(OverlayCall(layer, over)).await
    }

    /// The changes of one version whose paths sort after `after` (the root, for the first page).
    pub async fn draft_changes_page(
        &self,
        number: VersionNumber,
        after: RepoPath,
    ) -> Result<Page<DraftChange, RepoPath>> {
        self.call_in_bulk(DraftChangesCall(number, after)).await
    }

    /// All changes of one version against its parent or base, in path order.
    pub async fn draft_changes(&self, number: VersionNumber) -> Result<Vec<DraftChange>> {
        let (mut changes, mut next) = (Vec::new(), Some(RepoPath::root()));
        while let Some(after) = next {
            let page = self.draft_changes_page(number, after).await?;
            changes.extend(page.items);
            next = page.next;
        }
        Ok(changes)
    }

    /// The next events from `from` on, after a wait of up to a second. Without `from`, the answer
    /// comes at once and only tells the number of the next event.
    pub async fn draft_events(&self, from: Option<EventNumber>) -> Result<DraftEvents> {
        let call = DraftEventsCall { from };
        self.with_quorum().call_on(ConnectionKind::LongPoll, call).await
    }

    /// The name of the present history as a quorum confirms it, if a restore or an accepted loss of
    /// data may have taken lands away.
    pub async fn rewound_history(&self) -> Result<Option<HistoryName>> {
        let was_restored = self.draft_events(None).await?.was_restored == Some(true);
        Ok(was_restored.then_some(HistoryName { trunk: self.trunk() }))
    }

    /// Every event of every draft from `from` on, with none missed or repeated, across the failures
    /// of nodes. Without `from`, the feed starts with the next event to come.
    pub fn draft_feed(&self, from: Option<EventNumber>) -> Stream<DraftEvent> {
        let batches = stream::try_unfold((self.clone(), from), |(client, from)| async move {
            let batch = client.draft_events(from).await?;
            let position = (client, Some(batch.next));
            Ok::<_, Error>(Some((stream::iter(batch.events).map(Ok), position)))
        });
        batches.try_flatten().boxed()
    }

    pub(crate) fn with_quorum(&self) -> Client {
        self.asking_for(Freshness::Confirmed)
    }
}
