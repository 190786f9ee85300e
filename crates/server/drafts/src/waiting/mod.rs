//! Lands the drafts whose submit waits, and drives the merge queue. Only the leader does this.
//!
//! The waiting submits and the entries are in the replicated state, so a new leader finds all of them.
//! Two replicas that both believe that they lead do no harm: each land passes the policy gate, a
//! change id lands at most once, and each step of an entry names the record that it follows.

mod agenda;
mod look;
mod news;
mod schedule;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use trunkline_admission::Budget;
use trunkline_model::ChangeId;
use trunkline_protocol::{Error, Result};
use trunkline_state::{StateInfo, Tables, disk_error, waiting_drafts};

use self::look::look_at;
use self::news::News;
use self::schedule::Schedule;
use crate::Host;
use crate::line::Line;
use crate::queue::Wake;

/// A change of policy or a revocation starts a thorough sweep, but no more often than this.
const POLICY_SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Conflicts and expiry cause no event, so a sweep starts this often.
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// A sweep takes this many drafts in each tick, so that a long queue does not slow down other lands.
const SWEPT_DRAFTS_PER_TICK: usize = 4;
/// Deadlines, and lands from outside the queue, are also noticed within a tick.
const TICK: Duration = Duration::from_millis(25);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A new leader also goes back by this many events and lands, which its predecessor may have left
/// unanswered. Its first sweep finds anything older.
const EVENTS_AT_ONCE: u64 = 1024;
const LANDS_AT_ONCE: u64 = 256;

/// The leader runs this for as long as it leads. It ends only if the state cannot be read.
pub async fn land_waiting_drafts(shared_host: Arc<dyn Host>) -> Result<()> {
    let host = &*shared_host;
    let start = host.reach(move |info| info.drafts.is_some()).await;
    let mut schedule = read(host, |live| Line::read(live).map(Schedule::new)).await?;
    let mut last_event = start.last_draft_event().saturating_sub(EVENTS_AT_ONCE);
    let mut last_land = start.head.0.saturating_sub(LANDS_AT_ONCE);
    let (mut sweep, mut next_tick) = (Sweep::default(), Instant::now());
    let mut running = JoinSet::new();
    // For each draft whose looks fail: since when, and whether for a lost content.
    let mut failing = BTreeMap::<ChangeId, (Instant, bool)>::new();
    loop {
        let (info, mut swept) = (host.info(), Vec::new());
        if schedule.line.entries().len() == 0 {
            last_land = info.head.0;
        }
        if Instant::now() >= next_tick {
            next_tick = Instant::now() + TICK;
            schedule.note_time(trunkline_auth::now());
            swept = sweep.next_drafts(host, &schedule).await?;
        }
        let events = last_event + 1..=info.last_draft_event().min(last_event + EVENTS_AT_ONCE);
        let lands = last_land + 1..=info.head.0.min(last_land + LANDS_AT_ONCE);
        if !(events.is_empty() && lands.is_empty() && swept.is_empty()) {
            (last_event, last_land) = (*events.end(), *lands.end());
            schedule.note(read(host, |live| News::read(live, events, lands, swept)).await?);
        }
        while let Some((id, neighbours)) = schedule.start_next(last_event) {
            let failing_for = failing.get(&id).map_or(Duration::ZERO, |(since, _)| since.elapsed());
            let host = shared_host.clone();
            running.spawn(async move {
                let outcome = look_at(&*host, &id, neighbours.as_ref(), failing_for).await;
                if outcome.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
                (id, neighbours.map(|line| line.entry.place), last_event, outcome)
            });
        }

        let is_idle = schedule.line.entries().len() == 0 && sweep.left.is_empty();
        let wake_at = if is_idle { sweep.next_start(&info).max(next_tick) } else { next_tick };
        let news = host.reach(move |now| {
            now.last_draft_event() > last_event || rules_version(now) != rules_version(&info)
        });
        let mut finished = tokio::select! {
            biased;
            Some(look) = running.join_next() => Some(look),
            _ = news => None,
            () = sleep_until(wake_at) => None,
        };
        while let Some(look) = finished {
            let (id, place, began_at, outcome) =
                look.map_err(|_| Error::unavailable("this replica is stopping"))?;
            let earlier = failing.remove(&id);
            if let Err(error) = &outcome {
                let now = (Instant::now(), error.is_lost_content());
                failing.insert(
                    id.clone(),
                    earlier.filter(|(_, was_lost)| *was_lost == now.1).unwrap_or(now),
                );
            }
            let (stack, wake) = outcome.ok().unzip();
            schedule.agenda.finish(id, stack);
            if let Some(place) = place {
                schedule.finish(place, began_at, wake.unwrap_or(Wake::OnEvent));
            }
            finished = running.try_join_next();
        }
    }
}

async fn read<T: Send + 'static>(
    host: &dyn Host,
    read: impl FnOnce(&dyn Tables) -> std::io::Result<T> + Send + 'static,
) -> Result<T> {
    host.compute(&Budget::unlimited(), |_, live| read(live).map_err(disk_error)).await
}

/// Rises whenever a policy changes or a token is revoked.
fn rules_version(info: &StateInfo) -> u64 {
    info.policy_version.unwrap_or(0) + info.revocations_version
}

/// A slow pass over all waiting submits, which finds what causes no event.
#[derive(Default)]
struct Sweep {
    /// The drafts that the pass has yet to take, with the next one last.
    left: Vec<ChangeId>,
    /// When the last pass began, and under which [`rules_version`].
    last_start: Option<(Instant, u64)>,
    /// Whether the pass is the first under those rules.
    is_thorough: bool,
}

impl Sweep {
    fn next_start(&self, info: &StateInfo) -> Instant {
        match self.last_start {
            None => Instant::now(),
            Some((start, swept)) if swept == rules_version(info) => start + SWEEP_INTERVAL,
            Some((start, _)) => start + POLICY_SWEEP_INTERVAL,
        }
    }

    async fn next_drafts(&mut self, host: &dyn Host, schedule: &Schedule) -> Result<Vec<ChangeId>> {
        let info = host.info();
        if schedule.agenda.is_behind() {
            return Ok(Vec::new());
        }
        if self.left.is_empty() && self.next_start(&info) <= Instant::now() {
            let earlier = self.last_start.replace((Instant::now(), rules_version(&info)));
            self.is_thorough = earlier.is_none_or(|(_, swept)| swept != rules_version(&info));
            self.left = read(host, waiting_drafts).await?;
            // A new leader knows least about the submits that are no entries, so those come first.
            self.left.sort_by_cached_key(|id| schedule.line.get(id).is_none());
        }
        let drafts = std::iter::from_fn(|| self.left.pop()).take(EVENTS_AT_ONCE as usize);
        Ok(drafts
            .filter(|id| !schedule.may_skip(id, self.is_thorough))
            .take(SWEPT_DRAFTS_PER_TICK)
            .collect())
    }
}
