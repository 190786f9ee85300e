//! Replacing a working file in several steps, where one rename cannot swap it with a staged file.
//!
//! A file system such as NFS lacks the flags of `renameat2`, and no rename leads into a folder that is
//! on another mount. No step here drops a file that a program may just have saved.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rustix::fs::{self, AtFlags, CWD, OFlags, RenameFlags};
use rustix::io::Errno;
use trunkline_model::{GIT_FOLDER, Name};

use super::{FOLDER, Folder, STATE_FOLDER, needs_plain_way};
use crate::error::DESCRIPTORS;

/// A file on another mount passes through this name in its own folder. The name never counts as a
/// change, so a killed command leaves nothing that could land.
const PASSING: &str = STATE_FOLDER;
/// Held while [`PASSING`] is in use.
static PASSING_TURN: Mutex<()> = Mutex::new(());

/// A folder for [`lacks_a_safe_way_in`]. It holds only reserved names, so it never counts as a change.
const TRIAL_FOLDER: &str = ".trunkline-trial";
const TRIAL_NAMES: [&str; 2] = [STATE_FOLDER, GIT_FOLDER];

/// Whether the file system of `folder` has neither hard links nor `RENAME_NOREPLACE`. No other call
/// makes a whole file appear without dropping one that a program has just saved under that name.
pub(super) fn lacks_a_safe_way_in(folder: BorrowedFd) -> bool {
    let [source, target] = TRIAL_NAMES;
    let _ = fs::mkdirat(folder, TRIAL_FOLDER, fs::Mode::RWXU);
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let Ok(trial) = fs::openat(folder, TRIAL_FOLDER, FOLDER | OFlags::NOFOLLOW, fs::Mode::empty())
    else {
        return false;
    };
    let _ = fs::unlinkat(&trial, target, AtFlags::empty());
    let _ = fs::openat(&trial, source, flags, fs::Mode::RUSR | fs::Mode::WUSR);
    let is_missing = |outcome| {
        matches!(outcome, Err(Errno::PERM | Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP))
    };
    let lacks_both = is_missing(fs::linkat(&trial, source, &trial, target, AtFlags::empty()))
        && is_missing(fs::renameat_with(&trial, source, &trial, target, RenameFlags::NOREPLACE));
    for name in TRIAL_NAMES {
        let _ = fs::unlinkat(&trial, name, AtFlags::empty());
    }
    let _ = fs::unlinkat(folder, TRIAL_FOLDER, AtFlags::REMOVEDIR);
    lacks_both
}

/// Where the old file is while it is being swapped with `staged`.
pub(super) fn moved_away(staged: &Path) -> PathBuf {
    staged.with_extension("old")
}

impl Folder<'_> {
    /// Gives `source` this name too, unless the name is taken. Without hard links, `source` is moved.
    pub(super) fn link_in(&self, source: &Path, name: &Name) -> io::Result<bool> {
        let name = name.as_bytes();
        let put = match fs::linkat(CWD, source, &self.fd, name, AtFlags::empty()) {
            Ok(()) => Ok(()),
            Err(_) if fs::statat(&self.fd, name, AtFlags::SYMLINK_NOFOLLOW).is_ok() => {
                Err(Errno::EXIST)
            }
            Err(_) => {
                match fs::renameat_with(CWD, source, &self.fd, name, RenameFlags::NOREPLACE) {
                    // Only a plan that an older version has saved can get here.
                    Err(cause) if needs_plain_way(cause) => {
                        fs::renameat(CWD, source, &self.fd, name)
                    }
                    other => other,
                }
            }
        };
        if put == Err(Errno::EXIST) { Ok(false) } else { Ok(put.map(|()| true)?) }
    }

    /// Only a rename takes hold of whatever file has the name at that moment. So the old file leaves
    /// first, and the name is missing until the new file arrives.
    pub(super) fn swap_in_steps(&self, staged: &Path, name: &Name) -> io::Result<bool> {
        let old = moved_away(staged);
        match fs::renameat(&self.fd, name.as_bytes(), CWD, &old) {
            Err(Errno::NOENT) => return Ok(false),
            other => other?,
        }
        let is_put = self.link_in(staged, name)?;
        is_put.then(|| std::fs::rename(old, staged)).transpose().map(|_| is_put)
    }

    pub(super) fn put_new_across(&self, staged: &Path, name: &Name) -> io::Result<bool> {
        let _turn = PASSING_TURN.lock();
        copy(CWD, staged, self.fd.as_fd(), Path::new(PASSING))?;
        let is_put = self.link_in(&self.passing_path(), name)?;
        let _ = fs::unlinkat(&self.fd, PASSING, AtFlags::empty());
        is_put.then(|| std::fs::remove_file(staged)).transpose().map(|_| is_put)
    }

    pub(super) fn swap_across(&self, staged: &Path, name: &Name) -> io::Result<bool> {
        let turn = PASSING_TURN.lock();
        copy(CWD, staged, self.fd.as_fd(), Path::new(PASSING))?;
        let flags = RenameFlags::EXCHANGE;
        let swapped = fs::renameat_with(&self.fd, name.as_bytes(), &self.fd, PASSING, flags);
        if swapped.is_ok() {
            return self.move_passing_to(staged).map(|()| true);
        }
        let _ = fs::unlinkat(&self.fd, PASSING, AtFlags::empty());
        drop(turn);
        match swapped {
            Err(Errno::NOENT) => Ok(false),
            Err(cause) if !needs_plain_way(cause) => Err(cause.into()),
            _ => {
                let old = moved_away(staged);
                self.take_away_across(name, &old)?;
                let is_put = self.put_new_across(staged, name)?;
                is_put.then(|| std::fs::rename(old, staged)).transpose().map(|_| is_put)
            }
        }
    }

    pub(super) fn take_away_across(&self, name: &Name, kept: &Path) -> io::Result<()> {
        let _turn = PASSING_TURN.lock();
        fs::renameat(&self.fd, name.as_bytes(), &self.fd, PASSING)?;
        self.move_passing_to(kept)
    }

    fn passing_path(&self) -> PathBuf {
        format!("{DESCRIPTORS}/{}/{PASSING}", self.fd.as_raw_fd()).into()
    }

    /// `kept` gets the whole file at once, because a part of it would pass for an edit.
    fn move_passing_to(&self, kept: &Path) -> io::Result<()> {
        let partial = kept.with_extension("partial");
        copy(self.fd.as_fd(), Path::new(PASSING), CWD, &partial)?;
        std::fs::rename(partial, kept)?;
        Ok(fs::unlinkat(&self.fd, PASSING, AtFlags::empty())?)
    }
}

/// Durably copies a file or a symlink, in place of any that a killed command has left at `target`.
fn copy(from: BorrowedFd, source: &Path, to: BorrowedFd, target: &Path) -> io::Result<()> {
    let _ = fs::unlinkat(to, target, AtFlags::empty());
    if let Ok(link) = fs::readlinkat(from, source, Vec::new()) {
        return Ok(fs::symlinkat(link, to, target)?);
    }
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let mut source = File::from(fs::openat(from, source, flags, fs::Mode::empty())?);
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mode = fs::Mode::from_raw_mode(fs::fstat(&source)?.st_mode);
    let mut copy = File::from(fs::openat(to, target, flags, mode)?);
    io::copy(&mut source, &mut copy)?;
    copy.sync_all()
}
