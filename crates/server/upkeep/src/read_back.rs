//! Reads retained contents back from the blob store, and only then lets the replicas drop them. The
//! leader does it.
//!
//! A store may acknowledge a put that a power cut then undoes. The read must therefore come long
//! after the put, because an early read is answered from the store's memory. Each round waits for
//! `stored_keep_s`, and then covers the batches that were stored before it began. The rounds
//! overlap. A new leader starts with a round of all retained batches.
//!
//! With two stores, the replicas keep a content until both have delivered it. They settle for one
//! store only if the other keeps failing and their room runs out. [`mirror`] reports that,
//! and makes up for it later.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use metrics::counter;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use trunkline_database::damaged;
use trunkline_model::{Object, ObjectId};
use trunkline_state::{
    Command, RetainedBatch, RetainedNumber, StateInfo, staged_object, unstored_object,
};
use trunkline_store::{Area, BlobStore};

use crate::host::{LiveTables, Replica};
use crate::mirror;
use crate::retention::{find_lost, keep_time, sync_time};
use crate::retry::{RETRY_PAUSE, propose};
use crate::seals::{self, SEAL_INTERVAL, Sealer};

/// One release covers batches until it has this many objects or bytes. That bounds the time for
/// which applying it delays lands, and the memory of a repair.
const STEP_OBJECTS: usize = 2048;
const STEP_BYTES: u64 = 32 << 20;

/// A round begins this often while contents are being stored.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// With more rounds waiting, the next one begins later and covers more.
const WAITING_ROUNDS_MAX: usize = 1024;
/// A shorter failure of one of two stores never leaves a content with a single copy.
const OUTAGE_MIN: Duration = Duration::from_secs(20);

/// The batches that had been stored by a certain time.
struct Round {
    last: RetainedNumber,
    began: Instant,
    /// The [seal](seals) that the only bucket got after those batches.
    seal: Option<u64>,
}

/// Runs until the state cannot be read.
pub(crate) async fn keep_releasing(replica: &Replica, sealer: &Sealer) -> io::Result<()> {
    let stores = replica.store().each().into_iter();
    let mut stores =
        Vec::from_iter(stores.map(|store| CheckedStore { store, failing_since: None, horizon: 0 }));
    // A repair discards the waiting rounds, because what was put again must wait as long again.
    loop {
        let (sender, mut rounds) = mpsc::channel(WAITING_ROUNDS_MAX);
        let release_until_repair = async {
            while let Some(round) = rounds.recv().await
                && release(replica, sealer, &mut stores, round).await?
            {}
            io::Result::Ok(())
        };
        tokio::select! {
            outcome = release_until_repair => outcome?,
            () = begin_rounds(replica, sealer, sender) => {}
        }
    }
}

/// The first round may have only a seal, because a copy is often made while the cluster is stopped.
async fn begin_rounds(replica: &Replica, sealer: &Sealer, rounds: mpsc::Sender<Round>) {
    let bytes_max = replica.limits().backlog_bytes_max;
    while let Ok(room) = rounds.reserve().await {
        let last = replica.info().retained().last;
        let seal = sealer.seal_round(replica).await;
        let began = Instant::now();
        room.send(Round { last, began, seal });
        if last > replica.info().retained().released_through {
            sleep(ROUND_INTERVAL).await;
        }
        if seal.is_some() {
            // Each seal costs requests, so these rounds are longer while there is plenty of room.
            let end = began + SEAL_INTERVAL.min(keep_time(replica) / 10);
            let is_filling = move |info: &StateInfo| info.retained().bytes > bytes_max / 4;
            timeout_at(end, replica.reach(is_filling)).await.ok();
        }
        replica.reach(move |info| info.retained().last > last).await;
    }
}

/// One of the cluster's blob stores.
struct CheckedStore {
    store: BlobStore,
    failing_since: Option<Instant>,
    /// The [horizon](mirror) that this leader has last given the store.
    horizon: RetainedNumber,
}

#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Intact,
    /// Some contents were missing or damaged, and have been put again.
    Repaired,
    Failed,
}

/// Releases a round once it is due, and returns true. Returns false after a repair, or if its seal is lost.
async fn release(
    replica: &Replica,
    sealer: &Sealer,
    stores: &mut [CheckedStore],
    Round { last, began, seal }: Round,
) -> io::Result<bool> {
    let (keep, bytes_max) = (keep_time(replica), replica.limits().backlog_bytes_max);
    let is_crowded = move |info: &StateInfo| info.retained().bytes > bytes_max / 2;
    sleep_until(began + sync_time(replica)).await;
    let mut after = replica.info().retained().released_through;
    if let Some(seal) = seal.filter(|_| after >= last) {
        timeout_at(began + keep, replica.reach(is_crowded)).await.ok();
        if !seals::require_round(replica, seal).await {
            return repair_after(replica, &mut stores[0], after).await.map(|()| false);
        }
    }
    'steps: while after < last {
        // The oldest contents leave early if room is short, so that retention seldom slows a land.
        timeout_at(began + keep, replica.reach(is_crowded)).await.ok();
        replica.background().yield_while(|| !is_crowded(&replica.info())).await;
        sealer.establish_stores(replica).await;
        // If both of two stores have a content, an older copy of one gets it from the other.
        if stores.iter().filter(|store| store.failing_since.is_none()).count() < 2 {
            sealer.outdate_copies(replica, began).await;
        }
        let (ids, through) = replica.read(move |live| read_step(live, after, last)).await?;
        // While the replicas wait for a failing store, they need not read the other again and again.
        stores.sort_by_key(|store| store.failing_since.is_none());
        let mut copies = 0;
        for store in &mut *stores {
            match store.check(replica, &ids, through).await? {
                Finding::Intact => copies += 1,
                Finding::Repaired => {
                    return repair_after(replica, store, through).await.map(|()| false);
                }
                Finding::Failed
                    if store.has_failed_for(keep.min(OUTAGE_MIN))
                        && is_crowded(&replica.info()) => {}
                Finding::Failed => {
                    sleep(RETRY_PAUSE).await;
                    continue 'steps;
                }
            }
        }
        if let Some(seal) = seal.filter(|_| copies > 0)
            && !seals::require_round(replica, seal).await
        {
            return repair_after(replica, &mut stores[0], through).await.map(|()| false);
        }
        match copies {
            0 => {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            1 => propose(replica, Command::Release(through)).await,
            _ => propose(replica, Command::ReleaseMirrored(through)).await,
        }
        after = through;
    }
    Ok(true)
}

/// A store that lacks some contents probably lacks the later ones too.
async fn repair_after(
    replica: &Replica,
    store: &mut CheckedStore,
    mut after: RetainedNumber,
) -> io::Result<()> {
    let last = replica.info().retained().last;
    while after < last {
        let (ids, through) = replica.read(move |live| read_step(live, after, last)).await?;
        if store.check(replica, &ids, through).await? == Finding::Failed {
            break;
        }
        after = through;
    }
    sleep(RETRY_PAUSE).await;
    Ok(())
}

impl CheckedStore {
    fn has_failed_for(&self, time: Duration) -> bool {
        self.failing_since.is_some_and(|since| since.elapsed() >= time)
    }

    /// Reads contents back, and puts again what is missing or damaged. `through` is their last batch.
    async fn check(
        &mut self,
        replica: &Replica,
        ids: &IdsByArea,
        through: RetainedNumber,
    ) -> io::Result<Finding> {
        let mut finding = Finding::Intact;
        for (&area, ids) in ids {
            let Ok(lost) = find_lost(&self.store, area, ids.clone()).await else {
                return Ok(self.fail());
            };
            let copies = replica.read(move |live| read_copies(live, area, lost)).await?;
            if copies.is_empty() {
                continue;
            }
            let count = copies.len();
            if self.store.put_all_in(area, copies).await.is_err() {
                return Ok(self.fail());
            }
            report_repair(replica, count);
            finding = Finding::Repaired;
        }
        if finding == Finding::Intact && self.horizon != through && replica.store().each().len() > 1
        {
            if mirror::raise_horizon(replica, &self.store, through).await.is_err() {
                return Ok(self.fail());
            }
            self.horizon = through;
        }
        self.failing_since = None;
        Ok(finding)
    }

    /// The blob store's client has logged the cause.
    fn fail(&mut self) -> Finding {
        counter!("trunkline_write_behind_failures_total").increment(1);
        self.failing_since.get_or_insert_with(Instant::now);
        Finding::Failed
    }
}

fn report_repair(replica: &Replica, objects: usize) {
    // One of two stores may have been down, and never have acknowledged the contents.
    if replica.store().each().len() > 1 {
        return counter!("trunkline_store_copied_total").increment(objects as u64);
    }
    counter!("trunkline_store_lost_total").increment(objects as u64);
    tracing::error!(
        objects,
        "the blob store has lost contents that it had acknowledged; they have been put again"
    );
}

fn read_copies(live: &dyn LiveTables, area: Area, ids: Vec<ObjectId>) -> io::Result<Vec<Object>> {
    let first_open_week = StateInfo::read(live)?.first_open_week();
    let read = |id| match area {
        Area::Permanent => live.verified(unstored_object(live, id)?),
        // A closed week is deleted on purpose.
        Area::Staging(week) if week < first_open_week => Ok(None),
        Area::Staging(_) => live.verified(staged_object(live, id)?),
    };
    ids.into_iter().filter_map(|id| read(id).transpose()).collect()
}

type IdsByArea = BTreeMap<Area, Vec<ObjectId>>;

fn read_step(
    live: &dyn LiveTables,
    mut through: RetainedNumber,
    last: RetainedNumber,
) -> io::Result<(IdsByArea, RetainedNumber)> {
    let (mut ids, mut count, mut bytes) = (IdsByArea::new(), 0, 0);
    let info = StateInfo::read(live)?;
    while through < last && count < STEP_OBJECTS && bytes < STEP_BYTES {
        through += 1;
        let Some(batch) = RetainedBatch::read(live, &info, through)? else {
            match StateInfo::read(live)?.retained() {
                // An earlier leader's release has come in meanwhile.
                totals if through <= totals.released_through => continue,
                totals if through > totals.last => {
                    return Err(io::Error::other("the state went back"));
                }
                _ => return Err(live.fail(damaged(format!("retained batch {through} is lost")))),
            }
        };
        count += batch.objects.len();
        ids.entry(Area::of_week(batch.staged_in)).or_default().extend(batch.objects);
        bytes += batch.bytes;
    }
    Ok((ids, through))
}
