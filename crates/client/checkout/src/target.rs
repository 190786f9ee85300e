//! The folder that a checkout goes into, and undoing a checkout that does not finish.

use std::ffi::OsStr;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::AtFlags;
use trunkline_model::RepoPath;
use trunkline_working_copy::{
    MOUNT_UPPER, Mounted, STATE_FOLDER, WorkingCopyLock, is_released, mounts_within,
};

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
    /// The state folder. It is kept open because mounting an overlay hides its path.
    state: Option<fs::File>,
    /// Until this is set, a claimed folder holds an earlier checkout that is to be reused.
    is_unfinished: bool,
    /// The umask of a checkout that keeps what it can of an earlier one, and lets the next do so.
    pub(crate) reuse_umask: Option<u32>,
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

/// Whether `path` is a working copy whose files come from an overlay or a FUSE mount, now or once it
/// is mounted again. It must be released before the folder can be reused.
pub fn is_covered(path: &Path) -> bool {
    let is_mounted = || layers::open_if_mounted(path).is_some() && working_copy_at(path).is_ok();
    is_dormant(path) || path.join(MOUNT_UPPER).is_dir() || is_mounted()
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

    /// Like [`Self::claim`], but the folder may also be a plain working copy. [`Self::fill`] then
    /// discards all in it that the new checkout does not have. `umask` is this process's.
    pub fn claim_to_reuse(path: &Path, umask: u32) -> Result<Self> {
        let lock = WorkingCopyLock::acquire(path)?.filter(|_| !is_covered(path));
        let mut target = match lock.zip(working_copy_at(path).ok()) {
            Some((lock, root)) => {
                check_no_mounts_within(&root)?;
                let mut target = Target::unclaimed(root, Vec::new());
                target.lock = Some(lock);
                target
            }
            None => Target::claim(path)?,
        };
        target.reuse_umask = Some(umask);
        Ok(target)
    }

    fn unclaimed(root: PathBuf, made: Vec<PathBuf>) -> Self {
        Target { root, made, state: None, is_unfinished: false, reuse_umask: None, lock: None }
    }

    pub(crate) fn holds_earlier_checkout(&self) -> bool {
        !self.is_unfinished
    }

    /// From now on, dropping this value undoes the checkout.
    pub(crate) fn mark_unfinished(&mut self) -> Result<()> {
        let state = self.root.join(STATE_FOLDER);
        self.is_unfinished = true;
        fs::File::options().append(true).create(true).open(state.join(UNFINISHED)).at(&self.root)?;
        self.state = Some(fs::File::open(&state).at(&self.root)?);
        Ok(())
    }

    /// Gives `None` if the folder has just been cleared, and must be claimed anew.
    fn try_claim(path: &Path) -> Result<Option<Self>> {
        let is_missing = |folder: &&Path| folder.symlink_metadata().is_err();
        let made: Vec<_> = path.ancestors().take_while(is_missing).map(Path::to_owned).collect();
        let mut target = Target::unclaimed(path.to_owned(), made);
        if !target.made.is_empty() {
            fs::create_dir_all(path).at(path)?;
        }
        let state = path.join(STATE_FOLDER);
        let occupied = || match is_dormant(path) {
            true => Error::Dormant(path.to_owned()),
            false => Error::Occupied(path.to_owned()),
        };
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
        target.mark_unfinished()?;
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
        if let Some(state) = &self.state {
            rustix::fs::unlinkat(state, UNFINISHED, AtFlags::empty()).at(&self.root)?;
        }
        self.is_unfinished = false;
        Ok(())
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
