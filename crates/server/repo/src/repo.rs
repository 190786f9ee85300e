//! One caller's handle on the repository, and the reads that the node answers directly.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use trunkline_admission::Permit;
use trunkline_model::{
    Change, ChangeId, DraftChange, ObjectId, Page, RepoPath, Revision, Seq, Tombstones,
    VersionNumber,
};
use trunkline_protocol::{
    Error, FeedEvent, Freshness, LandsByRequest, LogRequest, ObjectRequester, PackedObject,
    RequestId, Result, Status, Stream, Summary,
};

use crate::blame::BlameCache;
use crate::layer_views::LayerViews;
use crate::releases::KnownBranches;
use crate::{DraftService, HeldView, ReadService, RequestContext, SearchService, Service};

/// How often an idle stream checks that its token is still valid.
const TOKEN_RECHECK_INTERVAL: Duration = Duration::from_secs(1);

const CATCH_UP_WAIT: Duration = Duration::from_secs(2);

/// A cache holds a page of a log both encoded and decoded.
const LOG_PAGE_BYTES_MAX: usize = 2 * LogRequest::PAGE_BYTES;
/// One message may have 1 MiB.
const LOG_ENTRY_BYTES_MAX: usize = 2 << 20;
/// A page of a file list ends after 1 MiB, and a cache holds it both encoded and decoded.
const CHANGES_PAGE_BYTES_MAX: usize = 2 << 20;

/// Holds what all readers of a node share, and opens a [`Repo`] for each request.
pub struct RepoFactory {
    service: Arc<dyn Service>,
    pub(crate) blames: BlameCache,
    pub(crate) branches: KnownBranches,
    pub(crate) layers: LayerViews,
    pub(crate) search: Option<Arc<dyn SearchService>>,
    shutdown: CancellationToken,
}

impl RepoFactory {
    /// Streams that are read through this factory's repos end at `shutdown`.
    pub fn new(
        service: Arc<dyn Service>,
        search: Option<Arc<dyn SearchService>>,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        Arc::new(RepoFactory {
            service,
            blames: BlameCache::default(),
            branches: KnownBranches::default(),
            layers: LayerViews::default(),
            search,
            shutdown,
        })
    }

    /// The repository as the caller in `context` may read it.
    pub fn open(self: &Arc<Self>, context: RequestContext) -> Repo {
        Repo { node: self.clone(), context }
    }
}

/// The repository as one caller may read it. Cloning is cheap.
#[derive(Clone)]
pub struct Repo {
    pub(crate) node: Arc<RepoFactory>,
    context: RequestContext,
}

impl Repo {
    /// Who is reading.
    pub fn context(&self) -> &RequestContext {
        &self.context
    }

    pub(crate) fn service(&self) -> &dyn ReadService {
        &*self.node.service
    }

    /// The drafts and their reviews. Pass [`Self::context`] to each call.
    pub fn drafts(&self) -> &dyn DraftService {
        &*self.node.service
    }

    /// See [`DraftService::draft_changes`].
    pub async fn draft_changes(
        &self,
        version: VersionNumber,
        after: RepoPath,
    ) -> Result<Page<DraftChange, RepoPath>> {
        let _page = self.context.budget.reserve(CHANGES_PAGE_BYTES_MAX).await?;
        self.drafts().draft_changes(&self.context, version, after).await
    }

    /// See [`ReadService::status`].
    pub fn status(&self) -> Status {
        let search_nodes = self.node.search.as_ref().map(|search| search.node_urls());
        Status { search_nodes, ..self.service().status() }
    }

    /// See [`ReadService::head`].
    pub async fn head(&self, min: Seq, freshness: Freshness) -> Result<Seq> {
        self.service().head(&self.context, min, freshness).await
    }

    /// The tree at a revision.
    pub async fn view(&self, at: impl Into<Revision>) -> Result<HeldView> {
        let at = at.into();
        match at.layer() {
            Some(layer) => self.layer_view(at.stated_seq(), layer).await,
            None => self.service().view(&self.context, at.trunk_seq()).await,
        }
    }

    /// See [`ReadService::objects`]. The stream ends early if the token stops being valid.
    pub fn objects(
        &self,
        ids: Vec<ObjectId>,
        requester: ObjectRequester,
    ) -> Stream<Vec<PackedObject>> {
        self.while_authorized(self.unpurged_objects(ids, requester))
    }

    /// Every read of a content passes through here. The error for a purged object follows the others.
    pub(crate) fn unpurged_objects(
        &self,
        ids: Vec<ObjectId>,
        requester: ObjectRequester,
    ) -> Stream<Vec<PackedObject>> {
        let known = self.revocations().ok().filter(|known| !known.1.chunks().is_empty());
        let is_purged_chunk = |all: &Tombstones, id| all.chunks().contains(id) && all.covers(*id);
        if !known.is_some_and(|known| ids.iter().any(|id| is_purged_chunk(&known.1, id))) {
            return self.objects_by_known_tombstones(ids, requester);
        }
        // A land waits for no node that is away, so this node may have missed the chunk's waiver.
        let repo = self.clone();
        let after_catching_up = async move {
            match timeout(CATCH_UP_WAIT, repo.service().catch_up_on_tombstones()).await {
                Ok(Ok(())) => Ok(repo.objects_by_known_tombstones(ids, requester)),
                _ => Err(Error::unavailable(
                    "a chunk is purged as far as this node knows; ask another",
                )),
            }
        };
        futures::TryStreamExt::try_flatten(stream::once(after_catching_up)).boxed()
    }

    fn objects_by_known_tombstones(
        &self,
        mut ids: Vec<ObjectId>,
        requester: ObjectRequester,
    ) -> Stream<Vec<PackedObject>> {
        let known = match self.revocations() {
            Ok(known) => known,
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        let purged =
            (!known.1.is_empty()).then(|| ids.extract_if(.., |id| known.1.covers(*id)).last());
        let others = self.service().objects(&self.context, ids, requester);
        match purged.flatten() {
            Some(id) => others.chain(stream::iter([Err(Error::purged(id))])).boxed(),
            None => others,
        }
    }

    fn revocations(&self) -> Result<Arc<trunkline_protocol::Revocations>> {
        self.service().revocations_for(&self.context.token)
    }

    /// The purged contents, as far as this node knows.
    pub fn tombstones(&self) -> Result<Tombstones> {
        Ok(self.revocations()?.1.clone())
    }

    /// How many those are, or 0 if the node cannot tell.
    pub fn tombstone_count(&self) -> usize {
        self.revocations().map_or(0, |known| known.1.len())
    }

    /// See [`ReadService::log`].
    pub async fn log(&self, request: LogRequest) -> Result<Vec<Summary>> {
        let _page = self.reserve_log_page(&request).await?;
        self.service().log(&self.context, request).await
    }

    /// See [`ReadService::authors`].
    pub async fn authors(&self, at: Seq) -> Result<Option<Vec<String>>> {
        let _page = self.context.budget.reserve(LOG_PAGE_BYTES_MAX).await?;
        self.service().authors(&self.context, at).await
    }

    /// See [`ReadService::lands_by`].
    pub async fn lands_by(&self, request: LandsByRequest) -> Result<Option<Vec<Summary>>> {
        if request.authors.len() > LandsByRequest::AUTHORS_MAX {
            let most = LandsByRequest::AUTHORS_MAX;
            return Err(Error::invalid(format!("ask for at most {most} authors at once")));
        }
        let _page = self.context.budget.reserve(LOG_PAGE_BYTES_MAX).await?;
        self.service().lands_by(&self.context, request).await
    }

    /// Charges for a page of a log while it is read, before its size is known.
    pub(crate) async fn reserve_log_page(&self, request: &LogRequest) -> Result<Permit> {
        let bytes = LOG_PAGE_BYTES_MAX.min(request.limit as usize * LOG_ENTRY_BYTES_MAX);
        Ok(self.context.budget.reserve(bytes).await?)
    }

    /// See [`ReadService::changes`].
    pub async fn changes(&self, seq: Seq, after: RepoPath) -> Result<Page<Change, RepoPath>> {
        let _page = self.context.budget.reserve(CHANGES_PAGE_BYTES_MAX).await?;
        self.service().changes(&self.context, seq, after).await
    }

    /// See [`ReadService::find_change`].
    pub async fn find_change(&self, id: ChangeId, freshness: Freshness) -> Result<Option<Seq>> {
        self.service().find_change(&self.context, id, freshness).await
    }

    /// See [`ReadService::feed`]. The stream ends early if the token stops being valid.
    pub fn feed(&self, from: Seq) -> Stream<FeedEvent> {
        self.while_authorized(self.service().feed(&self.context, from))
    }

    /// Ends a stream with an error once the token is revoked or expires, or the node shuts down.
    pub fn while_authorized<T: Send + 'static>(&self, mut items: Stream<T>) -> Stream<T> {
        // The stream outlives the request's handler, so it must carry the request id itself.
        let id = RequestId::current();
        let items = stream::poll_fn(move |task| id.enter(|| items.poll_next_unpin(task)));
        stream::try_unfold((self.clone(), items), |(repo, mut items)| async move {
            loop {
                let item = timeout(TOKEN_RECHECK_INTERVAL, items.next()).await;
                repo.context.token.check_expiry(trunkline_auth::now()).map_err(|error| {
                    // The holder of a sign-in has a newer token by now, and goes on with that.
                    match repo.context.caller().random_serial {
                        Some(_) => {
                            Error::unavailable("the token has expired; continue with a new one")
                        }
                        None => error,
                    }
                })?;
                repo.context.token.check_revocation(&*repo.revocations()?)?;
                if repo.node.shutdown.is_cancelled() {
                    return Err(Error::unavailable("this node is shutting down; ask another"));
                }
                if let Ok(item) = item {
                    return Ok(item.transpose()?.map(|item| (item, (repo, items))));
                }
            }
        })
        .boxed()
    }
}
