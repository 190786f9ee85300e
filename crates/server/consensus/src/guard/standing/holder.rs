//! What a replica does for the standing tickets of others.

use std::collections::BTreeMap;

use crate::Error;
use crate::guard::ticket::{epoch_of, newest_entry, void};
use crate::node::Node;
use crate::peer::{Response, StandingRequest, StandingTicket};
use crate::types::ReplicaId;

/// By owner. They must be dropped when this replica gives a marker, or opens its disk again.
pub(crate) type HeldTickets = BTreeMap<ReplicaId, Held>;

pub(crate) struct Held {
    ticket: StandingTicket,
    is_renewed: bool,
    confirmed_to: Option<u64>,
}

pub(crate) fn answer(
    node: &Node,
    holder: ReplicaId,
    request: StandingRequest,
) -> Result<Response, Error> {
    let session = node.session()?;
    session.expect_addressed_to(holder)?;
    let own_epoch = epoch_of(&session.disk);
    let mut tickets = node.held_standing_tickets.lock();
    tickets.retain(|_, held| Some(held.ticket.epoch) == own_epoch);
    match request {
        StandingRequest::RollCall => {}
        StandingRequest::Hold(ticket) => {
            if own_epoch != Some(ticket.epoch) {
                return Err(void());
            }
            let leads = session.disk.log.has_won(ticket.epoch.term);
            tickets.insert(ticket.owner, Held { ticket, is_renewed: false, confirmed_to: None });
            return Ok(Response::TicketHeld { leads });
        }
        StandingRequest::Renew { owner, number } => {
            numbered(&mut tickets, owner, number)?.is_renewed = true;
        }
        StandingRequest::Withdraw { number } => {
            tickets.retain(|_, held| held.ticket.number != number);
        }
        StandingRequest::Find { owner } => {
            let held = tickets.get(&owner).ok_or_else(void)?;
            return Ok(Response::StandingTicket(held.ticket.clone()));
        }
        StandingRequest::Confirm { owner, number, run } => {
            let held = numbered(&mut tickets, owner, number)?;
            let is_confirmed = held.is_renewed && *held.confirmed_to.get_or_insert(run) == run;
            let newest = newest_entry(&session).filter(|_| is_confirmed);
            return newest.map(Response::Position).ok_or_else(void);
        }
    }
    Ok(Response::Done)
}

fn numbered(tickets: &mut HeldTickets, owner: ReplicaId, number: u64) -> Result<&mut Held, Error> {
    tickets.get_mut(&owner).filter(|held| held.ticket.number == number).ok_or_else(void)
}
