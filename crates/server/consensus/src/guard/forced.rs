//! The operator's override: a floor taken from those who answer, when some never will.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt};
use tokio::sync::watch;

use super::survey::gather;
use super::{Record, report};
use crate::disk::Disk;
use crate::node::Node;
use crate::peer::{Floor, Lane, Override, Report, Request, Response};
use crate::types::{Command, Entry, Membership, is_quorum, log_id, spent_vote};
use crate::{Error, Machine};

/// Puts the new history beyond any term of the missing replicas, so that when they return they
/// follow it, and notice where their own differs.
const TERM_LEAP: u64 = 1 << 20;

pub(crate) async fn accept_data_loss<Era: Future<Output = Result<u64, Error>>>(
    node: &Node,
    asker: Bytes,
    choose_era: impl FnOnce(u64, String) -> Era,
) -> Result<(), Error> {
    // Every disk within reach may be older than the witness's record, which the new history must pass.
    let recorded_term = Record::newest_term(node).await.map_err(|cause| {
        Error::Unavailable(format!("the blob store's record of the log cannot be read: {cause}"))
    })?;
    // The first round only finds members that this replica has not heard of.
    gather(node).await;
    let mut reports = gather(node).await;
    reports.extend(report(node));
    if reports.iter().any(|report| report.has_leader) {
        return Err(Error::Refused("the cluster has a leader, and needs no override".into()));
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
    let term = reports.iter().map(|report| report.term).fold(recorded_term, u64::max) + TERM_LEAP;
    let term = term.max(choose_era(era(term), best.member.name.clone()).await? * TERM_LEAP);
    let as_sole_voter = !is_quorum(&best.membership, |id| reports.iter().any(|r| r.id == Some(id)));
    let order = Override { floor: Floor { term, log: best.log }, as_sole_voter };
    tracing::warn!(from = best.member.name, as_sole_voter, "the operator accepts a loss of data");

    for receiver in reports.iter().filter(|report| !as_sole_voter || report.id == best.id) {
        tell(node, receiver, Request::Override(order)).await?;
    }
    Ok(())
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
        if let Some(order) = *overrides.borrow_and_update()
            && era(order.floor.term) > era(disk.log.term_and_committed().0)
        {
            return order;
        }
    }
}

impl Override {
    /// Raft must not be running.
    pub async fn carry_out(self, disk: &Disk, machine: &dyn Machine) -> io::Result<Floor> {
        if self.as_sole_voter {
            let last = disk.last_log_id();
            if let Some(applied) = last.filter(|_| last > disk.log.last()) {
                disk.log.clone().purge(applied).await?;
            }
            let members: BTreeMap<_, _> =
                disk.membership().nodes().map(|(id, member)| (*id, member.clone())).collect();
            let membership = Membership::new(vec![BTreeSet::from([disk.id])], members);
            let committed = disk.log.term_and_committed().1.max(disk.progress.applied());
            let unconfirmed = disk.log.commands_after(committed).await?;
            let command = machine.command_after_loss(era(self.floor.term), &unconfirmed);
            // The command comes first, because a change of members ends the batch that is applied.
            let payloads = (command.into_iter().map(|it| EntryPayload::Normal(Command(it))))
                .chain([EntryPayload::Membership(membership.map_err(io::Error::other)?)]);
            let entries = (last.next_index()..)
                .zip(payloads)
                .map(|(index, payload)| Entry { log_id: log_id(self.floor.term, index), payload });
            disk.log.set_vote(spent_vote(self.floor.term)).await?;
            disk.log.push(entries, IOFlushed::noop());
            disk.log.flush().await?;
        }
        Ok(self.floor)
    }
}
