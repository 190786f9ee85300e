//! Writes planned segments, from bundles and from upstream.
//!
//! A segment is unpacked, verified and written as soon as its last object has arrived, while the
//! objects of later segments are still on their way.

use std::cell::RefCell;
use std::io::Write;

use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, join, join_all};
use trunkline_model::{ObjectId, UnpackedObject};
use trunkline_protocol::{Error, PackedObject, Result};

use crate::CachedContents;
use crate::bundles::BundledObject;
use crate::download::{Download, arrived_damaged, check_size, compute, left_out, reserve, sum};
use crate::large::{self, LargeFile};
use crate::limits::{BLOCK_BYTES, REQUEST_BYTES_MAX, REQUESTS_AT_ONCE, SMALL_OBJECT_BYTES_MAX};
use crate::pending_segment::PendingSegment;
use crate::segment::{SegmentBody, Slot, SlotStorage};
use crate::segment_index::{Key, SegmentPlan, Wanted};

thread_local! {
    /// Reused, because faulting in fresh memory costs as much as decompressing into it.
    static BUFFERS: RefCell<[Vec<u8>; 2]> = RefCell::default();
}

/// Where objects may come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sources {
    BundlesAndUpstream,
    UpstreamOnly,
}

/// A segment whose objects are being collected.
struct IncomingSegment {
    pending: PendingSegment,
    objects: Vec<IncomingObject>,
    awaited_count: usize,
    bytes: u64,
}

struct IncomingObject {
    id: ObjectId,
    expected_size: Option<u64>,
    packed: PackedBytes,
}

enum PackedBytes {
    Awaited,
    Arrived(Bytes),
    Bundled(BundledObject),
}

/// The segments whose missing objects are asked for together.
#[derive(Default)]
struct Request {
    segments: Vec<IncomingSegment>,
    bytes: u64,
}

/// Starts writing the planned segments. The result gives the bytes that crossed the network. The
/// work on a segment goes on for as long as any caller waits for it.
pub(crate) fn start(
    contents: &CachedContents,
    plans: Vec<SegmentPlan>,
    sources: Sources,
) -> BoxFuture<'static, Result<u64>> {
    if plans.is_empty() {
        return std::future::ready(Ok(0)).boxed();
    }
    let (mut requests, mut large_files) = (Vec::<Request>::new(), Vec::new());
    for SegmentPlan { segment, wanted, bytes } in plans {
        let pending = PendingSegment { cache: contents.cache.clone(), segment };
        if let [Wanted { key: Key::LargeFile(content), size: Some(size) }] = wanted[..] {
            large_files.push(LargeFile { content, size, pending });
            continue;
        }
        let incoming = |one: &Wanted| {
            let Key::Object(id) = one.key else { unreachable!("a large file has its own segment") };
            IncomingObject { id, expected_size: one.size, packed: PackedBytes::Awaited }
        };
        let objects = wanted.iter().map(incoming).collect();
        if requests.last().is_none_or(|last| last.bytes >= REQUEST_BYTES_MAX) {
            requests.push(Request::default());
        }
        let request = requests.last_mut().expect("one was just made");
        request.bytes += bytes;
        let awaited_count = wanted.len();
        request.segments.push(IncomingSegment { pending, objects, awaited_count, bytes });
    }
    let contents = contents.clone();
    let task = tokio::spawn(async move {
        let fetch_one = |request| fetch(&contents, request, sources).boxed();
        let small = sum(requests.into_iter().map(fetch_one).collect(), REQUESTS_AT_ONCE);
        let (small, large) = join(small, large::fetch(&contents, large_files).boxed()).await;
        Ok(small? + large?)
    });
    let stopped = |_| Err(Error::unavailable("the node cache is stopping; try again"));
    task.map(move |ended| ended.unwrap_or_else(stopped)).boxed()
}

async fn fetch(contents: &CachedContents, request: Request, sources: Sources) -> Result<u64> {
    let (mut left, mut received_bytes) = (request.segments, 0);
    // This comes before any room is reserved, since a delivery may be waiting for that room.
    if sources == Sources::BundlesAndUpstream {
        let ids = left.iter().flat_map(|segment| &segment.objects).map(|object| object.id);
        contents.wait_for_deliveries(ids.collect(), request.bytes).await;
    }
    while !left.is_empty() {
        let room = reserve(contents, left.iter().map(|segment| segment.bytes).collect()).await;
        let segments = left.drain(..room.count).collect();
        received_bytes += fetch_segments(contents, segments, sources).await?;
    }
    Ok(received_bytes)
}

async fn fetch_segments(
    contents: &CachedContents,
    mut segments: Vec<IncomingSegment>,
    sources: Sources,
) -> Result<u64> {
    segments.retain(|segment| !segment.pending.is_abandoned());
    if contents.payer().is_some() {
        let (shared, bytes) = (contents.clone(), segments.iter().map(|it| it.bytes).sum());
        compute(move || shared.cache.make_room_in_share(shared.payer(), bytes)).await;
    }
    if sources == Sources::BundlesAndUpstream {
        segments.iter_mut().for_each(|segment| find_in_bundles(contents, segment));
    }
    let (mut ids, mut awaited, mut writes) = (Vec::new(), HashMap::default(), Vec::new());
    for (index, segment) in segments.iter().enumerate() {
        for (slot, object) in segment.objects.iter().enumerate() {
            if matches!(object.packed, PackedBytes::Awaited) {
                ids.push(object.id);
                awaited.insert(object.id, (index, slot));
            }
        }
    }
    let mut write_if_complete = |segment: &mut Option<IncomingSegment>| {
        if let Some(segment) = segment.take_if(|segment| segment.awaited_count == 0) {
            let contents = contents.clone();
            writes.push(compute(move || write(&contents, segment)));
        }
    };
    let mut segments: Vec<_> = segments.into_iter().map(Some).collect();
    segments.iter_mut().for_each(&mut write_if_complete);
    let mut download = Download::start(contents, ids);
    while let Some(batch) = download.next().await? {
        for PackedObject { id, packed } in batch {
            let Some((index, slot)) = awaited.remove(&id) else { continue };
            let segment = segments[index].as_mut().expect("the segment awaited this object");
            segment.objects[slot].packed = PackedBytes::Arrived(packed);
            segment.awaited_count -= 1;
            write_if_complete(&mut segments[index]);
        }
    }
    if let Some(id) = awaited.keys().next() {
        return Err(left_out(*id));
    }
    join_all(writes).await.into_iter().collect::<Result<()>>()?;
    Ok(download.received_bytes)
}

fn find_in_bundles(contents: &CachedContents, segment: &mut IncomingSegment) {
    let ids = segment.objects.iter().map(|object| object.id);
    let found = contents.cache.0.bundles.find(contents.trunk, ids);
    for (object, bundled) in segment.objects.iter_mut().zip(found) {
        if let Some(bundled) = bundled {
            object.packed = PackedBytes::Bundled(bundled);
            segment.awaited_count -= 1;
        }
    }
    let hits = segment.objects.len() - segment.awaited_count;
    metrics::counter!("trunkline_cache_hits_total").increment(hits as u64);
}

/// If a bundle turns out to be damaged, the segment is left unwritten, and its users try again.
fn write(contents: &CachedContents, segment: IncomingSegment) -> Result<()> {
    let (cache, IncomingSegment { pending, objects, .. }) = (&contents.cache, segment);
    BUFFERS.with_borrow_mut(|[plain, scratch]| {
        plain.clear();
        let bundled = Vec::from_iter(objects.iter().filter_map(|object| match &object.packed {
            PackedBytes::Bundled(bundled) => Some(bundled),
            _ => None,
        }));
        let (mut batch, mut batch_index) = (cache.0.bundles.read(&bundled, scratch), 0);
        let source = bundled.first().map(|first| first.bundle.clone());
        let (count, mut arrived) = (objects.len(), Vec::new());
        let mut slots = Vec::with_capacity(count);
        for &IncomingObject { id, expected_size, ref packed } in &objects {
            let start = plain.len();
            let kind = match packed {
                PackedBytes::Awaited => unreachable!("a segment is written once it is complete"),
                PackedBytes::Arrived(packed) => {
                    check_size(id, UnpackedObject::stated_len(packed), expected_size)?;
                    arrived.push(PackedObject { id, packed: packed.clone() });
                    UnpackedObject::verify_onto(id, packed, plain).map_err(arrived_damaged)?
                }
                PackedBytes::Bundled(_) => {
                    batch_index += 1;
                    let Some(kind) = batch.unpack_onto(batch_index - 1, plain) else { continue };
                    // Only now is it known that the bundle is not to blame for a wrong size.
                    check_size(id, Some(plain.len() - start), expected_size)?;
                    kind
                }
            };
            let size = (plain.len() - start) as u32;
            slots.push(Slot { id, kind, size, storage: store_last_object(contents, plain, start) });
        }
        let bundle = cache.write_bundle(contents.trunk, &arrived, scratch).or(source);
        if slots.len() < count {
            return Ok(());
        }
        let disk_error = |cause| cache.disk_error(&cause);
        let (mut file, memory_file) =
            cache.segment_file(plain.len() as u64, contents.payer()).map_err(disk_error)?;
        file.write_all(plain).map_err(disk_error)?;
        let stamp = file.metadata().map_err(disk_error)?.into();
        let is_large_file = false;
        pending.complete(SegmentBody { file, memory_file, stamp, is_large_file, slots, bundle });
        Ok(())
    })
}

/// Moves the object at the end of `plain` into a memory file, or pads it for the segment's file.
fn store_last_object(contents: &CachedContents, plain: &mut Vec<u8>, start: usize) -> SlotStorage {
    let object = &plain[start..];
    let memory =
        contents.cache.0.memory.as_ref().filter(|_| object.len() as u64 > SMALL_OBJECT_BYTES_MAX);
    if let Some((_, file)) = memory.and_then(|memory| memory.write(object, contents.payer())) {
        plain.truncate(start);
        return SlotStorage::OwnFile(file);
    }
    plain.resize(plain.len().next_multiple_of(BLOCK_BYTES as usize), 0);
    SlotStorage::Offset(start as u64)
}
