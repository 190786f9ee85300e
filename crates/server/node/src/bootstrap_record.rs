//! Stops a trunk from being bootstrapped twice, which would give one trunk id two histories.
//!
//! A trunk is bootstrapped only on a store that was labelled when its id was drawn, and that no leader
//! has sealed since. So a copy of a node's folder cannot start it again on an empty store.
//!
//! Each first member writes a record to the blob store before it creates its log. The blob store
//! outlives every replica's disk. A trunk cannot have started without a majority of these records,
//! so the members that have no record are too few to start it again.

use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use trunkline_model::{Tombstones, TrunkId};
use trunkline_state::{StateInfo, restore_receipt};
use trunkline_store::ownership::claims::{agreed_tombstones, announce, claim, withdraw_claim};
use trunkline_store::ownership::handover::Candidate;
use trunkline_store::ownership::labels::{FOUNDERS, Labels, Standing};
use trunkline_store::ownership::shared_weeks::{reopen_collected_weeks, secure_staged_list};
use trunkline_store::{self as store, BlobStore, StoredRevocations};

use crate::{ReplicaConfig, ReplicaError};

/// The store may have been started only just now.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The record of one first member, which no other attempt has put in the blob store.
pub(crate) struct BootstrapRecord {
    stores: Vec<BlobStore>,
    note: String,
    text: Bytes,
}

impl BootstrapRecord {
    pub(crate) async fn check_absent(
        config: &ReplicaConfig,
        trunk: TrunkId,
        attempt: u64,
    ) -> Result<Self, ReplicaError> {
        let note = format!("{FOUNDERS}/{trunk}/{}", config.name);
        // This comes first, because opening a folder fills it with subfolders.
        for store in config.stores().map(Candidate::for_new_trunk) {
            let store = store?;
            let labels = patiently(|| store.labels()).await?;
            match labels.standing(&[trunk]) {
                Standing::Unlabelled => return Err(ReplicaError::NotLabelled),
                Standing::New | Standing::Used if labels.newest_seal(trunk).is_none() => {}
                _ => return Err(ReplicaError::AlreadyBootstrapped(config.name.clone())),
            }
        }
        let stores = config.stores().map(BlobStore::open).collect::<Result<Vec<_>, _>>()?;
        let text = format!("Keep this: it stops a second history under one trunk id.\n{attempt}\n");
        for store in &stores {
            if patiently(|| store.get_named(&note)).await?.is_some_and(|found| found != text) {
                return Err(ReplicaError::AlreadyBootstrapped(config.name.clone()));
            }
        }
        Ok(BootstrapRecord { stores, note, text: text.into() })
    }

    /// Fails unless the first blob store is the one that a restore has filled for this state. It could be an
    /// older copy, or a volume that was mounted only after the restore had written beneath it.
    pub(crate) async fn check_restored(&self, state: StateInfo) -> Result<(), ReplicaError> {
        let receipt = receipt_of(&state);
        patiently(|| self.stores[0].get_named(&receipt))
            .await?
            .map(drop)
            .ok_or(ReplicaError::NotRestored)
    }

    /// Claims the blob stores, so that no other cluster deletes what this one needs. `restored` holds the
    /// state and the tombstones of a restored history. This fails if another cluster has purged a content
    /// since that restore, or has deleted one as expired.
    pub(crate) async fn claim(
        &self,
        trunk: TrunkId,
        restored: Option<(StateInfo, Tombstones)>,
    ) -> Result<(), ReplicaError> {
        // The first member has claimed the store, so a later member has missed no purge.
        let is_first = !patiently(|| Labels::read(&self.stores[0])).await?.has_founders_of(trunk);
        let week = restored.as_ref().map_or(0, |(state, _)| state.week());
        let mut restored = restored.filter(|_| is_first);
        for store in &self.stores {
            if let Some((_, restored)) = &restored {
                // With a claim but no copies, this trunk would seem to need the purged contents.
                let copies = StoredRevocations::new(store.clone(), trunk);
                patiently(|| copies.put_tombstones(restored)).await?;
                patiently(|| announce(store, trunk)).await?;
            }
            let others = patiently(|| claim(store, trunk)).await?;
            // A restore fills only the first store.
            let Some((state, own)) = restored.take() else { continue };
            let receipt = receipt_of(&state);
            let refusal = if !own.includes(&agreed_tombstones(&others)) {
                ReplicaError::PurgedSinceRestore
            } else if !patiently(|| secure_staged_list(store, &receipt, state.week())).await? {
                ReplicaError::CollectedSinceRestore
            } else {
                continue;
            };
            patiently(|| withdraw_claim(store, trunk)).await?;
            return Err(refusal);
        }
        if is_first {
            for store in &self.stores {
                patiently(|| announce(store, trunk)).await?;
                patiently(|| reopen_collected_weeks(store, week)).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn write(self) -> Result<(), ReplicaError> {
        for store in &self.stores {
            patiently(|| store.put_named(&self.note, self.text.clone())).await?;
        }
        Ok(())
    }
}

fn receipt_of(state: &StateInfo) -> String {
    restore_receipt(state.head_id, state.releases().event_count, state.last_draft_event())
}

/// A replica stops at once beside a bare mount point, so that its supervisor tries again later. Of two
/// stores, one may be away.
pub(crate) async fn check_a_store_is_mounted(config: &ReplicaConfig) -> Result<(), ReplicaError> {
    let stores = config.stores().map(Candidate::for_cluster).collect::<Result<Vec<_>, _>>()?;
    let store::Config::Folder(folder) = &config.store else { return Ok(()) };
    let check = |store: Candidate| async move { store.check_mounted().await };
    let mut checks = JoinSet::from_iter(stores.into_iter().map(check));
    while let Some(outcome) = checks.join_next().await {
        if matches!(outcome, Ok(Ok(()))) {
            return Ok(());
        }
    }
    Err(ReplicaError::StoreMissing(folder.clone()))
}

async fn patiently<T, F>(call: impl Fn() -> F) -> Result<T, store::Error>
where
    F: Future<Output = Result<T, store::Error>>,
{
    let deadline = Instant::now() + PATIENCE;
    loop {
        match call().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
}
