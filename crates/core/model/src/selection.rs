//! The part of the repository that a job or a working copy asks for.

use crate::{InvalidPath, RepoPath, encode_as};

/// A set of files and whole folders. It is sorted, and no path in it covers another.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Selection(Vec<RepoPath>);

encode_as!(Selection, |selection| &selection.0, |paths: Vec<RepoPath>| {
    Ok::<_, InvalidPath>(Selection::from(paths))
});

impl Selection {
    /// The whole repository.
    pub fn everything() -> Self {
        Selection(vec![RepoPath::root()])
    }

    /// The selected paths, in order.
    pub fn paths(&self) -> &[RepoPath] {
        &self.0
    }

    /// Whether `path` is selected, itself or through a folder above it.
    pub fn covers(&self, path: &RepoPath) -> bool {
        let not_after = self.0.partition_point(|selected| selected <= path);
        self.0[..not_after].last().is_some_and(|selected| selected.covers(path))
    }

    /// Whether some file could be in both selections.
    pub fn intersects(&self, other: &Selection) -> bool {
        other.0.iter().any(|path| self.overlaps(path))
    }

    /// Whether `path` is selected, or is a folder above something that is.
    pub fn overlaps(&self, path: &RepoPath) -> bool {
        let next = self.0.get(self.0.partition_point(|selected| selected <= path));
        self.covers(path) || next.is_some_and(|selected| path.covers(selected))
    }
}

impl From<Vec<RepoPath>> for Selection {
    fn from(mut paths: Vec<RepoPath>) -> Self {
        paths.sort_unstable();
        paths.dedup_by(|later, kept| kept.covers(later));
        Selection(paths)
    }
}

impl FromIterator<RepoPath> for Selection {
    fn from_iter<I: IntoIterator<Item = RepoPath>>(paths: I) -> Self {
        Vec::from_iter(paths).into()
    }
}
