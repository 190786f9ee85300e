//! The *signpost*: what a mount's folder holds in place of a state file while nothing covers it.
//!
//! The real state lies with the local work, in the private folder [`MOUNT_UPPER`]. The signpost is
//! framed as a state of the last possible version. A program that would take the covered folder for
//! the working copy, and so find no local work, therefore asks for an upgrade instead.

use std::fs;
use std::path::Path;

use super::{STATE_FILE, file};
use crate::disk::STATE_FOLDER;

/// Where a mount keeps its local work and its state, relative to the folder that it covers.
pub const MOUNT_UPPER: &str = ".trunkline/upper";

/// These bytes are compared, so they must never change.
const TEXT: &[u8] = b"trunkline\xff
This is a mount. `trunkline mount` brings it back, and its changed files are in .trunkline/upper.
";

/// The bytes of a signpost.
pub fn signpost() -> Vec<u8> {
    file::with_checksum(TEXT.to_vec())
}

/// Whether `root` is the uncovered folder of a mount whose work lies in [`MOUNT_UPPER`].
pub fn has_signpost(root: &Path) -> bool {
    fs::read(root.join(STATE_FOLDER).join(STATE_FILE)).is_ok_and(|bytes| bytes == signpost())
}
