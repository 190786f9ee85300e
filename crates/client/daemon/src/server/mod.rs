//! The daemon's end of the sockets, from start to stop.

mod attributes;
mod checkout;
mod cluster;
mod descriptors;
mod local_manifest;
mod mounts;
mod orphans;
mod peer;
mod prewarm;
mod purges;
mod quota;
mod read_report;
mod reads;
mod session;
mod subordinate;
mod upstream;

use std::fs::{self, Permissions};
use std::io;
use std::net::SocketAddr;
use std::num::NonZero;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use trunkline_checkout::Overlays;
use trunkline_node_cache::{NodeCache, default_memory_bytes};
use trunkline_peers::Peers;
use trunkline_protocol::ErrorCode;

use self::cluster::Clusters;
pub use self::cluster::SharedCluster;
use self::mounts::Mounts;
use self::orphans::OrphanReaper;
use self::peer::{Peer, Socket};
use self::quota::Quotas;
use self::subordinate::SubordinateIds;
use crate::calls::DaemonStatus;
use crate::home::{Home, RUNNING_LOCK, STARTING_LOCK};
use crate::limits::{CACHE_BYTES_DEFAULT, STOP_TIMEOUT};
use crate::{Address, Connection, Failure, Resources, Result, resources};

/// The runtime's threads decrypt what the cluster sends. Connections and unpacking have threads of
/// their own. So a large machine gives the runtime half of its cores, within these bounds.
const WORKERS_MIN: usize = 4;
const WORKERS_MAX: usize = 16;
/// The initial size of the process's table of file descriptors. Each segment of the cache needs one.
const DESCRIPTOR_TABLE_SIZE: i32 = 4000;
const HOUSEKEEPING_PERIOD: Duration = Duration::from_secs(1);
/// A new daemon waits for 3 s in all for the sockets of the last one to close.
const SOCKET_PROBES_MAX: u32 = 150;
const SOCKET_PROBE_PERIOD: Duration = Duration::from_millis(20);

/// Where a daemon listens.
pub enum Listeners {
    /// On the private socket, which the command that started the daemon passed as standard input.
    Inherited,
    /// On the private socket, and on a shared socket at this path.
    Shared(PathBuf, SharedCluster),
}

/// The limits with which a daemon starts. `None` stands for the default.
#[derive(Debug, Clone, Copy, Default)]
pub struct CacheLimits {
    /// How much the cache may hold, apart from the files of running jobs.
    pub capacity_bytes: Option<u64>,
    /// How much of its contents may be in memory, including the files of running jobs.
    pub memory_bytes: Option<u64>,
    /// Where it serves other machines' node caches. With an address it also fetches from them, which takes
    /// most of a burst's bytes off the regional caches. There is none by default, because it opens a port.
    /// Set it on fleets with many new machines. See journal entry 177.
    pub peer_address: Option<SocketAddr>,
}

/// What all connections share.
struct Daemon {
    cache: NodeCache,
    clusters: Clusters,
    peers: Option<Arc<Peers>>,
    overlays: Arc<Overlays>,
    mounts: Mounts,
    quotas: Quotas,
    subordinate_ids: SubordinateIds,
    orphans: OrphanReaper,
    /// The resource limits that the daemon inherited, if a command started it. See [`resources`].
    inherited: Option<Resources>,
    /// Whether the last call that needed a cluster has failed for want of it.
    is_cut_off: AtomicBool,
    metrics: PrometheusHandle,
    stopping: CancellationToken,
    /// The calls and checkouts that a stopping daemon waits for.
    under_way: TaskTracker,
}

/// Runs a cache folder's daemon, until it is stopped or one of its sockets is removed. Threads that
/// are stuck on their callers are left running, so the process should exit afterwards.
pub fn serve(cache_folder: &Path, limits: CacheLimits, listeners: Listeners) -> Result<()> {
    resources::raise_soft_limits();
    // The umask applies to the folders of FUSE mounts. The cache's own folders are always private.
    rustix::process::umask(0o022.into());
    let home = Home::find_or_make(cache_folder)?;
    let (private, shared) = match listeners {
        Listeners::Inherited => (inherit_listener()?, None),
        Listeners::Shared(path, cluster) => {
            (listen_privately(&home, cache_folder)?, Some((path, cluster)))
        }
    };
    // Grow the table of descriptors before any thread starts, because growing it stalls every thread.
    let _ = rustix::io::fcntl_dupfd_cloexec(&private, DESCRIPTOR_TABLE_SIZE);
    let _running = home.lock(RUNNING_LOCK)?;

    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let workers = (cores / 2).clamp(WORKERS_MIN, WORKERS_MAX).min(cores);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    let (shared_path, shared_cluster) = shared.unzip();
    let outcome = runtime.block_on(async {
        let daemon = Arc::new(Daemon::open(cache_folder, &home, limits, shared_cluster)?);
        let mut sockets = vec![(Socket::Private, private, home.join("socket"))];
        if let Some(path) = shared_path {
            sockets.push((Socket::Shared, listen_publicly(&path)?, path));
        }
        daemon.run(sockets).await
    });
    // Shutting the runtime down would make the threads of connections panic inside it.
    std::mem::forget(runtime);
    outcome
}

impl Daemon {
    fn open(
        cache_folder: &Path,
        home: &Home,
        limits: CacheLimits,
        shared: Option<SharedCluster>,
    ) -> Result<Self> {
        let recorder = PrometheusBuilder::new().build_recorder();
        let metrics = recorder.handle();
        let _ = metrics::set_global_recorder(recorder);
        let capacity_bytes = limits.capacity_bytes.unwrap_or(CACHE_BYTES_DEFAULT);
        let memory_bytes = limits.memory_bytes.unwrap_or_else(default_memory_bytes);
        let segments = home.join("segments");
        let cache = NodeCache::open(&segments, capacity_bytes, memory_bytes)?;
        if let Err(cause) = cache.start_janitor() {
            tracing::warn!(%cause, "cannot arrange for the memory to be freed after a crash");
        }
        // Jobs must run even if the address is not this machine's.
        let peers = limits.peer_address.and_then(|address| {
            let warn = |cause: &io::Error| tracing::warn!(%address, %cause, "cannot listen for peers; check `peer_address`");
            Peers::start(address, cache.clone()).inspect_err(warn).ok()
        });
        Ok(Daemon {
            peers,
            cache,
            inherited: shared.is_none().then(Resources::own),
            clusters: Clusters::new(cache_folder.join("heads"), shared)?,
            overlays: Arc::default(),
            mounts: Mounts::new(&segments),
            quotas: Quotas::new(&segments)?,
            subordinate_ids: SubordinateIds::default(),
            orphans: OrphanReaper::new()?,
            is_cut_off: false.into(),
            metrics,
            stopping: CancellationToken::new(),
            under_way: TaskTracker::new(),
        })
    }

    async fn run(self: Arc<Self>, sockets: Vec<(Socket, UnixListener, PathBuf)>) -> Result<()> {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        // With a handler, writing beyond an inherited limit on file size is an error and does not
        // kill the process.
        let _too_large = signal(SignalKind::from_raw(libc::SIGXFSZ))?;
        let is_shared = self.inherited.is_none();
        if is_shared {
            self.subordinate_ids.refresh();
        }
        let (mut acceptors, mut paths) = (tokio::task::JoinSet::new(), Vec::new());
        for (socket, listener, path) in sockets {
            listener.set_nonblocking(true)?;
            acceptors.spawn(self.clone().accept(socket, listener.try_into()?));
            paths.push((identity(&path), path));
        }
        let is_out_of_reach =
            || paths.iter().any(|(was, path)| was.is_none() || *was != identity(path));
        let mut housekeeping = tokio::time::interval(HOUSEKEEPING_PERIOD);
        loop {
            tokio::select! {
                _ = housekeeping.tick() => if is_out_of_reach() { break },
                _ = terminate.recv() => break,
                _ = interrupt.recv() => break,
                () = self.stopping.cancelled() => break,
            }
            self.overlays.tidy();
            self.orphans.reap();
            if is_shared {
                let daemon = self.clone();
                let _ = std::thread::Builder::new().spawn(move || daemon.subordinate_ids.refresh());
            }
        }
        self.stopping.cancel();
        acceptors.shutdown().await;
        self.under_way.close();
        let _ = tokio::time::timeout(STOP_TIMEOUT, self.under_way.wait()).await;
        tokio::task::block_in_place(|| self.mounts.unmount_all());
        // An idle connection keeps this value from being dropped, and any overlay keeps the cache's
        // memory alive beyond this process.
        self.cache.evict_idle_segments();
        Ok(())
    }

    async fn accept(self: Arc<Self>, socket: Socket, listener: tokio::net::UnixListener) {
        loop {
            let accepted = listener.accept().await.and_then(|(stream, _)| stream.into_std());
            if let Err(cause) = accepted.and_then(|stream| session::start(&self, socket, stream)) {
                tracing::warn!(%cause, "cannot accept a command");
                // The process is out of descriptors or threads, and trying at once would only spin.
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    }

    fn status(&self) -> DaemonStatus {
        metrics::gauge!("trunkline_cache_overlays").set(self.overlays.count() as f64);
        let metrics = self.metrics.render() + &process_metrics();
        DaemonStatus { pid: std::process::id(), metrics }
    }

    /// Begins to stop if a daemon that this caller started would be better, and no FUSE mount depends
    /// on this one. A better daemon has more resources, or a network where this one seems to have none.
    fn make_way_for(&self, peer: &Peer, caller: Option<&Resources>) -> bool {
        let Some(own) = &self.inherited else { return false };
        let is_cut_off = self.is_cut_off.load(Ordering::Relaxed);
        let is_better = caller.is_some_and(|caller| caller.exceed(own))
            || is_cut_off && peer.is_in_other_network;
        let makes_way = is_better && self.mounts.is_empty();
        if makes_way {
            tracing::info!(?own, ?caller, is_cut_off, "making way for a less restricted daemon");
            self.stopping.cancel();
        }
        makes_way
    }

    /// Takes note of how a call ended that cannot succeed without a cluster.
    fn note_contact<T>(&self, outcome: &Result<T>) {
        match outcome {
            Ok(_) => self.is_cut_off.store(false, Ordering::Relaxed),
            Err(Failure::Trunk(error))
                if error.is_retryable() && error.code != ErrorCode::Overloaded =>
            {
                self.is_cut_off.store(true, Ordering::Relaxed);
            }
            Err(_) => {}
        }
    }
}

/// The process's CPU time and memory in Prometheus's text format. They bypass the metrics recorder,
/// because its counters cannot hold fractions of a second.
fn process_metrics() -> String {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let bytes = |field: &str| {
        let kib = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
        kib.and_then(|kib| kib.trim().parse::<u64>().ok()).unwrap_or(0) * 1024
    };
    format!(
        "process_cpu_seconds_total {}.{:09}\nprocess_resident_memory_bytes {}\n\
         process_peak_resident_bytes {}\n",
        cpu.tv_sec,
        cpu.tv_nsec,
        bytes("VmRSS:"),
        bytes("VmHWM:")
    )
}

/// The device and inode at a socket's path. They change if the socket or its folder is removed, moved
/// or replaced.
fn identity(socket: &Path) -> Option<(u64, u64)> {
    socket.metadata().ok().map(|socket| (socket.dev(), socket.ino()))
}

/// Moves the socket off standard input, so that dropping it closes it.
fn inherit_listener() -> Result<UnixListener> {
    let listener = UnixListener::from(io::stdin().as_fd().try_clone_to_owned()?);
    listener.local_addr().map_err(|_| {
        Failure::local("the node cache was not handed a socket", "it starts by itself when needed")
    })?;
    rustix::stdio::dup2_stdin(fs::File::open("/dev/null")?).map_err(io::Error::from)?;
    // Leaves the terminal and the process group of the job that happened to come first.
    let _ = rustix::process::setsid();
    Ok(listener)
}

fn listen_privately(home: &Home, cache_folder: &Path) -> Result<UnixListener> {
    let _starting = home.lock(STARTING_LOCK)?;
    let address = Address::Private(cache_folder.to_owned());
    if keeps_listening(|| Connection::existing(&address).map(|it| it.is_some()))? {
        return Err(Failure::local(
            format!("a node cache is running in {} already", cache_folder.display()),
            "stop it with `trunkline daemon stop`, or choose another folder with --cache-dir",
        ));
    }
    Ok(home.listen()?)
}

/// Whether a socket is still in use after a while. The sockets of a daemon that was killed stay open
/// until its child processes have had a core.
fn keeps_listening<E>(is_listening: impl Fn() -> Result<bool, E>) -> Result<bool, E> {
    for _ in 0..SOCKET_PROBES_MAX {
        if !is_listening()? {
            return Ok(false);
        }
        std::thread::sleep(SOCKET_PROBE_PERIOD);
    }
    Ok(true)
}

/// Listens at `path` with mode 0666, in place of a socket that a dead daemon has left.
fn listen_publicly(path: &Path) -> Result<UnixListener> {
    let listen = || {
        if let Ok(existing) = path.symlink_metadata()
            && (!existing.file_type().is_socket()
                || keeps_listening(|| io::Result::Ok(UnixStream::connect(path).is_ok()))?)
        {
            return Err(io::Error::other("it is in use"));
        }
        let folder = path.parent().unwrap_or(path);
        fs::create_dir_all(folder)?;
        // The socket is made in a private folder and then moved. So it never appears half ready,
        // and nobody can put a symlink in its place before its mode is set.
        let private = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(folder)?;
        let opened = fs::File::open(private.path())?;
        let unready = format!("/proc/self/fd/{}/socket", std::os::fd::AsRawFd::as_raw_fd(&opened));
        let listener = UnixListener::bind(&unready)?;
        peer::accept_descriptors(&listener, false);
        fs::set_permissions(&unready, Permissions::from_mode(0o666))?;
        fs::rename(&unready, path).map(|()| listener)
    };
    let hint = "name a new path in a folder that only this user can write to";
    listen().map_err(|cause| {
        Failure::local(format!("cannot listen on {}: {cause}", path.display()), hint)
    })
}
