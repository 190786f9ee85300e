//! The messages with which replicas recover. The module `guard` explains how they are used.

use minicbor::{Decode, Encode};

use crate::Member;
use crate::encoding::mirror;
use crate::types::{LogId, Membership, ReplicaId};

/// At least as strict as every promise that the replica made before it started.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct Floor {
    #[n(0)]
    pub term: u64,
    #[cbor(n(1), with = "mirror")]
    pub log: Option<LogId>,
}

impl Floor {
    /// The lowest floor that is as strict as both.
    pub fn raised_to(self, other: Floor) -> Floor {
        Floor { term: self.term.max(other.term), log: self.log.max(other.log) }
    }
}

/// How far a replica is. An empty or damaged disk reports nothing but its name and address.
#[derive(Clone, Default, Encode, Decode)]
pub(crate) struct Report {
    #[n(0)]
    pub member: Member,
    #[n(1)]
    pub id: Option<ReplicaId>,
    #[n(2)]
    pub term: u64,
    /// `None` also for a learner: its log counts towards no commit, and it could not lead with it.
    #[cbor(n(3), with = "mirror")]
    pub log: Option<LogId>,
    #[cbor(n(4), with = "mirror")]
    pub membership: Membership,
    #[n(5)]
    pub has_leader: bool,
    // Field 6 is retired.
    /// Set if the disk has stored a record with the witness.
    #[n(7)]
    pub has_recorded: Option<bool>,
    /// See [`Config::lost_disks`](crate::Config::lost_disks).
    #[n(8)]
    pub lost_disks: Option<Vec<ReplicaId>>,
    /// See [`Config::generation`](crate::Config::generation).
    #[n(9)]
    pub generation: Option<u64>,
}

impl Report {
    /// Only the member's own disk, or a disk that has taken its place at its address, answers for it. A
    /// disk of its name elsewhere, even an empty one, does not show that the member's disk is gone.
    /// That takes the operator's word.
    pub fn answers_for(&self, id: ReplicaId, member: &Member) -> bool {
        let is_declared_lost = self.lost_disks.as_ref().is_some_and(|ids| ids.contains(&id));
        self.id == Some(id)
            || self.member == *member
            || self.member.name == member.name && is_declared_lost
    }
}

/// What a replica leaves on its disk when it stops. The module `guard::ticket` explains it.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Ticket {
    /// Drawn at random.
    #[n(0)]
    pub number: u64,
    #[n(1)]
    pub floor: Floor,
    /// The holders' addresses.
    #[n(2)]
    pub holders: Vec<String>,
}

/// What a running replica leaves with its peers. The module `guard::standing` explains it.
#[derive(Clone, Encode, Decode)]
pub(crate) struct StandingTicket {
    #[n(0)]
    pub owner: ReplicaId,
    /// Drawn at random.
    #[n(1)]
    pub number: u64,
    #[n(2)]
    pub epoch: Epoch,
    #[n(3)]
    pub floor: Floor,
    /// The holders' ids and addresses.
    #[n(4)]
    pub holders: Vec<(ReplicaId, String)>,
}

/// What the owner of a standing ticket asks of a holder.
#[derive(Clone, Encode, Decode)]
pub(crate) enum StandingRequest {
    /// Whether the peer could hold a ticket.
    #[n(0)]
    RollCall,
    #[n(1)]
    Hold(#[n(0)] StandingTicket),
    #[n(2)]
    Renew {
        #[n(0)]
        owner: ReplicaId,
        #[n(1)]
        number: u64,
    },
    #[n(3)]
    Withdraw {
        #[n(0)]
        number: u64,
    },
    /// From a replica that has started, and does not know whether it had a ticket.
    #[n(4)]
    Find {
        #[n(0)]
        owner: ReplicaId,
    },
    /// It is answered with the holder's newest entry. `run` is drawn at random for each start.
    #[n(5)]
    Confirm {
        #[n(0)]
        owner: ReplicaId,
        #[n(1)]
        number: u64,
        #[n(2)]
        run: u64,
    },
}

/// A term, and the entry that set the membership.
#[derive(Clone, Copy, PartialEq, Encode, Decode)]
pub(crate) struct Epoch {
    #[n(0)]
    pub term: u64,
    #[cbor(n(1), with = "mirror")]
    pub membership: Option<LogId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_machine_answers_only_for_its_own_members_disk_that_was_declared_lost() {
        let member =
            |name: &str, address: &str| Member { name: name.into(), address: address.into() };
        let report =
            Report { member: member("a", "new"), lost_disks: Some(vec![7]), ..Report::default() };
        assert!(report.answers_for(7, &member("a", "old")));
        assert!(!report.answers_for(8, &member("a", "old")));
        assert!(!report.answers_for(7, &member("b", "old")));
    }
}
