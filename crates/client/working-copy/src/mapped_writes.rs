//! Finding out whether a file's times show a write through a shared memory map.
//!
//! On a disk, the first such write after a sync changes them. On a tmpfs it does not. An overlay
//! does not tell what kind of file system holds its files, so this module tries it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// Whether a sync of a file in `folder` makes the next write through a map change the file's times.
pub fn show_after_a_sync(folder: &Path) -> io::Result<bool> {
    let path = folder.join(format!("probe.{}", std::process::id()));
    let mut file =
        File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
    let mut probe = || {
        file.write_all(&[0])?;
        let map = MappedByte::of(&file)?;
        map.write()?;
        file.sync_data()?;
        file.set_modified(UNIX_EPOCH)?;
        map.write()?;
        Ok(file.metadata()?.modified()? != UNIX_EPOCH)
    };
    let outcome = probe();
    fs::remove_file(&path).and(outcome)
}

/// A shared map of a file's first byte.
struct MappedByte(*mut libc::c_void);

#[expect(unsafe_code, reason = "a memory map has no safe interface")]
impl MappedByte {
    fn of(file: &File) -> io::Result<Self> {
        let (anywhere, access) = (std::ptr::null_mut(), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the kernel chooses an unused address, and no reference to it is ever made.
        match unsafe { libc::mmap(anywhere, 1, access, libc::MAP_SHARED, file.as_raw_fd(), 0) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            address => Ok(MappedByte(address)),
        }
    }

    /// The kernel makes the write, so that a full disk causes an error and not a `SIGBUS`. The
    /// C library's `getrandom` would not do, because since glibc 2.41 it may write from user space.
    fn write(&self) -> io::Result<()> {
        // SAFETY: the byte is mapped and writable for as long as `self` lives.
        match unsafe { libc::syscall(libc::SYS_getrandom, self.0, 1usize, 0usize) } {
            1 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[expect(unsafe_code, reason = "a memory map has no safe interface")]
impl Drop for MappedByte {
    fn drop(&mut self) {
        // SAFETY: this is the map that `of` has made, and nothing else uses it.
        unsafe { libc::munmap(self.0, 1) };
    }
}
