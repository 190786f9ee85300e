//! Serves one connection: TLS, the HTTP version, and each request's way to the router.

use std::future::{poll_fn, ready};
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use axum::Router;
use axum::response::{IntoResponse, Response};
use futures::future::{BoxFuture, Either};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http::request::Parts;
use http::{Request, StatusCode};
use hyper::body::{Body, Incoming};
use hyper::rt::Executor;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use rustix::net::sockopt::set_tcp_user_timeout;
use socket2::SockRef;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{sleep_until, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;
use trunkline_protocol::{Error, grow_receive_buffer};
use trunkline_repo::RequestContext;

use crate::admission::discard_body;
use crate::api_error::ApiError;
use crate::app::App;
use crate::auth::is_own_client;
use crate::connection_state::{ConnectionState, RequestConnection, StreamPlacement};
use crate::frame_meter::is_only_preface;
use crate::load_shedder::LoadShedder;
use crate::poll_throttle::PollThrottle;
use crate::request_body::RequestBody;
use crate::response_body::guard_body;
use crate::socket::{MonitoredSocket, ReadAheadSocket};

/// A machine that reconnects thousands of writers at once can take this long. A stalled handshake costs
/// little, and is displaced sooner if its place is needed.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// A few clients send no request before they have the server's settings.
const PREFACE_WAIT: Duration = Duration::from_secs(10);
const PREFACE_BYTES_MAX: u64 = 1024;
/// The kernel drops a client that takes none of our bytes for this long.
const UNREAD_TIMEOUT_MS: u32 = 60_000;
/// Without this limit the kernel takes megabytes of each response at once. A cache could then not
/// choose which response to send first. Bytes in flight do not count, so long links stay fast.
const UNSENT_BYTES_MAX: u32 = 128 << 10;
/// The kernel handles just under 64 KiB as one packet. With rustls's default of 64 KiB, the records' headers
/// would turn each write into two packets. See journal entry 243.
const TLS_WRITE_BYTES: usize = 56 << 10;
const HTTP1_HEAD_BYTES_MAX: usize = 64 << 10;
/// HTTP/2 counts 32 bytes for each header beside its text. The longest path takes 12 KiB in a URL.
const HTTP2_HEAD_BYTES_MAX: u32 = 32 << 10;
/// hyper has the same limit for HTTP/1.
const HEADER_COUNT_MAX: usize = 100;
/// Lets one upload move 100 MB/s over a round trip of 40 ms.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// A new socket's receive buffer would slow down a larger body.
const LARGE_BODY_BYTES: u64 = 256 << 10;
/// A shorter response holds no memory that is worth closing its connection for.
const SHORT_BYTES_MAX: u64 = 1024;
/// A frame is buffered whole before anyone can be charged for it.
const FRAME_BYTES_MAX: u32 = 64 << 10;
/// A regional cache forwards the lands of all its writers on one connection.
const STREAMS_MAX: u32 = 8192;

/// What a server needs to serve any of its connections.
pub(crate) struct ConnectionHandler {
    pub(crate) app: Arc<App>,
    pub(crate) load_shedder: LoadShedder,
    pub(crate) router: Router,
    pub(crate) tls: Option<TlsAcceptor>,
}

impl ConnectionHandler {
    pub(crate) async fn serve(&self, socket: TcpStream, state: Arc<ConnectionState>) {
        let open = metrics::gauge!("trunkline_http_connections");
        open.increment(1);
        if let Err(cause) = self.serve_tcp(socket, &state).await {
            tracing::debug!(%cause, "a connection failed");
        }
        open.decrement(1);
        self.app.connections.remove(&state);
    }

    async fn serve_tcp(&self, socket: TcpStream, state: &Arc<ConnectionState>) -> io::Result<()> {
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        set_tcp_user_timeout(&socket, UNREAD_TIMEOUT_MS)?;
        let descriptor = socket.as_raw_fd();
        let Some(tls) = &self.tls else {
            let first_byte = async { socket.peek(&mut [0]).await.map(|_| socket) };
            return self.serve_once_open(first_byte, descriptor, state).await;
        };
        // The state of TLS is boxed, so that the task of a plain connection needs no space for it.
        let first_byte = Box::pin(async {
            let handshake = async {
                socket.readable().await?;
                state.record_first_bytes();
                tls.accept(ReadAheadSocket::new(socket)).await
            };
            let mut socket = Box::new(timeout(HANDSHAKE_TIMEOUT, handshake).await??);
            socket.fill_buf().await?;
            socket.get_mut().0.end_opening();
            socket.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BYTES));
            Ok(socket)
        });
        self.serve_once_open(first_byte, descriptor, state).await
    }

    /// `first_byte` gives the socket once a request has begun to arrive on it.
    async fn serve_once_open<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
        &self,
        first_byte: impl Future<Output = io::Result<S>>,
        descriptor: RawFd,
        state: &Arc<ConnectionState>,
    ) -> io::Result<()> {
        let opening = async {
            let mut socket = timeout_at(state.deadline(), first_byte).await??;
            let mut input = Vec::new();
            if self.app.connections.is_crowded() {
                timeout(PREFACE_WAIT, read_past_preface(&mut socket, &mut input))
                    .await
                    .ok()
                    .transpose()?;
            }
            self.app.connections.admit_first_request(state).await;
            io::Result::Ok(MonitoredSocket::new(
                socket,
                input.into(),
                state.clone(),
                self.app.clone(),
            ))
        };
        match state.closing.run_until_cancelled(opening).await {
            Some(socket) => self.serve_http(socket?, descriptor, state).await,
            None => Ok(()),
        }
    }

    /// `descriptor` is that of the TCP socket which `socket` owns.
    async fn serve_http(
        &self,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        descriptor: RawFd,
        state: &Arc<ConnectionState>,
    ) -> io::Result<()> {
        let service =
            hyper::service::service_fn(|request| self.respond(request, descriptor, state));
        let socket = TokioIo::new(socket);
        let (new_streams, mut streams) = (Arc::<NewStreams>::default(), FuturesUnordered::new());
        let http = http_builder(StreamExecutor(state.clone(), new_streams.clone()));
        let mut connection = pin!(http.serve_connection(socket, service));
        let mut closing = pin!(state.closing.cancelled().fuse());
        let mut timer = pin!(sleep_until(state.deadline()));
        poll_fn(|context| {
            state.start_turn();
            if closing.poll_unpin(context).is_ready() {
                connection.as_mut().graceful_shutdown();
            }
            loop {
                if let Poll::Ready(outcome) = connection.poll_unpin(context) {
                    return Poll::Ready(outcome.map_err(io::Error::other));
                }
                if !state.uncork() {
                    break;
                }
            }
            streams.extend(std::mem::take(&mut *new_streams.lock()));
            while let Poll::Ready(Some(())) = streams.poll_next_unpin(context) {}
            state.wake_at_end_of_grace(context.waker());
            // The deadline moves with every request, so the timer is reset only when it must be.
            loop {
                let deadline = state.deadline();
                if deadline < timer.deadline() {
                    timer.as_mut().reset(deadline);
                }
                ready!(timer.poll_unpin(context));
                if deadline <= timer.deadline() {
                    self.app.connections.claim_for_lost_write(state);
                    return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
                }
                timer.as_mut().reset(deadline);
            }
        })
        .await
    }

    /// An error resets the request's stream, which needs no memory for a response.
    fn respond(
        &self,
        mut request: Request<Incoming>,
        descriptor: RawFd,
        state: &Arc<ConnectionState>,
    ) -> impl Future<Output = io::Result<Response>> + use<> {
        let token = self.app.authenticate_at_once(request.headers(), state);
        if let Some(token) = &token {
            self.app.connections.attribute(state, token);
            // Other connections keep a small buffer, so that a flood on them waits at its sender.
            if request.body().size_hint().lower() > LARGE_BODY_BYTES
                && let Err(cause) = grow_receive_buffer(descriptor)
            {
                return Either::Left(ready(Err(cause)));
            }
        }
        let is_too_late = state.is_too_late(&self.app.shutdown);
        let Some(mut open) = self.app.connections.open_request(state) else {
            state.record_early_refusal();
            return Either::Left(ready(Err(io::Error::other("too many requests are open"))));
        };
        // Our own client waits when it is refused, and a cache's connection is shared by many.
        let is_paced = !is_own_client(request.headers());
        let refusal = match &token {
            _ if is_too_late => {
                state.closing.cancel();
                let error = Error::unavailable("this node is stopping or restarting; try again");
                Some(ApiError(error).into_response())
            }
            _ if request.headers().len() > HEADER_COUNT_MAX => {
                request.headers_mut().clear();
                let error = Error::too_large("the request has over 100 headers; send fewer");
                Some(ApiError(error).into_response())
            }
            Some(token) => self.load_shedder.shed(&self.app, token, &mut request),
            None => {
                request.extensions_mut().insert(state.clone());
                None
            }
        };
        // Lands are limited by their queue, and are woken too seldom to crowd the runtime.
        let is_land = refusal.is_some() || request.extensions().get::<RequestContext>().is_some();
        let throttle = token.filter(|_| !is_land).map(|it| self.app.connections.poll_throttle(&it));
        if throttle.as_ref().is_some_and(PollThrottle::is_caller_busy) || state.is_anonymous() {
            state.keep_newest_request_in_task();
        }
        let mut request = request.map(|body| RequestBody::new(body, state));
        let response = match refusal {
            Some(refusal) => {
                state.record_early_refusal();
                let (Parts { headers, .. }, body) = request.into_parts();
                Either::Left(discard_body(headers, body).map(|()| (refusal, None)))
            }
            None => {
                request.extensions_mut().insert(crate::access_log::PeerAddress(state.peer));
                request.extensions_mut().insert(RequestConnection(state.clone()));
                if let Some(time) = state.time_unread() {
                    request.extensions_mut().insert(time);
                }
                let response = self.router.clone().oneshot(request).map(|Ok(response)| response);
                Either::Right(match throttle {
                    None => Either::Left(response.map(|response| (response, None))),
                    // Boxed, so that no land and no idle connection needs space for it.
                    Some(throttle) => Either::Right(Box::pin(throttled(throttle, response))),
                })
            }
        };
        Either::Right(response.map(move |(response, throttle)| {
            if is_paced && response.status() == StatusCode::TOO_MANY_REQUESTS {
                open.record_overload_refusal();
            }
            if !is_land && response.body().size_hint().upper().is_none_or(|it| it > SHORT_BYTES_MAX)
            {
                open.record_long_response();
            }
            Ok(guard_body(response, throttle, move || open.record_progress()))
        }))
    }
}

/// Reads until a request has begun. An HTTP/2 client sends its preface and settings at once, and on a
/// busy machine its first request can follow seconds later.
async fn read_past_preface(
    socket: &mut (impl AsyncRead + Unpin),
    input: &mut Vec<u8>,
) -> io::Result<()> {
    let mut socket = socket.take(PREFACE_BYTES_MAX);
    while is_only_preface(input) && socket.read_buf(input).await? > 0 {}
    Ok(())
}

/// Awaits a response under a throttle, and passes the throttle on for the response's body.
async fn throttled(
    mut throttle: PollThrottle,
    response: impl Future<Output = Response>,
) -> (Response, Option<PollThrottle>) {
    let mut response = pin!(response);
    let response = poll_fn(|context| throttle.poll(context, |it| response.poll_unpin(it))).await;
    (response, Some(throttle))
}

fn http_builder(executor: StreamExecutor) -> auto::Builder<StreamExecutor> {
    let mut http = auto::Builder::new(executor);
    http.http1().header_read_timeout(None).max_buf_size(HTTP1_HEAD_BYTES_MAX);
    http.http2()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES_MAX)
        .max_concurrent_streams(STREAMS_MAX)
        // A node that wakes from a pause finds many requests that their client has given up.
        .max_pending_accept_reset_streams(STREAMS_MAX as usize)
        .max_header_list_size(HTTP2_HEAD_BYTES_MAX);
    http
}

/// The streams that the connection's own task is to run.
type NewStreams = Mutex<Vec<BoxFuture<'static, ()>>>;

/// Runs each request of an HTTP/2 connection where its [`StreamPlacement`] says.
#[derive(Clone)]
struct StreamExecutor(Arc<ConnectionState>, Arc<NewStreams>);

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        match self.0.placement_of_newest_request() {
            StreamPlacement::OwnTask => drop(tokio::spawn(stream)),
            StreamPlacement::ConnectionTask => self.1.lock().push(Box::pin(stream)),
            StreamPlacement::AtOnce => {
                let mut stream = Box::pin(stream);
                if stream.as_mut().now_or_never().is_none() {
                    tokio::spawn(stream);
                }
            }
        }
    }
}
