//! Tells whether a replica's configuration names the blob stores that its cluster uses.
//!
//! The newest seal in the log says where its leader found the stores. A store at one of those locations
//! is the cluster's. So is a store that holds the seal, because addresses may change. A retired, mistyped
//! or foreign bucket is neither. One known store of two is enough, because the leader fills the other.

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
        let Some((number, (first, second))) = recorded_by(trunk, recorded) else { return Ok(()) };
        let is_recorded = |location| location == first || Some(location) == second;
        if self.members.iter().any(|member| is_recorded(member.store.location)) {
            return Ok(());
        }
        let each = self.each();
        let checks =
            Vec::from_iter(each.iter().map(|it| Box::pin(it.check_is_sealed(trunk, number))));
        select_ok(checks).await.map(drop)
    }

    /// Like [`Self::check_has_recorded_store`], but also fails if this is one store of a recorded pair.
    /// It may be the one that is being retired, until an operator deletes its notes of the pair.
    pub async fn check_may_hold_only_copy(
        &self,
        trunk: TrunkId,
        recorded: Option<Seal>,
    ) -> Result<(), Error> {
        self.check_has_recorded_store(trunk, recorded).await?;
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
    pub async fn adopt_new_buckets(&self) -> Result<(), Error> {
        for store in self.each() {
            if !store.is_folder() && store.list_named(FOUNDERS).await?.is_empty() {
                store.check_is_no_backup().await?;
                store.put_named(&format!("{RESTORED}/record"), Bytes::new()).await?;
            }
        }
        Ok(())
    }

    async fn check_is_sealed(&self, trunk: TrunkId, number: u64) -> Result<(), Error> {
        let names = self.list_named(FOUNDERS).await?;
        // An operator has prepared such a store in order to replace a lost one.
        let is_replacement =
            names.is_empty() && (self.is_folder() || !self.list_named(RESTORED).await?.is_empty());
        if is_replacement || names.iter().any(|name| seal_number(trunk, name) >= Some(number)) {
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
