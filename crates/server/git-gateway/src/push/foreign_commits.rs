//! Refuses a push that would bring along a commit of a draft or of another branch.
//!
//! The pushed commit itself may come from anywhere, because the user has named it. No verdict may depend
//! on what earlier requests have left in this gateway, so every branch is derived before the commits
//! are read, and the replicas are asked about drafts.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream, try_join};
use trunkline_client::Client;
use trunkline_git_format::GitId;
use trunkline_model::{DraftState, DraftVersion, Layer, Timestamp, VersionNumber};
use trunkline_protocol::{
    Error, ErrorCode, GitIndexRequest, LayerObject, LayerRole, Result, VersionSearch,
};

use super::commits::PushedCommit;
use super::land::PushInProgress;
use crate::layers::{CANDIDATE_AUTHOR, CANDIDATE_TITLE};
use crate::limits::FILE_LISTS_AT_ONCE;
use crate::trunk::summary;

impl PushInProgress<'_> {
    /// `destination` is the name of the ref that is pushed to.
    pub(super) async fn check_commits_of_drafts(
        &self,
        destination: &str,
        is_for_review: bool,
    ) -> Result<()> {
        if let Some(pushed) = self.chain.commits.last().filter(|_| !is_for_review) {
            self.check_hides_no_draft(pushed).await?;
        }
        let Some((_, beneath @ [_, ..])) = self.chain.commits.split_last() else { return Ok(()) };
        let ids = Vec::from_iter(beneath.iter().map(|commit| commit.id));
        let (records, base) = (&self.payer.find_layer_objects(&ids).await?, self.base().await?.0);
        let check = |place: usize| async move {
            let commit = &beneath[place];
            let recorded = |role| records.iter().find(|it| it.id == commit.id.0 && it.role == role);
            let state = self.draft_of(commit, base).await?.map(|draft| draft.state);
            let continues_draft = is_for_review && state.is_some();
            let refusal = if state == Some(DraftState::Abandoned) {
                builds_on_abandoned_draft(commit.id, destination)
            } else if recorded(LayerRole::ServedCommit).is_some()
                || !continues_draft && self.stands_for_layer(commit).await?
            {
                builds_on_layer(commit.id)
            } else if let Some(LayerObject { layer, .. }) = recorded(LayerRole::PushedCommit)
                // A draft is saved without its Git commit, so no repository knows the pushed id.
                && state.is_none()
                && self.is_for_other_branch(*layer).await?
            {
                builds_on_other_branch(commit.id)
            } else {
                return Ok(());
            };
            // A commit that has landed here already brings nothing along.
            self.find(commit.id).await?.map(drop).ok_or(refusal)
        };
        stream::iter(0..beneath.len()).map(check).buffered(FILE_LISTS_AT_ONCE).try_collect().await
    }

    /// Whether the commit's own text shows that a gateway made it for a draft or a candidate, or that
    /// it is a rebased copy of such a commit. This needs no record of a fetch.
    async fn stands_for_layer(&self, commit: &PushedCommit) -> Result<bool> {
        Ok(commit.has_author(CANDIDATE_AUTHOR) && commit.message.starts_with(CANDIDATE_TITLE)
            || !self.fetched_versions(commit).await?.is_empty())
    }

    /// The versions of drafts whose commit this is, even after a rebase. They have its author's name,
    /// its author's date and its subject.
    pub(super) async fn fetched_versions(
        &self,
        commit: &PushedCommit,
    ) -> Result<Vec<DraftVersion>> {
        let (client, parsed) = (&self.payer.client, commit.parsed());
        let Some((author, time)) = parsed.author_in_utc() else { return Ok(Vec::new()) };
        // A version's commit takes the date of its parent if that is later, as a pushed commit's can be.
        let earliest = match &self.chain.base {
            Some(base) if base.time == time => {
                summary(client, base.seq).await?.header.time.min(time)
            }
            _ => time,
        };
        let subject = VersionSearch::subject_of(&commit.message).to_owned();
        let search = VersionSearch { author: author.to_owned(), subject, earliest, latest: time };
        let ids = commit.recorded_ids();
        let (found, records) = try_join!(
            self.payer.ask_git_index(GitIndexRequest::FindVersions(search)),
            self.payer.find_layer_objects(&ids)
        )?;
        let served =
            BTreeSet::from_iter(records.iter().filter_map(|it| match (it.role, it.layer) {
                (LayerRole::ServedCommit, Layer::Draft(number)) => Some(number),
                _ => None,
            }));
        // A job whose name in Git is that of its token can save a commit within the second of its date.
        let may_be_original = parsed.is_committed_by_author()
            && records.iter().any(|it| it.role == LayerRole::PushedCommit);
        let mut versions = Vec::new();
        for number in &served | &BTreeSet::from_iter(found.versions.unwrap_or_default()) {
            let Some(version) = find_version(client, number).await? else { continue };
            let source = (commit.id.0, LayerRole::PushedCommit, Layer::Draft(number));
            let is_source = !commit.has_author(&version.actor.name)
                && records.iter().any(|it| (it.id, it.role, it.layer) == source);
            // Somebody else's unchanged push of a fetched draft leaves the same record.
            let is_original =
                (is_source || may_be_original) && version.actor == self.caller.actor();
            if !is_original && !self.is_copy_of_land(commit, time, &version).await? {
                versions.push(version);
            }
        }
        Ok(versions)
    }

    /// A version that lands within the second of its commit's date shares that date with the land's
    /// commit, which anybody may cherry-pick. For another branch, either commit is a backport.
    async fn is_copy_of_land(
        &self,
        commit: &PushedCommit,
        time: Timestamp,
        version: &DraftVersion,
    ) -> Result<bool> {
        let draft = self.payer.client.draft(version.draft.clone()).await?;
        let Some(seq) = draft.seq else { return Ok(false) };
        Ok(version.number >= draft.newest().saved_as()
            && (seq.branch() != self.branch_number()
                || summary(&self.payer.client, seq).await?.header.time <= time)
            && self.hidden_version(commit, version).await?.is_none())
    }

    async fn is_for_other_branch(&self, layer: Layer) -> Result<bool> {
        let Layer::Draft(number) = layer else { return Ok(false) };
        let version = find_version(&self.payer.client, number).await?;
        Ok(version.is_some_and(|version| version.base.branch() != self.branch_number()))
    }
}

pub(super) async fn find_version(
    client: &Client,
    number: VersionNumber,
) -> Result<Option<DraftVersion>> {
    match client.draft_version(number).await {
        Err(error) if error.code == ErrorCode::NotFound => Ok(None),
        found => found.map(Some),
    }
}

fn builds_on_abandoned_draft(id: GitId, destination: &str) -> Error {
    Error::invalid(format!(
        "this push builds on commit {id}, whose draft was abandoned; drop that commit with \
         `git rebase -i`, or first bring it back with `git push origin {id}:{destination}`"
    ))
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
