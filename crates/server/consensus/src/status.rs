//! What a replica knows of itself and its cluster.

use crate::Member;

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It orders the log.
    Leader,
    /// It follows a leader, or is looking for one.
    Follower,
    /// It has started and not yet caught up. Its state is a true, but perhaps old, prefix.
    Recovering,
    /// Its disk is empty or damaged, or its state differs from its peers'. It waits for a copy
    /// of theirs, and nothing may be answered from its state.
    Rebuilding,
    /// Its disk fails or is full. It keeps trying to come back.
    Failed,
    /// It was shut down.
    Stopped,
}

impl Role {
    /// Whether it has caught up since it started, and takes proposals and read barriers.
    pub fn is_ready(self) -> bool {
        matches!(self, Self::Leader | Self::Follower)
    }
}

/// The slowly changing part of a replica's view.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// This replica's role.
    pub role: Role,
    /// The leader, if one is known.
    pub leader: Option<Member>,
    /// Raft's term, which rises with each election.
    pub term: u64,
    /// For a replica that is not ready: what it waits for, in words for an operator.
    pub waiting_for: Option<String>,
}

/// One member, as this replica sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    /// Its name and address.
    pub member: Member,
    /// The id of the disk that the member runs on.
    pub replica_id: u64,
    /// False while it is a learner.
    pub is_voter: bool,
    /// Entries that it lacks. Only the leader knows.
    pub lag_entries: Option<u64>,
    /// Time since it last answered. Only the leader knows.
    pub silent_ms: Option<u64>,
}
