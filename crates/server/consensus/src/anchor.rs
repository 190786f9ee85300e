//! Noticing that a file is no longer where a restart would look for it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

/// A file, tied to its path. Writing and syncing a file that was deleted succeeds, and keeps nothing.
pub struct Anchor {
    path: PathBuf,
    identity: (u64, u64),
    /// While it is open, no other file can get its inode number.
    file: File,
}

impl Anchor {
    /// For the file that is at `path` now.
    pub fn new(path: PathBuf) -> io::Result<Self> {
        let file = File::open(&path)?;
        let metadata = file.metadata()?;
        Ok(Anchor { path, identity: (metadata.dev(), metadata.ino()), file })
    }

    pub(crate) fn file(&self) -> &File {
        &self.file
    }

    /// Fails with `NotFound` if the path has ceased to lead to that file.
    pub fn check(&self) -> io::Result<()> {
        match fs::metadata(&self.path) {
            Ok(found) if (found.dev(), found.ino()) == self.identity => Ok(()),
            Err(cause) if cause.kind() != ErrorKind::NotFound => Err(cause),
            _ => {
                let what = format!("{} was deleted or replaced while in use", self.path.display());
                Err(io::Error::new(ErrorKind::NotFound, what))
            }
        }
    }
}
