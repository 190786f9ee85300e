//! Keeps a replica from drawing conclusions from a bucket that is not the cluster's current one.

use std::sync::atomic::Ordering;

use tokio::time::timeout;
use trunkline_protocol::Result;
use trunkline_store::{self as store, BlobStore};

use super::Replica;
use super::contents::{STORE_SILENCE_MAX, silent_store};
use crate::seals::has_only_a_bucket;

impl Replica {
    /// The blob store, for reading contents. What a retired or foreign bucket holds, or lacks, says
    /// nothing about this cluster's contents.
    pub(super) async fn own_store(&self) -> Result<&BlobStore> {
        if let Some(seal) = self.state.info().seal
            && self.recognised_seal.load(Ordering::Relaxed) != seal.number
        {
            in_time(self.store.check_has_recorded_store(self.trunk_id(), Some(seal))).await?;
            self.recognised_seal.store(seal.number, Ordering::Relaxed);
        }
        Ok(&self.store)
    }
}

/// An older copy may serve what it holds, but an object that it lacks may exist all the same.
pub(super) async fn confirm_absence(replica: &Replica) -> Result<()> {
    let seal = replica.state.info().seal;
    in_time(replica.store.check_is_no_older_copy(replica.trunk_id(), seal)).await
}

/// Runs requests on whose outcome the cluster will rely, and fails if an older copy of the only bucket has
/// answered them. The caller then does what it does while the store is down.
///
/// The copy gets the requests all the same, because it is being read and may yet be accepted. The bucket
/// may be swapped in either direction meanwhile, so it is checked before and after.
pub(super) async fn on_current_bucket<T>(
    replica: &Replica,
    requests: impl Future<Output = Result<T, store::Error>>,
) -> Result<T, store::Error> {
    let check = || async {
        if !has_only_a_bucket(replica) {
            return Ok(());
        }
        let seal = replica.state.info().seal;
        Box::pin(replica.store.check_is_no_older_copy(replica.trunk_id(), seal)).await
    };
    match check().await {
        Ok(()) => {
            let outcome = requests.await?;
            check().await.map(|()| outcome)
        }
        Err(older_copy @ store::Error::Config(_)) => {
            requests.await.ok();
            Err(older_copy)
        }
        Err(failure) => Err(failure),
    }
}

fn in_time(
    check: impl Future<Output = Result<(), store::Error>>,
) -> impl Future<Output = Result<()>> {
    Box::pin(async { Ok(timeout(STORE_SILENCE_MAX, check).await.map_err(|_| silent_store())??) })
}
