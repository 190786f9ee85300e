//! Refuses a push that would bring along a commit of a draft or of another branch.
//!
//! The pushed commit itself may come from anywhere, because the user has named it. No verdict may depend
//! on what earlier requests have left in this gateway, so every branch is derived before the commits
//! are read, and the replicas are asked about drafts.

use trunkline_git_format::GitId;
use trunkline_model::Layer;
use trunkline_protocol::{Error, ErrorCode, LayerObject, LayerRole, Result};

use super::land::PushInProgress;

impl PushInProgress<'_> {
    pub(super) async fn check_commits_of_drafts(&self) -> Result<()> {
        let Some((_, beneath)) = self.chain.commits.split_last() else { return Ok(()) };
        let ids = Vec::from_iter(beneath.iter().map(|commit| commit.id));
        for LayerObject { id, role, layer } in self.payer.find_layer_objects(&ids).await? {
            let Some(commit) = beneath.iter().find(|commit| commit.id.0 == id) else { continue };
            let refusal = match role {
                LayerRole::ServedCommit => builds_on_layer(commit.id),
                // A draft is saved without its Git commit, so no repository knows the pushed id.
                LayerRole::PushedCommit
                    if self.is_for_other_branch(layer).await?
                        && !self.has_draft(commit).await? =>
                {
                    builds_on_other_branch(commit.id)
                }
                LayerRole::PushedCommit | LayerRole::TreeOrBlob => continue,
            };
            // A commit that has landed here already brings nothing along.
            if self.find(commit.id).await?.is_none() {
                return Err(refusal);
            }
        }
        Ok(())
    }

    async fn is_for_other_branch(&self, layer: Layer) -> Result<bool> {
        let Layer::Draft(number) = layer else { return Ok(false) };
        let version = match self.payer.client.draft_version(number).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(false),
            found => found?,
        };
        Ok(version.base.branch() != self.branch_number())
    }
}

pub(super) fn builds_on_layer(id: GitId) -> Error {
    Error::invalid(format!(
        "this push builds on commit {id} of a draft or a candidate; amend that commit \
         instead, or `git cherry-pick` your own commits onto the branch"
    ))
}

pub(super) fn builds_on_other_branch(id: GitId) -> Error {
    Error::invalid(format!(
        "this push builds on commit {id} of another branch, and would bring that branch's changes \
         along; switch to the branch that you push to, and `git cherry-pick` the commits that you want"
    ))
}
