//! A floor from a *standing ticket*, which a running replica keeps while the others are no majority
//! without it. It lets the replica rejoin them after a crash.
//!
//! A crashing replica cannot write down its floor. So the ticket's *owner* pledges to make promises only
//! in the ticket's term, and only to the ticket's *holders*. With the owner they are a majority, and one
//! of them leads that term. The ticket's floor and the holders' logs then cover all that the owner has
//! promised. Before it answers in a later term, or counts the answer of an absent voter, the owner
//! withdraws the ticket from one holder or from the witness.
//!
//! The ticket counts only if the whole witness and **all** holders confirm it, and no holder's term or
//! membership has changed. No other run of the owner can then have passed the guard:
//!
//! - **A marker** of the ticket's term comes from a holder, which drops its tickets. A marker of a later
//!   term has changed some holder's term.
//! - **A survey** voids every ticket with the witness.
//! - **A ticket from a clean stop** is left only after this one was withdrawn.
//! - **This ticket** is confirmed to only one run.
//!
//! The owner may crash while it issues a ticket, and its messages may arrive much later. So the witness
//! and all holders first take the ticket, and it counts only from a renewal, which revives nothing.

mod holder;
mod owner;

use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
pub(crate) use holder::{HeldTickets, answer};
pub(crate) use owner::{OwnTicket, before_answering, before_counting, keep_ticket, withdraw};
use tokio::time::{sleep, timeout};

use super::survey::require_whole_witness;
use crate::Error;
use crate::disk::Disk;
use crate::node::Node;
use crate::peer::{Floor, Lane, Request, Response, StandingRequest, StandingTicket};
use crate::types::ReplicaId;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

fn ask_each(
    node: &Node,
    holders: &[(ReplicaId, String)],
    request: StandingRequest,
) -> Vec<impl Future<Output = Result<Response, Error>> + Unpin + use<>> {
    let ask = |(holder, address): &(ReplicaId, String)| {
        let request = Request::StandingTicket { holder: *holder, request: request.clone() };
        node.peers.call(address, Lane::Control, &request).boxed()
    };
    holders.iter().map(ask).collect()
}

/// Never returns unless the replica's last run had a standing ticket that still counts.
pub(super) async fn floor_from_standing_ticket(node: &Node, disk: &Disk) -> Floor {
    let run = node.new_replica_id();
    loop {
        sleep(RETRY_PAUSE).await;
        let request = StandingRequest::Find { owner: disk.id };
        let mut answers =
            FuturesUnordered::from_iter(ask_each(node, &disk.other_voters(), request));
        while let Some(answer) = answers.next().await {
            if let Ok(Response::StandingTicket(ticket)) = answer
                && let Ok(Some(floor)) = timeout(ATTEMPT_TIMEOUT, redeem(node, ticket, run)).await
            {
                return floor;
            }
        }
    }
}

async fn redeem(node: &Node, ticket: StandingTicket, run: u64) -> Option<Floor> {
    let StandingTicket { owner, number, mut floor, .. } = ticket;
    require_whole_witness(node).await.ok()?;
    node.witness.is_standing_ticket_valid(number, floor.term).await.ok()?.then_some(())?;
    let answers = ask_each(node, &ticket.holders, StandingRequest::Confirm { owner, number, run });
    for answer in try_join_all(answers).await.ok()? {
        floor.log = floor.log.max(Some(answer.position().ok()?));
    }
    Some(floor)
}
