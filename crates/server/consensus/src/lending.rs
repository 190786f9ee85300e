//! Lets running replicas copy the entries that only a replica behind the guard still holds.
//!
//! After disks were lost, one replica may be alone with the newest entries. If that replica restarts
//! while the witness is down, it waits for a leader. The others may be a majority, but their floors
//! let them elect nobody who lacks those entries.
//!
//! The lender only reads its disk, and promises nothing. However old that disk is, its log is a prefix
//! of the log of the leader that wrote its last entry. The borrower appends only where its own last
//! entry is the same, and only if it is in no later term than that leader. It thus does exactly what a
//! delayed append from that leader would have made it do, and it acknowledges nothing.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::Error;
use crate::disk::Disk;
use crate::node::{Node, Stage};
use crate::peer::{Lane, Request, Response};
use crate::types::{Entry, LogId, has_sole_voter, spent_vote, term_of};

/// An ordinary election is over long before this time, and is not disturbed.
const LEADERLESS_TIME_MIN: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// Answers [`Request::Borrow`]. A replica that has passed the guard lends nothing, since it can lead.
pub(crate) async fn lend(node: &Node, after: LogId) -> Result<Response, Error> {
    let Stage::Guarded(disk) = node.stage() else {
        return Err(Error::unavailable("it has nothing to lend"));
    };
    let last = disk.log.last();
    let entries = disk.log.entries_following(after).await.map_err(Error::unavailable)?;
    match last.filter(|_| last == disk.log.last()) {
        Some(last) => Ok(Response::Lent { term: term_of(&last), entries }),
        None => Err(Error::unavailable("its log has changed")),
    }
}

/// Returns the address of a replica that can extend this log, once there has long been no leader.
pub(crate) async fn find_lender(node: &Node, disk: &Disk) -> String {
    let mut routes = node.route.subscribe();
    loop {
        routes.wait_for(|route| !route.has_leader()).await.ok();
        let election = routes.wait_for(|route| route.has_leader());
        let is_elected = timeout(LEADERLESS_TIME_MIN, election).await.is_ok();
        if is_elected || has_sole_voter(&disk.membership()) {
            continue;
        }
        let offer =
            |address: String| async move { ask(node, disk, &address).await.and(Some(address)) };
        let offers: FuturesUnordered<_> = node.peer_addresses().into_iter().map(offer).collect();
        if let Some(address) = offers.filter_map(std::future::ready).next().await {
            return address;
        }
    }
}

/// Appends all that the replica at `address` lends. Raft must not be running on `disk`.
pub(crate) async fn borrow(node: &Node, disk: &Disk, address: &str) -> io::Result<()> {
    while let Some((term, entries)) = ask(node, disk, address).await {
        tracing::info!(address, count = entries.len(), "copying entries from a restarted replica");
        disk.log.set_vote(spent_vote(term)).await?;
        disk.log.append_durably(entries).await?;
    }
    Ok(())
}

/// The next entries, and the term of the leader that could have sent them.
async fn ask(node: &Node, disk: &Disk, address: &str) -> Option<(u64, Vec<Entry>)> {
    let after = disk.log.last().filter(|last| Some(*last) == disk.last_log_id())?;
    let answer = node.peers.call(address, Lane::Log, &Request::Borrow { after });
    let Response::Lent { term, entries } = timeout(ANSWER_TIMEOUT, answer).await.ok()?.ok()? else {
        return None;
    };
    let (own_term, _) = disk.log.term_and_committed();
    (own_term <= term && !entries.is_empty()).then_some((term, entries))
}
