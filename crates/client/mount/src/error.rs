//! Why a mount could not be made or asked, and why an attempt at an operation ended early.

use std::io;
use std::path::PathBuf;

use fuser::Errno;
use trunkline_model::{FileEntry, MissingNodes, TreeId};
use trunkline_working_copy::MOUNT_UPPER;

/// The result of asking a mount.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a mount could not be made or asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The kernel or `fusermount` refused.
    #[error("cannot mount with FUSE here: {0}")]
    NoFuse(io::Error),
    /// The kernel refused to bind a folder, or to unbind it.
    #[error("cannot change how that folder is mounted: {0}")]
    CannotBypass(io::Error),
    /// Another process is serving the folder.
    #[error("{} is mounted by another node cache", .0.display())]
    MountedElsewhere(PathBuf),
    /// The folder is the private one in which a mount keeps its local work.
    #[error("{} holds only the changed files of a mount", .0.display())]
    UpperFolder(PathBuf),
    /// The folder was copied through a running mount.
    #[error("{} is a copy of a mount, and lacks the list of the files that were deleted there", .0.display())]
    CopyOfMount(PathBuf),
    /// The local work in this folder could not be moved into the private folder.
    #[error("cannot move the files in {} to {MOUNT_UPPER}: {}", .0.display(), .1)]
    CannotMove(PathBuf, io::Error),
    /// The upper layer cannot take the pages that a program has changed in this file.
    #[error("a change through a memory map is kept, but cannot be saved to {} yet: {}", .0.display(), .1)]
    UnsavedPages(PathBuf, Box<Error>),
    /// The cluster has refused the token with which the mount fetches.
    #[error("the mount's token has been revoked or has expired")]
    TokenRefused,
    /// The mount shows a draft's version that the cluster no longer keeps.
    #[error("the draft's version that the mount shows has expired")]
    VersionExpired,
    /// The folder beneath the mount could not be read or written.
    #[error("cannot use the mount's folder: {0}")]
    Io(#[from] io::Error),
    /// The trunk refused, or could not be reached.
    #[error(transparent)]
    Trunk(#[from] trunkline_protocol::Error),
    /// The working copy's state could not be read.
    #[error(transparent)]
    State(#[from] trunkline_working_copy::Error),
}

impl Error {
    /// The same failure of a fetch or of the disk, for another request that has waited for it.
    pub(crate) fn duplicate(&self) -> Error {
        match self {
            Error::Trunk(cause) => cause.clone().into(),
            Error::TokenRefused => Error::TokenRefused,
            Error::VersionExpired => Error::VersionExpired,
            Error::Io(cause) if let Some(code) = cause.raw_os_error() => {
                io::Error::from_raw_os_error(code).into()
            }
            other => io::Error::other(other.to_string()).into(),
        }
    }

    /// The error that a program in the mount gets.
    pub(crate) fn errno(self) -> Errno {
        match self {
            Error::Io(cause) => cause.into(),
            Error::TokenRefused => Errno::EACCES,
            Error::VersionExpired => Errno::ESTALE,
            other => {
                tracing::warn!(cause = %other, "a mount could not fetch what a program asked for");
                Errno::EIO
            }
        }
    }
}

/// The result of one attempt at an operation.
pub(crate) type Attempt<T> = Result<T, AttemptError>;

/// Why an attempt ended early. An attempt that needs something has made no visible change, so it can
/// be repeated once that has been fetched.
#[derive(Debug)]
pub(crate) enum AttemptError {
    Failed(io::Error),
    /// These tree nodes of the base.
    NeedsTrees(Vec<TreeId>),
    /// A temporary copy of this file, to move into the upper layer.
    NeedsCopy(FileEntry),
}

impl From<MissingNodes> for AttemptError {
    fn from(MissingNodes(ids): MissingNodes) -> Self {
        AttemptError::NeedsTrees(ids)
    }
}

impl From<io::Error> for AttemptError {
    fn from(cause: io::Error) -> Self {
        AttemptError::Failed(cause)
    }
}

impl From<rustix::io::Errno> for AttemptError {
    fn from(cause: rustix::io::Errno) -> Self {
        AttemptError::Failed(cause.into())
    }
}
