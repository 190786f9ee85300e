//! A floor from asking every voter how far it is.
//!
//! Each forgotten promise was made to someone: an acknowledgement to a leader that holds the
//! entry, a vote to a candidate that holds the term. That may be any one replica, so a majority of
//! answers is not enough, and all must answer. A member's new disk answers for its old disk, but
//! only at that member's address, or if the operator has declared that very disk lost.
//!
//! The list of voters may itself be old. So the replica also reads the witness's newest record. The
//! best log must reach that record, and the record's newcomers must answer. No other machine can have
//! got a vote since.
//!
//! A first survey never does without the witness. Disks that are a minority of today's voters can be a
//! majority of an earlier list, and nothing that they hold or hear shows that the list has changed.
//!
//! A disk remembers that it has stored a record. If it answers and the witness has none, the records
//! have vanished, and only the operator can let the replicas go on.
//!
//! A disk that names one voter also asks every peer that it can reach.
//!
//! They are asked twice, because that someone may be rolled back too. If it still remembers in the
//! first round, its answer covers the promise. If not, it has restarted, and whatever it achieved
//! with the promise (a commit, an election) was achieved before the second round began; so that
//! round finds it on any member of that quorum whose disk is intact.
//!
//! A process may repeat its survey in order to lower its floor. If the witness is down by then, the
//! record that the process read before will do, but only if the best log names the same members as it did
//! then. No floor thus falls below a committed change of the members. A majority that is outdated by such
//! a change includes a replica that acknowledged it, and that replica still elects nobody who lacks it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::record::{WITNESS_TIMEOUT, Witnessed};
use super::{Record, report_wait, retry_step};
use crate::disk::Disk;
use crate::node::{Node, Stage};
use crate::peer::{Floor, Lane, Report, Request, Response, unexpected};
use crate::types::{LogId, Membership, ReplicaId, has_sole_voter, is_voter, position_of};
use crate::{Error, Member, Position};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const WORKING_STORE: &str = "the blob store, whose folder `positions/` tells whether this disk is \
    an older copy; bring the blob store back, and let the replicas list and read that folder. If \
    there are two stores, both must answer";
const INTACT_RECORD: &str = "an intact record under `positions/` in the blob store, where the \
    newest is damaged or missing; start every replica, and run `trunkline cluster rewrite-record`";
const REMOVED_STORE: &str = "the blob store that was removed or replaced, which alone may know that \
    this disk is an older copy. If no replica's disk was put back from a copy, delete the folder \
    `pairs/` from the remaining store. Otherwise run `trunkline cluster accept-data-loss`";
const NEW_FOLDER: &str = "its new configuration, because `trunkline cluster accept-data-loss` has \
    ended this trunk; copy this node's folder from the cluster's folder again, and restart the node";

pub(crate) fn report(node: &Node) -> Result<Report, Error> {
    match node.stage() {
        Stage::Closed => Err(Error::unavailable("its disk cannot be read")),
        Stage::Empty => Ok(empty_report(node)),
        Stage::Guarded(disk) => Ok(report_on(node, &disk)),
        Stage::Running(session) => Ok(report_on(node, &session.disk)),
    }
}

fn empty_report(node: &Node) -> Report {
    let lost_disks = Some(node.config.lost_disks.clone()).filter(|ids| !ids.is_empty());
    let generation = Some(node.config.generation);
    Report { member: node.config.me.clone(), lost_disks, generation, ..Report::default() }
}

fn report_on(node: &Node, disk: &Disk) -> Report {
    let membership = disk.membership();
    let may_lead =
        is_voter(&membership, disk.id) || is_voter(disk.applied_membership().membership(), disk.id);
    Report {
        id: Some(disk.id),
        term: disk.log.term_and_committed().0,
        log: disk.last_log_id().filter(|_| may_lead),
        membership,
        has_leader: node.route.borrow().has_leader(),
        has_recorded: disk.log.header().has_recorded,
        ..empty_report(node)
    }
}

/// What a round of a survey has rested on.
#[derive(Clone)]
pub(crate) struct SurveyBasis {
    disk: ReplicaId,
    record: Option<Witnessed>,
    /// As the best log named it.
    membership: Membership,
}

/// The error says what the replica has to wait for.
pub(super) async fn floor_from_survey(node: &Node, disk: &Disk) -> Result<Floor, String> {
    let (floor, basis) = ask_twice(node, disk, None).await?;
    *node.last_survey.lock() = basis;
    Ok(floor)
}

/// Like [`floor_from_survey`], for a replica that has passed the guard.
pub(crate) async fn floor_from_repeated_survey(node: &Node, disk: &Disk) -> Option<Floor> {
    match floor_from_survey(node, disk).await {
        Err(awaited) if awaited == WORKING_STORE => {}
        outcome => return outcome.ok(),
    }
    let earlier = node.last_survey.lock().clone().filter(|basis| basis.disk == disk.id)?;
    let (floor, basis) = ask_twice(node, disk, Some(&earlier)).await.ok()?;
    (basis?.membership == earlier.membership).then_some(floor)
}

/// There is no basis if the members were changing.
async fn ask_twice(
    node: &Node,
    disk: &Disk,
    earlier: Option<&SurveyBasis>,
) -> Result<(Floor, Option<SurveyBasis>), String> {
    let (first, SurveyBasis { membership, .. }) = ask_all_voters(node, disk, earlier).await?;
    let (second, basis) = ask_all_voters(node, disk, earlier).await?;
    let is_settled = membership == basis.membership && membership.get_joint_config().len() == 1;
    Ok((first.raised_to(second), is_settled.then_some(basis)))
}

async fn ask_all_voters(
    node: &Node,
    disk: &Disk,
    earlier: Option<&SurveyBasis>,
) -> Result<(Floor, SurveyBasis), String> {
    let own = report_on(node, disk);
    let mut round = Round { best: own.clone(), reports: vec![own], outcomes: BTreeMap::new() };
    round.hear_everyone(node, None, &Record::default()).await?;
    let must_exist = round.reports.iter().any(|report| report.has_recorded.is_some());
    let record = match earlier {
        Some(basis) => basis.record.clone(),
        None => read_record(node, must_exist).await?,
    };
    if let Some(basis) = &mut *node.last_survey.lock() {
        // Even if this survey fails, a later outage must not hide what the witness has shown.
        basis.record = record.clone();
    }
    if let Some(Witnessed { marker, record, may_lack_commits }) = record.clone() {
        if position_of(marker) == Position::CLOSED {
            return Err(NEW_FOLDER.into());
        }
        node.hear_of(node.peer_addresses().into_iter().chain(record.addresses.clone()).collect());
        round.hear_everyone(node, Some(marker), &record).await?;
        if round.best.log < Some(marker) {
            return Err(format!(
                "a newer disk: the blob store has recorded log entry {}, which no disk within \
                 reach holds; bring that disk back, or run `trunkline cluster accept-data-loss`",
                marker.index
            ));
        }
        // Only a sole voter notes its commits.
        if may_lack_commits && has_sole_voter(&round.best.membership) {
            return Err(INTACT_RECORD.into());
        }
    }
    let floor = Floor { term: round.term(), log: round.best.log };
    Ok((floor, SurveyBasis { disk: disk.id, record, membership: round.best.membership }))
}

/// Fails with what to wait for, unless the witness has every record that was ever acknowledged.
pub(super) async fn require_whole_witness(node: &Node) -> Result<(), String> {
    match timeout(WITNESS_TIMEOUT, retry_step(node, WORKING_STORE, || node.witness.is_partial()))
        .await
    {
        Ok(Ok(false)) => Ok(()),
        Ok(Ok(true)) => Err(REMOVED_STORE.into()),
        _ => Err(WORKING_STORE.into()),
    }
}

async fn read_record(node: &Node, must_exist: bool) -> Result<Option<Witnessed>, String> {
    let mut newest = pin!(retry_step(node, WORKING_STORE, || Record::newest(node, must_exist)));
    let newest = match timeout(ANSWER_TIMEOUT, &mut newest).await {
        Ok(newest) => newest,
        Err(_) => {
            // The witness may stay silent for long, and the operator needs to know meanwhile.
            if !node.status.borrow().role.is_ready() {
                report_wait(node, WORKING_STORE);
            }
            newest.await
        }
    };
    newest.map_err(|cause| {
        tracing::debug!(%cause, "the witness's record cannot be read");
        if cause.kind() == ErrorKind::InvalidData { INTACT_RECORD } else { WORKING_STORE }.into()
    })
}

/// The answers of one round, this replica's own among them.
struct Round {
    /// The answer with the best log. It names the voters, since this disk's list may be old.
    best: Report,
    reports: Vec<Report>,
    /// The addresses that have answered or failed, with the cause of each failure.
    outcomes: BTreeMap<String, Option<Error>>,
}

impl Round {
    fn term(&self) -> u64 {
        self.reports.iter().map(|report| report.term).max().unwrap_or(0)
    }

    /// While the best log lacks `marker`, every peer within reach is asked for a better one.
    async fn hear_everyone(
        &mut self,
        node: &Node,
        marker: Option<LogId>,
        record: &Record,
    ) -> Result<(), String> {
        let mut asked = BTreeSet::from_iter(self.outcomes.keys().cloned());
        let mut answers = FuturesUnordered::new();
        loop {
            let membership = &self.best.membership;
            let has_one_voter = membership.voter_ids().count() == 1;
            let missing: Vec<Member> = (membership
                .nodes()
                .filter(|(id, _)| is_voter(membership, **id)))
            .chain(&record.newcomers)
            .filter(|(id, member)| !self.reports.iter().any(|it| it.answers_for(**id, member)))
            .map(|(_, member)| member.clone())
            .collect();
            let awaited = missing.first().cloned();
            if awaited.is_none() && !has_one_voter && self.best.log >= marker {
                return Ok(());
            }
            // The seeds may know where a member has moved to.
            for address in missing.into_iter().map(|m| m.address).chain(node.peer_addresses()) {
                if asked.insert(address.clone()) {
                    answers.push(async move { (ask(node, &address).await, address) });
                }
            }
            let Some((answer, address)) = answers.next().await else {
                let Some(Member { name, address }) = awaited else { return Ok(()) };
                let cause = match self.outcomes.remove(&address) {
                    Some(Some(Error::Unavailable(cause))) => cause,
                    _ => address,
                };
                return Err(format!("an answer from every replica (none from {name}: {cause})"));
            };
            self.outcomes.insert(address, answer.as_ref().err().cloned());
            if let Ok(report) = answer {
                if report.log > self.best.log {
                    self.best = report.clone();
                }
                self.reports.push(report);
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

/// Tells the peers where the successor of a lost disk is. Without a leader, nothing else would.
pub(super) async fn introduce(node: &Node) {
    if !node.config.lost_disks.is_empty() {
        let request = Request::Introduce(node.config.me.clone());
        let tell = |address: &String| {
            timeout(ANSWER_TIMEOUT, node.peers.call(address, Lane::Control, &request))
        };
        join_all(node.peer_addresses().iter().map(tell)).await;
    }
}

/// Only a member's name is noted, which bounds the list.
pub(crate) fn note_introduction(node: &Node, Member { name, address }: Member) -> Response {
    let membership = node.disk().map(|disk| disk.membership()).unwrap_or_default();
    if membership.nodes().any(|(_, member)| member.name == name) {
        node.introduced.lock().insert(name, address);
    }
    Response::Done
}
