//! Tells the blob store's folder from whatever lies beneath its mount point.
//!
//! The leader leaves a numbered *seal* in the folder, and then records the number in the log. Every
//! replica uses the folder only while it holds that seal or a later one. An older copy of the folder
//! cannot gain a later seal, because writing one is such a use.
//!
//! While one of two folders is down, the other is still sealed. The log then also says which store was
//! left out, and which seal that store must hold when it returns.

use std::time::Duration;

use tokio::time::sleep;
use trunkline_state::{Command, RETENTION_FEATURE_LEVEL, Seal, StateInfo};
use trunkline_store::{self as store, BlobStore, FOUNDERS};

use crate::service::Replica;
use crate::write_behind::{RETRY_PAUSE, propose, until_done};

/// A copy of the folder can pass for the original for this long. What is put into it meanwhile is
/// still retained when the original returns.
const SEAL_INTERVAL: Duration = Duration::from_secs(60);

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

/// Makes this replica's blob store require the recorded seal. Runs for as long as it is polled.
pub(crate) async fn keep_requiring(replica: Replica) {
    let mut known = None;
    loop {
        let info = replica.state.reach(move |info| info.seal != known).await;
        replica.store.excuse_from_seals(left_out(&replica, &info));
        replica.store.require_seal(replica.trunk_id(), recorded_number(&replica, &info));
        known = info.seal;
    }
}

/// The leader's part. It seals at once, because a copy is often made while the cluster is stopped.
pub(crate) async fn keep_sealing(replica: &Replica) {
    if !replica.store.each().iter().any(BlobStore::is_folder) {
        return;
    }
    // A new leader may not have applied the newest seal yet, and would take an older copy.
    while replica.confirm().await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
    let activity =
        |info: &StateInfo| (info.head, info.last_draft_event(), info.revocations_version);
    loop {
        let info = replica.state.reach(|info| info.feature_level >= RETENTION_FEATURE_LEVEL).await;
        let seal = until_done("seal the folder", || put_next_seal(replica)).await;
        propose(replica, Command::RecordSeal(seal)).await;
        sleep(SEAL_INTERVAL).await;
        if seal.left_out.is_none() {
            replica.state.reach(move |now| activity(now) != activity(&info)).await;
        }
    }
}

/// Returns once this leader has recorded a seal, if the only blob store is a folder. Until then a copy
/// of the stopped cluster passes for that folder, so reading a content back proves nothing.
pub(crate) async fn until_sealed(replica: &Replica) {
    if replica.store.each().len() == 1 && replica.store.is_folder() {
        let (trunk, first) = (replica.trunk_id(), first_number_of_term(replica));
        let is_new = move |seal: Seal| seal.trunk == trunk && seal.number >= first;
        replica.state.reach(move |info| info.seal.is_some_and(is_new)).await;
    }
}

/// Seals every folder, or one of two if that one can name the other.
async fn put_next_seal(replica: &Replica) -> Result<Seal, store::Error> {
    let (trunk, info) = (replica.trunk_id(), replica.state.info());
    let (previous, excused) = (recorded_number(replica, &info), left_out(replica, &info));
    replica.store.excuse_from_seals(excused);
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
