//! Working in a folder whose name another user may change meanwhile.

use std::io;
use std::ops::Deref;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

use crate::error::DESCRIPTORS;

/// A path that leads to one folder for as long as this value lives, whatever takes that folder's name.
pub struct OpenFolder {
    path: PathBuf,
    _descriptor: OwnedFd,
}

impl OpenFolder {
    /// Fails if the last element of `path` is a symlink.
    pub fn open(path: &Path) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let descriptor = rustix::fs::open(path, flags, Mode::empty())?;
        // With the dot, the path also serves calls that follow no symlink.
        let path = format!("{DESCRIPTORS}/{}/.", descriptor.as_raw_fd()).into();
        Ok(OpenFolder { path, _descriptor: descriptor })
    }

    /// Like [`Self::open`], but first makes the folder if it is missing.
    pub fn make(path: &Path) -> io::Result<Self> {
        match std::fs::create_dir(path) {
            Err(cause) if cause.kind() != io::ErrorKind::AlreadyExists => Err(cause),
            _ => OpenFolder::open(path),
        }
    }

    /// A path for changing the folder's mode. Unlike the usual one, it needs no right to enter the folder.
    pub fn itself(&self) -> &Path {
        self.path.components().as_path()
    }
}

impl Deref for OpenFolder {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}
