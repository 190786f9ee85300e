//! What drafts, the policy gate and hooks need of the replica that they run on.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::oneshot;
use trunkline_admission::{Budget, QuotaPurpose, Workload};
use trunkline_model::{ObjectId, Seq, TreeId, TreeNode, TreeSource};
use trunkline_policy::Policies;
use trunkline_protocol::{
    Caller, Error, Grant, LandRequest, LogRequest, NewChangeset, PackedObject, PathRevision,
    Result, Revocations,
};
use trunkline_repo::{HeldView, RequestContext};
use trunkline_state::{DraftCommand, Reply, StateInfo, Tables, Week};

use crate::line::Line;
use crate::queue_index::QueueIndex;
use crate::reviewed::ReviewedVersion;

/// Blocking work on the replicated state. The tables are live, and so may change while it runs.
pub type Work = Box<dyn FnOnce(&dyn Host, &dyn Tables) + Send>;
/// A quick test of the state.
pub type Condition = Box<dyn Fn(&StateInfo) -> bool + Send>;

/// A replica, as drafts see it.
#[async_trait]
pub trait Host: TreeSource + Send + Sync {
    /// The state's totals, as far as this replica has applied the log.
    fn info(&self) -> StateInfo;

    /// The policies in force, with their version.
    fn policies(&self) -> (Option<u64>, Arc<Policies>);

    /// This replica's index of the merge queue.
    fn queue_index(&self) -> &QueueIndex;

    /// The revocations that the log holds.
    fn logged_revocations(&self) -> Arc<Revocations>;

    /// Every lower serial is of a token for an earlier trunk.
    fn first_serial(&self) -> u64;

    /// The names by which policies know the tokens that are in use.
    fn token_names(&self, tables: &dyn Tables) -> Result<BTreeSet<String>>;

    /// Rises when the state goes back to its last flush, which outdates all that was read before.
    fn open_count(&self) -> u64;

    /// Fails until the replica has caught up after starting.
    fn check_ready(&self) -> Result<()>;

    /// Returns once the state holds all that was acknowledged before the call.
    async fn confirm(&self) -> Result<()>;

    /// Waits until the state meets a condition.
    async fn reach_state(&self, condition: Condition) -> StateInfo;

    /// Runs `work` on a worker thread, which is charged to `budget`.
    async fn run(&self, budget: &Budget, work: Work) -> Result<()>;

    /// Opens a budget for work that is done in a caller's name.
    fn admit(&self, caller: &Caller, workload: Workload) -> Result<Budget>;

    /// Counts bytes that are kept for good against the caller's quota.
    fn charge(&self, budget: &Budget, purpose: QuotaPurpose, bytes: u64) -> Result<()>;

    /// Proposes one entry to the log.
    async fn propose_entry(&self, budget: &Budget, entry: Bytes) -> Result<Reply>;

    /// Proposes a command of any length to the log.
    async fn propose_draft(&self, budget: &Budget, command: DraftCommand) -> Result<Reply>;

    /// The tree at a number of the trunk or of a branch.
    async fn trunk_view(&self, budget: &Budget, at: Seq) -> Result<HeldView>;

    /// The lands that touched a path, newest first.
    async fn path_revisions(
        &self,
        budget: &Budget,
        request: LogRequest,
    ) -> Result<Vec<PathRevision>>;

    /// The tree nodes that are not in memory.
    async fn tree_nodes(
        &self,
        budget: &Budget,
        ids: Vec<TreeId>,
    ) -> Result<Vec<(TreeId, Arc<TreeNode>)>>;

    /// Fails as retryable until a new file may have these chunks, which a purge may have erased.
    async fn admit_chunks(&self, budget: &Budget, chunks: Vec<ObjectId>) -> Result<()>;

    /// Whether [`Self::admit_chunks`] would have anything to do.
    async fn bars_chunks(&self, budget: &Budget, chunks: Vec<ObjectId>) -> Result<bool>;

    /// Tries the blob stores, and tells whether one of them cannot be read.
    async fn is_blob_store_down(&self) -> bool;

    /// Reads contents from wherever the cluster has them.
    async fn read_objects(
        &self,
        context: &RequestContext,
        ids: Vec<ObjectId>,
    ) -> Result<Vec<PackedObject>>;

    /// Checks a stack's form and sizes, and that the token may land it.
    fn validate_stack(&self, stack: &[NewChangeset], grant: &Grant) -> Result<()>;

    /// Checks and stages the contents of drafts. Returns the week in which they count as saved.
    async fn stage(
        &self,
        context: &RequestContext,
        stack: &[NewChangeset],
        objects: Vec<PackedObject>,
    ) -> Result<Week>;

    /// Fails if the submitter of a waiting submit is a person for whom the identity provider no longer vouches.
    async fn confirm_submitter(&self, submitter: &Caller) -> Result<()>;

    /// Lands a submit. `drafts` holds the review of each changeset.
    async fn land_drafts(
        &self,
        context: &RequestContext,
        request: LandRequest,
        drafts: Vec<Arc<ReviewedVersion>>,
    ) -> Result<Seq>;
}

impl dyn Host + '_ {
    /// Like [`Host::run`], for work that has a result.
    pub async fn compute<T: Send + 'static>(
        &self,
        budget: &Budget,
        work: impl FnOnce(&dyn Host, &dyn Tables) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, outcome) = oneshot::channel();
        self.run(budget, Box::new(move |host, tables| drop(sender.send(work(host, tables)))))
            .await?;
        outcome.await.map_err(|_| Error::unavailable("this replica is stopping; try another"))?
    }

    /// Looks at the merge queue as it is now. This blocks, so call it only within [`Host::run`].
    pub(crate) fn read_queue<T>(
        &self,
        live: &dyn Tables,
        look: impl FnOnce(&Line) -> T,
    ) -> Result<T> {
        self.queue_index().read(live, self.open_count(), look)
    }

    /// Like [`Host::reach_state`], for a closure.
    pub async fn reach(
        &self,
        condition: impl Fn(&StateInfo) -> bool + Send + 'static,
    ) -> StateInfo {
        self.reach_state(Box::new(condition)).await
    }
}
