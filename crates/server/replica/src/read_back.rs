//! Reads retained contents back from the blob store, and only then lets the replicas drop them. The
//! leader does it.
//!
//! A store may acknowledge a put that a power cut then undoes. The read must therefore come long
//! after the put, because an early read is answered from the store's memory. Each round waits for
//! `stored_keep_s`, and then covers the batches that were stored before it began. The rounds
//! overlap. A new leader starts with a round of all retained batches.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use metrics::counter;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use trunkline_database::damaged;
use trunkline_model::{Object, ObjectId};
use trunkline_state::{Command, RetainedBatch, RetainedNumber, StateInfo, staged_object};
use trunkline_store::{self as store, Area};

use crate::service::Replica;
use crate::state::LiveState;
use crate::write_behind::{RETRY_PAUSE, propose, until_done};

/// One release covers batches until it has this many objects or bytes. That bounds the time for
/// which applying it delays lands, and the memory of a repair.
const STEP_OBJECTS: usize = 2048;
const STEP_BYTES: u64 = 32 << 20;

/// A round begins this often while contents are being stored.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// With more rounds waiting, the next one begins later and covers more.
const WAITING_ROUNDS_MAX: usize = 1024;
/// Contents in a bucket are kept for this long even if lands must wait for the room. Linux writes a
/// file back within 35 s by default. A folder needs no such time, because each put syncs it.
const BUCKET_KEEP_MIN: Duration = Duration::from_secs(45);
/// The room for those contents. It bounds the rate of puts, so a small backlog must not shrink it.
const BUCKET_RETAINED_BYTES_MIN: u64 = 4 << 30;

/// Puts wait while the replicas retain more than this.
pub(crate) fn retained_bytes_max(replica: &Replica) -> u64 {
    match replica.store.is_folder() {
        true => replica.limits.backlog_bytes_max,
        false => replica.limits.backlog_bytes_max.max(BUCKET_RETAINED_BYTES_MIN),
    }
}

/// The batches that had been stored by a certain time.
struct Round {
    last: RetainedNumber,
    began: Instant,
}

/// Runs until the state cannot be read.
pub(crate) async fn keep_releasing(replica: &Replica) -> io::Result<()> {
    // A repair discards the waiting rounds, because what was put again must wait as long again.
    loop {
        let (sender, mut rounds) = mpsc::channel(WAITING_ROUNDS_MAX);
        let release_until_repair = async {
            while let Some(round) = rounds.recv().await
                && release(replica, round).await?
            {}
            io::Result::Ok(())
        };
        tokio::select! {
            outcome = release_until_repair => outcome?,
            () = begin_rounds(replica, sender) => {}
        }
    }
}

async fn begin_rounds(replica: &Replica, rounds: mpsc::Sender<Round>) {
    let mut last = replica.state.info().retained().released_through;
    while let Ok(room) = rounds.reserve().await {
        last = replica.state.reach(move |info| info.retained().last > last).await.retained().last;
        room.send(Round { last, began: Instant::now() });
        sleep(ROUND_INTERVAL).await;
    }
}

/// Releases a round once it is due, and returns true. Returns false after a repair.
async fn release(replica: &Replica, Round { last, began }: Round) -> io::Result<bool> {
    let keep = Duration::from_secs(replica.limits.stored_keep_s.min(u32::MAX.into()));
    let bytes_max = replica.limits.backlog_bytes_max;
    if !replica.store.is_folder() {
        sleep_until(began + keep.min(BUCKET_KEEP_MIN)).await;
    }
    let mut after = replica.state.info().retained().released_through;
    while after < last {
        // The oldest contents leave early if room is short, so that retention seldom slows a land.
        let is_crowded = move |info: &StateInfo| info.retained().bytes > bytes_max / 2;
        timeout_at(began + keep, replica.state.reach(is_crowded)).await.ok();
        replica.background.yield_while(|| !is_crowded(&replica.state.info())).await;
        let (through, was_intact) = check_step(replica, after, last).await?;
        if !was_intact {
            return repair_after(replica, through).await.map(|()| false);
        }
        propose(replica, Command::Release(through)).await;
        after = through;
    }
    Ok(true)
}

/// A store that has lost some contents has probably lost the later ones too.
async fn repair_after(replica: &Replica, mut after: RetainedNumber) -> io::Result<()> {
    let last = replica.state.info().retained().last;
    while after < last {
        (after, _) = check_step(replica, after, last).await?;
    }
    sleep(RETRY_PAUSE).await;
    Ok(())
}

/// Reads back the next few batches, and puts again what is missing or damaged. Returns the number of
/// the last of those batches, and whether all were intact.
async fn check_step(
    replica: &Replica,
    after: RetainedNumber,
    last: RetainedNumber,
) -> io::Result<(RetainedNumber, bool)> {
    let (areas, through) = replica.state.read(move |live| read_step(live, after, last)).await?;
    let mut was_intact = true;
    for (area, ids) in areas {
        let lost = until_done("read contents back", || find_lost(replica, area, ids.clone())).await;
        let copies = replica.state.read(move |live| read_copies(live, area, lost)).await?;
        if !copies.is_empty() {
            was_intact = false;
            counter!("trunkline_store_lost_total").increment(copies.len() as u64);
            tracing::error!(
                objects = copies.len(),
                "the blob store has lost contents that it had acknowledged; putting them again"
            );
            until_done("put contents again", || replica.store.put_all_in(area, copies.clone()))
                .await;
        }
    }
    Ok((through, was_intact))
}

fn read_copies(live: &LiveState, area: Area, ids: Vec<ObjectId>) -> io::Result<Vec<Object>> {
    let first_open_week = StateInfo::read(live)?.first_open_week();
    let read = |id| match area {
        Area::Permanent => live.unstored(id),
        // A closed week is deleted on purpose.
        Area::Staging(week) if week < first_open_week => Ok(None),
        Area::Staging(_) => live.verified(staged_object(live, id)?),
    };
    ids.into_iter().filter_map(|id| read(id).transpose()).collect()
}

type IdsByArea = BTreeMap<Area, Vec<ObjectId>>;

fn read_step(
    live: &LiveState,
    mut through: RetainedNumber,
    last: RetainedNumber,
) -> io::Result<(IdsByArea, RetainedNumber)> {
    let (mut ids, mut count, mut bytes) = (IdsByArea::new(), 0, 0);
    while through < last && count < STEP_OBJECTS && bytes < STEP_BYTES {
        through += 1;
        let Some(batch) = RetainedBatch::read(live, through)? else {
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

async fn find_lost(
    replica: &Replica,
    area: Area,
    ids: Vec<ObjectId>,
) -> Result<Vec<ObjectId>, store::Error> {
    let (mut answers, mut lost) = (replica.store.get_all_in(area, ids), Vec::new());
    while let Some(batch) = answers.next().await {
        for (id, answer) in batch {
            match answer {
                Ok(Some(_)) => {}
                Ok(None) | Err(store::Error::Damaged(_)) => lost.push(id),
                Err(failure) => return Err(failure),
            }
        }
    }
    // A copy beneath the mount point proves nothing.
    replica.store.check_mounted().await.map(|()| lost)
}
