//! The folder `.trunkline/reverted`, which keeps the files that `revert` has taken away.
//!
//! Each `revert` has a numbered folder there. The files are moved into it, so a large file costs
//! neither time nor more room. Only `release` removes them.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use trunkline_model::RepoPath;

use crate::disk::{Disk, sync_path};
use crate::error::{Result, WithPath};
use crate::parallel;

const FOLDER: &str = "reverted";

/// The number for the next `revert`.
pub(crate) fn next_number(disk: &Disk) -> Result<u64> {
    let top = disk.state_folder().join(FOLDER);
    let entries = match fs::read_dir(&top) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(1),
        other => other.at(&top)?,
    };
    let numbers = entries.flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    Ok(numbers.max().unwrap_or(0_u64) + 1)
}

pub(crate) fn folder(disk: &Disk, number: u64) -> PathBuf {
    disk.state_folder().join(FOLDER).join(number.to_string())
}

/// Durably moves files from under `.trunkline` to their paths in the folder with this number.
pub(crate) fn keep(disk: &Disk, number: u64, files: &[(PathBuf, &RepoPath)]) -> Result<()> {
    let (state_folder, top) = (disk.state_folder(), folder(disk, number));
    let mut folders = BTreeSet::new();
    for (source, path) in files {
        let copy = top.join(OsStr::from_bytes(path.as_bytes()));
        let parent = copy.parent().expect("it has just been joined to a folder");
        if !folders.contains(parent) {
            fs::create_dir_all(parent).at(parent)?;
            let above = parent.ancestors().take_while(|above| above.starts_with(&state_folder));
            folders.extend(above.map(Path::to_owned));
        }
        fs::rename(source, &copy).at(&copy)?;
    }
    parallel::map(&Vec::from_iter(folders), 8, |folder| sync_path(folder)).map(drop)
}
