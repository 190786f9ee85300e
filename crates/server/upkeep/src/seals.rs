//! Seals the blob stores, so that no older copy of one passes for it. The leader does it.
//!
//! The leader leaves a numbered *seal* in a folder, and then records the number in the log. Every
//! replica uses the folder only while it holds that seal or a later one. An older copy of the folder
//! cannot gain a later seal, because writing one is such a use. No store without a label gains one either.
//!
//! The replicas drop a content only after a seal that is newer than its put. So a folder that passes
//! for the store has every content that the replicas lack.
//!
//! While one of two folders is down, the other is still sealed. The log then also says which store was
//! left out, and which seal that store must hold when it returns.
//!
//! Each new leader seals a bucket too. A bucket may lose its newest writes, so its newest seal cannot be
//! required. If it is the only store, each round of [reading back](crate::read_back) begins with a seal,
//! which is read back with the round's contents. The log requires that seal before the replicas drop them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::TryFutureExt;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use trunkline_protocol::Seal;
use trunkline_state::{Command, StateInfo};
use trunkline_store::ownership::labels::{Labels, Standing};
use trunkline_store::ownership::partners::partner_id;
use trunkline_store::{self as store, BlobStore};

use crate::host::Replica;
use crate::retry::{RETRY_PAUSE, propose, until_done};

/// A copy of the folder can pass for the original for this long. What is put into it meanwhile is
/// still retained when the original returns.
pub(crate) const SEAL_INTERVAL: Duration = Duration::from_secs(60);

/// A leader may stop between writing a seal and recording it, and a copy of the folder then holds that
/// seal. So each term has numbers of its own.
const SEALS_PER_TERM: u64 = 1_000_000_000;

fn first_number_of_term(replica: &Replica) -> u64 {
    replica.log_status().borrow().term * SEALS_PER_TERM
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

/// Lives for as long as one leadership.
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
        match replica.store().each().len() {
            1 => until_done("record the blob store", || self.record_stores(replica)).await,
            // A new store that is down must not hold up the recorded one.
            _ => wait_until_trusted(replica).await,
        }
    }

    async fn record_stores(&self, replica: &Replica) -> Result<(), store::Error> {
        let is_alone = replica.store().each().len() == 1;
        loop {
            wait_until_trusted(replica).await;
            let (has_sealed, info) = (self.sealed_at.lock().await.is_some(), replica.info());
            // A single store is trusted only once it names no partner, so the other has been removed.
            if !has_sealed || is_alone && left_out(replica, &info).is_some() {
                self.seal_after(replica, Instant::now()).await?;
            } else if is_alone && info.store_pair.is_some() {
                propose(replica, Command::RecordStorePair(None)).await;
            } else {
                return Ok(());
            }
        }
    }

    /// It seals at once, because a copy is often made while the cluster is stopped.
    async fn keep_sealing_folders(&self, replica: &Replica) {
        // Every content counts as retained once it has been put, whichever feature has made it.
        let activity =
            |info: &StateInfo| (info.retained().last, info.head, info.revocations_version);
        while replica.store().each().iter().any(BlobStore::is_folder) {
            let (info, now) = (replica.info(), Instant::now());
            until_done("seal the folder", || self.seal_after(replica, now)).await;
            sleep(SEAL_INTERVAL).await;
            let is_due = move |now: &StateInfo| {
                activity(now) != activity(&info) || now.seal.is_some_and(|it| it.left_out.is_some())
            };
            replica.reach(is_due).await;
        }
    }

    /// Returns once no copy of a folder from before this time passes for the store. Until then, reading
    /// a content back proves nothing.
    pub(crate) async fn outdate_copies(&self, replica: &Replica, before: Instant) {
        match &replica.store().each()[..] {
            stores if !stores.iter().any(BlobStore::is_folder) => {}
            [_] => until_done("seal the folder", || self.seal_after(replica, before)).await,
            // A folder that is down must not hold up the other store.
            _ => drop(self.seal_after(replica, before).await),
        }
    }

    /// If the only store is a bucket, gives it a seal that is newer than every put so far.
    pub(crate) async fn seal_round(&self, replica: &Replica) -> Option<u64> {
        if !replica.stores().is_only_a_bucket() {
            return None;
        }
        let put = || async {
            self.establish_stores(replica).await;
            let info = replica.info();
            let number =
                recorded_number(replica, &info).max(self.last_round.load(Ordering::Relaxed)) + 1;
            self.last_round.store(number, Ordering::Relaxed);
            let required = read_back_number(replica, &info).unwrap_or(0);
            replica.stores().put_seal(replica.store(), required, number).await.map(|()| number)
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
            // This replica requires the seal only once it has applied the record.
            catch_up(replica).await;
            *sealed_at = Some(began);
        }
        Ok(())
    }
}

/// Makes the log require the seal of a round. The result is false if the bucket has lost that seal.
pub(crate) async fn require_round(replica: &Replica, number: u64) -> bool {
    let read = || async {
        let is_held = replica.stores().has_seal(number).await?;
        replica.stores().check_may_hold_only_copy().await.map(|()| is_held)
    };
    if !until_done("read the seal back", read).await {
        return false;
    }
    match replica.info().seal {
        Some(seal) if seal.number < number => {
            let seal = Seal { number, read_back: Some(number), ..seal };
            propose(replica, Command::RecordSeal(seal)).await;
            true
        }
        seal => seal.is_some_and(|seal| seal.read_back == Some(number)),
    }
}

/// A new leader may not have applied the newest seal yet, and would take an older copy or a retired store.
async fn catch_up(replica: &Replica) {
    while replica.confirm().await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
}

async fn wait_until_trusted(replica: &Replica) {
    catch_up(replica).await;
    until_done("rely on the blob store", || replica.stores().check_may_hold_only_copy()).await
}

/// Seals every store, or one of two. A store is left out only if the other can name it.
async fn put_next_seal(replica: &Replica) -> Result<Seal, store::Error> {
    let (trunk, info, stores) = (replica.trunk_id(), replica.info(), replica.store().each());
    let (previous, excused) = (recorded_number(replica, &info), left_out(replica, &info));
    replica.stores().check_is_current().await?;
    for store in stores.iter().filter(|store| stores.len() > 1 && store.is_folder()) {
        // A leader with the old configuration can excuse a new folder only as its store's partner.
        let is_new = replica.stores().standing_of(store).await.is_ok_and(|it| it != Standing::Used);
        if is_new && partner_id(store, trunk).await?.is_none() {
            return Err(store::Error::Unavailable("the new folder has no partner yet".into()));
        }
    }
    let number = first_number_of_term(replica).max(previous + 1);
    let read_back =
        read_back_number(replica, &info).filter(|_| replica.stores().is_only_a_bucket());
    let seal = Seal { trunk, number, left_out: None, locations: None, read_back };
    let (mut sealed, mut failure) = (Vec::new(), None);
    for store in &stores {
        let put = |()| replica.stores().put_seal(store, read_back.unwrap_or(previous), number);
        match replica.stores().check_is_not_retired(store).and_then(put).await {
            Ok(()) => sealed.push(store),
            Err(cause) => failure = Some((store, cause)),
        }
    }
    let absent = match sealed[..] {
        // The partner may also be a store that this leader's configuration does not name yet.
        [only] => partner_id(only, trunk).await?,
        _ => None,
    };
    match (absent, failure) {
        (Some(absent), _) => {
            let left_out = excused.filter(|(id, _)| *id == absent).or(Some((absent, previous)));
            Ok(Seal { left_out, ..seal })
        }
        // A bucket need not hold the newest seal, and a folder's seal cannot wait for it.
        (None, Some((failed, _)))
            if !failed.is_folder() && sealed.iter().any(|it| it.is_folder()) =>
        {
            Ok(seal)
        }
        (None, Some((_, cause))) => Err(cause),
        (None, None) => Ok(seal),
    }
}

/// Gives one store of a pair the recorded seal, if it is new or is a bucket that has missed the seal.
/// Call this once the store has a partner.
pub(crate) async fn seal_if_missed(
    replica: &Replica,
    store: &BlobStore,
) -> Result<(), store::Error> {
    let number = recorded_number(replica, &replica.info());
    let newest = Labels::read(store).await?.newest_seal(replica.trunk_id());
    if number > 0 && newest < Some(number) && (newest.is_none() || !store.is_folder()) {
        replica.stores().put_seal(store, 0, number).await?;
    }
    Ok(())
}
