//! Finds an imported commit by the start of its Git id.
//!
//! Its change id is `git:ID`, or `git:ID@FOLDER` if it was imported into a folder. If the commit took
//! several lands, the ids of all but the last go on with `:PART` or `.PART`.

use trunkline_model::{ChangeId, Seq};
use trunkline_protocol::{Error, NewChangeset, Result};
use trunkline_state::{branches_after, changes_starting_with};

use super::disk_error;
use crate::state::LiveState;

/// The commit's first land, on the trunk if it has one there.
pub(super) fn find(live: &LiveState, digits: &str) -> Result<Option<Seq>> {
    let start = ChangeId::new(format!("{}{digits}", NewChangeset::GIT_ID_PREFIX))?;
    let branches = branches_after(live, None).map(|branch| branch.map(|it| it.head.branch()));
    let mut found = None;
    for branch in [Ok(None)].into_iter().chain(branches) {
        for row in changes_starting_with(live, branch.map_err(disk_error)?, &start) {
            let (change_id, seq) = row.map_err(disk_error)?;
            let name = &change_id[NewChangeset::GIT_ID_PREFIX.len()..];
            if name.contains([':', '.']) {
                continue;
            }
            let id = name.split_once('@').map_or(name, |(id, _)| id);
            let (known_id, first) = found.get_or_insert_with(|| (id.to_owned(), seq));
            if known_id != id {
                return Err(Error::ambiguous_git_id(digits));
            }
            *first = seq.min(*first);
        }
    }
    Ok(found.map(|(_, seq)| seq))
}
