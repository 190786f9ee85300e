//! Reads objects from the blob store, and verifies each of them.

use std::fs::File;
use std::io::{self, Read};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use metrics::counter;
use object_store::ObjectStore;
use object_store::path::Path;
use tokio_util::task::AbortOnDropHandle;
use trunkline_model::{OBJECT_BYTES_MAX, Object, ObjectId};

use super::folder::Visit;
use super::pair::all_failed;
use super::single::SingleStore;
use super::{Area, BlobStore, Error, failure};

/// A folder is read in batches, each on one thread. Reading through `object_store` would switch
/// threads twice per object, which costs several times as much as the read.
const BATCH_OBJECTS: usize = 32;
const BATCHES_AT_ONCE: usize = 4;

/// The result of reading one id. It holds `None` if the store lacks the object.
pub type ReadResult = (ObjectId, Result<Option<Object>, Error>);

impl BlobStore {
    /// The verified object, or `None` if the store lacks it.
    pub async fn get(&self, id: ObjectId) -> Result<Option<Object>, Error> {
        self.read_batch(Area::Permanent, vec![id]).await.remove(0).1
    }

    /// Reads every id, and returns the results in batches and in any order. Each read is a separate
    /// task, so a slow consumer holds none of the store's permits.
    pub fn get_all(&self, ids: Vec<ObjectId>) -> BoxStream<'static, Vec<ReadResult>> {
        self.get_all_in(Area::Permanent, ids)
    }

    /// Like [`Self::get_all`], for any area.
    pub fn get_all_in(
        &self,
        area: Area,
        ids: Vec<ObjectId>,
    ) -> BoxStream<'static, Vec<ReadResult>> {
        let (batch_objects, at_once) = match self.is_folder() {
            true => (BATCH_OBJECTS, BATCHES_AT_ONCE),
            false => (1, self.reads_max()),
        };
        let batches: Vec<_> = ids.chunks(batch_objects).map(<[_]>::to_vec).collect();
        let store = self.clone();
        let read = move |batch: Vec<ObjectId>| {
            let (store, ids) = (store.clone(), batch.clone());
            let task =
                AbortOnDropHandle::new(tokio::spawn(
                    async move { store.read_batch(area, ids).await },
                ));
            async move { task.await.unwrap_or_else(|cause| all_panicked(batch, &cause)) }
        };
        let answers = stream::iter(batches).map(read).buffer_unordered(at_once);
        answers.ready_chunks(at_once).map(|batches| batches.concat()).fuse().boxed()
    }

    async fn read_batch(&self, area: Area, ids: Vec<ObjectId>) -> Vec<ReadResult> {
        self.read(ids, |store, ids| store.read_batch(area, ids)).await
    }
}

impl SingleStore {
    /// An older store may hold a waived chunk under its first key, which a late deletion may still reach.
    /// So such a chunk counts as present only once it has been copied to its current key.
    pub(super) async fn read_batch(&self, area: Area, ids: Vec<ObjectId>) -> Vec<ReadResult> {
        let (mut results, tombstones) = (self.read_keys(area, ids).await, self.tombstones());
        for (id, result) in &mut results {
            if matches!(result, Ok(None))
                && !self.reads_older_keys
                && tombstones.generation(*id) > 0
                && !tombstones.covers(*id)
            {
                *result = Box::pin(self.copy_from_older_key(area, *id)).await;
            }
        }
        results
    }

    async fn copy_from_older_key(&self, area: Area, id: ObjectId) -> Result<Option<Object>, Error> {
        let mut reader = self.clone();
        reader.reads_older_keys = true;
        let found = reader.read_keys(area, vec![id]).await.remove(0).1?;
        if let Some(object) = &found {
            self.put_all_in(area, vec![object.clone()], true).await?;
        }
        Ok(found)
    }

    async fn read_keys(&self, area: Area, ids: Vec<ObjectId>) -> Vec<ReadResult> {
        let keyed = Vec::from_iter(ids.iter().map(|id| (*id, self.keys_to_read(area, *id))));
        let Some(folder) = &self.folder else {
            let read = |(id, keys): (ObjectId, Vec<String>)| async move {
                for key in keys {
                    let read = self.clone().read_remote(key);
                    let other_read = || {
                        let read = self.clone().read_remote(BlobStore::key(ObjectId([0; 32])));
                        read.map(|answer| answer.is_ok()).boxed()
                    };
                    let found = match &self.circuit_breaker {
                        Some(circuit_breaker) => circuit_breaker.guard(read, other_read).await,
                        None => read.await,
                    };
                    match found {
                        Ok(None) => {}
                        found => return (id, verify(id, found)),
                    }
                }
                (id, Ok(None))
            };
            return stream::iter(keyed).then(read).collect().await;
        };
        counter!("trunkline_store_reads_total").increment(ids.len() as u64);
        let read_all = move |visit: &Visit| {
            let read = |(id, keys): (ObjectId, Vec<String>)| {
                visit.advance();
                let found =
                    keys.iter().find_map(|key| read_file(&visit.path.join(key)).transpose());
                let found = match found {
                    Some(found) => found.map(Some),
                    None => (visit.check_guard().map(|()| None))
                        .map_err(|cause| Error::Unavailable(cause.to_string())),
                };
                (id, verify(id, found))
            };
            Ok(keyed.into_iter().map(read).collect())
        };
        folder.visit(&folder.reads, read_all).await.unwrap_or_else(|cause| all_failed(ids, &cause))
    }

    async fn read_remote(self, key: String) -> Result<Option<Bytes>, Error> {
        let key = &Path::from(key);
        let read = |store: Arc<dyn ObjectStore>| async move {
            counter!("trunkline_store_reads_total").increment(1);
            match failure::get_if_present(&*store, key).await? {
                Some(found) if found.meta.size > OBJECT_BYTES_MAX as u64 => Ok(Some(oversized())),
                // A short body is a slice of the connection's much larger buffer, so copy it.
                Some(found) => found.bytes().await.map(|body| Some(Bytes::copy_from_slice(&body))),
                None => Ok(None),
            }
        };
        self.reads.call(read).await
    }
}

/// A placeholder for a value that is too large to be an object. It fails verification.
fn oversized() -> Bytes {
    Bytes::new()
}

fn read_file(path: &std::path::Path) -> Result<Option<Bytes>, Error> {
    let read = || {
        let mut file = File::open(path)?;
        let size = file.metadata()?.len();
        if size > OBJECT_BYTES_MAX as u64 {
            return Ok(oversized());
        }
        let mut packed = vec![0; size as usize];
        file.read_exact(&mut packed).map(|()| packed.into())
    };
    match read() {
        Ok(packed) => Ok(Some(packed)),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(Error::Unavailable(format!("cannot read {}: {cause}", path.display()))),
    }
}

fn verify(id: ObjectId, read: Result<Option<Bytes>, Error>) -> Result<Option<Object>, Error> {
    let Some(packed) = read? else { return Ok(None) };
    counter!("trunkline_store_read_bytes_total").increment(packed.len() as u64);
    Object::verify(id, packed).map(Some).map_err(|damage| {
        counter!("trunkline_store_damaged_total").increment(1);
        tracing::error!(%damage, "the blob store holds a damaged object");
        Error::Damaged(damage)
    })
}

fn all_panicked(ids: Vec<ObjectId>, cause: &tokio::task::JoinError) -> Vec<ReadResult> {
    all_failed(ids, &Error::Unavailable(cause.to_string()))
}
