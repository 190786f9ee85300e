//! Refuses the rest of a reviewed commit whose amend has landed outside the commit's draft.
//!
//! An amend can be pushed straight to the branch, and one with a new subject can start another draft.
//! The first draft then knows nothing of the land. So the lands since that draft's base are read, which
//! needs no record that a restore could lose.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_git_format::commit::GitCommit;
use trunkline_model::{DraftChange, DraftVersion, Extensions, Seq, VersionNumber};
use trunkline_protocol::{ErrorCode, Freshness, LogRequest, Result, Summary, VersionSearch};

use super::commits::{PushedCommit, change_id, change_id_line};
use super::foreign_commits::{find_version, is_left_over};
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

/// The version that lies directly beneath each version. It always has a lower number.
type Parents = BTreeMap<VersionNumber, Option<VersionNumber>>;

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
        let parents = if from > oldest { self.parents(commits).await? } else { Parents::new() };
        while from > oldest {
            let limit = (from.0 - oldest.0).min(LOG_PAGE_LANDS[1].into()) as u32;
            // A restored replica has no history of a folder at first, and a few lands need none.
            let folder = Some(self.repository.name.folder()).filter(|_| limit == LOG_PAGE_LANDS[1]);
            let page =
                client.log(LogRequest { from, path: folder.unwrap_or_default(), limit }).await?;
            let Some(last) = page.last() else { break };
            from = Seq(last.seq.0 - 1);
            stream::iter(0..page.len())
                .map(|place| self.check_land(&page[place], commits, &parents))
                .buffered(FILE_LISTS_AT_ONCE)
                .try_collect::<()>()
                .await?;
        }
        Ok(())
    }

    /// Covers the commits' versions and all versions beneath them.
    async fn parents(&self, commits: &[ReviewedCommit<'_>]) -> Result<Parents> {
        let versions = commits.iter().flat_map(|it| &it.unlanded);
        let mut parents = Parents::from_iter(versions.map(|it| (it.number, it.parent)));
        let mut wanted = Vec::from_iter(parents.values().flatten().copied());
        while let Some(number) = wanted.pop() {
            if let Entry::Vacant(entry) = parents.entry(number) {
                let version = find_version(&self.payer.client, number).await?;
                wanted.extend(*entry.insert(version.and_then(|it| it.parent)));
            }
        }
        Ok(parents)
    }

    /// Refuses each commit of which this land is an amend, unless it is a second try of the land.
    async fn check_land(
        &self,
        land: &Summary,
        commits: &[ReviewedCommit<'_>],
        parents: &Parents,
    ) -> Result<()> {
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
        let (mut landed, mut known, mut sources) = (None, HashMap::new(), None);
        for reviewed in commits.iter().filter(|it| !it.lands.contains(&land.seq)) {
            let Some(least) =
                likeness_of_an_amend(reviewed, land, carried.as_ref(), &landed_versions)
            else {
                continue;
            };
            let commit = reviewed.commit;
            let versions = Vec::from_iter(reviewed.unlanded.iter().filter(|it| it.base < land.seq));
            let landed = match &landed {
                Some(files) => files,
                None => landed.insert(self.landed_files(land.seq).await?),
            };
            // An amend replaces its commit, so the land of another commit of the same stack is none.
            let mut siblings = HashSet::new();
            if least == Likeness::SomeEdits {
                let sources = match &sources {
                    Some(numbers) => numbers,
                    None => sources.insert(self.sources(carried.as_ref(), &landed_versions).await?),
                };
                if !versions.iter().any(|it| sources.contains(&it.number)) {
                    siblings = stacked_with(sources, parents);
                }
            }
            let mut compared = Vec::new();
            for version in versions.iter().filter(|it| !siblings.contains(&it.number)) {
                let likeness = match known.get(&version.number) {
                    Some(likeness) => *likeness,
                    None => self.likeness(version, land.seq, landed).await?,
                };
                known.insert(version.number, likeness);
                compared.push((version.number, likeness));
            }
            let is_recognized = compared.iter().any(|it| it.1 >= least);
            if least == Likeness::Content {
                // The subject is the same, so only the edits tell which version has landed.
                let copies = compared.iter().filter(|it| it.1 >= Likeness::AllEdits);
                siblings = stacked_with(&copies.map(|it| it.0).collect(), parents);
                compared.retain(|it| !siblings.contains(&it.0));
            }
            // A push with the commit's author, date and subject need not share an edit with it.
            let is_namesake =
                least == Likeness::Content && carried.is_some() && commit.change_id.is_none();
            compared.retain(|it| it.1 < Likeness::WholePatch && (is_namesake || it.1 >= least));
            let amended = Vec::from_iter(compared.iter().map(|it| it.1));
            if amended.is_empty() {
                continue;
            }
            let unrelated = Vec::from_iter(versions.iter().copied().filter(|it| {
                siblings.contains(&it.number) || is_recognized && known[&it.number] < least
            }));
            if self.repeats_any(commit, &unrelated).await? {
                // The commit has been reviewed as it is, as after a split.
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

    /// The versions that were saved for the commit which a land carries, or else those of its draft.
    async fn sources(
        &self,
        carried: Option<&GitCommit<'_>>,
        landed_versions: &[DraftVersion],
    ) -> Result<HashSet<VersionNumber>> {
        Ok(match carried.map(GitCommit::lasting_id) {
            Some(hash) => self.pushed_versions(&[hash]).await?.into_values().flatten().collect(),
            None => landed_versions.iter().map(|it| it.number).collect(),
        })
    }

    /// Whether the commit makes all edits of one of the versions, and no others. In doubt it does not.
    async fn repeats_any(&self, commit: &PushedCommit, versions: &[&DraftVersion]) -> Result<bool> {
        let digest = commit.changes.digest();
        if versions.iter().any(|it| it.digest == digest) {
            return Ok(true);
        }
        'versions: for version in versions {
            let changes = match self.payer.client.draft_changes(version.number).await {
                Err(error) if error.code == ErrorCode::NotFound => continue,
                changes => changes?,
            };
            let paths = changes.iter().map(|it| &it.change.path);
            if !paths.eq(commit.changes.iter().map(|it| &it.path)) {
                continue;
            }
            for (saved, pushed) in changes.iter().zip(commit.changes.iter()) {
                let parent = self.file_in_parent(commit, &pushed.path).await?;
                let files = [saved.before, saved.change.file, parent, pushed.file];
                if !self.are_same_edits(files).await? {
                    continue 'versions;
                }
            }
            return Ok(true);
        }
        Ok(false)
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
        let mut found =
            self.compare([replaced, file, *before, change.file], likeness_of_texts).await?;
        // An amend may add more lines than the version had.
        if found == Some(Likeness::Nothing)
            && self.compare([*before, change.file, replaced, file], repeats_edit).await?
                == Some(true)
        {
            found = Some(Likeness::SomeEdits);
        }
        let most = match file.map(|it| it.mode) == change.file.map(|it| it.mode) {
            true => Likeness::WholePatch,
            false => Likeness::SomeEdits,
        };
        Ok(Some(found.unwrap_or(Likeness::Unknown).min(most)))
    }
}

/// The versions that lie above or beneath one of these.
fn stacked_with(versions: &HashSet<VersionNumber>, parents: &Parents) -> HashSet<VersionNumber> {
    let (mut above, mut beneath) = (HashSet::new(), HashSet::new());
    for (number, parent) in parents {
        if parent.is_some_and(|it| versions.contains(&it) || above.contains(&it)) {
            above.insert(*number);
        }
    }
    for (number, parent) in parents.iter().rev() {
        if versions.contains(number) || beneath.contains(number) {
            beneath.extend(*parent);
        }
    }
    &above | &beneath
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
