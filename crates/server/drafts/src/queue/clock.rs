//! Bounds the start of a run that lies in the future, because its clock or this replica's is wrong.
//!
//! Nobody can tell which of the two clocks that is. So the recorded time stays, and the leader also counts
//! from the moment at which it first saw that time, by its monotonic clock.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;
use trunkline_model::Timestamp;
use trunkline_state::QueueEntry;

use crate::line::Place;

/// This is twice the longest deadline.
const REMEMBERED_FOR: Duration = Duration::from_secs(2 * 86_400);

/// When this replica first saw each start that lay in the future.
#[derive(Default)]
pub(crate) struct FutureStarts(Mutex<HashMap<(Place, i64), Instant>>);

impl FutureStarts {
    /// The latest time at which the entry's candidate can have been made.
    pub(super) fn start_of(&self, entry: &QueueEntry) -> Timestamp {
        let (key, now) = ((entry.place, entry.candidate_time.0), trunkline_auth::now());
        let mut seen = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if entry.candidate_time > now && !seen.contains_key(&key) {
            seen.retain(|_, first| first.elapsed() < REMEMBERED_FOR);
            seen.insert(key, Instant::now());
        }
        let bound =
            |first: &Instant| Timestamp(now.0.saturating_sub_unsigned(first.elapsed().as_secs()));
        seen.get(&key).map_or(entry.candidate_time, |first| bound(first).min(entry.candidate_time))
    }
}
