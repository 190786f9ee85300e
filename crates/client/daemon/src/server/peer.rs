//! Who is at the other end of a connection. All of it comes from the kernel, and none from the caller.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;

use nix::errno::Errno;
use nix::sys::socket::{getsockopt, sockopt};
use rustix::fs::{self, AtFlags, Mode, OFlags};
use rustix::thread::{self, ThreadNameSpaceType, UnshareFlags};
use trunkline_checkout::{Ids, Owner};

use super::subordinate::SubordinateIds;

/// Linux 6.16 added it.
const SO_PASSRIGHTS: libc::c_int = 83;

/// Which of the daemon's sockets a connection came in on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Socket {
    Private,
    Shared,
}

/// The process that connected.
pub(super) struct Peer {
    pub owner: Owner,
    /// The user whose share of each quota the peer takes. It owns the peer's id if that is subordinate.
    pub user: u32,
    /// Tells containers apart. It is 0 if the daemon may not look at the process.
    pub mount_namespace: u64,
    /// Whether paths mean the same to the peer as to the daemon.
    pub sees_same_folders: bool,
    /// Whether a peer on the private socket is not known to share the daemon's network namespace.
    pub is_in_other_network: bool,
}

impl Peer {
    /// `None` for another user on the private socket, and for a process on the shared socket whose
    /// first thread has ended. That has no namespaces, and would count as one more container.
    pub fn of(
        stream: &UnixStream,
        socket: Socket,
        subordinate_ids: &SubordinateIds,
    ) -> io::Result<Option<Self>> {
        let credentials = getsockopt(stream, sockopt::PeerCredentials)?;
        let ids = Ids { uid: credentials.uid(), gid: credentials.gid() };
        let is_trusted = socket == Socket::Private;
        if is_trusted && ids.uid != Ids::own().uid {
            return Ok(None);
        }
        // A pidfd cannot come to mean another process, and works across PID namespaces. The number
        // is for kernels before 6.11, which cannot attach overlays anyway.
        let process = getsockopt(stream, sockopt::PeerPidfd);
        let namespace = process.as_ref().map_err(|cause| *cause).and_then(|process| {
            match mount_namespace_of(process) {
                Err(Errno::EREMOTE) if !is_trusted => mount_namespace_by_entering(process),
                other => other,
            }
        });
        // Before Linux 6.16, a process that has been waited for has no pidfd.
        let has_ended = namespace == Err(Errno::ESRCH) || matches!(process, Err(Errno::EINVAL));
        if has_ended && !is_trusted {
            return Ok(None);
        }
        let pid = credentials.pid().to_string();
        let namespace = namespace.ok().or_else(|| namespace_in_proc(&pid, "mnt"));
        let sees_same_folders = match namespace {
            Some(namespace) => Some(namespace) == namespace_in_proc("self", "mnt"),
            // The number is 0 for a process outside the daemon's PID namespace.
            None => is_trusted && credentials.pid() != 0,
        };
        let is_in_other_network =
            is_trusted && namespace_in_proc(&pid, "net") != namespace_in_proc("self", "net");
        let process = process.ok().filter(|_| !sees_same_folders);
        let owner = Owner { ids, process, is_trusted };
        let mount_namespace = namespace.unwrap_or(0);
        let user = subordinate_ids.user_of(ids.uid);
        Ok(Some(Peer { owner, user, mount_namespace, sees_same_folders, is_in_other_network }))
    }

    /// Whether the peer came in on the private socket, and so is the daemon's own user.
    pub fn is_trusted(&self) -> bool {
        self.owner.is_trusted
    }
}

fn namespace_in_proc(process: &str, kind: &str) -> Option<u64> {
    Some(std::fs::metadata(format!("/proc/{process}/ns/{kind}")).ok()?.ino())
}

#[expect(unsafe_code, reason = "no safe wrapper has this ioctl")]
fn mount_namespace_of(process: &OwnedFd) -> Result<u64, Errno> {
    // SAFETY: this request takes no memory, and its argument must be 0.
    let namespace = unsafe { libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_MNT_NAMESPACE, 0) };
    let namespace = Errno::result(namespace)?;
    // SAFETY: a result that is not negative is a new descriptor, which nothing else owns.
    let namespace = unsafe { OwnedFd::from_raw_fd(namespace) };
    Ok(fs::fstat(namespace).map_err(|it| Errno::from_raw(it.raw_os_error()))?.st_ino)
}

/// Newer kernels answer no questions about a process outside the daemon's PID namespace, but they
/// still let a thread enter its namespaces.
#[expect(unsafe_code, reason = "unsharing is unsafe for descriptor tables, which stay shared here")]
fn mount_namespace_by_entering(process: &OwnedFd) -> Result<u64, Errno> {
    let enter = || {
        // Once the thread has entered, this path would be the job's.
        let own = fs::open("/proc/thread-self/ns", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        // SAFETY: only the root, the current folder and the umask become private to this thread.
        unsafe { thread::unshare_unsafe(UnshareFlags::FS) }?;
        thread::move_into_thread_name_spaces(process.as_fd(), ThreadNameSpaceType::MOUNT)?;
        fs::statat(own, "mnt", AtFlags::empty()).map(|namespace| namespace.st_ino)
    };
    std::thread::scope(|scope| {
        let thread =
            std::thread::Builder::new().spawn_scoped(scope, enter).or(Err(Errno::EAGAIN))?;
        let entered = thread.join().expect("entering does not panic");
        entered.map_err(|cause| Errno::from_raw(cause.raw_os_error()))
    })
}

/// Lets callers send descriptors to this socket, or not. Connections inherit it from their listener.
///
/// Closing a descriptor can block for as long as its sender likes, as with a lingering TCP socket.
/// So a shared connection takes none until it has a thread of its own. Older kernels ignore this.
#[expect(unsafe_code, reason = "no safe wrapper has this option")]
pub(super) fn accept_descriptors(socket: &impl AsFd, accepts: bool) {
    let (socket, value) = (socket.as_fd().as_raw_fd(), libc::c_int::from(accepts));
    let (pointer, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads one integer, which outlives the call.
    unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, pointer, size) };
}
