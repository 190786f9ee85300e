//! The blob store: one object for each id, in its packed form.

mod circuit_breaker;
mod config;
mod endpoints;
mod failure;
mod folder;
mod mark;
mod read;
mod revocations;
mod staging;
mod window;

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use trunkline_model::{DamagedObject, Object, ObjectId};

use circuit_breaker::CircuitBreaker;
use config::Backend;
pub use config::{Config, S3Config};
use endpoints::EndpointPool;
use folder::Folder;
pub use read::ReadResult;
pub use revocations::StoredRevocations;
use window::Window;

/// The prefix of the records that bootstrapping a trunk leaves in its blob store.
pub const FOUNDERS: &str = "founders";

/// Why the blob store gave no answer. An object that it lacks is not an error.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// The store cannot be opened as configured.
    #[error("the blob store's configuration is wrong: {0}")]
    Config(String),
    /// Every attempt failed or timed out.
    #[error("the blob store is unavailable ({0}); try again")]
    Unavailable(String),
    /// The store holds bytes that do not match this id.
    #[error("in the blob store, {0}; land a copy of the file with `--upload-all` to repair it")]
    Damaged(DamagedObject),
}

impl From<Error> for trunkline_protocol::Error {
    fn from(cause: Error) -> Self {
        Self::unavailable(cause.to_string())
    }
}

/// A part of the blob store. One object may have a copy in several areas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Area {
    /// The objects that are kept for good.
    Permanent,
    /// The objects that were staged in this week.
    Staging(u64),
}

impl Area {
    /// That week of staging, or the permanent area if there is no week.
    pub fn of_week(week: Option<u64>) -> Self {
        week.map_or(Area::Permanent, Area::Staging)
    }

    fn key(self, id: ObjectId) -> String {
        match self {
            Area::Permanent => BlobStore::key(id),
            Area::Staging(week) => format!("{}/{week}/{id}", staging::PREFIX),
        }
    }
}

/// A connection to the blob store. Clones share its concurrency limits. Requests beyond those
/// limits wait in order.
#[derive(Clone)]
pub struct BlobStore {
    reads: Arc<RequestPool>,
    writes: Arc<RequestPool>,
    /// Staged contents and named values. Somebody waits for these, so they must not queue behind the
    /// backlog of landed contents.
    urgent_writes: Arc<RequestPool>,
    /// Multipart writes take many times longer. In the pool of plain writes they would look
    /// stalled, and be hedged.
    multipart_writes: Arc<RequestPool>,
    urgent_multipart_writes: Arc<RequestPool>,
    circuit_breaker: Arc<CircuitBreaker>,
    folder: Option<Arc<Folder>>,
    plain_put_bytes_max: usize,
}

/// Limits the concurrency of one kind of request, so that a backlog of writes does not delay reads.
struct RequestPool {
    endpoints: EndpointPool,
    window: Window,
}

impl RequestPool {
    async fn call<T, F>(&self, request: impl Fn(Arc<dyn ObjectStore>) -> F) -> Result<T, Error>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let mut place = self.window.enter().await;
        let answer = self.endpoints.call(request).await;
        place.has_succeeded = answer.is_ok();
        answer.inspect_err(failure::report)
    }
}

impl BlobStore {
    /// Checks the configuration, and creates a local folder. It sends no request, so a node can
    /// start while the store is down.
    pub fn open(config: &Config) -> Result<Self, Error> {
        config.connect(Folder::open).map(Self::new)
    }

    /// Like [`Self::open`], for a node of a trunk that has been bootstrapped. A folder without
    /// [`FOUNDERS`] may be a bare mount point, so it is then unavailable: it takes no object, and it
    /// reports none as absent.
    pub fn open_for_node(config: &Config) -> Result<Self, Error> {
        config.connect(Folder::open_marked).map(Self::new)
    }

    /// A store made of the given endpoints. All must serve the same objects and put them
    /// atomically.
    pub fn behind(endpoints: Vec<Arc<dyn ObjectStore>>) -> Self {
        let concurrency = S3Config::default_requests_max();
        Self::new(Backend {
            endpoints,
            reads_max: concurrency,
            writes_max: concurrency,
            folder: None,
            plain_put_bytes_max: usize::MAX,
        })
    }

    fn new(backend: Backend) -> Self {
        let pool = |size_min, size_max| {
            // Hedging helps on a network, but on a local disk the second request would only queue.
            let endpoints = EndpointPool::new(&backend.endpoints, backend.folder.is_none());
            Arc::new(RequestPool { endpoints, window: Window::new(size_min, size_max) })
        };
        let (reads_max, writes_max) = (backend.reads_max, backend.writes_max);
        BlobStore {
            reads: pool(reads_max, reads_max),
            // Only the landed contents are a backlog that is offered again for as long as it takes.
            writes: pool(1, writes_max),
            multipart_writes: pool(1, writes_max),
            urgent_writes: pool(writes_max, writes_max),
            urgent_multipart_writes: pool(writes_max, writes_max),
            circuit_breaker: Arc::new(CircuitBreaker::new()),
            folder: backend.folder.map(Arc::new),
            plain_put_bytes_max: backend.plain_put_bytes_max,
        }
    }

    /// An object's key, relative to the folder or the bucket.
    pub fn key(id: ObjectId) -> String {
        format!("{:02x}/{id}", id.0[0])
    }

    /// How many reads may be under way at once. Asking for more only queues them.
    pub fn reads_max(&self) -> usize {
        self.reads.window.size_max
    }

    /// Stores the object durably, replacing any copy under its id, including a damaged one. An
    /// interrupted put never harms an existing copy.
    pub async fn put(&self, object: &Object) -> Result<(), Error> {
        self.put_in(Area::Permanent, object).await
    }

    async fn put_in(&self, area: Area, object: &Object) -> Result<(), Error> {
        let is_urgent = matches!(area, Area::Staging(_));
        self.write(&area.key(object.id()), object.packed(), is_urgent).await?;
        count_written(1, object.packed().len());
        Ok(())
    }

    /// Reads a value that has a name instead of a hash, such as a backup's index.
    pub async fn get_named(&self, name: &str) -> Result<Option<Bytes>, Error> {
        let key = &Path::from(name);
        let read = |store: Arc<dyn ObjectStore>| async move {
            match store.get(key).await {
                Err(cause) if failure::is_absence(&cause) => Ok(None),
                found => found?.bytes().await.map(Some),
            }
        };
        self.while_mounted(self.reads.call(read)).await
    }

    /// Runs a request that would otherwise take a bare mount point for an empty store.
    async fn while_mounted<T>(
        &self,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.check_mounted().await?;
        let answer = request.await?;
        self.check_mounted().await.map(|()| answer)
    }

    /// Durably replaces a named value. If the put is interrupted, either the old or the new value
    /// remains.
    ///
    /// A request that was repeated or given up can still arrive after a later put. So a name whose
    /// value changes may go back to any earlier value.
    pub async fn put_named(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        match &self.folder {
            // The general client would make the store's own folder again, if that has just gone.
            Some(folder) if folder.mark.is_required() => folder.put_named(name, bytes).await,
            _ => self.write(name, &bytes, true).await,
        }
    }

    /// The names of the values and subfolders directly inside a folder, without the folder's name.
    pub async fn list_named(&self, folder: &str) -> Result<Vec<String>, Error> {
        let folder = &Path::from(folder);
        let list = |store: Arc<dyn ObjectStore>| async move {
            store.list_with_delimiter(Some(folder)).await
        };
        // A listing is as slow as a multipart write, and would look stalled in another pool.
        let found = self.while_mounted(self.urgent_multipart_writes.call(list)).await?;
        let paths = found.objects.iter().map(|it| &it.location).chain(&found.common_prefixes);
        Ok(paths.filter_map(|path| Some(path.filename()?.to_owned())).collect())
    }

    /// Deletes a named value, if it exists.
    pub async fn delete_named(&self, name: &str) -> Result<(), Error> {
        let key = &Path::from(name);
        let delete = |store: Arc<dyn ObjectStore>| async move {
            match store.delete(key).await {
                Err(cause) if failure::is_absence(&cause) => Ok(()),
                outcome => outcome,
            }
        };
        self.urgent_multipart_writes.call(delete).await
    }

    /// Stores many objects. After an error, any of them may or may not have been stored.
    pub async fn put_all(&self, objects: Vec<Object>) -> Result<(), Error> {
        self.put_all_in(Area::Permanent, objects).await
    }

    /// Like [`Self::put_all`], for any area.
    pub async fn put_all_in(&self, area: Area, objects: Vec<Object>) -> Result<(), Error> {
        if let Some(folder) = &self.folder {
            let (count, bytes) = (objects.len(), objects.iter().map(|it| it.packed().len()).sum());
            return folder.put_all(area, objects).await.inspect(|()| count_written(count, bytes));
        }
        let puts =
            stream::iter(objects).map(|object| async move { self.put_in(area, &object).await });
        puts.buffer_unordered(self.writes.window.size_max).try_collect().await
    }

    /// Only a folder can be unmounted, and only there does [`Self::put_all`] gain from large batches.
    pub fn is_folder(&self) -> bool {
        self.folder.is_some()
    }

    /// Writes one key. Large values use a multipart upload, because on some stores an interrupted
    /// plain put deletes the existing value.
    async fn write(&self, key: &str, bytes: &Bytes, is_urgent: bool) -> Result<(), Error> {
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
        let store = BlobStore::behind(vec![Arc::new(ThrottledStore::new(InMemory::new(), slow))]);
        let store = BlobStore { plain_put_bytes_max: 0, ..store };
        let object = |n: usize| pack_content(&n.to_be_bytes(), Mode::File).1.remove(0);
        let landed = Vec::from_iter((0..4 * store.writes.window.size_max).map(object));
        let backlog = join_all(landed.iter().map(|object| store.put(object)));
        // The clock is paused, so this sleep ends only once every other put is queued.
        let stage = async {
            tokio::time::sleep(Duration::from_millis(1)).await;
            store.stage_all(1, vec![object(0)]).await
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
        let store = BlobStore::behind(vec![Arc::new(InMemory::new())]);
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
