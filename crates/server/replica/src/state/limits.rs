//! The limits on the memory of the replicated state.

use std::time::Duration;

use trunkline_state::Table;

/// The longest time for which a write stays only in memory and in the log.
pub(super) const FLUSH_INTERVAL: Duration = Duration::from_secs(2);
/// A flush starts early once the unflushed writes take this much memory.
pub(super) const FLUSH_EARLY_BYTES: usize = 32 << 20;
/// Beyond this, counting the flush that is under way, the writers of new lands are slowed down.
pub(super) const FLUSH_BEHIND_BYTES: usize = 80 << 20;
/// Unflushed contents may take this much besides, and then uploads wait. That is room for one flush
/// to fill up while another is under way. More made a large land no faster.
pub(super) const UPLOAD_BUFFER_BYTES: usize = 80 << 20;
/// Beyond this, likewise counted, applying waits for the disk, and so does every land.
pub(super) const UNFLUSHED_BYTES_MAX: usize = (256 << 20) + UPLOAD_BUFFER_BYTES;

/// The tables whose rows are cached for applying, with their memory. An index row takes about 200
/// bytes.
pub(super) const CACHED_TABLES: [(Table, u64); 2] =
    [(Table::Metadata, 8 << 20), (Table::Paths, 96 << 20)];
/// A restore keeps this many rows of the path index in memory, which take up to about 600 MiB. That holds
/// 3 million files and their folders.
pub(super) const REPLAYED_INDEX_ROWS_MAX: usize = 4_000_000;
/// How many announced lands have their rows loaded at once. The largest takes about 100 MiB.
pub(super) const PRELOADS_MAX: usize = 4;
/// A verdict follows its announcement within seconds, unless its writer has gone.
pub(super) const PRELOAD_LIFETIME: Duration = Duration::from_secs(10);
/// The memory for decoded lands, which all followers of the feed share.
pub(super) const RECENT_LANDS_BYTES: u64 = 32 << 20;
