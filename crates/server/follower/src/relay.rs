//! What every node offers, for a node that is a client of the regional caches. The node reports its own
//! status, and every other call is passed to the caches with the caller's token.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, future, stream};
use trunkline_client::Client;
use trunkline_model::{
    Change, ChangeId, Chunk, DraftChange, DraftVersion, EventNumber, Layer, ObjectId, Overlay,
    Page, RepoPath, Seq, TreeFetcher, TreeId, TreeNode, TreeSource, VersionNumber,
};
use trunkline_protocol::wire::PolicyText;
use trunkline_protocol::{
    AdminReply, AdminRequest, BackupReport, Caller, Draft, DraftEvents, DraftPage, DraftQuery,
    DraftUpdate, FeedEvent, Freshness, GitHeadOffer, GitIndexReply, GitIndexRequest, LandRequest,
    LogPosition, LogRequest, ObjectRequester, PackedObject, PathRevision, QueuePage, QueueQuery,
    ReleaseQuery, ReleaseUpdate, Releases, Result, Revocations, SaveRequest, Status, Stream,
    SubmitRequest, Submitted, Summary,
};
use trunkline_repo::{
    AdminService, DraftService, HeldView, ReadService, RequestContext, WriteService,
};

/// Calls are only passed on, and their callers retry by themselves.
const RELAY_RETRY_FOR: Duration = Duration::from_secs(3);
/// A stream that is passed on can buffer this much in its connection to a cache.
const RELAYED_STREAM_BYTES: usize = 8 << 20;

/// What a [`Relay`] needs of its node.
pub trait RelayingNode: Send + Sync + 'static {
    /// See [`ReadService::status`].
    fn status(&self) -> Status;

    /// See [`ReadService::revocations`].
    fn revocations(&self) -> Option<Arc<Revocations>>;

    /// A client of the regional caches that shows the caller's token.
    fn upstream(&self, caller: &Caller) -> Result<Client>;
}

/// The [`Service`](trunkline_repo::Service) of a node that stores no history itself.
pub struct Relay(pub Arc<dyn RelayingNode>);

impl Relay {
    fn relay(&self, context: &RequestContext) -> Result<Client> {
        Ok(self.0.upstream(context.caller())?.relaying(RELAY_RETRY_FOR))
    }

    fn relay_stream<T: Send + 'static>(
        &self,
        context: &RequestContext,
        open: impl FnOnce(Client) -> Stream<T>,
    ) -> Stream<T> {
        let charge = |client| {
            // One request may open many streams in turn, so each is charged only while it lives.
            let memory = context.budget.try_reserve(RELAYED_STREAM_BYTES)?;
            Ok(open(client).inspect(move |_| {
                let _charged = &memory;
            }))
        };
        stream::once(future::ready(self.relay(context).and_then(charge))).try_flatten().boxed()
    }
}

impl TreeSource for Relay {
    fn node(&self, _: TreeId) -> Option<Arc<TreeNode>> {
        None
    }
}

#[async_trait]
impl ReadService for Relay {
    fn status(&self) -> Status {
        self.0.status()
    }

    fn revocations(&self) -> Option<Arc<Revocations>> {
        self.0.revocations()
    }

    async fn head(&self, context: &RequestContext, min: Seq, freshness: Freshness) -> Result<Seq> {
        self.relay(context)?.head_at_least(min.max(self.0.status().head), freshness).await
    }

    async fn overlay(
        &self,
        context: &RequestContext,
        layer: Layer,
        over: Option<Seq>,
    ) -> Result<Overlay> {
        self.relay(context)?.overlay_over(layer, over).await
    }

    async fn view(&self, context: &RequestContext, at: Seq) -> Result<HeldView> {
        let view = Arc::new(self.relay(context)?.view(at).await?);
        Ok(HeldView { memory: Some(context.budget.try_reserve(view.memory_bytes())?), view })
    }

    async fn trees(
        &self,
        context: &RequestContext,
        ids: Vec<TreeId>,
    ) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        self.relay(context)?.fetch(ids).await
    }

    fn objects(
        &self,
        context: &RequestContext,
        ids: Vec<ObjectId>,
        _: ObjectRequester,
    ) -> Stream<Vec<PackedObject>> {
        self.relay_stream(context, |client| client.objects(ids, ObjectRequester::Client))
    }

    async fn log(&self, context: &RequestContext, request: LogRequest) -> Result<Vec<Summary>> {
        self.relay(context)?.log(request).await
    }

    async fn path_revisions(
        &self,
        context: &RequestContext,
        request: LogRequest,
    ) -> Result<Vec<PathRevision>> {
        self.relay(context)?.revisions(request).await
    }

    async fn changes(
        &self,
        context: &RequestContext,
        seq: Seq,
        after: RepoPath,
    ) -> Result<Page<Change, RepoPath>> {
        self.relay(context)?.changes_page(seq, after).await
    }

    async fn find_change(
        &self,
        context: &RequestContext,
        id: ChangeId,
        freshness: Freshness,
    ) -> Result<Option<Seq>> {
        self.relay(context)?.find_change(id, freshness).await
    }

    async fn releases(&self, context: &RequestContext, query: ReleaseQuery) -> Result<Releases> {
        self.relay(context)?.releases(query).await
    }

    fn feed(&self, context: &RequestContext, from: Seq) -> Stream<FeedEvent> {
        self.relay_stream(context, |client| client.feed(from))
    }
}

/// Implements a trait whose every method is one method of the client, named after `=>`.
macro_rules! relay_all {
    ($trait:ty: $($method:ident($($name:ident: $type:ty),*) -> $reply:ty => $call:ident;)*) => {
        #[async_trait]
        impl $trait for Relay {$(
            async fn $method(&self, context: &RequestContext, $($name: $type),*) -> Result<$reply> {
                self.relay(context)?.$call($($name),*).await
            }
        )*}
    };
}

relay_all! { WriteService:
    missing_blobs(blobs: Vec<Chunk>) -> Vec<ObjectId> => missing_blobs;
    upload(objects: Vec<PackedObject>) -> () => upload;
    missing_draft_blobs(blobs: Vec<Chunk>) -> Vec<ObjectId> => missing_draft_blobs;
    upload_for_draft(objects: Vec<PackedObject>) -> () => upload_for_draft;
    land(request: LandRequest) -> Seq => land;
    update_releases(update: ReleaseUpdate) -> Releases => send_release_update;
    offer_git_head(offer: GitHeadOffer) -> Option<Seq> => offer_git_head;
    git_index(request: GitIndexRequest) -> GitIndexReply => git_index;
}

relay_all! { DraftService:
    save_drafts(request: SaveRequest) -> Vec<VersionNumber> => save_drafts;
    update_draft(update: DraftUpdate) -> Draft => send_draft_update;
    submit_draft(request: SubmitRequest) -> Submitted => submit_draft;
    draft(id: ChangeId) -> Draft => draft;
    list_drafts(query: DraftQuery) -> DraftPage => list_drafts;
    queue(query: QueueQuery) -> QueuePage => queue;
    draft_version(number: VersionNumber) -> DraftVersion => draft_version;
    draft_changes(number: VersionNumber, after: RepoPath) -> Page<DraftChange, RepoPath> => draft_changes_page;
    draft_events(from: Option<EventNumber>) -> DraftEvents => draft_events;
    content_rules(folders: Vec<RepoPath>) -> Vec<PolicyText> => content_rules;
}

relay_all! { AdminService:
    admin(request: AdminRequest) -> AdminReply => admin;
    log_position(report: Option<BackupReport>) -> LogPosition => log_position;
}
