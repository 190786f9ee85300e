//! The trunk as this gateway knows it from the feed: the head, the revoked tokens and the most recent lands.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::TryFutureExt;
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use trunkline_client::Client;
use trunkline_follower::{FeedConsumer, Follower, retry_for_ever};
use trunkline_model::{ChangesetId, RepoPath, Seq};
use trunkline_protocol::{Error, FeedEvent, Landed, LogRequest, Result, Revocations, Summary};

use crate::limits::{FEED_WAIT, RECENT_LANDS_BYTES, RETRY_PAUSE};
use crate::store::{CommitRecord, Store};

pub(crate) const LOST_LANDS: &str = "the replicas have lost lands that this gateway has seen";

pub(crate) struct TrunkState {
    store: Arc<Store>,
    recent: RwLock<RecentLands>,
    /// The newest land that the feed has delivered. It starts at a confirmed head.
    head: watch::Sender<Seq>,
    follower: Follower,
    /// Notified when the feed's source is behind this gateway. It may lag, or may have lost lands.
    source_is_behind: Notify,
    /// Why the feed does not flow, in words for an operator.
    problem: RwLock<Option<String>>,
}

/// Consecutive lands that end at the head.
#[derive(Default)]
struct RecentLands {
    lands: VecDeque<Arc<Landed>>,
    bytes: usize,
}

impl TrunkState {
    pub(crate) fn new(store: Arc<Store>) -> Self {
        TrunkState {
            store,
            recent: RwLock::default(),
            head: watch::Sender::default(),
            follower: Follower::default(),
            source_is_behind: Notify::new(),
            problem: RwLock::new(Some("it is starting".into())),
        }
    }

    pub(crate) fn head(&self) -> Seq {
        *self.head.borrow()
    }

    pub(crate) fn revocations(&self) -> Option<Arc<Revocations>> {
        self.follower.revocations()
    }

    pub(crate) fn problem(&self) -> Option<String> {
        self.problem.read().clone()
    }

    /// Waits until the feed has delivered this number.
    pub(crate) async fn reach(&self, seq: Seq) {
        let _ = self.head.subscribe().wait_for(|head| *head >= seq).await;
    }

    /// A head that covers every land acknowledged before this call.
    ///
    /// The feed must have delivered that head too.
    pub(crate) async fn confirmed_head(&self, client: &Client) -> Result<Seq> {
        let head = self.ask_quorum(client, self.head()).await?;
        let lagging = |_| Error::unavailable("this gateway is far behind the trunk; try again");
        timeout(FEED_WAIT, self.reach(head)).await.map_err(lagging).map(|()| head)
    }

    async fn ask_quorum(&self, client: &Client, known: Seq) -> Result<Seq> {
        let head = client.quorum_head().await?;
        if head < known { Err(self.store.discard(LOST_LANDS)) } else { Ok(head) }
    }

    /// Checks a commit from the database, whose land may have been lost while the gateway was down.
    pub(crate) async fn check_landed(&self, client: &Client, commit: &CommitRecord) -> Result<()> {
        self.ask_quorum(client, commit.seq).await?;
        match summary(client, commit.seq).await?.id == commit.land {
            true => Ok(()),
            false => Err(self.store.discard(LOST_LANDS)),
        }
    }

    /// The lands after `after` and up to `through`, if all of them are recent.
    pub(crate) fn recent_lands(&self, after: Seq, through: Seq) -> Option<Vec<Arc<Landed>>> {
        if through.is_on_branch() {
            return None;
        }
        let recent = self.recent.read();
        let first = after.next().0.checked_sub(recent.lands.front()?.summary.seq.0)? as usize;
        let end = first + through.0.checked_sub(after.0)? as usize;
        (end <= recent.lands.len()).then(|| recent.lands.range(first..end).cloned().collect())
    }

    /// Runs for as long as the gateway does.
    pub(crate) async fn follow(&self, client: &Client) {
        let consumer = Consumer { trunk: self, client };
        let find_start =
            || self.find_start(client).inspect_err(|error| consumer.note_failure(error));
        let (seq, id) = retry_for_ever("reach the trunk", find_start).await;
        self.head.send_replace(seq);
        let confirm = async {
            loop {
                self.source_is_behind.notified().await;
                retry_for_ever("confirm the head", || self.ask_quorum(client, self.head())).await;
            }
        };
        tokio::join!(confirm, self.follower.follow((seq, id), &consumer));
    }

    async fn find_start(&self, client: &Client) -> Result<(Seq, ChangesetId)> {
        // One round of attempts at a time keeps the pauses short while the cluster starts.
        match client.with_deadline(RETRY_PAUSE).quorum_head().await? {
            Seq::ZERO => Ok((Seq::ZERO, ChangesetId::ROOT)),
            head => Ok((head, summary(client, head).await?.id)),
        }
    }

    fn push(&self, land: Arc<Landed>) {
        let (seq, mut recent) = (land.summary.seq, self.recent.write());
        recent.bytes += land.memory_bytes();
        recent.lands.push_back(land);
        while recent.bytes > RECENT_LANDS_BYTES
            && let Some(oldest) = recent.lands.pop_front()
        {
            recent.bytes -= oldest.memory_bytes();
        }
        self.head.send_replace(seq);
    }
}

/// Applies the feed to a gateway.
struct Consumer<'a> {
    trunk: &'a TrunkState,
    client: &'a Client,
}

impl FeedConsumer for Consumer<'_> {
    fn source(&self) -> (Client, impl Future<Output = ()> + Send) {
        (self.client.clone(), std::future::pending())
    }

    fn apply(&self, event: FeedEvent) {
        match event {
            FeedEvent::Landed(land) => self.trunk.push(land),
            // Every feed begins with these.
            FeedEvent::Revocations(_) => *self.trunk.problem.write() = None,
            FeedEvent::Heartbeat(head) if head < self.trunk.head() => {
                self.trunk.source_is_behind.notify_one()
            }
            _ => {}
        }
    }

    fn note_failure(&self, error: &Error) {
        *self.trunk.problem.write() = Some(error.message.clone());
    }

    fn forget_lost_lands(&self) {
        self.trunk.store.discard(LOST_LANDS);
    }
}

/// The header of a land that exists.
pub(crate) async fn summary(client: &Client, seq: Seq) -> Result<Summary> {
    let mut page = client.log(LogRequest { from: seq, path: RepoPath::root(), limit: 1 }).await?;
    page.pop().ok_or_else(|| Error::unavailable(format!("land {seq} did not arrive; try again")))
}
