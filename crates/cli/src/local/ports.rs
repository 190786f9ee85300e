//! Loopback ports for a cluster on one machine.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::error::{CommandError, Result};

/// Below the range from which the kernel serves outgoing connections, one of which could otherwise
/// take a node's port while it is down.
const PICKED_FROM: Range<u16> = 10_000..19_000;

/// Fails, naming the port, if anything listens on it.
pub fn ensure_free(port: u16) -> Result {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(drop).map_err(|error| {
        CommandError::failed(format!("cannot listen on port {port}: {error}")).hint(
            "stop what is using it, or give a new cluster other ports: `--port 0` picks free ones",
        )
    })
}

/// Like [`ensure_free`], but a process that has just been killed gets a moment to let go.
pub fn ensure_freed(port: u16) -> Result {
    let deadline = Instant::now() + Duration::from_secs(2);
    while ensure_free(port).is_err() && Instant::now() < deadline {
        sleep(Duration::from_millis(20));
    }
    ensure_free(port)
}

/// The first of `count` free ports in a row.
pub fn pick(count: u16) -> Result<u16> {
    let is_free = |first: &u16| (*first..first + count).all(|port| ensure_free(port).is_ok());
    let mut candidates = (0..100).map(|_| rand::random_range(PICKED_FROM));
    candidates.find(is_free).ok_or_else(|| {
        CommandError::failed(format!("found no {count} free ports in a row")).hint("pass `--port`")
    })
}
