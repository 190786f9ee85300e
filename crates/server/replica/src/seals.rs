//! Tells the blob store's folder from whatever lies beneath its mount point.
//!
//! The leader leaves a numbered *seal* in the folder, and then records the number in the log. Every
//! replica uses the folder only while it holds that seal or a later one. An older copy of the folder
//! cannot gain a later seal, because writing one is such a use.
//!
//! The replicas drop a content only after a seal that is newer than its put. So a folder that passes
//! for the store has every content that the replicas lack.
//!
//! While one of two folders is down, the other is still sealed. The log then also says which store was
//! left out, and which seal that store must hold when it returns.

use std::time::Duration;

use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use trunkline_protocol::Seal;
use trunkline_state::{Command, RETENTION_FEATURE_LEVEL, StateInfo};
use trunkline_store::{self as store, BlobStore, FOUNDERS};

use crate::service::Replica;
use crate::write_behind::{RETRY_PAUSE, propose, until_done};

/// A copy of the folder can pass for the original for this long. What is put into it meanwhile is
/// still retained when the original returns.
const SEAL_INTERVAL: Duration = Duration::from_secs(60);

const VOLUME_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A leader may stop between writing a seal and recording it, and a copy of the folder then holds that
/// seal. So each term has numbers of its own.
const SEALS_PER_TERM: u64 = 1_000_000_000;

fn first_number_of_term(replica: &Replica) -> u64 {
    replica.log.status().borrow().term * SEALS_PER_TERM
}

/// The number of this trunk's newest seal, or 0.
fn recorded_number(replica: &Replica, info: &StateInfo) -> u64 {
    info.seal.filter(|seal| seal.trunk == replica.trunk_id()).map_or(0, |seal| seal.number)
}

fn left_out(replica: &Replica, info: &StateInfo) -> Option<(u64, u64)> {
    info.seal.filter(|seal| seal.trunk == replica.trunk_id())?.left_out
}

/// Keeps this replica from using any folder but the blob store. Runs for as long as it is polled.
pub(crate) async fn keep_requiring(replica: Replica) {
    let replica = &replica;
    let follow_seals = async {
        let mut known = None;
        loop {
            known = replica.state.reach(move |info| info.seal != known).await.seal;
            replica.store.require_recorded_seal(replica.trunk_id(), known);
        }
    };
    let follow_volume = |store: BlobStore| async move {
        loop {
            // Without a seal, an older copy could be noted as the store.
            let info = replica.state.reach(|info| info.seal.is_some()).await;
            store.require_recorded_seal(replica.trunk_id(), info.seal);
            if let Err(cause) = store.follow_volumes().await {
                tracing::debug!(%cause, "cannot follow the blob store's volume; trying again");
            }
            sleep(VOLUME_CHECK_INTERVAL).await;
        }
    };
    let folders = replica.store.each().into_iter().filter(BlobStore::is_folder);
    tokio::join!(follow_seals, join_all(Vec::from_iter(folders.map(follow_volume))));
}

/// The leader's part.
#[derive(Default)]
pub(crate) struct Sealer {
    /// When this leader began to write the newest seal that it has recorded.
    sealed_at: Mutex<Option<Instant>>,
}

impl Sealer {
    /// It seals at once, because a copy is often made while the cluster is stopped.
    pub(crate) async fn keep_sealing(&self, replica: &Replica) {
        // Every content counts as retained once it has been put, whichever feature has made it.
        let activity =
            |info: &StateInfo| (info.retained().last, info.head, info.revocations_version);
        while replica.store.each().iter().any(BlobStore::is_folder) {
            let can_seal = |info: &StateInfo| info.feature_level >= RETENTION_FEATURE_LEVEL;
            let (info, now) = (replica.state.reach(can_seal).await, Instant::now());
            until_done("seal the folder", || self.seal_after(replica, now)).await;
            sleep(SEAL_INTERVAL).await;
            let is_due = move |now: &StateInfo| {
                activity(now) != activity(&info) || now.seal.is_some_and(|it| it.left_out.is_some())
            };
            replica.state.reach(is_due).await;
        }
    }

    /// Returns once no copy of a folder from before this time passes for the store. Until then, reading
    /// a content back proves nothing.
    pub(crate) async fn outdate_copies(&self, replica: &Replica, before: Instant) {
        match &replica.store.each()[..] {
            stores if !stores.iter().any(BlobStore::is_folder) => {}
            [_] => until_done("seal the folder", || self.seal_after(replica, before)).await,
            // A folder that is down must not hold up the other store.
            _ => drop(self.seal_after(replica, before).await),
        }
    }

    async fn seal_after(&self, replica: &Replica, time: Instant) -> Result<(), store::Error> {
        let mut sealed_at = self.sealed_at.lock().await;
        if *sealed_at < Some(time) {
            // A new leader may not have applied the newest seal yet, and would take an older copy.
            while replica.confirm().await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            let began = Instant::now();
            let seal = put_next_seal(replica).await?;
            propose(replica, Command::RecordSeal(seal)).await;
            replica.store.require_recorded_seal(replica.trunk_id(), Some(seal));
            *sealed_at = Some(began);
        }
        Ok(())
    }
}

/// Seals every folder, or one of two if that one can name the other.
async fn put_next_seal(replica: &Replica) -> Result<Seal, store::Error> {
    let (trunk, info) = (replica.trunk_id(), replica.state.info());
    let (previous, excused) = (recorded_number(replica, &info), left_out(replica, &info));
    replica.store.require_recorded_seal(trunk, info.seal);
    let number = first_number_of_term(replica).max(previous + 1);
    let seal = Seal { trunk, number, left_out: None };
    let (mut sealed, mut failure) = (None, None);
    for store in replica.store.each().into_iter().filter(BlobStore::is_folder) {
        match store.put_seal(trunk, previous, number).await {
            Ok(()) => sealed = Some(store),
            Err(cause) => failure = Some(cause),
        }
    }
    let Some(failure) = failure else { return Ok(seal) };
    let Some(sealed) = sealed else { return Err(failure) };
    let absent = sealed.partner_id(trunk).await?.ok_or(failure)?;
    let left_out = excused.filter(|(id, _)| *id == absent).or(Some((absent, previous)));
    Ok(Seal { left_out, ..seal })
}

/// A new folder passes without a seal only while its subfolder for the notes is empty. Call this before
/// adding a note.
pub(crate) async fn seal_if_new(replica: &Replica, store: &BlobStore) -> Result<(), store::Error> {
    if store.is_folder() && store.list_named(FOUNDERS).await?.is_empty() {
        let newest = || recorded_number(replica, &replica.state.info());
        store.put_seal(replica.trunk_id(), newest().saturating_sub(1), newest()).await?;
        store.require_seal(replica.trunk_id(), newest());
    }
    Ok(())
}
