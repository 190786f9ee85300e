//! One node as a client sees it: its connections, and whether it is alive.
//!
//! One request cannot tell a slow node from a dead one. A request that has waited for a while
//! therefore triggers a probe of the node. The node counts as down only if it then sends nothing at
//! all.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use http::{Request, Response};
use http_body_util::Full;
use hyper::body::{Body, Incoming};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use trunkline_protocol::wire::STARVED_HEADER;
use trunkline_protocol::{Error, Result};

use crate::connection::{CONNECTION_WINDOW_BYTES, Connection, Endpoint, Purpose};
use crate::fallback::LOST_AFTER;

/// An answer is late once it has taken this much longer than it should.
pub(crate) const LATE_AFTER: Duration = Duration::from_millis(25);
/// How long a node is avoided after it was last found to be slow.
const SLOW_FOR: Duration = Duration::from_secs(2);
/// How long a download waits before its own connection is probed, and how long that probe may take.
const BULK_PROBE_AFTER: Duration = Duration::from_millis(500);
const BULK_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a node is avoided after such a probe has failed. Finding the fault again takes seconds.
const BLOCKED_FOR: Duration = Duration::from_secs(15);
/// How long a request waits before the node is probed, and between probes.
pub(crate) const PROBE_AFTER: Duration = Duration::from_millis(120);
/// How long a probe may take, besides round trips.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// A probe may have to dial: TCP, TLS, then the request.
const PROBE_ROUND_TRIPS: u32 = 3;
/// A probe that has to dial needs this process to run this many times.
const PROBE_STEPS: u32 = 6;
const LAG_MAX: Duration = Duration::from_secs(5);
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
/// A congested link has longer round trips than the shortest one, and a recent TCP handshake shows
/// how long. The handshake counts for this long, which covers the rest of its dial.
const HANDSHAKE_AGE_MAX: Duration = Duration::from_secs(2);
/// A handshake that took longer has probably lost a packet.
const HANDSHAKE_ROUND_TRIP_MAX: Duration = Duration::from_millis(300);
/// How often an unhealthy node is probed while a caller wants to use it.
const RECHECK_AFTER: Duration = Duration::from_millis(500);
/// TCP backs off for minutes after a partition, so reconnect after this many unanswered probes.
const UNANSWERED_PROBES_MAX: u32 = 6;

/// Linux lets one TCP connection have 4 MiB in flight by default, which is 100 MB/s over a round trip
/// of 40 ms. So uploads move on to another connection once one has this many bytes outstanding.
const UPLOAD_CONNECTION_BYTES: usize = 4 << 20;
const UPLOAD_CONNECTIONS: usize = 6;

/// The last known state of a node, best first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Good,
    /// The node serves, but another would be quicker. See [`crate::hedging`].
    Slow,
    /// The node answers, but says that it cannot serve.
    Unready,
    /// The node refuses connections or does not answer.
    Down,
}

/// Large transfers have their own connection, so that lands and heartbeats never queue behind them.
#[derive(Clone, Copy)]
pub(crate) enum ConnectionKind {
    Interactive,
    Bulk,
    /// A feed can carry long file lists, and must not wait behind objects.
    Feed,
    /// For calls that wait at the node. Thousands of them would use up the streams of a connection.
    LongPoll,
    /// For a large request that writes. It gets a short answer, so downloads never wait behind it.
    Upload,
}

type Monitor = WeakShared<BoxFuture<'static, ()>>;

pub(crate) struct Node {
    /// See [`crate::fallback`].
    pub(crate) is_fallback: bool,
    endpoint: Arc<Endpoint>,
    /// One for each kind, and then the further connections for uploads.
    connections: [Connection; ConnectionKind::Upload as usize + UPLOAD_CONNECTIONS],
    /// For each connection for uploads, the size of the requests that have not been answered.
    outstanding_bytes: Mutex<[usize; UPLOAD_CONNECTIONS]>,
    liveness: Mutex<Liveness>,
    found_slow: Notify,
    /// For each level of health, the task that watches for that level.
    monitors: Mutex<[Option<Monitor>; Health::Down as usize + 1]>,
}

/// Counts an upload against its connection until it is dropped.
struct OutstandingUpload<'a> {
    node: &'a Node,
    connection: usize,
    bytes: usize,
}

impl Drop for OutstandingUpload<'_> {
    fn drop(&mut self) {
        self.node.outstanding_bytes.lock()[self.connection] -= self.bytes;
    }
}

struct Liveness {
    health: Health,
    /// While the node is unready or down: the time from which it counts as lost.
    lost_from: Option<Instant>,
    slow_until: Instant,
    last_heard: Instant,
    last_bulk_probe: Instant,
    round_trip: Duration,
    unanswered_probes: u32,
    /// The newest probe, and when it began.
    probe: Option<(Instant, Shared<BoxFuture<'static, Health>>)>,
}

impl Liveness {
    fn set_health(&mut self, health: Health) {
        let draw = || Instant::now() + rand::random_range(LOST_AFTER);
        self.lost_from = (health >= Health::Unready).then(|| self.lost_from.unwrap_or_else(draw));
        self.health = health;
    }
}

impl Node {
    pub(crate) fn new(endpoint: Endpoint, bulk_window_bytes: u32, is_fallback: bool) -> Self {
        let is_bulk = |at| at == ConnectionKind::Bulk as usize;
        let window_bytes =
            |at| if is_bulk(at) { bulk_window_bytes } else { CONNECTION_WINDOW_BYTES };
        let liveness = Liveness {
            health: Health::Good,
            lost_from: None,
            slow_until: Instant::now(),
            last_heard: Instant::now(),
            last_bulk_probe: Instant::now(),
            round_trip: Duration::ZERO,
            unanswered_probes: 0,
            probe: None,
        };
        Node {
            is_fallback,
            endpoint: Arc::new(endpoint),
            connections: std::array::from_fn(|at| Connection::new(window_bytes(at))),
            outstanding_bytes: Mutex::default(),
            liveness: Mutex::new(liveness),
            found_slow: Notify::new(),
            monitors: Mutex::default(),
        }
    }

    pub(crate) fn url(&self) -> &str {
        &self.endpoint.url
    }

    pub(crate) fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Starts to connect, if there is no connection.
    pub(crate) fn dial(&self, kind: ConnectionKind) {
        drop(self.connections[kind as usize].get(&self.endpoint, Purpose::Call));
    }

    pub(crate) async fn send(
        &self,
        kind: ConnectionKind,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>> {
        self.send_for(Purpose::Call, kind, request).await
    }

    async fn send_for(
        &self,
        purpose: Purpose,
        kind: ConnectionKind,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>> {
        let bytes = request.body().size_hint().lower() as usize;
        let upload = matches!(kind, ConnectionKind::Upload).then(|| self.start_upload(bytes));
        let connection = kind as usize + upload.as_ref().map_or(0, |upload| upload.connection);
        let dial = self.connections[connection].get(&self.endpoint, purpose);
        let mut link = dial.outcome.clone().await.inspect_err(|_| self.mark(Health::Down))?;
        let sent = Instant::now();
        let response =
            link.sender.send_request(request).await.map_err(|cause| self.lost(&cause))?;
        dial.record_answer();
        link.answered_within(sent.elapsed());
        self.heard();
        if response.headers().contains_key(STARVED_HEADER) {
            self.mark_slow();
        }
        Ok(response)
    }

    /// Chooses the first connection with room, or else the least busy one.
    fn start_upload(&self, bytes: usize) -> OutstandingUpload<'_> {
        let mut outstanding = self.outstanding_bytes.lock();
        let load = |at: &usize| outstanding[*at].max(UPLOAD_CONNECTION_BYTES - 1);
        let connection = (0..UPLOAD_CONNECTIONS).min_by_key(load).expect("there are connections");
        outstanding[connection] += bytes;
        OutstandingUpload { node: self, connection, bytes }
    }

    /// Records that the node has sent something.
    pub(crate) fn heard(&self) {
        let mut liveness = self.liveness.lock();
        (liveness.last_heard, liveness.unanswered_probes) = (Instant::now(), 0);
    }

    pub(crate) fn mark(&self, health: Health) {
        self.liveness.lock().set_health(health);
    }

    pub(crate) fn is_lost(self: &Arc<Self>) -> bool {
        self.health() >= Health::Unready
            && self.liveness.lock().lost_from.is_some_and(|from| from <= Instant::now())
    }

    pub(crate) fn mark_slow(&self) {
        self.mark_slow_for(SLOW_FOR);
    }

    fn mark_slow_for(&self, time: Duration) {
        let slow_until = &mut self.liveness.lock().slow_until;
        *slow_until = (Instant::now() + time).max(*slow_until);
        self.found_slow.notify_waiters();
    }

    /// Runs beside a download, and marks the node as slow if the download's connection is blocked.
    ///
    /// A link that loses only large packets passes every probe on another connection. On this one, the
    /// answer waits behind the lost packet. A node that merely waits for the blob store answers at once.
    pub(crate) async fn watch_bulk_connection(self: &Arc<Self>) {
        loop {
            sleep(BULK_PROBE_AFTER).await;
            let last_probe = &mut self.liveness.lock().last_bulk_probe;
            if last_probe.elapsed() >= BULK_PROBE_AFTER {
                *last_probe = Instant::now();
                tokio::spawn(self.clone().probe_bulk_connection());
            }
        }
    }

    /// Whether downloads keep arriving. Probes may then be late only because they queue behind them.
    pub(crate) fn is_delivering(&self) -> bool {
        self.connections[ConnectionKind::Bulk as usize].arrivals().are_recent()
    }

    /// How much data all downloads have received.
    pub(crate) fn delivered_bytes(&self) -> u64 {
        self.connections[ConnectionKind::Bulk as usize].arrivals().bytes
    }

    async fn probe_bulk_connection(self: Arc<Self>) {
        let answer =
            self.within_round_trips(BULK_PROBE_TIMEOUT, self.send_probe(ConnectionKind::Bulk));
        // A node that answers on no connection is down, and is used again as soon as it returns.
        // If the other connection is late too, the link is congested and loses packets of any size.
        if answer.await.is_none()
            && !self.is_delivering()
            && self.probe_promptly().await.is_some_and(|health| health != Health::Down)
        {
            self.mark_slow_for(BLOCKED_FOR);
        }
    }

    async fn send_probe(&self, kind: ConnectionKind) -> Result<Response<Incoming>> {
        let request = Request::get(format!("{}/healthz", self.url())).body(Full::default());
        self.send_for(Purpose::Probe, kind, request.expect("the URL was checked")).await
    }

    /// Returns the next time that the node is found to be slow.
    pub(crate) async fn until_found_slow(&self) {
        self.found_slow.notified().await;
    }

    pub(crate) fn is_slow(&self) -> bool {
        Instant::now() < self.liveness.lock().slow_until
    }

    /// The time since the node last sent something.
    pub(crate) fn silence(&self) -> Duration {
        self.liveness.lock().last_heard.elapsed()
    }

    /// Notes that a connection broke.
    pub(crate) fn lost(&self, cause: &hyper::Error) -> Error {
        self.mark(Health::Down);
        self.endpoint.unreachable(cause)
    }

    pub(crate) fn unresponsive(&self) -> Error {
        Error::unavailable(format!("{} does not answer; try again", self.url()))
    }

    /// The last known health. An unhealthy node is probed again in the background.
    pub(crate) fn health(self: &Arc<Self>) -> Health {
        let health = self.liveness.lock().health;
        let health = if self.is_slow() { health.max(Health::Slow) } else { health };
        if health != Health::Good {
            drop(self.probe(RECHECK_AFTER));
        }
        health
    }

    /// Returns once a probe finds the node's health to be `bad` or worse.
    pub(crate) async fn until_health(self: &Arc<Self>, bad: Health) {
        sleep(PROBE_AFTER).await;
        self.monitor(bad).await;
    }

    /// Joins the task that watches for `bad` health, which ends when nobody waits for it. A busy
    /// cache has thousands of lands waiting, and waking each of them for every probe is costly.
    fn monitor(self: &Arc<Self>, bad: Health) -> Shared<BoxFuture<'static, ()>> {
        let known = &mut self.monitors.lock()[bad as usize];
        let running = known.as_ref().and_then(WeakShared::upgrade);
        running.filter(|monitor| monitor.peek().is_none()).unwrap_or_else(|| {
            let task = AbortOnDropHandle::new(tokio::spawn(self.clone().probe_until(bad)));
            let monitor = task.map(drop).boxed().shared();
            *known = monitor.downgrade();
            monitor
        })
    }

    async fn probe_until(self: Arc<Self>, bad: Health) {
        loop {
            let is_talking = self.silence() < PROBE_AFTER;
            if !(is_talking && bad == Health::Down) && self.probe(PROBE_AFTER).await >= bad {
                return;
            }
            sleep(PROBE_AFTER).await;
        }
    }

    /// Probes the node, and gives up once the answer is late.
    pub(crate) async fn probe_promptly(self: &Arc<Self>) -> Option<Health> {
        self.within_round_trips(LATE_AFTER, self.probe(LATE_AFTER)).await
    }

    /// The outcome of a probe that is under way or began less than `age_max` ago, or of a new one.
    fn probe(self: &Arc<Self>, age_max: Duration) -> Shared<BoxFuture<'static, Health>> {
        let mut liveness = self.liveness.lock();
        liveness
            .probe
            .take_if(|(began, probe)| probe.peek().is_some() && began.elapsed() >= age_max);
        let start = || {
            let probe = self.clone().run_probe().boxed().shared();
            tokio::spawn(probe.clone());
            (Instant::now(), probe)
        };
        liveness.probe.get_or_insert_with(start).1.clone()
    }

    async fn run_probe(self: Arc<Self>) -> Health {
        let began = Instant::now();
        let exchange = self.send_probe(ConnectionKind::Interactive);
        let answer = self.within_round_trips(PROBE_TIMEOUT, exchange).await;
        let mut liveness = self.liveness.lock();
        let health = match answer {
            Some(Ok(response)) if response.status().is_success() => Health::Good,
            Some(Ok(_)) => Health::Unready,
            Some(Err(_)) => Health::Down,
            None if liveness.last_heard > began => Health::Good,
            None => {
                liveness.unanswered_probes += 1;
                if liveness.unanswered_probes.is_multiple_of(UNANSWERED_PROBES_MAX) {
                    self.connections.iter().for_each(Connection::forget);
                }
                Health::Down
            }
        };
        liveness.set_health(health);
        health
    }

    /// Waits for a probe for `patience`, besides the round trips that it needs.
    async fn within_round_trips<F: Future>(
        &self,
        patience: Duration,
        probe: F,
    ) -> Option<F::Output> {
        let (began, mut probe) = (Instant::now(), pin!(probe));
        let limit = || {
            let handshake = self.endpoint.recent_handshake(HANDSHAKE_AGE_MAX).unwrap_or_default();
            let round_trip = self.round_trip().max(handshake.min(HANDSHAKE_ROUND_TRIP_MAX));
            patience + round_trip * PROBE_ROUND_TRIPS
        };
        // The probe's own dial may show that the link is slower than was known.
        // A timer that fires late shows that this process is slow, which is no fault of the node.
        let mut lag = Duration::ZERO;
        loop {
            let due = began + limit() + PROBE_STEPS * lag;
            let answer = timeout_at(due, &mut probe).await;
            lag = lag.max(due.elapsed()).min(LAG_MAX);
            if answer.is_ok() || began.elapsed() >= limit() + PROBE_STEPS * lag {
                return answer.ok();
            }
        }
    }

    /// The shortest round trip that was measured, or zero before the first connection.
    pub(crate) fn round_trip(&self) -> Duration {
        let measured = self.connections.iter().filter_map(Connection::round_trip).min();
        let mut liveness = self.liveness.lock();
        liveness.round_trip = measured.unwrap_or(liveness.round_trip).min(ROUND_TRIP_MAX);
        liveness.round_trip
    }
}
