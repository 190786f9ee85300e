//! The trunk as this cache knows it: the head, recent lands, views and revocations.
//!
//! The head never decreases. Within one run, it rises with every number that the cache learns of. A
//! new run reports no head until a quorum has confirmed one. A confirmed head is at least as high as
//! any head that an earlier run reported, even if the disk was wiped or rolled back in between.
//!
//! The replicas forget a land only if their disks and the blob store all go back. The cache then sees a
//! confirmed head below its own, or a different land under its newest number, and restarts. It also
//! restarts if the replicas have founded a new trunk, and then serves nothing until it has new keys.

mod feed;
mod recent_lands;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{RwLock, RwLockReadGuard};
use quick_cache::Weighter;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use trunkline_admission::{Budget, FairPool};
use trunkline_client::Client;
use trunkline_follower::Follower;
use trunkline_model::{Change, ChangeId, ChangesetId, Checkpoint, Page, RepoPath, Seq, View};
use trunkline_protocol::{
    Caller, Error, FeedEvent, Freshness, LogRequest, Result, Revocations, Summary,
};
use trunkline_repo::{FETCHES_PER_VIEW, HeldView, RevocationLease, SharedBuilds};

use crate::limits::{FEED_WAIT, HEAD_WAIT, HISTORY_FEEDS_MAX, LOG_PAGE_MAX, UPSTREAM_TIMEOUT};
use crate::replicas::Replicas;
pub(crate) use recent_lands::TreeLocation;
use recent_lands::{RecentLands, ViewInputs};

pub(crate) struct TrunkState {
    replicas: Arc<Replicas>,
    recent: RwLock<RecentLands>,
    recent_bytes: usize,
    views: SharedBuilds<Seq, Arc<View>, ViewWeight>,
    /// Most reads are near the head, so the next view is usually a few lands after this one.
    last_built: RwLock<Arc<View>>,
    /// The highest number known to exist. The feed may not have delivered it yet.
    head: watch::Sender<Seq>,
    is_head_confirmed: AtomicBool,
    /// Signals every event that followers must be told of. Its value counts the heartbeats.
    signal: watch::Sender<u64>,
    pub(crate) follower: Follower,
    pub(crate) revocation_lease: RevocationLease,
    /// Set once `token revoke` would wait for this cache. It lets nobody in before that.
    is_known_to_log: AtomicBool,
    /// The replicas' feeds that are open for followers who are behind the recent lands.
    history_feeds: Arc<FairPool>,
    /// Cancelling it restarts the cache.
    run: CancellationToken,
}

#[derive(Clone)]
struct ViewWeight;

impl Weighter<Seq, Arc<View>> for ViewWeight {
    fn weight(&self, _: &Seq, view: &Arc<View>) -> u64 {
        view.memory_bytes() as u64
    }
}

impl TrunkState {
    /// Half of `memory_bytes` is for recent lands, and half for views.
    pub(crate) fn new(replicas: Arc<Replicas>, memory_bytes: u64, run: CancellationToken) -> Self {
        let half = memory_bytes / 2;
        TrunkState {
            replicas,
            recent: RwLock::new(RecentLands::new(
                Checkpoint::default(),
                ChangesetId::ROOT,
                half as usize,
            )),
            recent_bytes: half as usize,
            views: SharedBuilds::new(crate::memory::bounded(half, 100 << 10, ViewWeight)),
            last_built: RwLock::default(),
            head: watch::Sender::default(),
            is_head_confirmed: AtomicBool::new(false),
            signal: watch::Sender::default(),
            follower: Follower::default(),
            revocation_lease: RevocationLease::default(),
            is_known_to_log: AtomicBool::new(false),
            history_feeds: FairPool::new(HISTORY_FEEDS_MAX),
            run,
        }
    }

    /// Starts the recent lands at a checkpoint. The feed must continue with the next number.
    pub(crate) fn start_at(&self, checkpoint: Checkpoint, id: ChangesetId) {
        *self.recent.write() = RecentLands::new(checkpoint, id, self.recent_bytes);
        self.record_seq(checkpoint.seq);
    }

    /// Restarts the cache, because it may hold lands that the replicas have lost.
    pub(crate) fn restart_after_data_loss(&self) -> Error {
        if !self.run.is_cancelled() {
            tracing::error!("the replicas have lost data; starting afresh");
        }
        self.run.cancel();
        Error::unavailable("this cache is starting afresh after a loss of data; try again")
    }

    /// Applies the next event of the replicas' feed.
    pub(crate) fn apply_event(&self, event: FeedEvent) {
        let is_heartbeat = matches!(event, FeedEvent::Heartbeat(_));
        match event {
            FeedEvent::Landed(land) => {
                let seq = land.summary.seq;
                self.recent.write().push(land);
                self.record_seq(seq);
            }
            FeedEvent::Checkpoint(checkpoint) => {
                self.record_checkpoint(checkpoint, TreeLocation::Upstream)
            }
            // The follower has recorded them, and the signal below passes them on.
            FeedEvent::Revocations(_) => {}
            FeedEvent::Heartbeat(head) => {
                self.revocation_lease.renew_by_heartbeat();
                self.record_seq(head);
            }
            FeedEvent::ChangesPage(page) => return self.recent.write().push_page(page),
            FeedEvent::Uploaded(_) => return,
        }
        self.signal.send_modify(|heartbeats| *heartbeats += u64::from(is_heartbeat));
    }

    /// Records that the log knows of this cache, and tells this cache's followers.
    pub(crate) fn admit_callers(&self) {
        if !self.is_known_to_log.swap(true, Ordering::AcqRel) {
            self.signal.send_modify(|_| ());
        }
    }

    pub(crate) fn record_checkpoint(&self, checkpoint: Checkpoint, nodes: TreeLocation) {
        self.recent.write().record_checkpoint(checkpoint, nodes);
    }

    /// Records that a number exists. The cache calls this before it reports a number to anyone.
    pub(crate) fn record_seq(&self, seq: Seq) {
        if seq.is_on_branch() {
            return;
        }
        self.head.send_if_modified(|head| {
            let is_newer = seq > *head;
            *head = seq.max(*head);
            is_newer
        });
    }

    pub(crate) fn revocations(&self) -> Option<Arc<Revocations>> {
        self.last_known_revocations().filter(|_| !self.revocation_lease.has_ended())
    }

    /// Like [`Self::revocations`], however old they are.
    pub(crate) fn last_known_revocations(&self) -> Option<Arc<Revocations>> {
        let all = self.revocation_lease.complete(self.revocations_from_log()?);
        self.is_known_to_log.load(Ordering::Acquire).then_some(all)
    }

    /// Adds revocations that the feed has not brought, and tells this cache's followers.
    pub(crate) fn learn_revocations(&self, revocations: &Revocations) {
        if self.revocation_lease.learn(revocations) {
            self.signal.send_modify(|_| ());
        }
    }

    pub(crate) fn revocations_from_log(&self) -> Option<Arc<Revocations>> {
        self.follower.revocations()
    }

    /// The highest number that this run has learned of.
    pub(crate) fn newest(&self) -> Seq {
        *self.head.borrow()
    }

    /// Whether the cache can check tokens and report a head.
    pub(crate) fn is_ready(&self) -> bool {
        self.is_head_confirmed.load(Ordering::Acquire) && self.revocations().is_some()
    }

    pub(crate) async fn head(&self, min: Seq, freshness: Freshness) -> Result<Seq> {
        if freshness == Freshness::Confirmed || !self.is_head_confirmed.load(Ordering::Acquire) {
            let known = self.newest();
            let confirmed = self.replicas.confirmed_head().await;
            let confirmed = confirmed.map_err(|error| error.with_seq(self.newest()))?;
            if confirmed < known {
                return Err(self.restart_after_data_loss());
            }
            self.record_seq(confirmed);
            self.is_head_confirmed.store(true, Ordering::Release);
        }
        self.wait_for_seq(min).await?;
        Ok(self.newest())
    }

    /// Waits briefly until the number is known to exist.
    async fn wait_for_seq(&self, seq: Seq) -> Result<()> {
        let mut head = self.head.subscribe();
        match timeout(HEAD_WAIT, head.wait_for(|head| *head >= seq)).await {
            Ok(_) => Ok(()),
            Err(_) => {
                let head = self.newest();
                let message = format!("this cache has seen trunk {head}, not {seq}; try again");
                Err(Error::unavailable(message).with_seq(head))
            }
        }
    }

    /// The recent lands, after a short wait for the feed to reach the number. They may still end
    /// before the number.
    async fn recent_lands_at(&self, seq: Seq) -> Result<RwLockReadGuard<'_, RecentLands>> {
        if self.recent.read().newest() < seq {
            self.wait_for_seq(seq).await?;
            let mut signal = self.signal.subscribe();
            let reached = async {
                while self.recent.read().newest() < seq && signal.changed().await.is_ok() {}
            };
            let mut reached = pin!(reached);
            // A long file list takes several round trips, and is still quicker than a replica's view.
            let mut page_count = 0;
            while timeout(FEED_WAIT, &mut reached).await.is_err() {
                let earlier =
                    std::mem::replace(&mut page_count, self.recent.read().next_page_count());
                if page_count <= earlier {
                    break;
                }
            }
        }
        Ok(self.recent.read())
    }

    /// Builds or fetches a view once for all concurrent callers. `upstream` returns the client whose
    /// token a fetch would use.
    pub(crate) async fn view(
        &self,
        upstream: impl FnOnce() -> Result<Client>,
        budget: &Budget,
        at: Seq,
    ) -> Result<HeldView> {
        if at == Seq::ZERO {
            return Ok(HeldView::default());
        }
        if let Some(view) = self.views.get(&at) {
            return Ok(HeldView { view, memory: None });
        }
        let view_inputs = match at.is_on_branch() {
            true => None,
            false => self.recent_lands_at(at).await?.view_inputs(at),
        };
        let (needs_fetch, mut is_new) = (view_inputs.is_none(), false);
        let make = async {
            is_new = true;
            if let Some(view_inputs) = view_inputs {
                return Ok(self.build(view_inputs));
            }
            upstream()?.view(at).await.map(Arc::new)
        };
        // When a fetch fails, the next caller tries again. The timeout keeps the last caller from
        // waiting for all of those attempts.
        let view = timeout(UPSTREAM_TIMEOUT, async {
            // The wait for the caller's own share comes first, so that no other caller waits with it.
            let _fetch = budget.fetches(if needs_fetch { FETCHES_PER_VIEW } else { 0 }).await;
            self.views.get_or_build(&at, budget, make).await
        });
        let view = view.await.unwrap_or_else(|_| Err(Replicas::timeout_error()))?;
        let memory = is_new.then(|| budget.try_reserve(view.memory_bytes())).transpose()?;
        Ok(HeldView { view, memory })
    }

    /// The view on a tree that this cache holds, if the recent lands list all changes since that tree.
    pub(crate) async fn local_view(&self, at: Seq) -> Option<Arc<View>> {
        let view_inputs =
            self.recent_lands_at(at).await.ok()?.view_inputs_on(at, TreeLocation::Local)?;
        Some(self.build(view_inputs))
    }

    fn build(&self, view_inputs: ViewInputs) -> Arc<View> {
        let earlier = self.last_built.read().clone();
        let view = Arc::new(view_inputs.build(&earlier));
        *self.last_built.write() = view.clone();
        view
    }

    /// Whether views up to `through` are still quick to build on the tree at `base`.
    pub(crate) fn is_near(&self, base: Seq, through: Seq) -> bool {
        self.recent.read().is_near(base, through)
    }

    pub(crate) async fn log(&self, caller: &Caller, request: LogRequest) -> Result<Vec<Summary>> {
        let recent = if request.from.is_on_branch() {
            Vec::new()
        } else {
            let recent = self.recent_lands_at(request.from).await?;
            let is_here = request.path.is_root() && request.from <= recent.newest();
            let lands = recent.lands(recent.edge(), request.from).filter(|_| is_here);
            let limit = LOG_PAGE_MAX.min(request.limit as usize);
            let lands = lands.into_iter().flatten().rev().take(limit);
            let mut bytes = 0;
            let fits = |Summary { header, .. }: &&Summary| {
                let had_room = bytes < LogRequest::PAGE_BYTES;
                bytes += header.variable_bytes();
                had_room
            };
            lands.map(|land| land.summary()).take_while(fits).cloned().collect::<Vec<_>>()
        };
        if recent.is_empty() {
            self.replicas.client_for(caller)?.log(request).await
        } else {
            Ok(recent)
        }
    }

    pub(crate) async fn changes(
        &self,
        caller: &Caller,
        seq: Seq,
        after: RepoPath,
    ) -> Result<Page<Change, RepoPath>> {
        let page = match seq.is_on_branch() {
            true => None,
            false => self.recent_lands_at(seq).await?.changes_page(seq, &after),
        };
        match page {
            Some(page) => Ok(page),
            None => self.replicas.client_for(caller)?.changes_page(seq, after).await,
        }
    }

    pub(crate) fn rules_out_lands(&self, ids: &[ChangeId], after: Seq, through: Seq) -> bool {
        let recent = self.recent.read();
        !through.is_on_branch()
            && [recent.edge(), after, through, recent.newest()].is_sorted()
            && ids.iter().all(|id| recent.find_change(id).is_none_or(|seq| seq > through))
    }

    pub(crate) async fn find_change(
        &self,
        caller: &Caller,
        id: ChangeId,
        freshness: Freshness,
    ) -> Result<Option<Seq>> {
        // An id that has landed stays landed. Only a replica can say that an id has not landed.
        let recent = self.recent.read().find_change(&id);
        if recent.is_some() {
            return Ok(recent);
        }
        let found = self.replicas.client_for(caller)?.find_change(id, freshness).await?;
        Ok(found.inspect(|seq| self.record_seq(*seq)))
    }
}
