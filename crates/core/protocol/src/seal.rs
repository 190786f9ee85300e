//! The record by which a cluster's blob stores are recognised.

use minicbor::{Decode, Encode};
use trunkline_model::TrunkId;

/// A hash of the first blob store's address, and one of the second's.
pub type StoreLocations = (u64, Option<u64>);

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
    /// Where the cluster's stores are. It is absent below feature level 6.
    #[n(3)]
    pub locations: Option<StoreLocations>,
    /// If the only store is a bucket, the number of the newest seal that was read back from it.
    #[n(4)]
    pub read_back: Option<u64>,
}
