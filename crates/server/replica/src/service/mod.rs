//! A replica's request handlers. Each kind of request has a file, and this file holds shared code.

mod admin;
mod audit;
mod backups;
mod branches;
mod check_batches;
mod contents;
mod disk_info;
mod drafts;
mod erasing;
mod feed;
mod git_files;
mod git_heads;
mod git_index;
mod history;
mod imported_commits;
mod informed_nodes;
mod kept_modes;
mod land;
mod leading;
mod lost_contents;
mod member_urls;
mod objects;
mod own_store;
mod pacing;
mod purges;
mod quota;
mod releases;
mod returned_chunks;
mod sign_in;
mod staged_blobs;
mod staging;
mod stored_revocations;
mod token_list;
mod token_names;
mod tree_peers;
mod upkeep;
mod uploads;
mod validate;
mod views;
mod waivers;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use quick_cache::sync::Cache;
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use trunkline_admission::{Admission, BackgroundPriority, Budget, Workload};
use trunkline_auth::SigningKey;
use trunkline_consensus::{self as consensus, Consensus, Role};
use trunkline_derived::Derived;
use trunkline_model::{
    Change, ChangeId, Chunk, ContentId, Layer, ObjectId, Overlay, Page, RepoPath, Seq, TreeId,
    TreeNode, TreeSource,
};
use trunkline_protocol::{
    AdminReply, AdminRequest, BackupReport, Caller, Error, FeatureLevels, FeedEvent, Freshness,
    GitHeadOffer, GitIndexReply, GitIndexRequest, LandRequest, LandsByRequest, LogPosition,
    LogRequest, NodeRole, ObjectRequester, PackedObject, PathRevision, ReleaseQuery, ReleaseUpdate,
    Releases, Result, Revocations, SignInReply, SignInRequest, Status, Stream, Summary,
};
use trunkline_repo::{AdminService, HeldView, ReadService, RequestContext, WriteService};
use trunkline_state::{
    Outcome, Refusal, Reply, StateInfo, decode_reply, disk_error, find_change, unexpected,
};
use trunkline_store::{BlobStore, ClusterStores};
use trunkline_upkeep::FailingPuts;

use self::leading::whenever_leading;
use crate::duties::LeaderDuties;
use crate::state::{LiveState, State, refusal_error};
use crate::{Limits, feature_level, maintenance};

pub use member_urls::MemberUrls;

/// How long a read waits for this replica to reach a trunk number, or to compute derived data.
const READ_WAIT_MAX: Duration = Duration::from_secs(1);
/// A new cluster raises its feature level about a second after it starts.
const FEATURE_LEVEL_WAIT: Duration = Duration::from_secs(3);
const STORED_BLOBS_CACHE_ENTRIES: usize = 1 << 20;

/// The settings and components from which [`Replica::start`] builds a replica.
pub struct ReplicaComponents {
    /// The replica's name in the cluster.
    pub name: String,
    /// The URLs of the cluster's Git gateways.
    pub git_gateways: Vec<String>,
    /// The token names of the caches and search nodes, for which every purge waits.
    pub caching_nodes: Vec<String>,
    /// Gives the URLs of the replicas.
    pub member_urls: MemberUrls,
    /// The replica's configured limits.
    pub limits: Limits,
    /// Tells write-behind when to yield to lands.
    pub background: BackgroundPriority,
    /// The node's admission control, to which the replica charges waiting and large submits.
    /// Without it, that work is not limited.
    pub admission: Option<Arc<Admission>>,
    /// The size of the log entries into which a large land or upload is split. All replicas must
    /// use the same value.
    pub entry_bytes: usize,
    /// Signs tokens.
    pub key: SigningKey,
    /// Tells who a caller without a token is.
    pub sign_in: trunkline_sign_in::SignIn,
    /// How many trunks the state has belonged to before this one.
    pub earlier_trunk_count: usize,
    /// The Raft log. It must already be running, and applying its commands to `state`.
    pub log: Consensus,
    /// The replicated state, which results from applying the log.
    pub state: State,
    /// Trees and path history.
    pub derived: Derived,
    /// The blob stores, which must follow [what `state` records](State::recorded_stores).
    pub stores: ClusterStores,
}

/// Implements the read, write and admin services on a replica. Cloning is cheap.
#[derive(Clone)]
pub struct Replica(Arc<ReplicaInner>);

/// The fields that all clones of a [`Replica`] share.
pub struct ReplicaInner {
    name: String,
    git_gateways: Vec<String>,
    caching_nodes: Vec<String>,
    /// Why the last erasure of purged contents has failed.
    erasure_problem: parking_lot::Mutex<Option<String>>,
    member_urls: MemberUrls,
    pub(crate) limits: Limits,
    entry_bytes: usize,
    key: SigningKey,
    sign_in: trunkline_sign_in::SignIn,
    pub(crate) background: BackgroundPriority,
    admission: Option<Arc<Admission>>,
    pub(crate) log: Consensus,
    pub(crate) state: State,
    pub(crate) derived: Derived,
    pub(crate) stores: ClusterStores,
    /// The objects in `stores`.
    pub(crate) store: BlobStore,
    pub(crate) failing_puts: FailingPuts,
    /// The uncompressed sizes of blobs that were recently found in the blob store.
    stored_blobs: Cache<waivers::StoreKey, u32>,
    /// The blobs that this replica has recently staged, or has found in staging.
    staged_blobs: Cache<waivers::StoreKey, staged_blobs::StagedBlob>,
    /// How many tombstones every node that is up has had the time to hear of.
    spread_tombstones: std::sync::atomic::AtomicU64,
    recognition: own_store::Recognition,
    used_chunks: returned_chunks::UsedChunks,
    extra_erasures: erasing::ExtraErasures,
    paused_searches: lost_contents::PausedSearches,
    /// Limits how many upload entries this replica can have proposed and not yet applied.
    upload_entries: Semaphore,
    check_queues: check_batches::CheckQueues,
    views: views::ViewCache,
    /// A view far from its checkpoint takes much memory, so only one is built at a time.
    far_view_lock: Mutex<()>,
    queue_index: trunkline_drafts::QueueIndex,
    /// Every lower serial is of a token for an earlier trunk.
    first_serial: u64,
    pub(crate) revocation_lease: trunkline_repo::RevocationLease,
    /// Ticks whenever a quorum has confirmed that this replica is current.
    pub(crate) heartbeat: watch::Sender<()>,
}

impl Deref for Replica {
    type Target = ReplicaInner;

    fn deref(&self) -> &ReplicaInner {
        &self.0
    }
}

impl Replica {
    /// Starts a replica. Its background work runs until the returned tasks are shut down or dropped.
    pub fn start(assembly: ReplicaComponents) -> (Self, JoinSet<()>) {
        let replica = Self::new(assembly);
        let (state, threads) = (&replica.state, replica.state.threads());
        let progress = state.watch();
        replica.store.follow_tombstones(move || progress.borrow().revocations.1.clone());
        let mut tasks = JoinSet::new();
        tasks.spawn(threads.clone().keep_running(state.clone().keep_flushing()));
        tree_peers::start_answering(&replica);
        let held_bytes_max = trunkline_upkeep::held_bytes_max(&replica);
        replica.log.set_duties(LeaderDuties::new(
            state.clone(),
            replica.stores.clone(),
            held_bytes_max,
            replica.failing_puts.clone(),
        ));
        for worker in replica.derived.workers() {
            let peers = tree_peers::OtherReplicas {
                log: replica.log.clone(),
                own_name: replica.name.clone(),
            };
            tasks.spawn(threads.clone().keep_running(worker.run(state.clone(), peers)));
        }
        tasks.spawn(upkeep::keep_storing(replica.clone()));
        tasks.spawn(trunkline_upkeep::keep_following_volumes(replica.store.clone()));
        tasks.spawn(trunkline_upkeep::keep_collecting(Arc::new(replica.clone())));
        tasks.spawn(whenever_leading(replica.clone(), trunkline_drafts::land_waiting_drafts));
        let trunk = replica.trunk_id();
        tasks.spawn(whenever_leading(replica.clone(), move |host| {
            trunkline_hooks::deliver(host, trunk)
        }));
        tasks.spawn(member_urls::keep_current(replica.clone()));
        tasks.spawn(maintenance::run(replica.clone()));
        tasks.spawn(feature_level::keep_raising(replica.log.clone(), state.clone()));
        tasks.spawn(informed_nodes::keep_confirming(replica.clone()));
        tasks.spawn(waivers::keep_counting_spread(replica.clone()));
        tasks.spawn(returned_chunks::keep_watching(replica.clone()));
        tasks.spawn(erasing::keep_erasing(replica.clone()));
        tasks.spawn(stored_revocations::keep_current(replica.clone()));
        tasks.spawn(sign_in::keep_current(replica.clone()));
        (replica, tasks)
    }

    fn new(assembly: ReplicaComponents) -> Self {
        let ReplicaComponents {
            name,
            git_gateways,
            caching_nodes,
            member_urls,
            limits,
            background,
            admission,
            entry_bytes,
            sign_in,
            key,
            earlier_trunk_count,
            log,
            state,
            derived,
            stores,
        } = assembly;
        // A replica serves nothing until it has caught up, which is later than this.
        let revocation_lease = trunkline_repo::RevocationLease::default();
        revocation_lease.renew(tokio::time::Instant::now());
        Replica(Arc::new(ReplicaInner {
            name,
            failing_puts: FailingPuts::default(),
            git_gateways,
            member_urls,
            limits,
            background,
            admission,
            entry_bytes,
            sign_in,
            key,
            log,
            state,
            derived,
            store: stores.blobs().clone(),
            stores,
            stored_blobs: Cache::new(STORED_BLOBS_CACHE_ENTRIES),
            caching_nodes,
            erasure_problem: Default::default(),
            spread_tombstones: Default::default(),
            recognition: Default::default(),
            used_chunks: Default::default(),
            extra_erasures: Default::default(),
            staged_blobs: Cache::new(STORED_BLOBS_CACHE_ENTRIES),
            paused_searches: lost_contents::PausedSearches::default(),
            upload_entries: Semaphore::new(uploads::ENTRIES_AT_ONCE),
            check_queues: check_batches::CheckQueues::default(),
            views: views::cache(),
            far_view_lock: Mutex::default(),
            queue_index: Default::default(),
            first_serial: Revocations::first_serial(earlier_trunk_count),
            revocation_lease,
            heartbeat: watch::Sender::new(()),
        }))
    }

    pub(crate) fn trunk_id(&self) -> trunkline_model::TrunkId {
        self.key.trunk()
    }

    /// Fails until the replica has caught up after starting, because its disk may be out of date.
    fn check_ready(&self) -> Result<()> {
        let status = self.log.status();
        let status = status.borrow();
        if status.role.is_ready() {
            drop(status);
            return self.derived.verify(&self.state).map_err(disk_error);
        }
        let awaited = status.waiting_for.as_deref().unwrap_or("its peers");
        Err(Error::unavailable(format!("{} is waiting for {awaited}; try another node", self.name)))
    }

    /// Runs a request, and discards its answer if the state was opened again meanwhile.
    ///
    /// After a disk's failure, the state goes back to its last flush. A request that had confirmed
    /// a newer state would then report that acknowledged lands, contents and drafts do not exist.
    /// Every request runs inside this function, and checks there that the replica is ready.
    fn on_one_state<T>(
        &self,
        request: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        let open_count = self.state.open_count();
        Box::pin(request).map(move |answer| self.check_not_reopened(open_count).and(answer))
    }

    fn check_not_reopened(&self, open_count: u64) -> Result<()> {
        if self.state.open_count() == open_count {
            return Ok(());
        }
        let name = &self.name;
        Err(Error::unavailable(format!("{name} reopened its data during the request; try again")))
    }

    /// Waits until the head is at least `min`, and returns the head. For a number on a branch, that is the branch's head.
    async fn reach(&self, min: Seq) -> Result<Seq> {
        if min.is_on_branch() {
            return Ok(Box::pin(branches::reach(self, &Budget::unlimited(), min)).await?.head);
        }
        self.check_ready()?;
        let reached = tokio::select! {
            biased;
            info = timeout(READ_WAIT_MAX, self.state.reach(move |info| info.head >= min)) => info.ok(),
            () = self.log.until_cut_off() => None,
        };
        match reached {
            Some(info) => Ok(info.head),
            None => {
                let head = self.state.info().head;
                let message = format!("this node has seen {head} and not {min}; try again");
                Err(Error::unavailable(message).with_seq(head))
            }
        }
    }

    /// Returns once the local state holds every land that was acknowledged before the call.
    pub(crate) async fn confirm(&self) -> Result<()> {
        self.check_ready()?;
        let confirmed = self.log.read_barrier().await;
        confirmed.map_err(|cause| log_error(cause).with_seq(self.state.info().head))
    }

    /// Opens a budget for work that the replica does in a caller's name.
    fn admit(&self, caller: &Caller, workload: Workload) -> Result<Budget> {
        let Some(admission) = &self.admission else { return Ok(Budget::unlimited()) };
        Ok(admission.admit(&caller.account().into(), workload, caller.grant.is_full_admin())?)
    }

    /// Waits briefly for a feature level, and otherwise fails as retryable.
    async fn reach_feature_level(&self, level: u32) -> Result<StateInfo> {
        let enabled = self.state.reach(move |info| info.feature_level >= level);
        let too_old = |_| refusal_error(Refusal::FeatureNotEnabled(level));
        timeout(FEATURE_LEVEL_WAIT, enabled).await.map_err(too_old)
    }

    /// Proposes a command to the log, and returns its outcome once it is committed.
    pub(crate) async fn propose(&self, command: Bytes) -> Result<Outcome> {
        self.propose_slow(command, Duration::ZERO).await?.map_err(refusal_error)
    }

    /// Like [`Self::propose_slow`], for a caller who can send many or long commands. It waits until
    /// the command fits into the caller's share of the log.
    async fn propose_for(&self, budget: &Budget, command: Bytes, work: Duration) -> Result<Reply> {
        let (room, replica) = (budget.log_room(command.len()).await, self.clone());
        // The log cannot take an entry back, so the caller stays charged even if it hangs up.
        let proposal = tokio::spawn(async move {
            let _room = room;
            replica.propose_slow(command, work).await
        });
        proposal.await.map_err(|_| Error::unavailable("this replica is stopping; try another"))?
    }

    fn knows_leader(&self) -> bool {
        self.log.status().borrow().leader.is_some()
    }

    /// Proposes a command that may take as long as `work` to apply. A refusal is in the reply.
    async fn propose_slow(&self, command: Bytes, work: Duration) -> Result<Reply> {
        if self.state.info().feature_level < feature_level::BASE_LEVEL {
            Box::pin(self.reach_feature_level(feature_level::BASE_LEVEL)).await?;
        }
        // Boxed, because the nested futures of a land would otherwise exceed the compiler's limit.
        let reply = Box::pin(self.log.propose_slow(command, work)).await.map_err(log_error)?;
        decode_reply(&reply).map_err(disk_error)
    }

    /// Runs blocking disk or CPU work on a worker thread, and charges that thread to `budget`.
    async fn compute<T: Send + 'static>(
        &self,
        budget: &Budget,
        work: impl FnOnce(&Replica, &LiveState) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let thread = budget.thread().await;
        let (replica, budget) = (self.clone(), budget.clone());
        let outcome = self.state.threads().run(async move {
            // The caller stays charged until the work ends, even if it hangs up meanwhile.
            let _charged = (thread, budget);
            Ok(work(&replica, &*replica.state.live()?))
        });
        outcome.await.map_err(disk_error)?
    }
}

fn log_error(cause: consensus::Error) -> Error {
    match cause {
        consensus::Error::Overloaded => Error::overloaded(cause.to_string()),
        consensus::Error::Unavailable(_) => Error::unavailable(cause.to_string()),
        consensus::Error::Refused(reason) => Error::invalid(reason),
    }
}

impl TreeSource for Replica {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.derived.cached_node(id)
    }
}

#[async_trait]
impl ReadService for Replica {
    fn status(&self) -> Status {
        let consensus::Status { role, waiting_for, .. } = self.log.status().borrow().clone();
        let is_blocked = self.log.cannot_call_leader();
        let connection = || "a connection to the leader; check the firewalls between them".into();
        let members = self.log.members();
        let unlisted = members.iter().filter(|it| self.member_urls.of(&it.member).is_none());
        Status {
            name: self.name.clone(),
            role: match role {
                Role::Leader => NodeRole::Leader,
                Role::Follower => NodeRole::Follower,
                _ => NodeRole::Recovering,
            },
            trunk: self.key.trunk(),
            head: self.state.info().head,
            ready: role.is_ready() && !is_blocked,
            region: Vec::new(),
            replicas: members.iter().filter_map(|it| self.member_urls.of(&it.member)).collect(),
            waiting_for: is_blocked.then(connection).or(waiting_for),
            version: self.log.software().version.clone(),
            git_gateways: Some(self.git_gateways.clone()),
            warming: None,
            search_nodes: None,
            unlisted_replicas: Some(unlisted.map(|it| it.member.name.clone()).collect()),
            derived_through: self.derived.current().progress_towards(&self.state.info()),
            feature_levels: Some(FeatureLevels {
                cluster: self.state.info().feature_level,
                supported: self.log.software().feature_level,
            }),
        }
    }

    async fn catch_up_on_tombstones(&self) -> Result<()> {
        self.confirm().await
    }

    fn revocations_age(&self) -> std::time::Duration {
        self.revocation_lease.age()
    }

    fn revocations(&self) -> Option<Arc<Revocations>> {
        let is_ready = self.log.status().borrow().role.is_ready();
        let from_log = self.state.progress().revocations;
        self.revocation_lease.current(from_log).filter(|_| is_ready)
    }

    /// After a failure the walk asks for the node through [`Self::trees`], which reports the cause.
    fn read_tree_node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.derived.node(&self.derived.current(), id).ok()?
    }

    async fn head(&self, _: &RequestContext, min: Seq, freshness: Freshness) -> Result<Seq> {
        self.on_one_state(async {
            if freshness == Freshness::Confirmed {
                self.confirm().await?;
            }
            self.reach(min).await
        })
        .await
    }

    async fn view(&self, context: &RequestContext, at: Seq) -> Result<HeldView> {
        self.on_one_state(views::view(self, &context.budget, at)).await
    }

    async fn overlay(
        &self,
        context: &RequestContext,
        layer: Layer,
        over: Option<Seq>,
    ) -> Result<Overlay> {
        self.on_one_state(views::overlay(self, &context.budget, layer, over)).await
    }

    async fn trees(
        &self,
        context: &RequestContext,
        ids: Vec<TreeId>,
    ) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        self.on_one_state(views::trees(self, &context.budget, ids)).await
    }

    fn objects(
        &self,
        context: &RequestContext,
        ids: Vec<ObjectId>,
        requester: ObjectRequester,
    ) -> Stream<Vec<PackedObject>> {
        objects::objects(self.clone(), context.clone(), ids, requester)
    }

    async fn log(&self, context: &RequestContext, request: LogRequest) -> Result<Vec<Summary>> {
        self.on_one_state(history::log(self, &context.budget, request)).await
    }

    async fn authors(&self, context: &RequestContext, at: Seq) -> Result<Option<Vec<String>>> {
        self.on_one_state(history::authors(self, &context.budget, at)).await
    }

    async fn lands_by(
        &self,
        context: &RequestContext,
        request: LandsByRequest,
    ) -> Result<Option<Vec<Summary>>> {
        self.on_one_state(history::lands_by(self, &context.budget, request)).await
    }

    async fn path_revisions(
        &self,
        context: &RequestContext,
        request: LogRequest,
    ) -> Result<Vec<PathRevision>> {
        self.on_one_state(history::revisions(self, &context.budget, request)).await
    }

    async fn changes(
        &self,
        context: &RequestContext,
        seq: Seq,
        after: RepoPath,
    ) -> Result<Page<Change, RepoPath>> {
        self.on_one_state(history::changes(self, &context.budget, seq, after)).await
    }

    async fn find_change(
        &self,
        context: &RequestContext,
        id: ChangeId,
        freshness: Freshness,
    ) -> Result<Option<Seq>> {
        let find = |id| {
            self.compute(&context.budget, move |_, live| {
                find_change(live, None, &id).map_err(disk_error)
            })
        };
        self.on_one_state(async {
            self.check_ready()?;
            // A landed change keeps its trunk number for ever, so only "not found" needs a quorum.
            match find(id.clone()).await? {
                None if freshness == Freshness::Confirmed => self.confirm().await?,
                known => return Ok(known),
            }
            find(id).await
        })
        .await
    }

    async fn releases(&self, context: &RequestContext, query: ReleaseQuery) -> Result<Releases> {
        self.on_one_state(releases::query(self, &context.budget, query)).await
    }

    fn feed(&self, context: &RequestContext, from: Seq) -> Stream<FeedEvent> {
        feed::feed(self.clone(), context, from)
    }
}

#[async_trait]
impl WriteService for Replica {
    async fn missing_blobs(
        &self,
        context: &RequestContext,
        blobs: Vec<Chunk>,
    ) -> Result<Vec<ObjectId>> {
        self.on_one_state(uploads::missing_blobs(self, context, blobs)).await
    }

    async fn upload(&self, context: &RequestContext, objects: Vec<PackedObject>) -> Result<()> {
        self.on_one_state(uploads::upload(self, context, objects)).await
    }

    async fn missing_draft_blobs(
        &self,
        context: &RequestContext,
        blobs: Vec<Chunk>,
    ) -> Result<Vec<ObjectId>> {
        self.on_one_state(staging::missing_blobs(self, context, blobs)).await
    }

    async fn upload_for_draft(
        &self,
        context: &RequestContext,
        objects: Vec<PackedObject>,
    ) -> Result<()> {
        self.on_one_state(staging::upload(self, context, objects)).await
    }

    async fn land(&self, context: &RequestContext, request: LandRequest) -> Result<Seq> {
        self.on_one_state(land::land(self, context, request, Vec::new())).await
    }

    async fn update_releases(
        &self,
        context: &RequestContext,
        update: ReleaseUpdate,
    ) -> Result<Releases> {
        self.on_one_state(releases::update(self, context, update)).await
    }

    async fn git_index(
        &self,
        context: &RequestContext,
        request: GitIndexRequest,
    ) -> Result<GitIndexReply> {
        self.on_one_state(git_index::answer(self, context, request)).await
    }

    async fn offer_git_head(
        &self,
        context: &RequestContext,
        offer: GitHeadOffer,
    ) -> Result<Option<Seq>> {
        self.on_one_state(git_heads::offer(self, context, offer)).await
    }
}

#[async_trait]
impl AdminService for Replica {
    async fn admin(&self, context: &RequestContext, request: AdminRequest) -> Result<AdminReply> {
        self.on_one_state(admin::admin(self, context, request)).await
    }

    async fn report_erased(
        &self,
        context: &RequestContext,
        contents: Vec<ContentId>,
    ) -> Result<()> {
        self.on_one_state(purges::report_erased(self, context.caller(), contents)).await
    }

    async fn log_position(
        &self,
        _: &RequestContext,
        report: Option<BackupReport>,
    ) -> Result<LogPosition> {
        self.on_one_state(backups::log_position(self, report)).await
    }

    async fn sign_in(&self, request: SignInRequest) -> Result<SignInReply> {
        self.on_one_state(trunkline_sign_in::service::step(&self.sign_in_host(), request)).await
    }

    async fn confirm_revocations(
        &self,
        context: &RequestContext,
        known: &Revocations,
    ) -> Result<bool> {
        informed_nodes::confirm(self, context.caller(), known).await
    }
}
