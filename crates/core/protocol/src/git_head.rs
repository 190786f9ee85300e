//! How Git gateways agree that a repository's head never goes back.

use minicbor::{Decode, Encode};
use trunkline_model::Seq;

/// A gateway is about to offer a land's commit as a repository's head.
///
/// The reply is the newest land that any gateway has offered there. It is `None` if no offer is
/// recorded, and a gateway must then offer the trunk's head.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct GitHeadOffer {
    /// A hash of the repository's name.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub repository: [u8; 16],
    /// The land. With 0, the call only reads the record.
    #[n(1)]
    pub seq: Seq,
}
