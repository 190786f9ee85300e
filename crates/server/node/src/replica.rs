//! The process of a replica: creating its data folder, starting it and stopping it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use trunkline_auth::{KeyError, ListenConfig, SigningKey};
use trunkline_consensus::{
    self as consensus, Anchor, Consensus, DiskLog, Machine, Member, TcpTransport, Transport,
    create_cluster,
};
use trunkline_database::DiskFolder;
use trunkline_derived::{Derived, derived_folder};
use trunkline_http::{Server, wait_for_previous_process};
use trunkline_model::TrunkId;
use trunkline_replica::{
    HistoryItem, Limits, MemberUrls, Replica, ReplicaComponents, State, StoreWitness, Threads,
    TrunkTakeover, state_folder,
};
use trunkline_search::SearchForwarder;
use trunkline_sign_in::{SignIn, SignInConfig};
use trunkline_state::{ENTRY_BYTES, FEATURE_LEVEL};
use trunkline_store::ClusterStores;

use crate::bootstrap_record::{BootstrapRecord, check_a_store_is_mounted};
use crate::disk_gauges::DiskGauges;
use crate::peer_loopback::LoopbackTransport;
use crate::peer_tls::TlsTransport;

/// The formats of data folder that this version opens.
///
/// Every folder is marked with the first, which names its layout. Each later format is a feature
/// level. A folder gets that mark too once the cluster reaches the level, so that a version which is
/// too old refuses the folder before its storage engine changes anything.
const FORMATS: RangeInclusive<u32> = 3..=FEATURE_LEVEL;
const LOG_THREADS: usize = 3;
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(2);
/// A stop waits this long for the identity provider, whose answer replaces a refresh token.
const RENEWALS_TIMEOUT: Duration = Duration::from_secs(8);
/// Well below the pause after which the log would start over on whatever is in the folder now.
const FOLDER_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// All that a replica must be told.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReplicaConfig {
    /// Its name in the cluster, which is one of the names in `members`.
    pub name: String,
    /// Holds all of its changing state.
    pub data_dir: PathBuf,
    /// The file with the key that signs tokens. It also names the trunk.
    pub signing_key: PathBuf,
    /// Where it hears from other replicas: with mutual TLS if `server` has TLS, which it must have
    /// unless this is loopback.
    pub peer_listen: SocketAddr,
    /// Each replica and the `host:port` of its peer port, this one included. They found a new
    /// cluster. Later the log says who the members are, and these only lead an empty disk to them.
    pub members: Vec<Member>,
    /// Each replica's port for clients, by name, so that this replica can also name one that is down.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub client_ports: BTreeMap<String, u16>,
    /// Whether a leader without this setting hands over to this replica, once it is well. The
    /// setting of the same name in the cluster's description says when to turn it on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub preferred_leader: bool,
    /// The trunks that `cluster accept-data-loss` has ended, oldest first. A disk of one counts as empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_trunks: Vec<TrunkId>,
    /// The replica whose disk of an earlier trunk founds this trunk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub survivor: Option<String>,
    /// The ids of its earlier disks that `cluster replace-replica` has given up without a leader.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_disks: Vec<u64>,
    /// Rises when `cluster replace-replica` or `add-replica` gives the name to a machine. A replica never
    /// takes the place of a running one with a higher number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation: Option<u64>,
    /// Where it hears from clients and caches.
    pub server: ListenConfig,
    /// The blob store.
    pub store: trunkline_store::Config,
    /// A second blob store in another region, which holds the same contents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_store: Option<trunkline_store::Config>,
    /// The URLs of the cluster's Git gateways, which it tells to clients.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub git_gateways: Vec<String>,
    /// The token names of the caches and search nodes, for which every purge waits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub caching_nodes: Vec<String>,
    /// Who may get a token without an administrator.
    #[serde(default, skip_serializing_if = "SignInConfig::is_empty")]
    pub sign_in: SignInConfig,
    /// Its bounds.
    #[serde(default)]
    pub limits: Limits,
    /// What one caller may use of this node.
    #[serde(default, skip_serializing_if = "trunkline_admission::Limits::is_default")]
    pub admission: trunkline_admission::Limits,
}

impl ReplicaConfig {
    pub(crate) fn stores(&self) -> impl Iterator<Item = &trunkline_store::Config> {
        std::iter::once(&self.store).chain(&self.second_store)
    }
}

/// Why a replica could not be created or started.
#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    /// The configuration contradicts itself.
    #[error("the replica's configuration is wrong: {0}")]
    Config(String),
    /// A key or certificate is unusable.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// The replica has been bootstrapped before.
    #[error(
        "the blob store says that {0} has bootstrapped this trunk before. Just start it: on an empty \
         disk it joins the others. If every disk is lost, restore a backup or run `trunkline init` on a \
         new folder"
    )]
    AlreadyBootstrapped(String),
    /// The blob store lacks the label that was written together with this trunk's keys.
    #[error(
        "the blob store lacks the label that `trunkline init` left for this trunk. If it is a folder, \
         mount the volume that `init` saw. If `init` ran without that volume, or the store has been \
         emptied since, run `trunkline init` with a new `--dir`, on a machine that reaches the store. \
         For a restored cluster, run `trunkline restore` into that folder first"
    )]
    NotLabelled,
    /// The blob store's folder may be a bare mount point.
    #[error(
        "{} is not this trunk's blob store, since it has no folder `founders`: mount its volume. If \
         the store is lost for good, make that folder, and repair the store with `trunkline restore`",
        .0.display()
    )]
    StoreMissing(PathBuf),
    /// The blob store is not the one into which the history's contents were restored.
    #[error(
        "the blob store lacks the contents of the restored history, or the restore's note that it has them all: \
         mount its volume, or run \
         `trunkline restore BACKUP --dir scratch --store cluster.toml` to copy the contents again"
    )]
    NotRestored,
    /// The restored history names a content that has left the blob store since.
    #[error(
        "another cluster of the blob store has purged a content since this history was restored; run \
         `trunkline restore` again, into a new folder"
    )]
    PurgedSinceRestore,
    /// The restored history has a draft whose contents have left the blob store since.
    #[error(
        "another cluster of the blob store has deleted the contents of a draft since this history was \
         restored; run `trunkline restore` again, into a new folder"
    )]
    CollectedSinceRestore,
    /// The blob store's configuration is wrong, or the store does not answer during a bootstrap.
    #[error(transparent)]
    Store(#[from] trunkline_store::Error),
    /// The port for clients cannot be served.
    #[error(transparent)]
    Server(#[from] trunkline_http::StartError),
    /// The port for peers cannot be opened.
    #[error("cannot listen for peers on {0}: {1}; free that port or change peer_listen")]
    PeerPort(SocketAddr, io::Error),
    /// The data folder cannot be used.
    #[error("cannot use the data folder {path}: {1}", path = .0.display())]
    DataFolder(PathBuf, io::Error),
}

/// Prepares the empty data folder of one of a new cluster's first replicas, which are `config.members`.
///
/// `history` is empty, unless the cluster is restored from a backup. Then it is the same for each
/// replica, and the blob store already holds its contents.
///
/// The blob store must answer. It records each replica, so that none bootstraps a trunk twice.
/// Only a call with the same random `attempt` passes that record, so the caller must forget the
/// number before the replica first starts.
pub async fn create_replica(
    config: &ReplicaConfig,
    history: impl IntoIterator<Item = io::Result<HistoryItem>>,
    attempt: u64,
) -> Result<(), ReplicaError> {
    let trunk_id = SigningKey::load(&config.signing_key)?.trunk();
    let trunk = trunk_id.to_string();
    let in_folder = |cause| ReplicaError::DataFolder(config.data_dir.clone(), cause);
    // A trunk that continues another is founded only from the survivor's disk.
    if let Some(survivor) = &config.survivor {
        return Err(ReplicaError::AlreadyBootstrapped(survivor.clone()));
    }
    let record = BootstrapRecord::check_absent(config, trunk_id, attempt).await?;
    let _lock = lock(&config.data_dir).map_err(in_folder)?;
    let state = State::new(state_folder(config.data_dir.join("state")), Threads::pool());
    let mut history = history.into_iter().peekable();
    let is_restored = history.peek().is_some();
    state.restore(history).await.map_err(in_folder)?;
    if is_restored {
        record.check_restored(state.info()).await?;
    }
    record.claim(trunk_id, is_restored.then(|| (state.info(), state.tombstones()))).await?;
    // Late, so that a restore which is cut short can be repeated: without a log the disk is empty.
    record.write().await?;
    let log = DiskLog::new(config.data_dir.join("log"));
    create_cluster(&trunk, &config.members, &config.name, &log, &state).await.map_err(in_folder)
}

/// Serves until `shutdown`. A leader then hands over to a peer before it stops.
///
/// It ends with an error if the data folder is deleted or replaced.
pub async fn run_replica(
    config: ReplicaConfig,
    shutdown: CancellationToken,
) -> Result<(), ReplicaError> {
    let in_folder = |cause| ReplicaError::DataFolder(config.data_dir.clone(), cause);
    let web = trunkline_web::routes(&config.server, &config.signing_key)?;
    let server = Server::bind(&config.server)?
        .with_limits(config.admission)
        .with_access_log(&config.data_dir)
        .merge(web);
    let server = server.with_search(SearchForwarder::new(&config.server));
    let key = SigningKey::load(&config.signing_key)?;
    let sign_in = SignIn::new(&config.sign_in, &config.signing_key)
        .map_err(|error| ReplicaError::Config(error.message))?;
    check_a_store_is_mounted(&config).await?;
    let _lock = lock(&config.data_dir).map_err(in_folder)?;
    let anchor = Anchor::new(format_mark(&config.data_dir, *FORMATS.start())).map_err(in_folder)?;
    let _gauges = DiskGauges::start(&config.data_dir, config.stores());
    let state = State::new(state_folder(config.data_dir.join("state")), Threads::pool());
    let trunks = [&config.earlier_trunks[..], &[key.trunk()]].concat();
    let stores =
        ClusterStores::open(&Vec::from_iter(config.stores()), trunks, state.recorded_stores())?;
    let derived = derived_folder(config.data_dir.join("derived"));
    let derived = Derived::open(derived, config.limits.tree_cache_bytes).map_err(in_folder)?;
    let log_runtime = LogRuntime::new().map_err(in_folder)?;
    let log = log_runtime.start(&config, &key, state.clone(), &stores).await?;

    let public_key = key.public();
    let (replica, mut tasks) = Replica::start(ReplicaComponents {
        name: config.name.clone(),
        git_gateways: config.git_gateways.clone(),
        caching_nodes: config.caching_nodes.clone(),
        member_urls: MemberUrls::new(config.server.tls.is_some(), config.client_ports.clone()),
        limits: config.limits,
        background: server.background_priority(),
        admission: Some(server.admission()),
        entry_bytes: ENTRY_BYTES,
        key,
        sign_in,
        earlier_trunk_count: config.earlier_trunks.len(),
        log: log.clone(),
        state: state.clone(),
        derived,
        stores,
    });

    let stop_serving = CancellationToken::new();
    let serving = server.serve(Arc::new(replica.clone()), public_key, stop_serving.clone());
    let stopping = async {
        let loss = shutdown.run_until_cancelled(loss_of(anchor)).await;
        if loss.is_some() {
            log.shutdown().await;
        } else {
            if timeout(RENEWALS_TIMEOUT, replica.finish_renewals()).await.is_err() {
                tracing::warn!("stopping before the identity provider has answered a renewal");
            }
            if let Ok(Err(cause)) = timeout(HAND_OVER_TIMEOUT, log.hand_over()).await {
                tracing::warn!(%cause, "stopping without a successor");
            }
        }
        stop_serving.cancel();
        loss
    };
    let marking = stop_serving.run_until_cancelled(keep_marking(&config.data_dir, &state));
    let ((), loss, _) = tokio::join!(serving, stopping, marking);
    drop(replica);
    tasks.shutdown().await;
    log.shutdown().await;
    if let Some(cause) = loss {
        return Err(in_folder(cause));
    }
    mark_feature_level(&config.data_dir, &state);
    // This only shortens the next start: the log holds whatever the state lacks.
    if let Err(cause) = state.sync().await {
        tracing::debug!(%cause, "the state was not flushed");
    }
    Ok(())
}

/// The log and the state check their own files at each sync. But a folder that has gone as a whole
/// may be an unmounted disk, and is no longer locked, so the replica does not rebuild itself there.
async fn loss_of(folder: Anchor) -> io::Error {
    let folder = Arc::new(folder);
    loop {
        sleep(FOLDER_CHECK_INTERVAL).await;
        let folder = folder.clone();
        match Threads::pool().run(async move { folder.check() }).await {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return cause,
            _ => {}
        }
    }
}

/// Two processes on one folder would each take the other's files for leftovers.
fn lock(data_dir: &Path) -> io::Result<File> {
    trunkline_auth::make_private_folder(data_dir)?;
    let folder = File::open(data_dir)?;
    match wait_for_previous_process("the data folder", || Ok(folder.try_lock()?)) {
        Ok(()) => check_format(data_dir).map(|()| folder),
        Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {
            Err(io::Error::other("another replica is using it"))
        }
        Err(cause) => Err(cause),
    }
}

/// The version of the folder's format is the name of an empty file, which no damage to the folder's
/// contents can turn into another.
fn check_format(data_dir: &Path) -> io::Result<()> {
    let names = fs::read_dir(data_dir)?.flatten().map(|entry| entry.file_name());
    let formats = names.filter_map(|name| name.to_str()?.strip_prefix("format-")?.parse().ok());
    let newest = *FORMATS.end();
    let formats: Vec<u32> = formats.collect();
    if formats.is_empty() {
        check_no_foreign_files(data_dir)?;
    }
    for format in formats {
        if format > newest {
            return Err(io::Error::other(format!(
                "a newer version of trunkline wrote it (format {format}), and this version reads up \
                 to format {newest}; run the newer version"
            )));
        }
        if !FORMATS.contains(&format) {
            return Err(io::Error::other(format!(
                "an older version of trunkline wrote it (format {format}), and this version cannot \
                 read it. The folder is unchanged. To bring the data over, start the cluster and run \
                 `trunkline backup` with the older version, then `trunkline restore` with this one"
            )));
        }
    }
    File::create(format_mark(data_dir, *FORMATS.start())).map(drop)
}

async fn keep_marking(data_dir: &Path, state: &State) {
    let mut marked = 0;
    while marked < FEATURE_LEVEL {
        marked = state.reach(move |info| info.feature_level > marked).await.feature_level;
        mark_feature_level(data_dir, state);
    }
}

/// Marks the folder with the cluster's feature level, if that is a format. A missing mark does little
/// harm, because an older version also finds the level in the state.
fn mark_feature_level(data_dir: &Path, state: &State) {
    let level = state.info().feature_level;
    if level > *FORMATS.start()
        && let Err(cause) = File::create(format_mark(data_dir, level))
    {
        tracing::warn!(%cause, "cannot mark the data folder with the feature level");
    }
}

/// A replica deletes what it finds in these subfolders whenever it starts over. Its own folder may
/// have lost the format's mark, so the names that a replica makes are accepted.
fn check_no_foreign_files(data_dir: &Path) -> io::Result<()> {
    for subfolder in ["log", "log.discarded", "state", "derived"] {
        let entries = fs::read_dir(data_dir.join(subfolder)).into_iter().flatten().flatten();
        for path in entries.map(|entry| entry.path()) {
            let is_own = match subfolder {
                "state" | "derived" => is_database_file(&path),
                _ => DiskLog::is_own_file(&path),
            };
            if !is_own && !path.ends_with("lost+found") {
                return Err(io::Error::other(format!(
                    "it holds {}, which no replica made, and which this replica would delete; give \
                     the replica a folder of its own",
                    path.display()
                )));
            }
        }
    }
    Ok(())
}

/// A database keeps each of its generations in a numbered folder, and names the current one in a file.
fn is_database_file(path: &Path) -> bool {
    let is_in_generation = |entry: fs::DirEntry| DiskFolder::is_own_entry(&entry.path());
    match &*path.file_name().unwrap_or_default().to_string_lossy() {
        "current" | "next" | "erased" => path.is_file(),
        name => {
            name.parse::<u64>().is_ok()
                && fs::read_dir(path).is_ok_and(|entries| entries.flatten().all(is_in_generation))
        }
    }
}

fn format_mark(data_dir: &Path, format: u32) -> PathBuf {
    data_dir.join(format!("format-{format}"))
}

/// Threads for the log alone, so that no load from clients can delay a heartbeat.
struct LogRuntime(Option<Runtime>);

impl LogRuntime {
    fn new() -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(LOG_THREADS).thread_name("log").enable_all();
        Ok(LogRuntime(Some(builder.build()?)))
    }

    async fn start(
        &self,
        config: &ReplicaConfig,
        key: &SigningKey,
        state: State,
        stores: &ClusterStores,
    ) -> Result<Consensus, ReplicaError> {
        let runtime = self.0.as_ref().expect("it is taken only on drop");
        let me = config.members.iter().find(|member| member.name == config.name);
        let me =
            me.ok_or_else(|| ReplicaError::Config(format!("add {:?} to members", config.name)))?;
        let seeds = config.members.iter().map(|member| member.address.clone()).collect();
        let is_survivor = config.survivor.as_ref() == Some(&config.name);
        let (earlier, members) = (config.earlier_trunks.clone(), config.members.clone());
        let takeover = TrunkTakeover::new(earlier, members, state.clone(), stores.clone());
        let settings = consensus::Config {
            earlier_cluster_ids: config.earlier_trunks.iter().map(TrunkId::to_string).collect(),
            takeover: is_survivor.then(|| Arc::new(takeover) as _),
            lost_disks: config.lost_disks.clone(),
            generation: config.generation.unwrap_or(0),
            software: consensus::Software {
                client_port: Some(config.server.listen.port()),
                ..trunkline_replica::software()
            },
            is_preferred_leader: config.preferred_leader,
            is_starved: trunkline_admission::starvation().clone(),
            log_keep_count: config.limits.log_keep_count,
            ..consensus::Config::new(key.trunk().to_string(), me.clone(), seeds)
        };
        let transport = {
            let _inside = runtime.enter();
            open_transport(config)?
        };
        let disk = Arc::new(DiskLog::new(config.data_dir.join("log")));
        let witness = Arc::new(StoreWitness::new(stores.blobs().clone(), key.trunk()));
        let state = Arc::new(state);
        let started = runtime.spawn(Consensus::start(settings, state, disk, transport, witness));
        let started = started.await.unwrap_or_else(|panic| Err(io::Error::other(panic)));
        started.map_err(|cause| ReplicaError::DataFolder(config.data_dir.clone(), cause))
    }
}

impl Drop for LogRuntime {
    fn drop(&mut self) {
        // A plain drop would block, which tokio forbids inside another runtime. A shutdown in the
        // background would detach all threads while they exit, which can crash in glibc.
        let runtime = self.0.take();
        std::thread::spawn(move || drop(runtime));
    }
}

fn open_transport(config: &ReplicaConfig) -> Result<Arc<dyn Transport>, ReplicaError> {
    let address = config.peer_listen;
    if config.server.tls.is_none() && !address.ip().is_loopback() {
        return Err(ReplicaError::Config(format!(
            "peer_listen {address} is not loopback; add server.tls"
        )));
    }
    let listen = || {
        let listener = wait_for_previous_process("the peers' port", || TcpListener::bind(address))?;
        listener.set_nonblocking(true)?;
        tokio::net::TcpListener::from_std(listener)
    };
    let listener = listen().map_err(|cause| ReplicaError::PeerPort(address, cause))?;
    Ok(match &config.server.tls {
        Some(files) => Arc::new(TlsTransport::new(TcpTransport::new(listener), files)?),
        None => Arc::new(
            LoopbackTransport::new(listener)
                .map_err(|cause| ReplicaError::Config(cause.to_string()))?,
        ),
    })
}
