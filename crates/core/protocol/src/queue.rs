//! Requests and answers about the merge queue.

use minicbor::{Decode, Encode};
use serde::Serialize;
use trunkline_model::{
    Actor, CandidateNumber, ChangeId, EntryState, RepoPath, Seq, Timestamp, VersionNumber,
};
use utoipa::ToSchema;

/// Asks for the entries of the queue, in order.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct QueueQuery {
    /// Only the entries whose files or guard overlap this file or folder.
    #[n(0)]
    pub path: RepoPath,
    /// The last page's `next`.
    #[n(1)]
    pub after: Option<u64>,
    /// Asks for fewer entries than a page may hold.
    #[n(2)]
    pub limit: Option<u16>,
}

/// One page of the queue.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct QueuePage {
    /// In the queue's order.
    #[n(0)]
    pub entries: Vec<EntryStatus>,
    /// The cursor for the next page, or `None` on the last page.
    #[n(1)]
    pub next: Option<u64>,
    /// How many entries all folders have together.
    #[n(2)]
    pub total: u64,
}

/// Where an entry of the queue stands, and why it waits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct EntryStatus {
    /// The change id of the stack's top draft.
    #[n(0)]
    #[schema(value_type = String)]
    pub id: ChangeId,
    /// That draft's newest version.
    #[n(1)]
    #[schema(value_type = String, example = "d7")]
    pub version: VersionNumber,
    /// Where the entry stands.
    #[n(2)]
    pub state: EntryState,
    /// Its newest candidate.
    #[n(3)]
    #[schema(value_type = Option<String>, example = "c12")]
    pub candidate: Option<CandidateNumber>,
    /// The nearest of the entries that it waits for, in order.
    #[n(4)]
    #[schema(value_type = Vec<String>)]
    pub waits_for: Vec<ChangeId>,
    /// Whose submit waits.
    #[n(5)]
    #[serde(flatten)]
    pub submitter: Actor,
    /// How often lands from outside the queue have voided its runs.
    #[n(6)]
    pub restarts: u32,
    /// The last of those lands.
    #[n(7)]
    #[schema(value_type = Vec<u64>)]
    pub voided_by: Vec<Seq>,
    /// When its next run is late, in seconds since 1970.
    #[n(8)]
    #[schema(value_type = Option<i64>)]
    pub deadline: Option<Timestamp>,
    /// Why it waits, for people.
    #[n(9)]
    pub message: String,
}
