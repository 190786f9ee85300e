//! Hands the verified bytes of files to a caller that stores them itself. No uncompressed copy stays here.
//!
//! A caller claims the objects that it fetches. Another caller that wants them waits for the claim to
//! end, and then finds them in the bundles.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::{join_all, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::SetOnce;
use tokio::time::timeout;
use trunkline_model::{Content, FileEntry, ObjectId, ObjectKind, TrunkId, UnpackedObject};
use trunkline_protocol::{Error, PackedObject, Result};

use crate::CachedContents;
use crate::bundles::BundledObject;
use crate::download::{
    Download, Route, arrived_damaged, check_size, compute, left_out, reserve, wrong_size,
};
use crate::limits::{
    ATTEMPTS_MAX, BATCH_BYTES, BATCHES_AT_ONCE, JOIN_BYTES_PER_SECOND, JOIN_WAIT,
    REQUEST_BYTES_MAX, REQUESTS_AT_ONCE,
};
use crate::segment::Segment;
use crate::segment_index::Key;

thread_local! {
    /// Reused, because faulting in fresh memory costs as much as decompressing into it.
    static BUFFERS: RefCell<[Vec<u8>; 2]> = RefCell::default();
}

/// Where some bytes belong.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Place {
    /// An index into the list of files.
    pub file: usize,
    pub offset: u64,
}

/// Takes a whole small file, or one chunk of a large file. Worker threads call it in any order.
pub(crate) type Sink = Arc<dyn Fn(Place, &[u8]) -> io::Result<()> + Send + Sync>;

/// The objects that are being fetched. Each value is set when that fetch has ended, in whatever way.
pub(crate) type Claims = HashMap<(TrunkId, ObjectId), Arc<SetOnce<()>>>;

/// Why a delivery has stopped.
#[derive(Debug)]
pub(crate) enum DeliveryError {
    Contents(Error),
    Sink(io::Error),
}

impl From<Error> for DeliveryError {
    fn from(error: Error) -> Self {
        DeliveryError::Contents(error)
    }
}

type Delivered<T = ()> = Result<T, DeliveryError>;

/// A blob, and all places that need it.
struct Blob {
    id: ObjectId,
    size: u64,
    place: Place,
    more_places: Vec<Place>,
    /// A file that fills the bundles' capacity would evict all others, and then its own first chunks.
    is_worth_keeping: bool,
}

/// The blobs that one caller asks upstream for together. Dropping this ends the claim on them.
struct Claim {
    contents: CachedContents,
    ids: Vec<ObjectId>,
    ended: Arc<SetOnce<()>>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claims = self.contents.cache.0.claims.lock();
        for id in &self.ids {
            if let Entry::Occupied(entry) = claims.entry((self.contents.trunk, *id))
                && Arc::ptr_eq(entry.get(), &self.ended)
            {
                entry.remove();
            }
        }
        let _ = self.ended.set(());
    }
}

/// Where each blob of one attempt comes from.
#[derive(Default)]
struct Plan {
    /// A blob without a bundle is in a segment.
    cached: Vec<(Blob, Option<BundledObject>)>,
    requests: Vec<(Claim, Vec<Blob>)>,
    joined: Vec<(Blob, OtherFetch)>,
}

/// Another caller's fetch.
enum OtherFetch {
    Delivery(Arc<SetOnce<()>>),
    Segment(Arc<Segment>),
}

/// Waits for the fetches of so many bytes, but not for ever: a caller can make its own fetches as slow
/// as it likes.
async fn wait_for(fetches: impl IntoIterator<Item = OtherFetch>, bytes: u64) {
    let wait_for_all = async {
        for fetch in fetches {
            match fetch {
                OtherFetch::Delivery(ended) => _ = ended.wait().await,
                OtherFetch::Segment(segment) => _ = segment.outcome.wait().await,
            }
        }
    };
    let patience = JOIN_WAIT + Duration::from_secs(bytes / JOIN_BYTES_PER_SECOND);
    let _ = timeout(patience, wait_for_all).await;
}

impl CachedContents {
    /// Gives `sink` every byte of these files once.
    pub(crate) async fn deliver(&self, files: &[FileEntry], sink: &Sink) -> Delivered {
        let _pause = (!self.is_prewarming).then(|| self.cache.0.prewarm_gate.pause());
        let mut left = self.blobs_of(files).await?;
        for attempt in 0..ATTEMPTS_MAX {
            let Plan { cached, requests, joined } = self.plan(left, attempt);
            // What a peer has lied about is left to the next attempt.
            let route = if attempt == 0 { Route::PeersFirst } else { Route::Direct };
            let fetches = requests.into_iter().map(|(claim, blobs)| async move {
                let _claim = claim;
                self.deliver_fetched(blobs, sink, route).await
            });
            let fetches = Vec::from_iter(fetches.map(FutureExt::boxed));
            let fetched = stream::iter(fetches).buffer_unordered(REQUESTS_AT_ONCE).try_concat();
            let damaged;
            (left, damaged) = try_join(self.deliver_cached(cached, sink), fetched).await?;
            left.extend(damaged);

            let (awaited, others): (Vec<_>, Vec<_>) = joined.into_iter().unzip();
            wait_for(others, awaited.iter().map(|blob| blob.size).sum()).await;
            left.extend(awaited);
            if left.is_empty() {
                return Ok(());
            }
        }
        Err(self.keeps_failing().into())
    }

    /// Waits for the deliveries that are fetching any of these objects, which take `bytes` in all.
    pub(crate) async fn wait_for_deliveries(&self, ids: Vec<ObjectId>, bytes: u64) {
        let others = {
            let claims = self.cache.0.claims.lock();
            Vec::from_iter(ids.into_iter().filter_map(|id| claims.get(&(self.trunk, id)).cloned()))
        };
        wait_for(others.into_iter().map(OtherFetch::Delivery), bytes).await;
    }

    /// The distinct blobs of these files, in the order of their first use.
    async fn blobs_of(&self, files: &[FileEntry]) -> Result<Vec<Blob>> {
        let chunked = files.iter().filter(|file| file.is_chunked());
        let list_ids = Vec::from_iter(chunked.map(|file| ObjectId::from(file.content)));
        let mut lists = self.objects(&list_ids).await?.into_iter();
        let (mut blobs, mut index_of) = (Vec::<Blob>::new(), HashMap::default());
        let capacity_bytes = self.cache.bundle_capacity_bytes();
        for (index, file) in files.iter().enumerate() {
            let mut offset = 0;
            let mut add = |id: ObjectId, size: u64| {
                let place = Place { file: index, offset };
                offset += size;
                let position = *index_of.entry((id, size)).or_insert(blobs.len());
                if let Some(blob) = blobs.get_mut(position) {
                    return blob.more_places.push(place);
                }
                let is_worth_keeping = file.size < capacity_bytes;
                blobs.push(Blob { id, size, place, more_places: Vec::new(), is_worth_keeping });
            };
            if !file.is_chunked() {
                add(file.content.into(), file.size);
                continue;
            }
            let list = lists.next().expect("each chunked file's list was asked for");
            let Ok(Content::Chunked(list)) = file.open(list) else {
                return Err(wrong_size(file.content.into(), file.size));
            };
            list.0.into_iter().for_each(|chunk| add(chunk.blob, chunk.size.into()));
        }
        Ok(blobs)
    }

    /// The later attempts do not depend on other callers, who can make their own fetches fail as often
    /// as they like. The last does not depend on the cache's folder either, which may be damaged.
    fn plan(&self, blobs: Vec<Blob>, attempt: usize) -> Plan {
        let (may_join, may_read) = (attempt < ATTEMPTS_MAX / 2, attempt < ATTEMPTS_MAX - 1);
        let (mut plan, mut request_bytes) = (Plan::default(), 0);
        // A claim ends after its bundles are written, so this order of locks misses no object.
        let mut claims = self.cache.0.claims.lock();
        let found = self.cache.0.bundles.find(self.trunk, blobs.iter().map(|blob| blob.id));
        for (blob, bundled) in blobs.into_iter().zip(found) {
            let find_segment = || {
                let segments = self.cache.0.segments.lock();
                let mut keys = [Key::Object(blob.id), Key::Chunk(blob.id)].into_iter();
                keys.find_map(|key| segments.find(self.trunk, key))
            };
            let segment = bundled.is_none().then(find_segment).flatten();
            let is_in_segment = segment.as_ref().is_some_and(|segment| segment.body().is_some());
            if may_read && (bundled.is_some() || is_in_segment) {
                plan.cached.push((blob, bundled));
                continue;
            }
            let delivery = claims.get(&(self.trunk, blob.id)).cloned().map(OtherFetch::Delivery);
            if let Some(other) = delivery.or(segment.map(OtherFetch::Segment)).filter(|_| may_join)
            {
                plan.joined.push((blob, other));
                continue;
            }
            if plan.requests.is_empty() || request_bytes >= REQUEST_BYTES_MAX {
                let (contents, ids, ended) = (self.clone(), Vec::new(), Arc::default());
                plan.requests.push((Claim { contents, ids, ended }, Vec::new()));
                request_bytes = 0;
            }
            let (claim, requested) = plan.requests.last_mut().expect("one was just made");
            claims.insert((self.trunk, blob.id), claim.ended.clone());
            claim.ids.push(blob.id);
            request_bytes += blob.size;
            requested.push(blob);
        }
        plan
    }

    /// Returns the blobs whose copies turned out to be damaged or gone.
    async fn deliver_cached(
        &self,
        cached: Vec<(Blob, Option<BundledObject>)>,
        sink: &Sink,
    ) -> Delivered<Vec<Blob>> {
        let (contents, sink) = (self.clone(), sink.clone());
        let unpack = move |batch| {
            let (contents, sink) = (contents.clone(), sink.clone());
            compute(move || contents.unpack_cached(batch, &sink))
        };
        let batches = stream::iter(batches(cached, |(blob, _)| blob.size));
        batches.map(unpack).buffer_unordered(BATCHES_AT_ONCE).try_concat().boxed().await
    }

    fn unpack_cached(
        &self,
        batch: Vec<(Blob, Option<BundledObject>)>,
        sink: &Sink,
    ) -> Delivered<Vec<Blob>> {
        let (mut bundled, mut lost) = (Vec::new(), Vec::new());
        for (blob, object) in batch {
            match object {
                Some(object) => bundled.push((blob, object)),
                None => match self.cached(blob.id) {
                    Some(object) => blob.hand_over(object.kind, &object.plain, sink)?,
                    None => lost.push(blob),
                },
            }
        }
        let (blobs, objects): (Vec<_>, Vec<_>) = bundled.into_iter().unzip();
        metrics::counter!("trunkline_cache_hits_total").increment(blobs.len() as u64);
        BUFFERS.with_borrow_mut(|[plain, packed]| {
            let objects = Vec::from_iter(&objects);
            let mut read = self.cache.0.bundles.read(&objects, packed);
            for (index, blob) in blobs.into_iter().enumerate() {
                plain.clear();
                match read.unpack_onto(index, plain) {
                    Some(kind) => blob.hand_over(kind, plain, sink)?,
                    None => lost.push(blob),
                }
            }
            Ok(lost)
        })
    }

    /// Returns the blobs that arrived damaged.
    async fn deliver_fetched(
        &self,
        blobs: Vec<Blob>,
        sink: &Sink,
        route: Route,
    ) -> Delivered<Vec<Blob>> {
        let mut damaged = Vec::new();
        let mut left = batches(blobs, |blob| blob.size);
        while !left.is_empty() {
            let batch_bytes = |batch: &Vec<Blob>| batch.iter().map(|blob| blob.size).sum();
            let room = reserve(self, left.iter().map(batch_bytes).collect()).await;
            let blobs = left.drain(..room.count).flatten().collect();
            damaged.extend(self.download(blobs, sink, route).await?);
            self.cache.evict();
        }
        Ok(damaged)
    }

    /// Each batch is unpacked as soon as it is full, while the later ones are still on their way.
    async fn download(&self, blobs: Vec<Blob>, sink: &Sink, route: Route) -> Delivered<Vec<Blob>> {
        let ids = Vec::from_iter(blobs.iter().map(|blob| blob.id));
        let mut awaited = HashMap::default();
        for blob in blobs {
            if let Some(twin) = awaited.insert(blob.id, blob) {
                return Err(wrong_size(twin.id, twin.size).into());
            }
        }
        let (mut batch, mut batch_bytes, mut writes) = (Vec::new(), 0, Vec::new());
        let mut download = Download::start_on(self, ids, route);
        while let Some(objects) = download.next().await? {
            for object in objects {
                let Some(blob) = awaited.remove(&object.id) else { continue };
                batch_bytes += blob.size;
                batch.push((blob, object));
                if batch_bytes >= BATCH_BYTES || awaited.is_empty() {
                    let (contents, sink) = (self.clone(), sink.clone());
                    let full = std::mem::take(&mut batch);
                    writes.push(compute(move || contents.unpack_arrived(full, &sink, route)));
                    batch_bytes = 0;
                }
            }
        }
        if let Some(id) = awaited.keys().next() {
            return Err(left_out(*id).into());
        }
        let damaged: Delivered<Vec<_>> = join_all(writes).await.into_iter().collect();
        Ok(damaged?.into_iter().flatten().collect())
    }

    fn unpack_arrived(
        &self,
        batch: Vec<(Blob, PackedObject)>,
        sink: &Sink,
        route: Route,
    ) -> Delivered<Vec<Blob>> {
        BUFFERS.with_borrow_mut(|[plain, scratch]| {
            let (mut kept, mut damaged) = (Vec::with_capacity(batch.len()), Vec::new());
            for (blob, object) in batch {
                plain.clear();
                let mut verify = || {
                    check_size(
                        blob.id,
                        UnpackedObject::stated_len(&object.packed),
                        Some(blob.size),
                    )?;
                    UnpackedObject::verify_onto(blob.id, &object.packed, plain)
                        .map_err(arrived_damaged)
                };
                let verified = verify();
                if verified.is_err() && route == Route::PeersFirst {
                    damaged.push(blob);
                    continue;
                }
                blob.hand_over(verified?, plain, sink)?;
                kept.extend(blob.is_worth_keeping.then_some(object));
            }
            self.cache.write_bundle(self.trunk, &kept, scratch);
            Ok(damaged)
        })
    }
}

impl Blob {
    fn hand_over(&self, kind: ObjectKind, plain: &[u8], sink: &Sink) -> Delivered {
        if kind != ObjectKind::Blob || plain.len() as u64 != self.size {
            return Err(wrong_size(self.id, self.size).into());
        }
        let mut places = std::iter::once(&self.place).chain(&self.more_places);
        places.try_for_each(|place| sink(*place, plain)).map_err(DeliveryError::Sink)
    }
}

/// Cuts the items into runs of about [`BATCH_BYTES`].
fn batches<T>(items: Vec<T>, size_of: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    let (mut batches, mut batch_bytes) = (Vec::<Vec<T>>::new(), BATCH_BYTES);
    for item in items {
        if batch_bytes >= BATCH_BYTES {
            batches.push(Vec::new());
            batch_bytes = 0;
        }
        batch_bytes += size_of(&item);
        batches.last_mut().expect("one was just made").push(item);
    }
    batches
}
