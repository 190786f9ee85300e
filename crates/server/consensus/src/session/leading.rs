//! What a replica does for the others while it leads.

use std::time::Duration;

use bytes::Bytes;
use openraft::{LogIdOptionExt, ReadPolicy};

use super::Session;
use crate::Error;
use crate::node::Node;
use crate::peer::{LeaderRequest, Response};
use crate::types::{LogId, Membership, ReplicaId, term_of};

/// A peer counts as alive while its last answer to a ping is younger than this.
const ALIVE_FOR: Duration = Duration::from_secs(1);

impl Session {
    /// On a replica that does not lead, this fails as unavailable.
    pub async fn lead(&self, node: &Node, request: LeaderRequest) -> Result<Response, Error> {
        match request {
            LeaderRequest::Propose(command) => {
                self.propose(node, command).await.map(Response::Reply)
            }
            LeaderRequest::ReadIndex => self.read_index().await.map(Response::Position),
            LeaderRequest::Marker => {
                let marker = self.write_marker().await?;
                // The replica that asked may be the one that left the ticket.
                *node.held_ticket.lock() = None;
                node.held_standing_tickets.lock().clear();
                Ok(Response::Position(marker))
            }
            LeaderRequest::Join { id, member, is_returning, generation } => {
                self.join(node, id, member, is_returning == Some(true), generation.unwrap_or(0))
                    .await
            }
            LeaderRequest::AddMember(member) => {
                self.add_member(node.new_replica_id(), member).await
            }
            LeaderRequest::RemoveMember(name) => self.remove_member(&name).await,
        }
    }

    async fn read_index(&self) -> Result<LogId, Error> {
        let read = self.raft.get_read_linearizer(ReadPolicy::ReadIndex).await;
        let committed = *read.map_err(Error::unavailable)?.read_log_id().log_id();
        // Nobody has seen more than the only member has applied. So its reads need not wait for a
        // commit that the witness has yet to note.
        let is_alone = |membership: &Membership| membership.nodes().count() == 1;
        let has_no_peer = is_alone(&self.disk.membership())
            && is_alone(self.disk.applied_membership().membership());
        Ok(self.disk.progress.applied().filter(|_| has_no_peer).unwrap_or(committed))
    }

    pub(super) async fn propose(&self, node: &Node, command: Bytes) -> Result<Bytes, Error> {
        // Proposers give up and come from every replica, so the log itself is what is measured.
        let (count, size_bytes) = self.disk.log.backlog(self.disk.progress.applied());
        let (queued_count, queued_bytes) = self.proposals.backlog();
        let (count, size_bytes) = (count + queued_count, size_bytes + queued_bytes);
        let config = &node.config;
        if count >= config.pending_count_max as u64 || size_bytes >= config.pending_bytes_max as u64
        {
            return Err(Error::Overloaded);
        }
        let reply = self.proposals.push(command).await;
        reply.map_err(|_| Error::unavailable("this replica has stopped leading"))?
    }

    pub(super) async fn write_marker(&self) -> Result<LogId, Error> {
        Ok(self.raft.write_blank().await.map_err(Error::unavailable)?.log_id)
    }

    /// How many entries the peer is known to hold.
    pub(super) fn matched_count(&self, id: ReplicaId) -> Option<u64> {
        self.metrics(|metrics| Some(metrics.replication.as_ref()?.get(&id)?.next_index()))
    }

    /// Whether the peer is known to hold an entry of this leader's term.
    pub(super) fn holds_current_term(&self, id: ReplicaId) -> bool {
        self.metrics(|metrics| {
            let matched = metrics.replication.as_ref().and_then(|peers| *peers.get(&id)?);
            matched.is_some_and(|matched| term_of(&matched) == metrics.vote.leader_id.term)
        })
    }

    pub fn lag_entries(&self, id: ReplicaId) -> Option<u64> {
        Some(self.disk.last_log_id().next_index().saturating_sub(self.matched_count(id)?))
    }

    pub fn silent_ms(&self, id: ReplicaId) -> Option<u64> {
        let heard = self.pongs.lock().get(&id).copied().filter(|_| self.raft.is_leader());
        heard.map(|heard| heard.elapsed().as_millis() as u64)
    }

    pub(super) fn is_alive(&self, id: ReplicaId) -> bool {
        self.pongs.lock().get(&id).is_some_and(|heard| heard.elapsed() < ALIVE_FOR)
    }
}
