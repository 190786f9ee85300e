//! The kinds of derived data, and how far each has been derived.

use minicbor::{Decode, Encode};
use trunkline_model::Seq;

use crate::checkpoints::Position;

/// Identifies a kind of derived data.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Kind {
    /// Appears in logs and metrics.
    pub(crate) name: &'static str,
    /// Raise this when the rows change in form or meaning. A program that finds the rows of a version
    /// that it cannot read deletes them, and derives this kind alone again.
    pub(crate) version: u8,
    /// The oldest version whose rows this one keeps and reads.
    pub(crate) oldest_version: u8,
    /// The first byte of every key of this kind. It is never 0, and never used for another kind.
    pub(crate) key_space: u8,
}

impl Kind {
    /// A kind that reads the rows of no other version.
    pub(crate) const fn new(name: &'static str, version: u8, key_space: u8) -> Self {
        Kind { name, version, oldest_version: version, key_space }
    }
}

/// The stored record of how far one kind has been derived. The default is trunk 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Cursor {
    /// The version of the deriver that wrote the rows.
    #[n(0)]
    pub(crate) version: u8,
    /// The newest checkpoint that is derived.
    #[n(1)]
    pub(crate) newest: Position,
    /// The older lands that a fast-forward skipped, and that are not backfilled yet.
    #[n(2)]
    pub(crate) gap: Option<Gap>,
    /// No row comes from a land after this one. It is recorded before the rows are written, so it
    /// also covers what an interrupted derivation left behind.
    #[n(3)]
    pub(crate) furthest: Position,
}

/// A run of older lands whose derived data may be missing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct Gap {
    /// The checkpoint that the backfill has reached.
    #[n(0)]
    pub(crate) filled: Position,
    #[n(1)]
    pub(crate) end: Seq,
}

impl Gap {
    /// Everything up to this number is derived.
    pub fn filled_through(&self) -> Seq {
        self.filled.seq
    }

    /// The last number of the gap.
    pub fn end(&self) -> Seq {
        self.end
    }
}
