//! Copying working files into the store of local contents.

use std::collections::HashSet;
use std::time::Duration;

use trunkline_model::{ContentId, FileEntry, Mode};

use crate::contents::ContentStore;
use crate::disk::{Disk, DiskEntry, SyncMethod};
use crate::error::{Result, WithPath};
use crate::files::FileEdit;
use crate::parallel;

/// An editor may save by moving the old file away and then writing a new one. A tracked file that
/// vanishes during a commit gets this many more looks before it counts as deleted.
const REAPPEAR_LOOKS_MAX: usize = 20;
const REAPPEAR_INTERVAL: Duration = Duration::from_millis(5);

/// Copies the edits' new contents into the store. A file may have changed again since the scan,
/// so the caller must use the edits that are returned.
///
/// The working files are synced too, because a file that a power cut emptied would look like a
/// further edit.
pub(crate) fn store_contents(
    disk: &Disk,
    contents: &ContentStore<'_>,
    edits: &[FileEdit],
) -> Result<Vec<FileEdit>> {
    let known: HashSet<_> = edits.iter().filter_map(|edit| Some(edit.old?.content)).collect();
    let sync_method = disk.sync_method_for_commit(edits.len());
    contents.prepare(disk)?;
    let kept = parallel::map(edits, 4, |edit| {
        contents.host.progress("Committing", edits.len());
        Ok(FileEdit {
            new: store_current_version(disk, contents, edit, &known, sync_method)?,
            ..edit.clone()
        })
    })?;
    if sync_method == SyncMethod::EachFile {
        disk.sync_folders_above(edits.iter().map(|edit| &edit.path))?;
    }
    contents.sync(disk, sync_method)?;
    Ok(kept)
}

/// Stores what is at the edit's path now, unless its content is among the `known` ones.
fn store_current_version(
    disk: &Disk,
    contents: &ContentStore<'_>,
    edit: &FileEdit,
    known: &HashSet<ContentId>,
    sync_method: SyncMethod,
) -> Result<Option<FileEntry>> {
    let (path, sync) = (&edit.path, || match sync_method {
        SyncMethod::EachFile => disk.sync_file(&edit.path),
        SyncMethod::AllAtOnce => Ok(()),
    });
    if edit.new.is_some_and(|file| file.mode == Mode::Gitlink) {
        return Ok(edit.new);
    }
    let known = edit.new.filter(|file| known.contains(&file.content));
    let keep = |mode| {
        sync()?;
        if let Some(permissions) = disk.permissions(path)? {
            contents.keep_as_private_as(permissions)?;
        }
        let bytes = disk.reader(path, mode)?;
        contents.store(disk, bytes, mode, sync_method).at(disk.display_path(path))
    };
    let mut looks_left = REAPPEAR_LOOKS_MAX;
    loop {
        match disk.stat(path)? {
            Some(DiskEntry::File(_)) if known.is_some() => return sync().map(|()| known),
            Some(DiskEntry::File(stat)) => match keep(stat.mode) {
                Err(error) if error.is_vanished() && looks_left > 0 => {}
                other => return other.map(Some),
            },
            None if edit.old.is_some() && edit.new.is_some() && looks_left > 0 => {}
            _ => return Ok(None),
        }
        looks_left -= 1;
        std::thread::sleep(REAPPEAR_INTERVAL);
    }
}
