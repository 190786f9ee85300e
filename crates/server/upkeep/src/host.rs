//! What the upkeep of blob stores needs of the replica that it runs on.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::{oneshot, watch};
use trunkline_admission::BackgroundPriority;
use trunkline_consensus::Status;
use trunkline_model::{Object, Tombstones, TrunkId};
use trunkline_protocol::Result;
use trunkline_state::{InlineObject, StateInfo, Tables};
use trunkline_store::{self as store, BlobStore, ClusterStores};

/// Blocking work on the replicated state.
pub type Work = Box<dyn FnOnce(&dyn LiveTables) + Send>;
/// A quick test of the state.
pub type Condition = Box<dyn Fn(&StateInfo) -> bool + Send>;

pub(crate) type Replica = Arc<dyn Host>;

/// The replica's settings of the same names.
#[derive(Clone, Copy)]
pub struct Limits {
    /// The room for contents that came inline with lands.
    pub backlog_bytes_max: u64,
    /// The room for uploads.
    pub upload_backlog_bytes_max: u64,
    /// How long the replicas keep a content after its put.
    pub stored_keep_s: u64,
    /// The length of a week of staging.
    pub week_s: u64,
}

/// The replicated state, which may change while it is read.
pub trait LiveTables: Tables {
    /// Records that the state is damaged, so that the replica leaves the cluster.
    fn fail(&self, cause: io::Error) -> io::Error;

    /// Checks a content that was read from this state, and fails the state if it is damaged.
    fn verified(&self, read: Option<InlineObject>) -> io::Result<Option<Object>>;
}

/// A replica, as the upkeep of its blob stores sees it.
#[async_trait]
pub trait Host: Send + Sync {
    /// The present trunk.
    fn trunk_id(&self) -> TrunkId;

    /// The stores that this replica's configuration names.
    fn stores(&self) -> &ClusterStores;

    /// The replica's settings.
    fn limits(&self) -> Limits;

    /// The state's totals, as far as this replica has applied the log.
    fn info(&self) -> StateInfo;

    /// The purges that the log holds.
    fn tombstones(&self) -> Tombstones;

    /// This replica's role and term.
    fn log_status(&self) -> watch::Receiver<Status>;

    /// Tells when to yield to lands.
    fn background(&self) -> &BackgroundPriority;

    /// Where to report the puts by which a leader's fitness is judged.
    fn failing_puts(&self) -> &FailingPuts;

    /// Waits until the state meets a condition.
    async fn reach_state(&self, condition: Condition) -> StateInfo;

    /// Runs `work` on a worker thread.
    async fn run(&self, work: Work) -> io::Result<()>;

    /// Returns once the state holds all that was acknowledged before the call.
    async fn confirm(&self) -> Result<()>;

    /// Proposes one entry to the log.
    async fn propose(&self, entry: Bytes) -> Result<()>;

    /// Stages uploads for which the replicas have no room, where a land can still find them.
    async fn stage_overflow(&self, objects: Vec<Object>) -> Result<()>;

    /// Gives one store the copies of revocations that it lacks.
    async fn fill_revocations(&self, store: &BlobStore) -> Result<(), store::Error>;

    /// Does that for each store whenever there is a revocation, for as long as it is polled.
    async fn keep_filling_revocations(&self);

    /// Has the purged contents erased from the stores once more.
    fn request_erasure(&self);

    /// Does so if a store lacks a tombstone, which shows that it is an older copy.
    async fn request_erasure_if_older(&self);
}

impl dyn Host {
    pub(crate) fn store(&self) -> &BlobStore {
        self.stores().blobs()
    }

    /// Like [`Host::reach_state`], for a closure.
    pub(crate) async fn reach(
        &self,
        condition: impl Fn(&StateInfo) -> bool + Send + 'static,
    ) -> StateInfo {
        self.reach_state(Box::new(condition)).await
    }

    /// Like [`Host::run`], for work that has a result.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn LiveTables) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, outcome) = oneshot::channel();
        self.run(Box::new(move |tables| drop(sender.send(work(tables))))).await?;
        outcome.await.map_err(io::Error::other)?
    }
}

/// Tells whether any put of contents has been failing for long. Clones share the reports.
#[derive(Clone, Default)]
pub struct FailingPuts(watch::Sender<()>);

impl FailingPuts {
    /// The put counts as failing until the report is dropped.
    pub fn report(&self) -> impl Send + Sync + use<> {
        self.0.subscribe()
    }

    /// Whether no put is failing.
    pub fn is_empty(&self) -> bool {
        self.0.is_closed()
    }
}
