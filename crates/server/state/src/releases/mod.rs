//! Release branches and tags.
//!
//! A land on a branch is an ordinary land whose base is [on that branch](trunkline_model::Seq::branch).
//! Its record, its change id and its rows of the path index lie in the trunk's tables, under keys that
//! hold the branch. This module keeps the rest: the names, each branch's head, and the list of events.

mod apply;
mod rows;

pub use apply::{ReleaseCommand, has_release_receipt};
pub(crate) use apply::{apply, perform, record_land};
pub(crate) use rows::existing_branch;
pub use rows::{
    Named, ReleaseTotals, branch_name, branches_after, deleted_tags, find_name, read_branch,
    read_release_event, release_events_after, tags_after,
};

/// From this level on, the state holds release branches and tags.
pub const RELEASES_FEATURE_LEVEL: u32 = 5;
