//! Fetches from peers first, and then from the regional caches.

use std::collections::VecDeque;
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
use trunkline_model::{ObjectId, TrunkId};
use trunkline_node_cache::count_download;
use trunkline_protocol::wire::{Frame, FrameReader, Wire};
use trunkline_protocol::{
    FindPeersCall, ObjectRequester, PackedObject, PeerOffer, PeerReferral, PeerRequest, Stream,
};

use crate::Peers;
use crate::limits::{
    ASKED_IDS_MAX, ASKED_IDS_MIN, BATCH_BYTES, CONNECT_TIMEOUT, DIRECTORY_TIMEOUT, FAILURE_MEMORY,
    PEERS_TIMEOUT, PREWARM_REST_DIVISOR, RECEIVED_BYTES_MAX, SILENCE_TIMEOUT, TICKET_RENEWAL,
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
        let call = FindPeersCall::new(self.offer(&client, number), &ids);
        let found = tokio::spawn(ask_directory(client.clone(), call));
        let start = async move {
            if ids.len() < ASKED_IDS_MIN {
                return fetch_rest(ids);
            }
            let fetch = PeerFetch {
                referrals: found.await.unwrap_or_default(),
                referred_at: Instant::now(),
                answer: None,
                missing: ids.iter().copied().collect(),
                deadline: Instant::now() + PEERS_TIMEOUT,
                received_bytes: 0,
                offer_number: number,
                peers,
                client,
                ids,
            };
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

    fn offer(&self, client: &Client, number: u64) -> PeerOffer {
        PeerOffer {
            address: self.address,
            certificate: self.certificate.clone(),
            key: self.tickets.key_for(client.trunk()),
            number,
            clock_ms: self.tickets.clock_ms(),
        }
    }

    fn has_failed_lately(&self, peer: &PeerReferral) -> bool {
        self.failures.get(&peer.certificate).is_some_and(|when| when.elapsed() < FAILURE_MEMORY)
    }
}

/// Without an answer, there are no peers.
async fn ask_directory(client: Client, call: FindPeersCall) -> VecDeque<PeerReferral> {
    let answer = timeout(DIRECTORY_TIMEOUT, client.find_peers(call)).await;
    answer.ok().and_then(Result::ok).unwrap_or_default().into()
}

struct PeerFetch {
    peers: Arc<Peers>,
    client: Client,
    offer_number: u64,
    /// The peers that may have more.
    referrals: VecDeque<PeerReferral>,
    referred_at: Instant,
    /// From the first of those peers.
    answer: Option<PeerAnswer>,
    ids: Vec<ObjectId>,
    missing: HashSet<ObjectId>,
    deadline: Instant,
    received_bytes: usize,
}

impl PeerFetch {
    /// Gives `None` when no peer has more, or the time is up.
    async fn next_batch(&mut self) -> Option<Vec<PackedObject>> {
        loop {
            self.referrals.front()?;
            if self.missing.is_empty()
                || self.answer.is_none() && self.missing.len() < ASKED_IDS_MIN
            {
                return None;
            }
            if self.referred_at.elapsed() > TICKET_RENEWAL {
                self.renew_tickets().await;
            }
            let peer = self.referrals.front()?.clone();
            if !self.peers.has_failed_lately(&peer) {
                let read = timeout(SILENCE_TIMEOUT, self.read_from(&peer)).await;
                let is_late = Instant::now() > self.deadline;
                match read {
                    Ok(Ok(Some(mut batch))) if !is_late => {
                        batch.retain(|object| self.missing.remove(&object.id));
                        self.client.count_received(count_download("peer", &batch) as usize);
                        return Some(batch);
                    }
                    Ok(Ok(None)) => {}
                    _ => {
                        tracing::debug!(peer = %peer.address, is_late, "a peer has failed");
                        self.peers.failures.insert(peer.certificate, Instant::now());
                    }
                }
                if is_late {
                    return None;
                }
            }
            self.answer = None;
            self.referrals.pop_front();
        }
    }

    async fn read_from(&mut self, peer: &PeerReferral) -> io::Result<Option<Vec<PackedObject>>> {
        let answer = match self.answer.take() {
            Some(answer) => answer,
            None => PeerAnswer::ask(peer, self.client.trunk(), self.missing_in_order()).await?,
        };
        self.answer.insert(answer).next_objects(&mut self.received_bytes).await
    }

    /// Asks for no other peers, since a later offer may be waiting for this one.
    async fn renew_tickets(&mut self) {
        self.answer = None;
        let own = self.peers.offer(&self.client, self.offer_number);
        let call = FindPeersCall {
            own,
            samples: Vec::new(),
            expiring: self.referrals.drain(..).collect(),
        };
        self.referrals = ask_directory(self.client.clone(), call).await;
        self.referred_at = Instant::now();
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
    async fn ask(peer: &PeerReferral, trunk: TrunkId, ids: Vec<ObjectId>) -> io::Result<Self> {
        let (tls, name) = trunkline_auth::self_signed_dialer(&peer.certificate)?;
        let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(peer.address)).await??;
        socket.set_nodelay(true)?;
        let socket = BufReader::with_capacity(BATCH_BYTES, socket);
        let mut stream = TlsConnector::from(tls).connect(name, socket).await?;
        let request = PeerRequest { offer: peer.offer, ids }.encode();
        let (issued, length) =
            (peer.ticket.issued_ms.to_le_bytes(), (request.len() as u32).to_le_bytes());
        let message = [&trunk.0[..], &issued, &peer.ticket.signature, &length, &request].concat();
        stream.write_all(&message).await?;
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
