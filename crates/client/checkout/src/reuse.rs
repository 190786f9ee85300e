//! Checking out into the plain folder of an earlier job, at the cost of what differs.
//!
//! A checkout that may be reused records a *stamp* for each file. It covers the file's path and content,
//! and its inode and ctime, which no program can put back. The next checkout keeps a file only if the
//! file that it wants there, with the inode that it finds there, gives a recorded stamp. All else in the
//! folder is removed. So a missing or damaged record only costs time.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use rustix::fs::{AtFlags, Stat};
use trunkline_model::{FileEntry, RepoPath};
use trunkline_working_copy::{STATE_FOLDER, boot_id, mapped_writes_show};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::error::At;
use crate::folder_traits::FolderTraits;
use crate::layout::{MARKER_FILES, UNFINISHED};
use crate::sweep::{Needed, Removable, sweep};
use crate::{Result, Target, unfinished};

/// In the state folder. It holds the stamps back to back.
const RECORD: &str = "stamps";

type Stamp = [u8; 16];
type Files = [(RepoPath, FileEntry)];

/// The stamps of a checkout's files, as far as they are in place.
pub(crate) struct Stamps {
    /// No stamp outlasts a reboot, which may have torn the file, or a change of user or umask.
    seed: u64,
    of_file: Vec<Option<Stamp>>,
}

impl Stamps {
    /// Removes all from the target that is not one of `files`, unchanged since it was checked out.
    /// The target is then like an unfinished checkout that has written some of its files.
    pub fn clear_all_but(target: &mut Target, files: &Files, umask: u32) -> Result<Self> {
        let root = target.root().to_owned();
        let user = rustix::process::geteuid().as_raw();
        let seed = xxh3_64(format!("{:?} {user} {umask}", boot_id().at(&root)?).as_bytes());
        let mut stamps = Stamps { seed, of_file: vec![None; files.len()] };
        if target.holds_earlier_checkout() {
            // From here on no command takes the removed files for the user's deletions.
            target.lock().mark_released()?;
            stamps.keep_unchanged(&root, files, umask).at(&root)?;
            renew_state(&root, files).at(&root)?;
            target.mark_unfinished()?;
        }
        Ok(stamps)
    }

    /// For each file, whether it is in place.
    pub fn kept(&self) -> Vec<bool> {
        self.of_file.iter().map(Option::is_some).collect()
    }

    /// Call this once all files are in place.
    pub fn record(self, target: &Target, files: &Files) -> Result<()> {
        let root = target.root();
        let (folder, mut record) = (File::open(root).at(root)?, Vec::new());
        for ((path, file), kept) in files.iter().zip(&self.of_file) {
            let new = || {
                let stat = rustix::fs::statat(&folder, path.as_bytes(), AtFlags::SYMLINK_NOFOLLOW);
                Some(self.stamp(path, file, &stat.ok()?))
            };
            record.extend(kept.or_else(new).into_iter().flatten());
        }
        fs::write(root.join(STATE_FOLDER).join(RECORD), record).at(root)?;
        // An edit within the same tick of the file system's clock would leave a file's ctime as it is.
        Ok(target.lock().wait_for_clock_tick()?)
    }

    fn keep_unchanged(&mut self, root: &Path, files: &Files, umask: u32) -> io::Result<()> {
        let state = root.join(STATE_FOLDER);
        let record = fs::read(state.join(RECORD)).unwrap_or_default();
        let recorded: HashSet<&Stamp> = record.as_chunks().0.iter().collect();
        let found = Vec::from_iter(files.iter().map(|_| std::cell::Cell::new(None)));
        let stamp_of =
            |index: usize, stat: &Stat| self.stamp(&files[index].0, &files[index].1, stat);
        let needed = Needed {
            files,
            is_unchanged: &|index, stat| recorded.contains(&stamp_of(index, stat)),
            must_read: !mapped_writes_show(&state).unwrap_or(false),
            note_kept: &|index, stat| found[index].set(Some(stamp_of(index, stat))),
            folder_permissions: 0o777 & !umask,
            // A full disk has no room for a new folder, and must be cleared all the same.
            folder_traits: FolderTraits::of_new_folder_in(root).ok(),
        };
        sweep(root, Removable::AllBut(&needed), &[STATE_FOLDER])?;
        self.of_file = found.into_iter().map(std::cell::Cell::into_inner).collect();
        Ok(())
    }

    fn stamp(&self, path: &RepoPath, file: &FileEntry, stat: &Stat) -> Stamp {
        let (seconds, nanoseconds) = (stat.st_ctime as u64, stat.st_ctime_nsec);
        let numbers = [file.mode as u64, stat.st_ino, seconds, nanoseconds];
        let numbers = numbers.map(u64::to_le_bytes);
        let input = [numbers.as_flattened(), &file.content.0, path.as_bytes()].concat();
        xxh3_128_with_seed(&input, self.seed).to_le_bytes()
    }
}

/// Replaces the earlier checkout's state by the record of an unfinished one. The earlier marker goes
/// last, so that the folder can be released or reused whenever this is cut short.
fn renew_state(root: &Path, files: &Files) -> io::Result<()> {
    let state = root.join(STATE_FOLDER);
    sweep(&state, Removable::Everything, &MARKER_FILES)?;
    unfinished::record(root, files)?;
    sweep(&state, Removable::Everything, &[UNFINISHED]).map(drop)
}
