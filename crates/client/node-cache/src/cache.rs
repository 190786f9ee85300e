//! The cache's folder and memory, and the state that all of its users share.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use trunkline_model::TrunkId;
use trunkline_protocol::{Error, PackedObject};

use crate::bundles::{Bundle, Bundles, Verified};
use crate::deliver::Claims;
use crate::in_flight::{Caller, InFlightBytes};
use crate::limits::{
    DESCRIPTORS_PER_SEGMENT, DISK_DIVISOR, FREE_MEMORY_DIVISOR, IDLE_MEMORY_DIVISOR,
    SEGMENT_CAPACITY_DIVISOR, SEGMENTS_MAX,
};
use crate::memory::MemoryStore;
use crate::prewarm_gate::PrewarmGate;
use crate::segment::{Segment, SegmentBody};
use crate::segment_index::SegmentIndex;
use crate::tree::{SpareParts, Turns};
use crate::{CachedContents, MemoryFile, Upstream, janitor};

/// One machine's cache. Cloning is cheap.
#[derive(Clone)]
pub struct NodeCache(pub(crate) Arc<CacheState>);

pub(crate) struct CacheState {
    pub folder: PathBuf,
    /// `None` if all segments are kept on the disk.
    pub memory: Option<Arc<MemoryStore>>,
    capacity_bytes: AtomicU64,
    /// What the size of the disk allows.
    capacity_bytes_max: u64,
    /// How many segments one caller may pin.
    pub pinned_segments_max: u64,
    pub segments: Mutex<SegmentIndex>,
    pub spare_parts: Mutex<SpareParts>,
    pub turns: Turns,
    pub claims: Mutex<Claims>,
    pub bundles: Bundles,
    pub in_flight_bytes: InFlightBytes,
    pub prewarm_gate: PrewarmGate,
    /// How often a write has found the disk full.
    pub full_disk_count: AtomicU64,
}

impl NodeCache {
    /// Takes over the bundles that an earlier process left in `folder`, or makes the folder.
    ///
    /// Up to `memory_bytes` of segments are kept in memory, including those of running jobs. That
    /// needs the right to mount a tmpfs. Without it, and beyond that limit, segments are on the disk.
    pub fn open(folder: &Path, capacity_bytes: u64, memory_bytes: u64) -> io::Result<Self> {
        make_folder(folder)?;
        let disk = rustix::fs::statvfs(folder)?;
        let disk_bytes = disk.f_blocks.saturating_mul(disk.f_frsize);
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let pinned_segments_max = (descriptors / DESCRIPTORS_PER_SEGMENT).max(1);
        let mut segments = SegmentIndex::default();
        segments.segments_max = SEGMENTS_MAX.min(pinned_segments_max) as usize;
        let cache = NodeCache(Arc::new(CacheState {
            folder: folder.to_owned(),
            memory: (memory_bytes > 0).then(|| MemoryStore::mount(memory_bytes).ok()).flatten(),
            capacity_bytes: 0.into(),
            // A file system without a limit reports the size 0.
            capacity_bytes_max: if disk_bytes == 0 { u64::MAX } else { disk_bytes / DISK_DIVISOR },
            pinned_segments_max,
            segments: Mutex::new(segments),
            spare_parts: Mutex::default(),
            turns: Turns::default(),
            claims: Mutex::default(),
            bundles: Bundles::load(folder)?,
            in_flight_bytes: InFlightBytes::new(),
            prewarm_gate: PrewarmGate::default(),
            full_disk_count: 0.into(),
        }));
        cache.set_capacity(capacity_bytes);
        cache.evict();
        Ok(cache)
    }

    /// The cache as seen from one trunk, with misses going to `upstream`.
    pub fn contents(&self, trunk: TrunkId, upstream: Arc<dyn Upstream>) -> CachedContents {
        let (caller, has_memory_share, pin_quota) = Default::default();
        CachedContents {
            cache: self.clone(),
            trunk,
            upstream,
            caller,
            has_memory_share,
            is_prewarming: false,
            pin_quota,
        }
    }

    /// Starts a process that frees the cache's memory once this one has ended, even by SIGKILL. It
    /// spares the files that [`PinnedFiles::keep_after_exit`](crate::PinnedFiles) has named.
    pub fn start_janitor(&self) -> io::Result<()> {
        self.0.memory.as_ref().map_or(Ok(()), |memory| janitor::start(memory.root.as_fd()))
    }

    /// Takes effect with the next eviction.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        let capacity_bytes = capacity_bytes.min(self.0.capacity_bytes_max);
        // Every call of a command comes here, and should not wait for the index.
        if self.0.capacity_bytes.swap(capacity_bytes, Ordering::Relaxed) != capacity_bytes {
            self.0.segments.lock().capacity_bytes = self.segment_capacity_bytes();
            self.0.bundles.set_capacity(self.bundle_capacity_bytes());
        }
    }

    /// The memory that trees and segments take, including those that only running jobs still use.
    pub fn memory_bytes(&self) -> u64 {
        self.running_memory_bytes() + self.spare_bytes()
    }

    /// The same, without the spare parts.
    pub fn running_memory_bytes(&self) -> u64 {
        self.0.memory.as_ref().map_or(0, |memory| memory.used_bytes())
    }

    fn capacity_bytes(&self) -> u64 {
        self.0.capacity_bytes.load(Ordering::Relaxed)
    }

    /// What segments may take while there are no bundles.
    fn segment_capacity_bytes(&self) -> u64 {
        let idle_bytes = self.0.memory.as_ref().map(|it| it.limit_bytes / IDLE_MEMORY_DIVISOR);
        self.capacity_bytes().min(idle_bytes.unwrap_or(u64::MAX))
    }

    /// This does not depend on the machine's memory.
    pub(crate) fn bundle_capacity_bytes(&self) -> u64 {
        let capacity_bytes = self.capacity_bytes();
        capacity_bytes - capacity_bytes / SEGMENT_CAPACITY_DIVISOR
    }

    /// Evicts bundles and segments until the rest fit the capacity.
    pub(crate) fn evict(&self) {
        self.0.bundles.evict();
        let bundle_bytes = self.0.bundles.disk_bytes();
        let room_bytes = self.capacity_bytes().saturating_sub(bundle_bytes);
        let idle_bytes = self.segment_capacity_bytes().saturating_sub(self.spare_bytes());
        let mut segments = self.0.segments.lock();
        let evicted_segments = segments.evict(room_bytes.min(idle_bytes));
        let cached_bytes = segments.charged_bytes() + bundle_bytes;
        drop(segments);
        metrics::gauge!("trunkline_cache_disk_bytes").set(cached_bytes as f64);
        drop(evicted_segments);
    }

    pub(crate) fn spare_bytes(&self) -> u64 {
        self.0.memory.as_ref().map_or(0, |memory| memory.spare_bytes.load(Ordering::Relaxed))
    }

    /// What the spare parts of trees may take at present.
    pub(crate) fn spare_capacity_bytes(&self) -> u64 {
        let Some(memory) = &self.0.memory else { return 0 };
        let unarranged_bytes = memory.unarranged_bytes.load(Ordering::Relaxed);
        let used_bytes = memory.used_bytes().saturating_sub(unarranged_bytes);
        let reserved_bytes = used_bytes.max(memory.limit_bytes / FREE_MEMORY_DIVISOR);
        self.capacity_bytes().min(memory.limit_bytes - reserved_bytes)
    }

    /// Evicts every segment that no caller has pinned.
    pub fn evict_idle_segments(&self) {
        let evicted = self.0.segments.lock().evict(0);
        drop(evicted);
    }

    /// Evicts idle segments that were written for the payer, until `bytes` more fit its share of the
    /// memory. Otherwise the files of its finished jobs would send those of its next job to the disk.
    pub(crate) fn make_room_in_share(&self, payer: Option<&Caller>, bytes: u64) {
        let (Some(memory), Some(payer)) = (&self.0.memory, payer) else { return };
        let [mut of_user, mut of_container] = memory.shortfall_bytes(payer, bytes);
        if of_user == 0 && of_container == 0 {
            return;
        }
        let evicted = self.0.segments.lock().evict_if(|segment| {
            let files = || segment.body().into_iter().flat_map(SegmentBody::memory_files);
            let Some(owner) = files().next().and_then(|file| file.charge.payer.as_ref()) else {
                return false;
            };
            let is_own = owner.container == payer.container;
            let helps = owner.user == payer.user && (of_user > 0 || is_own && of_container > 0);
            if helps {
                let freed_bytes = files().map(|file| file.charge.bytes).sum();
                of_user = of_user.saturating_sub(freed_bytes);
                of_container = of_container.saturating_sub(if is_own { freed_bytes } else { 0 });
            }
            helps
        });
        drop(evicted);
    }

    /// If `cause` says that the disk is full, frees all that nobody uses, and returns `true`. Other
    /// programs fill the disk too, so keeping to the capacity is not enough.
    pub(crate) fn make_room_after(&self, cause: &io::Error) -> bool {
        let is_full =
            matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        if is_full {
            self.0.bundles.evict_down_to(0);
            self.evict_idle_segments();
            self.0.full_disk_count.fetch_add(1, Ordering::Relaxed);
        }
        is_full
    }

    /// A file on the cache's disk that no path reaches.
    pub(crate) fn nameless_file(&self) -> io::Result<File> {
        self.in_folder(|| tempfile::tempfile_in(&self.0.folder))
    }

    /// An empty file for a segment of this size: in memory if there is room, and else on the disk.
    pub(crate) fn segment_file(
        &self,
        bytes: u64,
        payer: Option<&Caller>,
    ) -> io::Result<(File, Option<Arc<MemoryFile>>)> {
        match self.0.memory.as_ref().and_then(|memory| memory.create(bytes, payer)) {
            Some((file, handle)) => Ok((file, Some(handle))),
            None => Ok((self.nameless_file()?, None)),
        }
    }

    /// Those of the objects that the bundles hold, as they are stored and unverified, in batches of about
    /// `batch_bytes`. Taking a batch blocks.
    pub fn stored_objects(
        &self,
        trunk: TrunkId,
        ids: Vec<trunkline_model::ObjectId>,
        batch_bytes: usize,
    ) -> impl Iterator<Item = Vec<PackedObject>> + use<> {
        let (cache, mut left) = (self.clone(), self.0.bundles.peek(trunk, ids).into_iter());
        std::iter::from_fn(move || {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < batch_bytes
                && let Some(object) = left.next()
            {
                bytes += object.packed_bytes() as usize;
                batch.push(object);
            }
            (!batch.is_empty()).then(|| cache.0.bundles.read_as_stored(&batch))
        })
    }

    /// Keeps verified objects. The cache works without bundles, so a failure is only logged.
    pub(crate) fn write_bundle(
        &self,
        trunk: TrunkId,
        objects: &[PackedObject],
        buffer: &mut Vec<u8>,
    ) -> Option<Arc<Bundle>> {
        let written =
            self.in_folder(|| self.0.bundles.write(trunk, objects, Verified::Yes, buffer));
        let folder = self.0.folder.display();
        written.inspect_err(|cause| tracing::warn!(%folder, %cause, "cannot keep objects")).ok()?
    }

    /// Creates a file in the folder. Somebody may have cleared the cache by removing the folder.
    pub(crate) fn in_folder<T>(&self, mut create: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        create().or_else(|cause| match cause.kind() {
            io::ErrorKind::NotFound => make_folder(&self.0.folder).and_then(|()| create()),
            _ => Err(cause),
        })
    }

    /// Drops a segment that is of no use. Mounted checkouts keep the files that they need.
    pub(crate) fn discard(&self, segment: &Segment) {
        self.0.segments.lock().remove(segment.number);
    }

    /// Drops a segment that failed a check.
    pub(crate) fn discard_damaged(&self, segment: &Segment, cause: &io::Error) {
        tracing::warn!(%cause, "dropping a damaged segment");
        metrics::counter!("trunkline_cache_damaged_total").increment(1);
        self.discard(segment);
    }

    pub(crate) fn disk_error(&self, cause: &io::Error) -> Error {
        self.make_room_after(cause);
        self.unusable(cause)
    }

    pub(crate) fn unusable(&self, cause: &io::Error) -> Error {
        let folder = self.0.folder.display();
        Error::unavailable(format!("cannot use the node cache in {folder}: {cause}"))
    }
}

fn make_folder(folder: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        other => other,
    }
}
