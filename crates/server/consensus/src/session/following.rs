//! What a follower finds out about itself although it hears its leader: that it cannot call the
//! leader, or that it stores or applies nothing any more.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::sleep;

use super::Session;
use crate::Error;
use crate::node::{Node, Route};
use crate::peer::{Lane, Request};
use crate::types::LogId;

const CALL_INTERVAL: Duration = Duration::from_millis(500);
/// A pause of this process breaks its connections once, so a single failure says nothing.
const FAILED_CALLS_MAX: u32 = 3;
/// About 10 s. Pings are counted, so a follower that is paused or cut off does not count as stuck.
const PINGS_WHILE_STUCK_MAX: u32 = 125;

#[derive(Default)]
pub(super) struct Following {
    /// A term, and how many calls to its leader have failed in a row.
    failed_calls: (u64, u32),
    stall: Stall<Option<LogId>>,
}

/// Counts the observations in a row at which work was waiting and its position had not moved.
#[derive(Default)]
pub(super) struct Stall<T> {
    position: T,
    count: u32,
}

impl<T: PartialEq> Stall<T> {
    pub fn observe(&mut self, position: T, has_work: bool) -> u32 {
        let is_stalled = has_work && position == self.position;
        self.count = if is_stalled { self.count.saturating_add(1) } else { 0 };
        self.position = position;
        self.count
    }
}

/// Pings come on connections that the leader has dialled, and requests go on those that the follower
/// dials. A firewall can block only the latter.
pub(super) async fn keep_calling_the_leader(session: &Session, node: &Node) -> Infallible {
    loop {
        sleep(CALL_INTERVAL).await;
        let Route::Via { term, leader } = node.route.borrow().clone() else { continue };
        let calls = [Lane::Control, Lane::Proposals]
            .map(|lane| node.peers.call(&leader.address, lane, &Request::Software));
        let failures = match try_join_all(calls).await {
            Err(Error::Unavailable(_)) => session.failed_calls(term).saturating_add(1),
            _ => 0,
        };
        if failures == FAILED_CALLS_MAX {
            tracing::warn!(
                leader.address,
                "this replica hears the leader but cannot call it; check the firewalls between them"
            );
        }
        session.following.lock().failed_calls = (term, failures);
    }
}

impl Session {
    fn failed_calls(&self, term: u64) -> u32 {
        let (counted_term, count) = self.following.lock().failed_calls;
        if counted_term == term { count } else { 0 }
    }

    pub fn cannot_call_leader_of(&self, term: u64) -> bool {
        self.failed_calls(term) >= FAILED_CALLS_MAX
    }

    /// The last entry that is both stored and applied. Entries can be applied from memory while the log's
    /// disk hangs.
    fn progress(&self) -> Option<LogId> {
        self.disk.progress.applied().min(self.disk.log.written_floor().log)
    }

    pub(super) fn compare_progress(&self, applied_by_leader: Option<LogId>) {
        let progress = self.progress();
        self.following.lock().stall.observe(progress, progress < applied_by_leader);
    }

    /// Whether this replica has long made no progress, although its leader has.
    pub(super) fn is_stuck(&self) -> bool {
        let progress = self.progress();
        let stall = &self.following.lock().stall;
        stall.count > PINGS_WHILE_STUCK_MAX && stall.position == progress
    }
}
