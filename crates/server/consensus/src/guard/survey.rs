//! A floor from asking every voter how far it is.
//!
//! Each forgotten promise was made to someone: an acknowledgement to a leader that holds the
//! entry, a vote to a candidate that holds the term. That may be any one replica, so a majority of
//! answers is not enough, and all must answer. A member's new disk answers for its old disk.
//!
//! They are asked twice, because that someone may be rolled back too. If it still remembers in the
//! first round, its answer covers the promise. If not, it has restarted, and whatever it achieved
//! with the promise (a commit, an election) was achieved before the second round began; so that
//! round finds it on any member of that quorum whose disk is intact.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::disk::Disk;
use crate::node::{Node, Stage};
use crate::peer::{Floor, Lane, Report, Request, Response, unexpected};
use crate::types::is_voter;
use crate::{Error, Member};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) fn report(node: &Node) -> Result<Report, Error> {
    match node.stage() {
        Stage::Closed => Err(Error::unavailable("its disk cannot be read")),
        Stage::Empty => Ok(Report { member: node.config.me.clone(), ..Report::default() }),
        Stage::Guarded(disk) => Ok(report_on(node, &disk)),
        Stage::Running(session) => Ok(report_on(node, &session.disk)),
    }
}

fn report_on(node: &Node, disk: &Disk) -> Report {
    let membership = disk.membership();
    let may_lead =
        is_voter(&membership, disk.id) || is_voter(disk.applied_membership().membership(), disk.id);
    Report {
        member: node.config.me.clone(),
        id: Some(disk.id),
        term: disk.log.term_and_committed().0,
        log: disk.last_log_id().filter(|_| may_lead),
        membership,
        has_leader: node.route.borrow().has_leader(),
    }
}

/// The error says who is missing.
pub(crate) async fn floor_from_survey(node: &Node, disk: &Disk) -> Result<Floor, String> {
    let first = ask_all_voters(node, disk).await?;
    let second = ask_all_voters(node, disk).await?;
    Ok(first.raised_to(second))
}

/// The voters are those that the best log names, since this disk's list may be old.
async fn ask_all_voters(node: &Node, disk: &Disk) -> Result<Floor, String> {
    let mut best = report_on(node, disk);
    let mut term = best.term;
    let mut answered = BTreeSet::from([node.config.me.name.clone()]);
    let mut asked = BTreeSet::new();
    let mut failures = BTreeMap::new();
    let mut answers = FuturesUnordered::new();
    loop {
        let voters = best.membership.voter_ids().filter_map(|id| best.membership.get_node(&id));
        let missing: Vec<Member> =
            voters.filter(|m| !answered.contains(&m.name)).cloned().collect();
        let Some(awaited) = missing.first().cloned() else {
            return Ok(Floor { term, log: best.log });
        };
        // The seeds may know where a member has moved to.
        for address in missing.into_iter().map(|m| m.address).chain(node.peer_addresses()) {
            if asked.insert(address.clone()) {
                answers.push(async move { (ask(node, &address).await, address) });
            }
        }
        match answers.next().await {
            Some((Ok(report), _)) => {
                answered.insert(report.member.name.clone());
                term = term.max(report.term);
                if report.log > best.log {
                    best = report;
                }
            }
            Some((Err(Error::Unavailable(cause)), address)) => _ = failures.insert(address, cause),
            Some((Err(_), _)) => {}
            None => {
                let cause = failures.remove(&awaited.address).unwrap_or(awaited.address);
                return Err(format!("none from {}: {cause}", awaited.name));
            }
        }
    }
}

async fn ask(node: &Node, address: &str) -> Result<Report, Error> {
    let answer = timeout(ANSWER_TIMEOUT, node.peers.call(address, Lane::Control, &Request::Report));
    match answer.await.map_err(Error::unavailable)?? {
        Response::Report(report) => Ok(report),
        _ => Err(unexpected()),
    }
}

/// The reports of whichever peers answer. The members that they name are asked the next time.
pub(super) async fn gather(node: &Node) -> Vec<Report> {
    let answers = join_all(node.peer_addresses().iter().map(|address| ask(node, address))).await;
    let reports: Vec<Report> = answers.into_iter().flatten().collect();
    let members = reports.iter().flat_map(|report| report.membership.nodes());
    node.hear_of(members.map(|(_, member)| member.address.clone()).collect());
    reports
}
