//! Keeps a copy of each revocation in the blob store, which outlives an accepted loss of data.
//!
//! A replica that is cut off from the majority reads the copies, and so does the survivor of a loss.

use std::time::Duration;

use tokio::time::timeout;
use trunkline_protocol::{Error, Result};
use trunkline_store::StoredRevocations;

use super::Replica;

/// How long a replica waits for a majority before it asks the blob store instead.
const MAJORITY_WAIT: Duration = Duration::from_secs(1);
const STORE_WAIT: Duration = Duration::from_secs(10);

fn copies(replica: &Replica) -> StoredRevocations {
    StoredRevocations::new(replica.store.clone(), replica.key.trunk())
}

/// Stores the copy of a revocation that the log holds already.
pub(super) async fn store(replica: &Replica, name: String, through: u64) -> Result<()> {
    copies(replica).put(name, through).await.map_err(|cause| {
        Error::unavailable(format!(
            "the name is revoked, but a node that is cut off cannot learn of that, because the blob store has \
             failed ({cause}); revoke it again"
        ))
    })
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
        if let Ok(Ok(missing)) = timeout(STORE_WAIT, copies.read_missing(&known)).await {
            lease.learn(&missing);
            lease.renew(asked_at);
        }
    }
}
