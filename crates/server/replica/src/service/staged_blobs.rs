//! What a replica remembers of the blobs in staging, and the check that the blob store still has them.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::time::Duration;

use tokio::time::timeout;
use trunkline_admission::Budget;
use trunkline_model::{Object, ObjectId, ObjectKind};
use trunkline_protocol::Result;
use trunkline_state::{StagedReceipt, Week};

use super::{Replica, disk_error};
use crate::state::LiveState;

/// If the blob store takes longer, sending the contents through the log again is quicker.
const VERIFY_TIME_MAX: Duration = Duration::from_millis(500);
/// The check holds this many blobs at once, each of up to a megabyte.
const VERIFY_BATCH_BLOBS: usize = 32;

/// A blob that this replica has staged, or has found in staging.
#[derive(Clone, Copy)]
pub(super) struct StagedBlob {
    week: Week,
    plain_bytes: u32,
}

/// Whether a version that is saved in `saved_in` may rely on a copy in the week `staged_in`.
pub(super) fn is_fresh(staged_in: Week, saved_in: Week) -> bool {
    staged_in + 1 >= saved_in
}

fn fresh_blob(replica: &Replica, id: ObjectId, saved_in: Week) -> Option<StagedBlob> {
    replica
        .staged_blobs
        .get(&replica.store_key(id))
        .filter(|staged| is_fresh(staged.week, saved_in))
}

/// The size of a blob, if a version that is saved in this week may rely on a known staged copy.
pub(super) fn fresh_blob_size(
    replica: &Replica,
    live: &LiveState,
    id: ObjectId,
    saved_in: Week,
) -> io::Result<Option<u32>> {
    Ok(match fresh_blob(replica, id, saved_in) {
        Some(staged) => Some(staged.plain_bytes),
        None => fresh_receipt(live, id, saved_in)?.and_then(|receipt| receipt.blob_size),
    })
}

fn fresh_receipt(
    live: &LiveState,
    id: ObjectId,
    saved_in: Week,
) -> io::Result<Option<StagedReceipt>> {
    Ok(StagedReceipt::read(live, id)?.filter(|receipt| is_fresh(receipt.week, saved_in)))
}

pub(super) fn remember_staged(replica: &Replica, week: Week, object: &Object) {
    if object.kind() == ObjectKind::Blob {
        let plain_bytes = object.plain_len() as u32;
        replica
            .staged_blobs
            .insert(replica.store_key(object.id()), StagedBlob { week, plain_bytes });
    }
}

pub(super) fn forget_staged(replica: &Replica, id: ObjectId) {
    replica.staged_blobs.remove(&replica.store_key(id));
}

/// Those of `ids` that have a fresh and intact copy, on the replicas or in staging.
pub(super) async fn find_fresh(
    replica: &Replica,
    budget: &Budget,
    saved_in: Week,
    ids: Vec<ObjectId>,
) -> Result<HashSet<ObjectId>> {
    let look = move |_: &Replica, live: &LiveState| {
        let (mut held, mut others) = (HashSet::new(), Vec::new());
        for id in ids {
            match fresh_receipt(live, id, saved_in).map_err(disk_error)? {
                Some(_) => held.extend([id]),
                None => others.push(id),
            }
        }
        Ok((held, others))
    };
    let (mut fresh, others) = replica.compute(budget, look).await?;
    fresh.extend(verify_staged(replica, budget, saved_in, others).await);
    Ok(fresh)
}

/// Reads those of `ids` that are remembered as freshly staged, and forgets each that the blob store
/// has lost or damaged. Returns those that it found intact before its time ran out.
async fn verify_staged(
    replica: &Replica,
    budget: &Budget,
    saved_in: Week,
    ids: Vec<ObjectId>,
) -> HashSet<ObjectId> {
    let mut by_week = BTreeMap::<Week, Vec<ObjectId>>::new();
    for id in ids {
        if let Some(staged) = fresh_blob(replica, id, saved_in) {
            by_week.entry(staged.week).or_default().push(id);
        }
    }
    let mut intact = HashSet::new();
    let read_all = async {
        for (week, mut ids) in by_week {
            let Ok(store) = replica.own_store().await else { return };
            while !ids.is_empty() {
                let permit = budget.fetches(ids.len().min(VERIFY_BATCH_BLOBS)).await;
                let batch = ids.split_off(ids.len() - permit.amount());
                let search = store.find_staged(std::iter::once(week), batch.clone());
                let Ok(found) = search.await else { return };
                intact.extend(found.iter().map(|(_, object)| object.id()));
                let lost = batch.into_iter().filter(|id| !intact.contains(id));
                lost.for_each(|id| forget_staged(replica, id));
            }
        }
    };
    let _ = timeout(VERIFY_TIME_MAX, read_all).await;
    intact
}
