//! Decides whether a trunk owns its blob store. Only the owner may delete contents as it sees fit.
//!
//! Every trunk *claims* the store before it relies on any content there. A claim ends when the trunk is
//! closed, or when an administrator says that it is gone. The trunk with the only claim is the owner.
//!
//! The claims are in one value with a fixed name, so no listing can hide one. Listings only add to them,
//! for the trunks of release 0.2.0, and for a claim that a concurrent one has overwritten.
//!
//! A collection lists staged objects, marks their week, reads the claims, and only then deletes. A restored
//! trunk claims the store, and then reads the marks. So at least one of the two sees the other.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use trunkline_model::{Tombstone, Tombstones, TrunkId};

use super::{BACKUP_INDEX, BlobStore, Error, FOUNDERS, revocations};

/// One trunk id on each line.
const CLAIMS: &str = "claims";
/// Holds an empty value under the id of each trunk that heeds the claims of others, as release 0.2.0 does not.
const ANNOUNCED: &str = "announced";

/// Holds an empty value under the number of each week whose deletion has begun.
pub(super) const COLLECTED: &str = "collected";

/// A deletion can arrive however late, so this mark is never removed.
fn collection_mark(week: u64) -> String {
    format!("{COLLECTED}/{week}")
}

/// Holds an empty value for each collection by this trunk, named after the first week that it kept. The
/// marks of the weeks cannot tell that, because another trunk of the store may count its weeks differently.
fn collections_of(trunk: TrunkId) -> String {
    format!("collected/{trunk}")
}

impl BlobStore {
    /// Claims each store for a trunk. Gives the other trunks that have a claim, with their tombstones.
    pub async fn claim(&self, trunk: TrunkId) -> Result<BTreeMap<TrunkId, Tombstones>, Error> {
        let mut others = BTreeMap::new();
        for store in self.each() {
            store.check_is_no_backup().await?;
            let noted = store.noted_trunks().await?;
            let mut trunks = &noted | &store.listed_trunks().await?;
            trunks.insert(trunk);
            if trunks != noted {
                store.note_trunks(&trunks).await?;
            }
            let mut claimants = store.claimants_among(trunks).await?;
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

    /// Whether a trunk has been [announced](Self::announce).
    pub async fn is_announced(&self, trunk: TrunkId) -> Result<bool, Error> {
        Ok(self.get_named(&format!("{ANNOUNCED}/{trunk}")).await?.is_some())
    }

    /// Whether a trunk with a claim may run release 0.2.0, which deletes weeks of staging whoever needs them.
    pub(super) async fn has_heedless_claimant(&self) -> Result<bool, Error> {
        for trunk in self.claimants().await?.into_keys() {
            if !self.is_announced(trunk).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Records that a trunk heeds claims. Ahead of its first start, this also keeps a concurrent claim from
    /// overwriting its own.
    pub async fn announce(&self, trunk: TrunkId) -> Result<(), Error> {
        self.put_named(&format!("{ANNOUNCED}/{trunk}"), Default::default()).await
    }

    /// Whether the store holds a backup, and belongs to no cluster.
    pub async fn is_backup(&self) -> Result<bool, Error> {
        // The first release let a cluster back up into its own store.
        Ok(self.get_named(BACKUP_INDEX).await?.is_some()
            && self.list_named(FOUNDERS).await?.iter().all(|name| name.parse::<TrunkId>().is_err()))
    }

    /// Fails if the store holds a backup, from which a cluster would delete contents.
    pub async fn check_is_no_backup(&self) -> Result<(), Error> {
        if !self.is_backup().await? {
            return Ok(());
        }
        Err(Error::Config(
            "the cluster's blob store holds a backup; name another folder or bucket".into(),
        ))
    }

    /// Withdraws the claim of a trunk that has never started.
    pub async fn withdraw_claim(&self, trunk: TrunkId) -> Result<(), Error> {
        self.delete_named(&format!("{ANNOUNCED}/{trunk}")).await?;
        let mut trunks = self.noted_trunks().await?;
        trunks.remove(&trunk);
        self.note_trunks(&trunks).await
    }

    /// Runs [`Self::delete_staged_before`] on each store that this trunk owns. Fails if any store is left.
    pub async fn collect_garbage(
        &self,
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
                if !store.is_collected(week).await? {
                    store.put_named(&collection_mark(week), Default::default()).await?;
                }
                store.check_is_owner(trunk).await
            };
            store.check_is_owner(trunk).await?;
            store.members[0].store.delete_staged_before(first_kept, confirm).await
        };
        let outcomes = join_all(self.each().into_iter().map(collect)).await;
        let weeks = outcomes.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
        Ok(BTreeSet::from_iter(weeks).into_iter().collect())
    }

    /// The week before which this trunk may have deleted staged contents, or 0.
    pub async fn collected_before(&self, trunk: TrunkId) -> Result<u64, Error> {
        let names = self.list_named(&collections_of(trunk)).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).max().unwrap_or(0))
    }

    /// Whether any trunk has set out to delete this week of staging.
    pub(super) async fn is_collected(&self, week: u64) -> Result<bool, Error> {
        Ok(self.get_named(&collection_mark(week)).await?.is_some())
    }

    async fn check_is_owner(&self, trunk: TrunkId) -> Result<(), Error> {
        let Some(other) = self.claim(trunk).await?.into_keys().next() else { return Ok(()) };
        Err(Error::Config(format!(
            "the trunk {other} has used this store too, and may need its staged contents; if that \
             cluster is gone for good, run `trunkline purge forget-trunk {other}`"
        )))
    }

    /// The trunks that have a claim, with their tombstones.
    pub async fn claimants(&self) -> Result<BTreeMap<TrunkId, Tombstones>, Error> {
        self.claimants_among(&self.noted_trunks().await? | &self.listed_trunks().await?).await
    }

    /// The tombstones that one trunk has stored.
    pub async fn tombstones_of(&self, trunk: TrunkId) -> Result<Tombstones, Error> {
        self.tombstones_in(&revocations::folder_of(trunk)).await
    }

    async fn claimants_among(
        &self,
        trunks: BTreeSet<TrunkId>,
    ) -> Result<BTreeMap<TrunkId, Tombstones>, Error> {
        let mut claimants = BTreeMap::new();
        for trunk in trunks {
            let folder = revocations::folder_of(trunk);
            let names = self.list_named(&folder).await?;
            if !revocations::has_ended(&names) {
                let purged = self.read_tombstones(&folder, &names, &Tombstones::default()).await?;
                claimants.insert(trunk, purged);
            }
        }
        Ok(claimants)
    }

    async fn noted_trunks(&self) -> Result<BTreeSet<TrunkId>, Error> {
        let text = self.get_named(CLAIMS).await?.unwrap_or_default();
        let trunks: Result<_, _> =
            String::from_utf8_lossy(&text).split_whitespace().map(str::parse).collect();
        trunks.map_err(|_| Error::Unavailable(format!("the file `{CLAIMS}` is damaged; delete it")))
    }

    async fn note_trunks(&self, trunks: &BTreeSet<TrunkId>) -> Result<(), Error> {
        let text = String::from_iter(trunks.iter().map(|trunk| format!("{trunk}\n")));
        self.put_named(CLAIMS, text.into()).await
    }

    async fn listed_trunks(&self) -> Result<BTreeSet<TrunkId>, Error> {
        // A trunk that has followed a loss of data has no founders.
        let names =
            try_join_all([FOUNDERS, "positions", ANNOUNCED].map(|it| self.list_named(it))).await?;
        Ok(names.iter().flatten().filter_map(|name| name.parse().ok()).collect())
    }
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
