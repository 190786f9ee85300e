//! Replicas compare their digests at checkpoints: the log's entries that hold no command.

use std::convert::Infallible;
use std::io;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::{Session, recovery};
use crate::node::Node;
use crate::peer::{Lane, RaftRequest, Request, Response};
use crate::types::{LogId, damaged, is_quorum};
use crate::{Digest, Role};

enum Finding {
    /// A majority has this replica's digest.
    Confirmed,
    /// A majority agrees on another.
    Outvoted,
    /// Someone differs, and there is no majority to say who is right.
    Disputed,
    /// Too few have reached the checkpoint, and none differs.
    Open,
}

pub(super) async fn write_checkpoints(session: &Session, node: &Node) -> Infallible {
    loop {
        sleep(node.config.audit_interval).await;
        let progress = &session.disk.progress;
        let checkpoint = progress.last_checkpoint().map(|(log_id, _)| log_id);
        if session.raft.is_leader() && progress.applied() > checkpoint {
            session.write_marker().await.ok();
        }
    }
}

/// Makes the replica ready, and keeps it so only while it is a member, applies the log, and has a state
/// that agrees with its peers'.
pub(super) async fn recover_then_audit(session: &Session, node: &Node) -> io::Error {
    if !node.status.borrow().role.is_ready() {
        recovery::catch_up(session, node).await;
    }
    let mut confirmed = None;
    let mut is_disputed = false;
    let mut checkpoint = session.disk.progress.last_checkpoint();
    loop {
        if recovery::is_left_out(session, node).await {
            node.wait_as(Role::Recovering, "the leader to make it a member again");
            recovery::catch_up(session, node).await;
        }
        if session.is_stuck() {
            node.wait_as(Role::Recovering, recovery::WORKING_DISK);
            while session.is_stuck() {
                sleep(node.config.audit_interval / 4).await;
            }
            recovery::catch_up(session, node).await;
        }
        if let Some((at, digest)) = checkpoint.filter(|_| checkpoint != confirmed) {
            match compare(session, node, at, digest).await {
                Finding::Confirmed => {
                    metrics::counter!("trunkline_replica_audits_total").increment(1);
                    (confirmed, is_disputed) = (checkpoint, false);
                }
                Finding::Outvoted => {
                    return damaged(format!(
                        "its state differs from its peers' at entry {}",
                        at.index
                    ));
                }
                Finding::Disputed => is_disputed = true,
                Finding::Open => {}
            }
        }
        if is_disputed {
            node.wait_as(Role::Rebuilding, "a majority to settle whose state is right");
        } else {
            node.set_ready();
        }
        // Chosen before the pause, so that the peers have reached it too.
        checkpoint = session.disk.progress.last_checkpoint();
        sleep(node.config.audit_interval / 4).await;
    }
}

async fn compare(session: &Session, node: &Node, at: LogId, own: Digest) -> Finding {
    let membership = session.disk.membership();
    let peers = membership.voter_ids().filter(|id| *id != session.disk.id);
    let mut answers: FuturesUnordered<_> = peers
        .filter_map(|to| {
            let request = Request::Raft { to, request: RaftRequest::DigestAt(at) };
            let answer =
                node.peers.call(&membership.get_node(&to)?.address, Lane::Control, &request);
            Some(async move { (to, answer.await) })
        })
        .collect();
    let mut digests = vec![(session.disk.id, own)];
    loop {
        let mut candidates = digests.iter().map(|(_, digest)| *digest);
        match candidates
            .find(|digest| is_quorum(&membership, |id| digests.contains(&(id, *digest))))
        {
            Some(agreed) if agreed == own => return Finding::Confirmed,
            Some(_) => return Finding::Outvoted,
            None => {}
        }
        match answers.next().await {
            Some((id, Ok(Response::Digest(Some(digest))))) => digests.push((id, digest)),
            Some(_) => {}
            None if digests.iter().all(|(_, digest)| *digest == own) => return Finding::Open,
            None => return Finding::Disputed,
        }
    }
}
