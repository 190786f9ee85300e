//! What a backup holds, in the form in which a new cluster's first replicas take it.
//!
//! A backup keeps the lands and the events of drafts, which only ever grow. Replaying them gives all
//! other rows, so a backup does not depend on how the state is laid out.

use minicbor::{Decode, Encode};
use trunkline_model::{
    Changeset, ChangesetId, DraftChange, DraftEvent, DraftVersion, EventNumber, ReleaseEvent,
};

use crate::Week;

/// The name of the empty file that a restore leaves in the blob store, once that store holds every
/// content up to this land, this event of branches and tags, and this event of drafts.
pub fn restore_receipt(
    head: ChangesetId,
    release_events: u64,
    last_draft_event: EventNumber,
) -> String {
    format!("restored/{head}-{release_events}-{last_draft_event}")
}

/// One step of a restore. The trunk's lands come first, then the branches and tags, then the week,
/// then the events of drafts, and last the administrator's records.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum HistoryItem {
    /// The next land.
    Land(Changeset),
    /// The next event of any branch or tag.
    Release(Box<ReleaseHistoryEntry>),
    /// The week in which the backup was last updated. The new cluster continues from there.
    Week(Week),
    /// The next event of any draft.
    Draft(Box<DraftHistoryEntry>),
    /// The next record of what administrators have done.
    Admin(Box<AdminRecord>),
    /// A purged content. Tombstones follow the lands and the drafts.
    Tombstone(Box<trunkline_model::Tombstone>),
    /// The only item of a backup without lands and drafts. A new trunk has no item at all.
    EmptyBackup,
}

/// A record of what administrators have done.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum AdminRecord {
    /// The next event of the audit stream.
    #[n(0)]
    Audit(#[n(0)] trunkline_protocol::AuditEntry),
    /// All hooks, with their secrets.
    #[n(1)]
    Hooks(#[n(0)] Vec<trunkline_protocol::Hook>),
    /// The place from which the cluster is restored. Its purges must wait for that place from the start.
    #[n(2)]
    Place(#[n(0)] crate::PlaceRecord),
}

/// An event of a draft, with everything that is needed to repeat it.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct DraftHistoryEntry {
    /// The event.
    #[n(0)]
    pub event: DraftEvent,
    /// The version that the event has made, if it has made one.
    #[n(1)]
    pub version: Option<DraftVersion>,
    /// The file list of that version.
    #[n(2)]
    pub changes: Vec<DraftChange>,
    /// Set for a vote or a check result that an earlier format of backups lists as voided.
    #[n(3)]
    pub is_void: Option<bool>,
    /// How the draft stood when it landed, if the event is its land. The earliest backups lack it.
    #[n(4)]
    pub standing: Option<crate::DraftStanding>,
}

/// An event of a branch or a tag, with everything that is needed to repeat it.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct ReleaseHistoryEntry {
    /// The event.
    #[n(0)]
    pub event: ReleaseEvent,
    /// What has landed, if the event is a land.
    #[n(1)]
    pub changeset: Option<Changeset>,
}
