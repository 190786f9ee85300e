//! Tells the blob store from any other, and its folder from whatever lies beneath its mount point.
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
//!
//! Each new leader seals a bucket too, and the log says where the stores are. A replica whose configuration
//! names none of them puts no content, and releases none.
//!
//! A bucket may lose its newest writes, so its newest seal cannot be required. If it is the only store, each
//! round of [reading back](crate::read_back) begins with a seal, which is read back with the round's
//! contents. The log requires that seal before the replicas drop them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use trunkline_protocol::Seal;
use trunkline_state::{Command, StateInfo};
use trunkline_store::{self as store, BlobStore, FOUNDERS};

use crate::service::Replica;
use crate::write_behind::{RETRY_PAUSE, propose, until_done};

/// A copy of the folder can pass for the original for this long. What is put into it meanwhile is
/// still retained when the original returns.
pub(crate) const SEAL_INTERVAL: Duration = Duration::from_secs(60);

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

fn read_back_number(replica: &Replica, info: &StateInfo) -> Option<u64> {
    info.seal.filter(|seal| seal.trunk == replica.trunk_id())?.read_back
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
    /// The number of the seal with which the newest round began.
    last_round: AtomicU64,
}

impl Sealer {
    pub(crate) async fn keep_sealing(&self, replica: &Replica) {
        let record_stores = until_done("record the blob stores", || self.record_stores(replica));
        tokio::join!(self.keep_sealing_folders(replica), record_stores);
    }

    /// Returns once every later leader must use this replica's store, or one of its two.
    pub(crate) async fn establish_stores(&self, replica: &Replica) {
        match replica.store.each().len() {
            1 => until_done("record the blob store", || self.record_stores(replica)).await,
            // A new store that is down must not hold up the recorded one.
            _ => wait_until_trusted(replica).await,
        }
    }

    async fn record_stores(&self, replica: &Replica) -> Result<(), store::Error> {
        loop {
            wait_until_trusted(replica).await;
            let (has_sealed, info) = (self.sealed_at.lock().await.is_some(), replica.state.info());
            let recorded = info.seal.and_then(|seal| seal.locations);
            if has_sealed && recorded == Some(replica.store.locations()) {
                return Ok(());
            }
            self.seal_after(replica, Instant::now()).await?;
        }
    }

    /// It seals at once, because a copy is often made while the cluster is stopped.
    async fn keep_sealing_folders(&self, replica: &Replica) {
        // Every content counts as retained once it has been put, whichever feature has made it.
        let activity =
            |info: &StateInfo| (info.retained().last, info.head, info.revocations_version);
        while replica.store.each().iter().any(BlobStore::is_folder) {
            let (info, now) = (replica.state.info(), Instant::now());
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

    /// If the only store is a bucket, gives it a seal that is newer than every put so far.
    pub(crate) async fn seal_round(&self, replica: &Replica) -> Option<u64> {
        if !has_only_a_bucket(replica) {
            return None;
        }
        let put = || async {
            self.establish_stores(replica).await;
            let info = replica.state.info();
            let number =
                recorded_number(replica, &info).max(self.last_round.load(Ordering::Relaxed)) + 1;
            self.last_round.store(number, Ordering::Relaxed);
            let required = read_back_number(replica, &info).unwrap_or(0);
            replica.store.put_seal(replica.trunk_id(), required, number).await.map(|()| number)
        };
        Some(until_done("seal the bucket", put).await)
    }

    async fn seal_after(&self, replica: &Replica, time: Instant) -> Result<(), store::Error> {
        let mut sealed_at = self.sealed_at.lock().await;
        if *sealed_at < Some(time) {
            catch_up(replica).await;
            let began = Instant::now();
            let seal = put_next_seal(replica).await?;
            propose(replica, Command::RecordSeal(seal)).await;
            replica.store.require_recorded_seal(replica.trunk_id(), Some(seal));
            *sealed_at = Some(began);
        }
        Ok(())
    }
}

/// Makes the log require the seal of a round. The result is false if the bucket has lost that seal.
pub(crate) async fn require_round(replica: &Replica, number: u64) -> bool {
    let read = || async {
        let is_held = replica.store.has_seal(replica.trunk_id(), number).await?;
        check_is_trusted(replica).await.map(|()| is_held)
    };
    if !until_done("read the seal back", read).await {
        return false;
    }
    match replica.state.info().seal {
        Some(seal) if seal.number < number => {
            let seal = Seal { number, read_back: Some(number), ..seal };
            propose(replica, Command::RecordSeal(seal)).await;
            true
        }
        seal => seal.is_some_and(|seal| seal.read_back == Some(number)),
    }
}

pub(crate) fn has_only_a_bucket(replica: &Replica) -> bool {
    matches!(&replica.store.each()[..], [only] if !only.is_folder())
}

/// A new leader may not have applied the newest seal yet, and would take an older copy or a retired store.
async fn catch_up(replica: &Replica) {
    while replica.confirm().await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
}

async fn wait_until_trusted(replica: &Replica) {
    catch_up(replica).await;
    until_done("rely on the blob store", || check_is_trusted(replica)).await
}

/// Fails unless this replica's stores may hold the only copy of a content.
pub(crate) async fn check_is_trusted(replica: &Replica) -> Result<(), store::Error> {
    replica.store.check_may_hold_only_copy(replica.trunk_id(), replica.state.info().seal).await
}

/// Seals every store, or one of two. A folder is left out only if the other store can name it.
async fn put_next_seal(replica: &Replica) -> Result<Seal, store::Error> {
    let (trunk, info, stores) = (replica.trunk_id(), replica.state.info(), replica.store.each());
    let (previous, excused) = (recorded_number(replica, &info), left_out(replica, &info));
    replica.store.require_recorded_seal(trunk, info.seal);
    replica.store.check_has_recorded_store(trunk, info.seal).await?;
    replica.store.check_is_no_older_copy(trunk, info.seal).await?;
    for store in stores.iter().filter(|store| stores.len() > 1 && store.is_folder()) {
        // A leader with the old configuration can excuse a new folder only as its store's partner.
        let is_new = store.list_named(FOUNDERS).await.is_ok_and(|names| names.is_empty());
        if is_new && store.partner_id(trunk).await?.is_none() {
            return Err(store::Error::Unavailable("the new folder has no partner yet".into()));
        }
    }
    let locations = match replica.store.is_half_of_pair(trunk, info.seal).await? {
        true => info.seal.and_then(|seal| seal.locations),
        false => Some(replica.store.locations()),
    };
    let number = first_number_of_term(replica).max(previous + 1);
    let read_back = read_back_number(replica, &info).filter(|_| has_only_a_bucket(replica));
    let seal = Seal { trunk, number, left_out: None, locations, read_back };
    let (mut sealed, mut failure, mut folder_failure) = (Vec::new(), None, None);
    for store in &stores {
        if store.is_folder() || locations.is_some() {
            let check = store.check_is_not_retired(trunk, info.seal);
            match check
                .and_then(|()| store.put_seal(trunk, read_back.unwrap_or(previous), number))
                .await
            {
                Ok(()) => sealed.push(store),
                Err(cause) if store.is_folder() => folder_failure = Some(cause),
                // The bucket may be a retired one, and only a folder's seal cannot wait for it.
                Err(cause)
                    if !store.has_recorded_location(trunk, info.seal)
                        && !stores.iter().any(BlobStore::is_folder) =>
                {
                    return Err(cause);
                }
                Err(cause) => failure = Some(cause),
            }
        }
    }
    let absent = match sealed[..] {
        [] => return Err(folder_failure.or(failure).expect("a store was to be sealed")),
        // The partner may also be a store that this leader's configuration does not name yet.
        [only] => only.partner_id(trunk).await?,
        _ => None,
    };
    let Some(absent) = absent else { return folder_failure.map_or(Ok(seal), Err) };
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

/// Gives a recorded bucket the seal that it has missed. A replica with another address for it needs that.
pub(crate) async fn seal_if_missed(
    replica: &Replica,
    store: &BlobStore,
) -> Result<(), store::Error> {
    let (trunk, locations) = (replica.trunk_id(), Some(replica.store.locations()));
    let seal =
        replica.state.info().seal.filter(|it| it.trunk == trunk && it.locations == locations);
    if let Some(Seal { number, .. }) = seal
        && !store.is_folder()
        && store.newest_seal(trunk).await? < Some(number)
    {
        store.put_seal(trunk, 0, number).await?;
    }
    Ok(())
}
