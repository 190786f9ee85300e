//! Answers peers.
//!
//! A caller sends its secret, the length of a [`PeerRequest`] and that request. The answer is frames
//! of objects, until the connection ends.

use std::io;
use std::pin::pin;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use trunkline_node_cache::NodeCache;
use trunkline_protocol::PeerRequest;
use trunkline_protocol::wire::{Frame, Wire};

use crate::Peers;
use crate::limits::{
    BATCH_BYTES, CONNECT_TIMEOUT, CONNECTIONS_MAX, GREETING_TIMEOUT, HEARTBEAT_INTERVAL,
    OFFER_WAIT, PEERS_TIMEOUT, REQUEST_BYTES_MAX,
};

impl Peers {
    pub(crate) async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        tls: TlsAcceptor,
        cache: NodeCache,
    ) {
        let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        loop {
            let Ok((socket, caller)) = listener.accept().await else {
                // The process is out of descriptors, and trying at once would only spin.
                sleep(CONNECT_TIMEOUT).await;
                continue;
            };
            let Ok(place) = places.clone().try_acquire_owned() else { continue };
            let answer = self.clone().answer(socket, tls.clone(), cache.clone());
            tokio::spawn(async move {
                let outcome = timeout(PEERS_TIMEOUT, answer).await;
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
            let (mut stream, mut secret) = (tls.accept(socket).await?, [0; _]);
            stream.read_exact(&mut secret).await?;
            io::Result::Ok((
                stream,
                self.offers.admit(secret).ok_or(io::ErrorKind::PermissionDenied)?,
            ))
        };
        let (mut stream, trunk) = timeout(GREETING_TIMEOUT, greet).await??;
        let length = stream.read_u32_le().await?;
        if length > REQUEST_BYTES_MAX {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut request = vec![0; length as usize];
        stream.read_exact(&mut request).await?;
        let PeerRequest { offer, ids } =
            PeerRequest::decode(request.into()).map_err(io::Error::other)?;
        let mut wait = pin!(timeout(OFFER_WAIT, self.offers.until_ended(offer)));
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
