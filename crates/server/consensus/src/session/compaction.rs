//! Cuts the log, so that its memory, disk and restart time do not grow with history.

use std::convert::Infallible;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::sleep;

use super::Session;
use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A purge waits for 10 s for peers that lag, and is then tried again.
const ERASE_CHECKS_MAX: u32 = 40;

/// The log is cut when it is this many times what is kept.
const CUT_AT: u64 = 2;
/// For a live peer that is catching up, it may grow to this many times. Otherwise a snapshot
/// that is slow to send would be out of date on arrival, again and again.
const STRETCH_MAX: u64 = 16;

pub(super) async fn keep_log_short(session: &Session, node: &Node) -> Infallible {
    let (config, log) = (&node.config, &session.disk.log);
    let start_of_tail = |times: u64| {
        log.start_of_tail(config.log_keep_count * times, config.log_keep_bytes * times)
    };
    loop {
        sleep(CHECK_INTERVAL).await;
        let first_index = log.header().purged.next_index();
        metrics::gauge!("trunkline_log_first_index").set(first_index as f64);
        if start_of_tail(CUT_AT) <= first_index {
            continue;
        }
        let keep_from = start_of_tail(1).min(session.first_index_that_peers_need());
        let keep_from = keep_from.max(start_of_tail(STRETCH_MAX));
        if keep_from <= first_index {
            continue;
        }
        // A snapshot syncs the machine, in the background. Raft cuts no further than the last one.
        let synced_count = session.metrics(|metrics| metrics.snapshot.next_index());
        if synced_count < keep_from {
            session.raft.trigger().snapshot().await.ok();
        }
        session.raft.trigger().purge_log(keep_from - 1).await.ok();
    }
}

impl Session {
    fn first_index_that_peers_need(&self) -> u64 {
        let membership = self.disk.membership();
        let live_peers = membership.nodes().map(|(id, _)| *id).filter(|id| self.is_alive(*id));
        live_peers.filter_map(|id| self.matched_count(id)).min().unwrap_or(u64::MAX)
    }

    /// Cuts off every entry that has been applied so far, and erases them from the disk.
    pub async fn erase_applied(&self) -> std::io::Result<()> {
        let (keep_from, log) = (self.disk.progress.applied().next_index(), &self.disk.log);
        for _ in 0..ERASE_CHECKS_MAX {
            if log.header().purged.next_index() >= keep_from {
                return log.erase_dropped().await;
            }
            if self.metrics(|metrics| metrics.snapshot.next_index()) < keep_from {
                self.raft.trigger().snapshot().await.ok();
            } else if self.first_index_that_peers_need() >= keep_from {
                self.raft.trigger().purge_log(keep_from - 1).await.ok();
            }
            sleep(CHECK_INTERVAL).await;
        }
        Err(std::io::Error::other("the log cannot be cut yet"))
    }
}
