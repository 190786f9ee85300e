//! Loopback ports for a cluster on one machine.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::error::{ClusterError, Result};

/// These ports lie below the kernel's ephemeral range. Otherwise an outgoing connection could take
/// a node's port while the node is down.
const PICKED_FROM: Range<u16> = 10_000..19_000;

/// Fails, naming the port, if anything listens on it.
pub fn ensure_free(port: u16) -> Result {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    listener.map(drop).map_err(|cause| ClusterError::PortTaken(port, cause))
}

/// Like [`ensure_free`], but waits briefly for a process that was just killed to close the port.
pub fn ensure_freed(port: u16) -> Result {
    let deadline = Instant::now() + Duration::from_secs(2);
    while ensure_free(port).is_err() && Instant::now() < deadline {
        sleep(Duration::from_millis(20));
    }
    ensure_free(port)
}

/// The first of `count` free ports in a row.
///
/// Nothing listens on them until the nodes have started. So they stay reserved until this process
/// ends, and a cluster that is created at the same time picks others.
pub fn pick(count: u16) -> Result<u16> {
    let take = |first: u16| {
        let reservation = reserve(first..first + count)?;
        (first..first + count).try_for_each(ensure_free).ok()?;
        std::mem::forget(reservation);
        Some(first)
    };
    let mut candidates = (0..100).map(|_| rand::random_range(PICKED_FROM));
    candidates.find_map(take).ok_or(ClusterError::NoFreePorts(count))
}

/// The first of the `count` ports after `last` if they are free, and else of any free ports.
pub fn pick_after(last: u16, count: u16) -> Result<u16> {
    let is_free = |step| last.checked_add(step).is_some_and(|port| ensure_free(port).is_ok());
    if (1..=count).all(is_free) { Ok(last.saturating_add(1)) } else { pick(count) }
}

/// Binds an abstract socket for each port. Like a port, its name is the same for every user, and is
/// freed when its process ends.
fn reserve(ports: Range<u16>) -> Option<Vec<UnixListener>> {
    let bind = |port| {
        let name = SocketAddr::from_abstract_name(format!("trunkline-port-{port}")).ok()?;
        UnixListener::bind_addr(&name).ok()
    };
    ports.map(bind).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn picked_ports_stay_reserved_although_nothing_listens_on_them() {
        let first = pick(3).unwrap();
        for port in first..first + 3 {
            assert!(reserve(port..port + 1).is_none(), "{port} can be picked again");
        }
    }
}
