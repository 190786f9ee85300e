//! Stops a trunk from being bootstrapped twice, which would give one trunk id two histories.
//!
//! Each first member writes a record to the blob store before it creates its log. The blob store
//! outlives every replica's disk. A trunk cannot have started without a majority of these records,
//! so the members that have no record are too few to start it again.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use trunkline_model::Tombstones;
use trunkline_state::{StateInfo, restore_receipt};
use trunkline_store::{self as store, BlobStore, FOUNDERS};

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
        let receipt =
            restore_receipt(state.head_id, state.releases().event_count, state.last_draft_event());
        patiently(|| self.stores[0].get_named(&receipt))
            .await?
            .map(drop)
            .ok_or(ReplicaError::NotRestored)
    }

    /// Fails if another cluster of the blob store has purged a content since the restore. A purge keeps
    /// objects only for the trunks that have a record, so a later member need not check.
    pub(crate) async fn check_no_missed_purge(
        &self,
        trunk: &str,
        restored: &Tombstones,
    ) -> Result<(), ReplicaError> {
        let store = &self.stores[0];
        let purged = patiently(|| store.tombstones_of_all_trunks()).await?;
        let founded = patiently(|| store.list_named(FOUNDERS)).await?;
        match restored.includes(&purged) || founded.iter().any(|name| name == trunk) {
            true => Ok(()),
            false => Err(ReplicaError::PurgedSinceRestore),
        }
    }

    pub(crate) async fn write(self) -> Result<(), ReplicaError> {
        for store in &self.stores {
            patiently(|| store.put_named(&self.note, self.text.clone())).await?;
        }
        Ok(())
    }
}

/// A folder without the notes may be a bare mount point. What was stored there would go out of sight
/// with the mount, after the replicas had dropped it.
/// Of two stores, one may be away. It is not used until it has the notes again.
pub(crate) fn recognise_store(config: &ReplicaConfig) -> Result<(), ReplicaError> {
    let recognise = |store: &store::Config| match store {
        store::Config::Folder(folder) if !folder.join(FOUNDERS).is_dir() => {
            Err(ReplicaError::StoreMissing(folder.clone()))
        }
        _ => Ok(()),
    };
    config.stores().map(recognise).reduce(Result::or).expect("there is a store")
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
