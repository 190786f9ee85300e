//! The cache as seen from one trunk: files, ranges and objects, fetched if they are missing.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::{Instant, timeout_at};
use trunkline_admission::CallerName;
use trunkline_model::{Content, FileEntry, ObjectId, ObjectKind, TrunkId, UnpackedObject};
use trunkline_protocol::{Error, ErrorCode, PackedObject, Result, Stream};

use crate::download::wrong_size;
use crate::fetch::{self, Sources};
use crate::in_flight::Caller;
use crate::limits::{ATTEMPTS_MAX, JOIN_BYTES_PER_SECOND, JOIN_WAIT, SEGMENT_BYTES};
use crate::segment::{Segment, damaged, stored_bytes};
use crate::segment_index::{Key, Lookup, SlotAddress, Wanted};
use crate::{NodeCache, PinnedFiles};

/// Where misses go.
pub trait Upstream: Send + Sync + 'static {
    /// Sends each of these distinct objects, in batches and in any order. They need not be verified.
    fn objects(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>>;

    /// Like [`Self::objects`], but they may come from other machines, which can lie. Store the objects
    /// before dropping the stream, because other machines may be waiting for them.
    fn objects_from_anywhere(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>> {
        self.objects(ids)
    }
}

/// Limits how many segments a caller pins at once. Each is an open file of this process.
pub trait PinQuota: Send + Sync + 'static {
    /// Grants `count` segments until the result is dropped. [`ErrorCode::TooLarge`] means that the
    /// caller can never have so many.
    fn take(&self, count: u64) -> BoxFuture<'_, Result<Box<dyn Send + Sync>>>;
}

/// One trunk's contents in a node cache. Cloning is cheap.
#[derive(Clone)]
pub struct CachedContents {
    pub(crate) cache: NodeCache,
    pub(crate) trunk: TrunkId,
    pub(crate) upstream: Arc<dyn Upstream>,
    pub(crate) caller: Caller,
    pub(crate) has_memory_share: bool,
    pub(crate) is_prewarming: bool,
    pub(crate) pin_quota: Option<Arc<dyn PinQuota>>,
}

impl CachedContents {
    /// Gives this caller's fetches a fair share of their own, so that they queue behind no other
    /// caller's. All users who are not named count as one caller.
    #[must_use]
    pub fn for_caller(self, user: CallerName, container: CallerName) -> Self {
        CachedContents { caller: Caller { user, container }, ..self }
    }

    /// Charges `quota` for the segments of the files that this caller pins.
    #[must_use]
    pub fn with_pin_quota(self, quota: Arc<dyn PinQuota>) -> Self {
        CachedContents { pin_quota: Some(quota), ..self }
    }

    /// Lets this caller's fetches fill only a share of the cache's memory.
    #[must_use]
    pub fn with_memory_share(self) -> Self {
        CachedContents { has_memory_share: true, ..self }
    }

    /// Whose share of the memory this caller's fetches take, if anybody's.
    pub(crate) fn payer(&self) -> Option<&Caller> {
        self.has_memory_share.then_some(&self.caller)
    }

    /// How many of these files, from the first, may be pinned at once. Each segment is an open file.
    pub fn pinnable_count<'a>(&self, files: impl Iterator<Item = &'a FileEntry>) -> usize {
        let mut room_bytes = self.cache.0.pinned_segments_max.saturating_mul(SEGMENT_BYTES);
        let fits = |file: &&FileEntry| {
            let bytes = stored_bytes(file.size.min(SEGMENT_BYTES));
            room_bytes.checked_sub(bytes).map(|left| room_bytes = left).is_some()
        };
        files.take_while(fits).count()
    }

    /// Brings any number of files into the cache, and pins none.
    pub async fn prefetch(&self, mut files: &[FileEntry]) -> Result<()> {
        while !files.is_empty() {
            let (_, count) = self.pin_first(files).await?;
            files = &files[count..];
        }
        Ok(())
    }

    /// Pins as many of the files as the caller may, from the first and at least one, and gives their
    /// count. That depends on how earlier callers have spread the files over segments.
    pub async fn pin_first(&self, files: &[FileEntry]) -> Result<(PinnedFiles, usize)> {
        let mut count = self.pinnable_count(files.iter()).max(1).min(files.len());
        loop {
            match self.pin(&files[..count]).await {
                Err(refusal) if refusal.code == ErrorCode::TooLarge && count > 1 => count /= 2,
                other => return Ok((other?, count)),
            }
        }
    }

    /// Brings these files into the cache, each in one piece, and keeps them there while the result
    /// lives. Everything that is missing is asked for at once.
    pub async fn pin(&self, files: &[FileEntry]) -> Result<PinnedFiles> {
        self.refuse_purged(files.iter().map(|file| file.content.into()))?;
        let wanted = |file: &FileEntry| {
            let key = match file.is_chunked() {
                true => Key::LargeFile(file.content),
                false => Key::Object(file.content.into()),
            };
            Wanted { key, size: Some(file.size) }
        };
        let wanted = Vec::from_iter(files.iter().map(wanted));
        self.cache.0.bundles.count_reads(self.trunk, files.iter().map(|file| file.content.into()));
        let pinned = self.pin_keys(&wanted, self.pin_quota.as_deref()).await?;
        let matches = |(index, file): &(usize, &FileEntry)| {
            let slots = pinned.slots(*index);
            slots.iter().all(|slot| slot.kind == ObjectKind::Blob)
                && slots.iter().map(|slot| u64::from(slot.size)).sum::<u64>() == file.size
        };
        match files.iter().enumerate().find(|file| !matches(file)) {
            Some((_, file)) => Err(wrong_size(file.content.into(), file.size)),
            None => Ok(pinned),
        }
    }

    /// Objects of any kind, in the order asked for. They are all in memory at once.
    pub async fn objects(&self, ids: &[ObjectId]) -> Result<Vec<UnpackedObject>> {
        self.refuse_purged(ids.iter().copied())?;
        let mut found: Vec<_> = ids.iter().map(|id| self.cached(*id)).collect();
        for _ in 0..ATTEMPTS_MAX {
            let missing = ids.iter().zip(&found).filter(|(_, object)| object.is_none());
            let wanted: Vec<_> =
                missing.map(|(id, _)| Wanted { key: Key::Object(*id), size: None }).collect();
            if wanted.is_empty() {
                return Ok(found.into_iter().flatten().collect());
            }
            // These pins end as soon as the objects are there, so they need no quota.
            let pinned = self.pin_keys(&wanted, None).await?;
            for (index, object) in found.iter_mut().filter(|object| object.is_none()).enumerate() {
                *object = self.read_slot(pinned.address(index));
            }
        }
        Err(self.keeps_failing())
    }

    /// The object, if the cache has an undamaged copy. This never asks upstream.
    pub fn cached(&self, id: ObjectId) -> Option<UnpackedObject> {
        self.refuse_purged([id].into_iter()).ok()?;
        let found = self.read_from_segment(id).or_else(|| self.read_from_bundle(id));
        found.inspect(|_| metrics::counter!("trunkline_cache_hits_total").increment(1))
    }

    /// Up to `length` bytes of a file. Of a large one, only the chunks in that range are fetched.
    pub async fn read(&self, file: &FileEntry, offset: u64, length: usize) -> Result<Bytes> {
        let end = offset.saturating_add(length as u64).min(file.size);
        if offset >= end {
            return Ok(Bytes::new());
        }
        let object = self.objects(&[file.content.into()]).await?.remove(0);
        let list = match file.open(object)? {
            Content::Whole(bytes) => return Ok(bytes.slice(offset as usize..end as usize)),
            Content::Chunked(list) => list,
        };
        let (mut ids, mut ranges, mut start) = (Vec::new(), Vec::new(), 0);
        for chunk in list.0 {
            let stop = start + u64::from(chunk.size);
            if start < end && offset < stop {
                ids.push(chunk.blob);
                ranges.push((offset.max(start) - start) as usize..(end.min(stop) - start) as usize);
            }
            start = stop;
        }
        let mut bytes = Vec::with_capacity((end - offset) as usize);
        for (chunk, range) in self.objects(&ids).await?.iter().zip(ranges) {
            let short = || Error::invalid(format!("chunk {} is shorter than listed", chunk.id));
            bytes.extend_from_slice(chunk.plain.get(range).ok_or_else(short)?);
        }
        Ok(bytes.into())
    }

    fn read_from_segment(&self, id: ObjectId) -> Option<UnpackedObject> {
        let address = {
            let mut segments = self.cache.0.segments.lock();
            let whole = segments.peek(self.trunk, Key::Object(id));
            whole.or_else(|| segments.peek(self.trunk, Key::Chunk(id)))?
        };
        self.read_slot(address)
    }

    fn read_slot(&self, address: SlotAddress<Arc<Segment>>) -> Option<UnpackedObject> {
        let body = address.segment.body()?;
        let (slot, mut plain) = (&body.slots[address.slot as usize], Vec::new());
        let read = body.read(slot, &mut plain);
        read.inspect_err(|cause| self.cache.discard_damaged(&address.segment, cause)).ok()?;
        Some(UnpackedObject { id: slot.id, kind: slot.kind, plain: plain.into() })
    }

    fn read_from_bundle(&self, id: ObjectId) -> Option<UnpackedObject> {
        let (bundles, mut packed, mut plain) = (&self.cache.0.bundles, Vec::new(), Vec::new());
        let bundled = bundles.find(self.trunk, [id]).remove(0)?;
        let kind = bundles.read(&[&bundled], &mut packed).unpack_onto(0, &mut plain)?;
        Some(UnpackedObject { id, kind, plain: plain.into() })
    }

    async fn pin_keys(
        &self,
        wanted: &[Wanted],
        quota: Option<&dyn PinQuota>,
    ) -> Result<PinnedFiles> {
        // Kept until the next attempt has its own pins, so that what did arrive is not evicted.
        let mut last_attempt: Option<PinnedFiles> = None;
        let (mut charge, mut granted_count) = (None, 0);
        let full_disk_count = || self.cache.0.full_disk_count.load(Ordering::Relaxed);
        for attempt in 0..ATTEMPTS_MAX {
            // The last attempts depend neither on the folder, which may be damaged, nor on other
            // callers, who can make their own fetches fail as often as they like.
            let is_early = attempt < ATTEMPTS_MAX / 2;
            let sources = match is_early {
                true => Sources::BundlesAndUpstream,
                false => Sources::UpstreamOnly,
            };
            let Lookup { addresses, pins, plans } = loop {
                let (quota, count) = {
                    let mut segments = self.cache.0.segments.lock();
                    match quota.map(|quota| (quota, segments.count(self.trunk, wanted, is_early))) {
                        Some((quota, count)) if count > granted_count => (quota, count),
                        _ => break segments.pin(self.trunk, &self.caller, wanted, is_early),
                    }
                };
                drop(charge.take());
                (charge, granted_count) = (Some(quota.take(count).await?), count);
            };
            let missing: usize = plans.iter().map(|plan| plan.wanted.len()).sum();
            metrics::counter!("trunkline_cache_hits_total")
                .increment((wanted.len() - missing) as u64);
            let mut pinned = PinnedFiles::new(self.cache.clone(), pins, addresses);
            pinned.first_written = plans.first().map(|plan| plan.segment.number);
            let full_disk_count_before = full_disk_count();
            // Nothing may be awaited before this, or a cancelled caller would leave plans unwritten.
            let fetch = fetch::start(self, plans, sources);
            pinned.fetched_bytes = last_attempt.take().map_or(0, |last| last.fetched_bytes);
            match fetch.await {
                // The write that failed has made room, so the missing segments are planned again.
                Err(_) if is_early && full_disk_count() > full_disk_count_before => {}
                other => pinned.fetched_bytes += other?,
            }
            let mut is_usable = true;
            let transfer = Duration::from_secs(pinned.awaited_bytes() / JOIN_BYTES_PER_SECOND);
            let deadline = Instant::now() + JOIN_WAIT + transfer;
            for segment in pinned.pinned_segments() {
                is_usable &= self.wait_until_usable(segment, deadline).await;
            }
            if is_usable {
                pinned.charge = charge;
                return Ok(pinned);
            }
            last_attempt = Some(pinned);
        }
        Err(self.keeps_failing())
    }

    /// Waits for a segment to be written, but for another caller's only until the deadline. If this
    /// returns `false`, the index no longer leads to the segment.
    async fn wait_until_usable(&self, segment: &Segment, deadline: Instant) -> bool {
        let is_joined = !segment.outcome.initialized() && segment.fetcher != self.caller;
        if is_joined && timeout_at(deadline, segment.outcome.wait()).await.is_err() {
            // The first caller to give up plans the objects again, and the others join that fetch.
            self.cache.0.segments.lock().unlist(segment.number);
            return false;
        }
        let Some(body) = segment.outcome.wait().await else { return false };
        if let Some(bundle) = body.bundle.as_ref().filter(|bundle| bundle.is_tampered_with()) {
            self.cache.0.bundles.discard(bundle);
            self.cache.discard(segment);
            return false;
        }
        let is_unchanged = body.is_unchanged();
        if !is_unchanged {
            self.cache.discard_damaged(segment, &damaged());
        }
        is_unchanged
    }

    pub(crate) fn keeps_failing(&self) -> Error {
        let folder = self.cache.0.folder.display();
        Error::unavailable(format!(
            "contents keep getting lost on their way into {folder}; try again, and check that disk"
        ))
    }
}
