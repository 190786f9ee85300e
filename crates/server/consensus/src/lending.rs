//! Lets running replicas copy the entries that only a replica behind the guard still holds.
//!
//! After disks were lost, one replica may be alone with the newest entries. If that replica restarts
//! while the witness is down, it waits for a leader. The others may be a majority, but their floors
//! let them elect nobody who lacks those entries.
//!
//! The lender only reads its disk, and promises nothing. However old that disk is, its log is a prefix
//! of the log of the leader that wrote its last entry. The borrower appends only behind an entry that both
//! logs share, and only if it is in no later term than that leader. It drops its own entries only from
//! the first that differs. It thus does exactly what a delayed append from that leader would have made it
//! do, and it acknowledges nothing.
//!
//! If the lender's log does not reach back far enough, the borrower copies its state, which holds only
//! committed entries. A faulty state must not gain a majority that way. So every other voter must answer,
//! and none that runs may have got as far.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, SplitStream};
use openraft::storage::RaftLogStorage;
use tokio::time::timeout;

use crate::Error;
use crate::disk::Disk;
use crate::encoding::encode;
use crate::node::{Node, Stage};
use crate::peer::framing::{self, Frames};
use crate::peer::wire::{Purpose, Welcome};
use crate::peer::{Lane, Request, Response};
use crate::session::snapshot;
use crate::types::{Entry, LogId, Vote, has_sole_voter, spent_vote, term_of};

/// An ordinary election is over long before this time, and is not disturbed.
const LEADERLESS_TIME_MIN: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Short, because the borrower is out of Raft while it waits for the next part of a snapshot.
const LENDER_SILENCE_MAX: Duration = Duration::from_secs(10);

enum Offer {
    /// They follow the borrower's entry `after`. The leader of `term` could have sent them.
    Entries {
        term: u64,
        after: LogId,
        entries: Vec<Entry>,
    },
    Snapshot,
}

/// A replica that has passed the guard lends nothing, since it can lead.
fn guarded_disk(node: &Node) -> Result<Disk, Error> {
    match node.stage() {
        Stage::Guarded(disk) => Ok(disk),
        _ => Err(Error::unavailable("it has nothing to lend")),
    }
}

/// Serves [`Purpose::BorrowSnapshot`].
pub(crate) async fn lend_snapshot(node: &Node, mut frames: Frames) -> io::Result<()> {
    let disk = guarded_disk(node).map_err(io::Error::other)?;
    framing::send(&mut frames, &Welcome { refusal: None }).await?;
    let (_, messages) = snapshot::read(node, disk.alarm).await?;
    snapshot::transmit(frames, messages).await.map(drop)
}

/// Answers [`Request::Borrow`].
pub(crate) async fn lend(node: &Node, after: LogId) -> Result<Response, Error> {
    let disk = guarded_disk(node)?;
    let last = disk.log.last();
    let entries = disk.log.entries_following(after).await.map_err(Error::unavailable)?;
    match last.filter(|_| last == disk.log.last()) {
        Some(last) => {
            Ok(Response::Lent { term: term_of(&last), entries, applied: disk.progress.applied() })
        }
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
        let offer = |address: String| async move {
            find_offer(node, disk, &address).await.and(Some(address))
        };
        let offers: FuturesUnordered<_> = node.peer_addresses().into_iter().map(offer).collect();
        if let Some(address) = offers.filter_map(std::future::ready).next().await {
            return address;
        }
    }
}

/// Copies all that the replica at `address` lends. Raft must not be running on `disk`.
pub(crate) async fn borrow(node: &Arc<Node>, disk: &Disk, address: &str) -> io::Result<()> {
    while let Some(offer) = find_offer(node, disk, address).await {
        let Offer::Entries { term, after, entries } = offer else {
            tracing::info!(address, "copying a snapshot from a restarted replica");
            let (turn, stop) = (node.machine_turn.clone().lock_owned().await, node.stop.clone());
            let (node, disk, address) = (node.clone(), disk.clone(), address.to_owned());
            // A task of its own, so that a fault of the disk does not abandon the machine halfway.
            let copy = tokio::spawn(stop.run_until_cancelled_owned(async move {
                let _turn = turn;
                let frames = node.peers.dialer.dial(&address, Purpose::BorrowSnapshot).await?;
                snapshot::answer_with(frames, |source| install(&node, &disk, source)).await
            }));
            if let Some(Err(cause)) = copy.await? {
                tracing::warn!(%cause, "could not copy the snapshot");
            }
            // Raft cuts the log behind the new state when it starts. Only then can entries follow.
            break;
        };
        tracing::info!(address, count = entries.len(), "copying entries from a restarted replica");
        disk.log.set_vote(spent_vote(term)).await?;
        disk.log.clone().truncate_after(Some(after)).await?;
        disk.log.append_durably(entries).await?;
    }
    Ok(())
}

async fn install(node: &Node, disk: &Disk, source: SplitStream<Frames>) -> io::Result<Vote> {
    let (meta, staged, _turn) = snapshot::stage(node, source, LENDER_SILENCE_MAX).await?;
    let applied = meta.applied.filter(|_| meta.applied > disk.last_log_id());
    let applied = applied.ok_or_else(|| io::Error::other("it is older than this log"))?;
    let vote = spent_vote(disk.log.term_and_committed().0.max(term_of(&applied)));
    disk.log.set_vote(vote).await?;
    // Entries from that index on are of an earlier term than a committed entry, so they are dead.
    if let Some(before) = disk.log.id_at(applied.index.saturating_sub(1)).await? {
        disk.log.clone().truncate_after(Some(before)).await?;
    }
    staged.install(encode(&meta)).await.inspect_err(|error| disk.alarm.raise(error))?;
    metrics::counter!("trunkline_snapshots_installed_total").increment(1);
    disk.progress.meta.send_replace(meta);
    Ok(vote)
}

async fn find_offer(node: &Node, disk: &Disk, address: &str) -> Option<Offer> {
    let last = disk.log.last().filter(|last| Some(*last) == disk.last_log_id())?;
    // If the lender lacks this log's last entry, the two are compared from an entry that is committed.
    let (mut after, mut second_start) = (last, disk.progress.applied());
    loop {
        let Response::Lent { term, entries, applied } =
            ask(node, address, Request::Borrow { after }).await?
        else {
            return None;
        };
        if entries.is_empty() || disk.log.term_and_committed().0 > term {
            let Some(start) = second_start.take() else {
                let applied = applied.filter(|applied| *applied > last)?;
                return only_lenders_hold(node, disk, applied).await.then_some(Offer::Snapshot);
            };
            after = start;
            continue;
        }
        for (shared_count, entry) in entries.iter().enumerate() {
            if disk.log.id_at(entry.log_id.index).await.ok()? != Some(entry.log_id) {
                return Some(Offer::Entries {
                    term,
                    after,
                    entries: entries[shared_count..].into(),
                });
            }
            after = entry.log_id;
        }
    }
}

async fn only_lenders_hold(node: &Node, disk: &Disk, entry: LogId) -> bool {
    let lacks_or_lends = |(_, address): (_, String)| async move {
        match ask(node, &address, Request::Report).await {
            Some(Response::Report(report)) if report.log < Some(entry) => true,
            _ => ask(node, &address, Request::Borrow { after: entry }).await.is_some(),
        }
    };
    !join_all(disk.other_voters().into_iter().map(lacks_or_lends)).await.contains(&false)
}

async fn ask(node: &Node, address: &str, request: Request) -> Option<Response> {
    timeout(ANSWER_TIMEOUT, node.peers.call(address, Lane::Log, &request)).await.ok()?.ok()
}
