//! The regional cache's limits and timeouts, with their reasons.

use std::time::Duration;

// Memory.

/// The configured memory is divided into 16 parts: for objects, for decoded tree nodes, for pieces of
/// manifests, and for recent lands and views.
pub(crate) const MEMORY_SIXTEENTHS: [u64; 4] = [11, 3, 1, 1];
/// The part of each cache in memory that holds items which have not been read twice. A full cache
/// must keep a prefetched land there until CI reads it, so this also bounds a burst of prefetching.
pub(crate) const NEW_ITEMS_SHARE: f64 = 1.0 / 3.0;

// Serving and fetching objects.

/// The size of one frame of a response. A slow reader is charged for the frame that it holds up.
pub(crate) const RESPONSE_BATCH_BYTES: usize = 256 << 10;
/// One task fetches and verifies this many objects, so a large miss uses every core.
pub(crate) const FETCH_BATCH_OBJECTS: usize = 1024;
/// A standby whose disk takes longer for one batch lets the owner read the origin instead.
pub(crate) const LENDING_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// Concurrent requests for objects to the replicas, for each of the two kinds of request.
pub(crate) const REPLICA_REQUESTS_MAX: usize = 16;
/// Concurrent requests to the region beside the blob store. The limit is high, so that requests
/// which wait there for the blob store do not hold up requests for new contents.
pub(crate) const REGION_REQUESTS_MAX: usize = 1024;
/// How much one upstream node may send ahead of the tasks that verify it. This fills 1.6 GB/s at a
/// round trip of 40 ms.
pub(crate) const DOWNLOAD_WINDOW_BYTES: u32 = 64 << 20;
/// Long enough to fail over from one dead cache of that region to the next.
pub(crate) const REGION_RETRY_FOR: Duration = Duration::from_secs(1);
/// How long a fetch waits for one of several silent peers to answer. It covers a full queue on the
/// link and a lost packet. A client waits 3 s before it asks another cache.
pub(crate) const PEER_RETURN_WAIT: Duration = Duration::from_millis(1500);
/// A peer that answers probes but never sends objects must not hold a fetch for ever.
pub(crate) const PEER_RETURNS_MAX: usize = 3;

// Sharing a congested link.

/// A request that takes this much longer than usual shows that the link's queue is filling.
pub(crate) const QUEUEING_DELAY_MAX: Duration = Duration::from_millis(10);
/// How often a busy cache probes its link and adjusts how many responses it sends at once.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// An idle cache probes only to know its usual round trips.
pub(crate) const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How fast a measured round trip ages: by 0.5 ms a second.
pub(crate) const ROUND_TRIP_DRIFT: f64 = 0.0005;
/// With two, the link does not go idle between one response and the next.
pub(crate) const RESPONSES_AT_ONCE_MIN: usize = 2;
/// While the link is not congested, this many more responses can start without waiting.
pub(crate) const RESPONSES_AT_ONCE_SLACK: usize = 8;
/// A response whose next batch takes longer gives up its turn, until that batch has come.
pub(crate) const LOCAL_BATCH_WAIT: Duration = Duration::from_millis(20);
/// A waiting response sends one object in this time. A client waits 3 s before it asks another cache.
pub(crate) const QUEUED_BATCH_INTERVAL: Duration = Duration::from_secs(1);

// Prefetching.

/// Fetching a small object takes about as much CPU as fetching this many more bytes. The limits
/// below count it on top of each object's size.
pub(crate) const PREFETCH_WORK_BYTES_PER_OBJECT: u64 = 8 << 10;
/// About five times what a peak of 80 lands a second costs. When much more lands, little of it is
/// ever read.
pub(crate) const PREFETCH_BYTES_PER_S: u64 = 32 << 20;
pub(crate) const PREFETCH_QUEUE_OBJECTS: usize = 1 << 17;
/// With the next limit, this keeps 32 MiB in flight, which fills 800 MB/s at a round trip of 40 ms.
pub(crate) const PREFETCH_BATCH_BYTES: u64 = 4 << 20;
pub(crate) const PREFETCH_BATCHES_AT_ONCE: usize = 8;
/// A standby's copies are not urgent, so the copies of many lands share a request.
pub(crate) const STANDBY_COPY_DELAY: Duration = Duration::from_millis(200);

// Warming up.

pub(crate) const WARM_PAGE_FILES: usize = 4096;
pub(crate) const WARM_BATCH_OBJECTS: usize = 256;
pub(crate) const WARM_BATCHES_AT_ONCE: usize = 4;
/// Chunks are up to 1 MiB each, and a batch must fit in the disk's write queue.
pub(crate) const WARM_BATCH_CHUNKS: usize = 16;

// Prewarming CI machines.

/// The counts of popular folders may take this fraction of the configured memory, on top of it. Three
/// million files need about 50 MB.
pub(crate) const POPULARITY_MEMORY_DIVISOR: u64 = 32;
/// How many prewarming responses of one token are sent at once. They cannot be called back from the
/// link's queue when a job arrives, so there are few.
pub(crate) const PREWARM_RESPONSES_AT_ONCE: usize = 4;

// Views and trees.

/// How long a read waits for a number that the cache does not know to exist.
pub(crate) const HEAD_WAIT: Duration = Duration::from_secs(1);
/// How long the feed may make no progress toward a number that exists, before a read asks upstream.
pub(crate) const FEED_WAIT: Duration = Duration::from_millis(100);
pub(crate) const LOG_PAGE_MAX: usize = 256;
/// Bounds the memory of a view that the cache builds. A replica has a newer checkpoint by then.
pub(crate) const OVERLAY_CHANGES_MAX: u64 = 65_536;
/// Deriving rewrites each folder that changed, however little, so one long step costs far less than
/// many short ones. Views are built on the previous tree in the meantime.
pub(crate) const TREE_INTERVAL: Duration = Duration::from_secs(1);
/// After this many changes, views become slow to build, so the next tree is derived at once.
pub(crate) const NEAR_CHANGES_MAX: u64 = 4096;
/// Each round of a derivation fetches one level of the old tree that has left memory.
pub(crate) const DERIVE_ROUNDS_MAX: usize = 32;
/// A derivation holds all its new nodes at once, at about 500 bytes for each changed file and folder.
/// A tree with more changes is fetched instead.
pub(crate) const DERIVE_ROWS_MAX: u64 = 100_000;
pub(crate) const TREE_BATCH_NODES: usize = 4096;
/// A decoded tree node takes about this many times its encoded size.
pub(crate) const DECODED_NODE_FACTOR: usize = 3;
pub(crate) const USUAL_NODE_BYTES: u64 = 2 << 10;
pub(crate) const USUAL_PIECE_BYTES: u64 = 2 << 10;
pub(crate) const VISITED_NODES_MAX: usize = 1 << 20;

// The feed that a cache sends.

/// How many followers of one caller may read old lands from the replicas at once. The cache buffers up
/// to 8 MiB for each of them.
pub(crate) const HISTORY_FEEDS_MAX: usize = 16;
/// How long such a follower keeps a replica's feed while other followers wait for one.
pub(crate) const HISTORY_FEED_TIME_SLICE: Duration = Duration::from_millis(250);

// Requests to the replicas.

/// How long a caller waits for an answer from upstream before it is told to try again.
pub(crate) const UPSTREAM_TIMEOUT: Duration = Duration::from_secs(4);
/// Longer than an election, and short enough to refuse a request well within 5 s.
pub(crate) const REPLICA_RETRY_FOR: Duration = Duration::from_millis(1500);
pub(crate) const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// With several in flight, a caller in a far region seldom waits for another caller's round trip.
pub(crate) const CONFIRMATIONS_AT_ONCE: usize = 4;
pub(crate) const CONFIRMATION_WAITERS_MAX: usize = 65_536;
/// How many of one caller's watches of drafts wait at a replica at once. The others take turns. All
/// callers together have twice as many, which is half of the streams that one connection allows.
pub(crate) const DRAFT_POLLS_MAX: usize = 2048;
/// How often a cache looks for revocations to confirm. `token revoke` takes this much longer.
pub(crate) const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);
/// How long a cache without a feed waits for one source of revocations, before it asks the next.
pub(crate) const REVOCATIONS_WAIT: Duration = Duration::from_secs(2);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);

// Starting and stopping.

/// A new cache waits this long to become ready, so that it does not refuse its first requests.
pub(crate) const READY_WAIT: Duration = Duration::from_secs(1);
/// A region's caches often start together. A cache that did not wait for the others would fetch all
/// their keys as its own.
pub(crate) const PEERS_WAIT: Duration = Duration::from_secs(3);
/// A busy disk can take seconds for one write. Objects that are not written are fetched again.
pub(crate) const FLUSH_WAIT: Duration = Duration::from_secs(5);

/// A cache sends no more than this for a submit while the blob store is down. Each attempt may send it
/// again, at the cost of the caller's upload quota.
pub(crate) const RESENT_BYTES_MAX: u64 = 16 << 20;
