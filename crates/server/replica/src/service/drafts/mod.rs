//! Drafts and their review.

use async_trait::async_trait;
use trunkline_model::{
    ChangeId, DraftChange, DraftVersion, EventNumber, Page, RepoPath, VersionNumber,
};
use trunkline_protocol::{
    Draft, DraftEvents, DraftPage, DraftQuery, DraftUpdate, Error, Result, SaveRequest,
    SubmitRequest, Submitted,
};
use trunkline_repo::{DraftService, RequestContext};

use super::Replica;

#[async_trait]
impl DraftService for Replica {
    async fn save_drafts(&self, _: &RequestContext, _: SaveRequest) -> Result<Vec<VersionNumber>> {
        Err(Error::unsupported("this replica does not keep drafts"))
    }

    async fn update_draft(&self, _: &RequestContext, _: DraftUpdate) -> Result<Draft> {
        Err(Error::unsupported("this replica does not keep drafts"))
    }

    async fn submit_draft(&self, _: &RequestContext, _: SubmitRequest) -> Result<Submitted> {
        Err(Error::unsupported("this replica does not keep drafts"))
    }

    async fn draft(&self, _: &RequestContext, _: ChangeId) -> Result<Draft> {
        Err(Error::unsupported("this replica does not keep drafts"))
    }

    async fn list_drafts(&self, _: &RequestContext, _: DraftQuery) -> Result<DraftPage> {
        Err(Error::unsupported("this replica does not keep drafts"))
    }

    async fn draft_version(&self, _: &RequestContext, _: VersionNumber) -> Result<DraftVersion> {
        Err(Error::unsupported("this replica does not keep drafts"))
    }

    async fn draft_changes(
        &self,
        _: &RequestContext,
        _: VersionNumber,
        _: RepoPath,
    ) -> Result<Page<DraftChange, RepoPath>> {
        Err(Error::unsupported("this replica does not keep drafts"))
    }

    async fn draft_events(
        &self,
        _: &RequestContext,
        _: Option<EventNumber>,
    ) -> Result<DraftEvents> {
        Err(Error::unsupported("this replica does not keep drafts"))
    }
}
