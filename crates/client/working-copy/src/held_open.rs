//! The folder `.trunkline/held-open`, which keeps replaced files while a program may still write to them.
//!
//! A program that has a file open goes on writing to it after a command has replaced it. Deleting that
//! file would lose those writes. So it stays here, beside a record of its step, and each later command
//! looks at it. Once it has changed, it joins the displaced files, which `status` names and `release`
//! keeps. If the program closes it unchanged, it is deleted.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use trunkline_model::{Seq, codec};

use crate::contents::{ContentStore, OVERWRITTEN, move_to_displaced};
use crate::disk::{Disk, write_durably};
use crate::error::{Result, WithPath};
use crate::files::FileEdit;
use crate::hash_cache::Rechunker;
use crate::staging::identify;

const FOLDER: &str = "held-open";
const RECORD_EXTENSION: &str = "step";
/// The command of `fcntl` that chooses the signal for a broken lease. The crate `libc` lacks it.
const F_SETSIG: libc::c_int = 10;

/// Whether the kernel refuses a read lease on the file, as it does while the file is open for writing.
/// A network file system may refuse every lease.
#[expect(unsafe_code, reason = "rustix does not wrap leases")]
pub(crate) fn refuses_lease(file: &Path) -> bool {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let Ok(file) = rustix::fs::open(file, flags, Mode::empty()).map(File::from) else {
        return false;
    };
    // SAFETY: these calls take no memory. The lease ends when `file` is closed. Should a program break
    // it before then, the signal is one that ends no process.
    let is_refused = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) != 0
    };
    is_refused && io::Error::last_os_error().kind() == ErrorKind::WouldBlock
}

/// Takes the file that `step` has replaced out of its slot.
pub(crate) fn keep(disk: &Disk, step: &FileEdit, slot: &Path) -> Result<()> {
    let folder = disk.state_folder().join(FOLDER);
    fs::create_dir_all(&folder).at(&folder)?;
    let file = folder.join(format!("{:032x}", rand::random::<u128>()));
    write_durably(&file.with_extension(RECORD_EXTENSION), &codec::encode(step))?;
    fs::rename(slot, &file).at(slot)
}

/// Displaces the kept files that have changed, and deletes those that were closed unchanged.
pub(crate) fn review(disk: &Disk, contents: &ContentStore<'_>, base: Seq) -> Result<()> {
    let folder = disk.state_folder().join(FOLDER);
    let entries = match fs::read_dir(&folder) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(()),
        other => other.and_then(Iterator::collect::<io::Result<Vec<_>>>).at(&folder)?,
    };
    let is_record = |path: &PathBuf| path.extension().is_some_and(|it| it == RECORD_EXTENSION);
    for record in entries.iter().map(fs::DirEntry::path).filter(is_record) {
        let file = record.with_extension("");
        // In the other order, the program could write and close the file between the two looks.
        let (is_open, found) = (refuses_lease(&file), identify(&file)?.flatten());
        // Without its file, the record may be torn.
        if let Some(found) = found
            && let Ok(step) = codec::decode::<FileEdit>(&fs::read(&record).at(&record)?)
        {
            if Some(Rechunker::new(disk, Some(contents)).recognize(found, &[step.old])) != step.old
            {
                move_to_displaced(disk, base, OVERWRITTEN, &step.path, &file)?;
            } else if is_open {
                continue;
            } else {
                fs::remove_file(&file).at(&file)?;
            }
        }
        fs::remove_file(&record).at(&record)?;
    }
    Ok(())
}
