//! The purged files that a working copy lacks, although its base lists them.
//!
//! Nobody has deleted such a file, so its absence is no edit. The record holds contents, because a commit
//! may have moved the file. It never becomes wrong, because a purged content never comes back.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use trunkline_model::{ContentId, FileEntry};

use crate::disk::Disk;
use crate::error::{Result, WithPath};
use crate::files::FileEdit;
use crate::state::State;
use crate::state::file::{encode, read_cache};

const FILE: &str = "left-out";

pub(crate) fn contents(state_folder: &Path) -> BTreeSet<ContentId> {
    read_cache(&state_folder.join(FILE)).unwrap_or_default()
}

/// Durably notes that these files are purged. Call it before they go missing.
pub fn mark_left_out(state_folder: &Path, purged: impl Iterator<Item = FileEntry>) -> Result<()> {
    let mut all = BTreeSet::from_iter(purged.map(|file| file.content));
    if all.is_empty() {
        return Ok(());
    }
    all.extend(contents(state_folder));
    let path = state_folder.join(FILE);
    trunkline_durable::replace(&path, &path.with_extension("new"), &encode(&all)).at(&path)
}

/// Takes the deletions of such files out of `edits`.
pub(crate) fn hide(state: &State, disk: &Disk, edits: &mut Vec<FileEdit>) {
    let has_deletion = edits.iter().any(|edit| edit.new.is_none());
    let purged = if has_deletion { contents(&disk.state_folder()) } else { BTreeSet::new() };
    if purged.is_empty() {
        return;
    }
    let committed = state.stack.iter().flat_map(|commit| commit.changes.iter());
    let committed = HashMap::<_, _>::from_iter(committed.map(|change| (&change.path, change)));
    let written =
        Vec::from_iter(edits.iter().filter(|it| it.new.is_some()).map(|it| it.path.clone()));
    edits.retain(|FileEdit { path, old, new }| {
        new.is_some()
            || old.is_none_or(|old| !purged.contains(&old.content))
            // The user must be able to take their own copy of the content out of a commit.
            || committed.get(path).is_some_and(|change| change.copied_from.is_none())
            // A new file may need the room.
            || written.iter().any(|other| other.covers(path) || path.covers(other))
    });
}
