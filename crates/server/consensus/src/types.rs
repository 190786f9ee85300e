//! The types that `openraft` is instantiated with.

use std::{fmt, io};

use bytes::Bytes;
use openraft::alias;

use crate::{Member, Position};

/// Identifies the disk that a member runs on. A member that starts with an empty disk gets a new id.
pub(crate) type ReplicaId = u64;

/// No replica has this id, so a vote for it closes a term to every candidate.
const NOBODY: ReplicaId = 0;

#[derive(Clone)]
pub(crate) struct Command(pub Bytes);

// Commands hold users' files and secrets, and `openraft` logs what it can print.
impl fmt::Debug for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = Bytes,
        NodeId = ReplicaId,
        Node = Member,
        // One leader a term, as in the Raft paper; the guard's argument relies on it.
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, ReplicaId>,
        Responder<T> = openraft::impls::OneshotResponder<Self, T>,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;

pub(crate) fn log_id(term: u64, index: u64) -> LogId {
    LogId::new(term.into(), index)
}

pub(crate) fn term_of(log_id: &LogId) -> u64 {
    log_id.committed_leader_id().term
}

pub(crate) fn position_of(log_id: LogId) -> Position {
    Position { term: term_of(&log_id), index: log_id.index }
}

/// Accepts the leader of `term`, and grants a vote only in a later term.
pub(crate) fn spent_vote(term: u64) -> Vote {
    Vote::new(term, NOBODY)
}

pub(crate) fn is_voter(membership: &Membership, id: ReplicaId) -> bool {
    membership.get_joint_config().iter().any(|voters| voters.contains(&id))
}

/// Whether one replica is a majority by itself, of either half of a joint membership.
pub(crate) fn has_sole_voter(membership: &Membership) -> bool {
    membership.get_joint_config().iter().any(|voters| voters.len() == 1)
}

/// Whether those for whom `counts` holds are a majority, of both halves of a joint membership.
pub(crate) fn is_quorum(membership: &Membership, counts: impl Fn(ReplicaId) -> bool) -> bool {
    let mut halves = membership.get_joint_config().iter();
    halves.all(|voters| voters.iter().filter(|id| counts(**id)).count() * 2 > voters.len())
}

/// The kind of error that makes a replica replace its disk's contents from its peers.
pub(crate) fn damaged(what: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.to_string())
}
