//! Keeps a replica from drawing conclusions from a bucket that is not the cluster's current one.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use trunkline_protocol::{Error, Result};
use trunkline_store::{self as store, BlobStore};

use super::Replica;
use super::contents::{STORE_SILENCE_MAX, silent_store};

/// A store that works again shows its label within this time.
const RETRY_WAIT: Duration = Duration::from_millis(250);

/// Fails requests at once while the store does not show its label, so that readers do not pile up.
#[derive(Default)]
pub(super) struct Recognition {
    failure: Arc<parking_lot::Mutex<Option<Error>>>,
    retry: Arc<Mutex<()>>,
}

impl Replica {
    /// The blob store, for reading contents. What a retired or foreign bucket holds, or lacks, says
    /// nothing about this cluster's contents.
    pub(super) async fn own_store(&self) -> Result<&BlobStore> {
        if self.stores.is_recognised() {
            self.recognition.failure.lock().take();
            return Ok(&self.store);
        }
        let (stores, failure) = (self.stores.clone(), self.recognition.failure.clone());
        let has_failed = failure.lock().is_some();
        let attempt = async move {
            let outcome = in_time(stores.check_is_recognised()).await;
            *failure.lock() = outcome.clone().err();
            outcome
        };
        if !has_failed {
            return attempt.await.map(|()| &self.store);
        }
        if let Ok(turn) = self.recognition.retry.clone().try_lock_owned() {
            let retry = tokio::spawn(async move {
                let _turn = turn;
                attempt.await
            });
            timeout(RETRY_WAIT, retry).await.ok();
        }
        self.recognition.failure.lock().clone().map_or(Ok(&self.store), Err)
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
