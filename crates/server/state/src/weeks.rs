//! The weeks by which staged contents are grouped in the blob store, and when each is deleted.
//!
//! A week is a count of [ticks](crate::Command::Tick), and has nothing to do with the calendar. The
//! leader proposes a tick once a tick's length has passed on its monotonic clock since it saw the
//! previous tick. A clock that jumps therefore gains one tick at most, and nothing expires while
//! the cluster is down.
//!
//! A draft's version that is saved in week `S` has its contents in week `S - 1` or later. Week
//! `S - 1` is closed by the same tick that makes the version expire. So a deletion that is based on
//! any state of the log, however old, never removes the contents of a live version.

use std::ops::RangeInclusive;

use crate::StateInfo;
use crate::limits::{TICKS_PER_WEEK, VERSION_LIFETIME_WEEKS};

/// Weeks are numbered from 0.
pub type Week = u64;

impl StateInfo {
    /// The week in which contents are staged now.
    pub fn week(&self) -> Week {
        self.ticks.unwrap_or(0) / TICKS_PER_WEEK
    }

    /// Whether the contents of a version that was saved in this week may have been deleted.
    pub fn has_expired(&self, saved_in: Week) -> bool {
        saved_in < oldest_live_week(self.week())
    }

    /// Every earlier week is closed, and its contents may be deleted.
    pub fn first_open_week(&self) -> Week {
        self.week().saturating_sub(VERSION_LIFETIME_WEEKS + 1)
    }

    /// The numbers of the ticks that it takes to close every week before this one.
    pub fn ticks_to_close_before(&self, week: Week) -> RangeInclusive<u64> {
        let last = if week == 0 { 0 } else { (week + VERSION_LIFETIME_WEEKS + 1) * TICKS_PER_WEEK };
        self.ticks.unwrap_or(0) + 1..=last
    }

    /// The weeks that may hold staged contents, newest first.
    pub fn open_weeks(&self) -> impl Iterator<Item = Week> + use<> {
        (self.first_open_week()..=self.week()).rev()
    }
}

/// In the week `now`, every version that was saved before the returned week has expired.
pub fn oldest_live_week(now: Week) -> Week {
    now.saturating_sub(VERSION_LIFETIME_WEEKS)
}

/// Only the next tick counts, so a duplicate changes nothing.
pub(crate) fn tick(info: &mut StateInfo, number: u64) {
    if number == info.ticks.unwrap_or(0) + 1 {
        info.ticks = Some(number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_expires_exactly_when_the_oldest_week_that_it_may_use_is_closed() {
        let mut info = StateInfo::default();
        for number in 1..=20 * TICKS_PER_WEEK {
            [number, number, number + 2].into_iter().for_each(|number| tick(&mut info, number));
            assert_eq!(info.ticks, Some(number));
            for saved_in in 1..=info.week() {
                assert_eq!(info.has_expired(saved_in), saved_in - 1 < info.first_open_week());
            }
            assert!(info.has_expired(0) || info.first_open_week() == 0);
        }
        assert!(info.has_expired(14) && !info.has_expired(15));
    }
}
