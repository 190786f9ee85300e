//! Gives out the numbers of versions, so that no number ever names two sets of files.
//!
//! Votes, check results and caches name a version by its number alone. Numbers count up from 1. An
//! accepted loss of data or a restore rewinds that count, and nobody knows how far it had come. So
//! the first save after either event skips ahead to the time in milliseconds, which has risen faster
//! than the count. The new number must depend on the time, because a skip can itself be lost, and the next
//! skip then starts from the same count. This happens when one backup is restored twice, for example.
//!
//! If the clock is behind the count, the save skips [`LOST_VERSIONS_MAX`] numbers, and some more that
//! depend on the time.

use trunkline_model::{Timestamp, VersionNumber};

use crate::StateInfo;

/// At 500 saves per second, a cluster needs three weeks for this many versions.
const LOST_VERSIONS_MAX: u64 = 1_000_000_000;

/// The number for a version that is saved at `time`, by a proposer that knows of `era`.
pub(super) fn next_version(
    info: &mut StateInfo,
    era: Option<u64>,
    time: Timestamp,
) -> VersionNumber {
    let totals = info.drafts.get_or_insert_default();
    let next = totals.last_version.0 + 1;
    if era <= totals.era && totals.must_skip.is_none() {
        return VersionNumber(next);
    }
    (totals.era, totals.must_skip) = (era.max(totals.era), None);
    VersionNumber(skip_ahead(next, time))
}

/// A number above all that a forgotten history may have given out from `next` on.
pub(super) fn skip_ahead(next: u64, time: Timestamp) -> u64 {
    let time_ms = 1000 * time.clamp(Timestamp(0), Timestamp::MAX).0.unsigned_abs();
    match time_ms > next.max(LOST_VERSIONS_MAX) {
        true => time_ms,
        false => next + LOST_VERSIONS_MAX + time_ms % LOST_VERSIONS_MAX,
    }
}

/// Makes the next save and the next candidate skip the numbers that a restore or a loss of data has forgotten.
pub(crate) fn skip_at_next_save(info: &mut StateInfo) {
    info.drafts.get_or_insert_default().must_skip = Some(true);
    if let Some(queue) = &mut info.queue {
        queue.has_numbered = false;
    }
}
