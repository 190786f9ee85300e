//! Refuses a push that would bring along a commit of a draft or of another branch.
//!
//! The pushed commit itself may come from anywhere, because the user has named it. No verdict may depend
//! on what earlier requests have left in this gateway, so every branch is derived before the commits
//! are read. The commit of a draft [names its version](crate::layers::marked_version).

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fmt::Display;

use futures::{StreamExt, TryStreamExt, stream, try_join};
use trunkline_client::Client;
use trunkline_git_format::GitId;
use trunkline_model::{ChangesDigest, DraftState, DraftVersion, Layer, Seq, VersionNumber, codec};
use trunkline_protocol::{
    Error, ErrorCode, GitIndexRequest, LayerObject, LayerRole, Result, VersionSearch,
};

use super::amends::ReviewedCommit;
use super::commits::PushedCommit;
use super::land::PushInProgress;
use super::stacks::may_change_any;
use crate::layer_objects::id_across_rebases;
use crate::limits::FILE_LISTS_AT_ONCE;
use crate::trunk::summary;

type PushedVersions = HashMap<GitId, BTreeSet<VersionNumber>>;

impl PushInProgress<'_> {
    /// `destination` is the name of the ref that is pushed to.
    pub(super) async fn check_commits_of_drafts(
        &self,
        destination: &str,
        is_for_review: bool,
    ) -> Result<()> {
        if let Some(pushed) = self.chain.commits.last().filter(|_| !is_for_review) {
            self.check_version_is_known(pushed).await?;
            self.check_is_one_whole_draft(pushed).await?;
        }
        // A push for review may name such a commit, which then starts a new draft.
        let count = self.chain.commits.len().saturating_sub(is_for_review.into());
        let hashes =
            Vec::from_iter(self.chain.commits[..count].iter().map(|it| it.parsed().lasting_id()));
        let pushes = &self.pushed_versions(&hashes).await?;
        let old = &self.find_old_versions(&self.chain.commits[..count]).await?;
        let reviewed: Vec<_> = stream::iter(0..count)
            .map(|place| {
                self.check_is_no_leftover(&self.chain.commits[place], pushes, old, is_for_review)
            })
            .buffered(FILE_LISTS_AT_ONCE)
            .try_collect()
            .await?;
        // A push for review lands nothing, and would have to read the lands of every rebase.
        if !is_for_review {
            let reviewed = reviewed.into_iter().filter(|it| !it.unlanded.is_empty());
            self.check_amends(&Vec::from_iter(reviewed)).await?;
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

    /// The versions that are recorded for these hashes of pushed commits.
    pub(super) async fn pushed_versions(&self, hashes: &[GitId]) -> Result<PushedVersions> {
        let distinct = Vec::from_iter(hashes.iter().copied().collect::<HashSet<_>>());
        let mut versions = PushedVersions::new();
        for record in self.payer.find_layer_objects(&distinct).await? {
            if let (LayerRole::PushedCommit, Layer::Draft(number)) = (record.role, record.layer) {
                versions.entry(GitId(record.id)).or_default().insert(number);
            }
        }
        Ok(versions)
    }

    /// If a draft was amended or merged before it landed, `git pull --rebase` keeps its earlier
    /// commits, with all that was taken out of the draft or has been backed out since.
    /// So a commit with the change id or the hash of such a draft may only repeat its land.
    async fn check_is_no_leftover<'a>(
        &self,
        commit: &'a PushedCommit,
        pushes: &PushedVersions,
        old: &[DraftVersion],
        is_for_review: bool,
    ) -> Result<ReviewedCommit<'a>> {
        let (client, parsed) = (&self.payer.client, commit.parsed());
        let pushed = pushes.get(&parsed.lasting_id()).cloned().unwrap_or_default();
        let mut drafts = self.drafts_of_change_id(commit).await?;
        let related = &pushed | &self.old_versions_of(commit, old).await?;
        for &number in &related {
            let is_known = drafts.iter().flat_map(|it| &it.versions).any(|it| it.number == number);
            if !is_known
                && let Some(version) = find_version(client, number).await?
                // A script can give one date and subject to commits with other change ids and files.
                && (commit.change_id.is_none() || may_change_any(client, number, &commit.paths()).await?)
            {
                drafts.push(client.draft(version.draft).await?);
            }
        }
        let unlanded = drafts.iter().filter(|it| it.seq.is_none()).flat_map(|it| &it.versions);
        let unlanded =
            Vec::from_iter(unlanded.filter(|it| it.base.branch() == self.branch_number()).cloned());
        // Without a change id, an amend starts another draft. A commit on top of its namesake is no amend.
        let namesakes = Vec::from_iter(unlanded.iter().filter(|it| {
            related.contains(&it.number)
                && it.parent.is_none_or(|parent| !related.contains(&parent))
        }));
        for draft in &drafts {
            let Some(seq) = draft.seq.filter(|seq| seq.branch() == self.branch_number()) else {
                continue;
            };
            let landed = draft.newest();
            let earlier = draft.versions.iter().chain(namesakes.iter().copied());
            let mut earlier = Vec::from_iter(
                earlier.filter(|it| it.number < landed.number && it.digest != landed.digest),
            );
            if earlier.is_empty() {
                continue;
            }
            let own =
                Vec::from_iter(draft.versions.iter().filter(|it| pushed.contains(&it.number)));
            let header = summary(client, seq).await?.header;
            let may_be_second_try = if own.is_empty() {
                // A cherry-pick of the land has the draft's change id too, but never an earlier date.
                earlier.retain(|_| !commit.has_author_of(&header));
                Some(header.time) <= parsed.author_time()
            } else {
                // A pull drops a commit that has landed as it was pushed, so the user has brought it back.
                earlier.retain(|it| pushed.contains(&it.number));
                own.iter().any(|it| it.digest == landed.digest)
            };
            if may_be_second_try && self.is_second_try(commit, seq, &earlier).await? {
                continue;
            }
            let has_new_draft = is_for_review
                && (self.draft_of(commit, self.base().await?.0).await?)
                    .is_some_and(|it| it.seq.is_none());
            if !has_new_draft && self.find(commit.id).await?.is_none() {
                return Err(is_left_over(commit.id, format_args!("version {}", landed.number)));
            }
        }
        Ok(ReviewedCommit {
            commit,
            unlanded,
            lands: drafts.iter().filter_map(|it| it.seq).collect(),
        })
    }

    /// Whether the commit repeats the land, and is not what a pull has kept of an `earlier` version.
    async fn is_second_try(
        &self,
        commit: &PushedCommit,
        land: Seq,
        earlier: &[&DraftVersion],
    ) -> Result<bool> {
        let landed = self.landed_files(land).await?;
        if !self.repeats_land(commit, land, &landed).await? {
            return Ok(false);
        }
        for version in earlier {
            if self.likeness(version, land, &landed).await?.may_outlast_a_pull() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The records by which a later push knows that these fetched drafts have landed on the trunk.
    pub(super) fn landed_marks(&self) -> Vec<LayerObject> {
        let commits = self.chain.commits.iter().filter(|_| self.branch.is_none());
        Vec::from_iter(commits.filter_map(|commit| {
            let number = commit.marked_version()?;
            let id = id_of_landed_mark(number, commit.changes.digest()).0;
            Some(LayerObject { id, role: LayerRole::PushedCommit, layer: Layer::Draft(number) })
        }))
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
        Ok(commit.is_candidate() || !self.fetched_versions(commit).await?.is_empty())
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

    /// Release 0.2.0 marked no commit, and `git commit --amend --author` removes a mark. Such a commit's
    /// versions are found by the author's name, the author's date and the subject.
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
        let search = VersionSearch {
            author: author.to_owned(),
            subject,
            earliest,
            latest: time,
            pushed_subjects: None,
        };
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
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        // A job whose name in Git is that of its token can make commits within the second of a save.
        let was_pushed = !self.pushed_versions(&[parsed.lasting_id()]).await?.is_empty();
        let mut versions = Vec::new();
        for number in numbers {
            let Some(version) = find_version(client, number).await? else { continue };
            let is_original = (version.marks_git_commit.is_some()
                || version.pushed_commit.is_some())
                && !parsed.author_address().is_empty()
                && (was_pushed
                    || parsed.is_committed_by_author()
                        && !may_change_any(client, number, &commit.paths()).await?);
            if !is_original {
                versions.push(version);
            }
        }
        Ok(versions)
    }

    /// On a release branch, the commit of a version that has landed on the trunk is a backport. Without a mark, a
    /// version that landed within the second of its date looks like its land, which anybody may cherry-pick.
    async fn is_copy_of_land(&self, commit: &PushedCommit, version: &DraftVersion) -> Result<bool> {
        let client = &self.payer.client;
        if self.branch.is_some() {
            let ids = [version.digest, commit.changes.digest()]
                .map(|it| id_of_landed_mark(version.number, it));
            if !self.pushed_versions(&ids).await?.is_empty() {
                return Ok(self.hidden_version(commit, version).await?.is_none());
            }
        }
        let draft = client.draft(version.draft.clone()).await?;
        let Some(seq) = draft.seq else { return Ok(false) };
        let time = commit.parsed().author_in_utc().map(|(_, time)| time);
        Ok((version.number >= draft.newest().saved_as()
            || commit.changes.digest() == draft.newest().digest)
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

fn id_of_landed_mark(number: VersionNumber, changes: ChangesDigest) -> GitId {
    let hash = blake3::hash(&codec::encode(&(number, changes)));
    GitId(*hash.as_bytes().first_chunk().expect("a hash is longer than a Git id"))
}

pub(super) fn is_left_over(id: GitId, landed: impl Display) -> Error {
    Error::invalid(format!(
        "the draft of commit {id} has landed with other changes, as {landed}; drop that \
         commit with `git rebase -i`, or commit its changes afresh, as with `git reset --soft HEAD^` \
         and `git commit`"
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
