//! Finds the versions for which a commit without a change id was pushed under release 0.2.0.
//!
//! That release kept only the commit's message and files. So a commit belongs to such a version if it
//! has the version's subject, is not younger than the version, and still holds one of its edits.

use std::collections::{BTreeSet, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::{DraftVersion, VersionNumber};
use trunkline_protocol::{GitIndexRequest, Result, VersionSearch};

use super::commits::PushedCommit;
use super::foreign_commits::find_version;
use super::land::PushInProgress;
use super::stacks::{Files, files_of};
use crate::limits::FILE_LISTS_AT_ONCE;

impl PushInProgress<'_> {
    /// This branch's versions from release 0.2.0 that have the subject of one of the commits, oldest first.
    pub(super) async fn find_old_versions(
        &self,
        commits: &[PushedCommit],
    ) -> Result<Vec<DraftVersion>> {
        let commits = Vec::from_iter(commits.iter().filter(|it| it.change_id.is_none()));
        let Some(earliest) = commits.iter().filter_map(|it| it.parsed().author_time()).min() else {
            return Ok(Vec::new());
        };
        let subjects = Vec::from_iter(
            commits.iter().map(|it| VersionSearch::short_subject_of(&it.message).to_owned()),
        );
        let search = VersionSearch {
            author: String::new(),
            subject: String::new(),
            earliest,
            latest: earliest,
            pushed_subjects: Some(subjects),
        };
        let found = self.payer.ask_git_index(GitIndexRequest::FindVersions(search)).await?;
        let versions: Vec<_> = stream::iter(found.versions.unwrap_or_default())
            .map(|number| find_version(&self.payer.client, number))
            .buffered(FILE_LISTS_AT_ONCE)
            .try_collect()
            .await?;
        let versions = versions.into_iter().flatten();
        Ok(versions.filter(|it| it.base.branch() == self.branch_number()).collect())
    }

    /// Those of `old` that the commit was pushed for, and those that may be amends of them.
    pub(super) async fn old_versions_of(
        &self,
        commit: &PushedCommit,
        old: &[DraftVersion],
    ) -> Result<BTreeSet<VersionNumber>> {
        let mut found = BTreeSet::new();
        let (None, Some(time)) = (&commit.change_id, commit.parsed().author_time()) else {
            return Ok(found);
        };
        let subject = VersionSearch::short_subject_of(&commit.message);
        let mut pushed_paths = HashSet::new();
        for version in old {
            if VersionSearch::short_subject_of(&version.message) != subject
                || version.time.0 < time.0.saturating_sub(VersionSearch::CLOCK_SKEW_SECONDS)
            {
                continue;
            }
            let files = files_of(&self.payer.client, version.number).await?;
            let was_pushed = self.holds_edit_of(commit, version, &files).await?;
            let mut paths = files.into_keys().map(|path| (&version.actor.name, path));
            if was_pushed {
                pushed_paths.extend(paths);
            } else if !paths.any(|path| pushed_paths.contains(&path)) {
                continue;
            }
            found.insert(version.number);
        }
        Ok(found)
    }

    async fn holds_edit_of(
        &self,
        commit: &PushedCommit,
        version: &DraftVersion,
        files: &Files,
    ) -> Result<bool> {
        // Edits cannot be compared if the version has expired, or if the file has been renamed.
        let in_doubt = version.actor.name == self.caller.grant.name
            && commit.parsed().author_time() <= Some(version.time);
        if files.is_empty() {
            return Ok(in_doubt);
        }
        for change in commit.changes.iter() {
            let holds_edit = match files.get(&change.path) {
                Some(&edited) => self.has_edit(commit, change, version.base, edited).await?,
                None if !in_doubt => false,
                None if self.file_in_parent(commit, &change.path).await?.is_some() => {
                    self.payer.client.find_file(version.base, &change.path).await?.is_none()
                }
                None => files.values().any(|file| *file == change.file),
            };
            if holds_edit {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
