//! The one row that describes the state as a whole.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{ChangesetId, EventNumber, Seq, VersionNumber};
use trunkline_protocol::Seal;

use crate::tables::read;
use crate::{KeptNumbers, ReleaseTotals, Table, Tables};

/// The head, the running totals and the feature level of a state. The default is trunk 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub struct StateInfo {
    /// The newest number.
    #[n(0)]
    pub head: Seq,
    /// The id of the changeset at the head.
    #[n(1)]
    pub head_id: ChangesetId,
    /// The sum of the [weights](crate::LandRecord::weight) of all lands.
    #[n(2)]
    pub total_weight: u64,
    /// The contents that came with lands, and that the blob store is not known to hold yet.
    #[n(3)]
    pub backlog: Backlog,
    /// The last serial that was given out for a token.
    #[n(4)]
    pub token_serial: u64,
    /// Counts the changes to the revocations, so that a reader knows when to read them again.
    #[n(5)]
    pub revocations_version: u64,
    /// The cluster's [feature level](crate::FEATURE_LEVEL).
    #[n(6)]
    pub feature_level: u32,
    /// A hash chain over every write so far. Replicas compare it to detect divergence.
    #[cbor(n(7), with = "minicbor::bytes")]
    pub digest: [u8; 32],
    /// How many entries have taken a [turn](crate::EntryHeader::turn).
    #[n(8)]
    pub turn: u64,
    /// The contents that came ahead of lands.
    #[n(9)]
    pub uploads: UploadTotals,
    /// The last numbers of versions and events, once a draft has been saved.
    #[n(10)]
    pub drafts: Option<DraftTotals>,
    /// Counts the changesets that have changed the policies, once one has.
    #[n(11)]
    pub policy_version: Option<u64>,
    /// Set for good if the cluster began with a restore or a loss of data. Programs before feature level 3 did not set it.
    #[n(12)]
    pub was_restored: Option<bool>,
    /// What there is to erase, once a content has been purged.
    #[n(34)]
    pub purges: Option<crate::PurgeTotals>,
    /// The totals of the merge queue, once it has had an entry.
    #[n(27)]
    pub queue: Option<crate::QueueTotals>,
    /// Counts the changes to the [used quotas](crate::quota_uses), once there has been one.
    #[n(19)]
    pub quotas_version: Option<u64>,
    /// Set if release 0.1.0 has accepted a loss of data.
    #[n(17)]
    pub kept_numbers: Option<KeptNumbers>,
    /// The last [tick](crate::Command::Tick), from which the [week](Self::week) follows.
    #[n(20)]
    pub ticks: Option<u64>,
    /// The stored contents that the replicas still keep, once there have been any.
    #[n(21)]
    pub retained: Option<RetainedTotals>,
    /// The newest seal that a leader has left in a blob store that is a folder.
    #[n(22)]
    pub seal: Option<Seal>,
    /// The newest event of the audit stream, once there is one.
    #[n(23)]
    pub last_audit_event: Option<u64>,
    /// The id of the two blob stores that name each other, unless the leader is changing that.
    #[n(26)]
    pub store_pair: Option<u64>,
    /// Counts the changes to the hooks' settings, once there has been one.
    #[n(29)]
    pub hooks_version: Option<u64>,
    /// The last numbers of branches and of their events, once there is a branch or a tag.
    #[n(80)]
    pub releases: Option<ReleaseTotals>,
}

/// Retained batches are numbered from 1, in the order in which they were stored.
pub type RetainedNumber = u64;

/// The totals of the [retained batches](crate::RetainedBatch).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct RetainedTotals {
    /// Every batch up to this one has been read back and dropped.
    #[n(0)]
    pub released_through: RetainedNumber,
    /// The newest batch.
    #[n(1)]
    pub last: RetainedNumber,
    /// The packed size of the batches that are kept.
    #[n(2)]
    pub bytes: u64,
    /// If set, every batch after this one was read back from two blob stores.
    #[n(3)]
    pub(crate) mirrored_after: Option<RetainedNumber>,
}

impl RetainedTotals {
    /// The last batch that was dropped although only one blob store was known to hold it, or 0.
    pub fn last_single_copy(&self) -> RetainedNumber {
        self.mirrored_after.unwrap_or(self.released_through)
    }
}

/// Backlog batches are numbered from 1, in the order of the log.
pub type BatchNumber = u64;

/// The totals of the queue.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct Backlog {
    /// The blob store holds every batch up to this one.
    #[n(0)]
    pub stored_through: BatchNumber,
    /// The newest batch.
    #[n(1)]
    pub last: BatchNumber,
    /// How many objects the waiting batches list.
    #[n(2)]
    pub objects: u64,
    /// The packed size of those objects.
    #[n(3)]
    pub bytes: u64,
}

/// Uploads are numbered from 1, in the order of the log.
pub type UploadNumber = u64;

/// The totals of all uploads.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct UploadTotals {
    /// The newest upload.
    #[n(0)]
    pub last: UploadNumber,
    /// Every upload up to this one is forgotten.
    #[n(1)]
    pub expired_through: UploadNumber,
    /// The packed size of the uploads that are held or named.
    #[n(2)]
    pub unstored_bytes: u64,
    /// How many objects the named uploads list.
    #[n(3)]
    pub named_objects: u64,
    /// The packed size of the named uploads.
    #[n(4)]
    pub named_bytes: u64,
}

impl Default for StateInfo {
    fn default() -> Self {
        StateInfo {
            head: Seq::ZERO,
            head_id: ChangesetId::ROOT,
            total_weight: 0,
            backlog: Backlog::default(),
            token_serial: 0,
            revocations_version: 0,
            feature_level: 1,
            digest: [0; 32],
            uploads: UploadTotals::default(),
            turn: 0,
            drafts: None,
            policy_version: None,
            was_restored: None,
            purges: None,
            queue: None,
            quotas_version: None,
            kept_numbers: None,
            ticks: None,
            retained: None,
            seal: None,
            hooks_version: None,
            last_audit_event: None,
            store_pair: None,
            releases: None,
        }
    }
}

impl StateInfo {
    pub(crate) const KEY: &[u8] = b"info";

    /// Reads the row from a state.
    pub fn read(tables: &dyn Tables) -> io::Result<Self> {
        Ok(read(tables, Table::Metadata, Self::KEY)?.unwrap_or_default())
    }

    /// The number of the newest event of any draft, or 0.
    pub fn last_draft_event(&self) -> EventNumber {
        self.drafts.unwrap_or_default().last_event
    }

    /// The totals of branches and tags.
    pub fn releases(&self) -> ReleaseTotals {
        self.releases.unwrap_or_default()
    }

    /// The totals of the retained contents.
    pub fn retained(&self) -> RetainedTotals {
        self.retained.unwrap_or_default()
    }

    /// How many objects accepted lands have brought that the blob store is not known to hold.
    pub fn objects_to_store(&self) -> u64 {
        self.backlog.objects + self.uploads.named_objects
    }

    /// The packed size of those objects.
    pub fn bytes_to_store(&self) -> u64 {
        self.backlog.bytes + self.uploads.named_bytes
    }

    /// Asserts what no command may ever do.
    pub(crate) fn assert_follows(&self, before: &StateInfo) {
        assert!(self.head >= before.head, "the head went back");
        assert_eq!(self.head == before.head, self.head_id == before.head_id, "a number was reused");
        assert!(self.token_serial >= before.token_serial, "a token serial would be reused");
        assert!(self.feature_level >= before.feature_level, "the feature level fell");
        assert!(self.policy_version >= before.policy_version, "a stale judgement would hold again");
        assert!(self.last_draft_event() >= before.last_draft_event(), "an event would be repeated");
        assert!(self.last_audit_event >= before.last_audit_event, "an audit event would be lost");
        assert!(self.backlog.last >= before.backlog.last, "a backlog batch number would be reused");
        assert!(self.backlog.stored_through >= before.backlog.stored_through);
        assert!(self.ticks >= before.ticks, "a closed week would be reopened");
        assert!(self.uploads.last >= before.uploads.last, "an upload number would be reused");
        assert!(self.uploads.expired_through >= before.uploads.expired_through);
    }
}

/// The last numbers that were given out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct DraftTotals {
    /// The newest version of any draft.
    #[n(0)]
    pub last_version: VersionNumber,
    /// The newest event of any draft.
    #[n(1)]
    pub last_event: EventNumber,
    /// How many losses of data release 0.1.0 had accepted when it saved its newest version, if any.
    #[n(2)]
    pub era: Option<u64>,
    /// Set from a restore or an accepted loss of data until the next save.
    #[n(3)]
    pub must_skip: Option<bool>,
}
