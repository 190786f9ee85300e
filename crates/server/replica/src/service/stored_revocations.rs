//! Keeps a copy of each revocation in the blob store, which outlives an accepted loss of data.
//!
//! Applying a copy again does no harm. After a loss, a replica lets nobody in until the log holds
//! them all again. A replica that is cut off from the majority reads the copies too.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use trunkline_protocol::{Error, Result, Revocations};
use trunkline_state::Command;
use trunkline_store::StoredRevocations;

use super::admin::first_serial_of;
use super::{Replica, log_error};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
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
            "the name is revoked, but a loss of data could undo that, because the blob store has \
             failed ({cause}); revoke it again"
        ))
    })
}

/// The stored revocations, apart from those that this replica's state is seen to hold.
pub(super) async fn read_missing(replica: &Replica) -> Result<Revocations> {
    let failed = |cause| {
        Error::unavailable(format!("cannot read the revocations in the blob store: {cause}"))
    };
    copies(replica).read_missing(&replica.state.progress().revocations).await.map_err(failed)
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

/// The state's revocations, unless an accepted loss may have left them incomplete.
pub(super) fn if_complete(replica: &Replica) -> Option<Arc<Revocations>> {
    // The log is closed for a moment when a leader steps down, and reads must go on meanwhile.
    if let Ok(era) = replica.known_era() {
        replica.last_seen_era.store(era, Ordering::Release);
    }
    let era = replica.last_seen_era.load(Ordering::Acquire);
    let revocations = replica.state.progress().revocations;
    (revocations.era() >= era).then_some(revocations)
}

/// Runs for as long as the replica does. It is idle except just after an accepted loss.
pub(super) async fn keep_complete(replica: Replica) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_ready = replica.log.status().borrow().role.is_ready();
        if is_ready
            && if_complete(&replica).is_none()
            && let Err(error) = complete(&replica).await
        {
            tracing::debug!(%error, "the stored revocations will be read again");
        }
    }
}

async fn complete(replica: &Replica) -> Result<()> {
    let era = replica.log.era().await.map_err(log_error)?;
    // This tells the nodes that cannot reach the survivors to stop serving what may have been lost.
    store(replica, Revocations::LOSS_MARK.into(), first_serial_of(era)).await?;
    let missing = read_missing(replica).await?.0;
    for (name, through) in missing.into_iter().chain([(Revocations::ERA_MARK.into(), era)]) {
        replica.propose(Command::Revoke { name, through }.encode()).await?;
    }
    Ok(())
}
