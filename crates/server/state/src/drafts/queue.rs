//! The entries and the candidates of the merge queue.
//!
//! The state machine only keeps these records, and orders the entries. No land depends on an entry:
//! the policy gate judges a submit by its results and by the candidates, which never change.

use minicbor::{Decode, Encode};
use trunkline_model::{
    Actor, Candidate, CandidateNumber, ChangeId, CheckReport, DraftChange, Ejection, EntryState,
    EventNumber, Guard, Seq, Timestamp, VersionNumber,
};

use crate::TokenId;

/// From this level on, policies may use the queue.
pub const QUEUE_FEATURE_LEVEL: u32 = 5;

/// The queue's totals.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct QueueTotals {
    /// The newest candidate.
    #[n(0)]
    pub last_candidate: CandidateNumber,
    /// Whether a candidate has been numbered since the last restore or loss of data.
    #[n(1)]
    pub(super) has_numbered: bool,
}

/// A waiting submit that has its approvals and its first results.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct QueueEntry {
    /// The stack's top draft.
    #[n(0)]
    pub id: ChangeId,
    /// That draft's newest version.
    #[n(1)]
    pub version: VersionNumber,
    /// Whose submit waits.
    #[n(2)]
    pub submitter: Actor,
    /// The event that gave the entry its place. The state machine sets it.
    #[n(3)]
    pub place: EventNumber,
    /// The event of the entry's last change. The state machine sets it.
    #[n(4)]
    pub changed_at: EventNumber,
    /// Where it stands.
    #[n(5)]
    pub state: EntryState,
    /// Covers the files of the stack.
    #[n(6)]
    pub writes: Guard,
    /// Covers those files, and the guards of all required checks.
    #[n(7)]
    pub guard: Guard,
    /// What it will add to the trunk. It is empty unless the state is [planned](EntryState::is_planned).
    #[n(8)]
    pub plan: EntryPlan,
    /// Its newest candidate. The state machine sets it.
    #[n(9)]
    pub candidate: Option<CandidateNumber>,
    /// When that candidate was made. The state machine sets it.
    #[n(10)]
    pub candidate_time: Timestamp,
    /// The checks that CI was asked to run on that candidate, and that are awaited.
    #[n(11)]
    pub runs: Vec<String>,
    /// When the next run is late.
    #[n(12)]
    pub deadline: Option<Timestamp>,
    /// Of a blocked entry: the places of the entries that write the files which do not merge.
    #[n(13)]
    pub blocked_by: Vec<EventNumber>,
    /// How often lands from outside the queue have voided its runs.
    #[n(14)]
    pub restarts: u32,
    /// The last of those lands.
    #[n(15)]
    pub voided_by: Vec<Seq>,
    /// Of a failed or a blocked entry: why, for people.
    #[n(16)]
    pub reason: String,
    /// The unlanded drafts beneath the top draft.
    #[n(17)]
    pub lower_drafts: Vec<ChangeId>,
}

/// What an entry adds to the tree that the entries ahead of it leave.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct EntryPlan {
    /// The drafts of its stack, oldest first, without those that an entry ahead will land.
    #[n(0)]
    pub drafts: Vec<(ChangeId, VersionNumber)>,
    /// How many changes those versions have.
    #[n(1)]
    pub change_count: u64,
    /// The net changes of the paths at which that tree has other files than the versions replace.
    #[n(2)]
    pub merged: Vec<DraftChange>,
}

/// A change to a waiting submit's part in the queue.
#[derive(Debug, Clone, Encode, Decode)]
pub enum QueueStep {
    /// Gives the entry the last place, whether or not it had one.
    #[n(0)]
    Enter(#[n(0)] QueueEntry),
    /// Replaces the entry, which keeps its place.
    #[n(1)]
    Update(#[n(0)] QueueEntry),
    /// Like `Update`, and also numbers the candidate and asks for the entry's runs on it.
    #[n(2)]
    Test(#[n(0)] QueueEntry, #[n(1)] Candidate),
    /// Removes the entry for this reason. The submit goes on waiting.
    #[n(3)]
    Leave(#[n(0)] String),
    /// Ends the submit.
    #[n(4)]
    Eject(#[n(0)] Ejection),
}

/// A result on a candidate, with the token whose revocation voids it.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(super) struct CandidateReport {
    #[n(0)]
    pub(super) report: CheckReport,
    #[n(1)]
    pub(super) token: TokenId,
}

impl QueueEntry {
    /// A waiting entry that has no place yet.
    pub fn new(
        id: ChangeId,
        version: VersionNumber,
        submitter: Actor,
        [writes, guard]: [Guard; 2],
    ) -> Self {
        QueueEntry {
            id,
            version,
            submitter,
            place: 0,
            changed_at: 0,
            state: EntryState::Waiting,
            writes,
            guard,
            plan: EntryPlan::default(),
            candidate: None,
            candidate_time: Timestamp(0),
            runs: Vec::new(),
            deadline: None,
            blocked_by: Vec::new(),
            restarts: 0,
            voided_by: Vec::new(),
            reason: String::new(),
            lower_drafts: Vec::new(),
        }
    }
}
