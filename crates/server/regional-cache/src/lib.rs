//! A regional cache. It answers every request that a replica does, and asks upstream as little as it
//! can.
//!
//! - `trunk` holds the head and the recent lands, which `follow` receives from the replicas' feed.
//!   The cache builds recent views itself, on checkpoints whose `trees` it already holds, so a
//!   manifest needs no request upstream.
//! - `objects` holds contents and tree nodes in memory and on disk. Each key has one owner in the
//!   region, and only the owner fetches the key from outside the region. The next cache in rank is
//!   the key's standby. It keeps a copy, and takes over if the owner fails.
//! - `prefetch` fetches new contents as they are uploaded or land, and `warm` fetches the whole head
//!   when the cache starts.
//! - `peer_directory` directs node caches to others that have fetched the same objects.
//! - `send_queue` orders the responses while `congestion` finds that the network link is full.
//! - `prewarm_lane` sends to machines that are prewarming, while no job needs the link.
//! - Writes, and reads that need a quorum, are forwarded to the `replicas`.
//!
//! A cache keeps nothing that it cannot fetch again, and checks whatever it reads from its disk.
//! It serves what it holds while the replicas are down, but it cannot start without one replica.

mod config;
mod congestion;
mod drafts;
mod follow;
mod limits;
mod memory;
mod objects;
mod peer_directory;
mod prefetch;
mod prewarm_lane;
mod replicas;
mod revocations;
mod send_queue;
mod service;
mod start;
mod trees;
mod trunk;
mod warm;

use std::sync::Arc;

use trunkline_model::TrunkId;

pub use config::Config;

/// A running regional cache. It implements [`trunkline_repo::Service`].
pub struct RegionalCache {
    name: String,
    url: String,
    /// Whether it is still fetching its share of the head.
    is_warming: std::sync::atomic::AtomicBool,
    trunk_id: TrunkId,
    /// Has its own connections to the replicas. Otherwise an error of the identity provider, which
    /// anybody can ask for, would mark a replica as unready for lands too.
    sign_in_client: trunkline_client::Client,
    region: Vec<String>,
    git_gateways: Vec<String>,
    replicas: Arc<replicas::Replicas>,
    trunk: Arc<trunk::TrunkState>,
    objects: Arc<objects::ObjectCache>,
    trees: Arc<trees::TreeCache>,
    manifest_pieces: trunkline_repo::PieceCache,
    send_queues: Arc<send_queue::SendQueues>,
    prefetcher: prefetch::Prefetcher,
    prewarm_lane: prewarm_lane::PrewarmLane,
    popularity: trunkline_repo::Popularity,
    peer_directory: peer_directory::PeerDirectory,
    background: trunkline_admission::BackgroundPriority,
    /// The requests for events of drafts that wait at a replica.
    draft_polls: Arc<trunkline_admission::FairPool>,
    /// Why the last attempt to become ready failed.
    last_start_error: Arc<parking_lot::Mutex<Option<String>>>,
}
