//! Tells whose lands are queueing or overload the node, and keeps an overloaded queue short in time.
//!
//! A queue alone is not overload: a node that is merely busy answers every land, and goes on with
//! its background work. A caller *overloads* the node once one of its lands is refused, or waits
//! twice the target time.
//!
//! A fixed limit on open lands suits only one speed. On a slower cluster the same queue takes
//! seconds, and its lands are refused only after their bodies were read and held. So under overload
//! each long wait is used as a measurement: it shows how many lands the queue can hold within the
//! target time. Lands beyond that number are refused on arrival, which is cheap. The number of
//! running lands is never lowered, so a short queue costs no throughput.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::CallerName;

/// A land that waits longer for its turn shows that its caller's lands are queueing.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// A wait of this many times the target counts as overload, even if no land was refused.
const OVERLOAD_WAIT_FACTOR: u32 = 2;
/// How long the lands count as queueing after a long wait or a refusal, and how long a limit lasts.
const MEMORY: Duration = Duration::from_secs(1);
/// How long overload lasts. Refusals come in bursts, because clients and caches hold back for a
/// second after one. Background work must not resume between two bursts.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(2);

/// The callers whose lands were recently refused, or waited long.
#[derive(Default)]
pub(crate) struct LandQueues(Mutex<HashMap<CallerName, Congestion>>);

struct Congestion {
    queueing_until: Instant,
    overloaded_until: Instant,
    /// The caller's lowered limit on open lands, and the time at which that limit lapses.
    open_max: Option<(usize, Instant)>,
}

/// What a land found when it joined its caller's queue.
pub(crate) struct QueuePosition {
    pub(crate) running: usize,
    /// Counts the land itself.
    pub(crate) waiting: usize,
}

impl LandQueues {
    /// How many lands the caller may have open, as far as its recent waits limit that.
    pub(crate) fn open_max(&self, caller: &str) -> usize {
        let limit = self.0.lock().get(caller).and_then(|congestion| congestion.open_max);
        limit.filter(|(_, until)| *until > Instant::now()).map_or(usize::MAX, |(limit, _)| limit)
    }

    pub(crate) fn record_refusal(&self, caller: &CallerName) {
        self.record(caller, |congestion, now| congestion.overloaded_until = now + OVERLOAD_MEMORY);
    }

    /// Records a wait for a turn, whether or not the land got its turn in the end.
    pub(crate) fn record_wait(
        &self,
        caller: &CallerName,
        position: QueuePosition,
        waited: Duration,
        target: Duration,
    ) {
        if waited <= LONG_WAIT {
            return;
        }
        self.record(caller, |congestion, now| {
            if waited > OVERLOAD_WAIT_FACTOR * target {
                congestion.overloaded_until = now + OVERLOAD_MEMORY;
            }
            if congestion.overloaded_until > now {
                let waiting_max = position.waiting as f64 * target.div_duration_f64(waited);
                let open_max = position.running.saturating_add(waiting_max.ceil() as usize);
                congestion.open_max = Some((open_max, now + MEMORY));
            }
        });
    }

    pub(crate) fn is_queueing_for(&self, caller: &str) -> bool {
        self.0.lock().get(caller).is_some_and(|it| it.queueing_until > Instant::now())
    }

    pub(crate) fn is_any_queueing(&self) -> bool {
        let now = Instant::now();
        self.0.lock().values().any(|congestion| congestion.queueing_until > now)
    }

    pub(crate) fn is_overloaded_by(&self, caller: &str) -> bool {
        self.0.lock().get(caller).is_some_and(|it| it.overloaded_until > Instant::now())
    }

    /// When no caller will count as overloading the node any more, unless that is so already.
    pub(crate) fn overloaded_until(&self) -> Option<Instant> {
        let until = self.0.lock().values().map(|congestion| congestion.overloaded_until).max();
        until.filter(|until| *until > Instant::now())
    }

    /// Marks the caller's lands as queueing, and applies a further change.
    fn record(&self, caller: &CallerName, change: impl FnOnce(&mut Congestion, Instant)) {
        let (now, mut callers) = (Instant::now(), self.0.lock());
        let queueing_until = now + MEMORY;
        if let Some(known) = callers.get_mut(caller) {
            known.queueing_until = queueing_until;
            return change(known, now);
        }
        callers.retain(|_, it| it.queueing_until.max(it.overloaded_until) > now);
        let new = Congestion { queueing_until, overloaded_until: now, open_max: None };
        change(callers.entry(caller.clone()).or_insert(new), now);
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;
    use crate::{Admission, Limits, Workload};

    /// The node lands 200 changes a second, and is offered 1,000.
    #[tokio::test(start_paused = true)]
    async fn a_lasting_flood_is_refused_on_arrival_and_what_is_admitted_waits_briefly() {
        let node = Admission::new(&Limits { land_running: 20, ..Limits::default() });
        let admit = |caller: &str| node.admit(&caller.into(), Workload::Land, false);
        let mut lands = JoinSet::new();
        for ms in 0..15_000 {
            sleep(Duration::from_millis(1)).await;
            let Ok(land) = admit("ada") else { continue };
            lands.spawn(async move {
                let arrived = Instant::now();
                let turn = land.wait_to_run().await;
                let waited = turn.is_ok().then(|| arrived.elapsed());
                sleep(Duration::from_millis(100)).await;
                (ms >= 5000).then_some(waited)
            });
        }
        let others = Vec::from_iter((0..1000).map(|_| admit("bob")));
        assert!(others.iter().all(Result::is_ok));
        drop(others);

        let waits = Vec::from_iter(lands.join_all().await.into_iter().flatten());
        assert!(waits.len() >= 1900, "only {} lands ran", waits.len());
        assert!(waits.iter().all(|wait| wait.is_some_and(|wait| wait < Duration::from_secs(1))));
        sleep(MEMORY).await;
        let burst = Vec::from_iter((0..2048).map(|_| admit("ada")));
        assert!(burst.iter().all(Result::is_ok));
    }

    /// The node lands 200 changes a second, so each of 160 writers waits 700 ms for its turn.
    #[tokio::test(start_paused = true)]
    async fn writers_that_wait_for_their_answers_are_not_refused_and_stop_no_background_work() {
        let node = Admission::new(&Limits { land_running: 20, ..Limits::default() });
        let mut writers = JoinSet::new();
        for node in std::iter::repeat_n(node, 160) {
            writers.spawn(async move {
                for _ in 0..10 {
                    let land = node.admit(&"ada".into(), Workload::Land, false).unwrap();
                    let _turn = land.wait_to_run().await.unwrap();
                    sleep(Duration::from_millis(100)).await;
                    assert!(!node.background().must_yield_for("ada"));
                }
            });
        }
        writers.join_all().await;
    }
}
