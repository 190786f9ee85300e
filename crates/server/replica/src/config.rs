//! The settings of a replica that an operator may change.

use serde::{Deserialize, Serialize};

/// The bounds of one replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Limits {
    /// While the blob store lacks this many bytes of the contents that came inline with lands,
    /// lands that bring more are refused as overloaded.
    pub backlog_bytes_max: u64,
    /// While the blob store lacks this many bytes of uploads, further uploads wait. From half of
    /// this on, the oldest uploads that no land has named move to the blob store's staging area.
    pub upload_backlog_bytes_max: u64,
    /// The replicas keep a content for at least this long after the blob store has acknowledged it.
    /// The oldest leave sooner while such contents take more than half of `backlog_bytes_max`, but with
    /// a bucket not within 45 s. Each is read back first. The leader's setting applies.
    pub stored_keep_s: u64,
    /// An upload that no land names is kept at least this long, and about twice as long at most.
    pub upload_keep_s: u64,
    /// The length of the weeks by which drafts and staged contents expire. A draft lives for five to
    /// six weeks after its last save. The leader's setting applies.
    pub week_s: u64,
    /// The largest file that may land.
    pub file_bytes_max: u64,
    /// The most that the files of one land may add up to, which bounds what the land adds to a
    /// checkout. A content counts once for each path that holds it. Imports are exempt.
    pub land_file_bytes_max: u64,
    /// Memory for decoded tree nodes. A tree takes about 130 bytes a file.
    pub tree_cache_bytes: u64,
    /// Applied log entries kept for a peer that lags. One that needs more gets a snapshot.
    pub log_keep_count: u64,
    /// Ignored. Earlier versions wrote it into every replica's file.
    #[serde(skip_serializing)]
    pub store_in_bulk: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            backlog_bytes_max: 4 << 30,
            upload_backlog_bytes_max: 4 << 30,
            stored_keep_s: 10 * 60,
            upload_keep_s: 3 * 60 * 60,
            week_s: 7 * 24 * 60 * 60,
            file_bytes_max: 8 << 30,
            land_file_bytes_max: 32 << 30,
            tree_cache_bytes: 128 << 20,
            log_keep_count: 200_000,
            store_in_bulk: false,
        }
    }
}
