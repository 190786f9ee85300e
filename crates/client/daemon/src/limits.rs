//! The daemon's limits, with their reasons.

use std::time::Duration;

/// How much the cache holds unless it is told otherwise.
pub(crate) const CACHE_BYTES_DEFAULT: u64 = 8 << 30;
/// How long the calls under way may take once the daemon is told to stop.
pub(crate) const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a command waits for a daemon to let go of its folder. Longer than [`STOP_TIMEOUT`].
pub(crate) const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// A command gives up once this many daemons have died under it, as when none can start.
pub(crate) const DEATHS_MAX: usize = 3;
/// How often a checkout starts over because one of its files was purged after it was listed.
pub(crate) const PURGE_RESTARTS_MAX: usize = 3;
/// A larger log is emptied when the next daemon starts.
pub(crate) const LOG_BYTES_MAX: u64 = 4 << 20;
/// Enough for the listing of ten million files.
pub(crate) const MESSAGE_BYTES_MAX: usize = 1 << 30;
/// No call needs more.
pub(crate) const DESCRIPTORS_IN_CALL_MAX: usize = 4;
/// A plain checkout's bytes travel in messages of this size, which fit the socket's buffer.
pub(crate) const PIECE_BYTES: usize = 128 << 10;
/// Each has its own connections. A laptop uses one or two.
pub(crate) const CLUSTERS_MAX: usize = 64;

/// A checkout has this many `.gitattributes` files in memory at once. Each may have 1 MiB.
pub(crate) const ATTRIBUTE_FILES_AT_ONCE: usize = 32;
/// More than a warning names.
pub(crate) const REPORTED_ATTRIBUTES_MAX: usize = 100;

/// While this many checkouts are being reported to the region, further ones are not.
pub(crate) const REPORTS_AT_ONCE: usize = 4;
/// A report keeps its place for as long as it would take at this rate. A busy machine thus reports only
/// a sample of its jobs, which tells the region as much.
pub(crate) const REPORT_BYTES_PER_SECOND: u32 = 25_000;
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// Beyond these, comparing two trees is cheaper than replaying the lands between them.
pub(crate) const REPLAYED_LANDS_MAX: u64 = 50_000;
pub(crate) const REPLAYED_CHANGES_MAX: usize = 500_000;
/// A node that lags sends heartbeats for ever, so a replay waits only this long for each land.
pub(crate) const REPLAYED_LAND_TIMEOUT: Duration = Duration::from_secs(2);

/// For the manifests that this machine makes itself.
pub(crate) mod local_manifest {
    /// A cache lists fewer paths in about 10 ms, as it does a job of folders. Listing them here would
    /// delay the job by a round trip for each level, and by a node for nearly each scattered path.
    pub const PATHS_MIN: usize = 8192;
    /// No ordinary tree is this deep.
    pub const LEVELS_MAX: usize = 48;
    /// Each of these three is enough for about 400,000 files in ordinary folders.
    pub const NODES_MAX: usize = 1 << 16;
    pub const NODE_BYTES_MAX: usize = 64 << 20;
    pub const PAGE_BYTES_MAX: u64 = 128 << 20;
}

/// These apply to the shared socket only. The totals are divided as `quota` describes.
pub(crate) mod shared {
    use std::time::Duration;

    /// Each connection has a thread and two descriptors.
    pub const CONNECTIONS_MAX: u64 = 4096;
    /// Each overlay is a file system in the kernel, and keeps its images alive.
    pub const OVERLAYS_MAX: u64 = 4096;
    /// For requests, listings and replies. One container's share lists three million files.
    pub const MEMORY_BYTES_MAX: u64 = 4 << 30;
    /// The size of a page of a listing is known only once it has arrived, and only then can it be
    /// charged as memory. This many may be on their way at once.
    pub const LISTINGS_MAX: u64 = 128;
    /// What one listed file takes in memory, apart from the copies of its path.
    pub const LISTED_FILE_BYTES: u64 = 200;

    /// Enough to name about 150,000 paths.
    pub const REQUEST_BYTES_MAX: usize = 8 << 20;
    /// A decoded list of very short paths is this many times as large as its encoding.
    pub const REQUEST_GROWTH: u64 = 32;
    /// The most that one call may read by content id. A working copy asks for less.
    pub const READ_BYTES_MAX: u64 = 128 << 20;
    /// A caller can lie about the sizes of files, so few enough are fetched at once that their
    /// largest possible size can be charged.
    pub const FILES_FETCHED_AT_ONCE: usize = 256;

    /// How long the cluster's acceptance of a token is trusted. A revocation must bind within 5 s,
    /// which includes its way to this region.
    pub const TOKEN_LIFETIME: Duration = Duration::from_secs(2);
    /// Far more tokens than one machine's jobs use within [`TOKEN_LIFETIME`].
    pub const TOKENS_MAX: usize = 4096;
    /// How many tokens that the cluster has not accepted before may be before it at once. A node checks
    /// forged tokens slowly, and the new tokens of all other jobs wait behind them.
    pub const NEW_TOKENS_MAX: u64 = 64;
    /// A node closes a connection that has 32 open requests and has shown no token.
    pub const EXCHANGES_MAX: u64 = 16;
    /// The servers take no longer header.
    pub const TOKEN_BYTES_MAX: usize = 16 << 10;
    /// How long a call waits for quota before it is refused as retryable.
    pub const QUOTA_TIMEOUT: Duration = Duration::from_secs(4);
    /// A connection that sends nothing for this long is closed. A command simply connects again.
    pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
}
