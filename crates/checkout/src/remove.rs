//! Removing folders, whatever a job has left in them.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use trunkline_workspace::STATE_FOLDER;

/// Removes a working copy. A root that someone else has mounted, such as a volume, is left empty.
pub(crate) fn working_copy(root: &Path) -> io::Result<()> {
    contents(root)?;
    match fs::remove_dir(root) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(()),
        other => other,
    }
}

/// Empties a working copy's root. Its state goes last, so a removal cut short can be run again.
pub(crate) fn contents(root: &Path) -> io::Result<()> {
    for entry in fs::read_dir(root)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true if entry.file_name() == STATE_FOLDER => {}
            true => tree(&entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    tree(&root.join(STATE_FOLDER))
}

fn tree(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        // Some build tools leave folders that nobody may write to.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            make_writable(folder)?;
            fs::remove_dir_all(folder)
        }
        other => other,
    }
}

fn make_writable(top: &Path) -> io::Result<()> {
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
