//! The purged files that a working copy lacks, although its base lists them.
//!
//! Nobody has deleted such a file, so its absence is no edit. An entry never becomes wrong, because a purged
//! content never comes back.

use std::collections::BTreeMap;
use std::path::Path;

use trunkline_model::{FileChange, FileEntry, RepoPath};

use crate::disk::Disk;
use crate::error::{Result, WithPath};
use crate::files::FileEdit;
use crate::state::file::{encode, read_cache};

const FILE: &str = "left-out";

pub(crate) fn files(state_folder: &Path) -> BTreeMap<RepoPath, FileEntry> {
    read_cache(&state_folder.join(FILE)).unwrap_or_default()
}

/// Durably notes that these files are purged. Call it before they go missing.
pub fn mark_left_out(state_folder: &Path, purged: &[FileChange]) -> Result<()> {
    if purged.is_empty() {
        return Ok(());
    }
    let (path, mut files) = (state_folder.join(FILE), files(state_folder));
    files.extend(purged.iter().filter_map(|change| Some((change.path.clone(), change.file?))));
    trunkline_durable::replace(&path, &path.with_extension("new"), &encode(&files)).at(&path)
}

/// Takes the deletions of such files out of `edits`, unless a new file needs the room.
pub(crate) fn hide(disk: &Disk, edits: &mut Vec<FileEdit>) {
    if edits.iter().all(|edit| edit.new.is_some()) {
        return;
    }
    let mut hidden = files(&disk.state_folder());
    let written = || edits.iter().filter(|edit| edit.new.is_some()).map(|edit| &edit.path);
    hidden.retain(|path, _| !written().any(|new| new.covers(path) || path.covers(new)));
    edits.retain(|edit| edit.new.is_some() || hidden.get(&edit.path).copied() != edit.old);
}
