//! The rule that keeps commands and the node cache out of each other's way in one working copy.
//!
//! Whoever creates, changes, covers with a mount or removes a working copy holds a
//! [`WorkingCopyLock`]: an `flock` on the state folder that the root's path shows at that moment.
//! The process that does the work holds the lock itself, so the lock ends exactly when the work does.
//!
//! A removal can outlast both the lock and the process that began it. It therefore starts with one
//! atomic step under the lock, [`WorkingCopyLock::mark_released`]. Before that step nothing has been
//! removed. After that step no command opens the folder, and anyone may finish the removal.
//!
//! The node cache must not wait inside a FUSE mount that it serves, so it cannot take the lock
//! there. To force a release it stops the mount instead, which makes every further write of a
//! running command fail.

use std::fs::{File, Metadata, TryLockError};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, Mode, OFlags, Timespec, Timestamps, UTIME_NOW, futimens};
use rustix::io::Errno;

use crate::disk::STATE_FOLDER;
use crate::error::{Error, Result, WithPath};
use crate::limits::LOCK_WAIT_MAX;

/// The name that the state file takes when the removal of its working copy begins.
pub const RELEASED_MARKER: &str = "released";

/// An empty file in the state folder, whose mtime is the start of the last check for unlanded work.
const CHECKED_MARKER: &str = "checked";

/// No file system has coarser times.
pub(crate) const CLOCK_TICK_MAX: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A time by the clock of a file system, in seconds and nanoseconds.
pub type FileTime = (i64, i64);

/// Exclusive access to one working copy, until this is dropped.
#[derive(Debug)]
pub struct WorkingCopyLock {
    /// The state folder's path.
    path: PathBuf,
    folder: File,
}

impl WorkingCopyLock {
    /// Waits for the working copy at `root`. Gives `None` if `root` has no state folder.
    pub fn acquire(root: &Path) -> Result<Option<Self>> {
        let (path, deadline) = (root.join(STATE_FOLDER), Instant::now() + LOCK_WAIT_MAX);
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        while Instant::now() < deadline {
            let folder = match rustix::fs::open(&path, flags, Mode::empty()) {
                Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => return Ok(None),
                other => File::from(other.at(&path)?),
            };
            let lock = WorkingCopyLock { path: path.clone(), folder };
            match lock.folder.try_lock() {
                // The previous holder may have removed the folder, or covered it with a mount.
                Ok(()) if lock.guards(&path)? => return Ok(Some(lock)),
                Ok(()) => {}
                Err(TryLockError::WouldBlock) => std::thread::sleep(POLL_INTERVAL),
                Err(TryLockError::Error(cause)) => return Err(cause).at(&path),
            }
        }
        Err(Error::Busy)
    }

    /// Whether `state_folder` leads to the folder that is locked.
    pub(crate) fn guards(&self, state_folder: &Path) -> Result<bool> {
        let identity = |folder: Metadata| (folder.dev(), folder.ino());
        let compare =
            || Ok(identity(state_folder.metadata()?) == identity(self.folder.metadata()?));
        match compare() {
            Err::<_, io::Error>(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(false),
            other => other.at(&self.path),
        }
    }

    /// Fails if the working copy is being removed along with another one that lies around it, whose
    /// release does not take this lock. Files that a scan has missed may then be no user's deletions.
    pub(crate) fn check_not_released(&self) -> Result<()> {
        // The outer marker is the last thing to go, and by then this folder has gone too.
        if let Some(outer) = self.path.ancestors().skip(1).find(|folder| is_released(folder)) {
            return Err(Error::Released(outer.to_owned()));
        }
        // An outer overlay or mount is detached before its files go.
        self.guards(&self.path)?.then_some(()).ok_or(Error::MountLost)
    }

    /// Makes the folder stop being a working copy, so that no command can land its files as they
    /// disappear. Does nothing if there is no state file.
    pub fn mark_released(&self) -> Result<()> {
        self.make_writable();
        match rustix::fs::renameat(&self.folder, "state", &self.folder, RELEASED_MARKER) {
            Err(Errno::NOENT) => Ok(()),
            other => other.at(&self.path),
        }
    }

    /// Records the time at which a check for unlanded work begins. See [`checked_at`].
    pub(crate) fn mark_check_start(&self) -> Result<()> {
        self.make_writable();
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let marker = rustix::fs::openat(&self.folder, CHECKED_MARKER, flags, 0o600.into());
        let marker = File::from(marker.at(&self.path)?);
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let touch = || {
            futimens(&marker, &Timestamps { last_access: now, last_modification: now })?;
            marker.metadata()?.modified()
        };
        // The file system's clock must tick first, so that every earlier change has an earlier time.
        let (before, deadline) = (touch().at(&self.path)?, Instant::now() + CLOCK_TICK_MAX);
        while touch().at(&self.path)? <= before && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Takes back [`Self::mark_check_start`], after a check that has found work.
    pub(crate) fn unmark_check_start(&self) {
        let _ = rustix::fs::unlinkat(&self.folder, CHECKED_MARKER, AtFlags::empty());
    }

    /// A job may have made its whole checkout read-only. Only the owner can undo that.
    fn make_writable(&self) {
        if let Some(mode) = self.folder.metadata().ok().map(|it| it.mode())
            && mode & 0o200 == 0
        {
            let _ = rustix::fs::fchmod(&self.folder, (mode | 0o200).into());
        }
    }

    pub(crate) fn unlock(&self) -> Result<()> {
        self.folder.unlock().at(&self.path)
    }
}

/// A process that is given this descriptor keeps the lock in force if its holder is killed.
impl AsFd for WorkingCopyLock {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.folder.as_fd()
    }
}

impl Drop for WorkingCopyLock {
    fn drop(&mut self) {
        // Closing is not enough while a child process that is starting shares the descriptor.
        let _ = self.unlock();
    }
}

/// Whether the removal of a working copy at `root` has begun. Another user's marker does not count.
pub fn is_released(root: &Path) -> bool {
    let marker = root.join(STATE_FOLDER).join(RELEASED_MARKER).symlink_metadata();
    marker.is_ok_and(|marker| [0, rustix::process::geteuid().as_raw()].contains(&marker.uid()))
}

/// The time from which a change in the released working copy at `root` may be work that no check has
/// seen. A release that was forced, or begun by an older version, has only the time of its mark.
pub fn checked_at(root: &Path) -> io::Result<FileTime> {
    let marker = |name| root.join(STATE_FOLDER).join(name).symlink_metadata();
    let checked = marker(CHECKED_MARKER).map(|it| (it.mtime(), it.mtime_nsec()));
    checked.or_else(|_| marker(RELEASED_MARKER).map(|it| (it.ctime(), it.ctime_nsec())))
}
