//! Frees the cache's memory once its process has ended, in whatever way.
//!
//! Any overlay keeps the whole tmpfs alive, and no later process can reach it. So a child process
//! waits for this one's end, and then removes the files and trees that no overlay needs. It learns which
//! those are from the *keep lists* in the tmpfs, each of which holds the names that one overlay uses.

use std::ffi::CStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

use rustix::fs::{self, AtFlags, Mode, OFlags, RawDir};
use rustix::io::{Errno, Result, read, retry_on_intr};
use rustix::path::Arg;

use crate::MemoryFileName;

/// The mode of a keep list. Other files have only the right to read, and folders have all rights.
pub(crate) const KEEP_LIST_MODE: Mode = Mode::RUSR.union(Mode::WUSR);
/// The janitor marks the files that stay with this mode, which no overlay shows.
const KEPT_MODE: Mode = Mode::RUSR.union(Mode::XUSR);

/// Starts the janitor of the tmpfs at `root`. It keeps a copy of this process's memory, so start it early.
#[expect(unsafe_code, reason = "a child that outlives this process without a program of its own")]
pub(crate) fn start(root: BorrowedFd) -> io::Result<()> {
    let (end_of_parent, alive) = io::pipe()?;
    let (end_of_closing, closing) = io::pipe()?;
    let root = open_folder(root, c".")?;
    // SAFETY: the child makes only system calls, takes no lock, allocates nothing and never returns.
    // It uses no descriptor after closing it.
    unsafe {
        match libc::fork() {
            ..0 => return Err(io::Error::last_os_error()),
            1.. => std::mem::forget(alive),
            0 => {
                // The signals that end the parent's process group or service must not end the janitor.
                let mut signals = MaybeUninit::uninit();
                libc::sigfillset(signals.as_mut_ptr());
                libc::sigprocmask(libc::SIG_SETMASK, signals.as_ptr(), std::ptr::null_mut());
                libc::setsid();
                let (one, other) = (root.as_raw_fd(), end_of_parent.as_raw_fd());
                let (low, high) = (one.min(other), one.max(other));
                let close = |(first, last): (RawFd, RawFd)| {
                    first > last || libc::syscall(libc::SYS_close_range, first, last, 0) == 0
                };
                let others = [(0, low - 1), (low + 1, high - 1), (high + 1, RawFd::MAX)];
                if others.into_iter().all(close) && read(&end_of_parent, &mut [0]) == Ok(0) {
                    let _ = sweep(&root);
                }
                libc::_exit(0)
            }
        }
    }
    // Until the child has closed its copies, this process's lock and sockets would outlast it.
    drop(closing);
    retry_on_intr(|| read(&end_of_closing, &mut [0]))?;
    Ok(())
}

/// Removes nothing unless every keep list has been read.
fn sweep(root: &OwnedFd) -> Result<()> {
    for_each_file(root, |name, mode| match mode == KEEP_LIST_MODE {
        true => mark_listed_files(root, name),
        false => Ok(()),
    })?;
    for_each_file(root, |name, mode| match mode == KEPT_MODE {
        true => Ok(()),
        false => remove(root, name),
    })
}

/// Removes a file, or a folder with all in it. A job may be changing that folder meanwhile. However
/// deep it is, this allocates nothing and keeps two folders open at most.
pub(crate) fn remove(parent: &OwnedFd, name: impl Arg + Copy) -> Result<()> {
    match fs::unlinkat(parent, name, AtFlags::empty()) {
        Err(Errno::ISDIR) => {}
        other => return other,
    }
    let mut folder = open_folder(parent, name)?;
    // Counting the levels would lead out of the folder if a job moved a subfolder up.
    let top_inode = fs::fstat(&folder)?.st_ino;
    loop {
        folder = match remove_entries(&folder) {
            Ok(Some(subfolder)) => subfolder,
            Ok(None) if fs::fstat(&folder)?.st_ino != top_inode => open_folder(&folder, c"..")?,
            Ok(None) => match fs::unlinkat(parent, name, AtFlags::REMOVEDIR) {
                Err(Errno::NOTEMPTY) => open_folder(parent, name)?,
                other => return other,
            },
            Err(Errno::NOENT | Errno::ISDIR | Errno::NOTDIR) => open_folder(parent, name)?,
            Err(cause) => return Err(cause),
        };
    }
}

/// Stops at the first subfolder that is not empty, and returns it.
fn remove_entries(folder: &OwnedFd) -> Result<Option<OwnedFd>> {
    let mut buffer = [MaybeUninit::uninit(); 1024];
    let mut entries = RawDir::new(folder.as_fd(), &mut buffer);
    while let Some(entry) = entries.next().transpose()? {
        let name = entry.file_name();
        if entry.file_type() != fs::FileType::Directory {
            fs::unlinkat(folder, name, AtFlags::empty())?;
        } else if !is_dot(name) {
            match fs::unlinkat(folder, name, AtFlags::REMOVEDIR) {
                Err(Errno::NOTEMPTY) => return open_folder(folder, name).map(Some),
                other => other?,
            }
        }
    }
    Ok(None)
}

pub(crate) fn open_folder(parent: impl AsFd, name: impl Arg) -> Result<OwnedFd> {
    fs::openat(parent, name, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
}

fn is_dot(name: &CStr) -> bool {
    name == c"." || name == c".."
}

fn mark_listed_files(root: &OwnedFd, list: &CStr) -> Result<()> {
    let list = fs::openat(root, list, OFlags::RDONLY, Mode::empty())?;
    let mut name = [0; MemoryFileName::BYTES];
    // A list that was cut short is that of an overlay that was never mounted.
    while retry_on_intr(|| read(&list, &mut name))? == name.len() {
        match fs::chmodat(root, &name[..], KEPT_MODE, AtFlags::empty()) {
            // The parent was freeing this overlay's files when it ended.
            Err(Errno::NOENT) => {}
            other => other?,
        }
    }
    Ok(())
}

fn for_each_file(root: &OwnedFd, mut visit: impl FnMut(&CStr, Mode) -> Result<()>) -> Result<()> {
    fs::seek(root, fs::SeekFrom::Start(0))?;
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut entries = RawDir::new(root.as_fd(), &mut buffer);
    while let Some(entry) = entries.next().transpose()? {
        if !is_dot(entry.file_name()) {
            let mode = fs::statat(root, entry.file_name(), AtFlags::empty())?.st_mode;
            visit(entry.file_name(), Mode::from_raw_mode(mode))?;
        }
    }
    Ok(())
}
