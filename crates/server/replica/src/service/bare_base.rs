//! Refuses a change whose base may have named another land when its writer read it.
//!
//! An accepted loss of data gives trunk numbers out again. A writer who read a lost land sends the
//! same number as one who read its successor, and would overwrite lands that it has never seen. The
//! base's id tells the two apart, and so does a token that was created after the loss.

use std::sync::atomic::Ordering;

use trunkline_model::{RepoPath, Seq};
use trunkline_protocol::{Caller, Error, ErrorCode, NewChangeset, Result};
use trunkline_state::touched_since;

use super::admin::era_of_serial;
use super::{Replica, disk_error};
use crate::state::LiveState;

/// A base that came without its id, and whose number may have been used twice.
pub(super) struct DoubtfulBase {
    base: Seq,
    kept_through: Seq,
    written: Vec<RepoPath>,
    /// A lost land may have touched any path, so none is known to be as the writer read it.
    asserts_unchanged: bool,
}

impl DoubtfulBase {
    /// Gives `None` if the caller cannot have seen another land under the number `base`.
    pub(super) fn of(
        replica: &Replica,
        caller: &Caller,
        base: Seq,
        stack: &[NewChangeset],
        unchanged: &[RepoPath],
    ) -> Option<Self> {
        let era = replica.last_seen_era.load(Ordering::Acquire);
        let kept_through = replica.state.info().kept_through(era);
        (era_of_serial(caller.serial) < era && base > kept_through).then(|| {
            let written = stack.iter().flat_map(|it| it.changes.iter()).map(|it| &it.path);
            let (written, asserts_unchanged) = (written.cloned().collect(), !unchanged.is_empty());
            DoubtfulBase { base, kept_through, written, asserts_unchanged }
        })
    }

    /// Fails if a land that the writer may not have seen has touched one of the paths. The state must
    /// hold the base. The ordinary rule deals with the lands after the base.
    pub(super) fn check(&self, live: &LiveState) -> Result<()> {
        let DoubtfulBase { base, kept_through, written, asserts_unchanged } = self;
        let touched = touched_since(live, written.iter(), *kept_through).map_err(disk_error)?;
        if touched.iter().all(|it| it.touched_by > *base) && !asserts_unchanged {
            return Ok(());
        }
        let message = format!(
            "a loss of data was accepted after your token was created, so the base {base} may no \
             longer be the land that you read; read the files again, and send the `id` from \
             /v1/changeset/{base} as `base_id`, or use a new token"
        );
        Err(Error::new(ErrorCode::WrongTrunk, message))
    }
}
