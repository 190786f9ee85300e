//! Telling a mount from a copy of what it showed.
//!
//! A copy that was made through a running mount has the state, but not the private folder that lists
//! the deleted files. If the copy were mounted, those files would come back, and would land as new ones.

use std::fs;
use std::path::Path;

use trunkline_working_copy::{MOUNT_UPPER, STATE_FOLDER, has_signpost};

use crate::error::{Error, Result};
use crate::upper::PRIVATE_FOLDER;

/// An empty file in the state folder that a mount shows.
const MOUNTED_MARKER: &str = "mounted";
/// Release 0.2.0 wrote no marker, but a mount that has never run has no operations either.
const OPERATIONS_FOLDER: &str = "operations";

/// Fails if `root` is a copy of a running mount.
pub(crate) fn refuse_copy(root: &Path) -> Result<()> {
    let has = |name| root.join(STATE_FOLDER).join(name).exists();
    let is_copy = !has_signpost(root)
        && !root.join(PRIVATE_FOLDER).exists()
        && (has(MOUNTED_MARKER) || has(OPERATIONS_FOLDER));
    if is_copy { Err(Error::CopyOfMount(root.to_owned())) } else { Ok(()) }
}

/// Makes later copies of the mount at `root` recognizable.
pub(crate) fn mark_as_mounted(root: &Path) {
    // A full disk must not keep the mount from starting, and the next start tries again.
    let _ = fs::write(root.join(MOUNT_UPPER).join(STATE_FOLDER).join(MOUNTED_MARKER), "");
}
