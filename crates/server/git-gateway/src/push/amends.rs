//! Refuses the rest of a reviewed commit whose amend has landed outside the commit's draft.
//!
//! An amend can be pushed straight to the branch, and one with a new subject can start another draft.
//! The first draft then knows nothing of the land. So the lands since that draft's base are read, which
//! needs no record that a restore could lose.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_git_format::commit::GitCommit;
use trunkline_model::{DraftChange, DraftVersion, Extensions, Seq};
use trunkline_protocol::{ErrorCode, Freshness, LogRequest, Result, Summary, VersionSearch};

use super::commits::{PushedCommit, change_id, change_id_line};
use super::foreign_commits::is_left_over;
use super::land::PushInProgress;
use super::stacks::{Files, has_same_context, is_same_edit, repeats_edit};
use crate::layers::marked_version;
use crate::limits::{FILE_LISTS_AT_ONCE, LOG_PAGE_LANDS};

/// A pushed commit, and what has become of its drafts on this branch.
pub(super) struct ReviewedCommit<'a> {
    pub(super) commit: &'a PushedCommit,
    /// The versions of those drafts that have not landed.
    pub(super) unlanded: Vec<DraftVersion>,
    /// The lands of the others.
    pub(super) lands: Vec<Seq>,
}

/// How much a land has in common with a version, from least to most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Likeness {
    Nothing,
    /// One of the version's contents has landed at another path.
    Content,
    SomeEdits,
    /// The version has expired, or a file is too large to compare.
    Unknown,
    /// The edits are the same, but the lines around them differ. A pull keeps such a version's commit.
    AllEdits,
    /// A pull drops such a version's commit.
    WholePatch,
}

impl Likeness {
    /// Whether a pull may keep the version's commit with just the land's edits, once the land is reverted.
    pub(super) fn may_outlast_a_pull(self) -> bool {
        matches!(self, Likeness::Unknown | Likeness::AllEdits)
    }
}

impl PushInProgress<'_> {
    pub(super) async fn check_amends(&self, commits: &[ReviewedCommit<'_>]) -> Result<()> {
        let client = &self.payer.client;
        let bases = commits.iter().flat_map(|it| &it.unlanded).map(|version| version.base);
        let Some(oldest) = bases.min() else { return Ok(()) };
        let mut from = client.head_above(oldest, Freshness::Confirmed).await?;
        while from > oldest {
            let limit = (from.0 - oldest.0).min(LOG_PAGE_LANDS[1].into()) as u32;
            // A restored replica has no history of a folder at first, and a few lands need none.
            let folder = Some(self.repository.name.folder()).filter(|_| limit == LOG_PAGE_LANDS[1]);
            let page =
                client.log(LogRequest { from, path: folder.unwrap_or_default(), limit }).await?;
            let Some(last) = page.last() else { break };
            from = Seq(last.seq.0 - 1);
            stream::iter(0..page.len())
                .map(|place| self.check_land(&page[place], commits))
                .buffered(FILE_LISTS_AT_ONCE)
                .try_collect::<()>()
                .await?;
        }
        Ok(())
    }

    /// Refuses each commit of which this land is an amend, unless it is a second try of the land.
    async fn check_land(&self, land: &Summary, commits: &[ReviewedCommit<'_>]) -> Result<()> {
        let (client, header) = (&self.payer.client, &land.header);
        let carried = header.extensions.get(Extensions::GIT_COMMIT);
        let carried = carried.and_then(|raw| GitCommit::parse(raw).ok());
        let mut versions = commits.iter().flat_map(|it| &it.unlanded);
        let mut landed_versions = Vec::new();
        if carried.is_none()
            && versions.any(|it| it.base < land.seq && it.actor.name == header.author)
        {
            match client.draft(header.change_id.clone()).await {
                Err(error) if error.code == ErrorCode::NotFound => {}
                draft => landed_versions = draft?.versions,
            }
        }
        let (mut landed, mut known) = (None, HashMap::new());
        for reviewed in commits.iter().filter(|it| !it.lands.contains(&land.seq)) {
            let Some(least) =
                likeness_of_an_amend(reviewed, land, carried.as_ref(), &landed_versions)
            else {
                continue;
            };
            let landed = match &landed {
                Some(files) => files,
                None => landed.insert(self.landed_files(land.seq).await?),
            };
            let (commit, mut amended) = (reviewed.commit, Vec::new());
            let digest = commit.changes.digest();
            for version in reviewed.unlanded.iter().filter(|it| it.base < land.seq) {
                let likeness = match known.get(&version.number) {
                    Some(likeness) => *likeness,
                    None => self.likeness(version, land.seq, landed).await?,
                };
                known.insert(version.number, likeness);
                if likeness < least && version.digest == digest {
                    // The commit has been reviewed as it is, as after a split.
                    amended.clear();
                    break;
                }
                amended
                    .extend(Some(likeness).filter(|it| (least..Likeness::WholePatch).contains(it)));
            }
            if amended.is_empty() {
                continue;
            }
            let is_leftover = if self.repeats_land(commit, land.seq, landed).await? {
                amended.iter().any(|it| it.may_outlast_a_pull()) && !commit.has_author_of(header)
            } else {
                amended.iter().any(|it| *it < Likeness::AllEdits)
                    || self.has_edit_of_land(commit, land.seq, landed).await?
            };
            if is_leftover && self.find(commit.id).await?.is_none() {
                return Err(is_left_over(commit.id, format_args!("land {}", land.seq)));
            }
        }
        Ok(())
    }

    async fn has_edit_of_land(
        &self,
        commit: &PushedCommit,
        land: Seq,
        landed: &Files,
    ) -> Result<bool> {
        for change in commit.changes.iter() {
            if let Some(&file) = landed.get(&change.path)
                && self.has_edit(commit, change, Seq(land.0 - 1), file).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Compares a version with a land, whose files in this clone's folder are `landed`.
    pub(super) async fn likeness(
        &self,
        version: &DraftVersion,
        land: Seq,
        landed: &Files,
    ) -> Result<Likeness> {
        let mut changes = match self.payer.client.draft_changes(version.number).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(Likeness::Unknown),
            changes => changes?,
        };
        let folder = self.repository.name.folder();
        changes.retain(|it| folder.covers(&it.change.path));
        let shared = changes.iter().filter(|it| landed.contains_key(&it.change.path)).count();
        if shared == 0 {
            let contents = landed.values().flatten().filter(|it| it.size > 0).map(|it| it.content);
            let contents = HashSet::<_>::from_iter(contents);
            let mut files = changes.iter().filter_map(|it| it.change.file);
            let is_moved = files.any(|file| contents.contains(&file.content));
            return Ok(if is_moved { Likeness::Content } else { Likeness::Nothing });
        }
        let of_files: Vec<Option<Likeness>> = stream::iter(0..changes.len())
            .map(|place| self.likeness_of_file(&changes[place], land, landed))
            .buffered(FILE_LISTS_AT_ONCE)
            .try_collect()
            .await?;
        let mut least = of_files.iter().map(|it| it.unwrap_or(Likeness::AllEdits)).min();
        if shared < landed.len() {
            least = Some(Likeness::Nothing);
        }
        let shares_edit = of_files.iter().any(|it| *it > Some(Likeness::Nothing));
        Ok(least.max(shares_edit.then_some(Likeness::SomeEdits)).unwrap_or(Likeness::Nothing))
    }

    /// The result is `None` if an earlier land had made this change already.
    async fn likeness_of_file(
        &self,
        DraftChange { change, before, .. }: &DraftChange,
        land: Seq,
        landed: &Files,
    ) -> Result<Option<Likeness>> {
        let replaced = self.payer.client.find_file(Seq(land.0 - 1), &change.path).await?;
        let Some(&file) = landed.get(&change.path) else {
            return Ok((replaced != change.file).then_some(Likeness::Nothing));
        };
        if (replaced, file) == (*before, change.file) {
            return Ok(Some(Likeness::WholePatch));
        }
        let found = self.compare([replaced, file, *before, change.file], likeness_of_texts).await?;
        let most = match file.map(|it| it.mode) == change.file.map(|it| it.mode) {
            true => Likeness::WholePatch,
            false => Likeness::SomeEdits,
        };
        Ok(Some(found.unwrap_or(Likeness::Unknown).min(most)))
    }
}

/// The texts are a file before and after a land, and before and after a version.
fn likeness_of_texts(texts: &[Vec<u8>; 4]) -> Option<Likeness> {
    Some(if has_same_context(texts) {
        Likeness::WholePatch
    } else if is_same_edit(texts) {
        Likeness::AllEdits
    } else if repeats_edit(texts)? {
        Likeness::SomeEdits
    } else {
        Likeness::Nothing
    })
}

/// How much the land must have in common with a version of the commit to be its amend, if it can be one.
/// An amend keeps the author's date, but so do unrelated commits that a script makes within one second.
fn likeness_of_an_amend(
    ReviewedCommit { commit, unlanded, .. }: &ReviewedCommit<'_>,
    land: &Summary,
    carried: Option<&GitCommit<'_>>,
    landed_versions: &[DraftVersion],
) -> Option<Likeness> {
    let message = &land.header.message;
    let id = carried.map_or_else(|| change_id_line(message), |it| change_id(it, message));
    let mark = carried.and_then(marked_version);
    if id.is_some() && id == commit.change_id.as_deref()
        || unlanded.iter().any(|it| Some(it.number) == mark)
    {
        return Some(Likeness::Nothing);
    }
    let parsed = commit.parsed();
    let was_pushed_by_author = |version: &DraftVersion| {
        version.pushed_commit == Some(parsed.lasting_id_with(&version.message).0.into())
    };
    let has_author = carried.is_some_and(|it| it.author_line() == parsed.author_line())
        || landed_versions.iter().any(was_pushed_by_author);
    let has_subject =
        VersionSearch::subject_of(message) == VersionSearch::subject_of(&commit.message);
    has_author.then_some(if has_subject && id.is_none() {
        Likeness::Content
    } else {
        Likeness::SomeEdits
    })
}
