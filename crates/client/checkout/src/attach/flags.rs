//! Keeps a job that may mount from lifting the flags of its overlay, such as `noexec`.
//!
//! No system call locks a mount's flags. But the kernel locks them when it copies a mount namespace
//! for another user namespace, and every later copy of such a mount keeps the locks.

use std::io;
use std::os::fd::OwnedFd;

use rustix::fs::CWD;
use rustix::io::Errno;
use rustix::mount::{
    MountPropagationFlags, MoveMountFlags, OpenTreeFlags, mount_change, move_mount, open_tree,
};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::EndingChild;

/// Turns a detached mount into one whose flags nobody can lift.
#[expect(unsafe_code, reason = "unsharing is unsafe for descriptor tables, which stay shared here")]
pub(super) fn lock(mount: OwnedFd) -> io::Result<OwnedFd> {
    let copy = || {
        // SAFETY: only the mounts, the root, the current folder and the umask become private to
        // this thread, which ends below.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
        // Nobody may see the mount before it is locked.
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        // Any folder but the root would do, and this one always exists.
        move_mount(&mount, "", CWD, "/proc", MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?;
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        let (mut locked, namespaces) = (Err(Errno::INTR), libc::CLONE_NEWUSER | libc::CLONE_NEWNS);
        EndingChild::run(namespaces, &mut || locked = open_tree(CWD, c"/proc", flags))?;
        Ok(locked?)
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, copy)?;
        thread.join().expect("copying a mount does not panic")
    })
}
