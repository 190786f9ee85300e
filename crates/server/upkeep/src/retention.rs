//! How long the replicas keep a content that has been put, and which contents a store still lacks.

use std::collections::HashSet;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use trunkline_model::ObjectId;
use trunkline_state::{Tables, Upload, backlog_object, is_retained};
use trunkline_store::{self as store, Area, BlobStore};

use crate::host::Replica;

/// Contents in a bucket are kept for this long even if lands must wait for the room. Linux writes a
/// file back within 35 s by default. A folder needs no such time, because each put syncs it.
const BUCKET_KEEP_MIN: Duration = Duration::from_secs(45);
/// The room for those contents. It bounds the rate of puts, so a small backlog must not shrink it.
const BUCKET_RETAINED_BYTES_MIN: u64 = 4 << 30;

/// Puts wait while the replicas retain more than this.
pub(crate) fn retained_bytes_max(replica: &Replica) -> u64 {
    match replica.store().is_folder() {
        true => replica.limits().backlog_bytes_max,
        false => replica.limits().backlog_bytes_max.max(BUCKET_RETAINED_BYTES_MIN),
    }
}

/// How long after a put a read proves that the store has synced it.
pub(crate) fn sync_time(replica: &Replica) -> Duration {
    if replica.store().is_folder() {
        Duration::ZERO
    } else {
        keep_time(replica).min(BUCKET_KEEP_MIN)
    }
}

pub(crate) fn keep_time(replica: &Replica) -> Duration {
    Duration::from_secs(replica.limits().stored_keep_s.min(u32::MAX.into()))
}

/// Whether write-behind is still to put this object in the blob store, or to read it back. `named` keeps the ids in all
/// named uploads from one call to the next.
pub fn will_be_stored(
    live: &dyn Tables,
    id: ObjectId,
    named: &mut Option<HashSet<ObjectId>>,
) -> io::Result<bool> {
    if backlog_object(live, id)?.is_some() || is_retained(live, id)? {
        return Ok(true);
    }
    if named.is_none() {
        let ids = named.insert(HashSet::new());
        for upload in Upload::oldest_named(live, usize::MAX)? {
            if Upload::read(live, upload)?.is_some_and(|upload| upload.staged_in.is_none()) {
                ids.extend(Upload::objects(live, upload)?.into_iter().flatten());
            }
        }
    }
    Ok(named.as_ref().is_some_and(|ids| ids.contains(&id)))
}

/// Those of `ids` of which the store has no intact copy.
pub async fn find_lost(
    store: &BlobStore,
    area: Area,
    ids: Vec<ObjectId>,
) -> Result<Vec<ObjectId>, store::Error> {
    let (mut answers, mut lost) = (store.get_all_in(area, ids), Vec::new());
    while let Some(batch) = answers.next().await {
        for (id, answer) in batch {
            match answer {
                Ok(Some(_)) => {}
                Ok(None) | Err(store::Error::Damaged(_)) => lost.push(id),
                Err(failure) => return Err(failure),
            }
        }
    }
    // A copy beneath the mount point, or an emptied bucket, proves nothing.
    store.check_guards().await.map(|()| lost)
}
