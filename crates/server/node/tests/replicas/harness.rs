//! Starts and stops replicas, and has short ways to land and read.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use futures::TryStreamExt;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use trunkline_auth::{CertificateAuthority, NodeKind, SigningKey};
use trunkline_client::Client;
use trunkline_model::{
    Change, ChangeId, Changes, Changeset, Mode, Object, ObjectId, RepoPath, Selection, Seq,
    pack_content,
};
use trunkline_node::{Member, ReplicaConfig, ReplicaError};
use trunkline_protocol::{
    ErrorCode, Grant, LandRequest, ManifestRequest, NewChangeset, NodeRole, ObjectRequester,
    PackedObject, Result, Role,
};
use trunkline_replica::Limits;
use trunkline_store::ownership::handover::Candidate;
use trunkline_store::{BlobStore, S3Config};

const LOGS: &str = "error,trunkline=info";
const PATIENCE: Duration = Duration::from_secs(60);

type Running = (CancellationToken, JoinHandle<Result<(), ReplicaError>>);

pub struct Cluster {
    /// A change takes effect at a replica's next start.
    pub configs: Vec<ReplicaConfig>,
    pub client: Client,
    running: Vec<Option<Running>>,
    folder: TempDir,
}

pub const TRUNK: trunkline_model::TrunkId = trunkline_model::TrunkId([7; 16]);

/// Labels a store as `trunkline init` does.
pub async fn give_as_new(store: &trunkline_store::Config) {
    Candidate::for_new_trunk(store).unwrap().give_as_new(TRUNK).await.unwrap();
}

/// Labels a store as a repair does.
pub async fn give_as_replacement(store: &trunkline_store::Config) {
    Candidate::for_new_trunk(store).unwrap().give_as_replacement(TRUNK).await.unwrap();
}

impl Cluster {
    pub async fn start(replicas: usize) -> Self {
        Cluster::create(replicas, &[]).await.started().await
    }

    /// With TLS on every port.
    pub async fn create(replicas: usize, history: &[(Changeset, Vec<Object>)]) -> Self {
        let _ = tracing_subscriber::fmt().with_env_filter(LOGS).with_test_writer().try_init();
        let folder = TempDir::new().unwrap();
        let key = SigningKey::generate(TRUNK);
        let signing_key = folder.path().join("signing.key");
        key.save(&signing_key).unwrap();
        let authority = CertificateAuthority::create(folder.path()).unwrap();
        let addresses = free_addresses(2 * replicas);
        let (for_clients, for_peers) = addresses.split_at(replicas);
        let member = |at| Member { name: format!("r{at}"), address: format!("{}", for_peers[at]) };
        let members: Vec<_> = (0..replicas).map(member).collect();

        let store = trunkline_store::Config::Folder(folder.path().join("blobs"));
        give_as_new(&store).await;
        for (_, contents) in history {
            BlobStore::open(&store).unwrap().put_all(contents.clone()).await.unwrap();
        }
        if let Some((last, _)) = history.last() {
            let receipt = trunkline_state::restore_receipt(last.id(), 0, 0);
            BlobStore::open(&store).unwrap().put_named(&receipt, "".into()).await.unwrap();
        }

        let mut configs = Vec::new();
        for (at, Member { name, .. }) in members.iter().enumerate() {
            let tls = authority.issue(name, NodeKind::Replica, &[addresses[0].ip().to_string()]);
            let config = ReplicaConfig {
                sign_in: Default::default(),
                preferred_leader: false,
                earlier_trunks: Vec::new(),
                survivor: None,
                client_ports: Default::default(),
                lost_disks: Vec::new(),
                generation: None,
                git_gateways: Vec::new(),
                caching_nodes: Vec::new(),
                name: name.clone(),
                data_dir: folder.path().join(name),
                signing_key: signing_key.clone(),
                peer_listen: for_peers[at],
                members: members.clone(),
                server: trunkline_auth::ListenConfig { listen: for_clients[at], tls: tls.ok() },
                store: store.clone(),
                second_store: None,
                limits: Limits::default(),
                admission: Default::default(),
            };
            trunkline_node::create_replica(
                &config,
                history
                    .iter()
                    .map(|(land, _)| Ok(trunkline_replica::HistoryItem::Land(land.clone()))),
                1,
            )
            .await
            .unwrap();
            configs.push(config);
        }
        let client = Client::new(trunkline_client::Config {
            urls: configs.iter().map(url).collect(),
            token: key.sign(&grant("root", Role::Admin, &[]), 0, 3600),
            ca_file: Some(folder.path().join("ca.pem")),
            floor_folder: None,
        });
        let running = configs.iter().map(|_| None).collect();
        Cluster { configs, client: client.unwrap().with_deadline(PATIENCE), running, folder }
    }

    pub async fn started(mut self) -> Self {
        self.start_all().await;
        self
    }

    /// Starts the replicas that are not running, and waits until all are ready.
    pub async fn start_all(&mut self) {
        (0..self.configs.len()).for_each(|at| self.launch(at));
        for at in 0..self.configs.len() {
            let node = self.only(at);
            until(async || node.status().await.ok().filter(|status| status.ready)).await;
        }
    }

    /// Leaves every replica running with a store that is down. Replicas that start together need the
    /// store, so they first start with it, and are then restarted in turn.
    pub async fn start_all_without_store(&mut self) {
        self.start_all().await;
        self.set_store_down(true);
        for at in 0..self.configs.len() {
            self.stop(at).await;
            self.start_all().await;
        }
    }

    pub fn launch(&mut self, at: usize) {
        let (config, shutdown) = (self.configs[at].clone(), CancellationToken::new());
        self.running[at].get_or_insert_with(|| {
            let running = trunkline_node::run_replica(config, shutdown.clone());
            let mut runtime = tokio::runtime::Builder::new_multi_thread();
            let runtime = runtime.worker_threads(2).enable_all().build().unwrap();
            (shutdown, std::thread::spawn(move || runtime.block_on(running)))
        });
    }

    pub async fn stop(&mut self, at: usize) {
        if let Some((shutdown, thread)) = self.running[at].take() {
            shutdown.cancel();
            tokio::task::spawn_blocking(|| thread.join().unwrap()).await.unwrap().unwrap();
        }
    }

    /// Waits until a replica has stopped by itself.
    pub async fn failure(&mut self, at: usize) -> ReplicaError {
        until(async || self.running[at].as_ref()?.1.is_finished().then_some(())).await;
        self.running[at].take().unwrap().1.join().unwrap().unwrap_err()
    }

    pub async fn stop_all(&mut self) {
        for at in 0..self.configs.len() {
            self.stop(at).await;
        }
    }

    /// Asks one replica, once.
    pub fn only(&self, at: usize) -> Client {
        self.client.only(&url(&self.configs[at])).unwrap()
    }

    pub async fn leader(&self) -> usize {
        let find = async || {
            for at in 0..self.configs.len() {
                if self.only(at).status().await.is_ok_and(|status| status.role == NodeRole::Leader)
                {
                    return Some(at);
                }
            }
            None
        };
        until(find).await
    }

    pub async fn restart_leaders_until(&mut self, is_wanted: impl Fn(usize) -> bool) {
        while let Some(leader) = Some(self.leader().await).filter(|leader| !is_wanted(*leader)) {
            self.stop(leader).await;
            self.start_all().await;
        }
    }

    pub fn data(&self, at: usize, part: &str) -> PathBuf {
        self.configs[at].data_dir.join(part)
    }

    pub fn store(&self) -> BlobStore {
        BlobStore::open(&self.working_store()).unwrap()
    }

    /// Waits until the replicas send caches to the blob store for this content.
    pub async fn wait_until_left_to_store(&self, id: ObjectId) {
        let held = || self.client.objects(vec![id], ObjectRequester::LocalOnly);
        until(async || held().try_next().await.err().filter(|e| e.code == ErrorCode::NotFound))
            .await;
    }

    /// Waits until the first week of staging holds intact copies of these objects.
    pub async fn wait_until_staged(&self, ids: &[ObjectId]) {
        let find = async || self.store().find_staged(0..1, ids.to_vec()).await.ok();
        until(async || find().await.filter(|found| found.len() == ids.len())).await;
    }

    pub fn store_folder(&self) -> PathBuf {
        self.folder.path().join("blobs")
    }

    fn working_store(&self) -> trunkline_store::Config {
        trunkline_store::Config::Folder(self.store_folder())
    }

    /// A store that is down is an S3 endpoint at which nothing listens.
    pub fn set_store_down(&mut self, is_down: bool) {
        let down = trunkline_store::Config::S3(self.bucket_at(free_addresses(1)[0]));
        let store = if is_down { down } else { self.working_store() };
        self.configs.iter_mut().for_each(|config| config.store = store.clone());
    }

    pub fn bucket_at(&self, address: SocketAddr) -> S3Config {
        let secret = self.folder.path().join("secret");
        std::fs::write(&secret, "secret").unwrap();
        S3Config {
            endpoints: vec![format!("http://{address}")],
            bucket: "blobs".into(),
            region: "here".into(),
            access_key_id: Some("key".into()),
            secret_key_file: Some(secret),
            allow_http: true,
            atomic_puts: false,
            checksums: false,
            requests_max: S3Config::default_requests_max(),
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.running.iter().flatten().for_each(|(shutdown, _)| shutdown.cancel());
        for (_, thread) in self.running.drain(..).flatten() {
            assert!(
                matches!(thread.join(), Ok(Ok(()))) || std::thread::panicking(),
                "a replica failed"
            );
        }
    }
}

fn url(config: &ReplicaConfig) -> String {
    format!("https://{}", config.server.listen)
}

/// On a loopback address of their own, so that nothing else takes a port while its replica is down.
fn free_addresses(count: usize) -> Vec<SocketAddr> {
    static TAKEN: AtomicU8 = AtomicU8::new(2);
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = Ipv4Addr::new(127, high, low, TAKEN.fetch_add(1, Ordering::Relaxed));
    let listeners: Vec<_> = (0..count).map(|_| TcpListener::bind((host, 0)).unwrap()).collect();
    listeners.iter().map(|listener| listener.local_addr().unwrap()).collect()
}

/// Changes every `stride`th byte of every file beneath `folder`, and cuts long files short.
pub fn garble(folder: &Path, stride: usize) {
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            garble(&path, stride);
            continue;
        }
        let mut bytes = std::fs::read(&path).unwrap();
        bytes.truncate(2 << 20);
        bytes.iter_mut().skip(stride).step_by(stride).for_each(|byte| *byte ^= 0x55);
        std::fs::write(path, bytes).unwrap();
    }
}

pub async fn until<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(PATIENCE, attempts).await.expect("the condition never held")
}

/// The first answer that is not "try again".
pub async fn settled<T>(call: impl AsyncFn() -> Result<T>) -> Result<T> {
    until(async || Some(call().await).filter(|a| !a.as_ref().is_err_and(|e| e.is_retryable())))
        .await
}

pub fn path(text: &str) -> RepoPath {
    text.parse().unwrap()
}

pub fn grant(name: &str, role: Role, paths: &[&str]) -> Grant {
    Grant {
        name: name.into(),
        role,
        paths: paths.iter().copied().map(path).collect(),
        acts_for: None,
    }
}

/// A land that writes these files, with their contents riding.
pub fn request(id: &str, base: u64, files: &[(impl AsRef<str>, impl AsRef<[u8]>)]) -> LandRequest {
    let (mut changes, mut objects) = (Vec::new(), Vec::new());
    for (name, bytes) in files {
        let (file, packed) = pack_content(bytes.as_ref(), Mode::File);
        changes.push(Change::write(path(name.as_ref()), file));
        objects.extend(packed.into_iter().map(PackedObject::from));
    }
    LandRequest {
        base: Seq(base),
        base_id: None,
        stack: vec![draft(id, changes)],
        objects,
        ..Default::default()
    }
}

pub fn draft(id: &str, changes: Vec<Change>) -> NewChangeset {
    NewChangeset {
        change_id: ChangeId::new(id).unwrap(),
        message: format!("Change {id}"),
        authorship: None,
        changes: Changes::new(changes).unwrap(),
        git_commit: None,
    }
}

/// `count` files in a few folders, each holding its own name and `version`.
pub fn many_files(count: usize, version: &str) -> Vec<(String, String)> {
    (0..count).map(|n| (format!("src/d{}/f{n}", n % 37), format!("f{n} {version}"))).collect()
}

pub async fn cat(client: &Client, at: u64, name: &str) -> Result<String> {
    let file = client.find_file(Seq(at), &path(name)).await?.expect("the file exists");
    let pieces: Vec<_> = client.read_file(file).try_collect().await?;
    Ok(String::from_utf8(pieces.concat()).unwrap())
}

/// Checks every path and content id at a number.
pub async fn assert_tree(client: &Client, at: u64, expected: &BTreeMap<String, String>) {
    let (since, selection, after) = (Seq::ZERO, Selection::everything(), RepoPath::root());
    let request = ManifestRequest {
        at: Seq(at).into(),
        since: since.into(),
        selection,
        after,
        outer_name: None,
    };
    let found = settled(async || client.manifest_page(request.clone()).await).await.unwrap();
    let found: BTreeMap<_, _> =
        found.items.into_iter().map(|item| (item.path.to_string(), item.file.unwrap())).collect();
    let entry = |text: &String| pack_content(text.as_bytes(), Mode::File).0;
    let expected = expected.iter().map(|(name, text)| (name.clone(), entry(text))).collect();
    assert!(found == expected, "the tree at {at} differs");
}
