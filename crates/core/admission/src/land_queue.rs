//! Keeps each caller's queue of lands short in time, and tells whose lands are queueing.
//!
//! A fixed limit on open lands suits only one speed. On a slower cluster the same queue takes
//! seconds, and its lands are refused only after their bodies were read and held. So each long wait
//! is used as a measurement: it shows how many lands the queue can hold within the target time. Lands
//! beyond that number are refused on arrival, which is cheap. The number of running lands is never
//! lowered, so a short queue costs no throughput.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::CallerName;

/// A land that waits longer for its turn shows that its caller sends more than the node can take.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// How long a refusal or a long wait counts. Refusals come in bursts, because refused clients wait
/// for about this long.
const MEMORY: Duration = Duration::from_secs(1);

/// The callers whose lands were recently refused, or waited long.
#[derive(Default)]
pub(crate) struct LandQueues(Mutex<HashMap<CallerName, Congestion>>);

struct Congestion {
    until: Instant,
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
        self.record(caller, None);
    }

    /// Records a wait for a turn, whether or not the land got its turn in the end.
    pub(crate) fn record_wait(
        &self,
        caller: &CallerName,
        position: QueuePosition,
        waited: Duration,
        target: Duration,
    ) {
        if waited > LONG_WAIT {
            let waiting_max = position.waiting as f64 * target.div_duration_f64(waited);
            self.record(caller, Some(position.running.saturating_add(waiting_max.ceil() as usize)));
        }
    }

    pub(crate) fn is_congested_for(&self, caller: &str) -> bool {
        self.0.lock().get(caller).is_some_and(|congestion| congestion.until > Instant::now())
    }

    /// When no caller will count as congested any more, unless that is so already.
    pub(crate) fn congested_until(&self) -> Option<Instant> {
        let until = self.0.lock().values().map(|congestion| congestion.until).max();
        until.filter(|until| *until > Instant::now())
    }

    fn record(&self, caller: &CallerName, open_max: Option<usize>) {
        let (now, mut callers) = (Instant::now(), self.0.lock());
        let (until, open_max) = (now + MEMORY, open_max.map(|limit| (limit, now + MEMORY)));
        if let Some(known) = callers.get_mut(caller) {
            *known = Congestion { until, open_max: open_max.or(known.open_max) };
        } else {
            callers.retain(|_, congestion| congestion.until > now);
            callers.insert(caller.clone(), Congestion { until, open_max });
        }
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
}
