//! Who may be given a token without TLS.
//!
//! Every user of a machine can listen on the loopback port of a node that is down. So a token goes only
//! to a port of this process's own user, or of root, who could read the token anyway.

use std::io;
use std::net::SocketAddr;

use crate::socket_owner;

/// Why a local port gets no token.
#[derive(Debug, thiserror::Error)]
pub enum UntrustedPort {
    /// Another user has the port.
    #[error(
        "the port belongs to the user {0}, and without TLS a token goes only to a port of your own or of \
         root's; run this as that user, or have the cluster use TLS, as `trunkline up --tls` does"
    )]
    OtherUser(u32),
    /// No process has the port.
    #[error("no process of this machine listens on that port")]
    Closed,
    /// The kernel lacks `sock_diag(7)`, or a sandbox forbids it.
    #[error(
        "the system does not say which user has the port ({0}); have the cluster use TLS, as \
         `trunkline up --tls` does"
    )]
    Unknown(io::Error),
}

/// Checks the other end of the loopback connection from `own` to `peer`.
pub fn check_local_peer(own: SocketAddr, peer: SocketAddr) -> Result<(), UntrustedPort> {
    // The other end has no owner until it is accepted, and its listener may have been replaced after that.
    // So the listener is looked up first, and counts only if the connection is still waiting there.
    let listener = socket_owner::of_listener(peer).map_err(UntrustedPort::Unknown)?;
    let acceptor = socket_owner::of_connection(peer, own).map_err(UntrustedPort::Unknown)?;
    check_owner(acceptor.or(listener).ok_or(UntrustedPort::Closed)?)
}

/// Checks all who listen on these addresses, to one of which another program is about to send a token.
pub fn check_local_listeners(
    addresses: impl Iterator<Item = SocketAddr>,
) -> Result<(), UntrustedPort> {
    let mut outcome = Err(UntrustedPort::Closed);
    for address in addresses {
        if let Some(user) = socket_owner::of_listener(address).map_err(UntrustedPort::Unknown)? {
            outcome = Ok(check_owner(user)?);
        }
    }
    outcome
}

fn check_owner(user: u32) -> Result<(), UntrustedPort> {
    let is_trusted = user == 0 || user == rustix::process::geteuid().as_raw();
    if is_trusted { Ok(()) } else { Err(UntrustedPort::OtherUser(user)) }
}
