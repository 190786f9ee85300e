//! Answers peers.
//!
//! A caller sends its trunk id, its ticket, the length of a [`PeerRequest`] and that request. The answer
//! is frames of objects, until the connection ends.

use std::io;
use std::pin::pin;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use trunkline_admission::{FairPool, machine_address};
use trunkline_model::TrunkId;
use trunkline_node_cache::NodeCache;
use trunkline_protocol::wire::{Frame, Wire};
use trunkline_protocol::{PeerRequest, PeerTicket};

use crate::Peers;
use crate::limits::{
    BATCH_BYTES, CONNECT_TIMEOUT, CONNECTIONS_PER_ADDRESS_MAX, GREETING_TIMEOUT,
    HEARTBEAT_INTERVAL, REQUEST_BYTES_MAX,
};

impl Peers {
    pub(crate) async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        tls: TlsAcceptor,
        cache: NodeCache,
    ) {
        let places = FairPool::new(CONNECTIONS_PER_ADDRESS_MAX);
        loop {
            let Ok((socket, caller)) = listener.accept().await else {
                // The process is out of descriptors, and trying at once would only spin.
                sleep(CONNECT_TIMEOUT).await;
                continue;
            };
            let address = machine_address(caller.ip()).to_string().into();
            let Some(place) = places.try_acquire(&address, 1) else { continue };
            let answer = self.clone().answer(socket, tls.clone(), cache.clone());
            tokio::spawn(async move {
                let outcome = answer.await;
                tracing::debug!(%caller, ?outcome, "answered a peer");
                drop(place);
            });
        }
    }

    async fn answer(
        self: Arc<Self>,
        socket: TcpStream,
        tls: TlsAcceptor,
        cache: NodeCache,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let greet = async {
            let mut stream = tls.accept(socket).await?;
            let (mut trunk, mut signature) = (TrunkId([0; _]), [0; _]);
            stream.read_exact(&mut trunk.0).await?;
            let issued_ms = stream.read_u64_le().await?;
            stream.read_exact(&mut signature).await?;
            io::Result::Ok((stream, trunk, PeerTicket { issued_ms, signature }))
        };
        let (stream, trunk, ticket) = timeout(GREETING_TIMEOUT, greet).await??;
        let time_left =
            self.tickets.time_left(trunk, ticket).ok_or(io::ErrorKind::PermissionDenied)?;
        timeout(time_left, self.send_objects(stream, trunk, cache)).await?
    }

    async fn send_objects(
        &self,
        mut stream: TlsStream<TcpStream>,
        trunk: TrunkId,
        cache: NodeCache,
    ) -> io::Result<()> {
        let length = stream.read_u32_le().await?;
        if length > REQUEST_BYTES_MAX {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut request = vec![0; length as usize];
        stream.read_exact(&mut request).await?;
        let PeerRequest { offer, ids } =
            PeerRequest::decode(request.into()).map_err(io::Error::other)?;
        let mut wait = pin!(self.offers.until_ended(offer));
        while timeout(HEARTBEAT_INTERVAL, &mut wait).await.is_err() {
            stream.write_all(&Frame::Objects(Vec::new()).encode()).await?;
            stream.flush().await?;
        }

        let mut batches = cache.stored_objects(trunk, ids, BATCH_BYTES);
        loop {
            let batch;
            (batch, batches) = spawn_blocking(move || (batches.next(), batches)).await?;
            let Some(objects) = batch else { return stream.shutdown().await };
            stream.write_all(&Frame::Objects(objects).encode()).await?;
        }
    }
}
