//! The requests by which an administrator purges a content.

use minicbor::{Decode, Encode};
use serde::Serialize;
use trunkline_model::{
    BranchNumber, ContentId, EventNumber, FileEntry, ObjectId, RepoPath, Revision, Seq, Tombstone,
    TrunkId,
};

/// A step of a purge.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum PurgeRequest {
    /// Asks for the next files that were written at this path, have one of these contents, or are chunked.
    #[n(0)]
    Scan {
        /// The `next` of the page before.
        #[n(0)]
        after: HistoryPosition,
        /// The path of the file to purge.
        #[n(1)]
        path: RepoPath,
        /// Its content and its chunks.
        #[n(2)]
        objects: Vec<ObjectId>,
    },
    /// Logs a tombstone. This fails as `stale` if history may have come to need its objects.
    #[n(1)]
    Record(#[n(0)] NewPurge),
    /// Asks how far each purge has come.
    #[n(2)]
    Status,
    /// Says that another trunk which has used the blob store will never run again.
    #[n(3)]
    ForgetTrunk(#[n(0)] TrunkId),
    /// Asks for the next files that were written at these paths, or were copied or renamed from them.
    #[n(4)]
    ScanPaths {
        /// The `next` of the page before.
        #[n(0)]
        after: HistoryPosition,
        /// The paths.
        #[n(1)]
        paths: Vec<RepoPath>,
    },
    /// Asks for the places of backups that purges wait for.
    #[n(5)]
    ListBackups,
    /// Says that the backup in this place has been destroyed.
    #[n(6)]
    ForgetBackup(#[n(0)] crate::PlaceId),
}

/// A tombstone, and what its maker knew.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct NewPurge {
    /// What to purge.
    #[n(0)]
    pub tombstone: Tombstone,
    /// Why, for the audit stream.
    #[n(1)]
    pub reason: String,
    /// At this position no head had the content, and no other file had any of the objects.
    #[n(2)]
    pub checked: HistoryPosition,
    /// How many tombstones there were. The files that they name need no chunks.
    #[n(3)]
    pub earlier_count: u64,
}

/// A place in each of the sequences by which files get into a revision.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct HistoryPosition {
    /// The last land on the trunk.
    #[n(0)]
    pub land: Seq,
    /// The last event of branches and tags.
    #[n(1)]
    pub release_event: u64,
    /// The last branch that those events have created.
    #[n(2)]
    pub branch: BranchNumber,
    /// The last event of drafts.
    #[n(3)]
    pub draft_event: EventNumber,
}

/// A file that a land, a draft's version or a candidate has written.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct WrittenFile {
    /// What wrote the file.
    #[n(0)]
    pub at: Revision,
    /// Where.
    #[n(1)]
    pub path: RepoPath,
    /// The file.
    #[n(2)]
    pub file: FileEntry,
    /// Where the file was copied or renamed from.
    #[n(3)]
    pub copied_from: Option<RepoPath>,
}

/// The answer to [`PurgeRequest::Scan`].
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct WrittenFiles {
    /// There may be none although more follow.
    #[n(0)]
    pub files: Vec<WrittenFile>,
    /// How far the scan has come.
    #[n(1)]
    pub next: HistoryPosition,
    /// Whether that is the end of the history.
    #[n(2)]
    pub is_complete: bool,
}

/// How far one purge has come.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Encode, Decode)]
pub struct PurgeStatus {
    /// The content.
    #[n(0)]
    pub content: ContentId,
    /// The path by which it was named.
    #[n(1)]
    pub path: String,
    /// Whether every server and every backup has confirmed that it holds no copy.
    #[n(2)]
    pub done: bool,
    /// The holders that have not, each with its kind in front, as in `cache:eu-1`. `trunk:ID`
    /// is another trunk that uses the same blob store, and has not purged the content.
    #[n(3)]
    pub waiting_for: Vec<String>,
    /// Why the last erasure has failed on the replica that answers, if the purge is not done.
    #[n(4)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
}

impl PurgeStatus {
    /// How an item of [`Self::waiting_for`] begins if it names a trunk.
    pub const TRUNK_PREFIX: &str = "trunk:";
    /// The item of [`Self::waiting_for`] while a change may have brought chunks back that no file has.
    pub const UNFINISHED_CHANGE: &str = "unfinished-change";
}
