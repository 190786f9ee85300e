//! Replaces a record that the witness has lost, so that the replicas' surveys can finish.
//!
//! The record exists to name the voters that an old disk has not heard of. The operator vouches for
//! that instead, by starting every replica. The new record lowers no floor: each replica still surveys
//! all voters, so nothing that one of them holds is lost.
//!
//! A sole voter has no peer that would hold what its disk lacks. If the witness cannot tell how far the
//! log had got either, nothing can check that disk, and only the operator knows whether it is current.

use std::io::ErrorKind;

use super::survey::gather;
use super::{Record, report};
use crate::Error;
use crate::node::Node;
use crate::types::{has_sole_voter, is_voter, log_id};

/// What the operator knows of a sole voter's disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskAge {
    /// It may be an older copy.
    Unknown,
    /// It holds all that the cluster has ever acknowledged.
    Current,
}

pub(crate) async fn rewrite_record(node: &Node, disk_age: DiskAge) -> Result<(), Error> {
    let store_error = |cause| Error::Unavailable(format!("the blob store does not work: {cause}"));
    let refuse = |reason: &str| Err(Error::Refused(reason.into()));
    match Record::newest(node, true).await {
        Ok(Some(newest)) if newest.may_lack_commits => {}
        Ok(_) => return refuse("the record under `positions/` is intact, and needs no repair"),
        Err(cause) if cause.kind() == ErrorKind::InvalidData => {}
        Err(cause) => return Err(store_error(cause)),
    }
    let recorded = Record::newest_position(node).await.map_err(store_error)?;
    let recorded = recorded.map(|position| log_id(position.term, position.index));
    let is_end_unknown =
        recorded.is_none() || Record::may_have_lost_positions(node).await.map_err(store_error)?;

    // The first round finds members that this replica has not heard of.
    gather(node).await;
    let mut reports = gather(node).await;
    reports.extend(report(node));
    let best = reports.iter().filter(|report| report.log.is_some()).max_by_key(|report| report.log);
    let Some(best) = best.filter(|best| best.log >= recorded) else {
        return refuse(
            "no replica within reach has all that the blob store has recorded; bring the newer disk \
             back, or run `trunkline cluster accept-data-loss`",
        );
    };
    let voters = best.membership.nodes().filter(|(id, _)| is_voter(&best.membership, **id));
    for (id, member) in voters {
        if !reports.iter().any(|report| report.answers_for(*id, member)) {
            let name = &member.name;
            return refuse(&format!("{name} does not answer; start every replica, and try again"));
        }
    }
    if is_end_unknown && has_sole_voter(&best.membership) && disk_age == DiskAge::Unknown {
        return refuse(&format!(
            "nothing can tell whether the disk of {} is an older copy: it names no other voter, and \
             the blob store has lost how far the log had got. An older copy would lose acknowledged \
             lands and reuse their numbers. If the disk was never put back from a copy, add \
             `--disk-is-current`. Otherwise bring the newer disk or the other replicas back, or run \
             `trunkline cluster accept-data-loss`",
            best.member.name
        ));
    }
    // The surveys demand this entry, so it must be one that is known to be committed.
    let applied = node.disk().and_then(|disk| disk.progress.applied());
    let marker = recorded.max(applied).unwrap_or(log_id(0, 0));
    let addresses = best.membership.nodes().map(|(_, member)| member.address.clone()).collect();
    Record { addresses, ..Record::default() }.store(node, marker).await.map_err(store_error)
}
