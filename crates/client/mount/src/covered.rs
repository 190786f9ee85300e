//! The folder that a mount covers.
//!
//! ```text
//! ROOT/                     read-only, and empty apart from `.trunkline`
//! ROOT/.trunkline/state     a signpost to the upper layer
//! ROOT/.trunkline/serving   locked for as long as a node cache serves the folder
//! ROOT/.trunkline/upper/    local work, and the working copy's own `.trunkline`
//! ```
//!
//! The kernel may cache all that the mount shows, because the upper layer has only one writer:
//!
//! - A program that is left beneath the mount finds none of the working copy's files there. Unless
//!   it is root, it cannot create any either. What root creates stays outside the working copy.
//! - The mount table shows only one namespace, but the lock holds in all of them. So no second server
//!   can move the base while the first still shows the old files.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use trunkline_working_copy::{
    MOUNT_UPPER, STATE_FOLDER, WorkingCopyLock, guard_covered_folder, guard_from_git, is_released,
};

use crate::error::{Error, Result};
use crate::limits::{SERVER_END_POLL_INTERVAL, SERVER_END_WAIT};
use crate::mount_point::is_mounted;
use crate::{copies, migration};

const SERVING_LOCK: &str = "serving";

/// The sole right to change a mount's upper layer, until this is dropped or given up.
pub struct CoveredFolder {
    root: File,
    serving_lock: File,
}

impl CoveredFolder {
    /// Claims the unmounted working copy at the real path `root`, and moves its work into the private
    /// folder if it is not there yet. This blocks.
    ///
    /// The lock that is also returned keeps others from removing the folder before it is covered.
    pub fn claim(root: &Path) -> Result<(Self, WorkingCopyLock)> {
        if root.ends_with(MOUNT_UPPER) {
            return Err(Error::UpperFolder(root.to_owned()));
        }
        let missing = || trunkline_working_copy::Error::NotAWorkingCopy(root.to_owned());
        let lock = WorkingCopyLock::acquire(root)?.ok_or_else(missing)?;
        if is_mounted(root)? {
            return Err(Error::MountedElsewhere(root.to_owned()));
        }
        // The previous holder of the lock may have released the working copy.
        trunkline_working_copy::origin(root)?;
        let path = root.join(STATE_FOLDER).join(SERVING_LOCK);
        let serving_lock = File::options().append(true).create(true).open(path)?;
        // A server that was killed or unmounted just now takes a moment to close its files.
        let deadline = Instant::now() + SERVER_END_WAIT;
        while !try_lock(&serving_lock)? {
            if Instant::now() >= deadline {
                return Err(Error::MountedElsewhere(root.to_owned()));
            }
            std::thread::sleep(SERVER_END_POLL_INTERVAL);
        }
        let covered = CoveredFolder { root: File::open(root)?, serving_lock };
        copies::refuse_copy(root)?;
        migration::finish(root, SERVING_LOCK)?;
        copies::mark_as_mounted(root);
        // A full disk must not keep the user from the work.
        let _ = guard_from_git(&root.join(MOUNT_UPPER))
            .and_then(|()| guard_covered_folder(root, MOUNT_UPPER.as_ref()));
        Ok((covered, lock))
    }

    /// A path to the upper layer that does not lead through the mount.
    pub fn upper(&self) -> PathBuf {
        self.path().join(MOUNT_UPPER)
    }

    fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.root.as_raw_fd()).into()
    }

    /// Runs `mount`, and leaves the folder read-only if that succeeds.
    pub(crate) fn cover<T>(&self, mount: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mode = self.root.metadata()?.mode();
        // `fusermount3` needs a folder that the user may write to. Another user's folder, such as a
        // volume, keeps its mode. Files that are saved there are reported like those of root.
        let _ = self.root.set_permissions(Permissions::from_mode(mode | 0o200));
        let mounted = mount()?;
        let _ = self.root.set_permissions(Permissions::from_mode(mode & !0o222));
        Ok(mounted)
    }

    /// The names of the files and folders that programs have saved beneath the mount, in order.
    pub(crate) fn stray_names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.path())? {
            let name = entry?.file_name();
            names.extend((name != STATE_FOLDER).then(|| name.to_string_lossy().into_owned()));
        }
        names.sort_unstable();
        Ok(names)
    }

    /// A release that is forced in another container marks the covered folder. Any other marks the
    /// upper layer.
    pub(crate) fn is_released(&self) -> bool {
        is_released(&self.path()) || is_released(&self.upper())
    }

    /// Lets another server claim the folder. The caller must never change the upper layer again.
    pub(crate) fn give_up(&self) {
        // If this fails, the lock ends when the file is closed.
        let _ = self.serving_lock.unlock();
    }
}

impl Drop for CoveredFolder {
    fn drop(&mut self) {
        // Closing is not enough while a child process that is starting shares the descriptor.
        self.give_up();
    }
}

fn try_lock(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(cause)) => Err(cause),
    }
}
