//! A floor from a *ticket*, which a replica leaves when it stops and the others are no majority without it.
//!
//! The stopping replica knows its floor. That floor is still right at the next start, provided that no
//! other run of the replica has passed the guard in between. The disk cannot show that, because an
//! older copy holds the ticket too. So each way through the guard voids the ticket somewhere else.
//!
//! The ticket is kept in the memory of some *holders*, and is noted with the witness. The holders
//! include the leader, and with the stopping replica they are a majority. It counts only if the
//! witness and **all** holders confirm it, and no holder's term or membership has changed.
//!
//! - **A marker** of the ticket's term comes from the leader, which then drops its tickets. A marker of
//!   a later term needs a majority without the replica. That includes a holder, whose term has changed.
//! - **A survey** voids every ticket with the witness before its floor is used.
//! - **The ticket itself** is confirmed to only one run.
//!
//! The ticket reaches the disk only after all have acknowledged it, so no late message can revive it.
//! A restart with a ticket is thus to the others what a pause is.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Error;
use crate::disk::Disk;
use crate::node::{HeldTicket, Node};
use crate::peer::{Epoch, Floor, Lane, Request, Response, Ticket};
use crate::types::{ReplicaId, has_sole_voter, is_quorum, is_voter};

/// Bounds each of the two waits of a stopping replica, and each attempt of a starting one.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Once there are enough holders, the other voters get this long to show that no ticket is needed.
const STRAGGLER_WAIT: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// `None` while the membership is changing.
fn epoch_of(disk: &Disk) -> Option<Epoch> {
    let (applied, latest) = (disk.applied_membership(), disk.membership());
    let is_settled = *applied.membership() == latest && latest.get_joint_config().len() == 1;
    is_settled
        .then(|| Epoch { term: disk.log.term_and_committed().0, membership: *applied.log_id() })
}

/// Leaves a ticket if one is needed and possible. The replica must have left Raft for good.
pub(crate) async fn leave_ticket(node: &Node, disk: &Disk, floor: Floor) -> io::Result<()> {
    let Some(epoch) = epoch_of(disk).filter(|_| !has_sole_voter(&disk.membership())) else {
        return Ok(());
    };
    let number = node.new_replica_id();
    let Some(holders) = find_holders(node, disk, number, epoch).await else { return Ok(()) };
    timeout(ANSWER_TIMEOUT, node.witness.add_ticket(number)).await??;
    let floor = floor.raised_to(Floor { term: epoch.term, log: disk.last_log_id() });
    disk.log.set_ticket(Some(Ticket { number, floor, holders })).await?;
    tracing::info!("the others are no majority without this replica, which can rejoin them once");
    Ok(())
}

async fn find_holders(node: &Node, disk: &Disk, number: u64, epoch: Epoch) -> Option<Vec<String>> {
    let membership = disk.membership();
    let peers = membership.nodes().filter(|(id, _)| **id != disk.id && is_voter(&membership, **id));
    let mut answers = FuturesUnordered::from_iter(peers.map(|(&holder, member)| {
        let request = Request::HoldTicket { holder, number, epoch };
        let answer = node.peers.call(&member.address, Lane::Control, &request);
        async move { (holder, member.address.clone(), answer.await) }
    }));
    let mut holders = BTreeMap::<ReplicaId, String>::new();
    let (mut has_leader, mut are_enough) = (disk.log.has_won_its_term(), false);
    let mut deadline = Instant::now() + ANSWER_TIMEOUT;
    while let Ok(Some((holder, address, answer))) = timeout_at(deadline, answers.next()).await {
        let Ok(Response::TicketHeld { leads }) = answer else { continue };
        holders.insert(holder, address);
        has_leader |= leads;
        if is_quorum(&membership, |id| holders.contains_key(&id)) {
            return None;
        }
        if has_leader && is_quorum(&membership, |id| id == disk.id || holders.contains_key(&id)) {
            (are_enough, deadline) = (true, Instant::now() + STRAGGLER_WAIT);
        }
    }
    are_enough.then(|| holders.into_values().collect())
}

/// Replaces the ticket that this replica held before.
pub(crate) fn hold_ticket(
    node: &Node,
    holder: ReplicaId,
    number: u64,
    epoch: Epoch,
) -> Result<Response, Error> {
    let disk = &node.session()?.disk;
    if disk.id != holder || epoch_of(disk) != Some(epoch) {
        return Err(Error::unavailable("it is in another term, or knows other members"));
    }
    *node.held_ticket.lock() = Some(HeldTicket { holder, number, epoch, confirmed_to: None });
    Ok(Response::TicketHeld { leads: disk.log.has_won_its_term() })
}

pub(crate) fn confirm_ticket(node: &Node, number: u64, run: u64) -> Result<Response, Error> {
    let disk = &node.session()?.disk;
    let is_confirmed = node.held_ticket.lock().as_mut().is_some_and(|held| {
        (held.number, held.holder, Some(held.epoch)) == (number, disk.id, epoch_of(disk))
            && *held.confirmed_to.get_or_insert(run) == run
    });
    if is_confirmed { Ok(Response::Done) } else { Err(void()) }
}

/// Never returns unless the disk holds a ticket that still counts.
pub(super) async fn floor_from_ticket(node: &Node, disk: &Disk) -> Floor {
    if let Some(ticket) = disk.log.header().ticket {
        let run = node.new_replica_id();
        loop {
            match timeout(ANSWER_TIMEOUT, check(node, &ticket, run)).await {
                Ok(Ok(())) => return ticket.floor,
                Ok(Err(Error::Refused(_))) => break,
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }
    std::future::pending().await
}

async fn check(node: &Node, ticket: &Ticket, run: u64) -> Result<(), Error> {
    let is_valid = node.witness.is_ticket_valid(ticket.number, ticket.floor.term).await;
    if !is_valid.map_err(Error::unavailable)? {
        return Err(void());
    }
    let request = Request::ConfirmTicket { number: ticket.number, run };
    let answers =
        ticket.holders.iter().map(|address| node.peers.call(address, Lane::Control, &request));
    try_join_all(Vec::from_iter(answers)).await.map(drop)
}

fn void() -> Error {
    Error::Refused("the ticket is void".into())
}
