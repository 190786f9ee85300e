//! Keeps a replica from drawing conclusions from a bucket that is not the cluster's current one.

use tokio::sync::Mutex;
use tokio::time::timeout;
use trunkline_protocol::{Error, Result};
use trunkline_store::{self as store, BlobStore};

use super::Replica;
use super::contents::{STORE_SILENCE_MAX, silent_store};

/// Lets one request at a time wait for a store that has failed to show its label.
#[derive(Default)]
pub(super) struct Recognition {
    failure: parking_lot::Mutex<Option<Error>>,
    retry: Mutex<()>,
}

impl Replica {
    /// The blob store, for reading contents. What a retired or foreign bucket holds, or lacks, says
    /// nothing about this cluster's contents.
    pub(super) async fn own_store(&self) -> Result<&BlobStore> {
        if self.stores.is_recognised() {
            return Ok(&self.store);
        }
        let (turn, failure) = (self.recognition.retry.try_lock(), &self.recognition.failure);
        if let Some(last_failure) = failure.lock().clone().filter(|_| turn.is_err()) {
            return Err(last_failure);
        }
        let outcome = in_time(self.stores.check_is_recognised()).await;
        *failure.lock() = outcome.clone().err();
        outcome.map(|()| &self.store)
    }
}

/// An older copy may serve what it holds, but an object that it lacks may exist all the same.
pub(super) async fn confirm_absence(replica: &Replica) -> Result<()> {
    in_time(replica.stores.check_is_no_older_copy()).await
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
        if !replica.stores.is_only_a_bucket() {
            return Ok(());
        }
        Box::pin(replica.stores.check_is_no_older_copy()).await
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
