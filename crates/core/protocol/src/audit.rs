//! The audit stream: who changed access or the rules, and when.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trunkline_model::{AccountId, ContentId, Timestamp};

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

/// What a restore must know of names, even if its backup lacks a part of the audit stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct NameSummary {
    /// How many audit events tell all that the cluster knows of names. It is `None` while an earlier
    /// restore has left a name in doubt.
    #[n(0)]
    pub explained_by: Option<u64>,
    /// Each former name of each account.
    #[n(1)]
    pub renames: Vec<Rename>,
    /// The names that an earlier restore has left in doubt, although the audit stream mentions them.
    #[n(2)]
    pub doubted: Option<Vec<String>>,
    /// The numbers of the drafts' events with a block whose giver an earlier restore could not be sure of.
    #[n(3)]
    pub doubted_blocks: Option<Vec<u64>>,
}

/// A name that an account has had before its newest one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Rename {
    /// The account.
    #[n(0)]
    pub account: AccountId,
    /// The hash of the former name.
    #[n(1)]
    pub former: ContentId,
    /// The newest name.
    #[n(2)]
    pub newest: String,
    /// When the account may have voted under the former name, unless that is any time.
    #[n(3)]
    pub tenure: Option<Tenure>,
    /// Set if the cluster knows this from an earlier restore, so that its audit stream cannot refute it.
    #[n(4)]
    pub is_restored: Option<bool>,
}

/// The time in which a vote under a name may be that of one account.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Tenure {
    /// Up to this time, the name was that of an earlier holder.
    #[n(0)]
    pub after: Option<Timestamp>,
    /// When somebody else got the name.
    #[n(1)]
    pub until: Option<Timestamp>,
}

impl Tenure {
    /// Whether a vote at this time may be the account's.
    pub fn covers(self, time: Timestamp) -> bool {
        self.after.is_none_or(|start| start < time) && self.until.is_none_or(|end| time <= end)
    }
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
