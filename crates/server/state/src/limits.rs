//! The limits of the state machine. The limit on a whole land is
//! [`LandCost::MAX`](trunkline_model::LandCost::MAX).

/// The size of a log entry, apart from its framing, unless one object is larger. A longer entry
/// would delay heartbeats and the lands behind it.
pub const ENTRY_BYTES: usize = 512 << 10;

/// How many fragments all staged lands may hold together. That is room for 32 of the largest lands.
pub(crate) const STAGED_FRAGMENTS_MAX: usize = 4096;

/// The size of a changeset's message.
pub(crate) const MESSAGE_BYTES_MAX: usize = 1 << 20;

/// The size of a changeset's message, author and extensions together. Every reader of the log gets them all.
pub(crate) const HEADER_BYTES_MAX: usize = MESSAGE_BYTES_MAX + (64 << 10);

/// A page of a file list ends at this many changes, or at [`PAGE_BYTES`].
pub const PAGE_CHANGES_MAX: usize = 4096;

/// A page is the unit in which file lists are read, cached and sent, so long paths must end it early.
pub(crate) const PAGE_BYTES: u64 = 1 << 20;

/// A file list weighs as much as its number of changes, or one for this many bytes if that is more.
/// An ordinary change takes less than half of this.
pub(crate) const BYTES_PER_WEIGHT: u64 = 256;

/// The memory that a buffered write takes beside its key and value.
pub(crate) const WRITE_OVERHEAD_BYTES: usize = 128;

/// A restore stores the path index in parts of this many rows, which take about 24 MiB.
pub(crate) const REPLAYED_ROWS_PER_WRITE: usize = 1 << 17;

/// The memory that is allowed for dropping stored objects. The command does not say how many
/// objects it drops, and the leader lets one command cover up to about 130,000.
pub(crate) const DROP_CONTENTS_MEMORY_BYTES: u64 = 16 << 20;

/// One command expires uploads until it has covered this many objects, so that it delays the lands
/// behind it by milliseconds only.
pub(crate) const EXPIRE_OBJECTS_MAX: u64 = 2048;

/// A stored blob of this size keeps its receipt for good. That covers the chunks of large files, which
/// no file list names, so an edit of such a file does not send them again. It costs one row for at
/// least 256 KiB of history.
pub(crate) const LASTING_RECEIPT_BYTES_MIN: u32 = 256 << 10;

/// A restart of every replica loses the tick that was under way, which delays expiry by 6 hours.
pub const TICKS_PER_WEEK: u64 = 28;

/// A draft's version lives for the rest of the week in which it was saved, and this many more.
pub(crate) const VERSION_LIFETIME_WEEKS: u64 = 5;

/// How many changes of policy are remembered. A land that was judged before them is judged again.
pub(crate) const POLICY_CHANGES_KEPT: u64 = 1024;

/// If the policies of more folders have changed since a land was judged, comparing them with the
/// land would delay other lands. The land is judged again instead.
pub(crate) const POLICY_FOLDERS_COMPARED_MAX: usize = 16_384;

/// The size of one draft's history: its messages, comments and other events. A reader gets all of it.
pub(crate) const DRAFT_BYTES_MAX: u64 = 4 << 20;

/// How many authors, how many reviewers and how many check results one draft's record may list.
pub(crate) const DRAFT_NAMES_MAX: u64 = 512;

/// The [weight](crate::LandRecord::weight) of all lands of one branch. A branch has no trees of its own,
/// so each reader of its head holds all of its changes in memory.
pub const BRANCH_WEIGHT_MAX: u64 = 300_000;
