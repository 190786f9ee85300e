//! Replaces a record that the witness has lost, so that the replicas' surveys can finish.
//!
//! The record exists to name the voters that an old disk has not heard of. The operator vouches for
//! that instead, by starting every replica. The new record lowers no floor: each replica still surveys
//! all voters, so nothing that one of them holds is lost.

use std::io::ErrorKind;

use super::survey::gather;
use super::{Record, report};
use crate::Error;
use crate::node::Node;
use crate::types::{is_voter, log_id};

pub(crate) async fn rewrite_record(node: &Node) -> Result<(), Error> {
    let store_error = |cause| Error::Unavailable(format!("the blob store does not work: {cause}"));
    let refuse = |reason: &str| Err(Error::Refused(reason.into()));
    match Record::newest(node, true).await {
        Ok(_) => return refuse("the record under `positions/` is intact, and needs no repair"),
        Err(cause) if cause.kind() == ErrorKind::InvalidData => {}
        Err(cause) => return Err(store_error(cause)),
    }
    let recorded = Record::newest_position(node).await.map_err(store_error)?;
    let recorded = recorded.map(|position| log_id(position.term, position.index));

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
    // The surveys demand this entry, so it must be one that is known to be committed.
    let applied = node.disk().and_then(|disk| disk.progress.applied());
    let marker = recorded.max(applied).unwrap_or(log_id(0, 0));
    let addresses = best.membership.nodes().map(|(_, member)| member.address.clone()).collect();
    Record { addresses, ..Record::default() }.store(node, marker).await.map_err(store_error)
}
