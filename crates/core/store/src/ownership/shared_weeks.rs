//! Lets a new trunk use weeks of staging that another trunk of the same store may delete.
//!
//! A restored cluster has no claim on its blob store before its first start. Until then, another cluster
//! may delete a week of staging there. So the first start claims the store, and then checks the
//! list of the staged objects on which the restored history relies.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use trunkline_model::{ObjectId, codec};

use super::claims::{COLLECTED, is_collected};
use crate::{Area, BlobStore, Error, Section};

/// A copy holds this many objects at once, each of up to a megabyte.
const COPY_BATCH_OBJECTS: usize = 128;

/// Objects by the week in which they are staged, unless they have a permanent key.
pub type StagedList = BTreeMap<u64, BTreeSet<ObjectId>>;

/// Two backups of one history differ in what has expired, so the name has the backup's week too.
fn name_of(receipt: &str, week: u64) -> String {
    format!("{receipt}-staged-{week}")
}

/// Makes staging safe for a trunk that begins in the week `first`. Claim the store before this call.
pub async fn reopen_collected_weeks(store: &BlobStore, first: u64) -> Result<(), Error> {
    let marks = store.list_named(COLLECTED).await?;
    let collected = BTreeSet::from_iter(marks.iter().filter_map(|it| it.parse::<u64>().ok()));
    for &week in collected.range(first..) {
        store.reopen(week).await?;
    }
    // A save sends no content that it finds in its own week or in the week before.
    for &week in collected.range(first.saturating_sub(1)..) {
        let left = BTreeSet::from_iter(store.list_objects(Section::Staging(week)).await?);
        copy_staged(store, week, &left, Area::Staging(week.max(first))).await?;
    }
    Ok(())
}

/// Stores the list beside the receipt of a restore whose history is in `week`.
pub async fn put_staged_list(
    store: &BlobStore,
    receipt: &str,
    week: u64,
    list: &StagedList,
) -> Result<(), Error> {
    match list.is_empty() {
        true => Ok(()),
        false => store.put_named(&name_of(receipt, week), codec::encode(list).into()).await,
    }
}

/// Whether the store still has each object of that list that has not been purged. Claim the store first.
///
/// An object in a week whose deletion has begun is copied to `week`. If the deletion of `week` has
/// begun too, the object gets its permanent key.
pub async fn secure_staged_list(
    store: &BlobStore,
    receipt: &str,
    week: u64,
) -> Result<bool, Error> {
    let Some(bytes) = store.get_named(&name_of(receipt, week)).await? else { return Ok(true) };
    let Ok(list) = codec::decode::<StagedList>(&bytes) else { return Ok(false) };
    let purged = store.erased().await;
    let safe = if is_collected(store, week).await? { Area::Permanent } else { Area::Staging(week) };
    for (staged_in, mut ids) in list {
        ids.retain(|id| !purged.covers(*id));
        let secured = match is_collected(store, staged_in).await? {
            true => copy_staged(store, staged_in, &ids, safe).await?,
            false => store.list_objects(Section::Staging(staged_in)).await?,
        };
        for id in secured {
            ids.remove(&id);
        }
        let mut answers = store.get_all(Vec::from_iter(ids)).flat_map(stream::iter);
        while let Some((_, answer)) = answers.next().await {
            if matches!(answer, Err(Error::Damaged(_))) || answer?.is_none() {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Copies those of `ids` that are staged in `week`, and returns them.
async fn copy_staged(
    store: &BlobStore,
    week: u64,
    ids: &BTreeSet<ObjectId>,
    target: Area,
) -> Result<Vec<ObjectId>, Error> {
    let mut copied = Vec::new();
    for batch in Vec::from_iter(ids.iter().copied()).chunks(COPY_BATCH_OBJECTS) {
        let found = store.find_staged([week].into_iter(), batch.to_vec()).await?;
        copied.extend(found.iter().map(|(_, object)| object.id()));
        store.put_all_in(target, found.into_iter().map(|(_, object)| object).collect()).await?;
    }
    Ok(copied)
}
