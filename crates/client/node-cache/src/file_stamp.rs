//! Detects that somebody else has written to one of the cache's files.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

/// Changes whenever anyone writes to a file or replaces it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileStamp {
    inode: u64,
    pub size: u64,
    changed: (i64, i64),
}

impl From<Metadata> for FileStamp {
    fn from(file: Metadata) -> Self {
        FileStamp {
            inode: file.ino(),
            size: file.size(),
            changed: (file.ctime(), file.ctime_nsec()),
        }
    }
}
