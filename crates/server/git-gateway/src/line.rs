//! Where a commit lies in a repository.
//!
//! The commits of `main` form a line, and each release branch leaves that line once. A commit's *height*
//! counts its ancestors and itself. Its *position* is its height, with its branch's number in the top bits.

use std::collections::BTreeSet;
use std::ops::Range;

use trunkline_model::BranchNumber;

use crate::store::CommitRecord;

const HEIGHT_BITS: u32 = 40;
/// The upper half of the numbers of branches is for drafts and candidates.
const LAYER_LINES: u64 = 1 << 23;

pub(crate) fn height(position: u64) -> u64 {
    position % (1 << HEIGHT_BITS)
}

pub(crate) fn is_on_main(position: u64) -> bool {
    position == height(position)
}

pub(crate) fn is_of_layer(position: u64) -> bool {
    position >> HEIGHT_BITS >= LAYER_LINES
}

/// The part of a position that says which branch it is on. It is 0 for `main`.
pub(crate) fn branch_bits(position: u64) -> u64 {
    position - height(position)
}

/// The history of one branch, from the repository's first commit on. The default is that of `main`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Line {
    branch_bits: u64,
    /// The height of the last commit that the branch shares with `main`.
    pub(crate) fork: u64,
}

impl Line {
    pub(crate) fn of_branch(branch: BranchNumber, fork: u64) -> Self {
        Line { branch_bits: u64::from(branch.0) << HEIGHT_BITS, fork }
    }

    /// The line of a draft or a candidate. Those with different forks can share a slot.
    pub(crate) fn of_layer(slot: u64, fork: u64) -> Self {
        Line { branch_bits: (LAYER_LINES + slot % LAYER_LINES) << HEIGHT_BITS, fork }
    }

    pub(crate) fn of(commit: &CommitRecord) -> Self {
        Line { branch_bits: branch_bits(commit.position), fork: commit.fork.unwrap_or(0) }
    }

    pub(crate) fn position(self, height: u64) -> u64 {
        if height > self.fork { self.branch_bits | height } else { height }
    }

    /// The positions of these heights: those on `main`, and those on the branch. Either may be empty.
    pub(crate) fn positions(self, Range { start, end }: Range<u64>) -> [Range<u64>; 2] {
        let first_own = self.fork + 1;
        [start..end.min(first_own), self.branch_bits + start.max(first_own)..self.branch_bits + end]
    }

    /// The greatest height up to `newest` whose position is in the set.
    pub(crate) fn newest_among(self, positions: &BTreeSet<u64>, newest: u64) -> Option<u64> {
        let ranges =
            self.positions(1..newest + 1).into_iter().rev().filter(|range| !range.is_empty());
        ranges
            .filter_map(|range| positions.range(range).next_back())
            .map(|found| height(*found))
            .next()
    }
}
