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
    /// Set by a version that understands [`Override::follows_loss`].
    #[n(6)]
    pub can_follow_loss: Option<bool>,
    /// Set if the disk has stored a record with the witness.
    #[n(7)]
    pub has_recorded: Option<bool>,
}

/// An operator's order to continue without the replicas that do not answer.
#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct Override {
    #[n(0)]
    pub floor: Floor,
    /// Too few voters are left to elect anyone, so the receiver becomes the only one. The other
    /// members stay, and their replicas become voters again as they catch up.
    #[n(1)]
    pub as_sole_voter: bool,
    /// The receiver writes the first entry of the new era, although all voters keep their votes.
    #[n(2)]
    pub follows_loss: Option<bool>,
}
