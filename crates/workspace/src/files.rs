//! A tree, or a part of one, as a flat list of files.

use trunkline_model::{FileEntry, RepoPath};

/// Files, sorted by path.
#[derive(Debug, Clone, Default)]
pub(crate) struct Files(Vec<(RepoPath, FileEntry)>);

impl Files {
    pub(crate) fn from_sorted(files: Vec<(RepoPath, FileEntry)>) -> Self {
        debug_assert!(files.is_sorted_by(|left, right| left.0 < right.0));
        Files(files)
    }

    pub(crate) fn get(&self, path: &RepoPath) -> Option<FileEntry> {
        let at = self.0.binary_search_by(|(known, _)| known.cmp(path));
        at.ok().map(|at| self.0[at].1)
    }

    /// The file at `path`, or all files beneath it.
    pub(crate) fn under(&self, path: &RepoPath) -> &[(RepoPath, FileEntry)] {
        let from = &self.0[self.0.partition_point(|(known, _)| known < path)..];
        &from[..from.partition_point(|(known, _)| path.covers(known))]
    }

    pub(crate) fn has_folder(&self, path: &RepoPath) -> bool {
        self.under(path).first().is_some_and(|(first, _)| first != path)
    }
}
