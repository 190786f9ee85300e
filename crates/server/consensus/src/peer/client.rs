//! The calling side of a connection.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use trunkline_model::codec::Extensible;

use super::framing::{self, Frames, HANDSHAKE_TIMEOUT};
use super::wire::{Hello, Numbered, Purpose, Request, Response, VERSIONS, Welcome, unexpected};
use crate::encoding::encode;
use crate::{Error, Transport};

/// A peer sends keepalives whatever else it is doing. Without them the link is given up, since
/// TCP would go on backing off long after a partition has healed.
const SILENCE_MAX: Duration = Duration::from_millis(1500);
const QUEUED_CALLS_MAX: usize = 1 << 14;

/// Each lane has a connection of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// Everything small: heartbeats, votes, read indexes, the guard.
    Control,
    /// Entries, from the leader.
    Log,
    /// Commands, to the leader.
    Proposals,
    /// Questions that are no concern of the log, and whose answers may be long.
    Questions,
    /// Tests of the network, which must not hold up other calls when they get stuck.
    Probes,
}

type Outcome = Result<Response, Error>;

struct Call {
    number: u64,
    frame: Bytes,
    outcome: oneshot::Sender<Outcome>,
}

/// Opens links to peers of the same cluster.
#[derive(Clone)]
pub(crate) struct Dialer {
    transport: Arc<dyn Transport>,
    cluster_id: String,
}

impl Dialer {
    pub async fn dial(&self, address: &str, purpose: Purpose) -> io::Result<Frames> {
        let hello = Hello {
            oldest_version: *VERSIONS.start(),
            newest_version: *VERSIONS.end(),
            cluster_id: self.cluster_id.clone(),
            purpose: Extensible::Known(purpose),
        };
        let handshake = async {
            let mut frames = framing::frames(self.transport.connect(address).await?);
            framing::send(&mut frames, &hello).await?;
            let Welcome { refusal } = framing::receive(&mut frames, HANDSHAKE_TIMEOUT).await?;
            refusal.map_or(Ok(frames), |refusal| Err(io::Error::other(refusal)))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }
}

pub(crate) struct Peers {
    pub(crate) dialer: Dialer,
    connections: Mutex<BTreeMap<(String, Lane), mpsc::Sender<Call>>>,
    next_number: AtomicU64,
    stop: CancellationToken,
}

impl Peers {
    pub fn new(transport: Arc<dyn Transport>, cluster_id: &str, stop: CancellationToken) -> Self {
        Self {
            dialer: Dialer { transport, cluster_id: cluster_id.to_owned() },
            connections: Mutex::default(),
            next_number: AtomicU64::new(0),
            stop,
        }
    }

    /// Queues `request` before it returns, so calls on a lane arrive in the order they were made.
    /// The outcome comes in bounded time: peers limit their work, and silent links are dropped.
    pub fn call(
        &self,
        address: &str,
        lane: Lane,
        request: &Request,
    ) -> impl Future<Output = Outcome> + Send + use<> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let (outcome, receiver) = oneshot::channel();
        let call = Call { number, frame: encode(&Numbered::new(number, request)), outcome };
        let queued = self.connection(address, lane).try_send(call);
        let is_full = matches!(queued, Err(mpsc::error::TrySendError::Full(_)));
        async move {
            if is_full {
                return Err(Error::Overloaded);
            }
            receiver.await.unwrap_or_else(|_| Err(Error::unavailable("the link to a peer closed")))
        }
    }

    fn connection(&self, address: &str, lane: Lane) -> mpsc::Sender<Call> {
        let key = (address.to_owned(), lane);
        let mut connections = self.connections.lock();
        if let Some(calls) = connections.get(&key).filter(|calls| !calls.is_closed()) {
            return calls.clone();
        }
        connections.retain(|_, calls| !calls.is_closed());
        let (calls, queue) = mpsc::channel(QUEUED_CALLS_MAX);
        let task = run_connection(self.dialer.clone(), address.to_owned(), queue);
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task));
        connections.insert(key, calls.clone());
        calls
    }
}

type InFlight = Mutex<BTreeMap<u64, oneshot::Sender<Outcome>>>;

async fn run_connection(dialer: Dialer, address: String, mut queue: mpsc::Receiver<Call>) {
    let in_flight = InFlight::default();
    let Err(error) = match dialer.dial(&address, Purpose::Calls).await {
        Ok(frames) => exchange(frames, &mut queue, &in_flight).await,
        Err(error) => Err(error),
    };
    queue.close();
    let queued = std::iter::from_fn(|| queue.try_recv().ok().map(|call| call.outcome));
    for outcome in in_flight.into_inner().into_values().chain(queued) {
        outcome.send(Err(Error::Unavailable(format!("{address}: {error}")))).ok();
    }
}

async fn exchange(
    frames: Frames,
    queue: &mut mpsc::Receiver<Call>,
    in_flight: &InFlight,
) -> io::Result<Infallible> {
    let (sink, mut source) = frames.split();
    let calls = stream::poll_fn(|context| queue.poll_recv(context)).filter_map(|call| async move {
        let is_wanted = !call.outcome.is_closed();
        is_wanted.then(|| {
            in_flight.lock().insert(call.number, call.outcome);
            Ok(call.frame)
        })
    });
    let sending = stream::select(calls.boxed(), framing::keepalives()).forward(sink);
    let receiving = async {
        // The parts of one reply come in a row.
        let mut parts = Vec::new();
        loop {
            let Numbered { number, body } = framing::receive(&mut source, SILENCE_MAX).await?;
            let mut outcome: Outcome = body.known().unwrap_or_else(|| Err(unexpected()));
            match &mut outcome {
                Ok(Response::ReplyPart(part)) => {
                    parts.extend_from_slice(part);
                    continue;
                }
                Ok(Response::Reply(last)) if !parts.is_empty() => {
                    parts.extend_from_slice(last);
                    *last = std::mem::take(&mut parts).into();
                }
                _ => {}
            }
            if let Some(caller) = in_flight.lock().remove(&number) {
                caller.send(outcome).ok();
            }
        }
    };
    tokio::select! {
        biased;
        broken = receiving => broken,
        Err(error) = sending => Err(error),
    }
}
