//! What a replay needs from outside: the merge of one file's contents.

use trunkline_model::{ChangedFiles, FileEntry, RepoPath};

use super::ConflictCause;
use crate::error::Result;
use crate::merge::{Merged, Versions};

/// A path, and the file that one side has there.
pub(crate) type NamedFile<'a> = (&'a RepoPath, Option<FileEntry>);

/// Merges file contents. `label` names our side in conflict markers.
pub(crate) trait FileMerge {
    fn merge(&self, path: &RepoPath, versions: Versions, label: &str) -> Result<Merged>;

    /// Merges as plain text, whatever the file's attributes are. The result is only for comparing.
    fn trial_merge(&self, versions: Versions) -> Result<Merged>;

    /// Makes one conflict of the whole file. One side lacks it, or has another file of that name.
    fn oppose(&self, path: &RepoPath, versions: Versions, label: &str) -> Result<Merged>;

    /// Whether the contents show that `new` is `old` under another name.
    fn is_renamed(&self, old: NamedFile<'_>, new: NamedFile<'_>) -> bool;

    /// Whether the contents suggest that the edit has put another file in the place of the old one.
    fn is_mixed_up(&self, changed: &ChangedFiles, path: &RepoPath) -> Result<bool>;
}

/// What the working file holds after a merge has failed, and why.
pub(super) fn shown_conflict(
    merged: Merged,
    ours: Option<FileEntry>,
) -> (Option<FileEntry>, ConflictCause) {
    match merged {
        Merged::Markers(file) => (Some(file), ConflictCause::Markers),
        Merged::Clean(_) | Merged::Impossible => (ours, ConflictCause::Unconfirmed),
    }
}
