//! HTTP/1.1 on connections that the caller owns, because each writer must have its own.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use http::{HeaderValue, Method, Request, Response, StatusCode, Uri, header};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_rustls::TlsConnector;

/// Nodes promise an answer within 5 s.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const GET_TIMEOUT: Duration = Duration::from_secs(30);
/// A request with a JSON body that has no answer by then counts as failed.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

type Connection = SendRequest<Full<Bytes>>;

/// Trusts the certificates in a PEM file, and no others.
pub fn connector(ca: &Path) -> Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    let reading = || format!("reading the certificate {}", ca.display());
    for certificate in CertificateDer::pem_file_iter(ca).with_context(reading)? {
        roots.add(certificate.with_context(reading)?)?;
    }
    #[expect(deprecated, reason = "the product uses ring too, as it builds without cmake")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    // Writers stand for separate people, who cannot resume each other's sessions.
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Percent-encodes a path for a URL.
pub fn escape(path: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-');
    utf8_percent_encode(path, ESCAPED).to_string()
}

struct Endpoint {
    socket: SocketAddr,
    host: HeaderValue,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl Endpoint {
    fn new(url: &str, tls: Option<&TlsConnector>) -> Result<Self> {
        let uri: Uri = url.trim().parse()?;
        let authority = uri.authority().context("it names no host")?;
        let name = authority.host().trim_matches(['[', ']']);
        let tls = match uri.scheme_str() {
            Some("https") => {
                let tls = tls.context("https needs a certificate to trust; set TRUNKLINE_CA")?;
                Some((tls.clone(), ServerName::try_from(name.to_owned())?))
            }
            _ => None,
        };
        let port = authority.port_u16().unwrap_or(if tls.is_some() { 443 } else { 80 });
        let socket = (name, port).to_socket_addrs()?.min().context("its host has no address")?;
        Ok(Self { socket, host: authority.as_str().parse()?, tls })
    }

    async fn connect(&self) -> Result<Connection> {
        async fn start(
            io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        ) -> Result<Connection> {
            let (connection, driver) = handshake(TokioIo::new(io)).await?;
            tokio::spawn(driver);
            Ok(connection)
        }
        let stream = TcpStream::connect(self.socket).await;
        let stream = stream.with_context(|| format!("connecting to {}", self.socket))?;
        stream.set_nodelay(true)?;
        match &self.tls {
            Some((tls, name)) => start(tls.connect(name.clone(), stream).await?).await,
            None => start(stream).await,
        }
    }
}

/// Nodes of which any will do.
#[derive(Clone)]
pub struct Endpoints {
    nodes: Arc<[Endpoint]>,
    authorization: HeaderValue,
}

impl Endpoints {
    pub fn new(urls: &[String], token: &str, tls: Option<&TlsConnector>) -> Result<Self> {
        let node = |url: &String| Endpoint::new(url, tls).with_context(|| format!("the URL {url}"));
        let nodes = urls.iter().map(node).collect::<Result<_>>()?;
        Ok(Self { nodes, authorization: format!("Bearer {token}").parse()? })
    }
}

/// One client's connections. It opens a second only while the first is busy.
pub struct Pool {
    endpoints: Endpoints,
    preferred: AtomicUsize,
    idle: Mutex<Vec<(usize, Connection)>>,
    lines: Semaphore,
}

impl Pool {
    pub(super) fn new(endpoints: Endpoints, preferred: usize, lines: usize) -> Self {
        let (idle, lines) = (Mutex::default(), Semaphore::new(lines));
        Self { endpoints, preferred: preferred.into(), idle, lines }
    }

    /// Waits for a free line.
    pub async fn line(&self) -> Line<'_> {
        let permit = self.lines.acquire().await.expect("the semaphore is never closed");
        Line { pool: self, connection: self.idle.lock().pop(), _permit: permit }
    }

    /// Whether an idle connection is still open.
    pub fn is_connected(&self) -> bool {
        self.idle.lock().iter().any(|(_, connection)| !connection.is_closed())
    }

    /// Sends JSON until the answer is not "try again", and gives the JSON of a success.
    pub async fn send(&self, method: Method, path: &str, body: &Value) -> Result<Value> {
        let (body, mut backoff) = (Bytes::from(body.to_string()), Backoff::default());
        let send = async {
            let mut line = self.line().await;
            loop {
                match line.attempt_with(method.clone(), path, Some(body.clone())).await {
                    Ok(reply) => return reply.json(),
                    Err(_) => backoff.wait().await,
                }
            }
        };
        tokio::time::timeout(SEND_TIMEOUT, send)
            .await
            .with_context(|| format!("{method} {path}"))?
    }

    /// Passes on each server-sent event, until the stream ends or stays silent for `silence_max`.
    pub async fn follow<T: DeserializeOwned>(
        &self,
        path: &str,
        silence_max: Duration,
        mut on_event: impl FnMut(T),
    ) -> Result<()> {
        let mut body = self.line().await.stream(path).await?;
        let mut unread = Vec::new();
        while let Ok(Some(Ok(frame))) = tokio::time::timeout(silence_max, body.frame()).await {
            unread.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
            let complete = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
            let lines = unread[..complete].split(|&byte| byte == b'\n');
            // What is not an event is an error, after which the stream ends.
            for data in lines.filter_map(|line| line.strip_prefix(b"data:")) {
                on_event(serde_json::from_slice(data)?);
            }
            unread.drain(..complete);
        }
        Ok(())
    }

    /// Asks until the answer is not "try again".
    pub async fn get(&self, path: &str) -> Result<Reply> {
        let (mut line, mut backoff) = (self.line().await, Backoff::default());
        let deadline = tokio::time::Instant::now() + GET_TIMEOUT;
        loop {
            match line.attempt(path, None).await {
                Err(_) if tokio::time::Instant::now() < deadline => backoff.wait().await,
                outcome => return outcome.with_context(|| format!("GET {path}")),
            }
        }
    }
}

/// The right to one of a pool's connections.
pub struct Line<'a> {
    pool: &'a Pool,
    connection: Option<(usize, Connection)>,
    _permit: SemaphorePermit<'a>,
}

impl Line<'_> {
    /// Sends one request: a POST if it has a body. Any error is worth a retry, which will go to the
    /// next node unless this one is only overloaded.
    pub async fn attempt(&mut self, path: &str, body: Option<Bytes>) -> Result<Reply> {
        let method = if body.is_some() { Method::POST } else { Method::GET };
        self.attempt_with(method, path, body).await
    }

    /// Like [`Self::attempt`], with this method.
    pub async fn attempt_with(
        &mut self,
        method: Method,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<Reply> {
        let node = self.node();
        let exchange = async {
            let (connection, response) = self.send(node, method, path, body).await?;
            let status = response.status();
            let reply = Reply { status, body: response.into_body().collect().await?.to_bytes() };
            self.connection = Some((node, connection));
            ensure!(status != StatusCode::SERVICE_UNAVAILABLE, "{status}: {}", reply.text());
            Ok(reply)
        };
        let outcome = tokio::time::timeout(ATTEMPT_TIMEOUT, exchange).await;
        let outcome = outcome.unwrap_or_else(|_| Err(anyhow!("no answer in {ATTEMPT_TIMEOUT:?}")));
        let reply = outcome.inspect_err(|_| self.leave(node))?;
        ensure!(reply.status != StatusCode::TOO_MANY_REQUESTS, "overloaded: {}", reply.text());
        Ok(reply)
    }

    /// Opens a stream. The next one goes to the next node, since this one will have failed by then.
    pub async fn stream(&mut self, path: &str) -> Result<Incoming> {
        let node = self.node();
        let sent =
            tokio::time::timeout(ATTEMPT_TIMEOUT, self.send(node, Method::GET, path, None)).await;
        self.leave(node);
        let (_, response) = sent??;
        ensure!(response.status().is_success(), "GET {path}: {}", response.status());
        Ok(response.into_body())
    }

    fn node(&self) -> usize {
        let preferred = self.pool.preferred.load(Ordering::Relaxed);
        self.connection.as_ref().map_or(preferred, |(node, _)| *node)
    }

    fn leave(&mut self, node: usize) {
        if self.pool.endpoints.nodes.len() > 1 {
            self.connection = None;
            self.pool.preferred.store(node + 1, Ordering::Relaxed);
        }
    }

    /// Holds the connection itself, so that an exchange which is cut short also closes it.
    async fn send(
        &mut self,
        node: usize,
        method: Method,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<(Connection, Response<Incoming>)> {
        let Endpoints { nodes, authorization } = &self.pool.endpoints;
        let endpoint = &nodes[node % nodes.len()];
        let mut connection = match self.connection.take() {
            Some((_, connection)) if !connection.is_closed() => connection,
            _ => endpoint.connect().await?,
        };
        let mut request =
            Request::builder().method(method).uri(path).header(header::HOST, &endpoint.host);
        if body.is_some() {
            request = request.header(header::CONTENT_TYPE, "application/json");
        }
        let request = request.header(header::AUTHORIZATION, authorization);
        connection.ready().await?;
        let response =
            connection.send_request(request.body(body.unwrap_or_default().into())?).await?;
        Ok((connection, response))
    }
}

impl Drop for Line<'_> {
    fn drop(&mut self) {
        self.pool.idle.lock().extend(self.connection.take());
    }
}

/// A whole answer.
pub struct Reply {
    /// Its status.
    pub status: StatusCode,
    /// Its body.
    pub body: Bytes,
}

impl Reply {
    /// The body as text.
    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }

    /// The body of a successful answer.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        ensure!(self.status.is_success(), "{}: {}", self.status, self.text());
        Ok(serde_json::from_slice(&self.body)?)
    }

    /// The body of a successful answer, or `None` for "not found".
    pub fn found(self) -> Result<Option<Bytes>> {
        let missing = self.status == StatusCode::NOT_FOUND;
        ensure!(missing || self.status.is_success(), "{}: {}", self.status, self.text());
        Ok((!missing).then_some(self.body))
    }
}

/// Pauses between retries: none at first, then doubling from 10 ms to half a second.
#[derive(Default)]
pub struct Backoff {
    /// How many pauses there have been.
    pub retries: u32,
}

impl Backoff {
    /// Waits before the next try.
    pub async fn wait(&mut self) {
        if self.retries > 0 {
            tokio::time::sleep(Duration::from_millis(500.min(5 << self.retries.min(7)))).await;
        }
        self.retries += 1;
    }
}
