//! Connects the crate `trunkline-drafts` to this replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use trunkline_admission::{Budget, QuotaPurpose, Workload};
use trunkline_drafts::{Condition, Host, QueueIndex, ReviewedVersion, Work};
use trunkline_model::{
    ChangeId, DraftChange, DraftVersion, EventNumber, ObjectId, Page, RepoPath, Seq, TreeId,
    TreeNode, VersionNumber,
};
use trunkline_policy::Policies;
use trunkline_protocol::wire::PolicyText;
use trunkline_protocol::{
    Caller, Draft, DraftEvents, DraftPage, DraftQuery, DraftUpdate, Grant, LandRequest, LogRequest,
    NewChangeset, ObjectRequester, PackedObject, PathRevision, QueuePage, QueueQuery, Result,
    Revocations, SaveRequest, SubmitRequest, Submitted,
};
use trunkline_repo::{DraftService, HeldView, RequestContext};
use trunkline_state::{DraftCommand, Reply, StateInfo, Tables, Week};

use super::quota::QuotaCharge;
use super::{Replica, git_files, land, objects, staging, token_names, validate, views};

#[async_trait]
impl DraftService for Replica {
    async fn save_drafts(
        &self,
        context: &RequestContext,
        request: SaveRequest,
    ) -> Result<Vec<VersionNumber>> {
        self.on_one_state(trunkline_drafts::save(self, context, request)).await
    }

    async fn update_draft(&self, context: &RequestContext, update: DraftUpdate) -> Result<Draft> {
        self.on_one_state(trunkline_drafts::update(self, context, update)).await
    }

    async fn submit_draft(
        &self,
        context: &RequestContext,
        request: SubmitRequest,
    ) -> Result<Submitted> {
        self.on_one_state(trunkline_drafts::submit(self, context, request)).await
    }

    async fn draft(&self, context: &RequestContext, id: ChangeId) -> Result<Draft> {
        self.on_one_state(trunkline_drafts::draft(self, context, id)).await
    }

    async fn list_drafts(&self, context: &RequestContext, query: DraftQuery) -> Result<DraftPage> {
        self.on_one_state(trunkline_drafts::list(self, context, query)).await
    }

    async fn queue(&self, context: &RequestContext, query: QueueQuery) -> Result<QueuePage> {
        self.on_one_state(trunkline_drafts::queue(self, context, query)).await
    }

    async fn draft_version(
        &self,
        context: &RequestContext,
        number: VersionNumber,
    ) -> Result<DraftVersion> {
        let version = self.on_one_state(trunkline_drafts::version(self, context, number)).await?;
        Ok(DraftVersion { marks_git_commit: Some(true), ..version })
    }

    async fn draft_changes(
        &self,
        context: &RequestContext,
        number: VersionNumber,
        after: RepoPath,
    ) -> Result<Page<DraftChange, RepoPath>> {
        self.on_one_state(trunkline_drafts::changes(self, context, number, after)).await
    }

    async fn draft_events(
        &self,
        context: &RequestContext,
        from: Option<EventNumber>,
    ) -> Result<DraftEvents> {
        self.on_one_state(trunkline_drafts::events(self, context, from)).await
    }

    async fn content_rules(
        &self,
        context: &RequestContext,
        folders: Vec<RepoPath>,
    ) -> Result<Vec<PolicyText>> {
        trunkline_drafts::content_rules(self, context, folders).await
    }
}

#[async_trait]
impl Host for Replica {
    fn info(&self) -> StateInfo {
        self.state.info()
    }

    fn policies(&self) -> (Option<u64>, Arc<Policies>) {
        self.state.policies()
    }

    fn queue_index(&self) -> &QueueIndex {
        &self.queue_index
    }

    fn logged_revocations(&self) -> Arc<Revocations> {
        self.state.progress().revocations
    }

    fn first_serial(&self) -> u64 {
        self.first_serial
    }

    fn token_names(&self, tables: &dyn Tables) -> Result<BTreeSet<String>> {
        token_names::in_use(self, tables)
    }

    fn open_count(&self) -> u64 {
        self.state.open_count()
    }

    fn check_ready(&self) -> Result<()> {
        Replica::check_ready(self)
    }

    async fn confirm(&self) -> Result<()> {
        Replica::confirm(self).await
    }

    async fn reach_state(&self, condition: Condition) -> StateInfo {
        self.state.reach(condition).await
    }

    async fn run(&self, budget: &Budget, work: Work) -> Result<()> {
        self.compute(budget, move |replica, live| {
            work(replica, live);
            Ok(())
        })
        .await
    }

    fn admit(&self, caller: &Caller, workload: Workload) -> Result<Budget> {
        Replica::admit(self, caller, workload)
    }

    fn charge(&self, budget: &Budget, purpose: QuotaPurpose, bytes: u64) -> Result<()> {
        QuotaCharge::spend(self, budget, purpose, bytes).map(|charge| charge.keep(bytes))
    }

    async fn propose_entry(&self, budget: &Budget, entry: Bytes) -> Result<Reply> {
        self.propose_for(budget, entry, Duration::ZERO).await
    }

    async fn propose_draft(&self, budget: &Budget, command: DraftCommand) -> Result<Reply> {
        let entries = command.into_entries(self.entry_bytes);
        land::propose_fragments(self, budget, entries.ahead).await?;
        self.propose_entry(budget, entries.verdict).await
    }

    async fn trunk_view(&self, budget: &Budget, at: Seq) -> Result<HeldView> {
        views::view(self, budget, at).await
    }

    async fn path_revisions(
        &self,
        budget: &Budget,
        request: LogRequest,
    ) -> Result<Vec<PathRevision>> {
        super::history::revisions(self, budget, request).await
    }

    async fn tree_nodes(
        &self,
        budget: &Budget,
        ids: Vec<TreeId>,
    ) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        views::trees(self, budget, ids).await
    }

    async fn bars_chunks(&self, budget: &Budget, chunks: Vec<ObjectId>) -> Result<bool> {
        Ok(!super::waivers::barred(self, budget, chunks.into_iter().collect()).await?.is_empty())
    }

    async fn admit_chunks(&self, budget: &Budget, chunks: Vec<ObjectId>) -> Result<()> {
        super::waivers::admit(self, budget, chunks.into_iter().collect()).await
    }

    async fn is_blob_store_down(&self) -> bool {
        super::disk_info::check_stores(self).await.is_some()
    }

    async fn read_objects(
        &self,
        context: &RequestContext,
        ids: Vec<ObjectId>,
    ) -> Result<Vec<PackedObject>> {
        let tombstones = self.state.tombstones();
        ids.iter().try_for_each(|id| super::waivers::refuse_purged(&tombstones, *id))?;
        objects::objects(self.clone(), context.clone(), ids, ObjectRequester::Client)
            .try_concat()
            .await
    }

    fn validate_stack(&self, stack: &[NewChangeset], grant: &Grant) -> Result<()> {
        validate::validate_stack(stack, grant, &self.limits)
    }

    async fn stage(
        &self,
        context: &RequestContext,
        stack: &[NewChangeset],
        objects: Vec<PackedObject>,
    ) -> Result<Week> {
        if git_files::is_needed(stack) {
            git_files::check(self, context, stack, &objects).await?;
        }
        staging::stage(self, context, stack, objects).await
    }

    async fn confirm_submitter(&self, submitter: &Caller) -> Result<()> {
        trunkline_sign_in::service::confirm_submitter(&self.sign_in_host(), submitter).await
    }

    async fn land_drafts(
        &self,
        context: &RequestContext,
        request: LandRequest,
        drafts: Vec<Arc<ReviewedVersion>>,
    ) -> Result<Seq> {
        land::land(self, context, request, drafts).await
    }
}
