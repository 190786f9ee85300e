//! Fetches from peers first, and then from the regional caches.

use std::io;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use foldhash::HashSet;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use trunkline_client::Client;
use trunkline_model::ObjectId;
use trunkline_node_cache::count_download;
use trunkline_protocol::wire::{Frame, FrameReader, Wire};
use trunkline_protocol::{
    FindPeersCall, ObjectRequester, PackedObject, PeerOffer, PeerRequest, Stream,
};

use crate::Peers;
use crate::limits::{
    ASKED_IDS_MAX, ASKED_IDS_MIN, BATCH_BYTES, CONNECT_TIMEOUT, DIRECTORY_TIMEOUT, FAILURE_MEMORY,
    PEERS_TIMEOUT, PREWARM_REST_DIVISOR, RECEIVED_BYTES_MAX, SILENCE_TIMEOUT,
};

type Batches = Stream<Vec<PackedObject>>;

impl Peers {
    /// Fetches distinct objects as [`Client::objects`] does. Those that no peer sends come from
    /// `fetch_rest`. Peers wait for the objects until the result is dropped, so store them before that.
    ///
    /// Prewarming pauses for as long as a burst lasts. So no peer waits for it, and it does without a small rest.
    pub fn fetch(
        self: &Arc<Self>,
        client: Client,
        requester: ObjectRequester,
        ids: Vec<ObjectId>,
        fetch_rest: impl FnOnce(Vec<ObjectId>) -> Batches + Send + 'static,
    ) -> Batches {
        if ids.len() > ASKED_IDS_MAX {
            return fetch_rest(ids);
        }
        let (peers, (number, under_way)) = (self.clone(), self.offers.begin());
        let is_prewarm = requester == ObjectRequester::Prewarm;
        let under_way = (!is_prewarm).then_some(under_way);
        let (address, certificate) = (self.address, self.certificate.clone());
        let own = PeerOffer {
            address,
            certificate,
            secret: self.offers.secret_for(client.trunk()),
            number,
        };
        let (call, directory) = (FindPeersCall::new(own, &ids), client.clone());
        let found =
            tokio::spawn(
                async move { timeout(DIRECTORY_TIMEOUT, directory.find_peers(call)).await },
            );
        let start = async move {
            if ids.len() < ASKED_IDS_MIN {
                return fetch_rest(ids);
            }
            let Ok(Ok(Ok(offers))) = found.await else { return fetch_rest(ids) };
            let fetch = PeerFetch::new(peers, client, offers, ids);
            let parts = stream::unfold(Some((fetch, fetch_rest)), move |state| async move {
                let (mut fetch, fetch_rest) = state?;
                Some(match fetch.next_batch().await {
                    Some(batch) => (stream::iter([Ok(batch)]).boxed(), Some((fetch, fetch_rest))),
                    None if is_prewarm
                        && fetch.missing.len() < fetch.ids.len() / PREWARM_REST_DIVISOR =>
                    {
                        return None;
                    }
                    None => (fetch_rest(fetch.missing_in_order()), None),
                })
            });
            parts.flatten().boxed()
        };
        stream::once(start)
            .flatten()
            .inspect(move |_| {
                let _held = &under_way;
            })
            .boxed()
    }
}

struct PeerFetch {
    peers: Arc<Peers>,
    client: Client,
    unasked: std::vec::IntoIter<PeerOffer>,
    current: Option<(PeerOffer, Option<PeerAnswer>)>,
    ids: Vec<ObjectId>,
    missing: HashSet<ObjectId>,
    deadline: Instant,
    received_bytes: usize,
}

impl PeerFetch {
    fn new(peers: Arc<Peers>, client: Client, offers: Vec<PeerOffer>, ids: Vec<ObjectId>) -> Self {
        let (missing, deadline) = (HashSet::from_iter(ids.clone()), Instant::now() + PEERS_TIMEOUT);
        PeerFetch {
            peers,
            client,
            unasked: offers.into_iter(),
            current: None,
            ids,
            missing,
            deadline,
            received_bytes: 0,
        }
    }

    /// Gives `None` when no peer has more, or the time is up.
    async fn next_batch(&mut self) -> Option<Vec<PackedObject>> {
        while Instant::now() < self.deadline {
            let (offer, mut answer) =
                self.current.take().or_else(|| Some((self.next_offer()?, None)))?;
            let read = async {
                let answer = match &mut answer {
                    Some(answer) => answer,
                    closed => {
                        closed.insert(PeerAnswer::ask(&offer, self.missing_in_order()).await?)
                    }
                };
                answer.next_objects(&mut self.received_bytes).await
            };
            match timeout(SILENCE_TIMEOUT, read).await.unwrap_or_else(|late| Err(late.into())) {
                Ok(Some(mut batch)) => {
                    self.current = Some((offer, answer));
                    batch.retain(|object| self.missing.remove(&object.id));
                    self.client.count_received(count_download("peer", &batch) as usize);
                    return Some(batch);
                }
                Ok(None) => {}
                Err(cause) => {
                    tracing::debug!(peer = %offer.address, %cause, "a peer has failed");
                    self.peers.failures.insert(offer.certificate, Instant::now());
                }
            }
        }
        None
    }

    fn next_offer(&mut self) -> Option<PeerOffer> {
        let failures = &self.peers.failures;
        let is_usable = |offer: &PeerOffer| {
            failures.get(&offer.certificate).is_none_or(|when| when.elapsed() > FAILURE_MEMORY)
        };
        self.unasked.find(is_usable).filter(|_| self.missing.len() >= ASKED_IDS_MIN)
    }

    fn missing_in_order(&self) -> Vec<ObjectId> {
        self.ids.iter().copied().filter(|id| self.missing.contains(id)).collect()
    }
}

struct PeerAnswer {
    stream: TlsStream<BufReader<TcpStream>>,
    buffer: BytesMut,
    unread: Bytes,
    frames: FrameReader,
}

impl PeerAnswer {
    async fn ask(offer: &PeerOffer, ids: Vec<ObjectId>) -> io::Result<Self> {
        let (tls, name) = trunkline_auth::self_signed_dialer(&offer.certificate)?;
        let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(offer.address)).await??;
        socket.set_nodelay(true)?;
        let socket = BufReader::with_capacity(BATCH_BYTES, socket);
        let mut stream = TlsConnector::from(tls).connect(name, socket).await?;
        let request = PeerRequest { offer: offer.number, ids }.encode();
        stream
            .write_all(
                &[&offer.secret[..], &(request.len() as u32).to_le_bytes(), &request].concat(),
            )
            .await?;
        stream.flush().await?;
        let (buffer, unread, frames) = Default::default();
        Ok(PeerAnswer { stream, buffer, unread, frames })
    }

    async fn next_objects(
        &mut self,
        received_bytes: &mut usize,
    ) -> io::Result<Option<Vec<PackedObject>>> {
        while *received_bytes <= RECEIVED_BYTES_MAX {
            match self.frames.read(&mut self.unread).map_err(io::Error::other)? {
                Some(Frame::Objects(objects)) => return Ok(Some(objects)),
                Some(_) => break,
                None => {}
            }
            if self.buffer.capacity() == 0 {
                self.buffer.reserve(BATCH_BYTES);
            }
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Ok(None);
            }
            self.unread = self.buffer.split().freeze();
            *received_bytes += self.unread.len();
        }
        Err(io::ErrorKind::InvalidData.into())
    }
}
