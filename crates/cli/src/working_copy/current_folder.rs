//! The folder that a command runs in, which may have been deleted or have lost its mount.
//!
//! `PWD` is never asked, as only shells keep it true, and a name alone proves nothing: it may
//! belong to another working copy by now.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use trunkline_protocol::Error;

use crate::error::{CommandError, Result};

/// Found once, since the command itself may delete the folder or replace its mount.
pub(super) fn current_folder() -> Result<&'static Path> {
    static FOUND: OnceLock<Option<PathBuf>> = OnceLock::new();
    let found = FOUND.get_or_init(|| std::env::current_dir().ok().or_else(deleted_folder));
    found.as_deref().ok_or_else(lost)
}

/// Where it was, provided that the working copy around that name is the one that `..` leads to.
fn deleted_folder() -> Option<PathBuf> {
    let link = std::fs::read_link("/proc/self/cwd").ok()?;
    let link = link.as_os_str().as_bytes();
    let named = Path::new(OsStr::from_bytes(link.strip_suffix(b" (deleted)")?));
    let root = trunkline_workspace::find_root(named).ok()?;
    let way_up: PathBuf = named.strip_prefix(root).ok()?.iter().map(|_| "..").collect();
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    (identity(&Path::new(".").join(way_up))? == identity(root)?).then(|| named.to_owned())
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
