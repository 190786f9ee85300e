//! Issues, renews and withdraws this replica's standing ticket, and keeps its pledge.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_ok, try_join, try_join_all};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{ATTEMPT_TIMEOUT, RETRY_PAUSE, ask_each};
use crate::guard::ticket::epoch_of;
use crate::node::Node;
use crate::peer::{Epoch, Floor, Response, StandingRequest, StandingTicket};
use crate::types::{ReplicaId, has_sole_voter, is_quorum, is_voter};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(1);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
const WRITE_TIMEOUT: Duration = Duration::from_secs(4);
/// The witness keeps each ticket for good. So a ticket is issued only after this many roll calls, and
/// the number doubles after each ticket that did not last. It falls again while no ticket is needed.
const ROLL_CALLS_MIN: u32 = 3;
const ROLL_CALLS_MAX: u32 = 200;
/// A ticket that was renewed this often has lasted.
const LASTING_RENEWALS_MIN: u32 = 5;
/// A pause of this process fails one renewal, which says nothing about the others.
const FAILED_RENEWALS_MAX: u32 = 2;

pub(crate) type OwnTicket = watch::Sender<Option<Pledge>>;

#[derive(Clone)]
pub(crate) struct Pledge {
    owner: ReplicaId,
    number: u64,
    epoch: Epoch,
    holders: Vec<(ReplicaId, String)>,
    absent: Vec<ReplicaId>,
    must_end: CancellationToken,
}

/// Returns once this replica may send an answer that Raft has given in `term`.
pub(crate) async fn before_answering(node: &Node, term: u64) {
    end_pledge_if(node, |pledge| term > pledge.epoch.term).await
}

/// Returns once Raft may see an answer of `peer`.
pub(crate) async fn before_counting(node: &Node, peer: ReplicaId) {
    end_pledge_if(node, |pledge| pledge.absent.contains(&peer)).await
}

async fn end_pledge_if(node: &Node, forbids: impl Fn(&Pledge) -> bool) {
    let is_free = |pledge: &Option<Pledge>| {
        pledge.as_ref().filter(|it| forbids(it)).inspect(|it| it.must_end.cancel()).is_none()
    };
    if !is_free(&node.standing_ticket.borrow()) {
        node.standing_ticket.subscribe().wait_for(is_free).await.ok();
    }
}

/// Keeps a ticket whenever one is needed and could be used.
pub(crate) async fn keep_ticket(node: Arc<Node>) {
    let (mut roll_calls, mut roll_calls_needed) = (0, ROLL_CALLS_MIN);
    loop {
        sleep(CHECK_INTERVAL).await;
        let pledge = call_the_roll(&node).await;
        roll_calls = if pledge.is_some() { roll_calls + 1 } else { 0 };
        if pledge.is_none() {
            roll_calls_needed = ROLL_CALLS_MIN.max(roll_calls_needed - 1);
        }
        let Some(pledge) = pledge.filter(|_| roll_calls >= roll_calls_needed) else { continue };
        if !add_to_witness(&node, &pledge).await {
            continue;
        }
        let mut renewals = 0;
        let life = async {
            timeout(ATTEMPT_TIMEOUT, issue(&node, &pledge)).await??;
            let renewing = keep_renewing(&node, &pledge, &mut renewals);
            try_join(renewing, keep_testing_writes(&node, &pledge)).await
        };
        let outcome = pledge.must_end.run_until_cancelled(life).await;
        tracing::debug!(?outcome, "withdrawing the standing ticket");
        withdraw(&node).await;
        roll_calls = 0;
        roll_calls_needed = match renewals >= LASTING_RENEWALS_MIN {
            true => ROLL_CALLS_MIN,
            false => (2 * roll_calls_needed).min(ROLL_CALLS_MAX),
        };
    }
}

/// What this replica would pledge, if the voters that answer are a majority only together with it.
async fn call_the_roll(node: &Node) -> Option<Pledge> {
    let disk = node.disk().filter(|_| node.route.borrow().has_leader())?;
    let (epoch, membership, voters) = (epoch_of(&disk)?, disk.membership(), disk.other_voters());
    let calls = ask_each(node, &voters, StandingRequest::RollCall);
    let answers = join_all(calls.into_iter().map(|call| timeout(ROLL_CALL_TIMEOUT, call))).await;
    let (mut holders, mut absent) = (Vec::new(), Vec::new());
    for (voter, answer) in voters.into_iter().zip(answers) {
        match answer {
            Ok(Ok(_)) => holders.push(voter),
            // A voter that refuses the call holds no ticket, and is not absent either.
            Ok(Err(crate::Error::Refused(_))) => return None,
            _ => absent.push(voter.0),
        }
    }
    let is_needed = !absent.is_empty()
        && is_voter(&membership, disk.id)
        && !has_sole_voter(&membership)
        && is_quorum(&membership, |id| !absent.contains(&id))
        && !is_quorum(&membership, |id| id != disk.id && !absent.contains(&id));
    is_needed.then(|| {
        let (number, must_end) = (node.new_replica_id(), CancellationToken::new());
        Pledge { owner: disk.id, number, epoch, holders, absent, must_end }
    })
}

/// Returns whether the witness has taken the ticket. It is offered only to a witness that works.
async fn add_to_witness(node: &Node, pledge: &Pledge) -> bool {
    let trial = node.witness.is_standing_ticket_valid(pledge.number, pledge.epoch.term);
    matches!(timeout(RENEWAL_TIMEOUT, trial).await, Ok(Ok(_)))
        && could_withdraw(node, pledge).await
        && matches!(
            timeout(ATTEMPT_TIMEOUT, node.witness.add_ticket(pledge.number)).await,
            Ok(Ok(()))
        )
}

/// Withdraws a ticket that does not exist. The owner's id serves as its number, so each test reuses one name.
async fn could_withdraw(node: &Node, pledge: &Pledge) -> bool {
    matches!(timeout(WRITE_TIMEOUT, node.witness.withdraw_ticket(pledge.owner)).await, Ok(Ok(())))
}

/// Fails once the witness takes no writes. The loss of the holders would then leave the pledge in force.
async fn keep_testing_writes(node: &Node, pledge: &Pledge) -> io::Result<()> {
    let mut failures = 0;
    while failures < FAILED_RENEWALS_MAX {
        sleep(CHECK_INTERVAL).await;
        failures = if could_withdraw(node, pledge).await { 0 } else { failures + 1 };
    }
    Err(io::Error::other("the blob store takes no writes"))
}

async fn issue(node: &Node, pledge: &Pledge) -> io::Result<()> {
    let Pledge { owner, number, epoch, holders, .. } = pledge.clone();
    node.standing_ticket.send_replace(Some(pledge.clone()));
    // Read only now, so that the floor covers every promise that the pledge came too late for.
    let (floor, is_leader) = {
        let session = node.session().map_err(io::Error::other)?;
        let disk = &session.disk;
        let floor = session.floor().raised_to(Floor { term: epoch.term, log: disk.last_log_id() });
        if (disk.id, epoch_of(disk)) != (owner, Some(epoch)) {
            return Err(io::Error::other("the term or the members have changed"));
        }
        (floor, disk.log.has_won(epoch.term))
    };
    let request = StandingRequest::Hold(StandingTicket { owner, number, epoch, floor, holders });
    let answers = try_join_all(ask_each(node, &pledge.holders, request)).await;
    let answers = answers.map_err(io::Error::other)?;
    if !is_leader && !answers.iter().any(|it| matches!(it, Response::TicketHeld { leads: true })) {
        return Err(io::Error::other("the leader is absent"));
    }
    Ok(())
}

/// Fails once the ticket could not be used. It is then withdrawn while a holder or the witness is left.
async fn keep_renewing(node: &Node, pledge: &Pledge, renewals: &mut u32) -> io::Result<()> {
    let Pledge { owner, number, epoch, .. } = *pledge;
    let mut failures = 0;
    loop {
        let renewal = async {
            let answers = ask_each(node, &pledge.holders, StandingRequest::Renew { owner, number });
            try_join_all(answers).await?;
            Ok(node.witness.is_standing_ticket_valid(number, epoch.term).await.unwrap_or(false))
        };
        let outcome = timeout(RENEWAL_TIMEOUT, renewal).await;
        if outcome == Ok(Ok(true)) {
            if *renewals == 0 {
                tracing::info!(
                    "the others are no majority without this replica, which can now rejoin them after a crash"
                );
            }
            (failures, *renewals) = (0, renewals.saturating_add(1));
        } else {
            failures += 1;
        }
        // A holder that has dropped the ticket never confirms it again.
        if failures == FAILED_RENEWALS_MAX || matches!(outcome, Ok(Err(crate::Error::Refused(_)))) {
            return Err(io::Error::other("a holder or the blob store does not confirm it"));
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Returns once this replica has no standing ticket, however long that takes.
pub(crate) async fn withdraw(node: &Node) {
    let Some(Pledge { number, holders, .. }) = node.standing_ticket.borrow().clone() else {
        return;
    };
    let from_a_holder = async {
        while select_ok(ask_each(node, &holders, StandingRequest::Withdraw { number }))
            .await
            .is_err()
        {
            sleep(RETRY_PAUSE).await;
        }
    };
    let from_the_witness = async {
        while !matches!(
            timeout(ATTEMPT_TIMEOUT, node.witness.withdraw_ticket(number)).await,
            Ok(Ok(()))
        ) {
            sleep(RETRY_PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        () = from_a_holder => {}
        () = from_the_witness => {}
    }
    node.standing_ticket.send_replace(None);
}
