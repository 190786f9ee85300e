//! Probes two stores, so that a node reads the nearer one and waits for neither while it is down.

use std::pin::pin;
use std::time::Duration;

use metrics::gauge;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::single::SingleStore;

const NAMES: [&str; 2] = ["first", "second"];
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Several round trips between any two regions.
const LATE_AFTER: Duration = Duration::from_millis(750);
/// Shorter than the 2 s after which a land stops waiting for the blob store.
const DOWN_AFTER: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Condition {
    #[default]
    Good,
    Late,
    /// The probe has been waiting for long. The store may only be very busy.
    Down,
    /// The last probe has failed.
    Failed,
}

/// The better store compares as less.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Standing {
    condition: Condition,
    /// The moving average of the time that a probe takes.
    latency: Duration,
}

/// What the probes have shown of one store of a pair.
#[derive(Clone)]
pub(super) struct Health {
    standings: watch::Receiver<[Standing; 2]>,
    index: usize,
}

impl Health {
    pub(super) fn name(&self) -> &'static str {
        NAMES[self.index]
    }

    pub(super) fn of_partner(&self) -> Health {
        Health { index: 1 - self.index, ..self.clone() }
    }

    pub(super) fn is_preferred(&self) -> bool {
        let standings = self.standings.borrow();
        standings[self.index] <= standings[1 - self.index]
    }

    pub(super) async fn until_partner_is_fitter(&self) {
        self.until(|own, partner| own > partner).await
    }

    pub(super) async fn until_down_and_worse(&self) {
        self.until(|own, partner| own >= Condition::Down && own > partner).await
    }

    async fn until(&self, holds: fn(Condition, Condition) -> bool) {
        let (mut standings, index) = (self.standings.clone(), self.index);
        let wait =
            standings.wait_for(|both| holds(both[index].condition, both[1 - index].condition));
        if wait.await.is_err() {
            std::future::pending().await
        }
    }
}

/// The probes end when the last clone of the result is dropped.
pub(super) fn start_probing(stores: [SingleStore; 2]) -> [Health; 2] {
    let (sender, standings) = watch::channel(<[Standing; 2]>::default());
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            () = keep_probing(&stores[0], 0, &sender) => {}
            () = keep_probing(&stores[1], 1, &sender) => {}
        }
    });
    [0, 1].map(|index| Health { standings: standings.clone(), index })
}

async fn keep_probing(store: &SingleStore, index: usize, standings: &watch::Sender<[Standing; 2]>) {
    let report = |condition| {
        gauge!("trunkline_store_up", "store" => NAMES[index])
            .set(u8::from(condition < Condition::Down));
        standings.send_modify(|both| both[index].condition = condition);
    };
    loop {
        let (began, before) = (Instant::now(), standings.borrow()[index]);
        let mut probe = pin!(store.probe());
        let answer = 'answer: {
            for (limit, condition) in [(LATE_AFTER, Condition::Late), (DOWN_AFTER, Condition::Down)]
            {
                match timeout_at(began + limit, &mut probe).await {
                    Ok(answer) => break 'answer answer,
                    Err(_) => report(condition.max(before.condition)),
                }
            }
            probe.await
        };
        let latency = (7 * before.latency + began.elapsed().min(LATE_AFTER)) / 8;
        standings.send_modify(|both| both[index].latency = latency);
        report(if answer.is_ok() { Condition::Good } else { Condition::Failed });
        sleep(PROBE_INTERVAL).await;
    }
}
