//! A blob store that can be down, flaky or silent. It keeps whatever it has acknowledged.

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use trunkline_model::ObjectId;
use trunkline_store::BlobStore;

const DOOR_COUNT: usize = 3;

/// How the blob store treats requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreHealth {
    /// It answers within a few milliseconds.
    Up,
    /// It refuses at once.
    Down,
    /// It is slow, so that puts overtake each other, and many fail before or after they are done.
    Flaky,
    /// It answers nothing until it is better.
    Silent,
}

#[derive(Debug)]
pub(crate) struct Store {
    objects: InMemory,
    ids: Mutex<HashSet<ObjectId>>,
    pub health: Mutex<StoreHealth>,
    random: Mutex<StdRng>,
}

impl Store {
    pub fn new(seed: u64) -> Arc<Self> {
        let (health, random) = (StoreHealth::Up.into(), StdRng::seed_from_u64(seed).into());
        Arc::new(Store { objects: InMemory::new(), ids: Mutex::default(), health, random })
    }

    /// The real client, with its retries and hedges.
    pub fn connect(self: &Arc<Self>) -> BlobStore {
        BlobStore::behind(vec![self.clone(); DOOR_COUNT])
    }

    pub fn holds(&self, id: ObjectId) -> bool {
        self.ids.lock().contains(&id)
    }

    /// A request's way there, or its answer's way back.
    async fn travel(&self) -> Result<()> {
        while *self.health.lock() == StoreHealth::Silent {
            sleep(Duration::from_millis(200)).await;
        }
        let (delay_ms_max, failures) = match *self.health.lock() {
            StoreHealth::Flaky => (300, 0.4),
            StoreHealth::Down => (2, 1.0),
            _ => (4, 0.0),
        };
        let delay_ms = self.random.lock().random_range(0..delay_ms_max);
        sleep(Duration::from_millis(delay_ms)).await;
        if self.random.lock().random_bool(failures) {
            return Err(object_store::Error::Generic {
                store: "simulated",
                source: "reset".into(),
            });
        }
        Ok(())
    }
}

impl fmt::Display for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the simulated store")
    }
}

/// Only puts, gets and the listing of a folder can fail.
#[async_trait]
impl ObjectStore for Store {
    async fn put_opts(&self, key: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.travel().await?;
        let done = self.objects.put_opts(key, bytes, how).await?;
        // A staged copy does not count as stored.
        let id = key.filename().and_then(|name| name.parse::<ObjectId>().ok());
        self.ids.lock().extend(id.filter(|id| BlobStore::key(*id) == key.as_ref()));
        self.travel().await.map(|()| done)
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        self.travel().await?;
        let found = self.objects.get_opts(key, how).await;
        self.travel().await.and(found)
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(key, how).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(keys)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.travel().await?;
        let found = self.objects.list_with_delimiter(prefix).await;
        self.travel().await.and(found)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, how).await
    }
}
