//! How node caches find each other through a regional cache, and what they ask of each other.

use std::net::SocketAddr;
use std::time::Duration;

use minicbor::{Decode, Encode};
use trunkline_model::ObjectId;

/// A node cache is named to others for this long after its newest offer.
pub const PEER_OFFER_LIFETIME: Duration = Duration::from_secs(50);

/// Signs the tickets for one node cache's contents of one trunk. Only regional caches learn it.
pub type PeerKey = [u8; 32];

/// Proves to a peer that a regional cache has accepted the caller's token at a certain time.
#[derive(Clone, Copy, Encode, Decode)]
pub struct PeerTicket {
    /// That time or an earlier one, on [the peer's clock](PeerOffer::clock_ms).
    #[n(0)]
    pub issued_ms: u64,
    /// A keyed hash of that time.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub signature: [u8; 32],
}

impl PeerTicket {
    /// The ticket that this key gives for this time.
    pub fn sign(key: &PeerKey, issued_ms: u64) -> Self {
        PeerTicket {
            issued_ms,
            signature: blake3::keyed_hash(key, &issued_ms.to_le_bytes()).into(),
        }
    }
}

/// A download that a node cache will share with others.
#[derive(Clone, Encode, Decode)]
pub struct PeerOffer {
    /// Where the node cache listens.
    #[n(0)]
    pub address: SocketAddr,
    /// Its self-signed certificate, which is also its identity.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub certificate: Vec<u8>,
    /// What its callers' tickets must be signed with.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub key: PeerKey,
    /// The node cache's own number for the download.
    #[n(3)]
    pub number: u64,
    /// The time since the node cache started. Tickets use this clock, so no two machines' clocks must agree.
    #[n(4)]
    pub clock_ms: u64,
}

/// Sends a caller to a peer that has made an offer.
#[derive(Clone, Encode, Decode)]
pub struct PeerReferral {
    /// Where the peer listens.
    #[n(0)]
    pub address: SocketAddr,
    /// The peer's certificate.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub certificate: Vec<u8>,
    /// What the caller must show.
    #[n(2)]
    pub ticket: PeerTicket,
    /// The [number](PeerOffer::number) of the offer.
    #[n(3)]
    pub offer: u64,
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
    /// Earlier referrals that need new tickets.
    #[n(2)]
    pub expiring: Vec<PeerReferral>,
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
        let samples = sampled.take(Self::SAMPLES_MAX).collect();
        FindPeersCall { own, samples, expiring: Vec::new() }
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
