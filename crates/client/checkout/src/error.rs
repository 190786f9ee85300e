//! Why a checkout could not be made or removed.

use std::io;
use std::path::{Path, PathBuf};

/// A longer list would push the rest of a message off the screen.
const NAMED_PATHS_MAX: usize = 20;

/// The result of making or removing a checkout.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a checkout could not be made or removed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The target holds something already.
    #[error("{} exists and is not an empty folder", .0.display())]
    Occupied(PathBuf),
    /// There is nothing of ours to release.
    #[error("{} is not the root of a working copy", .0.display())]
    NotAWorkingCopy(PathBuf),
    /// Releasing would remove what is in another file system.
    #[error("something else is mounted at {}", .0.display())]
    HoldsMount(PathBuf),
    /// The files of an overlay checkout are out of sight until it is mounted again.
    #[error("{} is a checkout that is no longer mounted, as happens at a reboot", .0.display())]
    Dormant(PathBuf),
    /// The checkout is mounted where this process cannot see it.
    #[error("{} is still mounted in another container, or in use by a program", .0.display())]
    InUse(PathBuf),
    /// A removal has left these paths alone, because they may be work that exists nowhere else.
    #[error("these files were saved in the folder meanwhile, and have been kept: {}", list(.0))]
    Kept(Vec<PathBuf>),
    /// The folder on which an overlay was to be mounted holds these paths of the user's.
    #[error("these files were saved in the folder, and the checkout would hide them: {}", list(.0))]
    WouldHide(Vec<PathBuf>),
    /// The kernel would not mount an overlay checkout.
    #[error("cannot mount an overlay: {0}")]
    CannotMount(io::Error),
    /// The [`Supplier`](crate::Supplier) failed.
    #[error(transparent)]
    Supplier(Box<dyn std::error::Error + Send + Sync>),
    /// A file or folder could not be read or written.
    #[error("cannot use {}: {cause}", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The working copy's own state is unusable.
    #[error(transparent)]
    State(#[from] trunkline_working_copy::Error),
    /// The contents could not be had.
    #[error(transparent)]
    Trunk(#[from] trunkline_protocol::Error),
}

fn list(paths: &[PathBuf]) -> String {
    let named = paths.iter().take(NAMED_PATHS_MAX).map(|path| path.display().to_string());
    let rest = paths.len().checked_sub(NAMED_PATHS_MAX).filter(|count| *count > 0);
    Vec::from_iter(named.chain(rest.map(|count| format!("and {count} more")))).join(", ")
}

/// Names the file in an I/O error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io { path: path.to_owned(), cause: cause.into() })
    }
}
