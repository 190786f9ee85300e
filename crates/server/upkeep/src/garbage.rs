//! Collects garbage: counts the weeks, and deletes the staged contents of closed weeks.
//!
//! The file `weeks.rs` of the crate `state` explains why this never deletes what is still needed,
//! even on a leader that was deposed while it was paused.

use std::time::Duration;

use metrics::{counter, gauge};
use tokio::time::{sleep, timeout};
use trunkline_consensus::Role;
use trunkline_state::{Command, StateInfo, TICKS_PER_WEEK};
use trunkline_store::ownership::claims::collect_garbage;

use crate::host::Replica;

const RETRY_PAUSE_MAX: Duration = Duration::from_secs(10);

/// Runs for as long as it is polled.
pub async fn keep_collecting(replica: Replica) {
    tokio::join!(count_ticks(&replica), delete_closed_weeks(&replica));
}

fn tick_length(replica: &Replica) -> Duration {
    Duration::from_secs(replica.limits().week_s.max(1)) / TICKS_PER_WEEK as u32
}

fn is_leader(replica: &Replica) -> bool {
    replica.log_status().borrow().role == Role::Leader
}

/// Every replica keeps time, so that a change of leader does not start the wait again.
async fn count_ticks(replica: &Replica) {
    loop {
        let seen = replica.info();
        gauge!("trunkline_staging_week").set(seen.week() as f64);
        let has_ticked = move |info: &StateInfo| info.ticks != seen.ticks;
        let mut wait = tick_length(replica);
        while timeout(wait, replica.reach(has_ticked)).await.is_err() {
            wait = wait.min(RETRY_PAUSE_MAX);
            if is_leader(replica) {
                // If this fails, the next round proposes the same tick.
                let _ = replica.propose(Command::Tick(seen.ticks.unwrap_or(0) + 1).encode()).await;
            }
        }
    }
}

/// Each pass deletes every closed week. That includes whatever an earlier leader left, and whatever
/// a paused replica has staged in a week that was closed meanwhile.
async fn delete_closed_weeks(replica: &Replica) {
    let mut deleted_before = 0;
    loop {
        replica.reach(move |info| info.first_open_week() > deleted_before).await;
        let first_open = replica.info().first_open_week();
        if is_leader(replica) {
            match collect_garbage(replica.store(), replica.trunk_id(), first_open).await {
                Ok(weeks) => {
                    counter!("trunkline_staging_weeks_deleted_total").increment(weeks.len() as u64);
                    if !weeks.is_empty() {
                        tracing::info!(?weeks, "deleted the staged contents of closed weeks");
                    }
                    deleted_before = first_open;
                    continue;
                }
                Err(cause) => tracing::warn!(%cause, "cannot delete closed weeks; trying again"),
            }
        }
        sleep(tick_length(replica).min(RETRY_PAUSE_MAX)).await;
    }
}
