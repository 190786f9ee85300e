//! Follows the feed, for the head, the revoked tokens and the most recent lands.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::TryStreamExt;
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use trunkline_client::Client;
use trunkline_model::{ChangesetId, RepoPath, Seq};
use trunkline_protocol::{
    Error, ErrorCode, FeedEvent, Landed, LogRequest, Result, Revocations, Summary,
};

use crate::limits::{FEED_WAIT, RECENT_LANDS_BYTES, RETRY_PAUSE};
use crate::store::{CommitRecord, Store};

const LOST_LANDS: &str = "the replicas have lost lands that this gateway has seen";

pub(crate) struct TrunkFollower {
    store: Arc<Store>,
    recent: RwLock<RecentLands>,
    /// The newest land that the feed has delivered. It starts at a confirmed head.
    head: watch::Sender<Seq>,
    /// The number and the id of that land, once the gateway has started to follow.
    newest: RwLock<Option<(Seq, ChangesetId)>>,
    revocations: RwLock<Option<Arc<Revocations>>>,
    /// Set while this gateway's own token is refused, so that it hears of no revocation.
    is_refused: AtomicBool,
    /// Why the feed does not flow, in words for an operator.
    problem: RwLock<Option<String>>,
}

/// Consecutive lands that end at the head.
#[derive(Default)]
struct RecentLands {
    lands: VecDeque<Arc<Landed>>,
    bytes: usize,
}

impl TrunkFollower {
    pub(crate) fn new(store: Arc<Store>) -> Self {
        TrunkFollower {
            store,
            recent: RwLock::default(),
            head: watch::Sender::default(),
            newest: RwLock::default(),
            revocations: RwLock::default(),
            is_refused: AtomicBool::new(false),
            problem: RwLock::new(Some("it is starting".into())),
        }
    }

    pub(crate) fn head(&self) -> Seq {
        *self.head.borrow()
    }

    pub(crate) fn revocations(&self) -> Option<Arc<Revocations>> {
        self.revocations.read().clone().filter(|_| !self.is_refused.load(Ordering::Acquire))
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
        let recent = self.recent.read();
        let first = after.next().0.checked_sub(recent.lands.front()?.summary.seq.0)? as usize;
        let end = first + through.0.checked_sub(after.0)? as usize;
        (end <= recent.lands.len()).then(|| recent.lands.range(first..end).cloned().collect())
    }

    /// Runs for as long as the gateway does.
    pub(crate) async fn follow(&self, client: &Client) {
        let mut last_code = None;
        loop {
            let Err(error) = self.read_feed(client).await;
            if error.code == ErrorCode::WrongTrunk && self.newest.read().is_some() {
                self.store.discard(LOST_LANDS);
            } else if last_code.replace(error.code) != Some(error.code) {
                tracing::warn!(%error, "cannot follow the trunk; retrying");
            }
            self.is_refused.fetch_or(error.code == ErrorCode::Unauthenticated, Ordering::Release);
            *self.problem.write() = Some(error.message);
            sleep(if error.code.is_retryable() { RETRY_PAUSE } else { 20 * RETRY_PAUSE }).await;
        }
    }

    async fn read_feed(&self, client: &Client) -> Result<std::convert::Infallible> {
        // One round of attempts at a time keeps the pauses short while the cluster starts.
        let head = self.ask_quorum(&client.with_deadline(RETRY_PAUSE), self.head()).await?;
        let newest = *self.newest.read();
        let (seq, id) = match newest {
            Some(newest) => newest,
            None if head == Seq::ZERO => (head, ChangesetId::ROOT),
            None => (head, summary(client, head).await?.id),
        };
        *self.newest.write() = Some((seq, id));
        self.head.send_replace(seq);
        let mut feed = client.feed_after(seq, id);
        while let Some(event) = feed.try_next().await? {
            match event {
                FeedEvent::Landed(land) => {
                    *self.newest.write() = Some((land.summary.seq, land.summary.id));
                    self.push(land);
                }
                FeedEvent::Revocations(received) => {
                    let mut known = self.revocations.write();
                    *known = Some(Arc::new(received.merged_with(known.as_deref())));
                    self.is_refused.store(false, Ordering::Release);
                    *self.problem.write() = None;
                }
                // The feed's source may only lag, or the replicas may have lost lands.
                FeedEvent::Heartbeat(head) if head < self.head() => {
                    self.ask_quorum(client, self.head()).await?;
                }
                _ => {}
            }
        }
        Err(Error::unavailable("the feed ended"))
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

/// The header of a land that exists.
pub(crate) async fn summary(client: &Client, seq: Seq) -> Result<Summary> {
    let mut page = client.log(LogRequest { from: seq, path: RepoPath::root(), limit: 1 }).await?;
    page.pop().ok_or_else(|| Error::unavailable(format!("land {seq} did not arrive; try again")))
}
