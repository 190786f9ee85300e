//! Removing working copies and unfinished checkouts, in an order that can be cut short and repeated.
//!
//! Unless a removal is forced, it takes only what is known to be of no value, and names the rest.

use std::path::{Path, PathBuf};
use std::{fs, io};

use trunkline_working_copy::{
    MOUNT_UPPER, RELEASED_MARKER, STATE_FOLDER, checked_at, is_git_guard, is_released,
};

use crate::error::At;
use crate::layout::{
    LAYERS, LAYERS_NAME, MARKER_FILES, UPPER, is_dormant, open_beneath, readme_listing,
};
use crate::sweep::{Removable, sweep};
use crate::{Error, Result, unfinished};

/// Empties the root of a working copy that has been marked as released, or of the layers of one.
pub(crate) fn working_copy(root: &Path, force: bool) -> Result<()> {
    // Layers that have lost some of their files must not be mounted again.
    let _ = open_beneath(root, STATE_FOLDER)
        .and_then(|state| fs::rename(state.join(LAYERS_NAME), state.join(RELEASED_MARKER)));
    let kept = match force {
        true => sweep(root, Removable::Everything, &[STATE_FOLDER]),
        false => checked_files(root),
    };
    finish(root, kept.at(root)?)
}

/// Like [`checked_files`], but fails if there are other files. The state folder stays.
pub(crate) fn checked_files_only(root: &Path) -> Result<()> {
    let kept = checked_files(root).at(root)?;
    if kept.is_empty() { Ok(()) } else { Err(Error::Kept(kept)) }
}

/// Removes the files that have not changed since `release` looked for work, and gives the others.
fn checked_files(root: &Path) -> io::Result<Vec<PathBuf>> {
    let marker = root.join(STATE_FOLDER).join(RELEASED_MARKER);
    let layers = if is_dormant(root) { root.join(LAYERS) } else { marker };
    let (upper, written) = match root.join(MOUNT_UPPER) {
        upper if upper.is_dir() => (upper, Vec::new()),
        _ if layers.is_dir() => (layers.join(UPPER), readme_listing()),
        _ => return sweep(root, Removable::UnchangedSince(checked_at(root)?), &[STATE_FOLDER]),
    };
    // No check has seen what lay beneath the mount or the overlay.
    let mut kept = sweep(root, Removable::Written(&written), &[STATE_FOLDER])?;
    if upper.is_dir() {
        let time = checked_at(&upper).or_else(|_| checked_at(root))?;
        let open = open_beneath(root, upper.strip_prefix(root).map_err(io::Error::other)?)?;
        let left = sweep(&open, Removable::UnchangedSince(time), &[STATE_FOLDER])?;
        kept.extend(left.iter().map(|path| upper.join(path.strip_prefix(&*open).unwrap_or(path))));
    }
    Ok(kept)
}

/// Removes the files that an unfinished checkout has written, and gives the paths of all others.
pub(crate) fn written_files(root: &Path) -> io::Result<Vec<PathBuf>> {
    // The files must not be landed as deletions while they disappear.
    match open_beneath(root, STATE_FOLDER).and_then(|state| fs::remove_file(state.join("state"))) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
        other => other?,
    }
    git_guard(root)?;
    let written = if is_dormant(root) { readme_listing() } else { unfinished::files(root) };
    sweep(root, Removable::Written(&written), &[STATE_FOLDER])
}

/// Removes the file with which the working copy at `root` has kept Git out.
pub(crate) fn git_guard(root: &Path) -> io::Result<()> {
    let guard = fs::read_dir(root)?.flatten().find(is_git_guard);
    guard.map_or(Ok(()), |guard| fs::remove_file(guard.path()))
}

/// Whether `folder` holds more than what every working copy has.
pub(crate) fn holds_files_of_the_user(folder: &Path) -> bool {
    let is_ours = |entry: fs::DirEntry| entry.file_name() == STATE_FOLDER || is_git_guard(&entry);
    fs::read_dir(folder).is_ok_and(|mut entries| !entries.all(|entry| entry.is_ok_and(is_ours)))
}

/// Removes the state folder if no file had to be `kept`. Otherwise it stays, so that the removal
/// can be repeated or forced.
pub(crate) fn finish(root: &Path, kept: Vec<PathBuf>) -> Result<()> {
    if kept.is_empty() { state_folder(root).at(root) } else { Err(Error::Kept(kept)) }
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

/// Removes an emptied root, unless it is a volume or lies in a folder that the user may not change.
/// The lock has gone with the state folder, so another job may have claimed or removed the root.
pub(crate) fn empty_root(root: &Path) -> io::Result<()> {
    use io::ErrorKind::{
        DirectoryNotEmpty, NotFound, PermissionDenied, ReadOnlyFilesystem, ResourceBusy,
    };
    match fs::remove_dir(root) {
        Err(error) if matches!(error.kind(), ResourceBusy | NotFound) => Ok(()),
        Err(error)
            if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem)
                && crate::is_vacant(root) =>
        {
            Ok(())
        }
        Err(error) if error.kind() == DirectoryNotEmpty && root.join(STATE_FOLDER).exists() => {
            Ok(())
        }
        other => other,
    }
}

/// What shows that the folder is a working copy goes last, so a removal that is cut short can be run
/// again.
pub(crate) fn state_folder(root: &Path) -> io::Result<()> {
    let state = root.join(STATE_FOLDER);
    sweep(&state, Removable::Everything, &MARKER_FILES)?;
    tree(&state)
}

pub(crate) fn tree(folder: &Path) -> io::Result<()> {
    sweep(folder, Removable::Everything, &[])?;
    fs::remove_dir(folder)
}
