//! The record by which a cluster's blob stores are recognised.

use minicbor::{Decode, Encode};
use trunkline_model::TrunkId;

/// Names an empty file, by which a blob store is told from any other, and from an older copy of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct Seal {
    /// The trunk whose leader wrote the file.
    #[n(0)]
    pub trunk: TrunkId,
    /// Counts that trunk's seals.
    #[n(1)]
    pub number: u64,
    /// If one of two folders was down, that store's id and the number of its last seal.
    #[n(2)]
    pub left_out: Option<(u64, u64)>,
    /// Where a leader of feature level 6 found the stores. Stored seals have it, and nothing reads it.
    #[n(3)]
    pub locations: Option<(u64, Option<u64>)>,
    /// If the only store is a bucket, the number of the newest seal that was read back from it.
    #[n(4)]
    pub read_back: Option<u64>,
}
