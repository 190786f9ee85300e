//! Receives the descriptors of a caller who is not trusted.
//!
//! Closing a file on FUSE waits for its server, and not even SIGKILL ends that wait. A process closes
//! all its files when it exits, so such a file must never enter the daemon's table of descriptors. But
//! a descriptor's kind is known only once it is in a table. So a child process with a table of its own
//! receives the descriptors, and passes on those that are safe to close.

use std::io::{self, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;

use rustix::fs::{AtFlags, FileType, Statx, StatxFlags, statx};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use trunkline_checkout::EndingChild;

use crate::limits::DESCRIPTORS_IN_CALL_MAX;
use crate::wire::{self, ANCILLARY_BYTES, Header};

/// Like [`wire::receive_header`], but leaves out the files whose closing a job could block.
pub(super) fn receive_header(mut stream: &UnixStream) -> io::Result<(Header, Vec<OwnedFd>)> {
    let mut header = Header::default();
    // With no room for descriptors, the kernel only reports that there are some.
    let next = retry_on_intr(|| {
        let bytes = &mut [io::IoSliceMut::new(&mut header)];
        recvmsg(stream, bytes, &mut RecvAncillaryBuffer::default(), RecvFlags::PEEK)
    })?;
    if !next.flags.contains(ReturnFlags::CTRUNC) {
        return stream.read_exact(&mut header).map(|()| (header, Vec::new()));
    }
    let (inbox, outbox) = UnixStream::pair()?;
    let mut passed = Err(Errno::INTR);
    let child = EndingChild::run(0, &mut || passed = pass_on(stream, &outbox))?;
    drop(outbox);
    let mut descriptors = Vec::new();
    let received = (passed.map_err(io::Error::from))
        .and_then(|()| wire::receive_with_descriptors(&inbox, &mut [0], &mut descriptors))
        // A plain read lets go of the queued descriptors without flushing them.
        .and_then(|_| stream.read_exact(&mut header));
    // The child may be closing a FUSE file whose device came with it, so that must be closed first.
    descriptors.retain(wire::may_be_file_or_folder);
    drop(inbox);
    // A child that is stuck keeps this connection's quota in use, which bounds their number.
    drop(child);
    received.map(|()| (header, descriptors))
}

/// Runs in the child. It leaves the unsafe files to its exit, which closes them only after it has let
/// go of the daemon's memory and has woken the daemon's thread.
fn pass_on(stream: &UnixStream, outbox: &UnixStream) -> Result<(), Errno> {
    let (stream_number, outbox_number) = (stream.as_raw_fd(), outbox.as_raw_fd());
    let (low, high) = (stream_number.min(outbox_number), stream_number.max(outbox_number));
    // The first call gives the child its own table. A stuck child must hold nothing of the daemon's.
    close_range(high + 1, RawFd::MAX)?;
    close_range(0, low - 1)?;
    close_range(low + 1, high - 1)?;
    let passed = relay(stream, outbox);
    close_range(low, low)?;
    close_range(high, high)?;
    passed
}

fn relay(stream: &UnixStream, outbox: &UnixStream) -> Result<(), Errno> {
    let (mut header, mut space) = (Header::default(), [MaybeUninit::uninit(); ANCILLARY_BYTES]);
    let mut received = RecvAncillaryBuffer::new(&mut space);
    let bytes = &mut [io::IoSliceMut::new(&mut header)];
    // Closing a socket's last descriptor can linger, and nothing would interrupt the child. So the
    // descriptors stay queued.
    recvmsg(stream, bytes, &mut received, RecvFlags::PEEK | RecvFlags::DONTWAIT)?;
    let (mut safe, mut safe_count) = ([const { None }; DESCRIPTORS_IN_CALL_MAX], 0);
    for message in received.drain() {
        let RecvAncillaryMessage::ScmRights(descriptors) = message else { continue };
        for descriptor in descriptors {
            if !is_safe_to_close(&descriptor) {
                let _ = descriptor.into_raw_fd();
            } else if let Some(place) = safe.get_mut(safe_count) {
                (*place, safe_count) = (Some(descriptor), safe_count + 1);
            }
        }
    }
    let borrowed = safe.each_ref().map(|it| it.as_ref().map_or(stream.as_fd(), OwnedFd::as_fd));
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut sent = SendAncillaryBuffer::new(&mut space);
    sent.push(SendAncillaryMessage::ScmRights(&borrowed[..safe_count]));
    let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
    sendmsg(outbox, &[io::IoSlice::new(&[0])], &mut sent, flags).map(drop)
}

/// Only regular files are flushed when they are closed.
fn is_safe_to_close(descriptor: &OwnedFd) -> bool {
    let is_file = |it: Statx| FileType::from_raw_mode(it.stx_mode.into()) == FileType::RegularFile;
    cached_status(descriptor).is_ok_and(|it| !is_file(it)) || is_on_block_device(descriptor)
}

/// FUSE, and an overlay that may lie on it, have no block device. Asking for the kind of file system
/// instead could ask the FUSE server.
fn is_on_block_device(descriptor: &OwnedFd) -> bool {
    cached_status(descriptor).is_ok_and(|status| status.stx_dev_major != 0)
}

fn cached_status(descriptor: &OwnedFd) -> Result<Statx, Errno> {
    statx(descriptor, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)
}

/// Closes descriptors in a copy of the table, if the table is still shared.
#[expect(unsafe_code, reason = "no safe wrapper can close descriptors that others own")]
fn close_range(first: RawFd, last: RawFd) -> Result<(), Errno> {
    let flags = libc::CLOSE_RANGE_UNSHARE;
    // SAFETY: the daemon's own table does not change, and the child uses none of these again.
    if first <= last && unsafe { libc::syscall(libc::SYS_close_range, first, last, flags) } < 0 {
        return Err(Errno::from_raw_os_error(nix::errno::Errno::last_raw()));
    }
    Ok(())
}
