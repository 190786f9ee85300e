//! What a land costs the replicas, and the most that one land may cost.
//!
//! The size of a request says little about its cost. Every folder above a changed file has a row in
//! the path index, a row in the path history and a tree node, so one path of 4 KB can cost as much
//! as 2,000 ordinary files.

use std::iter::Sum;
use std::ops::Add;

use crate::{Change, RepoPath};

/// A changeset has rows for its header, its change id and its file list.
const ROWS_PER_CHANGESET: u64 = 3;
/// The content id, size and mode of a change, with their framing.
const CHANGE_BYTES: u64 = 48;
/// The memory of one row while a replica judges it, buffers it and hands it to the storage engine.
const ROW_MEMORY_BYTES: u64 = 768;
/// The proposing replica holds a file list as a request, as log entries and as pages of history.
const LIST_COPIES: u64 = 4;

/// The work that a land causes on every replica, apart from its file contents.
///
/// The cost of a stack is the sum of the costs of its changesets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LandCost {
    /// One for each changed file and each distinct folder above one, and a few for each changeset.
    pub rows: u64,
    /// The size of the file lists and messages.
    pub list_bytes: u64,
}

/// A land that costs more than [`LandCost::MAX`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum LandTooLarge {
    /// It has this many rows.
    #[error(
        "the land touches {0} files and folders, and the limit is {max}; land it in parts",
        max = LandCost::MAX.rows
    )]
    Rows(u64),
    /// Its file lists and messages have this many bytes.
    #[error(
        "the land's paths and messages take {mib} MiB, and the limit is {max} MiB; land it in parts",
        mib = .0.div_ceil(1 << 20),
        max = LandCost::MAX.list_bytes >> 20
    )]
    ListBytes(u64),
}

impl LandCost {
    /// The most that one land may cost.
    ///
    /// A land is judged in one step, while all other lands wait. These limits keep that step to a
    /// fraction of a second and its memory to a few hundred MiB.
    pub const MAX: LandCost = LandCost { rows: 300_000, list_bytes: 64 << 20 };

    /// The cost of one changeset. `changes` must be sorted by path, as [`crate::Changes`] are.
    pub fn of(message: &str, changes: &[Change]) -> Self {
        let header = LandCost { rows: ROWS_PER_CHANGESET, list_bytes: message.len() as u64 };
        header + Self::of_each(changes).sum()
    }

    /// Adds the Git commit that a changeset carries beside its message.
    #[must_use]
    pub fn with_git_commit(self, git_commit: Option<&[u8]>) -> Self {
        LandCost { list_bytes: self.list_bytes + git_commit.map_or(0, <[u8]>::len) as u64, ..self }
    }

    /// What each change adds to the cost of the changes before it, for cutting a list into parts.
    /// The first change of a part also pays for all the folders above it.
    pub fn of_each(changes: &[Change]) -> impl Iterator<Item = LandCost> {
        let rows = Self::rows_of_each(changes.iter().map(|change| &change.path));
        changes.iter().zip(rows).map(|(Change { path, copied_from, .. }, rows)| {
            let source = copied_from.as_ref().map_or(0, |source| source.as_bytes().len());
            LandCost { rows, list_bytes: CHANGE_BYTES + (path.as_bytes().len() + source) as u64 }
        })
    }

    /// For each of some sorted paths: 1, plus the folders above it that are above no earlier path.
    pub fn rows_of_each<'a>(
        paths: impl Iterator<Item = &'a RepoPath>,
    ) -> impl Iterator<Item = u64> {
        let mut previous: &[u8] = b"";
        paths.map(RepoPath::as_bytes).map(move |path| {
            // A folder is new unless the previous path has the same bytes up to the folder's `/`.
            let shared = path.iter().zip(previous).take_while(|(own, other)| own == other).count();
            previous = path;
            1 + path[shared..].iter().filter(|byte| **byte == b'/').count() as u64
        })
    }

    /// An estimate of the most memory that the land takes on one replica.
    pub fn memory_bytes(self) -> u64 {
        ROW_MEMORY_BYTES * self.rows + LIST_COPIES * self.list_bytes
    }

    /// Refuses a cost above [`Self::MAX`].
    pub fn check(self) -> Result<(), LandTooLarge> {
        if self.rows > Self::MAX.rows {
            return Err(LandTooLarge::Rows(self.rows));
        }
        if self.list_bytes > Self::MAX.list_bytes {
            return Err(LandTooLarge::ListBytes(self.list_bytes));
        }
        Ok(())
    }
}

impl Add for LandCost {
    type Output = LandCost;

    fn add(self, other: LandCost) -> LandCost {
        LandCost { rows: self.rows + other.rows, list_bytes: self.list_bytes + other.list_bytes }
    }
}

impl Sum for LandCost {
    fn sum<I: Iterator<Item = LandCost>>(costs: I) -> LandCost {
        costs.fold(LandCost::default(), Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Changes;

    #[test]
    fn each_distinct_folder_is_counted_once() {
        let paths = ["a/b/c", "a/b/d", "a/bb/c", "a/e", "ab/c", "f"];
        let changes = paths.map(|path| Change::delete(path.parse().unwrap()));
        let changes = Changes::new(changes.into()).unwrap();
        let rows = Vec::from_iter(LandCost::of_each(&changes).map(|cost| cost.rows));
        assert_eq!(rows, [3, 1, 2, 1, 2, 1]);
    }
}
