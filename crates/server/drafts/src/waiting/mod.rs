//! Lands the drafts whose submit waits, and drives the merge queue. Only the leader does this.
//!
//! The waiting submits and the entries are in the replicated state, so a new leader finds all of them.
//! Two replicas that both believe that they lead do no harm: each land passes the policy gate, a
//! change id lands at most once, and each step of an entry names the record that it follows.

mod agenda;
mod look;
mod news;
mod schedule;
mod sweep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use trunkline_admission::Budget;
use trunkline_model::ChangeId;
use trunkline_protocol::{Error, Result};
use trunkline_state::{Tables, disk_error};

use self::look::{Failing, look_at};
use self::news::{News, last_old_land};
use self::schedule::Schedule;
use self::sweep::{Sweep, rules_version};
use crate::Host;
use crate::line::Line;
use crate::queue::Wake;

/// Deadlines, and lands from outside the queue, are also noticed within a tick.
const TICK: Duration = Duration::from_millis(25);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A new leader also goes back by up to this many events and lands, which its predecessor may have
/// left unanswered. Its first sweep finds anything older.
const EVENTS_AT_ONCE: u64 = 1024;
const LANDS_AT_ONCE: u64 = 256;

/// The leader runs this for as long as it leads. It ends only if the state cannot be read.
pub async fn land_waiting_drafts(shared_host: Arc<dyn Host>) -> Result<()> {
    let host = &*shared_host;
    let start = host.reach(move |info| info.drafts.is_some()).await;
    let mut schedule = read(host, |live| Line::read(live).map(Schedule::new)).await?;
    let mut last_event = start.last_draft_event().saturating_sub(EVENTS_AT_ONCE);
    let mut last_land =
        read(host, move |live| last_old_land(live, start.head.0, LANDS_AT_ONCE)).await?;
    let (mut sweep, mut next_tick) = (Sweep::default(), Instant::now());
    let mut running = JoinSet::new();
    let mut failing = BTreeMap::<ChangeId, Failing>::new();
    loop {
        let (info, mut swept) = (host.info(), Vec::new());
        if schedule.line.entries().len() == 0 {
            last_land = info.head.0;
        }
        if Instant::now() >= next_tick {
            next_tick = Instant::now() + TICK;
            host.queue_index().clock.steady_now();
            schedule.note_time(trunkline_auth::now());
            if !schedule.agenda.is_behind() {
                swept = sweep.next_drafts(host, &schedule.line).await?;
            }
        }
        let events = last_event + 1..=info.last_draft_event().min(last_event + EVENTS_AT_ONCE);
        let lands = last_land + 1..=info.head.0.min(last_land + LANDS_AT_ONCE);
        if !(events.is_empty() && lands.is_empty() && swept.is_empty()) {
            (last_event, last_land) = (*events.end(), *lands.end());
            schedule.note(read(host, |live| News::read(live, events, lands, swept)).await?);
        }
        while let Some((id, neighbours)) = schedule.start_next(last_event) {
            let failing = failing.get(&id).copied();
            let host = shared_host.clone();
            running.spawn(async move {
                let outcome = look_at(&*host, &id, neighbours.as_ref(), failing).await;
                if outcome.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
                (id, neighbours.map(|line| line.entry.place), last_event, outcome)
            });
        }

        let is_idle = schedule.line.entries().len() == 0;
        let wake_at = if is_idle { sweep.due_at(&info).max(next_tick) } else { next_tick };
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
                failing.insert(id.clone(), Failing::after(earlier, error));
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
