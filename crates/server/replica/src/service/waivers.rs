//! Keeps purged contents out of new changes, but lets a new file have a purged file's chunks.
//!
//! The cleaned copy of a large file shares most chunks with the purged one. A land or a save that names
//! such a chunk logs a waiver for it. The waiver gives the chunk a new key in the blob store, so the writer
//! must send its bytes, and no deletion that is still under way can reach them.
//!
//! The chunk is accepted once every node has confirmed the waiver, or has had the time to. A node that
//! was away catches up before it refuses a chunk. A waiver that keeps the old key must wait for every node.
//!
//! An upload waives nothing, because its chunks arrive before the list that tells which file they form.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;
use trunkline_admission::Budget;
use trunkline_model::{ContentId, ObjectId, Tombstone, Tombstones, codec};
use trunkline_protocol::{Error, ErrorCode, Result};
use trunkline_state::{Command, disk_error, tombstones};

use super::Replica;
use super::purges::{RECORDS_BYTES_MAX, awaited_reports};
use crate::state::LiveState;

/// A node that is up confirms a record within about a second.
const SPREAD_TIME: Duration = Duration::from_secs(3);
/// A sender that is told of progress asks again at once, so its answer is delayed by this much.
const PROGRESS_PAUSE: Duration = Duration::from_millis(250);

/// An object's id and its generation, which together name a key of the blob store.
pub(super) type StoreKey = (ObjectId, u32);

impl Replica {
    pub(super) fn store_key(&self, id: ObjectId) -> StoreKey {
        (id, self.state.tombstones().generation(id))
    }
}

/// Counts the records that have had the time to reach every node. Runs for as long as it is polled.
pub(super) async fn keep_counting_spread(replica: Replica) {
    let mut count = None;
    loop {
        let info = replica.state.reach(move |info| info.tombstone_count() != count).await;
        count = info.tombstone_count();
        sleep(SPREAD_TIME).await;
        replica.spread_tombstones.store(count.unwrap_or(0), Ordering::Relaxed);
    }
}

/// Fails if a land, a save or an upload names a purged content.
pub(super) fn refuse_purged(tombstones: &Tombstones, id: ObjectId) -> Result<()> {
    let Some(Tombstone { path, .. }) = tombstones.get(ContentId(id.0)) else { return Ok(()) };
    let message = format!(
        "a file has the content of a version of {path:?} that an administrator has purged, which can \
         never be stored again; take that file out of the change"
    );
    Err(Error::new(ErrorCode::Purged, message))
}

/// Those of the objects that cannot be stored yet. Fails if one can never be stored.
pub(super) async fn barred(
    replica: &Replica,
    budget: &Budget,
    mut ids: BTreeSet<ObjectId>,
) -> Result<BTreeSet<ObjectId>> {
    let known = replica.state.tombstones();
    ids.iter().try_for_each(|id| refuse_purged(&known, *id))?;
    ids.retain(|id| known.chunks().contains(id));
    if !ids.is_empty() {
        let [confirmed, mut others] = replica.compute(budget, split_by_confirmation).await?;
        others.retain(|record| record.waives.is_none());
        let in_force = Tombstones::from_iter(confirmed.into_iter().chain(others));
        ids.retain(|id| in_force.covers(*id));
    }
    Ok(ids)
}

/// Has these chunks of a new file waived where needed, and fails as retryable until they can be stored.
pub(super) async fn admit(
    replica: &Replica,
    budget: &Budget,
    chunks: BTreeSet<ObjectId>,
) -> Result<()> {
    let barred = barred(replica, budget, chunks).await?;
    if barred.is_empty() {
        return Ok(());
    }
    let [confirmed, _] = replica.compute(budget, split_by_confirmation).await?;
    for tombstone in confirmed {
        let (known, mut chunks) = (replica.state.tombstones(), tombstone.chunks.clone());
        chunks.retain(|id| barred.contains(id) && known.covers(*id));
        if chunks.is_empty() || tombstone.waives.is_some() {
            continue;
        }
        let waiver = tombstone.rekeying_waiver(chunks);
        // Waivers have some room beyond the tombstones' own.
        if codec::encoded_len(&known) + codec::encoded_len(&waiver) > RECORDS_BYTES_MAX {
            return Err(Error::too_large(
                "a file shares chunks with a purged file, and the trunk's records of purges are full; \
                 compress the file, or take it out of the change",
            ));
        }
        replica.propose(Command::RestoreTombstone(Box::new(waiver)).encode()).await?;
    }
    let mut refusal = Error::unavailable(
        "a file shares chunks with a purged file, and the servers must first agree to store them \
         again; retry shortly",
    );
    // This wait ends by itself, so it must not use up the sender's deadline.
    let count = replica.state.info().tombstone_count().unwrap_or(0);
    if replica.spread_tombstones.load(Ordering::Relaxed) < count {
        sleep(PROGRESS_PAUSE).await;
        refusal.made_progress = Some(true);
    }
    Err(refusal)
}

/// The records for which no node is awaited any longer, and the others.
fn split_by_confirmation(replica: &Replica, live: &LiveState) -> Result<[Vec<Tombstone>; 2]> {
    let reports = awaited_reports(replica, live).map_err(disk_error)?;
    let count = reports.values().map(|erased| erased.tombstones).min().unwrap_or(0);
    let mut confirmed = tombstones(live).map_err(disk_error)?;
    let spread = replica.spread_tombstones.load(Ordering::Relaxed) as usize;
    let needs_no_node = |it: &&Tombstone| it.waives.is_none() || it.rekeys();
    let further =
        confirmed.iter().take(spread).skip(count as usize).take_while(needs_no_node).count();
    let others = confirmed.split_off(confirmed.len().min(count as usize + further));
    Ok([confirmed, others])
}
