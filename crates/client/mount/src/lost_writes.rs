//! Notes of the writes through memory maps that a mount may have lost.
//!
//! A note is an empty file in the state folder, so a full disk has room for it. Commands warn of it,
//! and `release` refuses, until the user deletes it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use trunkline_working_copy::STATE_FOLDER;

use crate::limits::NAME_BYTES_MAX;

const PREFIX: &str = "lost-write-in-";

/// Notes a loss in the file `path` of the upper layer at `upper`. Gives the note, if this call made it.
pub(crate) fn note(upper: &Path, path: &Path) -> Option<PathBuf> {
    let path = path.to_string_lossy().replace('/', "%");
    let start = path.ceil_char_boundary(path.len().saturating_sub(NAME_BYTES_MAX - PREFIX.len()));
    let note = upper.join(STATE_FOLDER).join(format!("{PREFIX}{}", &path[start..]));
    File::create_new(&note).ok().map(|_| note)
}

/// The names of the notes, in order.
pub(crate) fn list(upper: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(upper.join(STATE_FOLDER))? {
        names.extend(entry?.file_name().into_string().ok().filter(|it| it.starts_with(PREFIX)));
    }
    names.sort_unstable();
    Ok(names)
}
