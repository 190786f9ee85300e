//! The list of the files that a working copy held when `release` began to look for unlanded work.
//!
//! A file's ctime alone cannot show that the check has seen it. The clock may have been set back since,
//! and a folder that is moved in keeps the times of its files. So the removal takes only listed files.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use trunkline_model::{RepoPath, Selection};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{Disk, DiskEntry, STATE_FOLDER, sync_path, write_durably};
use crate::error::Result;
use crate::lock::FileTime;
use crate::state::Layout;
use crate::state::file::{encode, read_cache};

const LIST_FILE: &str = "checked-files";
const SECOND_NS: i128 = 1_000_000_000;
/// Stands in for the mtime of a folder that could not be listed. No check has looked into it.
const NOT_LISTED: i128 = i128::MIN;

/// Each file is known by a hash of its path and its mtime. Unlike an inode number or a ctime, those
/// are the same in an overlay or a mount as in the folder beneath.
#[derive(Default)]
pub struct CheckedFiles(Option<HashSet<u64>>);

impl CheckedFiles {
    /// The list of the released working copy at `root`. A release that was forced, or begun by an
    /// older version, has none, and every file then counts as listed.
    pub fn of(root: &Path) -> Self {
        let path = root.join(STATE_FOLDER).join(LIST_FILE);
        let read = || HashSet::from_iter(read_cache::<Vec<u64>>(&path).unwrap_or_default());
        CheckedFiles(path.exists().then(read))
    }

    /// Whether the check has seen the file at `path` with this mtime, or could not have seen it.
    pub fn contains(&self, path: &[u8], (seconds, nanoseconds): FileTime) -> bool {
        let (Some(keys), Ok(path)) = (&self.0, RepoPath::new(path)) else { return true };
        let mtime_ns = i128::from(seconds) * SECOND_NS + i128::from(nanoseconds);
        keys.contains(&key(&path, mtime_ns))
            || path.parents().any(|folder| keys.contains(&key(&folder, NOT_LISTED)))
    }
}

/// Durably lists all files at or beneath `roots`, including the ignored ones.
pub(crate) fn record(disk: &Disk, roots: &Selection, layout: Layout) -> Result<()> {
    let (mut keys, mut left) = (Vec::new(), Vec::new());
    for root in roots.paths() {
        left.push((root.clone(), disk.stat(root)?));
    }
    while let Some((path, found)) = left.pop() {
        match found {
            Some(DiskEntry::Folder) => match entries(disk, &path) {
                Ok(entries) => left.extend(entries),
                Err(_) => keys.push(key(&path, NOT_LISTED)),
            },
            Some(DiskEntry::File(stat)) => {
                keys.push(key(&path, stat.mtime_ns));
                // A mount may show a finer time than the disk beneath it can keep.
                let in_seconds = stat.mtime_ns - stat.mtime_ns.rem_euclid(SECOND_NS);
                keys.extend((layout == Layout::Mount).then(|| key(&path, in_seconds)));
            }
            Some(DiskEntry::Special) | None => {}
        }
    }
    let folder = disk.state_folder();
    write_durably(&folder.join(LIST_FILE), &encode(&keys))?;
    sync_path(&folder)
}

/// Removes the list. One that stays only makes a later removal keep more than it must.
pub(crate) fn forget(disk: &Disk) {
    let _ = fs::remove_file(disk.state_folder().join(LIST_FILE));
}

fn entries(disk: &Disk, path: &RepoPath) -> Result<Vec<(RepoPath, Option<DiskEntry>)>> {
    let Some(folder) = disk.folder(path)? else { return Ok(Vec::new()) };
    let mut entries = Vec::new();
    for name in folder.names()? {
        if let Ok(inner) = path.join(&name) {
            entries.push((inner, folder.stat(&name)?));
        }
    }
    Ok(entries)
}

fn key(path: &RepoPath, mtime_ns: i128) -> u64 {
    xxh3_64(&[path.as_bytes(), &mtime_ns.to_le_bytes()].concat())
}
