//! A blob store that can be down, flaky or silent. It keeps whatever it has acknowledged.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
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
use trunkline_model::{ObjectId, TrunkId};
use trunkline_store::{BlobStore, Endpoints};

const DOOR_COUNT: usize = 3;

type KeyFilter = fn(&str) -> bool;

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

/// Clones are the same store.
#[derive(Clone, Debug)]
pub(crate) struct Store {
    objects: Arc<InMemory>,
    ids: Arc<Mutex<HashSet<ObjectId>>>,
    pub health: Arc<Mutex<StoreHealth>>,
    /// The store is silent for these hosts.
    pub cut_off: Arc<Mutex<Vec<usize>>>,
    /// Which puts of each host are refused.
    pub refusals: Arc<Mutex<BTreeMap<usize, KeyFilter>>>,
    random: Arc<Mutex<StdRng>>,
    /// The host that uses this clone.
    user: usize,
}

/// What the real client, with its retries and hedges, connects to.
pub(crate) fn endpoints(stores: &[Store], user: usize) -> Vec<Endpoints> {
    let doors = |store: &Store| vec![Arc::new(Store { user, ..store.clone() }) as _; DOOR_COUNT];
    stores.iter().map(doors).collect()
}

impl Store {
    pub fn new(seed: u64) -> Self {
        let health = Arc::new(StoreHealth::Up.into());
        let random = Arc::new(StdRng::seed_from_u64(seed).into());
        let (objects, ids, cut_off, refusals, user) = Default::default();
        Store { objects, ids, health, cut_off, refusals, random, user }
    }

    /// Gives the store to a new trunk, as `trunkline init` does.
    pub fn label(&self, trunk: TrunkId) {
        let key = Path::from(format!("founders/seal-{trunk}-0"));
        let put = self.objects.put_opts(&key, PutPayload::new(), PutOptions::default());
        put.now_or_never().expect("memory is ready").expect("memory takes each put");
    }

    pub fn holds(&self, id: ObjectId) -> bool {
        self.ids.lock().contains(&id)
    }

    /// A request's way there, or its answer's way back.
    async fn travel(&self) -> Result<()> {
        while *self.health.lock() == StoreHealth::Silent || self.cut_off.lock().contains(&self.user)
        {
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
        if self.refusals.lock().get(&self.user).is_some_and(|is_refused| is_refused(key.as_ref())) {
            return Err(object_store::Error::Generic { store: "simulated", source: "full".into() });
        }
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
