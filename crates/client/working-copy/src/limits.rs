//! The limits that a user of a working copy can meet, and the reason for each.

use std::time::Duration;

/// A larger file is neither merged nor shown line by line, because both hold it in memory.
pub const TEXT_BYTES_MAX: u64 = 16 << 20;

/// A larger new file among other changes is more likely a core dump or build output than work.
pub(crate) const NEW_FILE_BYTES_MAX: u64 = 100 << 20;

/// Ignore rules of this size take a few hundred MiB of memory, and milliseconds for each new file.
pub(crate) const RULES_BYTES_MAX: u64 = 16 << 20;

/// Finding edited renames compares every added file with every deleted one. With more files than
/// this on either side, only files with equal contents count as renamed.
pub(crate) const COMPARED_FILES_MAX: usize = 200;

/// How long a command waits for another. This covers an ordinary land or pull, and still reports a
/// command that is stuck.
pub(crate) const LOCK_WAIT_MAX: Duration = Duration::from_secs(60);

/// A command gives up on a file that changes under this many attempts to read or replace it, since
/// some program must be writing it all the time.
pub(crate) const FILE_ATTEMPTS_MAX: usize = 5;

/// `undo` reaches back at least half this far, which covers a holiday of two weeks.
pub(crate) const OPERATION_AGE_MAX: Duration = Duration::from_secs(30 * 86_400);

/// The room for operations and the versions that they keep: about twenty of the largest new files.
pub(crate) const OPERATION_BYTES_MAX: u64 = 2 << 30;

/// Every command rewrites the list of operations, which then takes about 20 kB.
pub(crate) const OPERATION_COUNT_MAX: usize = 1000;

/// This many operations are kept whatever their size and age, so the last command can always be
/// undone, even if it had to merge late edits at every attempt.
pub(crate) const OPERATION_COUNT_MIN: usize = FILE_ATTEMPTS_MAX + 2;

/// Every command looks at the times of each replaced file that may be open. This many take about 20 ms.
pub(crate) const POSSIBLY_OPEN_FILES_MAX: usize = 2000;
