//! How files reach a folder, and leave it.
//!
//! A [`Target`] is an empty folder that one checkout has claimed. [`fill`] makes it a working copy
//! from the node cache's contents; if that fails or is cancelled, nothing is left behind.
//! [`release`] removes a working copy. No symlink within the folder is ever followed.

mod error;
mod plain;
mod remove;
mod target;

use std::path::Path;
use std::sync::Arc;

use trunkline_model::{FileEntry, RepoPath};
use trunkline_nodecache::Contents;
use trunkline_workspace::{Origin, Touched};

pub use error::{Error, Result};
pub use target::{Target, is_vacant};

use crate::error::At;

/// The files of a checkout, in path order.
pub type Listing = Arc<[(RepoPath, FileEntry)]>;

/// Makes the target a working copy that holds `files`.
pub async fn fill(
    target: Target,
    origin: Origin,
    files: Listing,
    contents: &Contents,
) -> Result<()> {
    let target = Arc::new(target);
    plain::write(&target, &files, contents).await?;
    blocking(move || {
        let files = files.iter().map(|(path, file)| (path, file));
        trunkline_workspace::create(target.root(), origin, files).at(target.root())?;
        target.keep()
    })
    .await
}

/// Removes a working copy, unless it holds unlanded work and `force` is off. This blocks.
pub fn release(root: &Path, force: bool) -> Result<()> {
    let root = &target::working_copy_at(root)?;
    if !force && trunkline_workspace::has_unlanded_work(root, &Touched::Anywhere)? {
        return Err(Error::UnlandedWork(root.to_owned()));
    }
    remove::working_copy(root).at(root)
}

/// Runs file system work off the runtime's threads.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let stopped = |_| trunkline_protocol::Error::unavailable("the node cache is stopping");
    tokio::task::spawn_blocking(work).await.map_err(stopped)?
}
