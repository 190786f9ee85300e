//! The record by which a blob store's folder is recognised.

use minicbor::{Decode, Encode};
use trunkline_model::TrunkId;

/// Names an empty file, by which a blob store's folder is told from an older copy of it.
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
}
