//! Small jobs that recur: heartbeats for feeds, gauges, and clearing away abandoned long lands
//! and old uploads.

use std::collections::BTreeMap;
use std::time::Duration;

use metrics::gauge;
use tokio::time::{Instant, sleep};
use trunkline_consensus::Role;
use trunkline_state::{Command, staged_lands};

use crate::service::Replica;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(150);
const GAUGE_INTERVAL: Duration = Duration::from_millis(100);
/// A proposer gives up within seconds, so a stage that stands still this long has lost its own.
const STAGE_PATIENCE: Duration = Duration::from_secs(20);
const FAILURE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Runs for as long as it is polled.
pub(crate) async fn run(replica: Replica) {
    tokio::join!(
        beat(&replica),
        measure(&replica),
        clear_stages(&replica),
        expire_uploads(&replica),
        report_failure(&replica)
    );
}

/// A heartbeat says that this replica is current, so it follows only from a quorum's word. A
/// replica that is cut off falls silent, even if it still takes itself for the leader.
async fn beat(replica: &Replica) {
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        let asked_at = Instant::now();
        if replica.heartbeat.receiver_count() > 0 && replica.log.read_barrier().await.is_ok() {
            replica.revocation_lease.renew(asked_at);
            replica.heartbeat.send_replace(());
        }
    }
}

async fn measure(replica: &Replica) {
    loop {
        let (info, derived) = (replica.state.info(), replica.derived.current());
        let kinds = derived.all_progress().iter();
        let lag = kinds.clone().map(|kind| info.head.0.saturating_sub(kind.newest().0));
        let gap =
            kinds.filter_map(|kind| kind.gap()).map(|gap| gap.end().0 - gap.filled_through().0);
        let (lag, gap) = (lag.max().unwrap_or(0), gap.max().unwrap_or(0));
        drop(derived);
        let role = replica.log.status().borrow().role;
        gauge!("trunkline_head").set(info.head.0 as f64);
        gauge!("trunkline_is_leader").set(u8::from(role == Role::Leader));
        gauge!("trunkline_write_behind_backlog").set(info.objects_to_store() as f64);
        gauge!("trunkline_write_behind_backlog_bytes").set(info.bytes_to_store() as f64);
        gauge!("trunkline_retained_bytes").set(info.retained().bytes as f64);
        let held_bytes = info.uploads.unstored_bytes - info.uploads.named_bytes;
        gauge!("trunkline_uploads_held_bytes").set(held_bytes as f64);
        gauge!("trunkline_derivation_gap_lands").set(gap as f64);
        gauge!("trunkline_derivation_lag_lands").set(lag as f64);
        sleep(GAUGE_INTERVAL).await;
    }
}

/// The log learns that the state has failed only when it applies a batch. On an idle trunk there
/// would be none, and the replica would stay in the cluster while unable to answer.
async fn report_failure(replica: &Replica) {
    loop {
        sleep(FAILURE_CHECK_INTERVAL).await;
        if replica.state.has_failed() && replica.log.status().borrow().role.is_ready() {
            // The reply does not matter. If the entry was not committed, the next round tries again.
            let _ = replica.propose(Command::Noop.encode()).await;
        }
    }
}

/// The leader's clock only decides when to ask. The removal itself goes through the log.
async fn clear_stages(replica: &Replica) {
    let mut earlier = BTreeMap::new();
    loop {
        sleep(STAGE_PATIENCE).await;
        let now = replica.state.read(|live| staged_lands(live)).await.unwrap_or_default();
        let leads = replica.log.status().borrow().role == Role::Leader;
        for (id, stage) in &now {
            if leads && earlier.get(id) == Some(stage) {
                // If this fails, the next round finds the stage again.
                let _ = replica.propose(Command::AbandonLand(*id).encode()).await;
            }
        }
        earlier = now;
    }
}

/// Every replica keeps time, so that a change of leader does not start the wait again.
async fn expire_uploads(replica: &Replica) {
    let keep = Duration::from_secs(replica.limits.upload_keep_s.max(1));
    loop {
        let through =
            replica.state.reach(move |it| it.uploads.last > it.uploads.expired_through).await;
        let through = through.uploads.last;
        sleep(keep).await;
        while replica.log.status().borrow().role == Role::Leader
            && let before = replica.state.info().uploads.expired_through
            && before < through
        {
            // A failure shows as a lack of progress, and so does an upload that is still to be stored.
            let _ = replica.propose(Command::ExpireUploads(through).encode()).await;
            if replica.state.info().uploads.expired_through == before {
                sleep(keep.min(STAGE_PATIENCE)).await;
            }
        }
    }
}
