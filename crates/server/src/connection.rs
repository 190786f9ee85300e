//! One connection: TLS, the HTTP version, and the clocks that end slow and idle clients.
//!
//! Writers keep a connection open between lands, so an idle one may stay for long. A request's head
//! must arrive quickly once it has begun. hyper has one timeout for both, so they are kept here.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use futures::{FutureExt, TryFutureExt};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::body::attend;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The kernel drops a client that takes none of our bytes for this long.
const UNREAD_TIMEOUT_MS: u32 = 60_000;
const HEAD_BYTES_MAX: usize = 64 << 10;
/// Lets one upload move 100 MB/s over a round trip of 40 ms.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const FRAME_BYTES_MAX: u32 = 1 << 20;
/// A regional cache forwards all its writers' lands on one connection.
const STREAMS_MAX: u32 = 8192;
const HTTP2_PREFACE_START: &[u8] = b"PRI * HTTP/2";

/// What all connections of a server share.
pub(crate) struct Connections {
    router: Router,
    tls: Option<TlsAcceptor>,
    http: auto::Builder<TokioExecutor>,
    shutdown: CancellationToken,
}

impl Connections {
    pub(crate) fn new(
        router: Router,
        tls: Option<TlsAcceptor>,
        shutdown: CancellationToken,
    ) -> Self {
        let mut http = auto::Builder::new(TokioExecutor::new());
        http.http1().header_read_timeout(None).max_buf_size(HEAD_BYTES_MAX);
        http.http2()
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES_MAX)
            .max_concurrent_streams(STREAMS_MAX)
            // A node that wakes from a pause finds many requests that their client has given up.
            .max_pending_accept_reset_streams(STREAMS_MAX as usize)
            .max_header_list_size(HEAD_BYTES_MAX as u32);
        Connections { router, tls, http, shutdown }
    }

    pub(crate) async fn serve(self: Arc<Self>, socket: TcpStream, _slot: OwnedSemaphorePermit) {
        let open = metrics::gauge!("trunkline_http_connections");
        open.increment(1);
        if let Err(cause) = self.secure_and_speak(socket).await {
            tracing::debug!(%cause, "a connection failed");
        }
        open.decrement(1);
    }

    async fn secure_and_speak(&self, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        set_tcp_user_timeout(&socket, UNREAD_TIMEOUT_MS)?;
        // Boxed, so that a plain connection's task has no room for the state of TLS.
        match &self.tls {
            None => self.speak(socket).await,
            Some(tls) => {
                let socket = timeout(HANDSHAKE_TIMEOUT, Box::pin(tls.accept(socket))).await??;
                self.speak(Box::new(socket)).await
            }
        }
    }

    async fn speak(
        &self,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> io::Result<()> {
        let activity = Activity::new();
        let service = hyper::service::service_fn(|request| {
            let busy = activity.begin_request();
            let response = self.router.clone().oneshot(request);
            response.map_ok(|response| attend(response, move || busy.note_progress()))
        });
        let socket = TokioIo::new(Watched { socket, activity: activity.clone() });
        let mut connection = pin!(self.http.serve_connection(socket, service));
        // A token of its own, so that polling it takes no lock that all connections share.
        let mut shutdown = pin!(self.shutdown.child_token().cancelled_owned().fuse());
        let mut alarm = pin!(sleep_until(activity.deadline()));
        poll_fn(|context| {
            if shutdown.poll_unpin(context).is_ready() {
                connection.as_mut().graceful_shutdown();
            }
            if let Poll::Ready(outcome) = connection.poll_unpin(context) {
                return Poll::Ready(outcome.map_err(io::Error::other));
            }
            loop {
                let deadline = activity.deadline();
                if deadline < alarm.deadline() {
                    alarm.as_mut().reset(deadline);
                }
                ready!(alarm.poll_unpin(context));
                if deadline <= alarm.deadline() {
                    return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
                }
                alarm.as_mut().reset(deadline);
            }
        })
        .await
    }
}

/// What a connection has been doing.
#[derive(Clone)]
struct Activity(Arc<Mutex<Clocks>>);

struct Clocks {
    /// `None` until its first bytes have arrived.
    is_http2: Option<bool>,
    requests: usize,
    last_progress: Instant,
    /// When the first byte arrived of an HTTP/1 request whose head is not whole yet.
    head_began: Option<Instant>,
}

impl Activity {
    fn new() -> Self {
        let last_progress = Instant::now();
        let clocks = Clocks { is_http2: None, requests: 0, last_progress, head_began: None };
        Activity(Arc::new(Mutex::new(clocks)))
    }

    fn note_read(&self, bytes: &[u8]) {
        let mut clocks = self.0.lock();
        let is_http2 =
            *clocks.is_http2.get_or_insert_with(|| bytes.starts_with(HTTP2_PREFACE_START));
        if !is_http2 && clocks.requests == 0 {
            clocks.head_began.get_or_insert_with(Instant::now);
        }
    }

    fn begin_request(&self) -> Busy {
        let mut clocks = self.0.lock();
        clocks.requests += 1;
        (clocks.last_progress, clocks.head_began) = (Instant::now(), None);
        Busy(self.clone())
    }

    fn deadline(&self) -> Instant {
        let clocks = self.0.lock();
        clocks.head_began.map_or(clocks.last_progress + IDLE_TIMEOUT, |began| began + HEAD_TIMEOUT)
    }
}

/// Lives from a request's head to the end of its answer.
struct Busy(Activity);

impl Busy {
    fn note_progress(&self) {
        self.0.0.lock().last_progress = Instant::now();
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.0.lock().requests -= 1;
    }
}

/// A socket that reports what it reads.
struct Watched<S> {
    socket: S,
    activity: Activity,
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.activity.note_read(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
