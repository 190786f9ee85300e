//! Keeps a copy of each revocation in the blob store, which outlives an accepted loss of data.
//!
//! A replica that is cut off from the majority reads the copies, and so does the survivor of a loss.

use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use tokio::time::timeout;
use trunkline_protocol::{Error, Result};
use trunkline_store::{self as store, BlobStore, StoredRevocations};
use trunkline_upkeep::until_done;

use super::Replica;
use super::own_store::on_current_bucket;

/// How long a replica waits for a majority before it asks the blob store instead.
const MAJORITY_WAIT: Duration = Duration::from_secs(1);
const STORE_WAIT: Duration = Duration::from_secs(10);

pub(super) fn copies(replica: &Replica) -> StoredRevocations {
    StoredRevocations::new(replica.store.clone(), replica.key.trunk())
}

/// Stores the copy of a revocation that the log holds already.
pub(super) async fn store(replica: &Replica, name: String, through: u64) -> Result<()> {
    let pair = replica.state.info().store_pair;
    on_current_bucket(replica, copies(replica).put(name, through, pair)).await.map_err(|cause| {
        Error::unavailable(format!(
            "the name is revoked, but a node that is cut off cannot learn of that, because the blob store has \
             failed ({cause}); revoke it again"
        ))
    })
}

/// Gives one store the revocations that it lacks, such as those that only a lost store had taken.
pub(super) async fn fill(replica: &Replica, store: &BlobStore) -> Result<(), store::Error> {
    let known = replica.state.progress().revocations;
    let copies = StoredRevocations::new(store.clone(), replica.key.trunk());
    on_current_bucket(replica, copies.put_missing(&known)).await
}

/// The leader's part. It fills each store by itself, for as long as it is polled.
pub(super) async fn keep_filling(replica: &Replica) {
    let keep_filling_one = |store: BlobStore| async move {
        loop {
            let version = replica.state.info().revocations_version;
            until_done("copy the revocations", || fill(replica, &store)).await;
            replica.state.reach(move |info| info.revocations_version != version).await;
        }
    };
    join_all(replica.store.each().into_iter().map(keep_filling_one)).await;
}

/// Runs for as long as the replica does. Without a majority, it learns of revocations from their copies.
pub(super) async fn keep_current(replica: Replica) {
    let (lease, mut copies) = (&replica.revocation_lease, copies(&replica));
    loop {
        let asked_at = lease.wait_until_news_is_due().await;
        if let Ok(Ok(())) = timeout(MAJORITY_WAIT, replica.confirm()).await {
            lease.renew(asked_at);
            continue;
        }
        let known = replica.state.progress().revocations;
        // The revocations in an older copy of the bucket are true, but they may not be all.
        let learn = copies.read_missing(&known).map_ok(|missing| lease.learn(&missing));
        if let Ok(Ok(_)) = timeout(STORE_WAIT, on_current_bucket(&replica, learn)).await {
            lease.renew(asked_at);
        }
    }
}
