//! A floor from a *ticket*, which a replica leaves when it stops and the others are no majority without it.
//!
//! The stopping replica knows its floor. That floor is still right at the next start, provided that no
//! other run of the replica has passed the guard in between. The disk cannot show that, because an
//! older copy holds the ticket too. So each way through the guard voids the ticket somewhere else.
//!
//! The ticket is kept in the memory of some *holders*, and is noted with the witness. With the
//! stopping replica, the holders are a majority. It counts only if the witness and **all** holders
//! confirm it, and no holder's membership has changed.
//!
//! - **A marker** is a new entry, and needs a majority without the replica. That includes a holder. So a
//!   holder confirms if it has got no newer entry. If it has, it confirms only while its term is
//!   the same, and only if that term's leader is a holder or the stopped replica. A
//!   leader drops its ticket when it gives a marker. So it also confirms in a later term, if it wrote
//!   all the newer entries itself.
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
use crate::node::{HeldTicket, Node, Stage};
use crate::peer::{Epoch, Floor, Lane, Request, Response, Ticket};
use crate::session::Session;
use crate::types::{LogId, ReplicaId, has_sole_voter, is_quorum, term_of};

/// Bounds each wait of a stopping replica, and each attempt of a starting one.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Once there are enough holders, the other voters get this long to show that no ticket is needed.
const STRAGGLER_WAIT: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const SESSION_POLL_INTERVAL: Duration = Duration::from_millis(20);

enum Holders {
    /// The other voters are a majority by themselves.
    Needless,
    TooFew,
    /// Their addresses.
    Enough(Vec<String>),
}

/// `None` while the membership is changing.
pub(super) fn epoch_of(disk: &Disk) -> Option<Epoch> {
    let (applied, latest) = (disk.applied_membership(), disk.membership());
    let is_settled = *applied.membership() == latest && latest.get_joint_config().len() == 1;
    is_settled
        .then(|| Epoch { term: disk.log.term_and_committed().0, membership: *applied.log_id() })
}

/// Leaves a ticket if one is needed and possible. The replica must have left Raft for good.
pub(crate) async fn leave_ticket(node: &Node, disk: &Disk, floor: Floor) -> io::Result<()> {
    timeout(ANSWER_TIMEOUT, super::standing::withdraw(node)).await?;
    let Some(epoch) = epoch_of(disk).filter(|_| !has_sole_voter(&disk.membership())) else {
        return Ok(());
    };
    let mut number = node.new_replica_id();
    let mut holders = find_holders(node, disk, number, epoch, true).await;
    if let Holders::TooFew = holders {
        // With the same number, a late request of the first search could claim that a leader is included.
        number = node.new_replica_id();
        holders = find_holders(node, disk, number, epoch, false).await;
    }
    let holders = match holders {
        Holders::Enough(holders) => holders,
        Holders::Needless => return Ok(()),
        Holders::TooFew => {
            tracing::info!(
                "no majority runs, so this replica will need a leader or every replica to rejoin"
            );
            return Ok(());
        }
    };
    timeout(ANSWER_TIMEOUT, node.witness.add_ticket(number)).await??;
    let floor = floor.raised_to(Floor { term: epoch.term, log: disk.last_log_id() });
    disk.log.set_ticket(Some(Ticket { number, floor, holders })).await?;
    tracing::info!("the others are no majority without this replica, which can rejoin them once");
    Ok(())
}

async fn find_holders(
    node: &Node,
    disk: &Disk,
    number: u64,
    epoch: Epoch,
    needs_leader: bool,
) -> Holders {
    let membership = disk.membership();
    let mut answers =
        FuturesUnordered::from_iter(disk.other_voters().into_iter().map(|(holder, address)| {
            let request = match needs_leader {
                true => Request::HoldTicket { holder, number, epoch },
                false => Request::HoldTicketWithoutLeader { holder, number, epoch },
            };
            let answer = node.peers.call(&address, Lane::Control, &request);
            async move { (holder, address, answer.await) }
        }));
    let mut holders = BTreeMap::<ReplicaId, String>::new();
    let (mut has_leader, mut are_enough) = (disk.log.has_won(epoch.term), false);
    let mut deadline = Instant::now() + ANSWER_TIMEOUT;
    while let Ok(Some((holder, address, answer))) = timeout_at(deadline, answers.next()).await {
        let Ok(Response::TicketHeld { leads }) = answer else { continue };
        holders.insert(holder, address);
        has_leader |= leads;
        if is_quorum(&membership, |id| holders.contains_key(&id)) {
            return Holders::Needless;
        }
        if (has_leader || !needs_leader)
            && is_quorum(&membership, |id| id == disk.id || holders.contains_key(&id))
        {
            (are_enough, deadline) = (true, Instant::now() + STRAGGLER_WAIT);
        }
    }
    if are_enough { Holders::Enough(holders.into_values().collect()) } else { Holders::TooFew }
}

/// The floor counts too, in case the disk has gone back under this process.
pub(super) fn newest_entry(session: &Session) -> Option<LogId> {
    session.disk.last_log_id().max(session.floor().log)
}

/// Replaces the ticket that this replica held before.
pub(crate) async fn hold_ticket(
    node: &Node,
    holder: ReplicaId,
    number: u64,
    senders_epoch: Epoch,
    includes_leader: bool,
) -> Result<Response, Error> {
    // A leader steps down when the sender falls silent, and is out of Raft until it has synced its disk.
    while matches!(node.stage(), Stage::Guarded(_)) && node.status.borrow().role.is_ready() {
        sleep(SESSION_POLL_INTERVAL).await;
    }
    let session = node.session()?;
    let fits = |own: &Epoch| {
        own.membership == senders_epoch.membership
            && (own.term == senders_epoch.term || !includes_leader)
    };
    let Some(epoch) = epoch_of(&session.disk).filter(|own| session.disk.id == holder && fits(own))
    else {
        return Err(Error::unavailable("it is in another term, or knows other members"));
    };
    let newest_entry = newest_entry(&session);
    *node.held_ticket.lock() = Some(HeldTicket {
        holder,
        number,
        epoch,
        newest_entry,
        includes_leader,
        confirmed_to: None,
    });
    Ok(Response::TicketHeld { leads: session.disk.log.has_won(epoch.term) })
}

pub(crate) fn confirm_ticket(node: &Node, number: u64, run: u64) -> Result<Response, Error> {
    let session = node.session()?;
    let disk = &session.disk;
    let is_confirmed = node.held_ticket.lock().as_mut().is_some_and(|held| {
        let Some(epoch) = epoch_of(disk) else { return false };
        let wrote_newer_entries = disk.log.has_won(held.epoch.term)
            && newest_entry(&session).is_none_or(|entry| term_of(&entry) <= held.epoch.term);
        let leader_would_know =
            wrote_newer_entries || held.includes_leader && epoch.term == held.epoch.term;
        (held.number, held.holder, held.epoch.membership) == (number, disk.id, epoch.membership)
            && (newest_entry(&session) <= held.newest_entry || leader_would_know)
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

pub(super) fn void() -> Error {
    Error::Refused("the ticket is void".into())
}
