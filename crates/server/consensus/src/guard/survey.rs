//! A floor from asking every voter how far it is.
//!
//! Each forgotten promise was made to someone: an acknowledgement to a leader that holds the
//! entry, a vote to a candidate that holds the term. That may be any one replica, so a majority of
//! answers is not enough, and all must answer. A member's new disk answers for its old disk, but a
//! machine that was replaced does not answer for its successor.
//!
//! A disk that names itself as the only voter may be a copy from before others became voters. So it
//! waits for every peer that it can reach. After an override, the members that lost their vote must
//! all answer too.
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

use super::era;
use crate::disk::Disk;
use crate::node::{Node, Stage};
use crate::peer::{Floor, Lane, Report, Request, Response, unexpected};
use crate::types::{Membership, is_voter};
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
    let mut reports = Vec::new();
    let mut asked = BTreeSet::new();
    let mut failures = BTreeMap::new();
    let mut answers = FuturesUnordered::new();
    loop {
        let membership = &best.membership;
        let has_one_voter = membership.voter_ids().count() == 1;
        let must_answer = |id| is_voter(membership, id) || has_one_voter && era(term) > 0;
        let has_answered = |member: &Member| {
            member.name == node.config.me.name
                || reports.iter().any(|report| answers_for(report, member, membership))
        };
        let missing = membership.nodes().filter(|(id, it)| must_answer(**id) && !has_answered(it));
        let missing = Vec::from_iter(missing.map(|(_, member)| member.clone()));
        let (awaited, floor) = (missing.first().cloned(), Floor { term, log: best.log });
        if awaited.is_none() && !has_one_voter {
            return Ok(floor);
        }
        // The seeds may know where a member has moved to.
        for address in missing.into_iter().map(|m| m.address).chain(node.peer_addresses()) {
            if asked.insert(address.clone()) {
                answers.push(async move { (ask(node, &address).await, address) });
            }
        }
        match answers.next().await {
            Some((Ok(report), _)) => {
                term = term.max(report.term);
                if report.log > best.log {
                    best = report.clone();
                }
                reports.push(report);
            }
            Some((Err(Error::Unavailable(cause)), address)) => _ = failures.insert(address, cause),
            Some((Err(_), _)) => {}
            None => {
                let Some(awaited) = awaited else { return Ok(floor) };
                let cause = failures.remove(&awaited.address).unwrap_or(awaited.address);
                return Err(format!("none from {}: {cause}", awaited.name));
            }
        }
    }
}

/// A machine that was replaced has the member's name, another address, and an id that has left.
fn answers_for(report: &Report, member: &Member, membership: &Membership) -> bool {
    let is_new = report.membership.nodes().next().is_none();
    let is_member = report.id.is_some_and(|id| membership.get_node(&id).is_some());
    report.member.name == member.name
        && (report.member.address == member.address || is_new || is_member)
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
