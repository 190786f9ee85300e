//! Dialling a node, and keeping one HTTP/2 connection to it.

use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, pending, select};
use http::Uri;
use http_body_util::Full;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use trunkline_protocol::{Error, Result, grow_receive_buffer};

use crate::arrivals::{Arrivals, WatchedStream};

const TCP_TIMEOUT: Duration = Duration::from_secs(5);
/// Once the node's kernel has answered, the connection has a place in the node's queue. Dialling again
/// would give up that place, and add a handshake for a node that is behind with them. No call waits
/// this long, because probes find the node down meanwhile.
const DIAL_TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough for a probe to dial over any link. See [`Connection`].
const UNUSED_TIMEOUT: Duration = Duration::from_secs(2);
/// Lets one stream move 200 MB/s over a round trip of 40 ms.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// Large enough that a stream with a busy reader never blocks the other streams.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
const FRAME_BYTES_MAX: u32 = 1 << 20;
/// By itself, rustls makes a system call for every 4 KiB.
const READ_BUFFER_BYTES: usize = 128 << 10;
const PING_INTERVAL: Duration = Duration::from_secs(5);
/// The answer waits behind all queued data, so [`WatchedStream`] is what finds a dead connection.
const PING_TIMEOUT: Duration = Duration::from_secs(3600);

/// A stream of bytes to and from a node, above any TLS.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Transport for T {}

/// Connects to nodes for a client that has no network or certificates of its own.
pub trait Proxy: Send + Sync + 'static {
    /// Opens a stream to the node at `url`. The proxy does the TLS.
    fn connect(&self, url: &str) -> BoxFuture<'static, Result<Box<dyn Transport>>>;
}

/// How a client checks certificates.
pub(crate) struct TlsTrust {
    authorities: Arc<Authorities>,
    /// If set, it makes all connections and checks the certificates.
    pub(crate) proxy: Option<Arc<dyn Proxy>>,
}

impl TlsTrust {
    pub(crate) fn new(ca_file: Option<PathBuf>, proxy: Option<Arc<dyn Proxy>>) -> Self {
        TlsTrust { authorities: Arc::new(Authorities { ca_file, loaded: Mutex::default() }), proxy }
    }
}

/// The certificate authorities to trust. They are loaded when the first `https` URL is used, and again
/// for a new connection if their file has changed. A mount keeps one client for months.
struct Authorities {
    ca_file: Option<PathBuf>,
    /// With what the file held then.
    loaded: Mutex<Option<(TlsConnector, Option<Vec<u8>>)>>,
}

impl Authorities {
    fn connector(&self) -> Result<TlsConnector> {
        let text = self.ca_file.as_ref().and_then(|path| std::fs::read(path).ok());
        let mut loaded = self.loaded.lock();
        if let Some((connector, _)) = loaded.as_ref().filter(|(_, known)| *known == text) {
            return Ok(connector.clone());
        }
        match (trunkline_auth::client_tls(self.ca_file.as_deref()), &*loaded) {
            (Ok(config), _) => Ok(loaded.insert((config.into(), text)).0.clone()),
            // The file may be missing or half written while it is replaced.
            (Err(_), Some((connector, _))) => Ok(connector.clone()),
            (Err(cause), None) => Err(Error::invalid(cause.to_string())),
        }
    }
}

/// Where a node is.
pub(crate) struct Endpoint {
    pub(crate) url: String,
    host: String,
    port: u16,
    tls: Option<(Arc<Authorities>, ServerName<'static>)>,
    proxy: Option<Arc<dyn Proxy>>,
    /// How long the newest TCP handshake took, and when it ended.
    newest_handshake: Mutex<Option<(Duration, Instant)>>,
}

impl Endpoint {
    pub(crate) fn parse(url: &str, trust: &TlsTrust) -> Result<Self> {
        let malformed =
            || Error::invalid(format!("{url:?} is not a server's URL; write https://HOST:PORT"));
        let uri: Uri = url.parse().map_err(|_| malformed())?;
        let host = uri.host().filter(|_| uri.path() == "/" && uri.query().is_none());
        let host = host.ok_or_else(malformed)?.trim_matches(['[', ']']).to_owned();
        let is_loopback =
            host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let (tls, default_port) = match uri.scheme_str() {
            Some("https") if trust.proxy.is_some() => (None, 443),
            Some("https") => {
                let name = ServerName::try_from(host.clone()).map_err(|_| malformed())?;
                trust.authorities.connector()?;
                (Some((trust.authorities.clone(), name)), 443)
            }
            Some("http") if is_loopback => (None, 80),
            Some("http") => {
                let message = format!("{url} would send the token in the clear; use https");
                return Err(Error::invalid(message));
            }
            _ => return Err(malformed()),
        };
        Ok(Endpoint {
            url: url.to_owned(),
            host,
            port: uri.port_u16().unwrap_or(default_port),
            tls,
            proxy: trust.proxy.clone(),
            newest_handshake: Mutex::default(),
        })
    }

    /// How long a TCP handshake took, if one ended less than `age_max` ago. The node's kernel answers
    /// a handshake, so the time includes the link's queues but not the node's load.
    pub(crate) fn recent_handshake(&self, age_max: Duration) -> Option<Duration> {
        let (time, ended) = (*self.newest_handshake.lock())?;
        (ended.elapsed() < age_max).then_some(time)
    }

    pub(crate) fn unreachable(&self, cause: &dyn std::error::Error) -> Error {
        let root = std::iter::successors(Some(cause), |cause| cause.source()).last();
        Error::unavailable(format!("cannot reach {}: {}", self.url, root.unwrap_or(cause)))
    }

    async fn dial(
        &self,
        window_bytes: u32,
        arrivals: Arc<Mutex<Arrivals>>,
    ) -> Result<OpenConnection> {
        let (transport, round_trip) = self.connect().await?;
        let transport = WatchedStream::new(transport, arrivals);
        let sender = speak_http2(Box::new(transport), window_bytes).await;
        let sender = sender.map_err(|cause| self.unreachable(&cause))?;
        Ok(OpenConnection { sender, round_trip: Arc::new(Mutex::new(round_trip)) })
    }

    /// Opens a stream, and measures a round trip on the way.
    pub(crate) async fn connect(&self) -> Result<(Box<dyn Transport>, Duration)> {
        let started = Instant::now();
        if let Some(proxy) = &self.proxy {
            return Ok((proxy.connect(&self.url).await?, started.elapsed()));
        }
        let socket =
            timeout(TCP_TIMEOUT, TcpStream::connect((self.host.as_str(), self.port))).await;
        let socket = socket.map_err(|cause| self.unreachable(&cause))?;
        let socket = socket.map_err(|cause| self.unreachable(&cause))?;
        let round_trip = started.elapsed();
        *self.newest_handshake.lock() = Some((round_trip, Instant::now()));
        socket.set_nodelay(true).map_err(|cause| self.unreachable(&cause))?;
        grow_receive_buffer(socket.as_raw_fd()).map_err(|cause| self.unreachable(&cause))?;
        let Some((authorities, name)) = &self.tls else {
            let own = socket.local_addr().map_err(|cause| self.unreachable(&cause))?;
            let peer = socket.peer_addr().map_err(|cause| self.unreachable(&cause))?;
            // This counts as a node that is down, so that whoever takes one port cannot stop the others' use.
            trunkline_auth::check_local_peer(own, peer)
                .map_err(|cause| self.unreachable(&cause))?;
            return Ok((Box::new(socket), round_trip));
        };
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        let socket = authorities.connector()?.connect(name.clone(), socket).await;
        Ok((Box::new(socket.map_err(|cause| self.handshake_failed(&cause))?), round_trip))
    }

    fn handshake_failed(&self, cause: &std::io::Error) -> Error {
        let mut error = self.unreachable(cause);
        if cause.kind() == std::io::ErrorKind::InvalidData {
            error.message += "; check the URL, and that the CA file is this cluster's";
        }
        error
    }
}

async fn speak_http2(
    socket: Box<dyn Transport>,
    window_bytes: u32,
) -> hyper::Result<SendRequest<Full<Bytes>>> {
    let (sender, connection) = Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(window_bytes)
        .max_frame_size(FRAME_BYTES_MAX)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .handshake(TokioIo::new(socket))
        .await?;
    tokio::spawn(connection);
    Ok(sender)
}

/// An open connection.
#[derive(Clone)]
pub(crate) struct OpenConnection {
    pub(crate) sender: SendRequest<Full<Bytes>>,
    /// The shortest round trip so far. It starts as the time of the TCP handshake, which does not
    /// depend on the node's load.
    round_trip: Arc<Mutex<Duration>>,
}

impl OpenConnection {
    /// Lowers the estimate of the round trip. The handshake overstates it by 1 s or more if a
    /// packet was lost.
    pub(crate) fn answered_within(&self, time: Duration) {
        let mut round_trip = self.round_trip.lock();
        *round_trip = time.min(*round_trip);
    }
}

/// Why a connection is wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Call,
    Probe,
}

/// A connection that is opened on demand. Concurrent callers share one dial, which continues if
/// they are cancelled.
///
/// It is kept only once it has answered a call. Otherwise a fleet whose probes and hedges have dialled
/// a second node would hold a connection to every node from every client.
pub(crate) struct Connection {
    dial: Arc<Mutex<Option<Dial>>>,
    /// How much the node may send on all streams together, ahead of their readers.
    window_bytes: u32,
    arrivals: Arc<Mutex<Arrivals>>,
}

/// One attempt to connect. A call keeps its clone until it has an answer.
#[derive(Clone)]
pub(crate) struct Dial {
    pub(crate) outcome: Shared<BoxFuture<'static, Result<OpenConnection>>>,
    /// `None` in a probe's clone, so that the count of references tells whether a call waits.
    has_answered: Option<Arc<AtomicBool>>,
}

impl Dial {
    pub(crate) fn record_answer(&self) {
        if let Some(has_answered) = &self.has_answered {
            has_answered.store(true, Ordering::Relaxed);
        }
    }
}

impl Connection {
    pub(crate) fn new(window_bytes: u32) -> Self {
        Connection { dial: Arc::default(), window_bytes, arrivals: Arc::default() }
    }

    pub(crate) fn arrivals(&self) -> Arrivals {
        *self.arrivals.lock()
    }

    pub(crate) fn get(&self, endpoint: &Arc<Endpoint>, purpose: Purpose) -> Dial {
        let mut current = self.dial.lock();
        current.take_if(|dial| match dial.outcome.peek() {
            None => false,
            Some(outcome) => !outcome.as_ref().is_ok_and(|link| !link.sender.is_closed()),
        });
        let mut dial = current.get_or_insert_with(|| self.start(endpoint.clone())).clone();
        dial.has_answered.take_if(|_| purpose == Purpose::Probe);
        dial
    }

    fn start(&self, endpoint: Arc<Endpoint>) -> Dial {
        let (window_bytes, has_answered) = (self.window_bytes, Arc::default());
        let arrivals = self.arrivals.clone();
        let outcome = async move {
            let outcome = timeout(DIAL_TIMEOUT, endpoint.dial(window_bytes, arrivals)).await;
            outcome.map_err(|cause| endpoint.unreachable(&cause))?
        };
        let outcome = outcome.boxed().shared();
        let keep_dialling = outcome.clone().then(|_| pending::<()>());
        let trial = close_unless_used(Arc::downgrade(&self.dial), Arc::downgrade(&has_answered));
        tokio::spawn(async move { _ = select(pin!(keep_dialling), pin!(trial)).await });
        Dial { outcome, has_answered: Some(has_answered) }
    }

    pub(crate) fn round_trip(&self) -> Option<Duration> {
        Some(*self.dial.lock().as_ref()?.outcome.peek()?.as_ref().ok()?.round_trip.lock())
    }

    /// Makes the next caller open a new connection. Requests in flight continue on the old one.
    /// A dial that is under way is kept, and ends by its own time limits.
    pub(crate) fn forget(&self) {
        self.dial.lock().take_if(|dial| dial.outcome.peek().is_some());
    }
}

/// Returns once a dial has answered a call, has been replaced, or has been closed for want of one.
async fn close_unless_used(slot: Weak<Mutex<Option<Dial>>>, has_answered: Weak<AtomicBool>) {
    loop {
        sleep(UNUSED_TIMEOUT).await;
        let Some(slot) = slot.upgrade() else { return };
        let mut dial = slot.lock();
        let Some(current) = dial.as_ref().and_then(|dial| dial.has_answered.as_ref()) else {
            return;
        };
        if Arc::as_ptr(current) != has_answered.as_ptr() || current.load(Ordering::Relaxed) {
            return;
        }
        if Arc::strong_count(current) == 1 {
            *dial = None;
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::arrivals::ANSWER_TIMEOUT;

    #[tokio::test(start_paused = true)]
    async fn a_silent_connection_fails_only_once_a_request_waits() {
        let (near, _far) = tokio::io::duplex(1 << 16);
        let near = Box::new(WatchedStream::new(near, Arc::default()));
        let mut sender = speak_http2(near, CONNECTION_WINDOW_BYTES).await.unwrap();
        sleep(3 * ANSWER_TIMEOUT).await;
        assert!(!sender.is_closed());
        let request = http::Request::get("http://node/").body(Full::default()).unwrap();
        let answer = timeout(ANSWER_TIMEOUT + PING_INTERVAL, sender.send_request(request)).await;
        assert!(answer.unwrap().is_err());
    }

    #[tokio::test]
    async fn only_a_connection_that_a_call_has_used_or_waits_for_is_kept() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let endpoint = Arc::new(Endpoint::parse(&url, &TlsTrust::new(None, None)).unwrap());
        let open = async |purpose| {
            let connection = Connection::new(CONNECTION_WINDOW_BYTES);
            let dial = connection.get(&endpoint, purpose);
            assert!(dial.outcome.clone().await.is_ok());
            (connection, dial, listener.accept().await.unwrap().0)
        };
        let (awaited, _call, _socket) = open(Purpose::Call).await;
        let (used, call, _socket) = open(Purpose::Call).await;
        let (probed, probe, mut socket) = open(Purpose::Probe).await;
        [call, probe].into_iter().for_each(|dial| dial.record_answer());
        timeout(ANSWER_TIMEOUT, socket.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
        let is_open = [awaited, used, probed].map(|connection| connection.round_trip().is_some());
        assert_eq!(is_open, [true, true, false]);
    }
}
