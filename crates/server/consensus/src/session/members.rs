//! Changes of membership. A member has a name, and the disk that it runs on has an id.
//!
//! A newcomer drives its own admission by asking again and again. The leader keeps nothing about
//! it outside the log, so a change of leader loses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use openraft::ChangeMembers;
use tokio::time::sleep;

use super::Session;
use crate::node::Node;
use crate::peer::{LeaderRequest, Response};
use crate::route::ask_leader;
use crate::types::{Membership, ReplicaId, is_voter};
use crate::{Error, Member};

/// A learner this close to the leader's end becomes a voter.
const PROMOTION_LAG_MAX: u64 = 4096;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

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
        LeaderRequest::Join { id: self.disk.id, member: node.config.me.clone(), is_returning }
    }

    pub(super) async fn join(
        &self,
        id: ReplicaId,
        member: Member,
        is_returning: bool,
    ) -> Result<Response, Error> {
        let _turn = self.membership_change.lock().await;
        let membership = self.settled_membership().await?;
        let mut rivals = ids_named(&membership, &member.name);
        if rivals.is_empty() {
            return Err(Error::Refused(format!("{:?} to be added as a member", member.name)));
        }
        if is_returning && membership.get_node(&id) != Some(&member) {
            self.expect_no_running_rival(&membership, &member).await?;
        }
        rivals.remove(&id);
        let voters: BTreeSet<ReplicaId> = membership.voter_ids().collect();
        if membership.get_node(&id) != Some(&member) {
            // A voter that has moved takes its vote to the new address at once.
            if voters.contains(&id) && !self.announce(id, &member) {
                return Ok(Response::StillLearning);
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
            self.change(Change::ReplaceAllVoters(voters)).await?;
        }
        Ok(Response::Done)
    }

    /// A machine that was replaced may boot again, and must not oust its successor. Its id cannot be
    /// banned, because a member's disk may be rolled back to an earlier id.
    async fn expect_no_running_rival(
        &self,
        membership: &Membership,
        member: &Member,
    ) -> Result<(), Error> {
        let is_rival = |it: &Member| it.name == member.name && it.address != member.address;
        let rivals = Vec::from_iter(membership.nodes().filter(|(_, it)| is_rival(it)));
        let running = || rivals.iter().find(|(id, _)| **id == self.disk.id || self.is_alive(**id));
        if !rivals.is_empty() && running().is_none() {
            // A leader that has only just begun has not heard from anyone yet.
            sleep(CHECK_INTERVAL).await;
        }
        running().map_or(Ok(()), |(_, Member { name, address })| {
            Err(Error::Refused(format!("the replica at {address} to stop, which is {name:?} now")))
        })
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
        // A leader that has only just begun has not heard from anyone yet.
        sleep(CHECK_INTERVAL).await;
        let alive = staying.iter().filter(|id| **id == self.disk.id || self.is_alive(**id)).count();
        if alive * 2 <= staying.len() {
            return Err(Error::Refused(format!(
                "without {name:?} no majority of the voters would be up; bring the others back first"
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
