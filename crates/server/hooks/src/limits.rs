//! The fixed limits of hooks, each with its reason.

use std::time::Duration;

/// The leader reads the feeds once for each hook, and one row of the state holds all hooks.
pub(crate) const HOOKS_MAX: usize = 64;
pub(crate) const URL_BYTES_MAX: usize = 2048;
/// Each path costs a read of one page of each event's file list.
pub(crate) const PATHS_MAX: usize = 16;

/// The places of all hooks take one log entry in this time. A new leader repeats the events since the last.
pub(crate) const RECORD_INTERVAL: Duration = Duration::from_secs(5);
/// Standard Webhooks recommends 15 to 30 s.
pub(crate) const POST_TIMEOUT: Duration = Duration::from_secs(15);
/// An answer's body is read only so that its connection can be used again.
pub(crate) const ANSWER_BODY_WAIT: Duration = Duration::from_millis(100);
/// The pause after a failure doubles up to the maximum, so a receiver that returns after hours waits little.
pub(crate) const RETRY_PAUSE_MIN: Duration = Duration::from_millis(250);
pub(crate) const RETRY_PAUSE_MAX: Duration = Duration::from_secs(8);

/// A hook gives up its worker thread after this many events, or once their bodies or file lists are this large.
pub(crate) const BATCH_EVENTS_MAX: usize = 256;
pub(crate) const BATCH_BYTES_MAX: usize = 256 << 10;
pub(crate) const BATCH_CHANGES_MAX: u64 = 20_000;
/// An event lists this many of its changed paths.
pub(crate) const LISTED_PATHS_MAX: usize = 100;
