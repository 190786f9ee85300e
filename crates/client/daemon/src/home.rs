//! The daemon's private folder within the cache folder: its socket, locks, log and cached contents.

use std::fs::{File, Permissions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::limits::LOCK_TIMEOUT;
use crate::{Failure, Result};

/// The cache folder may be one that exists for other purposes, so its own mode is left alone.
const FOLDER: &str = "node";
/// Held by the daemon for as long as it lives.
pub(crate) const RUNNING_LOCK: &str = "running.lock";
/// Held by a command while it starts or stops the daemon.
pub(crate) const STARTING_LOCK: &str = "starting.lock";

pub(crate) struct Home {
    path: PathBuf,
    folder: File,
}

impl Home {
    /// `None` if no daemon has ever run for this cache folder.
    pub fn find(cache_folder: &Path) -> Result<Option<Self>> {
        let path = match trunkline_auth::trusted_folder(&cache_folder.join(FOLDER)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other.map_err(|cause| unusable(cache_folder, &cause))?,
        };
        let folder = File::open(&path).map_err(|cause| unusable(cache_folder, &cause))?;
        let metadata = folder.metadata()?;
        if metadata.uid() != rustix::process::geteuid().as_raw() {
            return Err(unusable(cache_folder, &"it belongs to another user"));
        }
        if metadata.mode() & 0o077 != 0 {
            folder.set_permissions(Permissions::from_mode(0o700))?;
        }
        Ok(Some(Home { path, folder }))
    }

    pub fn find_or_make(cache_folder: &Path) -> Result<Self> {
        let made = trunkline_auth::make_trusted_folder(&cache_folder.join(FOLDER));
        made.map_err(|cause| unusable(cache_folder, &cause))?;
        Home::find(cache_folder)?.ok_or_else(|| unusable(cache_folder, &"it is being removed"))
    }

    pub fn join(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    /// Named through the open folder, because a socket's path may have only 107 bytes.
    pub fn socket(&self) -> PathBuf {
        format!("/proc/self/fd/{}/socket", self.folder.as_raw_fd()).into()
    }

    /// Listens on the private socket, in place of whatever a dead daemon has left. The caller holds
    /// [`STARTING_LOCK`].
    pub fn listen(&self) -> io::Result<UnixListener> {
        let _ = std::fs::remove_file(self.socket());
        UnixListener::bind(self.socket())
    }

    /// Opens a lock or the log.
    pub fn open(&self, name: &str) -> io::Result<File> {
        File::options()
            .append(true)
            .create(true)
            .mode(0o600)
            .custom_flags(libc::O_NOFOLLOW)
            .open(self.join(name))
    }

    /// Waits for a lock, which lasts as long as the answer.
    pub fn lock(&self, name: &str) -> Result<File> {
        let cannot_open = |cause| {
            let message = format!("cannot open the lock {}: {cause}", self.join(name).display());
            Failure::local(message, "remove it if it is not a plain file")
        };
        let (file, started) = (self.open(name).map_err(cannot_open)?, Instant::now());
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::Error(cause)) => return Err(cause.into()),
                Err(TryLockError::WouldBlock) if started.elapsed() > LOCK_TIMEOUT => {
                    let message = format!("a process keeps {} locked", self.join(name).display());
                    return Err(Failure::local(message, "find it with `fuser`, and end it"));
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(1)),
            }
        }
    }
}

fn unusable(cache_folder: &Path, cause: &dyn std::fmt::Display) -> Failure {
    Failure::local(
        format!("cannot use {} for the node cache: {cause}", cache_folder.display()),
        "set TRUNKLINE_CACHE_DIR to a folder of your own",
    )
}
