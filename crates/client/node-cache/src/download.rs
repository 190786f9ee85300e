//! What all kinds of fetch share: receiving objects, checking their sizes, and unpacking them on other threads.

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;
use trunkline_model::{DamagedObject, ObjectId};
use trunkline_protocol::{Error, PackedObject, Result, Stream};

use crate::CachedContents;
use crate::in_flight::Reservation;
use crate::prewarm_gate::PrewarmPause;

/// What an object costs on the network beside its packed form: its id and two lengths.
const FRAMING_BYTES: usize = 35;

/// A job's quota is charged by the sizes that the job states, so a larger object is not unpacked.
pub(crate) fn check_size(
    id: ObjectId,
    size: Option<usize>,
    expected_size: Option<u64>,
) -> Result<()> {
    match (size, expected_size) {
        (Some(size), Some(expected)) if size as u64 > expected => Err(wrong_size(id, expected)),
        _ => Ok(()),
    }
}

/// Queues CPU-bound work at once, first in, first out. It runs even if nobody waits for it.
pub(crate) fn compute<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
    work: W,
) -> impl Future<Output = T> + use<T, W> {
    let (sender, outcome) = oneshot::channel();
    rayon::spawn_fifo(move || drop(sender.send(work())));
    outcome.map(|it| it.expect("a panic in the pool ends the process"))
}

/// Runs a few fetches at a time, and adds up their bytes.
pub(crate) async fn sum(fetches: Vec<BoxFuture<'_, Result<u64>>>, at_once: usize) -> Result<u64> {
    let (mut running, mut total) = (stream::iter(fetches).buffer_unordered(at_once), 0);
    while let Some(bytes) = running.try_next().await? {
        total += bytes;
    }
    Ok(total)
}

/// Waits until the caller may have at least the first of these parts in flight.
pub(crate) async fn reserve(contents: &CachedContents, part_bytes: Vec<u64>) -> Reservation {
    contents.cache.0.in_flight_bytes.reserve(&contents.caller, part_bytes).await
}

/// Whether a download may use other machines' node caches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    PeersFirst,
    Direct,
}

/// The objects that upstream sends for one request. They are counted as they arrive.
pub(crate) struct Download {
    batches: Stream<Vec<PackedObject>>,
    pub received_bytes: u64,
    _pauses_prewarming: Option<PrewarmPause>,
}

impl Download {
    pub fn start(contents: &CachedContents, ids: Vec<ObjectId>) -> Self {
        Self::start_on(contents, ids, Route::Direct)
    }

    pub fn start_on(contents: &CachedContents, ids: Vec<ObjectId>, route: Route) -> Self {
        metrics::counter!("trunkline_cache_misses_total").increment(ids.len() as u64);
        let batches = match route {
            _ if ids.is_empty() => stream::empty().boxed(),
            Route::PeersFirst => contents.upstream.objects_from_anywhere(ids),
            Route::Direct => contents.upstream.objects(ids),
        };
        let _pauses_prewarming = Some(contents.cache.0.prewarm_gate.pause());
        Download { batches, received_bytes: 0, _pauses_prewarming }
    }

    pub fn for_prewarming(batches: Stream<Vec<PackedObject>>) -> Self {
        Download { batches, received_bytes: 0, _pauses_prewarming: None }
    }

    pub async fn next(&mut self) -> Result<Option<Vec<PackedObject>>> {
        let Some(batch) = self.batches.try_next().await? else { return Ok(None) };
        self.received_bytes += wire_bytes(&batch);
        Ok(Some(batch))
    }
}

/// Adds a batch that has arrived from this source to the metrics, and gives its bytes.
pub fn count_download(source: &'static str, batch: &[PackedObject]) -> u64 {
    let bytes = wire_bytes(batch);
    metrics::counter!("trunkline_cache_upstream_objects_total", "source" => source)
        .increment(batch.len() as u64);
    metrics::counter!("trunkline_cache_upstream_bytes_total", "source" => source).increment(bytes);
    bytes
}

fn wire_bytes(batch: &[PackedObject]) -> u64 {
    batch.iter().map(|object| (object.packed.len() + FRAMING_BYTES) as u64).sum()
}

pub(crate) fn arrived_damaged(cause: DamagedObject) -> Error {
    Error::unavailable(format!("the server sent bad bytes: {cause}; try again"))
}

pub(crate) fn left_out(id: ObjectId) -> Error {
    Error::unavailable(format!("the server's answer left out object {id}; try again"))
}

pub(crate) fn wrong_size(id: ObjectId, size: u64) -> Error {
    Error::invalid(format!(
        "content {id} is not a file of {size} bytes, as the trunk says; run `trunkline verify`"
    ))
}
