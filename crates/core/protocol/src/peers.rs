//! How node caches find each other through a regional cache, and what they ask of each other.

use std::net::SocketAddr;
use std::time::Duration;

use minicbor::{Decode, Encode};
use trunkline_model::ObjectId;

/// A node cache is named to others for this long after its newest offer.
pub const PEER_OFFER_LIFETIME: Duration = Duration::from_secs(50);

/// Admits its holder to one node cache's contents of one trunk.
pub type PeerSecret = [u8; 32];

/// A download that a node cache will share with others.
#[derive(Clone, Encode, Decode)]
pub struct PeerOffer {
    /// Where the node cache listens.
    #[n(0)]
    pub address: SocketAddr,
    /// Its self-signed certificate, which is also its identity.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub certificate: Vec<u8>,
    /// What a caller must show.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub secret: PeerSecret,
    /// The node cache's own number for the download.
    #[n(3)]
    pub number: u64,
}

/// Offers a download, and asks for earlier offers of the same objects.
#[derive(Encode, Decode)]
pub struct FindPeersCall {
    /// The caller's offer.
    #[n(0)]
    pub own: PeerOffer,
    /// The starts of a sample of the objects' ids. Every caller samples the same objects.
    #[n(1)]
    pub samples: Vec<u64>,
}

impl FindPeersCall {
    /// One object in this many is sampled. A sample then stands for about 100 KB on the wire.
    const SAMPLING_DIVISOR: u64 = 32;
    /// A regional cache ignores any more.
    pub const SAMPLES_MAX: usize = 4096;

    /// The call for a download of these objects.
    pub fn new(own: PeerOffer, ids: &[ObjectId]) -> Self {
        let starts = ids.iter().map(|id| crate::region::prefix(*id));
        let sampled = starts.filter(|start| start.is_multiple_of(Self::SAMPLING_DIVISOR));
        FindPeersCall { own, samples: sampled.take(Self::SAMPLES_MAX).collect() }
    }
}

/// Asks a peer for those of the objects that it holds once an offered download has ended.
#[derive(Encode, Decode)]
pub struct PeerRequest {
    /// The [number](PeerOffer::number) of that download.
    #[n(0)]
    pub offer: u64,
    /// The objects.
    #[n(1)]
    pub ids: Vec<ObjectId>,
}
