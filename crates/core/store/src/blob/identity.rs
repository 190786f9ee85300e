//! Tells whether a replica's configuration names the blob stores that its cluster uses.
//!
//! The newest seal in the log says where its leader found the stores. A store at one of those locations
//! is the cluster's. So is a store that holds the seal, because addresses may change. A retired, mistyped
//! or foreign bucket is neither. One known store of two is enough, because the leader fills the other,
//! unless the cluster has retired that other store.
//!
//! An older copy of the only bucket may have the recorded location. It lacks the seal that the leader
//! has read back last.

use bytes::Bytes;
use futures::future::select_ok;
use trunkline_model::TrunkId;
use trunkline_protocol::{Seal, StoreLocations};

use super::mark::{seal_name, seal_number};
use super::{BlobStore, Error, FOUNDERS};

/// A restore or a repair leaves its receipt here.
const RESTORED: &str = "restored";

impl BlobStore {
    /// Where a node's configuration says that its stores are.
    pub fn locations(&self) -> StoreLocations {
        (self.members[0].store.location, self.members.get(1).map(|member| member.store.location))
    }

    /// Fails unless this connection includes one of the stores that the log of `trunk` has recorded.
    pub async fn check_has_recorded_store(
        &self,
        trunk: TrunkId,
        recorded: Option<Seal>,
    ) -> Result<(), Error> {
        let Some((number, (_, second))) = recorded_by(trunk, recorded) else { return Ok(()) };
        if self.has_recorded_location(trunk, recorded) {
            // The removed store of a pair may have been emptied, and then names no partner either.
            let is_one_of_two = second.is_some() && self.members.len() == 1;
            if is_one_of_two && !self.list_named(FOUNDERS).await?.contains(&trunk.to_string()) {
                self.check_is_sealed(trunk, 0).await?;
            }
            return Ok(());
        }
        let each = self.each();
        let checks =
            Vec::from_iter(each.iter().map(|it| Box::pin(it.check_is_sealed(trunk, number))));
        select_ok(checks).await.map(drop)
    }

    /// Fails if the cluster's only bucket may lack contents that the replicas have dropped.
    pub async fn check_is_no_older_copy(
        &self,
        trunk: TrunkId,
        recorded: Option<Seal>,
    ) -> Result<(), Error> {
        let read_back = recorded.filter(|seal| seal.trunk == trunk).and_then(|seal| seal.read_back);
        let Some(number) = read_back else { return Ok(()) };
        if self.has_seal(trunk, number).await? {
            return Ok(());
        }
        // This replica may be behind, and the leader deletes the oldest seals first. A copy that has
        // gained a later seal still has its earlier ones.
        let names = self.list_named(FOUNDERS).await?;
        let oldest = names.iter().filter_map(|name| seal_number(trunk, name)).min();
        if oldest >= Some(number) || self.is_replacement(&names).await? {
            return Ok(());
        }
        Err(Error::Config(format!(
            "its bucket lacks {FOUNDERS}/{}, so it is an older copy or has been emptied; bring the \
             current bucket back. If the cluster has run on both, copy the other's objects into this \
             one. To go on with this one as it is, create that empty object and run `trunkline verify`",
            seal_name(trunk, number)
        )))
    }

    /// Whether a store holds exactly this seal.
    pub async fn has_seal(&self, trunk: TrunkId, number: u64) -> Result<bool, Error> {
        Ok(self.get_named(&format!("{FOUNDERS}/{}", seal_name(trunk, number))).await?.is_some())
    }

    /// Whether a store of this connection is where the log says, or the log says nothing.
    pub fn has_recorded_location(&self, trunk: TrunkId, recorded: Option<Seal>) -> bool {
        let Some((_, (first, second))) = recorded_by(trunk, recorded) else { return true };
        let is_recorded = |location| location == first || Some(location) == second;
        self.members.iter().any(|member| is_recorded(member.store.location))
    }

    /// Fails if this one store was part of a pair, and the cluster has gone on without expecting it back.
    /// A folder needs no such check, because it is unavailable without the recorded seal.
    pub async fn check_is_not_retired(
        &self,
        trunk: TrunkId,
        recorded: Option<Seal>,
    ) -> Result<(), Error> {
        let Some(seal) = recorded else { return Ok(()) };
        if self.is_folder() || self.has_recorded_location(trunk, recorded) {
            return Ok(());
        }
        if self.newest_seal(trunk).await?.is_none_or(|newest| newest >= seal.number) {
            return Ok(());
        }
        let notes = self.notes(trunk).await?;
        if notes.needed.is_empty() || seal.left_out.is_some_and(|(id, _)| notes.own.contains(&id)) {
            return Ok(());
        }
        Err(Error::Config(
            "it names a blob store that the cluster has removed or replaced; give this replica the \
             current configuration. If that store is to be used again, delete `pairs/` from it"
                .into(),
        ))
    }

    /// The number of the newest seal of `trunk` in this one store.
    pub async fn newest_seal(&self, trunk: TrunkId) -> Result<Option<u64>, Error> {
        let names = self.list_named(FOUNDERS).await?;
        Ok(names.iter().filter_map(|name| seal_number(trunk, name)).max())
    }

    /// Like [`Self::check_has_recorded_store`], but also fails for an older copy, a retired store, and one
    /// store of a recorded pair. That may be the one that is being retired, until an operator deletes its notes of the pair.
    pub async fn check_may_hold_only_copy(
        &self,
        trunk: TrunkId,
        recorded: Option<Seal>,
    ) -> Result<(), Error> {
        self.check_has_recorded_store(trunk, recorded).await?;
        self.check_is_no_older_copy(trunk, recorded).await?;
        for store in self.each().into_iter().filter(|_| self.members.len() > 1) {
            // A store that is down must not hold up the other.
            if let Err(cause @ Error::Config(_)) = store.check_is_not_retired(trunk, recorded).await
            {
                return Err(cause);
            }
        }
        if !self.is_half_of_pair(trunk, recorded).await? {
            return Ok(());
        }
        Err(Error::Config(
            "it names only one of the cluster's two blob stores; give this replica the current \
             configuration. If you have removed the other store, and `trunkline verify` finds nothing \
             missing, delete `pairs/` from the remaining store"
                .into(),
        ))
    }

    /// Whether the log has recorded two stores, and this is a single one that still names a partner.
    pub async fn is_half_of_pair(
        &self,
        trunk: TrunkId,
        recorded: Option<Seal>,
    ) -> Result<bool, Error> {
        let was_pair = matches!(recorded_by(trunk, recorded), Some((_, (_, Some(_)))));
        Ok(was_pair && self.members.len() == 1 && self.lacks_partner(trunk).await?)
    }

    /// Notes an operator's word that each bucket which no cluster has used replaces a lost store.
    /// The result tells whether there was such a bucket.
    pub async fn adopt_new_buckets(&self) -> Result<bool, Error> {
        let mut has_adopted = false;
        for store in self.each() {
            if !store.is_folder() && store.list_named(FOUNDERS).await?.is_empty() {
                store.check_is_no_backup().await?;
                store.put_named(&format!("{RESTORED}/record"), Bytes::new()).await?;
                has_adopted = true;
            }
        }
        Ok(has_adopted)
    }

    /// Whether an operator has prepared a store with these `founders` in order to replace a lost one.
    async fn is_replacement(&self, founders: &[String]) -> Result<bool, Error> {
        Ok(founders.is_empty()
            && (self.is_folder() || !self.list_named(RESTORED).await?.is_empty()))
    }

    async fn check_is_sealed(&self, trunk: TrunkId, number: u64) -> Result<(), Error> {
        let names = self.list_named(FOUNDERS).await?;
        if self.is_replacement(&names).await?
            || names.iter().any(|name| seal_number(trunk, name) >= Some(number))
        {
            return Ok(());
        }
        Err(Error::Config(format!(
            "what it names is not the cluster's blob store; give this replica the current \
             configuration. If that store is to replace the cluster's, create the empty object \
             {FOUNDERS}/{} in it and run `trunkline verify`",
            seal_name(trunk, number)
        )))
    }
}

/// An earlier trunk's seal binds nobody, because every node of a new trunk has a new configuration.
fn recorded_by(trunk: TrunkId, recorded: Option<Seal>) -> Option<(u64, StoreLocations)> {
    let seal = recorded.filter(|seal| seal.trunk == trunk)?;
    Some((seal.number, seal.locations?))
}
