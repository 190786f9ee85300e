//! The folder that a command runs in, which may have been deleted or have lost its mount.
//!
//! Then nothing proves whose it was, and the command is refused. Only shells keep `PWD` true, the
//! old name may belong to another working copy by now, and the folders above may belong to one
//! that lay around it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use trunkline_protocol::Error;

use crate::error::{CommandError, Result};

/// Found once, since the command itself may delete the folder or replace its mount.
pub(super) fn current_folder() -> Result<&'static Path> {
    static FOUND: OnceLock<Option<PathBuf>> = OnceLock::new();
    let found = FOUND.get_or_init(|| std::env::current_dir().ok());
    found.as_deref().ok_or_else(lost)
}

/// The refusal for a current folder that a mount has covered since the shell entered it. What the
/// user sees and edits there is not what the folder's path leads to.
pub(super) fn check_not_covered() -> Result {
    static IS_COVERED: OnceLock<bool> = OnceLock::new();
    let here = current_folder()?;
    let identity = |path: &Path| path.metadata().map(|folder| (folder.dev(), folder.ino()));
    let compare = || match (identity(Path::new(".")), identity(here)) {
        (Ok(entered), Ok(shown)) => entered != shown,
        (Ok(_), Err(cause)) => cause.kind() == std::io::ErrorKind::NotFound,
        (Err(_), _) => false,
    };
    if !IS_COVERED.get_or_init(compare) {
        return Ok(());
    }
    let message = "the current folder lies beneath a mount that was made after it was entered";
    Err(CommandError::from(Error::unavailable(message)).hint("enter it again with `cd \"$PWD\"`"))
}

fn lost() -> CommandError {
    let enter = "enter it again with `cd \"$PWD\"`";
    if trunkline_mount::dead_mount_above(Path::new(".")).is_some() {
        let message = "the current folder is in a mount that has stopped";
        return CommandError::from(Error::unavailable(message))
            .hint(format!("{enter}; if that fails, `trunkline mount DIR` brings the mount back"));
    }
    CommandError::failed("the current folder has been deleted or replaced")
        .hint(format!("{enter}, or change to another"))
}
