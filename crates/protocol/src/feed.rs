//! The trunk as it flows down from the replicas.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trunkline_model::{Changes, ChangesetId, Checkpoint, Header, Seq};

use crate::Revocations;

/// The feed leaves out the file list of a land that is longer than this.
pub const FEED_CHANGES_MAX: u64 = 4096;

/// A landed changeset without its file list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Its number.
    pub seq: Seq,
    /// Its link in the hash chain.
    pub id: ChangesetId,
    /// Who, when and why.
    pub header: Header,
    /// How many paths it touched.
    pub change_count: u64,
}

/// One land in the feed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landed {
    /// What landed.
    pub summary: Summary,
    /// `None` if there are more than [`FEED_CHANGES_MAX`]. Such a number is always a checkpoint.
    pub changes: Option<Changes>,
}

/// What a follower of the trunk hears.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FeedEvent {
    /// The next number. None is missed or repeated.
    Landed(Arc<Landed>),
    /// The tree of a number that has landed can now be fetched from the sender. The newest one is
    /// sent at the start; some may be skipped.
    Checkpoint(Checkpoint),
    /// All revoked tokens. Sent first, and again whenever they change.
    Revocations(Arc<Revocations>),
    /// The sender is alive and in touch with a leader, and this is its head. Sent several times a
    /// second when nothing else is, so that silence means that it is time to ask another node.
    Heartbeat(Seq),
}
