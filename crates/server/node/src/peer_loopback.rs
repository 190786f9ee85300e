//! Links between replicas without TLS, which only a cluster on loopback may use.

use std::io;
use std::net::SocketAddr;

use async_trait::async_trait;
use tokio::net::{TcpListener, TcpStream};
use trunkline_auth::socket_owner;
use trunkline_consensus::{Incoming, Link, Transport};

/// Gives a link only to a process of this replica's own user. Every user of the machine can connect
/// to a loopback port, and can listen on the port of a replica that is down.
pub(crate) struct LoopbackTransport {
    listener: TcpListener,
}

impl LoopbackTransport {
    /// Fails if the kernel cannot tell who owns a socket.
    pub(crate) fn new(listener: TcpListener) -> io::Result<Self> {
        match socket_owner::of_listener(listener.local_addr()?) {
            Ok(Some(_)) => Ok(LoopbackTransport { listener }),
            _ => Err(io::Error::other(
                "this kernel does not say which user owns a socket, so the peer port cannot be \
                 closed to other users; use TLS, as `trunkline up --tls` does",
            )),
        }
    }
}

#[async_trait]
impl Transport for LoopbackTransport {
    async fn connect(&self, address: &str) -> io::Result<Link> {
        let stream = TcpStream::connect(address).await?;
        // The other end has no owner until the peer accepts it, so its listener is checked.
        let peer = stream.peer_addr()?;
        link_if_own(stream, peer, socket_owner::of_listener(peer)?)
    }

    async fn accept(&self) -> io::Result<Incoming> {
        let (stream, peer) = self.listener.accept().await?;
        Ok(Box::pin(async move {
            let owner = socket_owner::of_connection(peer, stream.local_addr()?)?;
            link_if_own(stream, peer, owner)
        }))
    }
}

fn link_if_own(stream: TcpStream, peer: SocketAddr, owner: Option<u32>) -> io::Result<Link> {
    match owner {
        Some(user) if user == rustix::process::geteuid().as_raw() => {
            stream.set_nodelay(true)?;
            Ok(Box::new(stream))
        }
        Some(user) => Err(io::Error::new(
            io::ErrorKind::PermissionDenied,
            format!("{peer} belongs to the user {user}; run all replicas as one user, or use TLS"),
        )),
        None => Err(io::Error::new(io::ErrorKind::ConnectionReset, format!("{peer} has closed"))),
    }
}
