//! What a replica remembers of the blobs in staging, and the check that the blob store still has them.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use tokio::time::timeout;
use trunkline_admission::Budget;
use trunkline_model::{Object, ObjectId, ObjectKind};
use trunkline_state::Week;

use super::Replica;

/// The check leaves most of a request's time for writing what it finds missing.
const VERIFY_TIME_MAX: Duration = Duration::from_secs(1);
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
    replica.staged_blobs.get(&id).filter(|staged| is_fresh(staged.week, saved_in))
}

/// The size of a blob, if a version that is saved in this week may rely on a known staged copy.
pub(super) fn fresh_blob_size(replica: &Replica, id: ObjectId, saved_in: Week) -> Option<u32> {
    fresh_blob(replica, id, saved_in).map(|staged| staged.plain_bytes)
}

pub(super) fn remember_staged(replica: &Replica, week: Week, object: &Object) {
    if object.kind() == ObjectKind::Blob {
        let plain_bytes = object.plain_len() as u32;
        replica.staged_blobs.insert(object.id(), StagedBlob { week, plain_bytes });
    }
}

pub(super) fn forget_staged(replica: &Replica, id: ObjectId) {
    replica.staged_blobs.remove(&id);
}

/// Reads those of `ids` that are remembered as freshly staged, and forgets each that the blob store
/// has lost or damaged. Returns those that it found intact before its time ran out.
pub(super) async fn verify_staged(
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
            while !ids.is_empty() {
                let permit = budget.fetches(ids.len().min(VERIFY_BATCH_BLOBS)).await;
                let batch = ids.split_off(ids.len() - permit.amount());
                let search = replica.store.find_staged(std::iter::once(week), batch.clone());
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
