//! The node cache's limits, with their reasons.

use std::time::Duration;

/// Objects start at multiples of this in a segment's file. It is the smallest block that EROFS has.
pub const BLOCK_BYTES: u64 = 512;
/// The unit in which a file takes memory or disk space.
pub(crate) const PAGE_BYTES: u64 = 4096;

/// A segment is the unit of eviction. It is small enough to be unpacked within a core's own cache.
pub(crate) const SEGMENT_BYTES: u64 = 1 << 20;
/// The most segments that are kept, unless more are pinned. Each takes a file descriptor.
pub(crate) const SEGMENTS_MAX: u64 = 16_000;
/// Segments may take one in this many of the process's file descriptors.
pub(crate) const DESCRIPTORS_PER_SEGMENT: u64 = 4;
/// A use of a segment counts half as much once this many times the capacity has been asked for.
pub(crate) const HALF_LIFE_CAPACITIES: f64 = 8.0;

/// A larger object gets a memory file of its own, whose pages all jobs share. A smaller object lies
/// in its segment's file, and the kernel copies it for each job that reads it. Up to about this size,
/// the copy costs less than an inode. It must exceed the longest target of a symlink, because
/// overlayfs redirects only regular files.
pub const SMALL_OBJECT_BYTES_MAX: u64 = 8 << 10;
/// By default, segments may take this fraction of the machine's memory. Unlike the page cache, that
/// memory cannot be reclaimed, and the jobs themselves need most of it.
pub(crate) const MEMORY_DIVISOR: u64 = 4;
/// Segments that no job uses may take this fraction of the memory limit. The rest is for running jobs.
pub(crate) const IDLE_MEMORY_DIVISOR: u64 = 2;
/// The part of the memory limit that may be filled for one container. The rest of its files go to the disk.
pub(crate) const CONTAINER_MEMORY_PERCENT: u64 = 50;
/// The same for one user. It is large because all jobs of a machine often run as one user.
pub(crate) const USER_MEMORY_PERCENT: u64 = 75;

/// The capacity is at most this fraction of the cache's disk, which the jobs often need too.
pub(crate) const DISK_DIVISOR: u64 = 2;
/// Bundles may take all but this fraction of the capacity, and segments get what bundles leave. A
/// bundle holds four times as many files, and a burst of jobs is limited by the bytes that it fetches.
pub(crate) const SEGMENT_CAPACITY_DIVISOR: u64 = 8;
/// A bundle is the unit of eviction. This is about one project's files, and a full cache of the default
/// size then has under 2,000 tables to load.
pub(crate) const BUNDLE_BYTES: u64 = 4 << 20;
/// A small cache has smaller bundles, so that it holds at least this many.
pub(crate) const BUNDLES_MIN: u64 = 64;
/// This bounds a bundle's table, however small its objects are.
pub(crate) const BUNDLE_OBJECTS_MAX: usize = 8192;
/// A read of a bundle counts half as much once this many times the capacity has been read.
pub(crate) const BUNDLE_HALF_LIFE_CAPACITIES: u64 = 4;
/// Of a job's files, at most this many are looked up only to count how popular their bundles are.
pub(crate) const COUNTED_READS_MAX: usize = 4096;
/// The newest bundles, up to this fraction of the capacity, are evicted last. Otherwise files that have
/// just become popular would be evicted before their second read, again and again.
pub(crate) const NEW_BUNDLES_DIVISOR: u64 = 8;
/// The index holds one object for each so many bytes of capacity, at about 75 bytes of memory each.
/// That keeps the default cache's index under 250 MB. A source file takes about 2,850 bytes compressed.
pub(crate) const INDEXED_OBJECT_BYTES: u64 = 2400;
/// A small cache may hold this many objects all the same.
pub(crate) const INDEXED_OBJECTS_FLOOR: usize = 1 << 20;
/// Reading past a gap of this size costs less than another system call.
pub(crate) const READ_GAP_BYTES_MAX: u32 = 4 << 10;

/// The most uncompressed bytes that one user may have requested and not yet written. All users
/// together may have twice as many, and one container half as many. This bounds the heap.
pub(crate) const IN_FLIGHT_BYTES_MAX: u64 = 256 << 20;
/// The uncompressed bytes in one request.
pub(crate) const REQUEST_BYTES_MAX: u64 = 64 << 20;
/// Several requests of one fetch are under way at once, so that more requests add no round trips.
pub(crate) const REQUESTS_AT_ONCE: usize = 4;
/// About 16 MiB of a large file.
pub(crate) const CHUNKS_IN_REQUEST: usize = 32;
/// Each has an open file and requests of its own.
pub(crate) const LARGE_FILES_AT_ONCE: usize = 32;
/// An attempt fails through no fault of its caller if a file turns out to be damaged, or if it has
/// joined another caller's fetch and that fetch fails.
pub(crate) const ATTEMPTS_MAX: usize = 4;
/// A caller waits this long for another caller's fetch, and then fetches the rest itself. The other
/// caller can make its own fetches as slow as it likes.
pub(crate) const JOIN_WAIT: Duration = Duration::from_secs(10);
/// The wait is longer by the time that the awaited bytes take at this rate. A link that is this slow
/// must not have to carry the same bytes for each caller.
pub(crate) const JOIN_BYTES_PER_SECOND: u64 = 1 << 20;
/// For dividing objects of unknown size among segments.
pub(crate) const SIZE_GUESS_BYTES: u64 = 8 << 10;

/// Prewarming fills at most this share of the bundles' capacity, so that it does not evict its own
/// first and most popular files.
pub(crate) const PREWARM_CAPACITY_PERCENT: u64 = 85;
/// Prewarming unpacks files into this fraction of the memory limit. More would only have to be removed
/// again when a few jobs run at once.
pub(crate) const PREWARM_MEMORY_DIVISOR: u64 = 2;
/// The uncompressed bytes in one request of prewarming.
pub(crate) const PREWARM_REQUEST_BYTES: u64 = 16 << 20;
/// Enough that listing, fetching and writing overlap. A job that starts may have to share the machine's
/// link with the rest of these, which is about 28 MB of source code.
pub(crate) const PREWARM_REQUESTS_AT_ONCE: usize = 6;
/// The uncompressed bytes that a worker thread unpacks at a time.
pub(crate) const BATCH_BYTES: u64 = 1 << 20;
/// A worker thread preloads this many files at a time, or sets their times, which takes a few milliseconds.
pub(crate) const BATCH_NODES: usize = 2048;
/// One checkout queues no more batches than this, so that a small job never waits long behind a large one.
pub(crate) const BATCHES_AT_ONCE: usize = 8;
/// About what the kernel needs for the inode and the name of a file in memory.
pub(crate) const INODE_BYTES: u64 = 1024;
/// Spare parts leave this fraction of the memory limit to segments, for which they do not make way.
pub(crate) const FREE_MEMORY_DIVISOR: u64 = 8;
/// A finished job's folder with more files is cut into several spare parts. This is a few projects.
pub(crate) const PART_FILES_MAX: usize = 2048;
/// Each entry of such a folder then costs two renames, so it must hold this many files on average.
pub(crate) const SPLIT_FILES_PER_ENTRY_MIN: usize = 32;
/// Trees are walked by recursion, with an open folder at each level.
pub(crate) const TREE_DEPTH_MAX: usize = 128;
/// A path must still fit a system call when a spare part's number has replaced its first name.
pub(crate) const TREE_PATH_BYTES_MAX: usize = 4075;
/// About how fast one core unpacks a tree, or reads it through an overlay.
pub(crate) const TREE_BYTES_PER_SECOND: u64 = 400 << 20;
/// A checkout stops waiting for memory once all jobs have had the time to read their trees, and none has
/// gone for this long. The jobs that hold the memory are then doing more than reading.
pub(crate) const TURN_PATIENCE: Duration = Duration::from_secs(3);
/// Smaller checkouts may pass one that waits for memory, for this many times as long as its tree takes
/// to unpack. That is about 5 s for 60,000 files.
pub(crate) const TURN_SLACK_FACTOR: u32 = 3;
/// The longest that a checkout waits for memory, however many checkouts are ahead of it.
pub(crate) const TURN_WAIT_MAX: Duration = Duration::from_secs(30);
