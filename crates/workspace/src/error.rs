//! What can go wrong in a working copy.

use std::io;
use std::path::{Path, PathBuf};

/// The result of an operation on a working copy.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation on a working copy failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or folder could not be read or written.
    #[error("cannot use {}: {cause}", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The trunk refused, or could not be reached.
    #[error(transparent)]
    Trunk(#[from] trunkline_protocol::Error),
    /// The folder has no state of ours.
    #[error("{} is not a working copy", .0.display())]
    NotAWorkingCopy(PathBuf),
    /// A file of the working copy's own state cannot be understood.
    #[error("{} is damaged, or was written by another version", .0.display())]
    Damaged(PathBuf),
}

/// Names the file in an I/O error.
pub(crate) trait At<T> {
    fn at(self, path: impl AsRef<Path>) -> Result<T>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: impl AsRef<Path>) -> Result<T> {
        self.map_err(|cause| Error::Io { path: path.as_ref().to_owned(), cause: cause.into() })
    }
}
