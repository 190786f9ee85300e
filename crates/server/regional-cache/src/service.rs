//! The cache's implementation of the service. It answers reads, and forwards writes to the replicas.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use trunkline_admission::Budget;
use trunkline_auth::VerifiedToken;
use trunkline_model::{
    Change, ChangeId, Chunk, ContentId, Layer, ObjectId, Overlay, Page, RepoPath, Seq, TreeId,
    TreeNode, TreeSource,
};
use trunkline_protocol::{
    AdminReply, AdminRequest, BackupReport, FeedEvent, FindPeersCall, Freshness, GitHeadOffer,
    GitIndexReply, GitIndexRequest, Grant, LandRequest, LandsByRequest, LogPosition, LogRequest,
    NodeRole, ObjectRequester, PackedObject, PathRevision, PeerReferral, ReleaseQuery,
    ReleaseUpdate, Releases, Result, Revocations, SignInReply, SignInRequest, Status, Stream,
    Summary,
};
use trunkline_repo::{
    AdminService, HeldView, PieceCache, Popularity, ReadService, RequestContext, WriteService,
};

use crate::RegionalCache;
use crate::limits::UPSTREAM_TIMEOUT;
use crate::objects::Purpose;
use crate::replicas::Replicas;

impl TreeSource for RegionalCache {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.trees.node(id)
    }
}

#[async_trait]
impl ReadService for RegionalCache {
    fn status(&self) -> Status {
        let ready = self.trunk.is_ready();
        let mut warming = self.objects.peers.warming();
        warming.extend(self.is_warming.load(Ordering::Relaxed).then(|| self.url.clone()));
        Status {
            warming: Some(warming),
            version: env!("CARGO_PKG_VERSION").into(),
            feature_levels: None,
            git_gateways: Some(self.git_gateways.clone()),
            search_nodes: None,
            unlisted_replicas: None,
            derived_through: None,
            name: self.name.clone(),
            role: NodeRole::Cache,
            trunk: self.trunk_id,
            ready,
            head: self.trunk.newest(),
            region: self.region.clone(),
            replicas: self.replicas.urls(),
            waiting_for: (!ready).then(|| match &*self.last_start_error.lock() {
                Some(last_start_error) => format!("the replicas ({last_start_error})"),
                None => "the replicas".into(),
            }),
        }
    }

    async fn catch_up_on_tombstones(&self) -> Result<()> {
        let tombstones = self.replicas.client().tombstones().await?;
        self.trunk.learn_revocations(&Revocations(Default::default(), tombstones));
        Ok(())
    }

    fn revocations_age(&self) -> std::time::Duration {
        self.trunk.revocation_lease.age()
    }

    fn revocations(&self) -> Option<Arc<Revocations>> {
        self.trunk.revocations()
    }

    fn revocations_for(&self, token: &VerifiedToken) -> Result<Arc<Revocations>> {
        match self.known_revocations() {
            Err(error) if token.is_offline => {
                let last_known = self.trunk.last_known_revocations().ok_or(error)?;
                token.check_revocation(&last_known)?;
                self.objects.peers.borrow_token(Some(&token.caller.token));
                Ok(last_known)
            }
            current => current.inspect(|_| self.objects.peers.borrow_token(None)),
        }
    }

    fn manifest_pieces(&self) -> Option<&PieceCache> {
        Some(&self.manifest_pieces)
    }

    async fn head(&self, context: &RequestContext, min: Seq, freshness: Freshness) -> Result<Seq> {
        if min.is_on_branch() {
            return self.replicas.client_for(context.caller())?.head_at_least(min, freshness).await;
        }
        self.trunk.head(min, freshness).await
    }

    async fn view(&self, context: &RequestContext, at: Seq) -> Result<HeldView> {
        self.trunk.view(|| self.replicas.client_for(context.caller()), &context.budget, at).await
    }

    async fn overlay(
        &self,
        context: &RequestContext,
        layer: Layer,
        over: Option<Seq>,
    ) -> Result<Overlay> {
        self.replicas.client_for(context.caller())?.overlay_over(layer, over).await
    }

    fn rules_out_lands(&self, ids: &[ChangeId], after: Seq, through: Seq) -> bool {
        self.trunk.rules_out_lands(ids, after, through)
    }

    async fn trees(
        &self,
        context: &RequestContext,
        ids: Vec<TreeId>,
    ) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        self.trees.fetch(ids, Purpose::Client, &context.budget).await
    }

    fn objects(
        &self,
        context: &RequestContext,
        ids: Vec<ObjectId>,
        requester: ObjectRequester,
    ) -> Stream<Vec<PackedObject>> {
        let is_prewarm = requester == ObjectRequester::Prewarm;
        // Another cache has already charged the fetch to its caller. Making that cache wait here
        // would let one of its callers delay the others. A client cannot claim to be a cache.
        let (requester, budget) = match context.caller().grant.is_regional_cache() {
            true => (requester, Budget::unlimited()),
            // An owner asks its standby like this, also with a borrowed token. Asking the owner in
            // turn would make the two wait for each other.
            false if requester == ObjectRequester::LocalOnly => (requester, context.budget.clone()),
            false => (ObjectRequester::Client, context.budget.clone()),
        };
        let is_search_node = context.caller().grant.name.starts_with(Grant::SEARCH_NODE_PREFIX);
        let purpose = match requester {
            _ if is_prewarm && is_search_node => Purpose::Indexing,
            ObjectRequester::Client
            | ObjectRequester::Verifier
            | ObjectRequester::VerifierOfWeek(_)
            | ObjectRequester::Prewarm => Purpose::Client,
            ObjectRequester::Peer => Purpose::Peer,
            ObjectRequester::LocalOnly => Purpose::LocalOnly,
            ObjectRequester::OwnerOffering => {
                self.prefetcher.on_offered(ids);
                return stream::empty().boxed();
            }
        };
        let mut batches = self.objects.get(ids, purpose, budget);
        if is_prewarm {
            let batches = batches.map_ok(|batch| batch.into_iter().map(Into::into).collect());
            return self.prewarm_lane.schedule(&context.caller().account().into(), batches.boxed());
        }
        // What another cache fetches is awaited by many jobs, and so does not queue.
        if !context.caller().grant.is_regional_cache() {
            batches = self.send_queues.schedule(context.caller().account(), batches);
        }
        batches.map_ok(|batch| batch.into_iter().map(Into::into).collect()).boxed()
    }

    fn find_peers(&self, context: &RequestContext, call: FindPeersCall) -> Vec<PeerReferral> {
        self.peer_directory.find(context.caller().account(), call)
    }

    fn popularity(&self) -> Option<&Popularity> {
        Some(&self.popularity)
    }

    async fn log(&self, context: &RequestContext, request: LogRequest) -> Result<Vec<Summary>> {
        self.trunk.log(context.caller(), request).await
    }

    async fn authors(&self, context: &RequestContext, at: Seq) -> Result<Option<Vec<String>>> {
        self.replicas.client_for(context.caller())?.authors(at).await
    }

    async fn lands_by(
        &self,
        context: &RequestContext,
        request: LandsByRequest,
    ) -> Result<Option<Vec<Summary>>> {
        self.replicas.client_for(context.caller())?.lands_by(request).await
    }

    async fn path_revisions(
        &self,
        context: &RequestContext,
        request: LogRequest,
    ) -> Result<Vec<PathRevision>> {
        self.replicas.client_for(context.caller())?.revisions(request).await
    }

    async fn changes(
        &self,
        context: &RequestContext,
        seq: Seq,
        after: RepoPath,
    ) -> Result<Page<Change, RepoPath>> {
        self.trunk.changes(context.caller(), seq, after).await
    }

    async fn find_change(
        &self,
        context: &RequestContext,
        id: ChangeId,
        freshness: Freshness,
    ) -> Result<Option<Seq>> {
        within(UPSTREAM_TIMEOUT, self.trunk.find_change(context.caller(), id, freshness)).await
    }

    async fn releases(&self, context: &RequestContext, query: ReleaseQuery) -> Result<Releases> {
        within(UPSTREAM_TIMEOUT, self.replicas.client_for(context.caller())?.releases(query)).await
    }

    fn feed(&self, context: &RequestContext, from: Seq) -> Stream<FeedEvent> {
        self.trunk.feed(context.token.clone(), from)
    }
}

#[async_trait]
impl WriteService for RegionalCache {
    async fn missing_blobs(
        &self,
        context: &RequestContext,
        blobs: Vec<Chunk>,
    ) -> Result<Vec<ObjectId>> {
        self.replicas.client_for(context.caller())?.missing_blobs(blobs).await
    }

    async fn upload(&self, context: &RequestContext, objects: Vec<PackedObject>) -> Result<()> {
        charge_for_copy(context, &objects).await?;
        self.replicas.client_for(context.caller())?.upload(objects).await
    }

    async fn missing_draft_blobs(
        &self,
        context: &RequestContext,
        blobs: Vec<Chunk>,
    ) -> Result<Vec<ObjectId>> {
        self.replicas.client_for(context.caller())?.missing_draft_blobs(blobs).await
    }

    async fn upload_for_draft(
        &self,
        context: &RequestContext,
        objects: Vec<PackedObject>,
    ) -> Result<()> {
        charge_for_copy(context, &objects).await?;
        self.replicas.client_for(context.caller())?.upload_for_draft(objects).await
    }

    async fn land(&self, context: &RequestContext, request: LandRequest) -> Result<Seq> {
        let client = self.replicas.client_for(context.caller())?;
        charge_for_copy(context, &request.objects).await?;
        context.budget.keep(context.budget.reserve(request.refusal_bytes()).await?);
        let known = self.trunk.newest();
        let seq = within(time_allowed(&request), client.land(request)).await?;
        // An old number nearly always means a retried land, but the replicas could also have lost
        // lands and reused the number.
        if seq <= known {
            self.trunk.head(seq, Freshness::Confirmed).await?;
        }
        self.trunk.record_seq(seq);
        Ok(seq)
    }

    async fn update_releases(
        &self,
        context: &RequestContext,
        update: ReleaseUpdate,
    ) -> Result<Releases> {
        within(
            UPSTREAM_TIMEOUT,
            self.replicas.client_for(context.caller())?.send_release_update(update),
        )
        .await
    }

    async fn git_index(
        &self,
        context: &RequestContext,
        request: GitIndexRequest,
    ) -> Result<GitIndexReply> {
        self.replicas.client_for(context.caller())?.git_index(request).await
    }

    async fn offer_git_head(
        &self,
        context: &RequestContext,
        offer: GitHeadOffer,
    ) -> Result<Option<Seq>> {
        self.replicas.client_for(context.caller())?.offer_git_head(offer).await
    }
}

#[async_trait]
impl AdminService for RegionalCache {
    async fn report_erased(
        &self,
        context: &RequestContext,
        contents: Vec<ContentId>,
    ) -> Result<()> {
        self.replicas.client_for(context.caller())?.report_erased(contents).await
    }

    async fn log_position(
        &self,
        context: &RequestContext,
        report: Option<BackupReport>,
    ) -> Result<LogPosition> {
        self.replicas.client_for(context.caller())?.log_position(report).await
    }

    async fn admin(&self, context: &RequestContext, request: AdminRequest) -> Result<AdminReply> {
        self.replicas.client_for(context.caller())?.admin(request).await
    }

    async fn sign_in(&self, request: SignInRequest) -> Result<SignInReply> {
        self.sign_in_client.sign_in(request).await
    }
}

/// Forwarding a request encodes its contents once more.
pub(crate) async fn charge_for_copy(
    context: &RequestContext,
    objects: &[PackedObject],
) -> Result<()> {
    let bytes = objects.iter().map(|object| object.packed.len()).sum();
    context.budget.keep(context.budget.reserve(bytes).await?);
    Ok(())
}

/// A small land is answered within 5 s, however the replicas fail. A large land gets more time.
fn time_allowed(request: &LandRequest) -> Duration {
    const PER_CHANGE: Duration = Duration::from_millis(1);
    const PER_KIB: Duration = Duration::from_micros(500);
    let changes: usize = request.stack.iter().map(|draft| draft.changes.len()).sum();
    let bytes: usize = request.objects.iter().map(|object| object.packed.len()).sum();
    UPSTREAM_TIMEOUT + PER_CHANGE * changes as u32 + PER_KIB * (bytes >> 10) as u32
}

async fn within<T>(limit: Duration, call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, call).await.unwrap_or_else(|_| Err(Replicas::timeout_error()))
}
