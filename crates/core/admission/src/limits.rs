//! The kinds of request, the resources that they use, and the settings that size each pool.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A request with a longer body is an [upload](Workload::Upload), even if it is a land. Clients use
/// a separate connection from this size on.
const SMALL_LAND_BYTES_MAX: u64 = 256 << 10;
/// Requests without a token are limited by their connections, so this only has to be large enough.
const ANONYMOUS_REQUESTS: usize = 1024;

// The log takes 64 MiB of unapplied entries from all callers together. One caller's three shares on
// five replicas stay under half of that.
const LAND_LOG_BYTES: usize = 1536 << 10;
const UPLOAD_LOG_BYTES: usize = 3584 << 10;
const DRAFT_LOG_BYTES: usize = 1 << 20;

/// How many requests about drafts one caller may have open while another caller's lands queue.
pub(crate) const DRAFTS_WHILE_LANDS_QUEUE: usize = 16;

/// A kind of request. Each has its own pools.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Workload {
    /// Everyday lands, and administration.
    Land,
    /// Uploads and large lands, which must not delay everyday lands even from the same token.
    Upload,
    /// What a checkout needs: heads, manifests, listings and contents.
    Read,
    /// Logs, blame and the pages of the web view.
    History,
    /// Watches and feeds, which stay open for as long as their readers like.
    Watch,
    /// Saves of drafts, votes, comments and check results. They give way to lands.
    Draft,
    /// Requests that need no token and have none.
    Anonymous,
}

impl Workload {
    pub(crate) const ALL: [Workload; 7] = [
        Self::Land,
        Self::Upload,
        Self::Read,
        Self::History,
        Self::Watch,
        Self::Draft,
        Self::Anonymous,
    ];

    /// The workload of a land whose body has this length, if the length is declared.
    pub fn of_land(body_bytes: Option<u64>) -> Self {
        match body_bytes {
            Some(..=SMALL_LAND_BYTES_MAX) => Workload::Land,
            _ => Workload::Upload,
        }
    }

    /// The word for it in settings and metrics.
    pub fn name(self) -> &'static str {
        ["land", "upload", "read", "history", "watch", "draft", "anonymous"][self as usize]
    }
}

/// Something of which a node has a limited amount.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Resource {
    /// Requests, from their arrival until the last byte of the response is sent.
    Requests,
    /// Requests that are being worked on. The other requests wait in a queue.
    Running,
    /// Bytes of request bodies, working memory and unsent responses.
    Memory,
    /// Threads for work that blocks on the processor or the disk.
    Threads,
    /// Objects that are being fetched from another node or from the blob store.
    Fetches,
    /// Files and folders of lands that are on their way through the log. Every replica works
    /// through those one land at a time, so they are a queue in front of all other lands.
    Rows,
    /// Bytes of entries that a replica has proposed, and that the log has not answered yet.
    LogBytes,
}

impl Resource {
    pub(crate) const ALL: [Resource; 7] = [
        Self::Requests,
        Self::Running,
        Self::Memory,
        Self::Threads,
        Self::Fetches,
        Self::Rows,
        Self::LogBytes,
    ];

    /// The word for it in messages and metrics.
    pub fn name(self) -> &'static str {
        [
            "open requests",
            "running requests",
            "memory",
            "threads",
            "fetches",
            "index rows",
            "log bytes",
        ][self as usize]
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// The most that one caller may hold on one node. All callers together may hold twice as much.
///
/// `docs/reference/limits.md` describes each setting, and a test keeps that page in step.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[expect(missing_docs, reason = "the reference page describes the settings")]
pub struct Limits {
    pub total_memory_bytes: usize,
    pub connections: usize,

    pub land_requests: usize,
    pub land_running: usize,
    pub land_memory_bytes: usize,
    pub land_cores_percent: usize,
    pub land_rows: usize,

    pub upload_requests: usize,
    pub upload_running: usize,
    pub upload_memory_bytes: usize,
    pub upload_cores_percent: usize,
    pub upload_bytes_per_day: u64,

    pub draft_requests: usize,
    pub draft_running: usize,
    pub draft_memory_bytes: usize,
    pub draft_cores_percent: usize,

    pub read_requests: usize,
    pub read_memory_bytes: usize,
    pub read_cores_percent: usize,

    pub history_requests: usize,
    pub history_running: usize,
    pub history_memory_bytes: usize,
    pub history_cores_percent: usize,

    pub watch_requests: usize,
    pub watch_memory_bytes: usize,

    pub opening_connections: usize,
    pub anonymous_connections: usize,
    pub anonymous_memory_bytes: usize,

    pub fetch_objects: usize,
    pub queue_wait_ms: u64,

    pub access_log_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            // A node should grow by less than 1 GiB for one caller. Requests usually get 640 MiB of this,
            // and the largest land 768 MiB.
            total_memory_bytes: 960 << 20,
            // A whole CI fleet may share a token, with several connections from each machine.
            connections: 75_000,

            // 1,024 running lands carry 2,000 lands a second at a latency of 500 ms. With more, the
            // excess would wait inside the log, where callers are not treated fairly.
            land_requests: 2048,
            land_running: 1024,
            land_memory_bytes: 256 << 20,
            // Checking a land also waits for the disk.
            land_cores_percent: 200,
            // A replica judges this many rows in about a tenth of a second.
            land_rows: 65_536,

            upload_requests: 1024,
            upload_running: 64,
            // The largest land that is allowed needs about 700 MiB while it is judged.
            upload_memory_bytes: 768 << 20,
            upload_cores_percent: 50,
            upload_bytes_per_day: 32 << 30,

            draft_requests: 1024,
            // A save waits for the blob store. This carries 500 saves a second at 250 ms each.
            draft_running: 128,
            draft_memory_bytes: 768 << 20,
            draft_cores_percent: 50,

            read_requests: 8192,
            read_memory_bytes: 512 << 20,
            read_cores_percent: 100,

            history_requests: 1024,
            // Each running query reserves memory for a whole page of a log.
            history_running: 16,
            history_memory_bytes: 256 << 20,
            history_cores_percent: 25,

            watch_requests: 32_768,
            watch_memory_bytes: 256 << 20,

            // A connection can hold about 200 KiB before it shows a token.
            opening_connections: 16_384,
            anonymous_connections: 2048,
            anonymous_memory_bytes: 8 << 20,

            fetch_objects: 16_384,
            // A request may wait at a cache and again at a replica, and a land is answered within 5 s.
            queue_wait_ms: 2000,

            // About a million lines.
            access_log_bytes: 256 << 20,
        }
    }
}

impl Limits {
    /// Whether no setting was changed, so that a configuration file can leave all of them out.
    pub fn is_default(&self) -> bool {
        *self == Limits::default()
    }

    /// The limits for a node that only forwards lands, so that every land which it admits runs at once.
    ///
    /// Lands then queue in one place, at the leader. The leader sees their whole excess, and learns
    /// of a flood from its own refusals.
    #[must_use]
    pub fn without_land_queue(self) -> Self {
        Limits { land_running: self.land_requests, ..self }
    }

    /// How many requests one caller may have admitted, of all workloads together.
    pub fn requests(&self) -> usize {
        Workload::ALL.map(|workload| self.share(workload, Resource::Requests, 1)).iter().sum()
    }

    /// The most that one caller may hold of a pool, on a machine with this many cores.
    pub(crate) fn share(&self, workload: Workload, resource: Resource, cores: usize) -> usize {
        let Limits { read_requests, watch_requests, history_cores_percent, .. } = *self;
        let (requests, running, memory_bytes, cores_percent) = match workload {
            Workload::Land => (
                self.land_requests,
                self.land_running,
                self.land_memory_bytes,
                self.land_cores_percent,
            ),
            Workload::Upload => (
                self.upload_requests,
                self.upload_running,
                self.upload_memory_bytes,
                self.upload_cores_percent,
            ),
            Workload::Draft => (
                self.draft_requests,
                self.draft_running,
                self.draft_memory_bytes,
                self.draft_cores_percent,
            ),
            Workload::Read => {
                (read_requests, read_requests, self.read_memory_bytes, self.read_cores_percent)
            }
            Workload::History => (
                self.history_requests,
                self.history_running,
                self.history_memory_bytes,
                history_cores_percent,
            ),
            // A watch needs a thread only to read old lands, which is a history query.
            Workload::Watch => {
                (watch_requests, watch_requests, self.watch_memory_bytes, history_cores_percent)
            }
            Workload::Anonymous => {
                (ANONYMOUS_REQUESTS, ANONYMOUS_REQUESTS, self.anonymous_memory_bytes, 0)
            }
        };
        let share = match resource {
            Resource::Requests => requests,
            Resource::Running => running,
            Resource::Memory => memory_bytes,
            Resource::Threads => cores.saturating_mul(cores_percent).div_ceil(100),
            Resource::Fetches => self.fetch_objects,
            Resource::Rows => self.land_rows,
            Resource::LogBytes => match workload {
                Workload::Land => LAND_LOG_BYTES,
                Workload::Upload => UPLOAD_LOG_BYTES,
                _ => DRAFT_LOG_BYTES,
            },
        };
        share.max(1)
    }
}
