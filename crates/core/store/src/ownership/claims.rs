//! Decides whether a trunk owns its blob store. Only the owner may delete contents as it sees fit.
//!
//! Every trunk *claims* the store before it relies on any content there. A claim ends when the trunk is
//! closed, or when an administrator says that it is gone. The trunk with the only claim is the owner.
//!
//! The claims are in one value with a fixed name, so no listing can hide one. Listings only add to them,
//! for trunks that are older than that value, and for a claim that a concurrent one has overwritten.
//!
//! A collection lists staged objects, marks their week, reads the claims, and only then deletes. A restored
//! trunk claims the store, and then reads the marks. So at least one of the two sees the other.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use trunkline_model::{Tombstone, Tombstones, TrunkId};

use super::labels::FOUNDERS;
use crate::{BACKUP_INDEX, BlobStore, Error};

/// One trunk id on each line.
const CLAIMS: &str = "claims";
/// Holds an empty value under the id of each trunk that has been [announced](announce).
const ANNOUNCED: &str = "announced";

/// Holds an empty value under the number of each week whose deletion has begun.
pub(super) const COLLECTED: &str = "collected";

/// Exists in a trunk's folder once another trunk has succeeded it.
pub(super) const CLOSED: &str = "closed";
/// Exists there once an administrator has said that the trunk will never run again.
pub(super) const GONE: &str = "gone";

/// Holds the copies of a trunk's revocations and tombstones.
pub(super) fn folder_of(trunk: TrunkId) -> String {
    format!("revocations/{trunk}")
}

/// A deletion can arrive however late, so this mark is never removed.
fn collection_mark(week: u64) -> String {
    format!("{COLLECTED}/{week}")
}

/// Holds an empty value for each collection by this trunk, named after the first week that it kept. The
/// marks of the weeks cannot tell that, because another trunk of the store may count its weeks differently.
fn collections_of(trunk: TrunkId) -> String {
    format!("collected/{trunk}")
}

/// Claims each store for a trunk. Gives the other trunks that have a claim, with their tombstones.
pub async fn claim(
    store: &BlobStore,
    trunk: TrunkId,
) -> Result<BTreeMap<TrunkId, Tombstones>, Error> {
    let mut others = BTreeMap::new();
    for store in &store.each() {
        check_is_no_backup(store).await?;
        let noted = noted_trunks(store).await?;
        let mut trunks = &noted | &listed_trunks(store).await?;
        trunks.insert(trunk);
        if trunks != noted {
            note_trunks(store, &trunks).await?;
        }
        let mut claimants = claimants_among(store, trunks).await?;
        if claimants.remove(&trunk).is_none() {
            return Err(Error::Config(format!(
                "the trunk {trunk} has been declared gone, so it deletes nothing; back it up, and \
                 restore it into a store of its own"
            )));
        }
        others.extend(claimants);
    }
    Ok(others)
}

/// Ahead of a trunk's first claim, this keeps a concurrent claim from overwriting it.
pub async fn announce(store: &BlobStore, trunk: TrunkId) -> Result<(), Error> {
    store.put_named(&format!("{ANNOUNCED}/{trunk}"), Default::default()).await
}

/// Whether the store holds a backup, and belongs to no cluster.
async fn is_backup(store: &BlobStore) -> Result<bool, Error> {
    // The first release let a cluster back up into its own store.
    Ok(store.get_named(BACKUP_INDEX).await?.is_some()
        && store.list_named(FOUNDERS).await?.iter().all(|name| name.parse::<TrunkId>().is_err()))
}

/// Fails if the store holds a backup, from which a cluster would delete contents.
pub async fn check_is_no_backup(store: &BlobStore) -> Result<(), Error> {
    if !is_backup(store).await? {
        return Ok(());
    }
    Err(Error::Config(
        "the cluster's blob store holds a backup; name another folder or bucket".into(),
    ))
}

/// Withdraws the claim of a trunk that has never started.
pub async fn withdraw_claim(store: &BlobStore, trunk: TrunkId) -> Result<(), Error> {
    store.delete_named(&format!("{ANNOUNCED}/{trunk}")).await?;
    let mut trunks = noted_trunks(store).await?;
    trunks.remove(&trunk);
    note_trunks(store, &trunks).await
}

/// Runs [`BlobStore::delete_staged_before`] on each store that this trunk owns. Fails if any store is left.
pub async fn collect_garbage(
    store: &BlobStore,
    trunk: TrunkId,
    first_kept: u64,
) -> Result<Vec<u64>, Error> {
    let collect = |store: BlobStore| async move {
        let store = &store;
        let confirm = |week| async move {
            let note = format!("{}/{first_kept}", collections_of(trunk));
            if store.get_named(&note).await?.is_none() {
                store.put_named(&note, Default::default()).await?;
            }
            if !is_collected(store, week).await? {
                store.put_named(&collection_mark(week), Default::default()).await?;
            }
            check_is_owner(store, trunk).await
        };
        check_is_owner(store, trunk).await?;
        store.delete_staged_if(first_kept, confirm).await
    };
    let outcomes = join_all(store.each().into_iter().map(collect)).await;
    let weeks = outcomes.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    Ok(BTreeSet::from_iter(weeks).into_iter().collect())
}

/// The week before which this trunk may have deleted staged contents, or 0.
pub async fn collected_before(store: &BlobStore, trunk: TrunkId) -> Result<u64, Error> {
    let names = store.list_named(&collections_of(trunk)).await?;
    Ok(names.iter().filter_map(|name| name.parse().ok()).max().unwrap_or(0))
}

/// Whether any trunk has set out to delete this week of staging.
pub(super) async fn is_collected(store: &BlobStore, week: u64) -> Result<bool, Error> {
    Ok(store.get_named(&collection_mark(week)).await?.is_some())
}

async fn check_is_owner(store: &BlobStore, trunk: TrunkId) -> Result<(), Error> {
    let Some(other) = claim(store, trunk).await?.into_keys().next() else { return Ok(()) };
    Err(Error::Config(format!(
        "the trunk {other} has used this store too, and may need its staged contents; if that \
         cluster is gone for good, run `trunkline purge forget-trunk {other}`"
    )))
}

/// The trunks that have a claim, with their tombstones.
pub async fn claimants(store: &BlobStore) -> Result<BTreeMap<TrunkId, Tombstones>, Error> {
    claimants_among(store, &noted_trunks(store).await? | &listed_trunks(store).await?).await
}

/// The tombstones that one trunk has stored.
pub async fn tombstones_of(store: &BlobStore, trunk: TrunkId) -> Result<Tombstones, Error> {
    store.tombstones_in(&folder_of(trunk)).await
}

async fn claimants_among(
    store: &BlobStore,
    trunks: BTreeSet<TrunkId>,
) -> Result<BTreeMap<TrunkId, Tombstones>, Error> {
    let mut claimants = BTreeMap::new();
    for trunk in trunks {
        let folder = folder_of(trunk);
        let names = store.list_named(&folder).await?;
        if !names.iter().any(|name| name == CLOSED || name == GONE) {
            let purged = store.read_tombstones(&folder, &names, &Tombstones::default()).await?;
            claimants.insert(trunk, purged);
        }
    }
    Ok(claimants)
}

async fn noted_trunks(store: &BlobStore) -> Result<BTreeSet<TrunkId>, Error> {
    let text = store.get_named(CLAIMS).await?.unwrap_or_default();
    let trunks: Result<_, _> =
        String::from_utf8_lossy(&text).split_whitespace().map(str::parse).collect();
    trunks.map_err(|_| Error::Unavailable(format!("the file `{CLAIMS}` is damaged; delete it")))
}

async fn note_trunks(store: &BlobStore, trunks: &BTreeSet<TrunkId>) -> Result<(), Error> {
    let text = String::from_iter(trunks.iter().map(|trunk| format!("{trunk}\n")));
    store.put_named(CLAIMS, text.into()).await
}

async fn listed_trunks(store: &BlobStore) -> Result<BTreeSet<TrunkId>, Error> {
    // A trunk that has followed a loss of data has no founders.
    let names =
        try_join_all([FOUNDERS, "positions", ANNOUNCED].map(|it| store.list_named(it))).await?;
    Ok(names.iter().flatten().filter_map(|name| name.parse().ok()).collect())
}

/// The tombstones that all of these trunks have, with the chunks that all have purged. Only those
/// objects can have left the store.
pub fn agreed_tombstones(claimants: &BTreeMap<TrunkId, Tombstones>) -> Tombstones {
    let agreed_part = |record: &Tombstone| {
        let mut agreed = record.clone();
        for own in claimants.values() {
            let chunks = BTreeSet::from_iter(&own.get(record.content)?.chunks);
            let kept = Vec::from_iter(agreed.chunks.extract_if(.., |id| !chunks.contains(id)));
            agreed.kept_chunks.iter_mut().for_each(|list| list.extend(&kept));
        }
        Some(agreed)
    };
    claimants.values().take(1).flat_map(Tombstones::iter).filter_map(agreed_part).collect()
}
