//! What a replica or a regional cache implements: reading, writing and administration.
//!
//! A call is dropped when its caller goes away, so every call must be safe to cancel.

use std::ops::Deref;
use std::sync::Arc;

use async_trait::async_trait;
use trunkline_admission::Permit;
use trunkline_model::{
    Change, ChangeId, Chunk, ContentId, DraftChange, DraftVersion, EventNumber, Layer, ObjectId,
    Overlay, Page, RepoPath, Seq, TreeId, TreeNode, TreeSource, VersionNumber, View,
};
use trunkline_protocol::wire::PolicyText;
use trunkline_protocol::{
    AdminReply, AdminRequest, BackupReport, Draft, DraftEvents, DraftPage, DraftQuery, DraftUpdate,
    Error, FeedEvent, FindPeersCall, Freshness, GitHeadOffer, GitIndexReply, GitIndexRequest,
    LandRequest, LandsByRequest, LogPosition, LogRequest, ObjectRequester, PackedObject,
    PathRevision, PeerReferral, QueuePage, QueueQuery, ReleaseQuery, ReleaseUpdate, Releases,
    Result, Revocations, SaveRequest, SignInReply, SignInRequest, Status, Stream, SubmitRequest,
    Submitted, Summary,
};

use crate::{PieceCache, Popularity, RequestContext};

/// A view that a request is using.
///
/// Views that a node has cached are bounded by that cache, but a request keeps its view alive after
/// the cache has evicted it. So the request that builds or fetches a view pays for it while it holds
/// it. Requests that find the view in the cache pay nothing.
#[derive(Default)]
pub struct HeldView {
    /// The view.
    pub view: Arc<View>,
    /// The charge, if this request brought the view into memory.
    pub memory: Option<Permit>,
}

impl Deref for HeldView {
    type Target = View;

    fn deref(&self) -> &View {
        &self.view
    }
}

/// A whole node.
pub trait Service: ReadService + WriteService + DraftService + AdminService {}

impl<T: ReadService + WriteService + DraftService + AdminService> Service for T {}

/// What a node stores. Front ends do not call this; they read through a [`Repo`](crate::Repo).
///
/// A call that names a number which the node has not reached waits briefly, and then fails as
/// unavailable. It never answers with something older.
#[async_trait]
pub trait ReadService: TreeSource + Send + Sync + 'static {
    /// The node's role and head. This never waits, and also answers while the node is recovering.
    fn status(&self) -> Status;

    /// The revoked tokens. This is `None` until the node has heard of them, while its own token is
    /// refused, and once its [lease](crate::RevocationLease) has ended. Nobody is let in then.
    fn revocations(&self) -> Option<Arc<Revocations>>;

    /// How long ago the revocations were known to be complete. A node without a lease cannot tell.
    fn revocations_age(&self) -> std::time::Duration {
        Revocations::LEASE
    }

    /// Learns of the tombstones and waivers that the replicas have by now.
    async fn catch_up_on_tombstones(&self) -> Result<()> {
        Ok(())
    }

    /// Like [`Self::revocations`], with the error for a caller who cannot be let in.
    fn known_revocations(&self) -> Result<Arc<Revocations>> {
        self.revocations().ok_or_else(|| {
            Error::unavailable(
                "this node is still starting, is cut off from the cluster, or its own token is \
                 refused; try again, or ask another",
            )
        })
    }

    /// The revocations and tombstones by which this token is served. For an offline token they may be old.
    fn revocations_for(&self, _: &trunkline_auth::VerifiedToken) -> Result<Arc<Revocations>> {
        self.known_revocations()
    }

    /// A tree node from this node's own disk, if it keeps all trees there. This blocks.
    fn read_tree_node(&self, _: TreeId) -> Option<Arc<TreeNode>> {
        None
    }

    /// Where this node keeps the encoded folders of manifests, if it serves checkouts.
    fn manifest_pieces(&self) -> Option<&PieceCache> {
        None
    }

    /// A head that is at least `min`: the trunk's, or that of the branch that `min` is on.
    async fn head(&self, context: &RequestContext, min: Seq, freshness: Freshness) -> Result<Seq>;

    /// The tree at a number of the trunk or of a branch.
    async fn view(&self, context: &RequestContext, at: Seq) -> Result<HeldView>;

    /// What a layer does to the tree at `over`, or else to its own base. Fails if its contents have expired.
    async fn overlay(
        &self,
        context: &RequestContext,
        layer: Layer,
        over: Option<Seq>,
    ) -> Result<Overlay>;

    /// Whether this node's memory shows that none of these ids has landed on the trunk after `after` and up to `through`.
    fn rules_out_lands(&self, _ids: &[ChangeId], _after: Seq, _through: Seq) -> bool {
        false
    }

    /// Loads tree nodes that [`TreeSource::node`] did not have in memory.
    async fn trees(
        &self,
        context: &RequestContext,
        ids: Vec<TreeId>,
    ) -> Result<Vec<(TreeId, Arc<TreeNode>)>>;

    /// Each of these distinct objects once, verified, in batches and in any order.
    fn objects(
        &self,
        context: &RequestContext,
        ids: Vec<ObjectId>,
        requester: ObjectRequester,
    ) -> Stream<Vec<PackedObject>>;

    /// Records a node cache's offer, and names its peers. Only a regional cache knows any.
    fn find_peers(&self, _: &RequestContext, _: FindPeersCall) -> Vec<PeerReferral> {
        Vec::new()
    }

    /// What this node's clients read most. Only a regional cache counts that.
    fn popularity(&self) -> Option<&Popularity> {
        None
    }

    /// Landed changesets without their files, newest first.
    async fn log(&self, context: &RequestContext, request: LogRequest) -> Result<Vec<Summary>>;

    /// A list that has the author of every land up to a number, and may have later authors. The answer
    /// is `None` if no index is ready or the list is too long. The caller then filters the log.
    async fn authors(&self, _: &RequestContext, _at: Seq) -> Result<Option<Vec<String>>> {
        Ok(None)
    }

    /// Like [`Self::log`] for a few authors. The answer is `None` if no index is ready.
    async fn lands_by(
        &self,
        _: &RequestContext,
        _: LandsByRequest,
    ) -> Result<Option<Vec<Summary>>> {
        Ok(None)
    }

    /// The lands that [`Self::log`] gives, each with what it made of the path.
    async fn path_revisions(
        &self,
        context: &RequestContext,
        request: LogRequest,
    ) -> Result<Vec<PathRevision>>;

    /// The changes of one land whose paths sort after `after`. Pass the root for the first page.
    async fn changes(
        &self,
        context: &RequestContext,
        seq: Seq,
        after: RepoPath,
    ) -> Result<Page<Change, RepoPath>>;

    /// The number that a change id landed as. With [`Freshness::Confirmed`], `None` means that the
    /// change had not landed when the call was made.
    async fn find_change(
        &self,
        context: &RequestContext,
        id: ChangeId,
        freshness: Freshness,
    ) -> Result<Option<Seq>>;

    /// Looks up release branches and tags.
    async fn releases(&self, context: &RequestContext, query: ReleaseQuery) -> Result<Releases>;

    /// Every land from `from` on, without end.
    fn feed(&self, context: &RequestContext, from: Seq) -> Stream<FeedEvent>;
}

/// How changes reach the trunk. A regional cache forwards these calls to a replica.
#[async_trait]
pub trait WriteService: Send + Sync + 'static {
    /// Tells which of these blobs must be sent. A land may name the others as they are.
    async fn missing_blobs(
        &self,
        context: &RequestContext,
        blobs: Vec<Chunk>,
    ) -> Result<Vec<ObjectId>>;

    /// Verifies objects and makes them durable, for a later land to name.
    async fn upload(&self, context: &RequestContext, objects: Vec<PackedObject>) -> Result<()>;

    /// Like [`Self::missing_blobs`], for a draft that is about to be saved.
    async fn missing_draft_blobs(
        &self,
        context: &RequestContext,
        blobs: Vec<Chunk>,
    ) -> Result<Vec<ObjectId>>;

    /// Verifies objects and stages them in the blob store, for a draft to name.
    async fn upload_for_draft(
        &self,
        context: &RequestContext,
        objects: Vec<PackedObject>,
    ) -> Result<()>;

    /// Lands a stack, and gives the number of its last changeset.
    async fn land(&self, context: &RequestContext, request: LandRequest) -> Result<Seq>;

    /// Changes a release branch or a tag, and gives it as it is after that.
    async fn update_releases(
        &self,
        context: &RequestContext,
        update: ReleaseUpdate,
    ) -> Result<Releases>;

    /// Reads or changes the Git index.
    async fn git_index(
        &self,
        context: &RequestContext,
        request: GitIndexRequest,
    ) -> Result<GitIndexReply>;

    /// Records the head that a Git gateway is about to offer, and gives the newest such head.
    async fn offer_git_head(
        &self,
        context: &RequestContext,
        offer: GitHeadOffer,
    ) -> Result<Option<Seq>>;
}

/// Drafts and their review. A regional cache forwards these calls to a replica.
#[async_trait]
pub trait DraftService: Send + Sync + 'static {
    /// Saves a stack of drafts, and gives the newest version of each.
    async fn save_drafts(
        &self,
        context: &RequestContext,
        request: SaveRequest,
    ) -> Result<Vec<VersionNumber>>;

    /// Reviews, checks, rebases or abandons a draft, and gives the draft after that.
    async fn update_draft(&self, context: &RequestContext, update: DraftUpdate) -> Result<Draft>;

    /// Lands a draft and the drafts beneath it, now or once they need nothing more.
    async fn submit_draft(
        &self,
        context: &RequestContext,
        request: SubmitRequest,
    ) -> Result<Submitted>;

    /// A draft with its whole review. It covers every record acknowledged before the call.
    async fn draft(&self, context: &RequestContext, id: ChangeId) -> Result<Draft>;

    /// One page of the drafts that match a query.
    async fn list_drafts(&self, context: &RequestContext, query: DraftQuery) -> Result<DraftPage>;

    /// A page of the merge queue.
    async fn queue(&self, context: &RequestContext, query: QueueQuery) -> Result<QueuePage>;

    /// One version of any draft, without its files.
    async fn draft_version(
        &self,
        context: &RequestContext,
        number: VersionNumber,
    ) -> Result<DraftVersion>;

    /// The changes of one version whose paths sort after `after`. Pass the root for the first page.
    async fn draft_changes(
        &self,
        context: &RequestContext,
        number: VersionNumber,
        after: RepoPath,
    ) -> Result<Page<DraftChange, RepoPath>>;

    /// The next events from `from` on, after a short wait. Without `from`, the next event's number.
    async fn draft_events(
        &self,
        context: &RequestContext,
        from: Option<EventNumber>,
    ) -> Result<DraftEvents>;

    /// Those policies of these folders that may refuse contents. This never needs the blob store.
    async fn content_rules(
        &self,
        context: &RequestContext,
        folders: Vec<RepoPath>,
    ) -> Result<Vec<PolicyText>>;
}

/// Tokens and cluster membership. A regional cache forwards these calls to a replica.
#[async_trait]
pub trait AdminService: Send + Sync + 'static {
    /// Carries out an administrator's request.
    async fn admin(&self, context: &RequestContext, request: AdminRequest) -> Result<AdminReply>;

    /// Records that the calling node holds no copy of these purged contents.
    async fn report_erased(&self, _: &RequestContext, _: Vec<ContentId>) -> Result<()> {
        Err(Error::unsupported("only a replica or a regional cache takes this report"))
    }

    /// Tells a run of `backup` where the log stands, after recording its report.
    async fn log_position(
        &self,
        _: &RequestContext,
        _: Option<BackupReport>,
    ) -> Result<LogPosition> {
        Err(Error::unsupported("only a replica or a regional cache serves a backup"))
    }

    /// Takes a step of signing in, for a caller who has no token.
    async fn sign_in(&self, _: SignInRequest) -> Result<SignInReply> {
        Err(Error::invalid("this node signs nobody in; ask a regional cache or a replica"))
    }

    /// Records that the calling regional cache knows these revocations, unless they are out of date.
    /// Only a replica does that.
    async fn confirm_revocations(&self, _: &RequestContext, _: &Revocations) -> Result<bool> {
        Ok(false)
    }
}
