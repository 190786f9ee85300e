//! Looks at a job's folders without ever asking a FUSE server.
//!
//! A job can run a FUSE server that never answers, and not even SIGKILL ends the wait for it. The
//! kernel keeps the daemon out of such a file system only if it lacks the option `allow_other`, and
//! an overlay on top of it asks as the job. So the kind of a file system is taken from its mount.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{self, AtFlags, Mode, OFlags, ResolveFlags, Statx, StatxFlags};
use rustix::io::Errno;

use super::mount::{OVERLAYFS_MAGIC, STEP_ATTEMPTS_MAX, UNIQUE_MOUNT_ID};

const FUSE_MAGIC: u32 = 0x6573_5546;
/// The number is the same on x86-64 and ARM.
const SYS_STATMOUNT: libc::c_long = 457;
const STATMOUNT_SB_BASIC: u64 = 1;

/// The kernel's `struct mnt_id_req`.
#[repr(C)]
struct MountRequest {
    size: u32,
    unused: u32,
    mount_id: u64,
    wanted: u64,
}

/// The start of the kernel's `struct statmount`.
#[repr(C)]
#[derive(Default)]
struct MountStatus {
    _earlier_fields: [u64; 3],
    magic: u64,
}

/// The magic number of the folder's file system; `None` if it is not in this thread's mount namespace.
#[expect(unsafe_code, reason = "rustix does not wrap statmount")]
pub(super) fn file_system_of(folder: BorrowedFd) -> io::Result<Option<u32>> {
    let mount_id = cached_status(folder, UNIQUE_MOUNT_ID)?.stx_mnt_id;
    let size = size_of::<MountRequest>() as u32;
    let request = MountRequest { size, unused: 0, mount_id, wanted: STATMOUNT_SB_BASIC };
    let (mut status, size) = (MountStatus::default(), size_of::<MountStatus>());
    // SAFETY: the kernel reads the request and writes at most `size` bytes. Both outlive the call.
    match unsafe { libc::syscall(SYS_STATMOUNT, &raw const request, &raw mut status, size, 0) } {
        0 => Ok(Some(status.magic as u32)),
        _ => match io::Error::last_os_error() {
            cause if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            cause => Err(cause),
        },
    }
}

/// Whether a question about this folder could wait for a FUSE server.
pub(super) fn may_block(folder: BorrowedFd) -> io::Result<bool> {
    Ok(matches!(file_system_of(folder)?, None | Some(FUSE_MAGIC | OVERLAYFS_MAGIC)))
}

/// Opens one entry of a folder as a path, without following a symlink. Where the lookup could block,
/// it fails unless the kernel has the answer in its cache.
pub(super) fn open_entry(folder: &OwnedFd, name: &OsStr) -> io::Result<OwnedFd> {
    let (flags, mut rules) =
        (OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, ResolveFlags::empty());
    rules.set(ResolveFlags::CACHED, may_block(folder.as_fd())?);
    // The kernel also asks for another try if anything on the machine was mounted meanwhile.
    let open = || fs::openat2(folder, name, flags, Mode::empty(), rules);
    let mut attempts = std::iter::repeat_with(open).take(STEP_ATTEMPTS_MAX);
    Ok(attempts.find(|it| !matches!(it, Err(Errno::AGAIN))).unwrap_or(Err(Errno::AGAIN))?)
}

/// The kernel gives the mount's id whatever is `wanted`.
pub(super) fn cached_status(file: impl AsFd, wanted: StatxFlags) -> io::Result<Statx> {
    Ok(fs::statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, wanted)?)
}
