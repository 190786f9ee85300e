//! The listening socket, and the server's life from bind to shutdown.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use trunkline_admission::{Admission, BackgroundPriority, Limits};
use trunkline_auth::{KeyError, ListenConfig, PublicKey, TlsFiles};
use trunkline_repo::{SearchService, Service};

use crate::access_log::AccessLog;
use crate::admission::AuthLayer;
use crate::app::App;
use crate::connection::ConnectionHandler;
use crate::connection_table::ConnectionTable;
use crate::load_shedder::LoadShedder;
use crate::rotating_file::RotatingFile;
use crate::router::router;

/// Thousands of writers reconnect at once after a failover. The kernel caps this at `somaxconn`.
const ACCEPT_BACKLOG: u32 = 65_535;
const CONNECTIONS_MAX: u64 = 100_000;
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// How long requests under way may take to finish at shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// How much of that time a new connection has to send its first request, which is then refused.
const FIRST_REQUEST_WAIT: Duration = Duration::from_secs(1);

/// Why a server cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Tokens and contents would cross a network in the clear.
    #[error("{0} is not a loopback address, so it needs TLS; add `tls`, or listen on 127.0.0.1")]
    NeedsTls(SocketAddr),
    /// Another program has the port.
    #[error("the port of {0} is already in use; stop what listens there, or choose another port")]
    PortTaken(SocketAddr),
    /// The system refused the socket.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// A certificate or key is unusable.
    #[error(transparent)]
    Tls(#[from] KeyError),
}

/// A port that has been bound, and answers once [`Server::serve`] runs.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
    connections_max: usize,
    limits: Limits,
    admission: Arc<Admission>,
    extra_routes: Vec<MakeRoutes>,
    access_log_file: Option<PathBuf>,
    search: Option<Arc<dyn SearchService>>,
}

/// Keeps a port open after its server has stopped. New connections wait for the next server.
pub struct OpenPort(std::net::TcpListener);

type MakeRoutes = Box<dyn FnOnce(&AuthLayer) -> Router + Send + Sync>;

impl Server {
    /// Binds the port, within a Tokio runtime. It also raises the process's limit on open files and
    /// starts to record metrics, so it is best called before anything else.
    pub fn bind(config: &ListenConfig) -> Result<Self, StartError> {
        Self::bind_or_take_over(config, None)
    }

    /// Like [`Self::bind`], but takes over the port that an earlier server has left open, if any.
    pub fn bind_or_take_over(
        config: &ListenConfig,
        port: Option<OpenPort>,
    ) -> Result<Self, StartError> {
        let wanted = config.listen;
        if config.tls.is_none() && !wanted.ip().to_canonical().is_loopback() {
            return Err(StartError::NeedsTls(wanted));
        }
        let tls = config.tls.as_ref().map(TlsFiles::listener).transpose()?.map(TlsAcceptor::from);
        let listening = match port {
            Some(OpenPort(socket)) => TcpListener::from_std(socket)
                .and_then(|listener| Ok((listener.local_addr()?, listener))),
            None => crate::wait_for_previous_process("the port", || listen(wanted)),
        };
        let (address, listener) = listening.map_err(|cause| match cause.kind() {
            io::ErrorKind::AddrInUse => StartError::PortTaken(wanted),
            _ => StartError::Listen(wanted, cause),
        })?;
        crate::telemetry::install();
        // Some file descriptors are kept back, so that clients cannot take those that storage needs.
        let files_max = raise_open_files_limit();
        let connections_max = (files_max - (files_max / 4).min(4096)).min(CONNECTIONS_MAX) as usize;
        let limits = Limits::default();
        let admission = Admission::new(&limits);
        Ok(Server {
            listener,
            address,
            tls,
            connections_max,
            limits,
            admission,
            extra_routes: Vec::new(),
            access_log_file: None,
            search: None,
        })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The port stays open for as long as the result lives.
    pub fn keep_port_open(&self) -> Result<OpenPort, StartError> {
        let socket = self.listener.as_fd().try_clone_to_owned();
        Ok(OpenPort(socket.map_err(|cause| StartError::Listen(self.address, cause))?.into()))
    }

    /// Replaces the default limits on callers.
    #[must_use]
    pub fn with_limits(self, limits: Limits) -> Self {
        Server { limits, admission: Admission::new(&limits), ..self }
    }

    /// Sets what answers searches. Without it, they are refused.
    #[must_use]
    pub fn with_search(self, search: Arc<dyn SearchService>) -> Self {
        Server { search: Some(search), ..self }
    }

    /// Keeps an access log in the node's data folder.
    #[must_use]
    pub fn with_access_log(self, data_dir: &Path) -> Self {
        Server { access_log_file: Some(data_dir.join("access.log")), ..self }
    }

    /// Decides which requests the node takes on. Set the limits first.
    pub fn admission(&self) -> Arc<Admission> {
        self.admission.clone()
    }

    /// Tells the node's background work when to yield to lands. Set the limits first.
    pub fn background_priority(&self) -> BackgroundPriority {
        self.admission.background()
    }

    /// Adds routes. A route needs no token unless it is put behind the [`AuthLayer`].
    #[must_use]
    pub fn merge(
        mut self,
        routes: impl FnOnce(&AuthLayer) -> Router + Send + Sync + 'static,
    ) -> Self {
        self.extra_routes.push(Box::new(routes));
        self
    }

    /// Serves the holders of `key`'s tokens until `shutdown`. It then ends streams, and gives other
    /// requests a few seconds to finish.
    pub async fn serve(
        self,
        service: Arc<dyn Service>,
        key: PublicKey,
        shutdown: CancellationToken,
    ) {
        let connections =
            ConnectionTable::new(&self.limits, self.admission.clone(), self.connections_max);
        let app =
            App::new(service, self.search, key, self.admission, connections, shutdown.clone());
        let extra_routes = self.extra_routes.into_iter().map(|make| make(&AuthLayer(app.clone())));
        let start_log = |path| RotatingFile::start(path, self.limits.access_log_bytes);
        let (log_file, _log_writer) = self.access_log_file.map(start_log).unzip();
        let access_log = AccessLog::new(log_file.unwrap_or_default());
        let handler = Arc::new(ConnectionHandler {
            router: router(&app, extra_routes.fold(Router::new(), Router::merge), access_log),
            app: app.clone(),
            load_shedder: LoadShedder::new(),
            tls: self.tls,
        });
        let (slots, tasks) = (Arc::new(Semaphore::new(self.connections_max)), TaskTracker::new());
        let close_all = CancellationToken::new();
        let _close_on_drop = close_all.clone().drop_guard();
        let accept_for_ever = async {
            while let Ok(slot) = slots.clone().acquire_owned().await {
                match self.listener.accept().await {
                    Ok((socket, peer)) => {
                        let state = app.connections.register(peer.ip(), &close_all).await;
                        let handler = handler.clone();
                        tasks.spawn(async move {
                            handler.serve(socket, state).await;
                            drop(slot);
                        });
                    }
                    Err(cause) => {
                        tracing::warn!(%cause, "cannot accept a connection");
                        sleep(ACCEPT_PAUSE).await;
                    }
                }
            }
        };
        tracing::info!(address = %self.address, "listening");
        let work = async { tokio::join!(accept_for_ever, sweep_connections(&app)) };
        shutdown.run_until_cancelled(work).await;
        drop(self.listener);
        tasks.close();
        // A client expects that a used connection may close, but would take that of a new one for a failure.
        app.connections.close_used();
        timeout(FIRST_REQUEST_WAIT, tasks.wait()).await.ok();
        close_all.cancel();
        if timeout(DRAIN_TIMEOUT - FIRST_REQUEST_WAIT, tasks.wait()).await.is_err() {
            tracing::warn!(connections = tasks.len(), "stopping with requests under way");
        }
    }
}

/// Closes the connections of revoked tokens, and idle connections whose memory is needed.
async fn sweep_connections(app: &App) {
    let mut known = None;
    loop {
        sleep(SWEEP_INTERVAL).await;
        app.connections.free_input_memory();
        app.connections.close_excess_idle();
        app.connections.close_for_claims();
        if let Some(revocations) = app.service.revocations()
            && known.replace(revocations.clone()).is_none_or(|old| !Arc::ptr_eq(&old, &revocations))
        {
            app.connections.close_revoked(&revocations);
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<(SocketAddr, TcpListener)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok((socket.local_addr()?, socket.listen(ACCEPT_BACKLOG)?))
}

/// Gives the limit that holds afterwards.
fn raise_open_files_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    if let Err(cause) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%cause, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
