//! The connection to one folder or bucket.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use trunkline_model::Object;

use super::circuit_breaker::CircuitBreaker;
use super::config::Backend;
use super::endpoints::EndpointPool;
use super::folder::Folder;
use super::guard::{BucketGuard, Guard};
use super::hidden_copies::BucketClient;
use super::keys::KnownTombstones;
use super::transfer::{FIRST_WINDOW, SOLE_ENDPOINT_HEDGE_AFTER, Transfer};
use super::upload_budget::UploadBudget;
use super::window::Window;
use super::{Area, Error, failure, staging};

/// Clones share the concurrency limits. Requests beyond those
/// limits wait in order.
#[derive(Clone)]
pub(super) struct SingleStore {
    pub(super) reads: Arc<RequestPool>,
    writes: Arc<RequestPool>,
    /// Writes for which somebody waits, and which must not queue behind the backlog of write-behind.
    urgent_writes: Arc<RequestPool>,
    /// Multipart writes take many times longer. In the pool of plain writes they would look
    /// stalled, and be hedged.
    pub(super) multipart_writes: Arc<RequestPool>,
    urgent_multipart_writes: Arc<RequestPool>,
    /// A probe must not queue behind other requests, or a busy store would look silent.
    probes: Arc<RequestPool>,
    pub(super) circuit_breaker: Option<Arc<CircuitBreaker>>,
    pub(super) folder: Option<Arc<Folder>>,
    pub(super) bucket_guard: Option<Arc<BucketGuard>>,
    pub(super) bucket_clients: Arc<[Arc<BucketClient>]>,
    pub(super) known_tombstones: Arc<parking_lot::RwLock<KnownTombstones>>,
    pub(super) reads_older_keys: bool,
    /// Each put holds this for reading, so that an erasure can wait for the puts that began before it.
    /// Its value is the number of tombstones at the last such wait.
    pub(super) puts_under_way: Arc<tokio::sync::RwLock<usize>>,
    /// Which weeks of staging are [reopened](super::reopened). That is settled before a trunk's first put.
    pub(super) reopened_weeks: Arc<parking_lot::Mutex<BTreeMap<u64, bool>>>,
    /// The week that this connection has last marked as [begun](staging::BEGUN).
    begun_week: Arc<parking_lot::Mutex<Option<u64>>>,
    pub(super) location: u64,
    plain_put_bytes_max: usize,
    /// Only a transfer has one.
    upload_budget: Option<Arc<UploadBudget>>,
}

/// Limits the concurrency of one kind of request, so that a backlog of writes does not delay reads.
pub(super) struct RequestPool {
    endpoints: EndpointPool,
    pub(super) window: Window,
    transfer: Option<Transfer>,
}

impl RequestPool {
    pub(super) async fn call<T, F>(
        &self,
        request: impl Fn(Arc<dyn ObjectStore>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        if let Some(transfer) = &self.transfer {
            return transfer.call(&self.window, &self.endpoints, request).await;
        }
        let mut place = self.window.enter().await;
        let answer = self.endpoints.call(request).await;
        place.has_succeeded = answer.is_ok();
        answer.inspect_err(failure::report)
    }
}

impl SingleStore {
    /// A store made of the given endpoints. All must serve the same objects and put them
    /// atomically.
    pub(super) fn behind(endpoints: Vec<Arc<dyn ObjectStore>>) -> Self {
        Self::new(Backend::behind(endpoints))
    }

    /// A folder has got its guard when it was opened.
    pub(super) fn guarded(backend: Backend, guard: &Arc<dyn Guard>) -> Self {
        let bucket_guard = backend.folder.is_none().then(|| BucketGuard::new(guard.clone()).into());
        SingleStore { bucket_guard, ..Self::new(backend) }
    }

    pub(super) fn new(backend: Backend) -> Self {
        Self::with_pools(backend, false)
    }

    pub(super) fn with_pools(backend: Backend, is_transfer: bool) -> Self {
        let pool = |size_min, size_max| {
            // Hedging helps on a network, but on a local disk the second request would only queue.
            let mut endpoints = EndpointPool::new(&backend.endpoints, backend.folder.is_none());
            if is_transfer && backend.endpoints.len() == 1 {
                endpoints.hedge_after_min = SOLE_ENDPOINT_HEDGE_AFTER;
            }
            let window = match is_transfer {
                true => Window::starting_at(FIRST_WINDOW, size_max),
                false => Window::new(size_min, size_max),
            };
            Arc::new(RequestPool {
                endpoints,
                window,
                transfer: is_transfer.then(Transfer::default),
            })
        };
        let (reads_max, writes_max) = (backend.reads_max, backend.writes_max);
        SingleStore {
            location: 0,
            reads: pool(reads_max, reads_max),
            // Only write-behind has a backlog that is offered again for as long as it takes.
            writes: pool(1, writes_max),
            multipart_writes: pool(1, writes_max),
            urgent_writes: pool(writes_max, writes_max),
            urgent_multipart_writes: pool(writes_max, writes_max),
            probes: pool(1, 1),
            circuit_breaker: (!is_transfer).then(|| Arc::new(CircuitBreaker::new())),
            folder: backend.folder.map(Arc::new),
            bucket_guard: None,
            bucket_clients: backend.bucket_clients.into(),
            known_tombstones: Arc::default(),
            reads_older_keys: false,
            puts_under_way: Arc::default(),
            reopened_weeks: Arc::default(),
            begun_week: Arc::default(),
            plain_put_bytes_max: backend.plain_put_bytes_max,
            upload_budget: is_transfer.then(Arc::default),
        }
    }

    pub(super) async fn put_in(
        &self,
        area: Area,
        object: &Object,
        is_urgent: bool,
    ) -> Result<(), Error> {
        let Some(key) = self.key_to_write(area, object.id()) else { return Ok(()) };
        self.write(&key, object.packed(), is_urgent).await?;
        count_written(1, object.packed().len());
        Ok(())
    }

    /// Checks the guard, or else reads a key that does not exist.
    pub(super) async fn probe(&self) -> Result<(), Error> {
        if self.folder.is_none() && self.bucket_guard.is_none() {
            return self.get_through(&self.probes, "probe").await.map(drop);
        }
        let (reads, urgent_multipart_writes) = (self.probes.clone(), self.probes.clone());
        SingleStore { reads, urgent_multipart_writes, ..self.clone() }.check_guard().await
    }

    pub(super) async fn get_named(&self, name: &str) -> Result<Option<Bytes>, Error> {
        match &self.folder {
            Some(folder) => folder.get_named(name).await,
            None => self.get_through(&self.reads, name).await,
        }
    }

    async fn get_through(&self, pool: &RequestPool, name: &str) -> Result<Option<Bytes>, Error> {
        let key = &Path::from(name);
        let read = |store: Arc<dyn ObjectStore>| async move {
            match failure::get_if_present(&*store, key).await? {
                None => Ok(None),
                Some(found) => found.bytes().await.map(Some),
            }
        };
        pool.call(read).await
    }

    pub(super) async fn put_named(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.write(name, &bytes, true).await
    }

    pub(super) async fn list_named(&self, folder: &str) -> Result<Vec<String>, Error> {
        if let Some(own) = &self.folder {
            return own.list(folder).await;
        }
        let folder = &Path::from(folder);
        let list = |store: Arc<dyn ObjectStore>| async move {
            store.list_with_delimiter(Some(folder)).await
        };
        // A listing is as slow as a multipart write, and would look stalled in another pool.
        let found = self.urgent_multipart_writes.call(list).await?;
        let paths = found.objects.iter().map(|it| &it.location).chain(&found.common_prefixes);
        Ok(paths.filter_map(|path| Some(path.filename()?.to_owned())).collect())
    }

    pub(super) async fn delete_named(&self, name: &str) -> Result<(), Error> {
        if let Some(folder) = &self.folder {
            return folder.delete_named(name).await;
        }
        let key = &Path::from(name);
        let delete = |store: Arc<dyn ObjectStore>| async move {
            match store.delete(key).await {
                Err(cause) if failure::is_absence(&cause) => Ok(()),
                outcome => outcome,
            }
        };
        self.urgent_multipart_writes.call(delete).await
    }

    pub(super) async fn put_all_in(
        &self,
        area: Area,
        objects: Vec<Object>,
        is_urgent: bool,
    ) -> Result<(), Error> {
        if let Area::Staging(week) = area
            && self.is_reopened(week).await?
        {
            self.put_batch(Area::Permanent, objects.clone(), is_urgent).await?;
        }
        self.put_batch(area, objects, is_urgent).await
    }

    async fn put_batch(
        &self,
        area: Area,
        objects: Vec<Object>,
        is_urgent: bool,
    ) -> Result<(), Error> {
        let _under_way = self.puts_under_way.read().await;
        if let Some(folder) = &self.folder {
            let file = |it: &Object| Some((self.key_to_write(area, it.id())?, it.packed().clone()));
            let files = Vec::from_iter(objects.iter().filter_map(file));
            let (count, bytes) = (files.len(), files.iter().map(|(_, bytes)| bytes.len()).sum());
            return folder.put_all(area, files).await.inspect(|()| count_written(count, bytes));
        }
        if let Area::Staging(week) = area
            && *self.begun_week.lock() != Some(week)
            && objects.iter().any(|object| object.packed().len() > self.plain_put_bytes_max)
        {
            let mark = format!("{}/{week}/{}", staging::PREFIX, staging::BEGUN);
            self.put_named(&mark, Bytes::new()).await?;
            *self.begun_week.lock() = Some(week);
        }
        let puts = stream::iter(objects)
            .map(|object| async move { self.put_in(area, &object, is_urgent).await });
        puts.buffer_unordered(self.writes.window.size_max).try_collect().await
    }

    async fn write(&self, key: &str, bytes: &Bytes, is_urgent: bool) -> Result<(), Error> {
        match &self.upload_budget {
            Some(budget) => {
                Box::pin(budget.run(bytes.len(), self.write_now(key, bytes, is_urgent))).await
            }
            None => self.write_now(key, bytes, is_urgent).await,
        }
    }

    /// Writes one key. Large values use a multipart upload, because on some stores an interrupted
    /// plain put deletes the existing value.
    async fn write_now(&self, key: &str, bytes: &Bytes, is_urgent: bool) -> Result<(), Error> {
        if let Some(folder) = self.folder.as_ref().filter(|folder| folder.is_guarded()) {
            return folder.put_named(key, bytes.clone()).await;
        }
        let (plain_pool, multipart_pool) = match is_urgent {
            false => (&self.writes, &self.multipart_writes),
            true => (&self.urgent_writes, &self.urgent_multipart_writes),
        };
        let key = &Path::from(key);
        if bytes.len() <= self.plain_put_bytes_max {
            let put = |store: Arc<dyn ObjectStore>| async move {
                store.put(key, bytes.clone().into()).await
            };
            return plain_pool.call(put).await.map(drop);
        }
        let upload = |store: Arc<dyn ObjectStore>| async move {
            // The upload is never aborted, even after an error, because that could delete a
            // completed version.
            let mut upload = store.put_multipart(key).await?;
            upload.put_part(bytes.clone().into()).await?;
            upload.complete().await
        };
        multipart_pool.call(upload).await.map(drop)
    }
}

fn count_written(objects: usize, bytes: usize) {
    counter!("trunkline_store_writes_total").increment(objects as u64);
    counter!("trunkline_store_written_bytes_total").increment(bytes as u64);
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use trunkline_model::{Mode, pack_content};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_staged_multipart_write_does_not_queue_behind_landed_ones() {
        let wait_put_per_call = Duration::from_millis(100);
        let slow = ThrottleConfig { wait_put_per_call, ..Default::default() };
        let store = SingleStore::behind(vec![Arc::new(ThrottledStore::new(InMemory::new(), slow))]);
        let store = SingleStore { plain_put_bytes_max: 0, ..store };
        let object = |n: usize| pack_content(&n.to_be_bytes(), Mode::File).1.remove(0);
        let landed = Vec::from_iter((0..4 * store.writes.window.size_max).map(object));
        let backlog =
            join_all(landed.iter().map(|object| store.put_in(Area::Permanent, object, false)));
        // The clock is paused, so this sleep ends only once every other put is queued.
        let stage = async {
            tokio::time::sleep(Duration::from_millis(1)).await;
            store.put_all_in(Area::Staging(1), vec![object(0)], true).await
        };
        tokio::select! {
            biased;
            _ = backlog => panic!("staging came last"),
            staged = stage => staged.unwrap(),
        }
    }

    /// The store does one write at a time, and also finishes those that the client has given up.
    #[tokio::test(start_paused = true)]
    async fn a_backlog_drains_into_a_store_that_is_too_slow_for_all_requests_at_once() {
        const COUNT: u32 = 2000;
        const WRITE_TIME: Duration = Duration::from_millis(300);
        let store = SingleStore::behind(vec![Arc::new(InMemory::new())]);
        let disk = Arc::new(tokio::sync::Mutex::new(()));
        let write = |_| {
            let disk = disk.clone();
            let work = tokio::spawn(async move {
                let _turn = disk.lock().await;
                tokio::time::sleep(WRITE_TIME).await;
            });
            async { work.await.map_err(object_store::Error::from) }
        };
        let put = |_| async { while store.writes.call(write).await.is_err() {} };
        let backlog = tokio::time::timeout(3 * COUNT * WRITE_TIME, join_all((0..COUNT).map(put)));
        backlog.await.expect("the store worked only for requests that had been given up");

        // Once the store is quick again, the pool sends as many requests at once as before.
        let quick = |_| async {
            tokio::time::sleep(WRITE_TIME).await;
            Ok(())
        };
        let rest = join_all((0..COUNT).map(|_| store.writes.call(quick)));
        tokio::time::timeout(COUNT * WRITE_TIME / 50, rest).await.unwrap();
    }
}
