//! The state machine's answer to a command.

use std::io;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use trunkline_model::{ChangeId, EventNumber, RepoPath, Seq, VersionNumber};

use crate::UploadNumber;
use crate::tables::{decode, encode};

/// The answer to a command.
pub type Reply = Result<Outcome, Refusal>;

/// The result of a command that was not refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub enum Outcome {
    /// The stack has landed, and this is its last number. Below feature level 4, it may have landed
    /// earlier.
    #[n(0)]
    Landed(#[n(0)] Seq),
    /// The token serial that was given out.
    #[n(1)]
    Serial(#[n(0)] u64),
    /// There is nothing to report.
    #[n(2)]
    Done,
    /// The number that an upload was given.
    #[n(3)]
    Uploaded(#[n(0)] UploadNumber),
    /// A command about a draft has taken effect, now or earlier.
    #[n(4)]
    Drafted(#[n(0)] DraftReceipt),
    /// Another copy of the stack has landed, and this is its last number.
    #[n(5)]
    LandedEarlier(#[n(0)] Seq),
}

/// Why a command was refused. A refused land takes no number and leaves its change ids unused.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode, thiserror::Error)]
pub enum Refusal {
    /// The token behind the command has been revoked.
    #[n(0)]
    #[error("the token has been revoked; ask an administrator for a new one")]
    TokenRevoked,
    /// The change id has landed as this number, with other file changes.
    #[n(1)]
    #[error("the change id {:?} landed as {} with other file changes; use a new id", .0.as_str(), .1)]
    ChangeIdReused(#[n(0)] ChangeId, #[n(1)] Seq),
    /// The change has landed as this number, but the stack has not landed as a whole.
    #[n(2)]
    #[error(
        "the change {:?} has landed as {}, but not with this whole stack; pull, then land only the \
         changes that are left",
        .0.as_str(), .1
    )]
    PartlyLanded(#[n(0)] ChangeId, #[n(1)] Seq),
    /// The base is beyond the head.
    #[n(3)]
    #[error(
        "the base {base} does not exist yet, as the head is {head}; land on a number that you have read"
    )]
    UnknownBase {
        /// The land's base.
        #[n(0)]
        base: Seq,
        /// The newest number.
        #[n(1)]
        head: Seq,
    },
    /// Lands after the base touched these paths, which are in order.
    #[n(4)]
    #[error("lands after the base touched the same paths; pull, then land again")]
    Conflict(#[n(0)] Vec<PathConflict>),
    /// The change to this path does not fit the files at the head.
    #[n(5)]
    #[error("{:?} {}", .0.to_string(), .1)]
    Misfit(#[n(0)] RepoPath, #[n(1)] Misfit),
    /// There is no room for another fragment now.
    #[n(6)]
    #[error("too many long lands are under way; retry shortly")]
    StagingFull,
    /// A long land's last fragment came, but some earlier fragments are not there.
    #[n(7)]
    #[error("a long land was interrupted; send it again")]
    FragmentsMissing,
    /// The command needs this feature level, and the cluster has not reached it.
    #[n(8)]
    #[error("this request needs feature level {0}; finish upgrading the replicas, then retry")]
    FeatureNotEnabled(#[n(0)] u32),
    /// Another entry has taken the [turn](crate::EntryHeader::turn) that this entry names.
    #[n(9)]
    #[error("other large lands are being judged; retry shortly")]
    TurnTaken,
    /// An upload that the land needs has expired since the proposer looked.
    #[n(10)]
    #[error("some uploaded contents have just expired; send the land again")]
    UploadExpired,
    /// Lands after the base touched these paths, which the land asserts to be unchanged.
    #[n(11)]
    #[error(
        "lands after the base touched paths that must be unchanged; read them again, then land on a newer base"
    )]
    Stale(#[n(0)] Vec<PathConflict>),
    /// A policy or a block that concerns the land has changed since the proposer judged the land.
    #[n(12)]
    #[error("the policies keep changing while the land is judged; send it again")]
    PolicyChanged,
    /// A draft's record is no longer the one that the proposer read.
    #[n(13)]
    #[error("the draft has changed meanwhile; look at it, then try again")]
    DraftChanged,
    /// The draft's change id has landed as this number.
    #[n(14)]
    #[error(
        "this change has landed as {0}, so its draft can no longer change; use a new change id"
    )]
    DraftLanded(#[n(0)] Seq),
    /// The draft has no room for more records from this caller.
    #[n(15)]
    #[error(
        "the draft has too many versions, comments or reviewers; a vote without comments may still \
         fit, or else continue under a new change id"
    )]
    DraftFull,
    /// A land has the id of this draft, and other files than the draft's newest version.
    #[n(16)]
    #[error(
        "the change id {:?} belongs to a draft with other files; save these files as a version of \
         that draft first, or use another id",
        .0.as_str()
    )]
    ChangeIdOfDraft(#[n(0)] ChangeId),
    /// Another copy of this attempt has been refused.
    #[n(17)]
    #[error(
        "this very request has been refused before; to try again, send it with a new `retry_id`"
    )]
    RefusedBefore,
    /// A content has been purged since the proposer checked those of a land or a save.
    #[n(140)]
    #[error("an administrator has just purged a content; send the request again")]
    PurgedMeanwhile,
    /// Since the maker of a purge looked, the history may have come to need one of its objects.
    #[n(141)]
    #[error("large files keep landing or being saved while the purge is checked; try again")]
    PurgeOutdated,
    /// A new branch or tag clashes with the one that this text names.
    #[n(80)]
    #[error(
        "the name clashes with {0}; choose another, because no name is used twice, in any letter case, or as both a name and a folder of names"
    )]
    NameTaken(#[n(0)] String),
    /// The command names a branch or a tag that does not exist.
    #[n(81)]
    #[error(
        "there is no such branch or tag; `trunkline branch list` and `trunkline tag list` show them"
    )]
    UnknownRelease,
    /// The land or the draft is for a closed branch.
    #[n(82)]
    #[error("the branch is closed, and takes no more changes; use an open branch")]
    BranchClosed,
    /// The land would take its branch beyond [`BRANCH_WEIGHT_MAX`](crate::BRANCH_WEIGHT_MAX).
    #[n(83)]
    #[error(
        "the lands of one branch may change {} files in all; create a branch at a newer trunk number",
        crate::BRANCH_WEIGHT_MAX
    )]
    BranchFull,
    /// The proposer of a land on a branch has found that the land does not fit the files at its base.
    #[n(84)]
    #[error("{0}")]
    MisfitAtBase(#[n(0)] String),
    /// A new branch's base is on another branch.
    #[n(85)]
    #[error(
        "no branch starts from a branch; create it at a trunk number, and pick the fixes onto it"
    )]
    BranchOfBranch,
    /// Every branch number has been given out.
    #[n(86)]
    #[error("this trunk has had 16 million branches, and can have no more")]
    TooManyBranches,
    /// A sign-in asks for a name that another person, or an administrator's token, has had.
    #[n(130)]
    #[error("the name belongs to somebody else")]
    NameHeld,
}

/// A path of a land that another land touched after the base.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct PathConflict {
    /// The path, as the refused land names it.
    #[n(0)]
    pub path: RepoPath,
    /// The newest land that touched the path, or a path above or beneath it.
    #[n(1)]
    pub touched_by: Seq,
}

/// How a change fails to fit the files at the head. Nothing is ever deleted implicitly.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode, thiserror::Error)]
pub enum Misfit {
    /// The change deletes a path at which there is nothing.
    #[n(0)]
    #[error("cannot be deleted, because there is no such file at the head")]
    DeletesNothing,
    /// The change deletes a folder.
    #[n(1)]
    #[error("is a folder; delete each of the files in it")]
    DeletesFolder,
    /// The change writes beneath this file.
    #[n(2)]
    #[error("lies beneath the file {:?}; delete that too", .0.to_string())]
    BeneathFile(#[n(0)] RepoPath),
    /// The change writes a file over a folder that still holds this many files.
    #[n(3)]
    #[error("is a folder with {0} more files; delete those too")]
    ReplacesFolder(#[n(0)] u64),
}

/// The bytes that the log hands back to the proposer.
pub fn encode_reply(reply: &Reply) -> Bytes {
    encode(reply)
}

/// The inverse of [`encode_reply`].
pub fn decode_reply(bytes: &[u8]) -> io::Result<Reply> {
    decode(bytes)
}

/// What a command about a draft did. A repeated command gets the first one's receipt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct DraftReceipt {
    /// The draft's newest version after the command.
    #[n(0)]
    pub version: VersionNumber,
    /// A replica whose state has this event has applied the command.
    #[n(1)]
    pub event: EventNumber,
}
