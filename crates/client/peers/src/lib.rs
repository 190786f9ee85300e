//! Lets the node caches of CI machines fetch from each other, so that a burst of new machines does not
//! fill the regional caches' links. See journal entry 177.
//!
//! Before a download, a node cache tells a regional cache a sample of the ids. That *offers* the
//! download to later callers, and the answer names *peers* that have offered the same ids earlier. The
//! node cache asks those in turn (`fetch`), and then the regional caches for the rest. A peer answers
//! from its bundles once its offered download has ended (`serve`). A download waits only for earlier
//! offers, so there is no cycle.
//!
//! Nothing that a peer sends is trusted, and no token goes to a peer. A caller shows a *ticket* instead,
//! which a regional cache gives only to valid tokens of the same name. A ticket lasts a few seconds, so a
//! revoked token loses its access as soon as on any other node (`tickets`).

mod fetch;
mod limits;
mod offers;
mod serve;
mod tickets;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use quick_cache::sync::Cache;
use tokio::time::Instant;
use trunkline_node_cache::NodeCache;

use crate::limits::{FAILED_PEERS_MAX, PORTS_TRIED};
use crate::offers::Offers;
use crate::tickets::TicketChecker;

/// One node cache's part among its peers.
pub struct Peers {
    address: SocketAddr,
    certificate: Vec<u8>,
    offers: Offers,
    tickets: TicketChecker,
    /// When each peer, named by its certificate, last failed.
    failures: Cache<Vec<u8>, Instant>,
}

impl Peers {
    /// Serves `cache` at `address`, or at one of the next ports if that one is taken. It needs a runtime.
    pub fn start(address: SocketAddr, cache: NodeCache) -> io::Result<Arc<Self>> {
        let ports = (address.port()..=u16::MAX).take(PORTS_TRIED);
        let listener = TcpListener::bind(
            &Vec::from_iter(ports.map(|port| SocketAddr::new(address.ip(), port)))[..],
        )?;
        listener.set_nonblocking(true)?;
        let (certificate, tls) = trunkline_auth::self_signed_listener()?;
        let peers = Arc::new(Peers {
            address: listener.local_addr()?,
            certificate,
            offers: Offers::default(),
            tickets: TicketChecker::new(),
            failures: Cache::new(FAILED_PEERS_MAX),
        });
        tokio::spawn(peers.clone().serve(listener.try_into()?, tls.into(), cache));
        Ok(peers)
    }
}
