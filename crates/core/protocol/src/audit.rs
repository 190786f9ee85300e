//! The audit stream: who changed access or the rules, and when.

use minicbor::{Decode, Encode};
use serde::Serialize;
use trunkline_model::Timestamp;

use crate::Role;

/// An entry with its place in the stream. As JSON, it is one line of `trunkline audit`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Encode, Decode)]
pub struct AuditEvent {
    /// Events are numbered from 1, with no gaps.
    #[n(0)]
    #[serde(rename = "event")]
    pub number: u64,
    /// What happened.
    #[n(1)]
    #[serde(flatten)]
    pub entry: AuditEntry,
}

/// Who did what, and when.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Encode, Decode)]
pub struct AuditEntry {
    /// By the clock of the replica that took the request.
    #[n(0)]
    pub time: Timestamp,
    /// The name on the caller's token, as policies know it.
    #[n(1)]
    pub by: String,
    /// What the caller did.
    #[n(2)]
    #[serde(flatten)]
    pub kind: AuditKind,
}

/// A person, as an identity provider knows them. Unlike a name, this never changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Encode, Decode)]
pub struct Identity {
    /// The provider's URL.
    #[n(0)]
    pub issuer: String,
    /// The claim `sub`.
    #[n(1)]
    pub subject: String,
}

/// What an event records. No kind may hold a token or any other secret.
///
/// `docs/reference/audit.md` explains each field. No field may be named `event`, `time`, `by` or `kind`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Encode, Decode)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the reference explains the fields")]
pub enum AuditKind {
    /// An administrator created a token.
    #[n(0)]
    TokenCreated {
        #[n(0)]
        name: String,
        #[n(1)]
        serial: u64,
        #[n(2)]
        expires: Timestamp,
        #[n(3)]
        role: Role,
        #[n(4)]
        paths: Vec<String>,
        #[n(5)]
        acts_for: Option<String>,
        #[n(6)]
        offline: bool,
    },
    /// One token was revoked.
    #[n(2)]
    SerialRevoked {
        #[n(0)]
        serial: u64,
    },
    /// The person whom `by` names signed in.
    #[n(3)]
    SignedIn {
        #[n(0)]
        #[serde(flatten)]
        identity: Identity,
        #[n(1)]
        serial: u64,
    },
    /// An administrator gave a name to a person.
    #[n(4)]
    NameBound {
        #[n(0)]
        name: String,
        #[n(1)]
        #[serde(flatten)]
        identity: Identity,
    },
    /// Every token of a name was revoked.
    #[n(1)]
    NameRevoked {
        #[n(0)]
        name: String,
    },
    /// A land changed the policies of these folders.
    #[n(10)]
    PolicyChanged {
        #[n(0)]
        at: String,
        #[n(1)]
        folders: Vec<String>,
    },
    /// An administrator landed a change without what the policy asks for.
    #[n(11)]
    PolicyOverridden {
        #[n(0)]
        at: String,
        #[n(1)]
        reason: String,
    },
    #[n(20)]
    BranchCreated {
        #[n(0)]
        name: String,
        #[n(1)]
        at: String,
    },
    #[n(21)]
    BranchClosed {
        #[n(0)]
        name: String,
    },
    #[n(22)]
    TagCreated {
        #[n(0)]
        name: String,
        #[n(1)]
        at: String,
    },
    #[n(23)]
    TagDeleted {
        #[n(0)]
        name: String,
    },
    #[n(50)]
    HookAdded {
        #[n(0)]
        id: String,
        #[n(1)]
        host: String,
        #[n(2)]
        on: Vec<String>,
    },
    #[n(51)]
    HookRemoved {
        #[n(0)]
        id: String,
    },
    #[n(52)]
    HookPaused {
        #[n(0)]
        id: String,
    },
    #[n(53)]
    HookResumed {
        #[n(0)]
        id: String,
    },
    /// An administrator purged a content.
    #[n(40)]
    Purged {
        #[n(0)]
        content: String,
        #[n(1)]
        path: String,
        #[n(2)]
        reason: String,
    },
    /// An administrator let purges delete what another trunk of the blob store may need.
    #[n(41)]
    TrunkForgotten {
        #[n(0)]
        trunk: String,
    },
    /// An administrator let purges stop waiting for the place of a backup.
    #[n(42)]
    BackupForgotten {
        #[n(0)]
        id: String,
        #[n(1)]
        location: String,
    },
    /// The cluster was restored from a backup that may lack the events which followed the one before.
    #[n(43)]
    AuditGap,
    /// An administrator asked to add a replica. Raft changes its members outside the state machine,
    /// so the request is recorded first, and the change may then fail.
    #[n(30)]
    ReplicaAdditionRequested {
        #[n(0)]
        name: String,
        #[n(1)]
        address: String,
    },
    /// Likewise for removing a replica.
    #[n(31)]
    ReplicaRemovalRequested {
        #[n(0)]
        name: String,
    },
}
