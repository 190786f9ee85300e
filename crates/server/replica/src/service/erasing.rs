//! Erases purged objects from this replica's log, from its database and from the blob store.
//!
//! Every replica erases the blob store, and not only the leader, because only a replica itself knows
//! when its own puts have ended.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use trunkline_protocol::Result;
use trunkline_state::{Command, PurgeTotals, disk_error};

use super::informed_nodes::own_token;
use super::{Replica, log_error, purges, stored_revocations};
use crate::state::LiveState;

/// Within this time, the requests that were under way have reached the log, and a further purge may come.
const SETTLING_TIME: Duration = Duration::from_millis(500);

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A put that was given up can still arrive, and somebody may put back an old copy of the store. So
/// the deletion is repeated after this time, and then at intervals that double up to a day.
const FIRST_REPEAT_AFTER: Duration = Duration::from_secs(2);
const REPEAT_INTERVAL_MAX: Duration = Duration::from_secs(24 * 60 * 60);

/// Runs for as long as it is polled.
pub(super) async fn keep_erasing(replica: Replica) {
    let (name, mut interval) = (own_token(&replica).name, FIRST_REPEAT_AFTER);
    replica.state.reach(|info| info.purges.is_some()).await;
    // A report in the log proves nothing about this disk, which may be an older copy.
    let mut erased = replica.state.erased_on_disk(&name);
    loop {
        let due = replica.state.info().purges;
        let own_disk = async {
            if due > erased {
                erased = erase_own_disk(&replica).await?;
            }
            Result::Ok(())
        };
        let own_disk: Result<()> = own_disk.await;
        let store = stored_revocations::copies(&replica).erase(&replica.state.tombstones()).await;
        let outcome = match own_disk.and(store.map_err(Into::into)) {
            Ok(()) => {
                purges::record_report(&replica, own_token(&replica), erased.unwrap_or_default())
                    .await
            }
            failure => failure,
        };
        if let Err(error) = outcome {
            tracing::warn!(%error, "cannot erase purged contents yet; retrying");
            sleep(RETRY_PAUSE).await;
            continue;
        }
        interval =
            match timeout(interval, replica.state.reach(move |info| info.purges > erased)).await {
                Ok(_) => FIRST_REPEAT_AFTER,
                Err(_) => REPEAT_INTERVAL_MAX.min(2 * interval),
            };
    }
}

/// Tells what has been erased.
async fn erase_own_disk(replica: &Replica) -> Result<Option<PurgeTotals>> {
    sleep(SETTLING_TIME).await;
    // A new entry also replaces any entries that a former leader wrote here and never committed.
    replica.propose(Command::Noop.encode()).await?;
    replica.confirm().await?;
    let erased = replica.state.info().purges;
    replica
        .on_one_state(async {
            replica.log.erase_applied().await.map_err(log_error)?;
            replica.state.read(LiveState::erase_dropped_contents).await.map_err(disk_error)?;
            replica.state.check_no_replaced_database().await.map_err(disk_error)
        })
        .await?;
    Ok(erased)
}
