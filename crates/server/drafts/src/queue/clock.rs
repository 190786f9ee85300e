//! Checks the leader's wall clock against its monotonic clock, so that a wrong time ends no waiting submit.
//!
//! Nobody can tell which of two times is the wrong one. So each recorded time stays, and the leader also
//! counts from the moment at which it wrote or first saw that time.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;
use trunkline_model::Timestamp;
use trunkline_state::QueueEntry;

use crate::line::Place;

/// This is twice the longest deadline.
const REMEMBERED_FOR: Duration = Duration::from_secs(2 * 86_400);

/// A jump of the wall clock is believed once it has lasted this long.
const JUMP_DOUBTED_FOR: Duration = Duration::from_secs(600);
/// Times that differ by no more than this count as the same.
const TOLERANCE_SECONDS: i64 = 5;

/// Both clocks at one moment.
#[derive(Clone, Copy)]
struct Reading(Timestamp, Instant);

impl Reading {
    fn now() -> Self {
        Reading(trunkline_auth::now(), Instant::now())
    }

    /// By how many seconds the wall clock has jumped ahead since this reading, if it has.
    fn jump_since(self) -> Option<i64> {
        let expected = self.0.0.saturating_add_unsigned(self.1.elapsed().as_secs());
        Some(trunkline_auth::now().0 - expected).filter(|seconds| *seconds > TOLERANCE_SECONDS)
    }
}

/// What this replica has seen of its clocks.
#[derive(Default)]
pub(crate) struct LeaderClock {
    /// When it first saw each start that lay in the future.
    future_starts: Mutex<HashMap<(Place, i64), Instant>>,
    /// When it last made a candidate for each entry.
    own_starts: Mutex<BTreeMap<Place, Reading>>,
    /// The last reading that was not in doubt.
    believed: Mutex<Option<Reading>>,
}

impl LeaderClock {
    /// The time without a recent jump ahead. Only frequent calls notice a jump.
    pub(crate) fn steady_now(&self) -> Timestamp {
        let mut believed = self.believed.lock().unwrap_or_else(PoisonError::into_inner);
        let recent = believed.filter(|reading| reading.1.elapsed() < JUMP_DOUBTED_FOR);
        let now = Reading::now();
        match recent.and_then(Reading::jump_since) {
            Some(seconds) => Timestamp(now.0.0 - seconds),
            None => believed.insert(now).0,
        }
    }

    /// Call this just before proposing a candidate.
    pub(super) fn note_start(&self, place: Place) {
        let mut starts = self.own_starts.lock().unwrap_or_else(PoisonError::into_inner);
        while starts.first_key_value().is_some_and(|(_, it)| it.1.elapsed() > REMEMBERED_FOR) {
            starts.pop_first();
        }
        starts.insert(place, Reading::now());
    }

    /// The latest time at which the entry's candidate can have been made.
    pub(super) fn start_of(&self, entry: &QueueEntry) -> Timestamp {
        let starts = self.own_starts.lock().unwrap_or_else(PoisonError::into_inner);
        let is_this_run =
            |it: &Reading| (entry.candidate_time.0 - it.0.0).abs() <= TOLERANCE_SECONDS;
        let own = starts.get(&entry.place).copied().filter(is_this_run);
        if let Some(seconds) = own.and_then(Reading::jump_since) {
            return Timestamp(entry.candidate_time.0 + seconds);
        }
        let (key, now) = ((entry.place, entry.candidate_time.0), trunkline_auth::now());
        let mut seen = self.future_starts.lock().unwrap_or_else(PoisonError::into_inner);
        if entry.candidate_time > now && !seen.contains_key(&key) {
            seen.retain(|_, first| first.elapsed() < REMEMBERED_FOR);
            seen.insert(key, Instant::now());
        }
        let bound =
            |first: &Instant| Timestamp(now.0.saturating_sub_unsigned(first.elapsed().as_secs()));
        seen.get(&key).map_or(entry.candidate_time, |first| bound(first).min(entry.candidate_time))
    }
}
