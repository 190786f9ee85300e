//! Assembles, starts and stops a cache.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use trunkline_admission::{BackgroundPriority, FairPool};
use trunkline_client::Client;
use trunkline_follower::keep_erasing;
use trunkline_model::TrunkId;
use trunkline_repo::{PieceWeight, Popularity};
use trunkline_store::{BlobStore, ClusterStores, DiskCache, StoredRevocations};

use crate::congestion::CongestionProbe;
use crate::limits::{
    DOWNLOAD_WINDOW_BYTES, DRAFT_POLLS_MAX, FLUSH_WAIT, MEMORY_SIXTEENTHS, NEW_ITEMS_SHARE,
    POPULARITY_MEMORY_DIVISOR, READY_WAIT, REGION_RETRY_FOR, USUAL_PIECE_BYTES,
};
use crate::objects::{LocalObjects, ObjectCache, Origin, Peers};
use crate::peer_directory::PeerDirectory;
use crate::prefetch::Prefetcher;
use crate::prewarm_lane::PrewarmLane;
use crate::replicas::Replicas;
use crate::send_queue::SendQueues;
use crate::trees::TreeCache;
use crate::trunk::TrunkState;
use crate::{Config, RegionalCache, revocations};

impl RegionalCache {
    /// Starts a cache, and gives it a moment to get ready. Its background work runs until the set of
    /// tasks is dropped.
    ///
    /// The cache cancels `restart` if it finds that it holds lands that the replicas have lost. The
    /// caller must then stop serving this cache, and start another.
    pub async fn start(
        config: &Config,
        trunk_id: TrunkId,
        background: BackgroundPriority,
        restart: &CancellationToken,
    ) -> anyhow::Result<(Arc<Self>, JoinSet<()>)> {
        let own_index = config.check()?;
        let mut tasks = JoinSet::new();
        let cache =
            Arc::new(assemble(config, own_index, trunk_id, background, restart, &mut tasks).await?);
        tasks.spawn(cache.clone().follow());
        if config.warm {
            let [objects_bytes, ..] = memory_parts(config);
            // The disk also holds trees, and evicts an eighth of the smallest capacity at once.
            tasks.spawn(cache.clone().warm(objects_bytes.max(config.disk_bytes / 8 * 7)));
        }
        let ready = async {
            while !cache.trunk.is_ready() {
                sleep(Duration::from_millis(2)).await;
            }
        };
        let _ = timeout(READY_WAIT, ready).await;
        Ok((cache, tasks))
    }

    /// Writes queued objects to the disk, so that the next start need not fetch them again.
    pub async fn flush(&self) {
        let _ = timeout(FLUSH_WAIT, self.objects.local.flush()).await;
    }
}

async fn assemble(
    config: &Config,
    own_index: usize,
    trunk_id: TrunkId,
    background: BackgroundPriority,
    run: &CancellationToken,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<RegionalCache> {
    let client = connect(config, &config.replicas, trunk_id)?;
    let near_region =
        (!config.fills_from.is_empty()).then(|| connect(config, &config.fills_from, trunk_id));
    let near_region = near_region.transpose()?.map(|client| client.with_deadline(REGION_RETRY_FOR));
    let open_store = |first| {
        let configs = Vec::from_iter(std::iter::once(first).chain(&config.second_store));
        ClusterStores::open_without_log(&configs, trunk_id)
    };
    let store = config.store.as_ref().map(open_store).transpose()?;
    // A cache never writes to the blob store.
    let store = store.as_ref().map(BlobStore::reading_older_keys);
    let disk = open_disk(config, trunk_id).await.with_context(|| {
        format!("cannot keep objects in {}; check `data_dir`", config.data_dir.display())
    })?;
    let [objects_bytes, trees_bytes, pieces_bytes, trunk_bytes] = memory_parts(config);
    let prefetch_burst_bytes = (objects_bytes as f64 * NEW_ITEMS_SHARE) as u64;
    let replicas = Replicas::start(&client, &config.replicas, tasks)?;
    let trunk = Arc::new(TrunkState::new(replicas.clone(), trunk_bytes, run.clone()));
    if let Some(store) = &store {
        let trunk = Arc::downgrade(&trunk);
        let known = move || Some(trunk.upgrade()?.revocations_from_log()?.1.clone());
        store.follow_tombstones(move || known().unwrap_or_default());
    }
    let copies = store.clone().map(|store| StoredRevocations::new(store, trunk_id));
    let upstreams = near_region.iter().cloned().chain([replicas.client()]).collect();
    let last_start_error = Arc::default();
    tasks.spawn(revocations::keep_confirming(
        trunk.clone(),
        replicas.client(),
        Arc::clone(&last_start_error),
    ));
    tasks.spawn(revocations::keep_current(trunk.clone(), copies, upstreams));
    let objects = Arc::new(ObjectCache::new(
        LocalObjects::new(objects_bytes, disk),
        Peers::new(&client, &config.region, own_index)?,
        Origin::new(near_region, store, replicas.clone()),
    ));
    let watched = objects.clone();
    tasks.spawn(async move { watched.peers.watch().await });
    let watched = objects.clone();
    tasks.spawn(async move { watched.peers.watch_warming().await });
    let (own_client, known, held) = (replicas.client(), trunk.clone(), objects.clone());
    tasks.spawn(async move { keep_erasing(own_client, || known.revocations(), &held.local).await });
    let send_queues = Arc::<SendQueues>::default();
    let probe = CongestionProbe::new(
        replicas.leader_first().into_iter().cloned().collect(),
        objects.peers.others().cloned().collect(),
    );
    tasks.spawn(send_queues.clone().keep_adjusting_limits(probe));
    Ok(RegionalCache {
        name: config.name.clone(),
        url: config.url.clone(),
        is_warming: config.warm.into(),
        trunk_id,
        sign_in_client: connect(config, &config.replicas, trunk_id)?
            .relaying(crate::limits::REPLICA_RETRY_FOR),
        region: config.region.clone(),
        git_gateways: config.git_gateways.clone(),
        trunk,
        trees: Arc::new(TreeCache::new(objects.clone(), trees_bytes)),
        prewarm_lane: PrewarmLane::new(send_queues.clone(), background.clone()),
        popularity: Popularity::new((config.memory_bytes / POPULARITY_MEMORY_DIVISOR) as usize),
        peer_directory: PeerDirectory::new(),
        manifest_pieces: crate::memory::bounded(pieces_bytes, USUAL_PIECE_BYTES, PieceWeight),
        send_queues,
        draft_polls: FairPool::new(DRAFT_POLLS_MAX),
        last_start_error,
        prefetcher: Prefetcher::start(objects.clone(), prefetch_burst_bytes, tasks),
        background,
        replicas,
        objects,
    })
}

fn memory_parts(config: &Config) -> [u64; 4] {
    MEMORY_SIXTEENTHS.map(|parts| config.memory_bytes / 16 * parts)
}

fn connect(config: &Config, urls: &[String], trunk_id: TrunkId) -> anyhow::Result<Client> {
    let token = fs::read_to_string(&config.token_file)
        .with_context(|| format!("cannot read `token_file` {}", config.token_file.display()))?;
    let settings = trunkline_client::Config {
        ca_file: config.server.tls.as_ref().map(|tls| tls.ca.clone()),
        ..trunkline_client::Config::new(&urls.join(","), &token)
    };
    let client = Client::with_download_window(settings, DOWNLOAD_WINDOW_BYTES)?;
    anyhow::ensure!(
        client.trunk() == trunk_id,
        "`token_file` and `public_key_file` are of different trunks; take both from one cluster"
    );
    Ok(client)
}

/// Opens the folder for this trunk, and removes the folders of other trunks and layouts.
async fn open_disk(config: &Config, trunk_id: TrunkId) -> std::io::Result<DiskCache> {
    const LAYOUT: u32 = 2;
    let all = config.data_dir.join("objects");
    let folder = all.join(format!("{trunk_id}-{LAYOUT}"));
    trunkline_auth::make_private_folder(&config.data_dir)?;
    let siblings = fs::read_dir(&all).into_iter().flatten().flatten();
    let caches = siblings.filter(|entry| TrunkId::names_folder(&entry.file_name()));
    let leftovers =
        caches.map(|entry| entry.path()).filter(|path| *path != folder || path.is_file());
    // A file named `objects` is in the way, but it may be deleted only if it holds nothing.
    let is_empty_file = all.metadata().is_ok_and(|found| found.is_file() && found.len() == 0);
    for path in leftovers.chain(is_empty_file.then_some(all)) {
        // A leftover only wastes space, which is no reason to keep the cache from starting.
        if let Err(cause) = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)) {
            tracing::warn!(path = %path.display(), %cause, "cannot delete a leftover");
        }
    }
    fs::create_dir_all(&folder)?;
    DiskCache::open(&folder, config.disk_bytes).await
}
