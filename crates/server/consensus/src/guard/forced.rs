//! The operator's override: a floor taken from those who answer, when some never will.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::survey::gather;
use super::{Record, report};
use crate::disk::Disk;
use crate::node::Node;
use crate::peer::{Floor, Lane, Override, Report, Request, Response};
use crate::types::{Command, Entry, LogId, Membership, is_quorum, log_id, spent_vote};
use crate::{Error, Machine};

/// Puts the new history beyond any term of the missing replicas, so that when they return they
/// follow it, and notice where their own differs.
const TERM_LEAP: u64 = 1 << 20;
/// A replica that has just found a leader may never obey, so the wait for it must end.
const ORDER_TIMEOUT: Duration = Duration::from_secs(10);
const ORDER_INTERVAL: Duration = Duration::from_millis(20);
const ATTEMPTS_MAX: usize = 4;

/// What the attempts of one request have learned and done so far.
#[derive(Default)]
struct Attempts {
    /// The best log that any replica has reported.
    best_log: Option<LogId>,
    has_stopped_replicas: bool,
}

/// An attempt that fails after its survey is repeated here, because a new request would not know who
/// has answered. Also, replicas that the attempt has stopped elect nobody until an override begins a
/// new era, although another override may have reported success.
pub(crate) async fn accept_data_loss<Era: Future<Output = Result<u64, Error>>>(
    node: &Node,
    asker: Bytes,
    choose_era: impl Fn(u64, String) -> Era,
) -> Result<(), Error> {
    let mut so_far = Attempts::default();
    for _ in 1..ATTEMPTS_MAX {
        match attempt(node, &asker, &choose_era, &mut so_far).await {
            Err(Error::Unavailable(cause)) if so_far.best_log.is_some() => {
                tracing::warn!(cause, "the override has failed, and will start over");
            }
            outcome => return outcome,
        }
        // Meanwhile, a leader that has lost its majority steps down, and the replicas that another
        // override has let go on elect a leader.
        sleep(node.config.election_timeout * 3).await;
    }
    match attempt(node, &asker, &choose_era, &mut so_far).await {
        // An older command repeats a request that is unavailable. A new request would not know who
        // has answered this one, and would go on without them.
        Err(Error::Unavailable(cause)) => Err(Error::Refused(format!(
            "the override could not finish ({cause}); bring back every replica that is not lost \
             for good, and run the command again"
        ))),
        outcome => outcome,
    }
}

async fn attempt<Era: Future<Output = Result<u64, Error>>>(
    node: &Node,
    asker: &Bytes,
    choose_era: impl FnOnce(u64, String) -> Era,
    so_far: &mut Attempts,
) -> Result<(), Error> {
    // Every disk within reach may be older than the witness's record, which the new history must pass.
    let recorded_term = Record::newest_term(node).await.map_err(|cause| {
        Error::Unavailable(format!("the blob store's record of the log cannot be read: {cause}"))
    })?;
    // The first round finds members that this replica has not heard of.
    let first_round = gather(node).await;
    let mut reports = gather(node).await;
    reports.extend(report(node));
    if reports.iter().any(|report| report.has_leader) {
        return Err(Error::Refused("the cluster has a leader, and needs no override".into()));
    }
    let logs = first_round.iter().chain(&reports).map(|report| report.log);
    so_far.best_log = logs.fold(so_far.best_log, Option::max);
    // A replica that has just answered is not switched off, so only the operator may give it up.
    if reports.iter().filter_map(|report| report.log).max() < so_far.best_log {
        return Err(replica_went_missing());
    }
    // This replica's own state may be empty or old, and know nothing against the asker.
    for witness in &reports {
        tell(node, witness, Request::Vouch(asker.clone())).await?;
    }
    // The id breaks a tie, so that overrides which run at once on two replicas choose the same one.
    let Some(best) = reports.iter().filter(|r| r.log.is_some()).max_by_key(|r| (r.log, r.id))
    else {
        let advice = "no replica within reach has a log to go on from; restore from a backup";
        return Err(Error::Refused(advice.into()));
    };
    let as_sole_voter = !is_quorum(&best.membership, |id| reports.iter().any(|r| r.id == Some(id)));
    if as_sole_voter && so_far.has_stopped_replicas {
        return Err(replica_went_missing());
    }
    let term = reports.iter().map(|report| report.term).fold(recorded_term, u64::max) + TERM_LEAP;
    let term = term.max(choose_era(era(term), best.member.name.clone()).await? * TERM_LEAP);
    let order =
        Override { floor: Floor { term, log: best.log }, as_sole_voter, follows_loss: None };
    tracing::warn!(from = best.member.name, as_sole_voter, "the operator accepts a loss of data");

    if !as_sole_voter && best.can_follow_loss == Some(true) {
        so_far.has_stopped_replicas = true;
        return begin_era_with_majority(node, &reports, best, term).await;
    }
    for receiver in reports.iter().filter(|report| !as_sole_voter || report.id == best.id) {
        tell(node, receiver, Request::Override(order)).await?;
    }
    Ok(())
}

/// Lets `best` write the first entry of the new era, and lets nobody lead without that entry.
///
/// A majority may include an older disk, so the state machine must hear of the loss in this case too.
/// That entry outranks every other log. So the majority is stopped first, because it could otherwise
/// elect a leader meanwhile, and commit entries that `best` lacks.
async fn begin_era_with_majority(
    node: &Node,
    reports: &[Report],
    best: &Report,
    term: u64,
) -> Result<(), Error> {
    let floor = Floor { term, log: Some(log_id(era(term) * TERM_LEAP, 0)) };
    let stop = Override { floor, as_sole_voter: false, follows_loss: None };
    let receivers = || reports.iter().filter(|report| report.id.is_some());
    for receiver in receivers() {
        tell(node, receiver, Request::Override(stop)).await?;
    }
    let wanted = era(term);
    for receiver in receivers() {
        // A replica that has begun to rebuild itself obeys no order.
        let is_settled = |it: &Report| era(it.term) >= wanted || it.id != receiver.id;
        let stopped = order_until(node, receiver, stop, is_settled).await?;
        if stopped.id != receiver.id || stopped.log != receiver.log {
            return Err(changed_meanwhile());
        }
    }
    // An override that overlaps with this one may have reached a later era. It then takes over.
    let begin = Override { follows_loss: Some(true), ..stop };
    let has_begun = |it: &Report| it.log >= floor.log || era(it.term) > wanted;
    order_until(node, best, begin, has_begun).await.map(drop)
}

/// Repeats an order, because a replica ignores it while it believes that it has a leader.
async fn order_until(
    node: &Node,
    receiver: &Report,
    order: Override,
    is_done: impl Fn(&Report) -> bool,
) -> Result<Report, Error> {
    let repeat = async {
        loop {
            tell(node, receiver, Request::Override(order)).await?;
            match tell(node, receiver, Request::Report).await? {
                Response::Report(report) if is_done(&report) => return Ok(report),
                _ => sleep(ORDER_INTERVAL).await,
            }
        }
    };
    timeout(ORDER_TIMEOUT, repeat).await.map_err(|_| changed_meanwhile())?
}

fn replica_went_missing() -> Error {
    Error::unavailable("a replica that answered at first is now missing")
}

fn changed_meanwhile() -> Error {
    Error::unavailable("the replicas have changed meanwhile")
}

async fn tell(node: &Node, receiver: &Report, request: Request) -> Result<Response, Error> {
    if receiver.member == node.config.me {
        node.answer(request).await
    } else {
        node.peers.call(&receiver.member.address, Lane::Control, &request).await
    }
}

/// How many overrides lie behind a term. Elections alone do not add a million to it.
pub(crate) fn era(term: u64) -> u64 {
    term / TERM_LEAP
}

/// Skips an order for an era that the disk has reached, because another override has then come first.
pub(crate) async fn next_override(
    overrides: &mut watch::Receiver<Option<Override>>,
    disk: &Disk,
) -> Override {
    loop {
        overrides.changed().await.expect("the node outlives its supervisor");
        let Some(order) = *overrides.borrow_and_update() else { continue };
        let (wanted, reached) = (era(order.floor.term), era(disk.log.term_and_committed().0));
        let is_due = match order.follows_loss {
            Some(true) => wanted == reached && disk.last_log_id() < order.floor.log,
            _ => wanted > reached,
        };
        if is_due {
            return order;
        }
    }
}

impl Override {
    /// Raft must not be running.
    pub async fn carry_out(self, disk: &Disk, machine: &dyn Machine) -> io::Result<Floor> {
        if !self.as_sole_voter && self.follows_loss != Some(true) {
            return Ok(self.floor);
        }
        let last = disk.last_log_id();
        if let Some(applied) = last.filter(|_| last > disk.log.last()) {
            disk.log.clone().purge(applied).await?;
        }
        let (term, committed) = disk.log.term_and_committed();
        let unconfirmed = disk.log.commands_after(committed.max(disk.progress.applied())).await?;
        let command = machine.command_after_loss(era(self.floor.term), &unconfirmed);
        // The command comes first, because a change of members ends the batch that is applied.
        let mut payloads = Vec::from_iter(command.map(|it| EntryPayload::Normal(Command(it))));
        if self.as_sole_voter {
            let members: BTreeMap<_, _> =
                disk.membership().nodes().map(|(id, member)| (*id, member.clone())).collect();
            let membership = Membership::new(vec![BTreeSet::from([disk.id])], members);
            payloads.push(EntryPayload::Membership(membership.map_err(io::Error::other)?));
        } else if payloads.is_empty() {
            payloads.push(EntryPayload::Blank);
        }
        let entries = (last.next_index()..)
            .zip(payloads)
            .map(|(index, payload)| Entry { log_id: log_id(self.floor.term, index), payload });
        if term < self.floor.term {
            disk.log.set_vote(spent_vote(self.floor.term)).await?;
        }
        disk.log.push(entries, IOFlushed::noop());
        disk.log.flush().await?;
        Ok(self.floor)
    }
}
