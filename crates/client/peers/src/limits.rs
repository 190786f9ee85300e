//! The limits of fetching from peers, with their reasons.

use std::time::Duration;

/// Several node caches of one host can then have the same setting.
pub(crate) const PORTS_TRIED: usize = 100;
/// A smaller download is not worth the round trips. It is still offered.
pub(crate) const ASKED_IDS_MIN: usize = 64;
/// The most ids in one request to a peer. A larger download uses no peers.
pub(crate) const ASKED_IDS_MAX: usize = 1 << 16;
pub(crate) const REQUEST_BYTES_MAX: u32 = 34 * ASKED_IDS_MAX as u32 + 1024;
/// Prewarming leaves it to the jobs if peers lack less than this fraction of a download.
pub(crate) const PREWARM_REST_DIVISOR: usize = 4;
/// No download has more, so a peer that sends more is lying.
pub(crate) const RECEIVED_BYTES_MAX: usize = 80 << 20;
/// Without an answer from the regional cache by then, a download does without peers. A cache is slow
/// when peers are needed most, so this is long.
pub(crate) const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(8);
/// A machine that has gone may not even refuse the connection.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// An answer ends with its ticket, because a revoked token's downloads must end within 5 s.
pub(crate) const TICKET_LIFETIME: Duration = Duration::from_millis(4900);
/// A caller then gets new tickets, and connects again. The rest of their life is slack for slow messages.
pub(crate) const TICKET_RENEWAL: Duration = Duration::from_millis(2500);
/// A peer that waits sends an empty frame this often.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A peer that sends nothing for this long is frozen or gone.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most time that all peers together can cost one download. If a peer waits for a busy regional cache,
/// giving up on the peer only adds to that cache's load.
pub(crate) const PEERS_TIMEOUT: Duration = Duration::from_secs(20);
/// A peer that has failed is not asked for this long.
pub(crate) const FAILURE_MEMORY: Duration = Duration::from_secs(60);
pub(crate) const FAILED_PEERS_MAX: usize = 1024;
/// All addresses together may have twice as many. Further callers are turned away at once, and ask
/// somebody else.
pub(crate) const CONNECTIONS_PER_ADDRESS_MAX: usize = 128;
/// A caller must have shown a valid ticket by then.
pub(crate) const GREETING_TIMEOUT: Duration = Duration::from_secs(2);
/// The bytes that are read from the bundles, or from the network, at a time.
pub(crate) const BATCH_BYTES: usize = 256 << 10;
