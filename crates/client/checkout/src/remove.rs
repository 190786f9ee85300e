//! Removing folders, whatever a job has left in them.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use trunkline_working_copy::{RELEASED_MARKER, STATE_FOLDER, is_released};

use crate::layout::{LAYERS, MARKER_FILES};

/// Removes a working copy that has been marked as released, or the layers of one. A root that someone
/// else has mounted, such as a volume, is left empty.
pub(crate) fn working_copy(root: &Path) -> io::Result<()> {
    // Layers that have lost some of their files must not be mounted again.
    let _ = fs::rename(root.join(LAYERS), root.join(STATE_FOLDER).join(RELEASED_MARKER));
    contents(root)?;
    empty_root(root)
}

/// Whether a removal of the working copy at `root` is under way, or was cut short.
pub(crate) fn has_begun(root: &Path) -> bool {
    is_released(root)
        || fs::read_dir(root.join(STATE_FOLDER)).is_ok_and(|mut it| it.next().is_none())
}

/// Whether `root` holds nothing, or only an empty state folder. That is what the first steps of a
/// checkout leave, and the last of a removal.
pub(crate) fn holds_no_files(root: &Path) -> bool {
    let is_state =
        |entry: io::Result<fs::DirEntry>| entry.is_ok_and(|it| it.file_name() == STATE_FOLDER);
    fs::read_dir(root).is_ok_and(|mut entries| entries.all(is_state))
        && crate::is_vacant(&root.join(STATE_FOLDER))
}

/// Removes a root that [`holds_no_files`]. Its state folder goes only if the caller has locked it.
pub(crate) fn root_without_files(root: &Path, is_locked: bool) -> io::Result<()> {
    let root = root.canonicalize()?;
    if is_locked {
        fs::remove_dir(root.join(STATE_FOLDER))?;
    }
    empty_root(&root)
}

/// The lock has gone with the state folder, so another job may have claimed or removed the root.
fn empty_root(root: &Path) -> io::Result<()> {
    use io::ErrorKind::{DirectoryNotEmpty, NotFound, ResourceBusy};
    match fs::remove_dir(root) {
        Err(error) if matches!(error.kind(), ResourceBusy | NotFound) => Ok(()),
        Err(error) if error.kind() == DirectoryNotEmpty && root.join(STATE_FOLDER).exists() => {
            Ok(())
        }
        other => other,
    }
}

/// Empties a working copy's root. What shows that it is one goes last, so a removal that is cut short
/// can be run again.
pub(crate) fn contents(root: &Path) -> io::Result<()> {
    let state = root.join(STATE_FOLDER);
    all_but(root, &[STATE_FOLDER])?;
    if state.symlink_metadata()?.is_dir() {
        // What cannot go now, for want of permission, goes with the folder.
        let _ = all_but(&state, &MARKER_FILES);
    }
    tree(&state)
}

fn all_but(folder: &Path, kept: &[&str]) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            _ if kept.iter().any(|name| entry.file_name() == *name) => {}
            true => tree(&entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    Ok(())
}

pub(crate) fn tree(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        // Some build tools leave folders that nobody may write to.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            make_writable(folder)?;
            fs::remove_dir_all(folder)
        }
        other => other,
    }
}

pub(crate) fn make_writable(top: &Path) -> io::Result<()> {
    let mut folders = vec![top.to_owned()];
    while let Some(folder) = folders.pop() {
        fs::set_permissions(&folder, Permissions::from_mode(0o700))?;
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                folders.push(entry.path());
            }
        }
    }
    Ok(())
}
