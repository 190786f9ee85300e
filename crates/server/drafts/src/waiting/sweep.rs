//! A slow pass over all waiting submits, which finds what causes no event: conflicts, expiry,
//! revocations and changes of policy.

use std::time::Duration;

use tokio::time::Instant;
use trunkline_admission::Budget;
use trunkline_model::ChangeId;
use trunkline_protocol::Result;
use trunkline_state::{StateInfo, Tables, disk_error, waiting_drafts};

use crate::Host;
use crate::line::{Line, Place};

const INTERVAL: Duration = Duration::from_secs(60);
/// A change of policy or a revocation starts a pass, but no more often than this.
const INTERVAL_AFTER_NEW_RULES: Duration = Duration::from_secs(1);
/// How many submits that are no entries of the queue are taken in each of the leader's ticks.
const SUBMITS_PER_TICK: usize = 4;
/// A look at an entry reads its whole chain, which can take milliseconds. Each entry is also looked at
/// when it gets a result and when its turn comes, so this pace delays no land.
const ENTRY_INTERVAL: Duration = Duration::from_millis(200);

/// Rises whenever a policy changes or a token is revoked.
pub(super) fn rules_version(info: &StateInfo) -> u64 {
    info.policy_version.unwrap_or(0) + info.revocations_version
}

#[derive(Default)]
pub(super) struct Sweep {
    /// The submits that the pass has yet to take, with the next one last.
    submits: Vec<ChangeId>,
    /// The place from which the pass goes on through the queue, and when.
    next_entry: Option<(Place, Instant)>,
    /// When the last pass began, and under which [`rules_version`].
    last_start: Option<(Instant, u64)>,
}

impl Sweep {
    /// When the sweep next has work, if the queue is empty.
    pub(super) fn due_at(&self, info: &StateInfo) -> Instant {
        match self.last_start.filter(|_| self.submits.is_empty()) {
            None => Instant::now(),
            Some((start, swept)) if swept == rules_version(info) => start + INTERVAL,
            Some((start, _)) => start + INTERVAL_AFTER_NEW_RULES,
        }
    }

    /// The drafts to look at in this tick.
    pub(super) async fn next_drafts(
        &mut self,
        host: &dyn Host,
        line: &Line,
    ) -> Result<Vec<ChangeId>> {
        let info = host.info();
        if self.submits.is_empty() && self.due_at(&info) <= Instant::now() {
            let earlier = self.last_start.replace((Instant::now(), rules_version(&info)));
            // Under new rules, the front of a long queue matters more than its end.
            self.next_entry
                .take_if(|_| earlier.is_some_and(|(_, swept)| swept != rules_version(&info)));
            self.next_entry.get_or_insert((0, Instant::now()));
            let read = |_: &dyn Host, live: &dyn Tables| waiting_drafts(live).map_err(disk_error);
            self.submits = host.compute(&Budget::unlimited(), read).await?;
            self.submits.retain(|id| line.get(id).is_none());
        }
        let mut drafts =
            self.submits.split_off(self.submits.len().saturating_sub(SUBMITS_PER_TICK));
        if let Some((place, _)) = self.next_entry.take_if(|(_, time)| *time <= Instant::now())
            && let Some(entry) = line.first_from(place)
        {
            self.next_entry = Some((entry.place + 1, Instant::now() + ENTRY_INTERVAL));
            drafts.push(entry.id.clone());
        }
        Ok(drafts)
    }
}
