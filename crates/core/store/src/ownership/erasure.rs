//! Erases a trunk's purged contents from its blob stores, unless another trunk needs them.

use std::collections::BTreeSet;

use futures::future::join_all;
use trunkline_model::{ContentId, Tombstones, TrunkId};

use super::claims::{claim, folder_of};
use crate::{BlobStore, Error};

/// The empty value `erased/TRUNK/N` marks that this store has deleted the objects of the trunk's first
/// N tombstones. It must never be copied to another store.
const ERASED: &str = "erased";

/// Whether a store that answers lacks a trunk's tombstone for one of these contents.
pub async fn lacks_tombstone(
    stores: &BlobStore,
    trunk: TrunkId,
    contents: &BTreeSet<ContentId>,
) -> bool {
    let lacks = |store: BlobStore| async move {
        let copied = store.copied_contents(&folder_of(trunk)).await;
        copied.is_ok_and(|copied| !copied.is_superset(contents))
    };
    !contents.is_empty() && join_all(stores.each().into_iter().map(lacks)).await.contains(&true)
}

/// Whether a store that answers has no mark that a trunk's first `count` tombstones were carried out.
pub async fn lacks_erasure(stores: &BlobStore, trunk: TrunkId, count: u64) -> bool {
    let lacks = |store: BlobStore| async move {
        erased_count(&store, trunk).await.is_ok_and(|erased| erased < count)
    };
    join_all(stores.each().into_iter().map(lacks)).await.contains(&true)
}

async fn erased_count(store: &BlobStore, trunk: TrunkId) -> Result<u64, Error> {
    let names = store.list_named(&format!("{ERASED}/{trunk}")).await?;
    Ok(names.iter().filter_map(|name| name.parse().ok()).max().unwrap_or(0))
}

/// Copies a trunk's tombstones to its store, and deletes their objects. It succeeds only if each store does.
///
/// An object is deleted only if every trunk with a claim on the store has purged it. The result names
/// the trunks for which a content has stayed.
pub(super) async fn erase_for(
    stores: &BlobStore,
    trunk: TrunkId,
    tombstones: &Tombstones,
) -> Result<Vec<TrunkId>, Error> {
    let erase_one = |store: BlobStore| async move {
        // A new trunk claims the store and then reads the tombstones, so one of us sees the other.
        store.put_tombstones(&folder_of(trunk), tombstones).await?;
        let mut others = claim(&store, trunk).await?;
        let all = Vec::from_iter([tombstones].into_iter().chain(others.values()));
        store.delete_purged_by_all(&all).await?;
        others.retain(|_, purged| {
            tombstones
                .iter()
                .any(|it| tombstones.covers(it.content) && !purged.covers(it.purged_content()))
        });
        // The tombstones precede the deletions, so only this mark shows other replicas that those are done.
        let count = tombstones.len() as u64;
        if others.is_empty() && erased_count(&store, trunk).await? < count {
            store.put_named(&format!("{ERASED}/{trunk}/{count}"), Default::default()).await?;
        }
        Ok(Vec::from_iter(others.into_keys()))
    };
    let outcomes = join_all(stores.each().into_iter().map(erase_one)).await;
    Ok(outcomes.into_iter().collect::<Result<Vec<_>, Error>>()?.concat())
}
