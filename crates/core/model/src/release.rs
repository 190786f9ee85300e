//! Release branches and tags, as the state stores them and as calls carry them.

use minicbor::{Decode, Encode};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{BranchNumber, ChangesetId, RefName, Revision, Seq, Timestamp};

/// A release branch: a trunk number, and lands of its own on top.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema, Encode, Decode)]
pub struct Branch {
    /// The branch's name, which never changes.
    #[n(0)]
    #[schema(value_type = String, example = "release/1.56")]
    pub name: RefName,
    /// The trunk number from which it starts.
    #[n(1)]
    #[schema(value_type = u64)]
    pub base: Seq,
    /// The number of its newest land, or 0.
    #[n(2)]
    #[schema(value_type = u64)]
    pub head: Seq,
    /// Whether it takes no more lands.
    #[n(3)]
    #[serde(rename = "closed")]
    pub is_closed: bool,
    /// The id of the changeset at its head.
    #[n(4)]
    #[serde(skip)]
    pub head_id: ChangesetId,
    /// The sum of the weights of its lands.
    #[n(5)]
    #[serde(skip)]
    pub total_weight: u64,
    /// Its place among all branches.
    #[n(6)]
    #[serde(skip)]
    pub number: BranchNumber,
}

/// A permanent name for a trunk number, or for a number on a branch.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Tag {
    /// The tag's name.
    #[n(0)]
    pub name: RefName,
    /// What it names.
    #[n(1)]
    pub at: Seq,
    /// The name of the branch that `at` is on.
    #[n(2)]
    pub branch: Option<RefName>,
    /// It may be empty.
    #[n(3)]
    pub message: String,
    /// The name on the token that created it.
    #[n(4)]
    pub created_by: String,
    /// When it was created.
    #[n(5)]
    pub time: Timestamp,
    /// The annotated Git tag that was pushed or imported, byte for byte.
    #[cbor(n(6), with = "minicbor::bytes")]
    pub git_tag: Option<Vec<u8>>,
}

/// A tag as JSON shows it.
#[derive(Debug, Serialize, ToSchema)]
#[schema(as = Tag)]
pub struct TagJson {
    name: String,
    /// The revision that the tag names.
    #[schema(example = "release/1.56@2")]
    at: String,
    message: String,
    /// The name on the token that created it.
    created_by: String,
    /// Seconds since 1970.
    time: i64,
}

impl Tag {
    /// What the tag names, as users write it.
    pub fn revision_text(&self) -> String {
        Revision::from(self.at).text_on(self.branch.as_ref())
    }
}

impl From<Tag> for TagJson {
    fn from(tag: Tag) -> Self {
        let (name, at) = (tag.name.to_string(), tag.revision_text());
        TagJson { name, at, message: tag.message, created_by: tag.created_by, time: tag.time.0 }
    }
}

/// One step in the history of all branches and tags. These events are numbered from 1, with no gaps.
/// Backups and Git gateways follow them.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum ReleaseEvent {
    /// A branch was created at this trunk number, and took the next branch number.
    #[n(0)]
    BranchCreated(#[n(0)] RefName, #[n(1)] Seq),
    /// A changeset landed on a branch.
    #[n(1)]
    Landed(#[n(0)] Seq, #[n(1)] ChangesetId),
    /// A branch was closed.
    #[n(2)]
    BranchClosed(#[n(0)] RefName),
    /// A tag was created.
    #[n(3)]
    TagCreated(#[n(0)] Tag),
    /// A tag was deleted.
    #[n(4)]
    TagDeleted(#[n(0)] RefName),
}
