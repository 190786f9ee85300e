//! Fetches planned segments. Each is unpacked, verified and written, with one call, as soon as
//! its last object has arrived, while later ones are still on the wire.

use std::cell::RefCell;
use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use trunkline_model::{ContentId, DamagedObject, ObjectId, Unpacked};
use trunkline_protocol::{Error, PackedObject, Result, Stream};

use crate::cache::IN_FLIGHT_KIB_MAX;
use crate::inventory::{Key, Plan};
use crate::segment::{BLOCK_BYTES, Segment, Slot, Table};
use crate::{Contents, NodeCache, large};

/// Plain bytes in one request. Several are under way at once, so more do not add round trips.
const REQUEST_BYTES_MAX: u64 = 64 << 20;
const REQUESTS_AT_ONCE: usize = 4;
/// What an object costs on the wire beside its packed form: its id and two lengths.
const FRAMING_BYTES: usize = 35;

thread_local! {
    /// Reused, because faulting in fresh memory costs as much as decompressing into it.
    static PLAIN: RefCell<Vec<u8>> = RefCell::default();
}

/// The duty to write a planned segment. Dropping it undone fails all who wait for the segment.
pub(crate) struct Duty {
    cache: NodeCache,
    pub segment: Arc<Segment>,
}

impl Duty {
    /// Ends the duty well.
    pub fn complete(self, table: Table, file_bytes: u64) {
        // Under the lock, so that whoever wakes finds the chunks of a large file entered.
        let mut inventory = self.cache.0.inventory.lock();
        self.segment.outcome.set(Ok(table)).expect("a segment has one duty");
        inventory.complete(&self.segment, file_bytes);
    }
}

impl Drop for Duty {
    fn drop(&mut self) {
        if !self.segment.outcome.initialized() {
            self.cache.discard(&self.segment);
            let _ = self.segment.outcome.set(Err(Error::unavailable("its fetch failed")));
        }
    }
}

/// One segment of a request.
struct Part {
    duty: Duty,
    ids: Vec<ObjectId>,
    packed: Vec<Option<Bytes>>,
    lacking: usize,
}

#[derive(Default)]
struct Request {
    parts: Vec<Part>,
    bytes: u64,
}

/// Starts filling the plans, and gives the bytes that crossed the wire. The work goes on if the
/// caller stops waiting, since others may have joined it.
pub(crate) fn start(contents: &Contents, plans: Vec<Plan>) -> BoxFuture<'static, Result<u64>> {
    if plans.is_empty() {
        return std::future::ready(Ok(0)).boxed();
    }
    let (mut requests, mut wholes) = (Vec::<Request>::new(), Vec::<(ContentId, Duty)>::new());
    for Plan { segment, keys, bytes } in plans {
        let duty = Duty { cache: contents.cache.clone(), segment };
        let mut ids = Vec::with_capacity(keys.len());
        for key in &keys {
            if let Key::Object(id) = key {
                ids.push(*id);
            }
        }
        if let [Key::Whole(content)] = keys[..] {
            wholes.push((content, duty));
            continue;
        }
        if requests.last().is_none_or(|last| last.bytes >= REQUEST_BYTES_MAX) {
            requests.push(Request::default());
        }
        let request = requests.last_mut().expect("one was just made");
        request.bytes += bytes;
        request.parts.push(Part { duty, packed: vec![None; ids.len()], lacking: ids.len(), ids });
    }
    let contents = contents.clone();
    let task = tokio::spawn(async move {
        let fills: Vec<_> = requests.into_iter().map(|request| fill(&contents, request)).collect();
        let small = stream::iter(fills).buffer_unordered(REQUESTS_AT_ONCE);
        let small = small.try_fold(0, async |sum, bytes| Ok(sum + bytes)).boxed();
        let outcomes = join_all([small, large::fill(&contents, wholes).boxed()]).await;
        outcomes.into_iter().sum()
    });
    task.map(|ended| ended.unwrap_or_else(|_| Err(stopped()))).boxed()
}

async fn fill(contents: &Contents, Request { parts, bytes }: Request) -> Result<u64> {
    let _room = reserve(&contents.cache, bytes).await;
    let ids: Vec<_> = parts.iter().flat_map(|part| &part.ids).copied().collect();
    let slots = parts.iter().enumerate().flat_map(|(index, part)| {
        part.ids.iter().enumerate().map(move |(slot, id)| (*id, (index, slot)))
    });
    let mut awaited: HashMap<_, _> = slots.collect();
    let mut parts: Vec<_> = parts.into_iter().map(Some).collect();
    let (mut answer, mut writes) = (Answer::new(contents, ids), JoinSet::new());
    while let Some(batch) = answer.next().await? {
        for PackedObject { id, packed } in batch {
            let Some((index, slot)) = awaited.remove(&id) else { continue };
            let part = parts[index].as_mut().expect("it lacked this object");
            part.packed[slot] = Some(packed);
            part.lacking -= 1;
            if let Some(part) = parts[index].take_if(|part| part.lacking == 0) {
                let (cache, contents) = (contents.cache.clone(), contents.clone());
                writes.spawn(async move { cache.compute(move || write(&contents, part)).await });
            }
        }
    }
    if let Some(id) = awaited.keys().next() {
        return Err(left_out(*id));
    }
    while let Some(written) = writes.join_next().await {
        written.map_err(|_| stopped())??;
    }
    Ok(answer.wire_bytes)
}

fn write(contents: &Contents, Part { duty, ids, packed, .. }: Part) -> Result<()> {
    PLAIN.with_borrow_mut(|plain| {
        plain.clear();
        let mut table = Table { trunk: contents.trunk, whole: None, slots: Vec::new() };
        for (id, packed) in ids.into_iter().zip(packed.into_iter().flatten()) {
            let offset = plain.len();
            let kind = Unpacked::verify_onto(id, &packed, plain).map_err(arrived_damaged)?;
            let size = (plain.len() - offset) as u32;
            table.slots.push(Slot { id, kind, offset: offset as u64, size });
            plain.resize(plain.len().next_multiple_of(BLOCK_BYTES as usize), 0);
        }
        plain.extend(table.trailer());
        let written = duty.segment.create().and_then(|mut file| {
            file.write_all(plain)?;
            duty.segment.seal(&file)
        });
        duty.complete(table, written.map_err(|cause| contents.cache.disk_error(&cause))?);
        Ok(())
    })
}

/// Waits until this many more bytes may be in flight.
pub(crate) async fn reserve(cache: &NodeCache, bytes: u64) -> OwnedSemaphorePermit {
    let kib = bytes.div_ceil(1024).min(IN_FLIGHT_KIB_MAX.into()) as u32;
    let room = cache.0.in_flight_kib.clone().acquire_many_owned(kib).await;
    room.expect("the semaphore is never closed")
}

/// The objects that upstream sends, counted.
pub(crate) struct Answer {
    batches: Stream<Vec<PackedObject>>,
    pub wire_bytes: u64,
}

impl Answer {
    pub fn new(contents: &Contents, ids: Vec<ObjectId>) -> Self {
        Answer { batches: contents.upstream.objects(ids), wire_bytes: 0 }
    }

    pub async fn next(&mut self) -> Result<Option<Vec<PackedObject>>> {
        let Some(batch) = self.batches.try_next().await? else { return Ok(None) };
        let bytes: usize = batch.iter().map(|object| object.packed.len() + FRAMING_BYTES).sum();
        self.wire_bytes += bytes as u64;
        metrics::counter!("trunkline_cache_upstream_objects_total", "source" => "region")
            .increment(batch.len() as u64);
        metrics::counter!("trunkline_cache_upstream_bytes_total", "source" => "region")
            .increment(bytes as u64);
        Ok(Some(batch))
    }
}

pub(crate) fn arrived_damaged(cause: DamagedObject) -> Error {
    Error::unavailable(format!("the server sent bad bytes: {cause}; try again"))
}

pub(crate) fn left_out(id: ObjectId) -> Error {
    Error::unavailable(format!("the server's answer left out object {id}; try again"))
}

fn stopped() -> Error {
    Error::unavailable("the node cache is stopping; try again")
}
