//! Who is at the other end of a connection. All of it comes from the kernel, and none from the caller.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use nix::sys::socket::{getsockopt, sockopt};
use trunkline_checkout::{Ids, Owner};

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
    /// Tells containers apart. It is 0 if the daemon may not look at the process.
    pub mount_namespace: u64,
    /// Whether paths mean the same to the peer as to the daemon.
    pub sees_same_folders: bool,
}

impl Peer {
    /// `None` for another user on the private socket.
    pub fn of(stream: &UnixStream, socket: Socket) -> io::Result<Option<Self>> {
        let credentials = getsockopt(stream, sockopt::PeerCredentials)?;
        let ids = Ids { uid: credentials.uid(), gid: credentials.gid() };
        let is_trusted = socket == Socket::Private;
        if is_trusted && ids.uid != Ids::own().uid {
            return Ok(None);
        }
        // A pidfd cannot come to mean another process, and works across PID namespaces. The number
        // is for kernels before 6.11, which cannot attach overlays anyway.
        let process = getsockopt(stream, sockopt::PeerPidfd).ok();
        let namespace = process.as_ref().and_then(mount_namespace_of);
        let namespace =
            namespace.or_else(|| mount_namespace_in_proc(&credentials.pid().to_string()));
        let sees_same_folders = match namespace {
            Some(namespace) => Some(namespace) == mount_namespace_in_proc("self"),
            // The number is 0 for a process outside the daemon's PID namespace.
            None => is_trusted && credentials.pid() != 0,
        };
        let process = process.filter(|_| !sees_same_folders);
        let owner = Owner { ids, process, is_trusted };
        Ok(Some(Peer { owner, mount_namespace: namespace.unwrap_or(0), sees_same_folders }))
    }

    /// Whether the peer came in on the private socket, and so is the daemon's own user.
    pub fn is_trusted(&self) -> bool {
        self.owner.is_trusted
    }

    /// All processes of one user in one container have the same name.
    pub fn caller_name(&self) -> Arc<str> {
        format!("{}/{}", self.owner.ids.uid, self.mount_namespace).into()
    }
}

fn mount_namespace_in_proc(process: &str) -> Option<u64> {
    Some(std::fs::metadata(format!("/proc/{process}/ns/mnt")).ok()?.ino())
}

#[expect(unsafe_code, reason = "no safe wrapper has this ioctl")]
fn mount_namespace_of(process: &OwnedFd) -> Option<u64> {
    // SAFETY: this request takes no memory, and its argument must be 0.
    let namespace = unsafe { libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_MNT_NAMESPACE, 0) };
    // SAFETY: a result that is not negative is a new descriptor, which nothing else owns.
    let namespace = (namespace >= 0).then(|| unsafe { OwnedFd::from_raw_fd(namespace) })?;
    Some(rustix::fs::fstat(namespace).ok()?.st_ino)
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
