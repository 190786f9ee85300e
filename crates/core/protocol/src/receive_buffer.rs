//! Lets a new TCP connection receive at full speed.
//!
//! Linux starts a socket with a receive buffer of 128 KiB, and grows the buffer over many round trips.
//! Between regions, that growth takes longer than a transfer of several megabytes should. `SO_RCVBUF`
//! does not help, because it is capped at about 200 KiB by default and turns the growth off. But Linux
//! also grows the buffer to fit `SO_RCVLOWAT`, and keeps that size when the option is reset.
//! See journal/076-cold-connections.md.

use std::io;
use std::os::fd::RawFd;

/// As much as a Linux sender keeps in flight by default. This is a limit, and takes no memory itself.
const BUFFER_BYTES: libc::c_int = 4 << 20;

/// Grows a TCP socket's receive buffer at once. No other thread may be reading the socket.
pub fn grow_receive_buffer(socket: RawFd) -> io::Result<()> {
    set_low_water_mark(socket, BUFFER_BYTES)?;
    set_low_water_mark(socket, 1)
}

#[expect(unsafe_code, reason = "no safe wrapper sets this option")]
fn set_low_water_mark(socket: RawFd, bytes: libc::c_int) -> io::Result<()> {
    let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: `value` points to `length` bytes, which the call only reads.
    match unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
