//! The folder `.trunkline/held-open`, which keeps replaced files while a program may still write to them.
//!
//! A program that has a file open goes on writing to it after a command has replaced it. Deleting that
//! file would lose those writes. So it stays here, beside a record of its step, and each later command
//! looks at it. Once it has changed, it joins the displaced files, which `status` names and `release`
//! keeps. If the program closes it unchanged, it is deleted.
//!
//! The kernel does not say whether another user's file, or one on a network file system, is open. Such
//! a file counts as open, within the limits of the operation log's age and size.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::{Mode, OFlags};
use trunkline_model::{Seq, codec};

use crate::contents::{ContentStore, OVERWRITTEN, move_to_displaced};
use crate::disk::{Disk, write_durably};
use crate::error::{Result, WithPath};
use crate::files::FileEdit;
use crate::hash_cache::Rechunker;
use crate::limits::{OPERATION_AGE_MAX, OPERATION_BYTES_MAX, POSSIBLY_OPEN_FILES_MAX};
use crate::lock::CLOCK_TICK_MAX;
use crate::staging::identify;

const FOLDER: &str = "held-open";
const RECORD_EXTENSION: &str = "step";
/// The command of `fcntl` that chooses the signal for a broken lease. The crate `libc` lacks it.
const F_SETSIG: libc::c_int = 10;

/// Whether a program has the file open for writing, if the kernel tells. No program has the file
/// `closed` open, which lies on the same file system. A network file system may refuse every lease.
pub(crate) fn is_open(file: &Path, closed: &Path) -> Option<bool> {
    match try_read_lease(file) {
        Ok(()) => Some(false),
        Err(_) if file.symlink_metadata().is_ok_and(|found| !found.is_file()) => Some(false),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Some(false),
        Err(cause) if cause.kind() == ErrorKind::WouldBlock => {
            try_read_lease(closed).ok().map(|()| true)
        }
        Err(_) => None,
    }
}

/// The kernel refuses such a lease while the file is open for writing.
#[expect(unsafe_code, reason = "rustix does not wrap leases")]
fn try_read_lease(file: &Path) -> io::Result<()> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = rustix::fs::open(file, flags, Mode::empty())?;
    // SAFETY: these calls take no memory. The lease ends when `file` is closed. Should a program break
    // it before then, the signal is one that ends no process.
    let is_granted = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) == 0
    };
    if is_granted { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Takes the file that `step` has replaced out of its slot.
pub(crate) fn keep(disk: &Disk, step: &FileEdit, slot: &Path) -> Result<()> {
    let folder = disk.state_folder().join(FOLDER);
    // The file may come from a private folder.
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder).at(&folder)?;
    let file = folder.join(format!("{:032x}", rand::random::<u128>()));
    let record = file.with_extension(RECORD_EXTENSION);
    write_durably(&record, &codec::encode(step))?;
    note_read(&record, SystemTime::UNIX_EPOCH).at(&record)?;
    fs::rename(slot, &file).at(slot)
}

/// A record's mtime is the ctime with which its file was last found unchanged.
fn note_read(record: &Path, ctime: SystemTime) -> io::Result<()> {
    File::open(record)?.set_modified(ctime)
}

/// Displaces the kept files that have changed, and deletes those that were closed unchanged.
pub(crate) fn review(disk: &Disk, contents: &ContentStore<'_>, base: Seq) -> Result<()> {
    let folder = disk.state_folder().join(FOLDER);
    let entries = match fs::read_dir(&folder) {
        // Another user may read root's working copy.
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
            return Ok(());
        }
        other => other.and_then(Iterator::collect::<io::Result<Vec<_>>>).at(&folder)?,
    };
    let is_record = |path: &PathBuf| path.extension().is_some_and(|it| it == RECORD_EXTENSION);
    let mut possibly_open = Vec::new();
    for record in entries.iter().map(fs::DirEntry::path).filter(is_record) {
        let file = record.with_extension("");
        // In the other order, the program could write and close the file between the two looks.
        let (is_open, found) = (is_open(&file, &record), file.symlink_metadata());
        let found = match found {
            Err(cause) if cause.kind() == ErrorKind::NotFound => {
                fs::remove_file(&record).at(&record)?;
                continue;
            }
            other => other.at(&file)?,
        };
        let ctime = SystemTime::UNIX_EPOCH
            + Duration::new(found.ctime().max(0) as u64, found.ctime_nsec() as u32);
        let age = ctime.elapsed().unwrap_or_default();
        let was_read =
            is_open.is_none() && record.metadata().and_then(|it| it.modified()).ok() == Some(ctime);
        if !was_read && displace_if_changed(disk, contents, base, &record)? {
            continue;
        }
        match is_open {
            Some(true) => {}
            None if age < OPERATION_AGE_MAX => {
                if !was_read && age > CLOCK_TICK_MAX {
                    // Without the note, the next command merely reads the file again.
                    let _ = note_read(&record, ctime);
                }
                possibly_open.push((found.mtime(), found.size(), record));
            }
            _ => remove(&record)?,
        }
    }
    // The files that were written last are the likeliest to be open.
    possibly_open.sort_unstable();
    let mut bytes = 0;
    for (count, (_, size, record)) in possibly_open.into_iter().rev().enumerate() {
        if count >= POSSIBLY_OPEN_FILES_MAX || bytes > OPERATION_BYTES_MAX {
            remove(&record)?;
        }
        bytes += size;
    }
    Ok(())
}

fn displace_if_changed(
    disk: &Disk,
    contents: &ContentStore<'_>,
    base: Seq,
    record: &Path,
) -> Result<bool> {
    let file = record.with_extension("");
    let step = codec::decode::<FileEdit>(&fs::read(record).at(record)?).ok();
    if let Some((step, found)) = step.zip(identify(&file)?.flatten()) {
        if Some(Rechunker::new(disk, Some(contents)).recognize(found, &[step.old])) == step.old {
            return Ok(false);
        }
        move_to_displaced(disk, base, OVERWRITTEN, &step.path, &file)?;
    }
    fs::remove_file(record).at(record).map(|()| true)
}

fn remove(record: &Path) -> Result<()> {
    [&record.with_extension(""), record]
        .into_iter()
        .try_for_each(|path| fs::remove_file(path).at(path))
}
