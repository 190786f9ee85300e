//! Changes of membership. A member has a name, and the disk that it runs on has an id.
//!
//! A newcomer drives its own admission by asking again and again. The leader keeps nothing about
//! it outside the log, so a change of leader loses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use openraft::ChangeMembers;
use tokio::time::{Instant, sleep};

use super::Session;
use crate::node::Node;
use crate::peer::{Lane, LeaderRequest, Request, Response, unexpected};
use crate::route::ask_leader;
use crate::types::{Membership, ReplicaId, is_voter};
use crate::{Error, Member};

/// A learner this close to the leader's end becomes a voter.
const PROMOTION_LAG_MAX: u64 = 4096;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long after a marker's commit the voters that a change relies on may take to store it.
const STRAGGLER_WAIT: Duration = Duration::from_millis(1500);
const STRAGGLER_POLL_INTERVAL: Duration = Duration::from_millis(10);

type Change = ChangeMembers<ReplicaId, Member>;

/// Finishes what a deposed leader left half done.
pub(super) async fn finish_changes(session: &Session, node: &Node) -> Infallible {
    loop {
        sleep(CHECK_INTERVAL).await;
        let (membership, id) = (session.disk.membership(), session.disk.id);
        if session.raft.is_leader() && membership.get_joint_config().len() > 1 {
            let _turn = session.membership_change.lock().await;
            session.settled_membership().await.ok();
        }
        if membership.get_node(&id).is_some() && !is_voter(&membership, id) {
            ask_leader(node, session.join_request(node)).await.ok();
        }
    }
}

impl Session {
    pub(super) fn join_request(&self, node: &Node) -> LeaderRequest {
        let is_returning = self.disk.progress.applied().map(|_| true);
        let (member, generation) = (node.config.me.clone(), Some(node.config.generation));
        LeaderRequest::Join { id: self.disk.id, member, is_returning, generation }
    }

    pub(super) async fn join(
        &self,
        node: &Node,
        id: ReplicaId,
        member: Member,
        is_returning: bool,
        generation: u64,
    ) -> Result<Response, Error> {
        let _turn = self.membership_change.lock().await;
        let membership = self.settled_membership().await?;
        let mut rivals = ids_named(&membership, &member.name);
        if rivals.is_empty() {
            return Err(Error::Refused(format!("{:?} to be added as a member", member.name)));
        }
        if membership.get_node(&id) != Some(&member) {
            self.expect_no_running_successor(node, &member, generation, is_returning).await?;
        }
        rivals.remove(&id);
        let voters: BTreeSet<ReplicaId> = membership.voter_ids().collect();
        if membership.get_node(&id) != Some(&member) {
            // A voter that has moved takes its vote to the new address at once.
            if voters.contains(&id) && !self.announce(id, &member) {
                return Ok(Response::StillLearning);
            }
            if membership.nodes().all(|(_, it)| *it != member)
                && let Some(command) =
                    node.duties.get().and_then(|it| it.command_before_move(&member))
            {
                self.propose(node, command).await?;
            }
            let added = Change::SetNodes(BTreeMap::from([(id, member.clone())]));
            self.change(Change::Batch(vec![Change::RemoveNodes(&rivals - &voters), added])).await?;
        }
        if !voters.contains(&id) {
            // After a loss under release 0.1.0, a learner may share only the start of its log with the leader. It
            // leaves to be rebuilt once it notices, and as a voter it could take the majority along.
            if !self.holds_current_term(id)
                || self.lag_entries(id).is_none_or(|lag| lag > PROMOTION_LAG_MAX)
                || !self.announce(id, &member)
            {
                return Ok(Response::StillLearning);
            }
            let mut voters = &voters - &rivals;
            voters.insert(id);
            // The successor may have been down when this learner was admitted.
            self.expect_no_running_successor(node, &member, generation, false).await?;
            if !self.could_commit(&voters).await? {
                return Ok(Response::StillLearning);
            }
            self.change(Change::ReplaceAllVoters(voters)).await?;
        }
        Ok(Response::Done)
    }

    /// A machine that was replaced may boot again, and must not oust its successor. Its id cannot be
    /// banned, because a member's disk may be rolled back to an earlier id. So only a later
    /// generation takes the place of a running replica.
    async fn expect_no_running_successor(
        &self,
        node: &Node,
        member: &Member,
        generation: u64,
        is_returning: bool,
    ) -> Result<(), Error> {
        let membership = self.disk.membership();
        let is_rival = |it: &Member| it.name == member.name && it.address != member.address;
        for (&id, Member { name, address }) in membership.nodes().filter(|(_, it)| is_rival(it)) {
            if id != self.disk.id && is_returning && !self.is_alive(id) {
                // A leader that has only just begun has not heard from anyone yet.
                sleep(CHECK_INTERVAL).await;
            }
            let theirs = if id == self.disk.id {
                Some(node.config.generation)
            } else if self.is_alive(id) {
                match node.peers.call(address, Lane::Control, &Request::Report).await? {
                    Response::Report(report) => report.generation,
                    _ => return Err(unexpected()),
                }
            } else {
                continue;
            };
            if theirs.is_none_or(|theirs| theirs >= generation) {
                let awaited = format!("the replica at {address} to stop, which is {name:?} now");
                return Err(Error::Refused(awaited));
            }
        }
        Ok(())
    }

    /// Whether a majority of `voters` stores a new entry. A change to voters that cannot do so would stop
    /// the log, and could not be taken back. Answers to pings do not show it, because they touch no disk.
    async fn could_commit(&self, voters: &BTreeSet<ReplicaId>) -> Result<bool, Error> {
        let marker = self.write_marker().await?;
        let has_stored = |id: &&ReplicaId| match **id == self.disk.id {
            true => self.disk.log.written_floor().log >= Some(marker),
            false => self.matched_count(**id) > Some(marker.index),
        };
        let deadline = Instant::now() + STRAGGLER_WAIT;
        while voters.iter().filter(has_stored).count() * 2 <= voters.len() {
            if !self.raft.is_leader() {
                return Err(Error::unavailable("this replica has stopped leading"));
            }
            if Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(STRAGGLER_POLL_INTERVAL).await;
        }
        Ok(true)
    }

    /// The new member starts as a learner that does not exist. A replica of that name replaces it.
    pub(super) async fn add_member(
        &self,
        placeholder: ReplicaId,
        member: Member,
    ) -> Result<Response, Error> {
        let _turn = self.membership_change.lock().await;
        if ids_named(&self.settled_membership().await?, &member.name).is_empty() {
            self.change(Change::AddNodes(BTreeMap::from([(placeholder, member)]))).await?;
        }
        Ok(Response::Done)
    }

    pub(super) async fn remove_member(&self, name: &str) -> Result<Response, Error> {
        let _turn = self.membership_change.lock().await;
        let membership = self.settled_membership().await?;
        let leaving = ids_named(&membership, name);
        if leaving.is_empty() {
            return Ok(Response::Done);
        }
        let voters: BTreeSet<ReplicaId> = membership.voter_ids().collect();
        let staying = &voters - &leaving;
        if !self.could_commit(&staying).await? {
            return Err(Error::Refused(format!(
                "without {name:?} no majority of the voters would be up and storing the log; bring the \
                 others back first, check their disks, and let them catch up"
            )));
        }
        let learners = &leaving - &voters;
        if !learners.is_empty() {
            self.change(Change::RemoveNodes(learners)).await?;
        }
        if staying != voters {
            self.change(Change::ReplaceAllVoters(staying)).await?;
        }
        Ok(Response::Done)
    }

    /// The membership, once no change to it is under way.
    async fn settled_membership(&self) -> Result<Membership, Error> {
        let membership = self.disk.membership();
        if !self.raft.is_leader() || *self.disk.applied_membership().membership() != membership {
            return Err(Error::unavailable("no leader with a settled membership"));
        }
        if let [_, .., new_voters] = membership.get_joint_config().as_slice() {
            self.change(Change::ReplaceAllVoters(new_voters.clone())).await?;
        }
        Ok(self.disk.membership())
    }

    async fn change(&self, change: Change) -> Result<(), Error> {
        tracing::info!(?change, "changing the membership");
        self.raft.change_membership(change, false).await.map(drop).map_err(Error::unavailable)
    }
}

fn ids_named(membership: &Membership, name: &str) -> BTreeSet<ReplicaId> {
    membership.nodes().filter(|(_, member)| member.name == name).map(|(id, _)| *id).collect()
}
