//! The messages between replicas.
//!
//! A replica skips unknown fields and refuses unknown requests, so neither needs a new version.

use std::ops::RangeInclusive;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use trunkline_model::codec::{self, Extensible};

use super::{Report, StandingRequest, StandingTicket};
use crate::duties::Ability;
use crate::encoding::mirror;
use crate::types::{Entry, LogId, ReplicaId, Types, Vote};
use crate::{Digest, Error, Member, Software};

/// The oldest version that a peer may have, and this replica's own. Peers connect if their ranges
/// overlap.
pub(crate) const VERSIONS: RangeInclusive<u32> = 3..=3;

/// The first frame of a connection. It is answered with a [`Welcome`].
#[derive(Encode, Decode)]
pub(crate) struct Hello {
    #[n(0)]
    pub oldest_version: u32,
    #[n(1)]
    pub newest_version: u32,
    #[n(2)]
    pub cluster_id: String,
    #[n(3)]
    pub purpose: Extensible<Purpose>,
}

#[derive(Encode, Decode)]
pub(crate) struct Welcome {
    /// Why the connection is refused, if it is.
    #[n(0)]
    pub refusal: Option<String>,
}

/// A request or an outcome, with the number that pairs the two.
#[derive(Encode, Decode)]
pub(crate) struct Numbered<T> {
    #[n(0)]
    pub number: u64,
    #[n(1)]
    pub body: Extensible<T>,
}

impl<T> Numbered<T> {
    pub fn new(number: u64, body: T) -> Self {
        Numbered { number, body: Extensible::Known(body) }
    }
}

#[derive(Encode, Decode)]
pub(crate) struct SnapshotPart {
    /// `None` ends the snapshot.
    #[cbor(n(0), with = "codec::foreign")]
    pub chunk: Option<Bytes>,
}

#[derive(Encode, Decode)]
pub(crate) enum Purpose {
    #[n(0)]
    Calls,
    #[n(1)]
    Snapshot {
        #[n(0)]
        to: ReplicaId,
        #[cbor(n(1), with = "mirror")]
        vote: Vote,
    },
    /// Fetches a snapshot from a replica that waits behind the guard.
    #[n(2)]
    BorrowSnapshot,
}

#[derive(Encode, Decode)]
pub(crate) enum Request {
    /// It names the receiver, because a successor has its predecessor's address.
    #[n(0)]
    Raft {
        #[n(0)]
        to: ReplicaId,
        #[n(1)]
        request: RaftRequest,
    },
    #[n(1)]
    Leader(#[n(0)] LeaderRequest),
    #[n(2)]
    Report,
    // Variants 3 and 4 are retired.
    /// Which version the replica runs. It answers whatever state its disk is in.
    #[n(5)]
    Software,
    /// How well the replica would lead.
    #[n(6)]
    Fitness,
    /// From a replica that is stopping. It is answered with [`Response::TicketHeld`].
    #[n(7)]
    HoldTicket {
        #[n(0)]
        holder: ReplicaId,
        #[n(1)]
        number: u64,
        #[n(2)]
        epoch: super::recovery::Epoch,
    },
    /// From a replica that has started. `run` is drawn at random for each start.
    #[n(8)]
    ConfirmTicket {
        #[n(0)]
        number: u64,
        #[n(1)]
        run: u64,
    },
    /// Asks for the entries that follow one of the sender's. It is answered with [`Response::Lent`].
    #[n(9)]
    Borrow {
        #[cbor(n(0), with = "mirror")]
        after: LogId,
    },
    /// Has the replica try a leader's work.
    #[n(10)]
    Ability,
    /// Like [`Request::HoldTicket`], during an election.
    #[n(11)]
    HoldTicketWithoutLeader {
        #[n(0)]
        holder: ReplicaId,
        #[n(1)]
        number: u64,
        #[n(2)]
        epoch: super::recovery::Epoch,
    },
    #[n(12)]
    StandingTicket {
        #[n(0)]
        holder: ReplicaId,
        #[n(1)]
        request: StandingRequest,
    },
    /// Tests the network.
    #[n(13)]
    Probe {
        #[n(0)]
        to: ReplicaId,
        #[cbor(n(1), with = "codec::foreign")]
        padding: Bytes,
        /// The id and the address of a replica that the receiver must probe before it answers.
        #[n(2)]
        call_back: Option<(ReplicaId, String)>,
    },
    /// From the successor of a lost disk, which no leader has made known yet.
    #[n(20)]
    Introduce(#[n(0)] Member),
    /// For whatever runs on top of the log. It is answered with [`Response::Reply`].
    #[n(100)]
    Question(#[cbor(n(0), with = "codec::foreign")] Bytes),
}

#[derive(Encode, Decode)]
pub(crate) enum RaftRequest {
    #[n(0)]
    Append(#[cbor(n(0), with = "mirror")] AppendEntriesRequest<Types>),
    #[n(1)]
    PreVote(#[cbor(n(0), with = "mirror")] VoteRequest<Types>),
    #[n(2)]
    Vote(#[cbor(n(0), with = "mirror")] VoteRequest<Types>),
    #[n(3)]
    TransferLeader(#[cbor(n(0), with = "mirror")] TransferLeaderRequest<Types>),
    /// From the leader of this term. The answer waits for no disk.
    #[n(4)]
    Ping {
        #[n(0)]
        term: u64,
        /// How far the leader has applied the log.
        #[cbor(n(1), with = "mirror")]
        applied: Option<LogId>,
    },
    #[n(5)]
    DigestAt(#[cbor(n(0), with = "mirror")] LogId),
}

/// What only a leader can do.
#[derive(Clone, Encode, Decode)]
pub(crate) enum LeaderRequest {
    #[n(0)]
    Propose(#[cbor(n(0), with = "codec::foreign")] Bytes),
    #[n(1)]
    ReadIndex,
    /// Commit a new, blank entry.
    #[n(2)]
    Marker,
    /// Take the next step towards making this replica the voter of its name.
    #[n(3)]
    Join {
        #[n(0)]
        id: ReplicaId,
        #[n(1)]
        member: Member,
        /// Set if the replica has been a member under this id.
        #[n(2)]
        is_returning: Option<bool>,
        /// See [`Config::generation`](crate::Config::generation).
        #[n(3)]
        generation: Option<u64>,
    },
    #[n(4)]
    AddMember(#[n(0)] Member),
    #[n(5)]
    RemoveMember(#[n(0)] String),
}

#[derive(Encode, Decode)]
pub(crate) enum Response {
    #[n(0)]
    Done,
    #[n(1)]
    Appended(#[cbor(n(0), with = "mirror")] Option<LogId>),
    #[n(2)]
    Conflict {
        #[cbor(n(0), with = "mirror")]
        at: LogId,
        #[cbor(n(1), with = "mirror")]
        hint: Option<Vec<LogId>>,
    },
    #[n(3)]
    HigherVote(#[cbor(n(0), with = "mirror")] Vote),
    #[n(4)]
    Voted(#[cbor(n(0), with = "mirror")] VoteResponse<Types>),
    #[n(5)]
    Transferred(#[cbor(n(0), with = "mirror")] TransferLeaderResponse<Types>),
    #[n(6)]
    Digest(#[cbor(n(0), with = "minicbor::bytes")] Option<Digest>),
    #[n(7)]
    Reply(#[cbor(n(0), with = "codec::foreign")] Bytes),
    #[n(8)]
    Position(#[cbor(n(0), with = "mirror")] LogId),
    #[n(9)]
    StillLearning,
    #[n(10)]
    Report(#[n(0)] Report),
    /// A run of a long reply's bytes. The last run comes as `Reply`.
    #[n(11)]
    ReplyPart(#[cbor(n(0), with = "codec::foreign")] Bytes),
    #[n(12)]
    Software {
        #[n(0)]
        name: String,
        #[n(1)]
        software: Software,
    },
    #[n(13)]
    Fitness(#[n(0)] Fitness),
    #[n(14)]
    TicketHeld {
        #[n(0)]
        leads: bool,
    },
    #[n(15)]
    Lent {
        /// The term of the last entry of the lender's whole log.
        #[n(0)]
        term: u64,
        #[cbor(n(1), with = "mirror")]
        entries: Vec<Entry>,
        /// How far the lender's snapshot would reach.
        #[cbor(n(2), with = "mirror")]
        applied: Option<LogId>,
    },
    #[n(16)]
    Ability(#[n(0)] Ability),
    #[n(18)]
    StandingTicket(#[n(0)] StandingTicket),
}

/// What a leader wants to know before it hands over to a replica.
#[derive(Encode, Decode)]
pub(crate) struct Fitness {
    #[n(0)]
    pub is_starved: bool,
    #[n(1)]
    pub is_preferred: bool,
    #[cbor(n(2), with = "mirror")]
    pub applied: Option<LogId>,
}

impl Response {
    pub fn position(self) -> Result<LogId, Error> {
        match self {
            Self::Position(log_id) => Ok(log_id),
            _ => Err(unexpected()),
        }
    }

    pub fn from_append_result(result: AppendResult<Types>) -> Self {
        match result {
            Ok(matching) => Self::Appended(matching),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { at: log_id, hint: hint.map(|hint| hint.log_ids) }
            }
        }
    }

    pub fn append_result(self) -> Result<AppendResult<Types>, Error> {
        match self {
            Self::Appended(matching) => Ok(Ok(matching)),
            Self::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote))),
            Self::Conflict { at, hint } => {
                Ok(Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) }))
            }
            _ => Err(unexpected()),
        }
    }
}

pub(crate) fn unexpected() -> Error {
    Error::unavailable("a peer's answer does not fit the question")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use openraft::EntryPayload;

    use super::*;
    use crate::encoding::{decode, encode};
    use crate::log::Header;
    use crate::peer::{Epoch, Floor, Ticket};
    use crate::state_machine::Meta;
    use crate::types::{Command, Membership, StoredMembership, log_id};

    fn hex<T: Encode<()> + for<'b> Decode<'b, ()>>(value: T) -> String {
        let bytes = encode(&value);
        assert_eq!(encode(&decode::<T>(&bytes).unwrap()), bytes);
        format!("{bytes:x}")
    }

    #[test]
    fn a_ping_of_the_last_release_is_understood() {
        let ping = decode(&[0x82, 0x04, 0x81, 0x02]).unwrap();
        assert!(matches!(ping, RaftRequest::Ping { term: 2, applied: None }));
    }

    /// Deployed replicas have written these bytes and send them, so never change a line.
    #[test]
    fn messages_and_records_keep_their_encodings() {
        let (vote, id) = (Vote::new_committed(2, 3), |index| Some(log_id(2, index)));
        let member = Member { name: "a".into(), address: "b".into() };
        let members = BTreeMap::from([(3, member.clone())]);
        let membership = Membership::new(vec![[3].into()], members).unwrap();
        let payloads = [
            EntryPayload::Blank,
            EntryPayload::Normal(Command("c".into())),
            EntryPayload::Membership(membership.clone()),
        ];
        let entries = payloads.map(|payload| Entry { log_id: log_id(2, 5), payload }).into();
        let append =
            AppendEntriesRequest { vote, prev_log_id: id(4), entries, leader_commit: id(1) };
        let ballot = VoteRequest { vote, last_log_id: id(4), leadership_transfer_from: Some(vote) };
        let raft = |request| Numbered::new(1, Request::Raft { to: 3, request });
        let answer = |response| Numbered::new(1, Ok::<_, Error>(response));
        let purpose = Extensible::Known(Purpose::Snapshot { to: 3, vote });
        let (cluster_id, name) = (|| "x".to_owned(), || "a".to_owned());
        let stored = StoredMembership::new(id(0), membership.clone());
        let report = Report {
            member,
            id: Some(3),
            term: 2,
            log: id(4),
            membership,
            has_leader: true,
            has_recorded: None,
            lost_disks: None,
            generation: None,
        };
        let software = Software { version: "1".into(), feature_level: 1, client_port: None };
        let actual = [
            hex(Hello { oldest_version: 2, newest_version: 2, cluster_id: cluster_id(), purpose }),
            hex(raft(RaftRequest::Append(append))),
            hex(raft(RaftRequest::Vote(ballot))),
            hex(raft(RaftRequest::TransferLeader(TransferLeaderRequest::new(vote, 4, id(4))))),
            hex(Numbered::new(1, Request::Leader(LeaderRequest::Propose("c".into())))),
            hex(answer(Response::Conflict { at: log_id(2, 4), hint: Some(vec![log_id(1, 1)]) })),
            hex(answer(Response::Voted(VoteResponse::new(vote, id(4), true)))),
            hex(answer(Response::Report(report))),
            hex(answer(Response::Software { name: name(), software })),
            hex(Numbered::new(1, Err::<Response, _>(Error::unavailable("e")))),
            hex(SnapshotPart { chunk: Some("c".into()) }),
            hex(Meta { cluster_id: cluster_id(), applied: id(4), membership: stored }),
            hex(Header {
                ticket: None,
                cluster_id: cluster_id(),
                name: name(),
                replica_id: 3,
                vote: Some(vote),
                committed: id(4),
                purged: id(1),
                last: id(5),
                has_recorded: None,
            }),
        ];
        let pinned = [
            "840202617882018203830203f5",
            "82018200820382008184830203f582020483828202058200808282020582018141638282020582028182818103a1038261616162820201",
            "82018200820382028183830203f5820204830203f5",
            "82018200820382038183830203f504820204",
            "82018201818200814163",
            "8201820082028282020481820101",
            "8201820082048183830203f5f5820204",
            "82018200820a81868261616162030282020482818103a1038261616162f5",
            "82018200820c82616182613101",
            "820182018201816165",
            "814163",
            "8361788202048282020082818103a1038261616162",
            "876178616103830203f5820204820201820205",
        ];
        assert_eq!(actual, pinned);

        let epoch = Epoch { term: 2, membership: id(0) };
        let ticket =
            Ticket { number: 7, floor: Floor { term: 2, log: id(4) }, holders: vec![name()] };
        let actual = [
            hex(Numbered::new(1, Request::HoldTicket { holder: 3, number: 7, epoch })),
            hex(answer(Response::TicketHeld { leads: true })),
            hex(Numbered::new(1, Request::ConfirmTicket { number: 7, run: 8 })),
            hex(ticket),
        ];
        assert_eq!(
            actual,
            [
                "820182078303078202820200",
                "82018200820e81f5",
                "82018208820708",
                "83078202820204816161"
            ]
        );
    }
}
