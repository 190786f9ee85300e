//! The views of layers. Each is the view of a trunk number with a [`Overlay`] on top.
//!
//! A regional cache fetches a layer's overlay once, and lays it over its own views of the trunk.
//! So many jobs that test one version on different heads cost the replicas one request.
//! A version with parents costs one more whenever the cache cannot rule out that a parent has landed.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::time::{Instant, timeout};
use trunkline_model::{ChangesetId, Layer, Overlay, RepoPath, Seq, View};
use trunkline_protocol::{Error, ErrorCode, Result};

use crate::request_trees::RequestTrees;
use crate::{HeldView, Repo, SharedBuilds};

/// Overlays and views each get this much memory.
const CACHE_BYTES: u64 = 128 << 20;
/// An overlay never changes, but its version can expire. So an overlay that is in use is asked for
/// again after this time. A large overlay gets more time for each of its paths.
const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
const RECHECK_INTERVAL_PER_PATH: Duration = Duration::from_millis(1);
/// One reader in each interval waits up to this long, and then uses the cached overlay. The recheck
/// goes on without that reader, because on a slow link no answer comes so soon.
const RECHECK_WAIT: Duration = Duration::from_millis(300);
const RECHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// A view or an overlay may have several MiB, and its size is known only once it has arrived. So it counts
/// as this many fetched objects, which at the default limits lets a caller fetch 64 of them at once.
pub const FETCHES_PER_VIEW: usize = 256;
/// A reader that waits behind the failed fetches of others is told to try again after this time.
const FETCH_TIMEOUT: Duration = Duration::from_secs(4);

/// A layer, with the number beneath it if its overlay depends on that number.
type OverlayKey = (Layer, Option<Seq>);

pub(crate) struct LayerViews {
    overlays: SharedBuilds<OverlayKey, Arc<CachedOverlay>, MemoryWeight>,
    /// By the overlay's serial and the land beneath it.
    views: SharedBuilds<(u64, Seq, ChangesetId), Arc<View>, MemoryWeight>,
    next_serial: AtomicU64,
}

struct CachedOverlay {
    overlay: Arc<Overlay>,
    serial: u64,
    /// The highest number over which the same layer has been fetched.
    newest_over: AtomicU64,
    checked_at: Mutex<Instant>,
}

#[derive(Clone)]
struct MemoryWeight;

impl<K> Weighter<K, Arc<CachedOverlay>> for MemoryWeight {
    fn weight(&self, _: &K, cached: &Arc<CachedOverlay>) -> u64 {
        cached.overlay.memory_bytes() as u64
    }
}

impl<K> Weighter<K, Arc<View>> for MemoryWeight {
    fn weight(&self, _: &K, view: &Arc<View>) -> u64 {
        view.memory_bytes() as u64
    }
}

impl Default for LayerViews {
    fn default() -> Self {
        // The cache has a shard for every few dozen items, and keeps nothing larger than a shard.
        const ITEMS: usize = 64;
        LayerViews {
            overlays: SharedBuilds::new(Cache::with_weighter(ITEMS, CACHE_BYTES, MemoryWeight)),
            views: SharedBuilds::new(Cache::with_weighter(ITEMS, CACHE_BYTES, MemoryWeight)),
            next_serial: AtomicU64::new(0),
        }
    }
}

impl CachedOverlay {
    /// Returns true to one caller in each interval.
    fn claim_recheck(&self) -> bool {
        let interval =
            RECHECK_INTERVAL + RECHECK_INTERVAL_PER_PATH * self.overlay.path_count() as u32;
        let mut checked_at = self.checked_at.lock().unwrap_or_else(PoisonError::into_inner);
        let is_due = checked_at.elapsed() >= interval;
        if is_due {
            *checked_at = Instant::now();
        }
        is_due
    }
}

impl Repo {
    /// What a layer does to a tree. Fails if its contents have expired.
    pub async fn overlay(&self, layer: Layer) -> Result<Arc<Overlay>> {
        self.overlay_over(layer, None).await
    }

    /// Like [`Self::overlay`], without the parents that have landed by the number `over`.
    pub async fn overlay_over(&self, layer: Layer, over: Option<Seq>) -> Result<Arc<Overlay>> {
        Ok(self.cached_overlay_over(layer, over).await?.overlay.clone())
    }

    async fn cached_overlay_over(
        &self,
        layer: Layer,
        over: Option<Seq>,
    ) -> Result<Arc<CachedOverlay>> {
        let whole = self.cached_overlay((layer, None)).await?;
        let base = whole.overlay.base;
        let Some(over) = over.filter(|over| whole.overlay.parents.is_some() && *over > base) else {
            return Ok(whole);
        };
        let newest = Seq(whole.newest_over.load(Ordering::Relaxed));
        let at_newest = self.node.layers.overlays.get(&(layer, Some(newest)));
        for (known_over, known) in [(None, Some(whole.clone())), (Some(newest), at_newest)] {
            let parents = known.as_ref().and_then(|known| known.overlay.parents.as_deref());
            let after = known_over.unwrap_or(base);
            if parents.is_some_and(|ids| self.service().rules_out_lands(ids, after, over)) {
                return self.cached_overlay((layer, known_over)).await;
            }
        }
        let fetched = self.cached_overlay((layer, Some(over))).await?;
        whole.newest_over.fetch_max(over.0, Ordering::Relaxed);
        Ok(fetched)
    }

    async fn cached_overlay(&self, key @ (layer, over): OverlayKey) -> Result<Arc<CachedOverlay>> {
        let LayerViews { overlays, next_serial, .. } = &self.node.layers;
        if let Some(cached) = overlays.get(&key) {
            if !cached.claim_recheck() {
                return Ok(cached);
            }
            let recheck = tokio::spawn(self.clone().evict_if_stale(key, cached.clone()));
            if !matches!(timeout(RECHECK_WAIT, recheck).await, Ok(Ok(true))) {
                return Ok(cached);
            }
        }
        let (budget, fetch) = (&self.context().budget, async {
            let overlay = self.service().overlay(self.context(), layer, over).await?.into();
            let serial = next_serial.fetch_add(1, Ordering::Relaxed);
            Ok(Arc::new(CachedOverlay {
                overlay,
                serial,
                newest_over: 0.into(),
                checked_at: Instant::now().into(),
            }))
        });
        let cached = timeout(FETCH_TIMEOUT, async {
            // The wait for the caller's own share comes first, so that no other caller waits with it.
            let _fetch = budget.fetches(FETCHES_PER_VIEW).await;
            overlays.get_or_build(&key, budget, fetch).await
        });
        cached
            .await
            .map_err(|_| Error::unavailable(format!("{layer} did not arrive in time; try again")))?
    }

    /// Asks for the overlay again, and forgets it if it differs or is refused. Tells whether it did.
    async fn evict_if_stale(
        self,
        key @ (layer, over): OverlayKey,
        cached: Arc<CachedOverlay>,
    ) -> bool {
        let fetch = self.service().overlay(self.context(), layer, over);
        let is_stale = match timeout(RECHECK_TIMEOUT, fetch).await {
            Ok(Ok(overlay)) => overlay != *cached.overlay,
            Ok(Err(error)) => !error.is_retryable(),
            Err(_) => false,
        };
        if is_stale {
            self.node.layers.overlays.remove_if(&key, |it| it.serial == cached.serial);
        }
        is_stale
    }

    /// The view of a layer over a trunk number, or else over its own base.
    pub(crate) async fn layer_view(&self, over: Option<Seq>, layer: Layer) -> Result<HeldView> {
        let cached = self.cached_overlay_over(layer, over).await?;
        let overlay = cached.overlay.clone();
        let trunk = self.service().view(self.context(), over.unwrap_or(overlay.base)).await?;
        let (key, mut memory) = ((cached.serial, trunk.seq(), trunk.id()), None);
        let build = async {
            let bytes = trunk.memory_bytes() + overlay.memory_bytes();
            // Other callers may be waiting for this view, so this caller must not wait for memory.
            memory = Some(self.context().budget.try_reserve(bytes)?);
            if trunk.seq() != overlay.base {
                self.refuse_conflicts(&trunk, &overlay, layer).await?;
            }
            let trunk = trunk.view.clone();
            self.context().compute(move || Ok(Arc::new(overlay.lay_over(&trunk)))).await
        };
        let view = self.node.layers.views.get_or_build(&key, &self.context().budget, build).await?;
        Ok(HeldView { view, memory })
    }

    async fn refuse_conflicts(
        &self,
        trunk: &HeldView,
        overlay: &Arc<Overlay>,
        layer: Layer,
    ) -> Result<()> {
        let (mut files, mut next, mut memory) = (Vec::new(), Some(RepoPath::root()), Vec::new());
        while let Some(after) = next {
            let page = self.files_page(trunk.view.clone(), overlay.selection(), after).await?;
            // The trunk may have a large folder where the draft has a file.
            let path_bytes: usize = page.items.iter().map(|it| it.path.as_bytes().len()).sum();
            memory.push(self.context().budget.try_reserve(size_of_val(&*page.items) + path_bytes)?);
            files.extend(page.items);
            next = page.next;
        }
        let (view, overlay) = (trunk.view.clone(), overlay.clone());
        let find_conflicts = move |trees: &RequestTrees| {
            let mut files_above = Vec::new();
            for folder in overlay.folders() {
                files_above.extend(view.file(trees, &folder)?.map(|_| folder));
            }
            Ok(overlay.conflicts(&files, files_above))
        };
        let paths = self.resolve_on_thread(find_conflicts).await?;
        if paths.is_empty() {
            return Ok(());
        }
        let message = format!(
            "{layer} cannot be laid over trunk {}, which has other files at the same paths; read \
             {layer} on its own base, or rebase the draft",
            trunk.seq()
        );
        Err(Error { paths, ..Error::new(ErrorCode::Conflict, message) })
    }
}
