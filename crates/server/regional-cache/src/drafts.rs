//! Forwards the calls about drafts to the replicas, with the caller's own token.

use async_trait::async_trait;
use trunkline_model::{
    ChangeId, DraftChange, DraftVersion, EventNumber, Page, RepoPath, VersionNumber,
};
use trunkline_protocol::wire::PolicyText;
use trunkline_protocol::{
    Draft, DraftEvents, DraftPage, DraftQuery, DraftUpdate, Error, Freshness, QueuePage,
    QueueQuery, Result, SaveRequest, SubmitRequest, Submitted,
};
use trunkline_repo::{DraftService, RequestContext};

use crate::RegionalCache;
use crate::limits::RESENT_BYTES_MAX;
use crate::service::charge_for_copy;

impl RegionalCache {
    /// Sends the replicas the contents of a draft, which a browser or a script cannot do. The cache asks
    /// itself with the caller's token, so the caller's rights and quota apply, and so do all purges.
    async fn upload_contents(
        &self,
        context: &RequestContext,
        submit: &SubmitRequest,
    ) -> Result<()> {
        let client = self.objects.peers.own().with_token(&context.caller().token)?;
        let version = match submit.version {
            Some(version) => version,
            None => client.draft(submit.id.clone()).await?.newest().number,
        };
        let admit = |bytes| {
            if bytes > RESENT_BYTES_MAX {
                return Err(Error::too_large("the draft is too large for a cache to send"));
            }
            context.budget.keep(context.budget.try_reserve(bytes as usize)?);
            Ok(())
        };
        client.upload_draft_from_caches(version, admit).await
    }
}

#[async_trait]
impl DraftService for RegionalCache {
    async fn save_drafts(
        &self,
        context: &RequestContext,
        request: SaveRequest,
    ) -> Result<Vec<VersionNumber>> {
        charge_for_copy(context, &request.objects).await?;
        self.replicas.client_for(context.caller())?.save_drafts(request).await
    }

    async fn update_draft(&self, context: &RequestContext, update: DraftUpdate) -> Result<Draft> {
        self.replicas.client_for(context.caller())?.send_draft_update(update).await
    }

    async fn submit_draft(
        &self,
        context: &RequestContext,
        request: SubmitRequest,
    ) -> Result<Submitted> {
        let replicas = self.replicas.client_for(context.caller())?;
        let submitted = match replicas.submit_draft(request.clone()).await {
            Err(refusal) if refusal.needs_contents == Some(true) => {
                self.upload_contents(context, &request).await.map_err(|_| refusal)?;
                replicas.submit_draft(request).await?
            }
            outcome => outcome?,
        };
        if let Submitted::Landed { seq } = submitted
            && !seq.is_on_branch()
        {
            // As for a land, this cache must not report an older head afterwards.
            self.trunk.head(seq, Freshness::Confirmed).await?;
        }
        Ok(submitted)
    }

    async fn draft(&self, context: &RequestContext, id: ChangeId) -> Result<Draft> {
        self.replicas.client_for(context.caller())?.draft(id).await
    }

    async fn list_drafts(&self, context: &RequestContext, query: DraftQuery) -> Result<DraftPage> {
        self.replicas.client_for(context.caller())?.list_drafts(query).await
    }

    async fn queue(&self, context: &RequestContext, query: QueueQuery) -> Result<QueuePage> {
        self.replicas.client_for(context.caller())?.queue(query).await
    }

    async fn draft_version(
        &self,
        context: &RequestContext,
        number: VersionNumber,
    ) -> Result<DraftVersion> {
        self.replicas.client_for(context.caller())?.draft_version(number).await
    }

    async fn draft_changes(
        &self,
        context: &RequestContext,
        number: VersionNumber,
        after: RepoPath,
    ) -> Result<Page<DraftChange, RepoPath>> {
        self.replicas.client_for(context.caller())?.draft_changes_page(number, after).await
    }

    async fn draft_events(
        &self,
        context: &RequestContext,
        from: Option<EventNumber>,
    ) -> Result<DraftEvents> {
        let _poll = self.draft_polls.acquire(context.budget.caller(), 1).await;
        self.replicas.client_for(context.caller())?.draft_events(from).await
    }

    async fn content_rules(
        &self,
        context: &RequestContext,
        folders: Vec<RepoPath>,
    ) -> Result<Vec<PolicyText>> {
        self.replicas.client_for(context.caller())?.content_rules(folders).await
    }
}
