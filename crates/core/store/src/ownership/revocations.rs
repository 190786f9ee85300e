//! The copies of revocations in the blob store.
//!
//! Each copy is named after the revocation's serial, and holds the revoked name. A copy never changes.

use std::collections::{BTreeMap, HashSet};

use futures::future::ok;
use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::{Tombstone, Tombstones, TrunkId};
use trunkline_protocol::Revocations;

use super::claims::{CLOSED, GONE, claimants, folder_of};
use super::erasure::erase_for;
use super::partners::{list_with_partner, put_with_partner};
use crate::{BlobStore, Error};

/// Writes and reads the copies of one trunk. It remembers what it has read.
pub struct StoredRevocations {
    store: BlobStore,
    trunk: TrunkId,
    folder: String,
    read_serials: HashSet<u64>,
    missing: Revocations,
}

impl StoredRevocations {
    /// Nothing is read yet.
    pub fn new(store: BlobStore, trunk: TrunkId) -> Self {
        let (folder, (read_serials, missing)) = (folder_of(trunk), <_>::default());
        StoredRevocations { store, trunk, folder, read_serials, missing }
    }

    /// Durably stores the copy of a revocation. `current_pair` is the [pair](super::partners::pair_id) that
    /// the log has named since it took the revocation.
    pub async fn put(
        &self,
        name: String,
        through: u64,
        current_pair: Option<u64>,
    ) -> Result<(), Error> {
        let key = format!("{}/{through}", self.folder);
        put_with_partner(&self.store, self.trunk, current_pair, &key, name.into()).await
    }

    /// Stores those of `known` that have no copy.
    pub async fn put_missing(&self, known: &Revocations) -> Result<(), Error> {
        if known.0.is_empty() {
            return Ok(());
        }
        let stored = HashSet::<String>::from_iter(self.store.list_named(&self.folder).await?);
        for (name, &through) in &known.0 {
            if !stored.contains(&through.to_string()) {
                self.put(name.clone(), through, None).await?;
            }
        }
        Ok(())
    }

    /// Durably stores the copy of a tombstone.
    pub async fn put_tombstone(&self, tombstone: &Tombstone) -> Result<(), Error> {
        self.store.put_tombstone(&self.folder, tombstone).await
    }

    /// Stores those of the tombstones that have no copy.
    pub async fn put_tombstones(&self, tombstones: &Tombstones) -> Result<(), Error> {
        self.store.put_tombstones(&self.folder, tombstones).await
    }

    /// Stores the tombstones, and deletes their objects. This also fails if a content has stayed for another trunk.
    pub async fn erase(&self, tombstones: &Tombstones) -> Result<(), Error> {
        match erase_for(&self.store, self.trunk, tombstones).await?.first() {
            None => Ok(()),
            Some(trunk) => Err(Error::Unavailable(format!(
                "the trunk {trunk} may still need a purged content; see `trunkline purge status`"
            ))),
        }
    }

    /// The other trunks that may be running on either store, with their tombstones.
    pub async fn other_trunks(&self) -> Result<BTreeMap<TrunkId, Tombstones>, Error> {
        let mut others = BTreeMap::new();
        for store in self.store.each() {
            others.extend(claimants(&store).await?);
        }
        others.remove(&self.trunk);
        Ok(others)
    }

    /// Ends that other trunk's claim on the store.
    pub async fn mark_as_gone(&self, other: TrunkId) -> Result<(), Error> {
        for store in self.store.each() {
            store.put_named(&format!("{}/{GONE}", folder_of(other)), Default::default()).await?;
        }
        Ok(())
    }

    /// The stored revocations that `known` lacks. The next call continues one that was cancelled.
    ///
    /// Fails if the trunk is closed, because later revocations then go to its successor.
    pub async fn read_missing(&mut self, known: &Revocations) -> Result<Revocations, Error> {
        let keys = list_with_partner(&self.store, self.trunk, &self.folder).await?;
        // A foreign or emptied bucket lists no revocation either.
        self.store.check_guards().await?;
        if keys.iter().any(|key| key == CLOSED) {
            return Err(Error::Config("this trunk has ended after a loss of data".into()));
        }
        self.read_listed(&keys, known).await
    }

    /// Durably closes the trunk, and gives its last revocations that `known` lacks.
    pub async fn close(mut self, known: &Revocations) -> Result<Revocations, Error> {
        self.store.put_named(&format!("{}/{CLOSED}", self.folder), Default::default()).await?;
        let keys = self.store.list_named(&self.folder).await?;
        self.read_listed(&keys, known).await
    }

    /// The revoked name in each copy, by its serial.
    pub async fn read_all(&self) -> Result<BTreeMap<u64, String>, Error> {
        let keys = self.store.list_named(&self.folder).await?;
        let read = |serial| async move { Ok(self.read_name(serial).await?.map(|it| (serial, it))) };
        let reads = stream::iter(keys.into_iter().filter_map(|key| key.parse().ok())).map(read);
        reads.buffered(self.store.reads_max()).try_filter_map(ok).try_collect().await
    }

    async fn read_name(&self, serial: u64) -> Result<Option<String>, Error> {
        let copy = self.store.get_named(&format!("{}/{serial}", self.folder)).await?;
        Ok(copy.map(|name| String::from_utf8_lossy(&name).into_owned()))
    }

    async fn read_listed(
        &mut self,
        keys: &[String],
        known: &Revocations,
    ) -> Result<Revocations, Error> {
        self.read_serials.extend(known.0.values());
        let mut serials = Vec::from_iter(keys.iter().filter_map(|key| key.parse::<u64>().ok()));
        serials.retain(|serial| !self.read_serials.contains(serial));
        // The newest come first, because the older ones are mostly covered by `known`.
        serials.sort_by_key(|serial| std::cmp::Reverse(*serial));
        for through in serials {
            if let Some(name) = self.read_name(through).await? {
                let highest = self.missing.0.entry(name).or_default();
                *highest = through.max(*highest);
                self.read_serials.insert(through);
            }
        }
        let purged =
            self.store.read_tombstones(&self.folder, keys, &known.1.union(&self.missing.1)).await?;
        self.missing.1 = self.missing.1.union(&purged);
        self.missing.0.retain(|name, through| !known.voids(name, *through));
        Ok(self.missing.clone())
    }
}
