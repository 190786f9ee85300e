//! Deciding whether a working copy may be removed, and taking it down in a safe order.

use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;

use trunkline_working_copy::{WorkingCopyLock, is_released, mounts_within};

use crate::error::At;
use crate::layout::{self, is_dormant};
use crate::remove::{self, has_begun, holds_no_files};
use crate::target::{self, refuse_mounts};
use crate::{Error, Result, layers};

/// Removes a working copy. Without `force`, it must have been abandoned half made, or marked by
/// [`WorkingCopy::release`](trunkline_working_copy::WorkingCopy::release).
///
/// If an overlay is mounted at `path`, `detach` is given its root. It does nothing if that is not a
/// checkout's overlay, but a volume that holds the working copy.
pub fn release(
    path: &Path,
    mut force: bool,
    detach: impl FnOnce(BorrowedFd) -> Result<()>,
) -> Result<()> {
    let mut lock = WorkingCopyLock::acquire(path)?;
    if let Some(overlay) = layers::open_if_mounted(path)
        && may_remove(path, force)
    {
        // The mark goes into the upper folder, where it keeps `resume` out once the lock has ended.
        // There is no lock and no mark if the user has removed the state folder, as `rm -rf` does.
        lock.as_ref().map(WorkingCopyLock::mark_released).transpose()?;
        // Asked under the lock, since another release could otherwise have removed the mark by now.
        force |= !is_released(path);
        drop(lock);
        detach(overlay.as_fd())?;
        drop(overlay);
        lock = WorkingCopyLock::acquire(path)?;
    }
    let may_remove = may_remove(path, force);
    if may_remove && holds_no_files(path) {
        return remove::root_without_files(path, lock.is_some()).at(path);
    }
    let root = if is_dormant(path) {
        path.canonicalize().at(path)?
    } else {
        target::working_copy_at(path)?
    };
    // Without the lock, the state folder has appeared only just now.
    let lock = lock.ok_or_else(|| Error::NotAWorkingCopy(path.to_owned()))?;
    match may_remove {
        false if is_dormant(path) => return Err(Error::Dormant(root)),
        false => return Err(trunkline_working_copy::Error::UnlandedWork(root).into()),
        true => refuse_mounts(&root, mounts_within(&root).at(&root)?)?,
    }
    lock.mark_released()?;
    remove::working_copy(&root).at(&root)
}

fn may_remove(root: &Path, force: bool) -> bool {
    force || has_begun(root) || target::is_abandoned(root) || is_released(&layout::upper(root))
}
