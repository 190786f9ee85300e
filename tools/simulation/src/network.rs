//! Connections that behave as TCP does: bytes arrive in order, late or never, and what a
//! partition held up arrives when it heals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use trunkline_consensus::{Incoming, Link, Transport};

/// What a lost packet costs.
const RETRANSMISSION: Duration = Duration::from_millis(200);
const MTU_BYTES: usize = 1500;

enum Packet {
    /// Carries the accepting side's end.
    Open(End),
    Data(Bytes),
    Close,
}

type Outbox = Arc<Mutex<VecDeque<Packet>>>;

/// One direction of a connection.
struct Pipe {
    from: usize,
    to: usize,
    /// The host that opened the connection, and the host that it was opened to.
    call: (usize, usize),
    outbox: Outbox,
    /// With their times of arrival.
    in_flight: VecDeque<(Duration, Packet)>,
    inbox: UnboundedSender<Bytes>,
}

/// How a host's links behave.
#[derive(Clone, Copy, Default)]
pub(crate) struct Quality {
    pub delay_max: Duration,
    pub loss: f64,
}

#[derive(Default)]
pub(crate) struct Network {
    pipes: Vec<Pipe>,
    listeners: BTreeMap<usize, UnboundedSender<End>>,
    /// Sender and receiver.
    pub cut: BTreeSet<(usize, usize)>,
    /// The connections that the first host opens to the second are held up.
    pub firewalled: BTreeSet<(usize, usize)>,
    /// Sender and receiver. A large packet between them holds up its connection.
    pub narrow: BTreeSet<(usize, usize)>,
    pub quality: BTreeMap<usize, Quality>,
}

impl Network {
    pub fn step(&mut self, now: Duration, random: &mut StdRng) {
        let Self { pipes, listeners, cut, firewalled, narrow, quality } = self;
        pipes.retain_mut(|pipe| {
            for packet in pipe.outbox.lock().drain(..) {
                let mut arrival = now;
                for link in [pipe.from, pipe.to].iter().filter_map(|host| quality.get(host)) {
                    arrival += random.random_range(Duration::ZERO..=link.delay_max);
                    arrival += RETRANSMISSION * u32::from(random.random_bool(link.loss));
                }
                pipe.in_flight.push_back((arrival, packet));
            }
            let is_cut = cut.contains(&(pipe.from, pipe.to)) || firewalled.contains(&pipe.call);
            if pipe.in_flight.is_empty() || is_cut {
                return true;
            }
            let is_narrow = narrow.contains(&(pipe.from, pipe.to));
            let arrives = |(at, packet): &mut (Duration, Packet)| {
                let is_large = matches!(packet, Packet::Data(bytes) if bytes.len() > MTU_BYTES);
                *at <= now && !(is_narrow && is_large)
            };
            while let Some((_, packet)) = pipe.in_flight.pop_front_if(arrives) {
                match packet {
                    // With nobody to take it, the end is dropped, which closes the connection.
                    Packet::Open(end) => _ = listeners.get(&pipe.to).map(|queue| queue.send(end)),
                    Packet::Data(bytes) => _ = pipe.inbox.send(bytes),
                    Packet::Close => return false,
                }
            }
            true
        });
    }

    /// After a power cut, no peer is told that the host's connections are gone.
    pub fn silence(&mut self, host: usize) {
        for pipe in self.pipes.iter().filter(|pipe| pipe.from == host) {
            pipe.outbox.lock().clear();
        }
    }

    /// Breaks the host's connections, and loses what was in flight on them.
    pub fn reset(&mut self, host: usize) {
        self.pipes.retain(|pipe| pipe.from != host && pipe.to != host);
    }

    fn connect(&mut self, from: usize, to: usize) -> End {
        let mut end_at = |here: usize, there: usize, outbox: &Outbox, theirs: &Outbox| {
            let (inbox, received) = unbounded_channel();
            let in_flight = VecDeque::new();
            self.pipes.push(Pipe {
                from: there,
                to: here,
                call: (from, to),
                outbox: theirs.clone(),
                in_flight,
                inbox,
            });
            End { outbox: outbox.clone(), received, unread: Bytes::new() }
        };
        let (outward, inward) = (Outbox::default(), Outbox::default());
        let near = end_at(from, to, &outward, &inward);
        outward.lock().push_back(Packet::Open(end_at(to, from, &inward, &outward)));
        near
    }
}

struct End {
    outbox: Outbox,
    received: UnboundedReceiver<Bytes>,
    unread: Bytes,
}

impl Drop for End {
    fn drop(&mut self) {
        self.outbox.lock().push_back(Packet::Close);
    }
}

impl AsyncRead for End {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            self.unread = ready!(self.received.poll_recv(context)).unwrap_or_default();
        }
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(count));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for End {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.outbox.lock().push_back(Packet::Data(Bytes::copy_from_slice(bytes)));
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// One process's place on the network. A host's address is its number.
pub(crate) struct Port {
    host: usize,
    network: Arc<Mutex<Network>>,
    arrivals: tokio::sync::Mutex<UnboundedReceiver<End>>,
}

impl Port {
    pub fn listen(host: usize, network: Arc<Mutex<Network>>) -> Self {
        let (queue, arrivals) = unbounded_channel();
        network.lock().listeners.insert(host, queue);
        Self { host, network, arrivals: arrivals.into() }
    }
}

#[async_trait]
impl Transport for Port {
    async fn connect(&self, address: &str) -> io::Result<Link> {
        let to = address.parse().map_err(io::Error::other)?;
        Ok(Box::new(self.network.lock().connect(self.host, to)))
    }

    async fn accept(&self) -> io::Result<Incoming> {
        let end = self.arrivals.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected)?;
        Ok(Box::pin(async move { Ok(Box::new(end) as Link) }))
    }
}
