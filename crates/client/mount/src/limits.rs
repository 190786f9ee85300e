//! Every limit and interval of a mount, with its reason.

use std::time::Duration;

/// The longest name that the trunk and the usual file systems can hold.
pub const NAME_BYTES_MAX: usize = 255;
/// The largest write that the kernel sends in one request.
pub const WRITE_BYTES_MAX: u32 = 1 << 20;
/// The block size that `stat` reports. Programs write in pieces of this size, each one request.
pub const IO_BYTES: u32 = 128 << 10;
/// Files of the base take whole blocks of this size, as they will after a copy-up. A folder takes one.
pub const BLOCK_BYTES: u64 = 4096;
/// How many of the kernel's read-ahead requests may wait for the network at once.
/// Beyond three quarters of this, the kernel puts off writing back memory maps.
pub const BACKGROUND_REQUESTS_MAX: u16 = 1024;
/// With more reads than this waiting, a command is refused, since it might miss a mapped write.
pub const WAITING_READS_MAX: usize = BACKGROUND_REQUESTS_MAX as usize / 2;
/// How often a command asks for more pages of memory maps, while programs keep changing new files.
pub const WRITE_BACK_ROUNDS_MAX: usize = 100;
/// The memory for pages of memory maps that a full disk has refused. Further pages are reported as lost.
pub const HELD_MEMORY_BYTES_MAX: usize = 256 << 20;
/// A journal is rewritten once it is twice as large as needed, plus this. Each rewrite waits for the disk.
pub const JOURNAL_SLACK_BYTES: u64 = 1 << 20;
/// How many upper files one mount keeps open. Any other is opened again when it is used.
pub const OPEN_FILES_MAX: usize = 128;
/// With more unsynced folders than this, syncing the whole file system is likely to be quicker.
pub const SYNCS_MAX: usize = 64;
/// The memory that copying one file into the upper layer takes.
pub const COPY_BUFFER_BYTES: usize = 8 << 20;

/// How long a folder that another server holds is waited for, in case that server is ending.
pub const SERVER_END_WAIT: Duration = Duration::from_secs(3);
/// How often the folder is tried meanwhile.
pub const SERVER_END_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The times that the kernel gives to files lag behind the system's clock by at most this much.
pub const FILE_CLOCK_LAG_MAX: Duration = Duration::from_millis(20);

/// A fetch fails once every node has been out of reach for this long, and no data has arrived.
pub const OUTAGE_WAIT: Duration = Duration::from_secs(10);
/// How often a waiting fetch looks for signs of progress.
pub const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How often a fetch is started on a link that keeps delivering other data. Each attempt waits for minutes.
pub const FETCH_ATTEMPTS_MAX: usize = 20;
/// The memory for decoded tree nodes, which all mounts and checkouts of a machine share. It holds the
/// folders of about a million files.
pub const TREE_CACHE_BYTES: u64 = 128 << 20;
/// Well within the 5 s in which the revocation of a token must stop reads.
pub const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A purge must stop reads within the same 5 s. This check sends no request.
pub const PURGE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How often a mount of a small draft asks whether its version has expired.
pub const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The answer lists the draft's paths, so a larger draft is asked for less often.
pub const EXPIRY_CHECK_PAUSE_PER_PATH: Duration = Duration::from_millis(100);

/// Further prefetches of one mount are dropped, which only costs a later cache miss.
pub const PREFETCHES_MAX: usize = 8;
/// How many files one prefetch takes from the folder of a cache miss.
pub const SIBLINGS_MAX: usize = 512;
/// How much one prefetch takes from the folder of a cache miss.
pub const SIBLINGS_BYTES_MAX: u64 = 4 << 20;
/// Each time this much more of a large file has been read, a read-ahead starts.
pub const READ_AHEAD_INTERVAL_BYTES: u64 = 2 << 20;
/// How much of a large file one read-ahead fetches.
pub const READ_AHEAD_BYTES: usize = 8 << 20;

/// How long the request thread polls before it sleeps. A busy program asks again sooner.
pub const BUSY_POLL_TIME: Duration = Duration::from_micros(100);
/// After polls that found nothing, at most this many answers in a row are followed by no poll.
pub const BUSY_POLL_SKIPS_MAX: u32 = 64;

/// Further jobs for a loopback thread are dropped. Nothing that a mount shows depends on them.
pub const LOOPBACK_JOBS_MAX: usize = 8192;
/// The kernel may mark a file's attributes stale only once its reader has woken.
pub const REFRESH_DELAY: Duration = Duration::from_millis(5);
/// How long a move of the base waits for its inotify events. The rest follow in the background.
pub const WATCH_EVENTS_WAIT: Duration = Duration::from_millis(250);
/// How long a deleted folder stays in the kernel's cache, for the events of the files that were in it.
pub const DELETED_FOLDER_WAIT: Duration = Duration::from_secs(10);
