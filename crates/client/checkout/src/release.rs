//! Deciding whether a working copy may be removed, and taking it down in a safe order.

use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::{fs, io};

use trunkline_working_copy::{
    MOUNT_UPPER, STATE_FOLDER, WorkingCopyLock, is_released, mounts_within,
};

use crate::attach::is_in_memory;
use crate::error::At;
use crate::layout::{self, is_dormant};
use crate::remove::{self, has_begun, holds_no_files};
use crate::target::{self, refuse_mounts};
use crate::{Error, Result, layers};

/// Removes a working copy. Without `force`, it must have been abandoned half made, or marked by
/// [`WorkingCopy::release`](trunkline_working_copy::WorkingCopy::release). What the user has saved
/// since is then kept, and named in the error.
///
/// If an overlay is mounted at `path`, `detach` is given its root. It does nothing if that is not a
/// checkout's overlay, but a volume that holds the working copy.
pub fn release(
    path: &Path,
    force: bool,
    detach: impl FnOnce(BorrowedFd) -> Result<()>,
) -> Result<()> {
    let mut lock = WorkingCopyLock::acquire(path)?;
    if let Some(overlay) = layers::open_if_mounted(path)
        && (force || is_released(path))
    {
        // The mark goes into the upper folder, where it keeps `resume` out once the lock has ended.
        // There is no lock and no mark if the user has removed the state folder, as `rm -rf` does.
        // An overlay that has become read-only takes no mark either, and must go all the same.
        let _ = lock.as_ref().map(WorkingCopyLock::mark_released);
        // Unmounting deletes a checkout in memory, so what has been saved since the check must stop that.
        if !force && is_in_memory(overlay.as_fd()) {
            target::check_no_mounts_within(&path.canonicalize().at(path)?)?;
            remove::checked_files_only(path)?;
        }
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
    if !force && target::is_abandoned(&root) {
        target::clear_abandoned(&root)?;
        return remove::empty_root(&root).at(&root);
    }
    lock.mark_released()?;
    remove::working_copy(&root, force)
}

/// Undoes [`Target::fill_with_state_only`](crate::Target::fill_with_state_only). The root stays.
/// So does the whole working copy, if it has taken in a file that the user has saved meanwhile.
pub fn remove_state_only(root: &Path) -> Result<()> {
    let Some(_lock) = WorkingCopyLock::acquire(root)? else { return Ok(()) };
    let upper = root.join(MOUNT_UPPER);
    let is_users = |entry: io::Result<fs::DirEntry>| {
        !entry.is_ok_and(|entry| entry.file_name() == STATE_FOLDER)
    };
    if fs::read_dir(upper).is_ok_and(|mut entries| entries.any(is_users)) {
        return Ok(());
    }
    remove::state_folder(root).at(root)
}

fn may_remove(root: &Path, force: bool) -> bool {
    let uppers = [layout::upper(root), root.join(MOUNT_UPPER)];
    force
        || has_begun(root)
        || target::is_abandoned(root)
        || uppers.iter().any(|upper| is_released(upper))
}
