//! Probes two stores, so that a node reads the nearer one and waits for neither while it is down.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use metrics::gauge;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::single::SingleStore;

const NAMES: [&str; 2] = ["first", "second"];
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Several round trips between any two regions.
pub(super) const LATE_AFTER: Duration = Duration::from_millis(750);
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
    /// Whether a trial write has failed or is overdue. Such a store is still read.
    takes_no_writes: bool,
}

impl Standing {
    fn is_up(self) -> bool {
        self.condition < Condition::Down && !self.takes_no_writes
    }
}

/// What the probes have shown of one store of a pair.
#[derive(Clone)]
pub(super) struct Health {
    standings: watch::Receiver<[Standing; 2]>,
    index: usize,
    write_doubts: Arc<[Notify; 2]>,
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
        self.until(|own, partner| own.condition > partner.condition).await
    }

    pub(super) async fn until_down_and_worse(&self) {
        self.until(|own, partner| {
            own.condition >= Condition::Down && own.condition > partner.condition
        })
        .await
    }

    /// Has the store probed with writes, until it takes one.
    pub(super) fn doubt_writes(&self) {
        self.write_doubts[self.index].notify_one();
    }

    pub(super) async fn until_only_partner_takes_writes(&self) {
        self.until(|own, partner| own.takes_no_writes && partner.is_up()).await
    }

    async fn until(&self, holds: fn(Standing, Standing) -> bool) {
        let (mut standings, index) = (self.standings.clone(), self.index);
        let wait = standings.wait_for(|both| holds(both[index], both[1 - index]));
        if wait.await.is_err() {
            std::future::pending().await
        }
    }
}

/// The probes end when the last clone of the result is dropped.
pub(super) fn start_probing(stores: [SingleStore; 2]) -> [Health; 2] {
    let (sender, standings) = watch::channel(<[Standing; 2]>::default());
    let write_doubts = Arc::<[Notify; 2]>::default();
    let doubts = write_doubts.clone();
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            () = keep_probing(&stores[0], 0, &sender) => {}
            () = keep_probing(&stores[1], 1, &sender) => {}
            () = keep_probing_writes(&stores[0], 0, &sender, &doubts[0]) => {}
            () = keep_probing_writes(&stores[1], 1, &sender, &doubts[1]) => {}
        }
    });
    [0, 1].map(|index| Health {
        standings: standings.clone(),
        index,
        write_doubts: write_doubts.clone(),
    })
}

fn update(
    standings: &watch::Sender<[Standing; 2]>,
    index: usize,
    change: impl FnOnce(&mut Standing),
) {
    standings.send_modify(|both| {
        change(&mut both[index]);
        gauge!("trunkline_store_up", "store" => NAMES[index]).set(u8::from(both[index].is_up()));
    });
}

async fn keep_probing_writes(
    store: &SingleStore,
    index: usize,
    standings: &watch::Sender<[Standing; 2]>,
    doubt: &Notify,
) {
    let report = |is_bad| update(standings, index, |standing| standing.takes_no_writes = is_bad);
    loop {
        doubt.notified().await;
        let mut probe = pin!(async {
            store.admit_write().await?;
            store.put_named("write-probe", Default::default()).await
        });
        let answer = match timeout(DOWN_AFTER, &mut probe).await {
            Ok(answer) => answer,
            Err(_) => {
                report(true);
                probe.await
            }
        };
        report(answer.is_err());
        if answer.is_err() {
            doubt.notify_one();
        }
        sleep(PROBE_INTERVAL).await;
    }
}

async fn keep_probing(store: &SingleStore, index: usize, standings: &watch::Sender<[Standing; 2]>) {
    let report = |condition| update(standings, index, |standing| standing.condition = condition);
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
