//! Stops a trunk from being bootstrapped twice, which would give one trunk id two histories.
//!
//! Each first member writes a record to the blob store before it creates its log. The blob store
//! outlives every replica's disk. A trunk cannot have started without a majority of these records,
//! so the members that have no record are too few to start it again.

use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use trunkline_model::{Tombstones, TrunkId};
use trunkline_state::{StateInfo, restore_receipt};
use trunkline_store::{self as store, BlobStore, FOUNDERS, StoredRevocations, agreed_tombstones};

use crate::{ReplicaConfig, ReplicaError};

/// The store may have been started only just now.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A replica must also start while its second store is down.
const SECOND_STORE_WAIT: Duration = Duration::from_secs(2);

/// The record of one first member, which no other attempt has put in the blob store.
pub(crate) struct BootstrapRecord {
    stores: Vec<BlobStore>,
    note: String,
    text: Bytes,
}

impl BootstrapRecord {
    pub(crate) async fn check_absent(
        config: &ReplicaConfig,
        trunk: &str,
        attempt: u64,
    ) -> Result<Self, ReplicaError> {
        let note = format!("{FOUNDERS}/{trunk}/{}", config.name);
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
        let founded = patiently(|| self.stores[0].list_named(FOUNDERS)).await?;
        let is_first = !founded.contains(&trunk.to_string());
        let week = restored.as_ref().map_or(0, |(state, _)| state.week());
        let mut restored = restored.filter(|_| is_first);
        for store in &self.stores {
            if let Some((_, restored)) = &restored {
                // With a claim but no copies, this trunk would seem to need the purged contents.
                let copies = StoredRevocations::new(store.clone(), trunk);
                patiently(|| copies.put_tombstones(restored)).await?;
                patiently(|| store.announce(trunk)).await?;
            }
            let others = patiently(|| store.claim(trunk)).await?;
            // A restore fills only the first store.
            let Some((state, own)) = restored.take() else { continue };
            let receipt = receipt_of(&state);
            let refusal = if !own.includes(&agreed_tombstones(&others)) {
                ReplicaError::PurgedSinceRestore
            } else if !patiently(|| store.secure_staged_list(&receipt, state.week())).await? {
                ReplicaError::CollectedSinceRestore
            } else {
                continue;
            };
            patiently(|| store.withdraw_claim(trunk)).await?;
            return Err(refusal);
        }
        if is_first {
            for store in &self.stores {
                patiently(|| store.announce(trunk)).await?;
                patiently(|| store.reopen_collected_weeks(week)).await?;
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

/// A folder without the notes may be a bare mount point. What was stored there would go out of sight
/// with the mount, after the replicas had dropped it.
/// Of two stores, one may be away. It is not used until it has the notes again.
pub(crate) async fn recognise_store(
    config: &ReplicaConfig,
    store: &BlobStore,
) -> Result<(), ReplicaError> {
    let store::Config::Folder(folder) = &config.store else { return Ok(()) };
    let check = |store: BlobStore| async move { store.check_mounted().await };
    let mut checks = JoinSet::from_iter(store.each().into_iter().map(check));
    while let Some(outcome) = checks.join_next().await {
        if matches!(outcome, Ok(Ok(()))) {
            return Ok(());
        }
    }
    Err(ReplicaError::StoreMissing(folder.clone()))
}

/// A second store may be added after the bootstrap. If it held a backup, lands would be written into that.
pub(crate) async fn check_second_store(store: &BlobStore) -> Result<(), ReplicaError> {
    if let [_, second] = &store.each()[..]
        && let Ok(Ok(true)) = timeout(SECOND_STORE_WAIT, second.is_backup()).await
    {
        let problem = "`[second_store]` holds a backup; name another folder or bucket";
        return Err(ReplicaError::Config(problem.into()));
    }
    Ok(())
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
