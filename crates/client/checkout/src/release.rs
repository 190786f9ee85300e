//! Deciding whether a working copy may be removed, and taking it down in a safe order.

use std::fs;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tempfile::TempDir;
use trunkline_working_copy::{
    MOUNT_UPPER, OpenFolder, STATE_FOLDER, WorkingCopyLock, is_released, mounts_within,
};

use crate::attach::{is_in_memory, is_mount_root};
use crate::error::At;
use crate::layout::{self, is_dormant};
use crate::remove::{self, has_begun, holds_no_files};
use crate::target::{self, refuse_mounts};
use crate::{Error, Result, layers, rights};

/// What becomes of a working copy's own folder, once all in it has been removed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EmptiedRoot {
    /// It goes too, if it can.
    Remove,
    /// It stays, so that the next checkout gets its owner and mode.
    Keep,
}

/// Removes a working copy. Without `force`, it must have been abandoned half made, or marked by
/// [`WorkingCopy::release`](trunkline_working_copy::WorkingCopy::release). What the user has saved
/// since is then kept, and named in the error.
///
/// If an overlay is mounted at `path`, `detach` is given its root. It does nothing if that is not a
/// checkout's overlay, but a volume that holds the working copy.
pub fn release(
    path: &Path,
    force: bool,
    emptied: EmptiedRoot,
    detach: impl FnMut(BorrowedFd) -> Result<()>,
) -> Result<()> {
    // The path may lead through a folder that is about to go, as `work/src/..` does.
    let root = path.canonicalize().unwrap_or_else(|_| path.to_owned());
    // No later checkout could use a symlink that leads nowhere.
    let is_linked = path.components().as_path().is_symlink();
    let shown = root.metadata();
    empty(&root, force, detach)?;
    if emptied == EmptiedRoot::Remove && !is_linked {
        return remove::empty_root(&root).at(&root);
    }
    // If the folder was made private while it was a mount, only the mount's root got that mode.
    shown.map_or(Ok(()), |shown| rights::narrow_to(&root, shown.mode())).at(&root)
}

fn empty(path: &Path, force: bool, mut detach: impl FnMut(BorrowedFd) -> Result<()>) -> Result<()> {
    if force {
        rights::reopen_working_copy(path);
    }
    let (mut lock, mut was_detached) = (WorkingCopyLock::acquire(path)?, false);
    // A checkout may lie on the emptied mount of an earlier one.
    while let Some(overlay) = layers::open_if_mounted(path)
        && (force || is_released(path))
    {
        // The mark goes into the upper folder, where it keeps `resume` out once the lock has ended.
        // There is no lock and no mark if the user has removed the state folder, as `rm -rf` does.
        // An overlay that has become read-only takes no mark either, and must go all the same.
        let _ = lock.as_ref().map(WorkingCopyLock::mark_released);
        // Unmounting deletes a checkout in memory, so what has been saved since the check must stop that.
        if !force && is_in_memory(overlay.as_fd()) && is_released(path) {
            target::check_no_mounts_within(&path.canonicalize().at(path)?)?;
            remove::checked_files_only(path)?;
        }
        drop(lock);
        detach(overlay.as_fd())?;
        let is_still_mounted = layers::leads_to(path, &overlay).unwrap_or(false);
        drop(overlay);
        lock = WorkingCopyLock::acquire(path)?;
        if is_still_mounted {
            break;
        }
        was_detached = true;
    }
    let may_remove = may_remove(path, force);
    if (may_remove || was_detached) && holds_no_files(path) {
        // Without the lock, a state folder is another checkout's.
        return lock.map_or(Ok(()), |_lock| fs::remove_dir(path.join(STATE_FOLDER))).at(path);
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
        return target::clear_abandoned(&root);
    }
    lock.mark_released()?;
    remove::working_copy(&root, force)
}

/// Replaces the empty folder at the real path `root` by a new one with the same owner, mode and access
/// control lists. A process that has the old folder open can then write nothing there.
///
/// A folder that is not empty stays. So does one that this user cannot replace, such as a volume.
pub fn renew_empty_folder(root: &Path) {
    if crate::is_vacant(root)
        && let Some(mut new) = successor_of(root)
    {
        let is_renamed = fs::rename(new.path(), root).is_ok();
        new.disable_cleanup(is_renamed);
    }
}

/// Whether [`renew_empty_folder`] can replace the folder at the real path `root` once it is empty.
pub fn can_renew_folder(root: &Path) -> bool {
    fs::File::open(root).is_ok_and(|open| !is_mount_root(open.as_fd()))
        && successor_of(root).is_some()
}

/// A new folder beside `root` with the same owner, mode and access control lists.
fn successor_of(root: &Path) -> Option<TempDir> {
    let (old, parent) = (root.symlink_metadata().ok()?, root.parent()?);
    let new = tempfile::Builder::new().prefix(STATE_FOLDER).tempdir_in(parent).ok()?;
    // Another user may own the parent, and could put a symlink in the new folder's place.
    let open = OpenFolder::open(new.path()).ok()?;
    rights::copy(root, &open).ok()?;
    let owners = |folder: fs::Metadata| (folder.uid(), folder.gid());
    (owners(open.metadata().ok()?) == owners(old)).then_some(new)
}

/// Undoes [`Target::fill_with_state_only`](crate::Target::fill_with_state_only). The root stays.
/// So does the whole working copy, if it has taken in a file that the user has saved meanwhile.
pub fn remove_state_only(root: &Path) -> Result<()> {
    let Some(_lock) = WorkingCopyLock::acquire(root)? else { return Ok(()) };
    if remove::holds_files_of_the_user(&root.join(MOUNT_UPPER)) {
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
