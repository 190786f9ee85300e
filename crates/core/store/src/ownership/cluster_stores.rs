//! A node's connection to its cluster's blob stores, and the checks before a replica relies on them.
//!
//! A store's address says nothing, because addresses change. Beyond the label that each store needs:
//!
//! - The only bucket must hold the seal that the leader has read back last. Otherwise it is an older copy.
//! - A bucket that lacks the newest seal, and belongs to another pair than the log names, is retired.
//! - A single store that still names a partner may be the one that is being removed.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, select_ok, try_join};
use parking_lot::Mutex;
use trunkline_model::TrunkId;

use super::label_guard::{Cluster, LabelGuard, Recorded, unlabelled};
use super::labels::{self, Labels, REPLACEMENT, Standing};
use super::partners;
use crate::{BlobStore, Config, Endpoints, Error};

/// Connects to one store or two. A store without the cluster's label takes no write, and counts as down.
#[derive(Clone)]
pub struct ClusterStores {
    blobs: BlobStore,
    cluster: Arc<Cluster>,
    guards: Arc<[Arc<LabelGuard>]>,
    /// What the log said when [`Self::check_is_recognised`] last passed.
    recognised: Arc<Mutex<Option<Recorded>>>,
}

impl ClusterStores {
    /// A replica's connection. `trunks` are the cluster's earlier trunks and then its present one, and
    /// `log` tells what the replica's log says at any moment. This sends no request.
    pub fn open(
        configs: &[&Config],
        trunks: Vec<TrunkId>,
        log: impl Fn() -> Recorded + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let log = Some(Box::new(log) as _);
        Self::of_configs(configs, Cluster { trunks, log, has_two_stores: configs.len() > 1 })
    }

    /// A regional cache's connection, which needs only a label of the present trunk.
    pub fn open_without_log(configs: &[&Config], trunk: TrunkId) -> Result<BlobStore, Error> {
        let cluster = Cluster { trunks: vec![trunk], log: None, has_two_stores: configs.len() > 1 };
        Ok(Self::of_configs(configs, cluster)?.blobs)
    }

    /// Like [`Self::open`], with each store as for [`BlobStore::behind`].
    pub fn behind(
        stores: Vec<Endpoints>,
        trunks: Vec<TrunkId>,
        log: impl Fn() -> Recorded + Send + Sync + 'static,
    ) -> Self {
        let has_two_stores = stores.len() > 1;
        let cluster = Arc::new(Cluster { trunks, log: Some(Box::new(log)), has_two_stores });
        let guards = Arc::<[_]>::from_iter(stores.iter().map(|_| LabelGuard::new(&cluster)));
        let guarded = stores.into_iter().zip(guards.iter().map(|guard| guard.clone() as _));
        let blobs = BlobStore::guarded_behind(guarded.collect());
        ClusterStores { blobs, cluster, guards, recognised: Arc::default() }
    }

    fn of_configs(configs: &[&Config], cluster: Cluster) -> Result<Self, Error> {
        let cluster = Arc::new(cluster);
        let guards = Arc::<[_]>::from_iter(configs.iter().map(|_| LabelGuard::new(&cluster)));
        let guarded = configs.iter().copied().zip(guards.iter().map(|guard| guard.clone() as _));
        let blobs = BlobStore::open_guarded(&Vec::from_iter(guarded))?;
        Ok(ClusterStores { blobs, cluster, guards, recognised: Arc::default() })
    }

    /// The objects in the stores.
    pub fn blobs(&self) -> &BlobStore {
        &self.blobs
    }

    /// Whether there is one store, and it is a bucket.
    pub fn is_only_a_bucket(&self) -> bool {
        !self.cluster.has_two_stores && !self.blobs.is_folder()
    }

    /// What the labels of one of these stores say about it.
    pub async fn standing_of(&self, store: &BlobStore) -> Result<Standing, Error> {
        Ok(Labels::read(store).await?.standing(&self.cluster.trunks))
    }

    /// Whether [`Self::check_is_recognised`] would pass without a request.
    pub fn is_recognised(&self) -> bool {
        *self.recognised.lock() == Some(self.cluster.recorded())
    }

    /// Fails unless a store is the cluster's own, and is neither new nor retired. What any other store
    /// holds or lacks says nothing. A success is remembered until the log says something else.
    pub async fn check_is_recognised(&self) -> Result<(), Error> {
        let recorded = self.cluster.recorded();
        if !self.is_recognised() {
            Box::pin(self.check_has_own_store()).await?;
            *self.recognised.lock() = Some(recorded);
        }
        Ok(())
    }

    async fn check_has_own_store(&self) -> Result<(), Error> {
        // Each use of the only folder checks all this.
        if !self.cluster.has_two_stores && self.blobs.is_folder() {
            return Ok(());
        }
        let check = |(store, guard): (BlobStore, Arc<LabelGuard>)| async move {
            match try_join(guard.standing(&store), self.check_is_not_retired(&store)).await?.0 {
                Standing::New if self.cluster.recorded().seal.is_some() => Err(unlabelled()),
                _ => Ok(()),
            }
        };
        let checks = self.blobs.each().into_iter().zip(self.guards.iter().cloned());
        select_ok(Vec::from_iter(checks.map(check).map(Box::pin))).await.map(drop)
    }

    /// Fails if the only bucket lacks the label, or may lack contents that the replicas have dropped.
    pub async fn check_is_no_older_copy(&self) -> Result<(), Error> {
        let read_back = self.cluster.recorded().seal.and_then(|it| Some((it.trunk, it.read_back?)));
        let Some((trunk, number)) = read_back else {
            return if self.is_only_a_bucket() { self.blobs.check_guards().await } else { Ok(()) };
        };
        if has_seal(&self.blobs, trunk, number).await? {
            return Ok(());
        }
        let labels = Labels::read(&self.blobs).await?;
        // This replica may be behind, and the leader deletes the oldest seals first. A copy that has
        // gained a later seal still has its earlier ones.
        let oldest = labels.numbers(trunk).min();
        let present = self.cluster.trunk();
        let has_successor = trunk != present && labels.newest_seal(present).is_some();
        if self.cluster.admit(labels.standing(&self.cluster.trunks))? == Standing::Replacement
            || oldest.is_some_and(|oldest| (number..REPLACEMENT).contains(&oldest))
            || has_successor
        {
            return Ok(());
        }
        Err(Error::Config(format!(
            "its bucket lacks {}, so it is an older copy; bring the current bucket back. If the cluster \
             has run on both, copy the other's objects into this one. To go on with this one as it is, \
             create that empty object and run `trunkline verify`",
            labels::key(trunk, number)
        )))
    }

    /// Fails if this one store was part of a pair, and the cluster has gone on without expecting it back.
    /// A folder needs no such check, because it counts as down without the recorded seal.
    pub async fn check_is_not_retired(&self, store: &BlobStore) -> Result<(), Error> {
        let Recorded { seal: Some(seal), pair } = self.cluster.recorded() else { return Ok(()) };
        if store.is_folder()
            || has_seal(store, seal.trunk, seal.number).await?
            || Labels::read(store).await?.newest_seal(seal.trunk).is_none_or(|it| it >= seal.number)
            || partners::pair_id(store, seal.trunk).await?.is_none_or(|own| Some(own) == pair)
        {
            return Ok(());
        }
        Err(Error::Config(
            "it names a blob store that the cluster has removed or replaced; give this replica the \
             current configuration. If that store is to be used again, delete `pairs/` from it"
                .into(),
        ))
    }

    /// Fails unless the stores are the cluster's own as they are now: none is foreign, retired or an older copy.
    /// One of two may be down.
    pub async fn check_is_current(&self) -> Result<(), Error> {
        try_join(self.check_has_own_store(), self.check_is_no_older_copy()).await?;
        if self.cluster.has_two_stores {
            let each = self.blobs.each();
            let checks = Vec::from_iter(each.iter().map(|it| self.check_is_not_retired(it)));
            let mut failures = join_all(checks).await.into_iter().filter_map(Result::err);
            return failures.find(|cause| matches!(cause, Error::Config(_))).map_or(Ok(()), Err);
        }
        Ok(())
    }

    /// Like [`Self::check_is_current`], but also fails for one store of a pair. That may be the one that is
    /// being retired, until an operator deletes its notes of the pair.
    pub async fn check_may_hold_only_copy(&self) -> Result<(), Error> {
        self.check_is_current().await?;
        let Recorded { seal, pair } = self.cluster.recorded();
        let was_pair = pair.is_some() || seal.is_some_and(|seal| seal.left_out.is_some());
        if self.cluster.has_two_stores
            || !was_pair
            || !partners::lacks_partner(&self.blobs, self.cluster.trunk()).await?
        {
            return Ok(());
        }
        Err(Error::Config(
            "it names only one of the cluster's two blob stores; give this replica the current \
             configuration. If you have removed the other store, and `trunkline verify` finds nothing \
             missing, delete `pairs/` from the remaining store"
                .into(),
        ))
    }

    /// Whether a store holds exactly this seal of the present trunk.
    pub async fn has_seal(&self, number: u64) -> Result<bool, Error> {
        has_seal(&self.blobs, self.cluster.trunk(), number).await
    }

    /// Durably adds a seal to one of these stores, and deletes those before `previous`. The store must
    /// pass its guard, so no leader can label a store.
    pub async fn put_seal(
        &self,
        store: &BlobStore,
        previous: u64,
        number: u64,
    ) -> Result<(), Error> {
        let trunk = self.cluster.trunk();
        store.check_guards().await?;
        store.put_named(&labels::key(trunk, number), Bytes::new()).await?;
        // Other replicas still require the previous seal. Older ones do no harm, so a store that refuses
        // deletions is sealed all the same.
        let delete_older = async {
            let found = Vec::from_iter(Labels::read(store).await?.numbers(trunk));
            for older in found.into_iter().filter(|it| *it < previous || *it == REPLACEMENT) {
                store.delete_named(&labels::key(trunk, older)).await?;
            }
            Ok::<_, Error>(())
        };
        delete_older.await.ok();
        Ok(())
    }
}

async fn has_seal(store: &BlobStore, trunk: TrunkId, number: u64) -> Result<bool, Error> {
    Ok(store.get_named(&labels::key(trunk, number)).await?.is_some())
}
