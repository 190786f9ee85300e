//! The calls about release branches and tags. Their lands and files use the same calls as the trunk's.

use minicbor::{Decode, Encode};
use trunkline_model::{Branch, BranchNumber, ChangeId, RefName, ReleaseEvent, RetryId, Seq, Tag};

use crate::{Error, Result};

/// A question about branches and tags. The answer covers all that was acknowledged before it was asked.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum ReleaseQuery {
    /// The branch or the tag with this name. With a number, it must be a branch that has come so far,
    /// and the answer may be as old as that.
    #[n(0)]
    Named(#[n(0)] RefName, #[n(1)] Option<u64>),
    /// A branch, whose head may be out of date.
    #[n(1)]
    Numbered(#[n(0)] BranchNumber),
    /// Some of the branches whose names sort after this one. Only an empty answer ends the list.
    #[n(2)]
    Branches(#[n(0)] Option<RefName>),
    /// Likewise for the tags.
    #[n(3)]
    Tags(#[n(0)] Option<RefName>),
    /// Some of the events that follow this many.
    #[n(4)]
    Events(#[n(0)] u64),
    /// The number that a change id landed as on a branch.
    #[n(5)]
    FindChange(#[n(0)] BranchNumber, #[n(1)] ChangeId),
    /// The first land of the imported commit whose Git id starts with these digits. The trunk comes
    /// before the branches.
    #[n(6)]
    FindImported(#[n(0)] String),
}

/// A change to the branches and tags.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct ReleaseUpdate {
    /// One caller's requests with the same id create a name once, and all succeed.
    #[n(0)]
    pub retry_id: RetryId,
    /// What to do.
    #[n(1)]
    pub action: ReleaseAction,
}

/// What a [`ReleaseUpdate`] does.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum ReleaseAction {
    /// Creates a branch at a trunk number.
    #[n(0)]
    CreateBranch(#[n(0)] RefName, #[n(1)] Seq),
    /// Closes a branch.
    #[n(1)]
    CloseBranch(#[n(0)] RefName),
    /// Creates a tag.
    #[n(2)]
    CreateTag {
        /// The tag's name.
        #[n(0)]
        name: RefName,
        /// What it names.
        #[n(1)]
        at: Seq,
        /// It may be empty.
        #[n(2)]
        message: String,
        /// The annotated Git tag that is pushed or imported, which lets that tag keep its id.
        #[cbor(n(3), with = "minicbor::bytes")]
        git_tag: Option<Vec<u8>>,
    },
    /// Deletes a tag.
    #[n(3)]
    DeleteTag(#[n(0)] RefName),
}

/// What a query has found, or what an update has changed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Releases {
    /// The branches, by name.
    #[n(0)]
    pub branches: Vec<Branch>,
    /// The tags, by name.
    #[n(1)]
    pub tags: Vec<Tag>,
    /// The events, oldest first.
    #[n(2)]
    pub events: Vec<ReleaseEvent>,
    /// How many events there are in all, if events were asked for.
    #[n(3)]
    pub event_count: u64,
    /// The land of the change id that was asked for. With events, the trunk's head at the moment of `event_count`.
    #[n(4)]
    pub land: Option<Seq>,
}

impl Releases {
    /// The branch, if one name was asked for.
    pub fn into_branch(mut self) -> Result<Branch> {
        self.branches
            .pop()
            .ok_or_else(|| Error::not_found("that is the name of a tag, and not of a branch"))
    }

    /// The tag, if one name was asked for.
    pub fn into_tag(mut self) -> Result<Tag> {
        self.tags
            .pop()
            .ok_or_else(|| Error::not_found("that is the name of a branch, and not of a tag"))
    }

    /// What the name of a [`ReleaseQuery::Named`] with this `number` stands for.
    pub fn into_seq(self, number: Option<u64>) -> Result<Seq> {
        match (self.tags.first(), number) {
            (Some(tag), None) => Ok(tag.at),
            (_, None) => Ok(self.into_branch()?.head),
            (_, Some(number)) => Ok(self.into_branch()?.head.with_number(number)),
        }
    }
}
