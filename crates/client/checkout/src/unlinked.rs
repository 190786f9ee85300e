//! The record of the files from which a release has begun to remove one of several names.
//!
//! That changes a file's ctime, so its other names would pass for files that were saved meanwhile.
//! The record is kept in the state folder, so that a release that was killed can be finished.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use trunkline_working_copy::STATE_FOLDER;

const UNLINKED: &str = "unlinked";

/// Each file is known by a key of one line, which changes with the file's contents.
#[derive(Default)]
pub(crate) struct UnlinkedFiles {
    keys: HashSet<OsString>,
    path: Option<PathBuf>,
}

impl UnlinkedFiles {
    /// The record of the working copy at `root`.
    pub fn of(root: &Path) -> Self {
        let path = root.join(STATE_FOLDER).join(UNLINKED);
        let text = fs::read_to_string(&path).unwrap_or_default();
        UnlinkedFiles { keys: text.lines().map(OsString::from).collect(), path: Some(path) }
    }

    pub fn contains(&self, key: &OsStr) -> bool {
        self.keys.contains(key)
    }

    /// If the record cannot be written, a later release only keeps more than it must.
    pub fn add(&mut self, key: &OsStr) {
        let Some(path) = &self.path else { return };
        let flags =
            OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        if self.keys.insert(key.to_owned())
            && let Ok(record) = rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)
        {
            let _ = File::from(record).write_all(&[key.as_bytes(), b"\n"].concat());
        }
    }
}
