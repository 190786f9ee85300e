//! The limits of derivation.

use std::time::Duration;

use trunkline_state::PAGE_CHANGES_MAX;

// The next four constants decide which numbers are checkpoints. Replicas must agree on that, and
// stored rows depend on it, so changing one needs a new version of every deriver.

/// An interval ends when its lands weigh this much. An ordinary changed file weighs 1.
pub(crate) const INTERVAL_WEIGHT: u64 = 1024;
/// An interval also ends after this many lands.
pub(crate) const INTERVAL_LANDS: u64 = 256;
/// Only an interval of at least this many lands can go without a checkpoint. Fewer lands in one
/// second do not show a high land rate.
pub(crate) const SKIPPED_INTERVAL_LANDS_MIN: u64 = 32;
/// A view lays all changes since the last checkpoint over that checkpoint's tree. This bounds them.
pub(crate) const INTERVALS_PER_CHECKPOINT_MAX: u64 = 16;

// The feed leaves out a file list of several pages, and promises a checkpoint at such a land.
const _: () = assert!(INTERVAL_WEIGHT <= PAGE_CHANGES_MAX as u64);

/// A deriver fast-forwards when it is this many intervals behind. Views get too large about there.
pub(crate) const FAST_FORWARD_INTERVALS: u64 = 256;
/// A deriver that has derived nothing yet fast-forwards sooner.
pub(crate) const FIRST_FAST_FORWARD_INTERVALS: u64 = 8;
/// A few huge lands span many intervals but few checkpoints, so there is little to skip.
pub(crate) const FAST_FORWARD_LANDS_MIN: u64 = 64;
/// After a fast-forward, each number that is at most this far before the head has a tree at most
/// this far before it. The unit is that of [`crate::DerivedTree::distance_to`].
pub const TREE_DISTANCE_MAX: u64 = 65_536;

/// While new checkpoints keep a deriver busy, its gap still gets one step after this many.
pub(crate) const HEAD_STEPS_PER_BACKFILL: u64 = 4;

/// The memory for changes that wait to be applied to a tree.
pub(crate) const PENDING_CHANGES_BYTES_MAX: usize = 96 << 20;
/// The same for a tree that starts from nothing. This holds 3 million files, so a fast-forward through
/// the whole history builds their tree once, and not once for every 350,000 changes.
pub(crate) const FIRST_PENDING_CHANGES_BYTES_MAX: usize = 1 << 30;
/// The files and folders that are applied to a tree at once. Each may rewrite a node of up to about
/// 16 KiB, and all the new nodes are in memory together.
pub(crate) const TREE_UPDATE_ROWS_MAX: u64 = 4096;
/// The pairs of a path and a land that path history groups in memory before it writes rows. The
/// rows depend on this, so changing it needs a new version of that deriver.
pub(crate) const PENDING_TOUCHES_MAX: usize = 1 << 17;
/// Rows go to the storage engine in batches of this much memory.
pub(crate) const BATCH_BYTES_MAX: usize = 4 << 20;

/// A tree node is stored as at most this many differences in a row. Each costs a read one more
/// lookup, and each node that ends a chain is stored whole. Stored rows do not depend on this limit.
pub(crate) const NODE_DELTAS_MAX: u8 = 15;
/// The memory for the stored rows of nodes. Two versions of a node share most of their chain, so comparing two
/// trees would otherwise read those rows twice.
pub(crate) const RECENT_ROWS_BYTES: u64 = 32 << 20;
/// No tree node has more plain bytes. A node ends once its entries weigh 6 KiB, and an entry's
/// encoding is at most a sixth larger than its weight.
pub(crate) const NODE_BYTES_MAX: usize = 8 << 10;

/// A copy of a peer's tree asks for this many nodes at a time, which are at most 8 MiB.
pub(crate) const COPIED_NODES_PER_QUESTION: usize = 1024;
/// Each question keeps one thread of a peer busy.
pub(crate) const COPY_QUESTIONS_AT_ONCE: usize = 4;
/// The pauses before the attempts to copy. At the first, a new replica may not know its peers yet. A
/// fast-forward runs in between.
pub(crate) const COPY_PAUSES: [Duration; 2] = [Duration::ZERO, Duration::from_secs(2)];

/// How soon a corrupt or deleted store is noticed while no checkpoint is due.
pub(crate) const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a step has failed.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(500);
