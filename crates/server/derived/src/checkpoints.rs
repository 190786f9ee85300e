//! Decides which numbers are checkpoints.
//!
//! The decision depends only on history. So all replicas derive the same tree nodes, and a cache may
//! ask any replica for a checkpoint that another replica announced.
//!
//! History is cut into *intervals*, and most intervals end in a checkpoint. But each changed file
//! rewrites a whole tree node, so at thousands of lands a second the trees would cost more than
//! everything else. An interval that ends in the same second as the last checkpoint is therefore
//! skipped, and many changes come to share each new node.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{ChangesetId, Seq};
use trunkline_state::{LandRecord, StateInfo, Tables};

use crate::limits::{
    FAST_FORWARD_INTERVALS, FAST_FORWARD_LANDS_MIN, FIRST_FAST_FORWARD_INTERVALS, INTERVAL_LANDS,
    INTERVAL_WEIGHT, INTERVALS_PER_CHECKPOINT_MAX, SKIPPED_INTERVAL_LANDS_MIN, TREE_DISTANCE_MAX,
};

/// A place in one particular history. The default is trunk 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Position {
    #[n(0)]
    pub(crate) seq: Seq,
    /// Tells this history from one in which the number went to another land.
    #[n(1)]
    pub(crate) changeset: ChangesetId,
    #[n(2)]
    pub(crate) total_weight: u64,
}

impl From<&LandRecord> for Position {
    fn from(record: &LandRecord) -> Self {
        Position { seq: record.seq, changeset: record.id, total_weight: record.total_weight }
    }
}

impl From<&StateInfo> for Position {
    fn from(info: &StateInfo) -> Self {
        Position { seq: info.head, changeset: info.head_id, total_weight: info.total_weight }
    }
}

/// The end of an interval.
pub(crate) enum IntervalEnd {
    Checkpoint(Position),
    Skipped(Position),
}

impl Position {
    /// Whether `tables` hold this same land. The result is `None` if they do not reach its number.
    pub(crate) fn matches(&self, tables: &dyn Tables) -> io::Result<Option<bool>> {
        if self.seq == Seq::ZERO {
            return Ok(Some(true));
        }
        Ok(LandRecord::read(tables, self.seq)?.map(|record| record.id == self.changeset))
    }

    /// Whether an interval that starts here has ended by `head`.
    pub(crate) fn is_behind(&self, head: Position) -> bool {
        self.intervals_until(head) > 0
    }

    /// Whether it would take too long to reach `head` checkpoint by checkpoint.
    pub(crate) fn is_far_behind(&self, head: Position) -> bool {
        let is_first = self.seq == Seq::ZERO;
        let intervals =
            if is_first { FIRST_FAST_FORWARD_INTERVALS } else { FAST_FORWARD_INTERVALS };
        self.intervals_until(head) >= intervals && head.seq.0 >= self.seq.0 + FAST_FORWARD_LANDS_MIN
    }

    /// Whether a view at `later` would be too large if it were built on a tree at this position.
    pub(crate) fn is_too_old_for(&self, later: Position) -> bool {
        let lands = later.seq.0.saturating_sub(self.seq.0);
        later.total_weight.saturating_sub(self.total_weight).max(lands) > TREE_DISTANCE_MAX
    }

    /// About how many intervals fit between the two positions.
    fn intervals_until(&self, later: Position) -> u64 {
        let lands = later.seq.0.saturating_sub(self.seq.0);
        let weight = later.total_weight.saturating_sub(self.total_weight);
        (lands / INTERVAL_LANDS).max(weight / INTERVAL_WEIGHT)
    }
}

/// Finds the end of the interval that starts at `start`, which must be behind the head.
/// `checkpoint` is the newest checkpoint at or before `start`.
pub(crate) fn interval_end(
    tables: &dyn Tables,
    checkpoint: Position,
    start: Position,
) -> io::Result<IntervalEnd> {
    assert!(checkpoint.seq <= start.seq, "an interval starts before its checkpoint");
    // Every deriver asks this for every interval, so a binary search saves reading each land again.
    // A number that has no land yet is beyond the head, and therefore beyond the interval's end.
    let (mut inside, mut beyond) = (start.seq.0, start.seq.0 + INTERVAL_LANDS);
    while beyond - inside > 1 {
        let middle = inside.midpoint(beyond);
        match LandRecord::read(tables, Seq(middle))? {
            Some(land) if !start.is_behind((&land).into()) => inside = middle,
            _ => beyond = middle,
        }
    }
    let last = LandRecord::read_existing(tables, Seq(beyond))?;
    let end = Position::from(&last);
    let checkpoint_time = LandRecord::read(tables, checkpoint.seq)?.map(|land| land.header.time);
    let is_skipped = checkpoint_time == Some(last.header.time)
        && end.seq.0 - start.seq.0 >= SKIPPED_INTERVAL_LANDS_MIN
        && last.weight < INTERVAL_WEIGHT
        && checkpoint.intervals_until(end) < INTERVALS_PER_CHECKPOINT_MAX;
    Ok(if is_skipped { IntervalEnd::Skipped(end) } else { IntervalEnd::Checkpoint(end) })
}

/// The checkpoint that follows `checkpoint`, if there is one at or before `head`.
pub(crate) fn next_checkpoint(
    tables: &dyn Tables,
    checkpoint: Position,
    head: Position,
) -> io::Result<Option<Position>> {
    let mut start = checkpoint;
    while start.is_behind(head) {
        match interval_end(tables, checkpoint, start)? {
            IntervalEnd::Checkpoint(next) => return Ok(Some(next)),
            IntervalEnd::Skipped(end) => start = end,
        }
    }
    Ok(None)
}
