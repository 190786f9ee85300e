//! Keeps a line of the merge queue for answering requests.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use trunkline_model::EventNumber;
use trunkline_protocol::Result;
use trunkline_state::{StateInfo, Tables, disk_error, read_draft_event};

use crate::line::{EntryChange, Line};
use crate::queue::clock::LeaderClock;

/// A line that is further behind than this, and than its own length, is quicker to read anew.
const EVENTS_BEHIND_MAX: u64 = 4096;

/// A replica's line for answering requests. Each request brings it up to date, so it costs nothing
/// while nobody asks.
#[derive(Default)]
pub struct QueueIndex {
    line: Mutex<Option<FollowedLine>>,
    pub(crate) clock: LeaderClock,
}

struct FollowedLine {
    line: Line,
    last_event: EventNumber,
    /// [`Host::open_count`](crate::Host::open_count) when the line was read.
    open_count: u64,
}

impl QueueIndex {
    /// Blocks, so call it only on a worker thread.
    pub(crate) fn read<T>(
        &self,
        live: &dyn Tables,
        open_count: u64,
        look: impl FnOnce(&Line) -> T,
    ) -> Result<T> {
        let mut slot = self.line.lock().unwrap_or_else(PoisonError::into_inner);
        let last_event = StateInfo::read(live).map_err(disk_error)?.last_draft_event();
        let is_near = |known: &FollowedLine| {
            let behind_max = EVENTS_BEHIND_MAX.max(known.line.entries().len() as u64);
            known.open_count == open_count
                && last_event.checked_sub(known.last_event).is_some_and(|gap| gap <= behind_max)
        };
        let line = match slot.take().filter(is_near) {
            Some(known) => known.catch_up(live, last_event),
            None => Line::read(live),
        };
        let line = line.map_err(disk_error)?;
        Ok(look(&slot.insert(FollowedLine { line, last_event, open_count }).line))
    }
}

impl FollowedLine {
    fn catch_up(mut self, live: &dyn Tables, through: EventNumber) -> std::io::Result<Line> {
        let mut changed = BTreeSet::new();
        for number in self.last_event + 1..=through {
            let event = read_draft_event(live, number)?;
            changed.extend(EntryChange::may_follow(&event.kind).then_some(event.draft));
        }
        for id in changed {
            self.line.apply(EntryChange::read(live, id)?);
        }
        Ok(self.line)
    }
}
