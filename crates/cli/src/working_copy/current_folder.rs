//! The folder that a command runs in, which may have been deleted or have lost its mount.
//!
//! Then nothing proves whose it was, and the command is refused. Only shells keep `PWD` true, the
//! old name may belong to another working copy by now, and the folders above may belong to one
//! that lay around it.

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
