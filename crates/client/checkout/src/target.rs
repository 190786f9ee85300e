//! The folder that a checkout goes into, and undoing a checkout that does not finish.

use std::ffi::OsStr;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{AtFlags, OFlags};
use trunkline_model::{GIT_FOLDER, RepoPath};
use trunkline_working_copy::{Mounted, STATE_FOLDER, WorkingCopyLock, is_released, mounts_within};

use crate::attach::is_overlay;
use crate::error::At;
use crate::layout::{MARKER_FILES, UNFINISHED, is_dormant, upper};
use crate::{Error, Result, layers, remove};

/// A claim is tried again only if the folder was removed or cleared during the attempt.
const CLAIM_ATTEMPTS_MAX: usize = 8;

/// A folder that one checkout has claimed. Dropping this value undoes the checkout, unless
/// `keep` was called.
#[derive(Debug)]
pub struct Target {
    root: PathBuf,
    /// The folders that did not exist, innermost first.
    made: Vec<PathBuf>,
    /// Whether dropping this value undoes the checkout.
    is_unfinished: bool,
    /// Held until the checkout is finished or undone.
    lock: Option<WorkingCopyLock>,
}

/// Whether nothing is at `path`, or an empty folder.
pub fn is_vacant(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.next().is_none(),
        Err(error) => error.kind() == io::ErrorKind::NotFound && !path.is_symlink(),
    }
}

/// Whether a checkout is mounted at `path`, even one that has been emptied.
pub fn is_covered(path: &Path) -> bool {
    layers::open_if_mounted(path).is_some()
}

/// The real path of a working copy's root, finished or not.
pub(crate) fn working_copy_at(path: &Path) -> Result<PathBuf> {
    let state = path.join(STATE_FOLDER);
    if state.is_symlink() || !MARKER_FILES.iter().any(|name| state.join(name).exists()) {
        return Err(Error::NotAWorkingCopy(path.to_owned()));
    }
    path.canonicalize().at(path)
}

/// Whether `root` holds a checkout whose command was killed before the checkout became usable. It
/// has no commits, but the user may have saved files in it. The caller must hold the working copy's lock.
pub(crate) fn is_abandoned(root: &Path) -> bool {
    let state = root.join(STATE_FOLDER);
    // The marker is removed just after the checkout becomes usable, so it can be left over.
    let was_usable = || match is_dormant(root) {
        true => layers::may_hold_work(root),
        false => state.join("state").metadata().is_ok_and(|file| file.len() > 0),
    };
    let was_released = || is_released(root) || is_released(&upper(root));
    state.join(UNFINISHED).exists() && !was_usable() && !was_released()
}

/// Empties the real path `root` of an abandoned checkout, and fails if it holds anything else.
pub(crate) fn clear_abandoned(root: &Path) -> Result<()> {
    check_no_mounts_within(root)?;
    remove::finish(root, remove::written_files(root).at(root)?)
}

impl Target {
    /// Waits while another checkout is being made, undone or removed in the folder. It creates
    /// nothing, so the process may be ended meanwhile.
    pub fn wait_for_others(path: &Path) -> Result<()> {
        if path.join(STATE_FOLDER).join(UNFINISHED).exists() || remove::has_begun(path) {
            WorkingCopyLock::acquire(path)?;
        }
        Ok(())
    }

    /// Makes the folder if it is missing. If several commands claim one folder, only one succeeds.
    ///
    /// This blocks while another checkout is being made, undone or removed there.
    pub fn claim(path: &Path) -> Result<Self> {
        for _ in 0..CLAIM_ATTEMPTS_MAX {
            match Target::try_claim(path) {
                Ok(Some(target)) => return Ok(target),
                Ok(None) => {}
                Err(Error::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Target::try_claim(path)?.ok_or_else(|| Error::Occupied(path.to_owned()))
    }

    /// Opens the marker of an unfinished checkout. Another user may own the root, so this goes
    /// through the locked state folder, and follows no symlink.
    pub(crate) fn open_marker(&self) -> io::Result<fs::File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(self.lock(), UNFINISHED, flags, 0o666.into())?.into())
    }

    /// Gives `None` if the folder has just been cleared, and must be claimed anew.
    fn try_claim(path: &Path) -> Result<Option<Self>> {
        let is_missing = |folder: &&Path| folder.symlink_metadata().is_err();
        let made: Vec<_> = path.ancestors().take_while(is_missing).map(Path::to_owned).collect();
        let mut target = Target { root: path.to_owned(), made, is_unfinished: false, lock: None };
        if !target.made.is_empty() {
            fs::create_dir_all(path).at(path)?;
        }
        let state = path.join(STATE_FOLDER);
        let occupied = || match is_dormant(path) {
            true => Error::Dormant(path.to_owned()),
            false => Error::Occupied(path.to_owned()),
        };
        // `rm -r * .trunkline` leaves the Git guard of an earlier working copy.
        if path.join(GIT_FOLDER).exists()
            && !state.exists()
            && !remove::holds_files_of_the_user(path)
        {
            remove::git_guard(path).at(path)?;
        }
        // Check this even for a folder that seemed missing, because `missing/..` names a folder that
        // already existed.
        if is_vacant(path) {
            match fs::create_dir(&state) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                other => other.at(path)?,
            }
        } else if !state.join(UNFINISHED).exists() && !remove::has_begun(path) {
            // Another command may just have finished removing an earlier checkout.
            return if is_vacant(path) { Ok(None) } else { Err(occupied()) };
        }
        let Some(lock) = WorkingCopyLock::acquire(path)? else { return Ok(None) };
        target.root = path.canonicalize().at(path)?;
        if is_abandoned(path) {
            return clear_abandoned(&target.root).map(|()| None);
        }
        if !remove::holds_no_files(path) {
            return Err(occupied());
        }
        target.lock = Some(lock);
        target.is_unfinished = true;
        target.open_marker().at(&target.root)?;
        Ok(Some(target))
    }

    /// The folder's real path.
    pub fn root(&self) -> &Path {
        &self.root
    }

    pub(crate) fn lock(&self) -> &WorkingCopyLock {
        self.lock.as_ref().expect("a claimed folder is locked")
    }

    /// For a file that cannot be written.
    pub(crate) fn error_at(&self, path: &RepoPath, cause: io::Error) -> Error {
        Error::Io { path: self.root.join(OsStr::from_bytes(path.as_bytes())), cause }
    }

    /// Declares the checkout finished.
    pub(crate) fn keep(mut self) -> Result<()> {
        self.remove_marker().at(&self.root)?;
        self.is_unfinished = false;
        Ok(())
    }

    /// Like [`Self::keep`], for a checkout that a mount has finished. Undoing it would go through
    /// the mount, and a marker that is left beneath does no harm.
    pub(crate) fn keep_mounted(mut self) {
        self.is_unfinished = false;
        let _ = self.remove_marker();
    }

    fn remove_marker(&self) -> rustix::io::Result<()> {
        rustix::fs::unlinkat(self.lock(), UNFINISHED, AtFlags::empty())
    }
}

impl Drop for Target {
    fn drop(&mut self) {
        let undo = |root| remove::written_files(root).and_then(|_| remove::state_folder(root));
        if self.is_unfinished
            && let Err(cause) = undo(&self.root)
        {
            tracing::warn!(root = %self.root.display(), %cause, "cannot undo a checkout");
        }
        // A folder that is not empty stays: it holds a finished checkout, or the user's files.
        self.made.iter().for_each(|folder| drop(fs::remove_dir(folder)));
    }
}

/// Fails if removing the folder at the real path `root` would go on into another file system.
/// What is mounted in an overlay does not count, since it goes out of sight with the overlay.
pub fn check_no_mounts_within(root: &Path) -> Result<()> {
    let own_mount = layers::open_if_mounted(root);
    if own_mount.as_ref().is_some_and(|mount| is_overlay(mount.as_fd())) {
        return Ok(());
    }
    let mut mounts = mounts_within(root).at(root)?;
    mounts.retain(|mount| own_mount.is_none() || mount.place != root);
    refuse_mounts(root, mounts)
}

pub(crate) fn refuse_mounts(root: &Path, mounts: Vec<Mounted>) -> Result<()> {
    // The root itself may be a volume, but not a working copy that is still mounted.
    let inner =
        mounts.into_iter().find(|mount| mount.place != root || mount.source == b"trunkline");
    inner.map_or(Ok(()), |mount| Err(Error::HoldsMount(mount.place)))
}
