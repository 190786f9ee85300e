//! The limits of the queue.

/// How many other entries one candidate may contain. A failure makes up to this many candidates
/// again. One guard can take this many changes in the time of one run.
pub(crate) const CHAIN_ENTRIES_MAX: usize = 256;

/// How many changes those entries may have together, since each look at an entry reads them all.
pub(crate) const CHAIN_CHANGES_MAX: u64 = 50_000;

/// The size of the list of merged files of one entry, and of those that its candidate contains.
/// The candidate's event lists them.
pub(crate) const MERGED_LIST_BYTES_MAX: usize = 64 << 10;

/// How many places one person may have whose guards name the same path. It is half of a chain, so
/// that another person's entry gets its candidate at once.
pub(crate) const SHARE_PLACES_MAX: usize = CHAIN_ENTRIES_MAX / 2;

/// After this many restarts, an entry lets later entries pass.
pub(crate) const RESTARTS_BEFORE_YIELDING: u32 = 3;

/// Each further restart doubles a pause of one second, up to this many times. Otherwise a stream of
/// direct lands would start a run of CI for each land and each entry.
pub(crate) const PAUSE_DOUBLINGS_MAX: u32 = 8;

/// How many lands or paths an entry names as the reason for a restart or an ejection.
pub(crate) const NAMED_CAUSES_MAX: usize = 16;

/// How many of the entries that it waits for an entry's status names.
pub(crate) const NAMED_ENTRIES_MAX: usize = 64;

/// How many entries one page lists.
pub(crate) const PAGE_ENTRIES_MAX: usize = 1000;
