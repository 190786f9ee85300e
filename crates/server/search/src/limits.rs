//! The search node's limits, each with its reason.

use std::time::Duration;

/// How often the node asks for the head and the revocations. Each search reads what has landed since.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Short, because `up` waits for the node's first answer.
pub(crate) const FAILED_POLL_PAUSE: Duration = Duration::from_millis(100);
/// A refusal lasts until an operator acts.
pub(crate) const REFUSED_POLL_PAUSE: Duration = Duration::from_secs(2);
/// A node that forwards a search retries only briefly, because its caller retries too.
pub(crate) const FORWARD_RETRY_FOR: Duration = Duration::from_secs(1);

/// A page starts on no further file after this time, so that searches take turns.
pub(crate) const PAGE_TIME: Duration = Duration::from_secs(1);
/// A page that is still at one file or fetch after this time fails. A long line is matched up to three
/// times, and the request may take 60 s.
pub(crate) const PAGE_TIME_MAX: Duration = Duration::from_secs(20);
/// A page gives way to jobs at the caches for this long, and then fetches the rest of its batch as a job
/// would. So a search takes little from a busy cache, and still ends.
pub(crate) const PAGE_PATIENCE: Duration = Duration::from_secs(2);
/// A page takes no further line once it has this many bytes.
pub(crate) const PAGE_BYTES: usize = 4 << 20;
/// One content may be at any number of paths, so a page names no more purged files than this.
pub(crate) const PAGE_PURGED_FILES_MAX: usize = 100;
/// Each thread of a search may hold this much of a file uncharged. A file with longer lines is searched
/// alone, and is charged to the caller first.
pub(crate) const UNCHARGED_LINE_BYTES: usize = 1 << 20;
/// Starting more threads than this costs a short search more than they gain.
pub(crate) const SEARCH_THREADS_MAX: usize = 8;

/// Files are fetched and searched in batches of this many, unless the bytes to fetch end a batch sooner.
pub(crate) const BATCH_FILES: usize = 4096;
pub(crate) const BATCH_FETCH_BYTES: u64 = 8 << 20;
/// Up to this much is fetched as a job would, since the lands of the last moments must not wait for an
/// idle cache. More is fetched only while no job waits.
pub(crate) const URGENT_BYTES_MAX: u64 = 32 << 20;
/// Memory for fetched files, which many searches of similar revisions read again.
pub(crate) const FETCHED_CACHE_BYTES: u64 = 256 << 20;
/// Memory for lists of differences. The longest page of one takes about 40 MiB.
pub(crate) const DIFFERENCES_CACHE_BYTES: u64 = 256 << 20;

/// A segment ends at this much text. A search looks into each segment, and a purge rewrites a whole one.
pub(crate) const SEGMENT_WEIGHT_BYTES: u64 = 256 << 20;
/// What a file weighs beside its text, which bounds the files of a segment.
pub(crate) const FILE_WEIGHT_BYTES: u64 = 1024;
/// The index holds this many trunk numbers. Every other recent number is then near one of them.
pub(crate) const SNAPSHOTS_MAX: usize = 1024;
/// The index keeps replaced files for this many lands, since few working copies have an older base.
pub(crate) const HISTORY_LANDS: u64 = 50_000;
/// The index stops growing before it fills a disk that a replica may share.
pub(crate) const DISK_RESERVE_BYTES: u64 = 1 << 30;
/// After a failure, the indexer pauses for this multiple of the time that it has wasted.
pub(crate) const FAILURE_PAUSE_FACTOR: u32 = 2;
