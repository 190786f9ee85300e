//! Refuses a push that would bring along a commit of a draft or of another branch.
//!
//! The pushed commit itself may come from anywhere, because the user has named it. No verdict may depend
//! on what earlier requests have left in this gateway, so every branch is derived before the commits
//! are read. The commit of a draft [names its version](crate::layers::marked_version).

use std::collections::{BTreeSet, HashMap};

use futures::{StreamExt, TryStreamExt, stream, try_join};
use trunkline_client::Client;
use trunkline_git_format::GitId;
use trunkline_model::{DraftState, DraftVersion, Layer, VersionNumber};
use trunkline_protocol::{
    Error, ErrorCode, GitIndexRequest, LayerObject, LayerRole, Result, VersionSearch,
};

use super::commits::PushedCommit;
use super::land::PushInProgress;
use crate::layer_objects::id_across_rebases;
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
            self.check_version_is_known(pushed).await?;
            self.check_hides_no_draft(pushed).await?;
        }
        // A push for review may name such a commit, which then starts a new draft.
        let count = self.chain.commits.len().saturating_sub(is_for_review.into());
        self.check_no_leftovers(&self.chain.commits[..count]).await?;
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
            } else if state.is_none()
                // Unlike the record of a push, a change id also outlasts a restore.
                && let Some(landed) = self.amended_land(commit).await?
            {
                is_left_over(commit.id, landed, "first push that commit alone")
            } else {
                return Ok(());
            };
            // A commit that has landed here already brings nothing along.
            self.find(commit.id).await?.map(drop).ok_or(refusal)
        };
        stream::iter(0..beneath.len()).map(check).buffered(FILE_LISTS_AT_ONCE).try_collect().await
    }

    /// If a draft was amended elsewhere before it landed, `git pull --rebase` keeps its first commit,
    /// with all that was taken out of the draft.
    async fn check_no_leftovers(&self, commits: &[PushedCommit]) -> Result<()> {
        let client = &self.payer.client;
        let by_id: HashMap<_, _> = commits.iter().map(|it| (it.lasting_id(), it.id)).collect();
        let records = self.payer.find_layer_objects(&Vec::from_iter(by_id.keys().copied())).await?;
        for LayerObject { id, layer, .. } in records {
            let (Layer::Draft(number), Some(&commit)) = (layer, by_id.get(&GitId(id))) else {
                continue;
            };
            let Some(pushed) = find_version(client, number).await? else { continue };
            let draft = client.draft(pushed.draft).await?;
            // The pull also keeps a commit that the server merged, and that was then backed out.
            // The user may mean to land that commit again, but must then name it.
            let is_named = self.chain.commits.last().is_some_and(|last| last.id == commit);
            let compared = if is_named { draft.newest().saved_as() } else { draft.newest().number };
            let landed = draft.versions.iter().find(|it| it.number == compared);
            if draft.seq.is_some_and(|seq| seq.branch() == self.branch_number())
                && let Some(landed) = landed.filter(|it| it.digest != pushed.digest)
                && self.find(commit).await?.is_none()
            {
                let advice = "make it a new change with `git commit --amend --reset-author`";
                return Err(is_left_over(commit, landed.number, advice));
            }
        }
        Ok(())
    }

    /// The commit of a version that a restore has lost may hold any drafts beneath it.
    async fn check_version_is_known(&self, commit: &PushedCommit) -> Result<()> {
        if let Some(number) = commit.marked_version()
            && find_version(&self.payer.client, number).await?.is_none()
            && self.find(commit.id).await?.is_none()
        {
            return Err(Error::invalid(format!(
                "commit {} comes from version {number} of a draft, which this cluster does not have; \
                 push it for review, or make it your own with `git commit --amend --reset-author`",
                commit.id
            )));
        }
        Ok(())
    }

    /// Whether the commit's own text shows that a gateway made it for a draft or a candidate, or that
    /// it is a rebased copy of such a commit. This needs no record of a fetch.
    async fn stands_for_layer(&self, commit: &PushedCommit) -> Result<bool> {
        if let Some(number) = commit.marked_version() {
            let version = find_version(&self.payer.client, number).await?;
            let Some(version) = version else { return Ok(true) };
            return Ok(!self.is_copy_of_land(commit, &version).await?);
        }
        Ok(commit.has_author(CANDIDATE_AUTHOR) && commit.message.starts_with(CANDIDATE_TITLE)
            || !self.fetched_versions(commit).await?.is_empty())
    }

    /// The versions of drafts whose commit this is, even after a rebase.
    pub(super) async fn fetched_versions(
        &self,
        commit: &PushedCommit,
    ) -> Result<Vec<DraftVersion>> {
        let found = match commit.marked_version() {
            Some(number) => Vec::from_iter(find_version(&self.payer.client, number).await?),
            None => self.unmarked_versions(commit).await?,
        };
        let mut versions = Vec::new();
        for version in found {
            if !self.is_copy_of_land(commit, &version).await? {
                versions.push(version);
            }
        }
        Ok(versions)
    }

    /// Release 0.2.0 marked no commit. Its versions are found by the author's name, the author's date
    /// and the subject.
    async fn unmarked_versions(&self, commit: &PushedCommit) -> Result<Vec<DraftVersion>> {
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
        let hash = id_across_rebases(&parsed);
        let (found, records) = try_join!(
            self.payer.ask_git_index(GitIndexRequest::FindVersions(search)),
            self.payer.find_layer_objects(hash.as_slice())
        )?;
        let mut numbers = BTreeSet::from_iter(found.versions.unwrap_or_default());
        numbers.extend(records.iter().filter_map(|it| match (it.role, it.layer) {
            (LayerRole::ServedCommit, Layer::Draft(number)) => Some(number),
            _ => None,
        }));
        // A gateway is upgraded last, and until then it serves newer versions without a mark too.
        let may_lack_mark =
            |it: &DraftVersion| it.marks_git_commit.is_none() || parsed.author_address().is_empty();
        let mut versions = Vec::new();
        for number in numbers {
            versions.extend(find_version(client, number).await?.filter(may_lack_mark));
        }
        Ok(versions)
    }

    /// On a release branch, the commit of a version that has landed on the trunk is a backport. Without a mark, a
    /// version that landed within the second of its date looks like its land, which anybody may cherry-pick.
    async fn is_copy_of_land(&self, commit: &PushedCommit, version: &DraftVersion) -> Result<bool> {
        let client = &self.payer.client;
        let draft = client.draft(version.draft.clone()).await?;
        let Some(seq) = draft.seq else { return Ok(false) };
        let time = commit.parsed().author_in_utc().map(|(_, time)| time);
        Ok(version.number >= draft.newest().saved_as()
            && (!seq.is_on_branch() && self.branch.is_some()
                || commit.marked_version().is_none()
                    && Some(summary(client, seq).await?.header.time) <= time)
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

fn is_left_over(id: GitId, landed: VersionNumber, other_way: &str) -> Error {
    Error::invalid(format!(
        "the draft of commit {id} has landed with other changes, as version {landed}; drop that \
         commit with `git rebase -i`, or {other_way}"
    ))
}

pub(super) fn builds_on_layer(id: GitId) -> Error {
    Error::invalid(format!(
        "this push builds on commit {id} of a draft or a candidate; amend that commit \
         instead, or `git cherry-pick` your own commits onto the branch, or first push that commit alone"
    ))
}

pub(super) fn builds_on_other_branch(id: GitId) -> Error {
    Error::invalid(format!(
        "this push builds on commit {id} of another branch, and would bring that branch's changes \
         along; switch to the branch that you push to, and `git cherry-pick` the commits that you want"
    ))
}
