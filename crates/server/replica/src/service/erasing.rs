//! Erases purged objects from this replica's log, from its database and from the blob store.
//!
//! Every replica erases the blob store, and not only the leader, because only a replica itself knows
//! when its own puts have ended.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use trunkline_protocol::Result;
use trunkline_state::{Command, PurgeTotals, disk_error};
use trunkline_store::ownership::erasure::lacks_tombstone;

use super::informed_nodes::own_token;
use super::own_store::on_current_bucket;
use super::{Replica, log_error, purges, stored_revocations};
use crate::state::LiveState;

/// Within this time, the requests that were under way have reached the log, and a further purge may come.
const SETTLING_TIME: Duration = Duration::from_millis(500);

/// The pause after a failure doubles up to this, because some causes last until an operator acts.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(8);

/// A put that was given up can still arrive, and somebody may put back an old copy of the store. So
/// the deletion is repeated after this time, and then at intervals that double up to a day.
const FIRST_REPEAT_AFTER: Duration = Duration::from_secs(2);
const REPEAT_INTERVAL_MAX: Duration = Duration::from_secs(24 * 60 * 60);

/// The erasures that are due because a blob store may have gone back to an older copy.
#[derive(Default)]
pub(super) struct ExtraErasures(watch::Sender<u64>);

impl ExtraErasures {
    pub(super) fn request(&self) {
        self.0.send_modify(|count| *count += 1);
    }

    pub(super) fn due_count(&self) -> u64 {
        *self.0.borrow()
    }
}

/// Runs for as long as it is polled.
pub(super) async fn keep_erasing(replica: Replica) {
    let (mut interval, mut retry_pause) = (FIRST_REPEAT_AFTER, SETTLING_TIME);
    replica.state.reach(|info| info.purges.is_some()).await;
    loop {
        let due_count = replica.extra_erasures.due_count();
        let outcome = erase_and_report(&replica).await;
        *replica.erasure_problem.lock() = outcome.as_ref().err().map(|error| error.message.clone());
        match outcome {
            Ok(erased) => {
                replica.extra_erasures.0.send_modify(|count| *count -= due_count);
                let mut requests = replica.extra_erasures.0.subscribe();
                let more = async {
                    tokio::select! {
                        biased;
                        _ = replica.state.reach(move |info| info.purges > Some(erased)) => {}
                        _ = requests.wait_for(|count| *count > 0) => {}
                    }
                };
                retry_pause = SETTLING_TIME;
                interval = match timeout(interval, more).await {
                    Ok(_) => FIRST_REPEAT_AFTER,
                    Err(_) => REPEAT_INTERVAL_MAX.min(2 * interval),
                };
            }
            Err(error) => {
                tracing::warn!(%error, "cannot erase purged contents yet; retrying");
                sleep(retry_pause).await;
                retry_pause = RETRY_PAUSE_MAX.min(2 * retry_pause);
            }
        }
    }
}

/// Call this before the tombstones are copied to a store, which would hide that it is an older copy.
pub(super) async fn request_if_older(replica: &Replica) {
    // Only a first purge is copied as soon as it is logged.
    let known = replica.state.tombstones();
    let firsts = known.iter().filter(|record| record.waives.or(record.repeats).is_none());
    let purged = firsts.map(|record| record.content).collect();
    if lacks_tombstone(&replica.store, replica.trunk_id(), &purged).await {
        replica.extra_erasures.request();
    }
}

async fn erase_and_report(replica: &Replica) -> Result<PurgeTotals> {
    // Nothing may be deleted from the blob store on the word of an outdated state.
    replica.confirm().await?;
    let own_disk = erase_own_disk(replica).await;
    let tombstones = replica.state.tombstones();
    request_if_older(replica).await;
    on_current_bucket(replica, stored_revocations::copies(replica).erase(&tombstones)).await?;
    let erased = own_disk?;
    purges::record_report(replica, own_token(replica), erased).await.map(|()| erased)
}

/// Tells what has been erased. Only the disk's own note proves that it is clean. A report in the state
/// does not, because an older copy of the disk gets that report when it catches up.
async fn erase_own_disk(replica: &Replica) -> Result<PurgeTotals> {
    let note_of = |PurgeTotals { tombstones, late_entries }| {
        format!("{} {tombstones} {late_entries}\n", replica.trunk_id())
    };
    let due = replica.state.info().purges.unwrap_or_default();
    if replica.state.erasure_note().await.is_ok_and(|note| note == note_of(due)) {
        return Ok(due);
    }
    sleep(SETTLING_TIME).await;
    // A new entry also replaces any entries that a former leader wrote here and never committed.
    replica.propose(Command::Noop.encode()).await?;
    replica.confirm().await?;
    let erased = replica.state.info().purges.unwrap_or_default();
    replica
        .on_one_state(async {
            replica.log.erase_applied().await.map_err(log_error)?;
            replica.state.read(LiveState::erase_dropped_contents).await.map_err(disk_error)?;
            replica.state.check_no_replaced_database().await.map_err(disk_error)
        })
        .await?;
    replica.state.put_erasure_note(note_of(erased)).await.map_err(disk_error)?;
    Ok(erased)
}
