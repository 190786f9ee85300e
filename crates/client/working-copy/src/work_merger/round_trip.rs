//! The check that a merge loses none of the user's changes.
//!
//! A three-way merge drops each part of an edit that the other side has already. If the other side is
//! newer than the edit, that part has landed. But `pull --to`, `undo`, `unshelve` and `commit --amend
//! --into` can move an edit to older files. A part that takes back a later change then does nothing, and
//! would be missing when that change returns. So such an edit must survive a merge there and back.

use trunkline_model::{ChangedFiles, RepoPath};

use super::WorkMerger;
use crate::error::{Error, LaterChange, Result};
use crate::merge::{Merged, Merger, Versions};
use crate::work::{FileMerge, NamedFile};

/// Merges only to find out whether each edit survives, and fails for the first that does not.
///
/// It takes our side of each conflict, so that it also reaches the edits that would wait.
pub(crate) struct RoundTrip<'a> {
    pub(super) files: Merger<'a>,
    pub(super) work: &'a WorkMerger<'a>,
    /// What the older files lack.
    pub(super) later_change: LaterChange,
}

impl RoundTrip<'_> {
    fn there_and_back(&self, path: &RepoPath, versions: Versions) -> Result<Merged> {
        let Versions { ancestor, ours, theirs } = versions;
        let there = match self.work.merge_with_labels(path, versions, Default::default)? {
            Merged::Clean(file) => file,
            Merged::Markers(_) => self.files.merge_preferring_ours(versions)?,
            // Such a conflict shows our whole file.
            Merged::Impossible => return Ok(Merged::Clean(ours)),
        };
        let back = Versions { ancestor: theirs, ours: there, theirs: ancestor };
        match self.files.merge_preferring_ours(back)? == ours {
            true => Ok(Merged::Clean(there)),
            false => Err(Error::LostGoingBack(path.clone(), self.later_change)),
        }
    }
}

impl FileMerge for RoundTrip<'_> {
    fn merge(&self, path: &RepoPath, versions: Versions, _: &str) -> Result<Merged> {
        self.there_and_back(path, versions)
    }

    fn trial_merge(&self, versions: Versions) -> Result<Merged> {
        self.work.trial_merge(versions)
    }

    fn is_renamed(&self, old: NamedFile<'_>, new: NamedFile<'_>) -> bool {
        self.work.is_renamed(old, new)
    }

    fn is_mixed_up(&self, changed: &ChangedFiles, path: &RepoPath) -> Result<bool> {
        self.work.is_mixed_up(changed, path)
    }

    fn oppose(&self, _: &RepoPath, _: Versions, _: &str) -> Result<Merged> {
        Ok(Merged::Impossible)
    }
}
