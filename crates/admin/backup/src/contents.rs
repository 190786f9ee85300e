//! Reads objects from a cluster or a blob store, and tells a lost object from an outage.

use std::collections::HashSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use trunkline_client::Client;
use trunkline_model::{Content, DamagedObject, FileEntry, Object, ObjectId};
use trunkline_protocol::{self as protocol, ErrorCode, ObjectRequester, PackedObject};
use trunkline_state::Week;
use trunkline_store::{self as store, BlobStore};

use crate::BackupError;

/// How many objects are read or written at once. Each has at most 1 MiB.
pub(crate) const OBJECTS_IN_FLIGHT: usize = 128;
/// The time for a request that only repeats one whose retries have all failed.
const ASK_AGAIN_FOR: Duration = Duration::from_secs(3);

/// Where objects are read.
#[derive(Clone, Copy)]
pub(crate) enum ObjectSource<'a> {
    /// Any copy that a cluster has.
    Cluster(&'a Client),
    /// Every copy that a replica's blob stores should have, for good or until this week expires.
    StoresOfReplica(&'a Client, Option<Week>),
    Store(StoreArea<'a>),
}

/// A blob store's permanent keys, and perhaps one week of its staging area.
#[derive(Clone, Copy)]
pub(crate) struct StoreArea<'a> {
    pub(crate) store: &'a BlobStore,
    /// If this is set, objects are also looked for in this week, and they are written there.
    pub(crate) week: Option<Week>,
}

impl<'a> StoreArea<'a> {
    pub(crate) fn permanent(store: &'a BlobStore) -> Self {
        StoreArea { store, week: None }
    }

    pub(crate) async fn get(self, id: ObjectId) -> Result<Object, BackupError> {
        match self.store.get(id).await {
            Ok(Some(object)) => Ok(object),
            Ok(None) => {
                let staged = self.store.find_staged(self.week.into_iter(), vec![id]).await?.pop();
                staged.map(|(_, object)| object).ok_or_else(|| lost(id))
            }
            Err(store::Error::Damaged(damage)) => Err(BackupError::Damaged(damage.to_string())),
            Err(other) => Err(other.into()),
        }
    }

    pub(crate) async fn put(self, object: Object) -> Result<(), BackupError> {
        match self.week {
            Some(week) => Ok(self.store.stage_all(week, vec![object]).await?),
            None => Ok(self.store.put(&object).await?),
        }
    }
}

/// A verified object, or why there is none. Only [`BackupError::Damaged`] says that it is lost.
type FetchedObject = (ObjectId, Result<Object, BackupError>);

impl<'a> ObjectSource<'a> {
    /// One answer for each of these distinct ids, in any order.
    pub(crate) fn fetch(self, ids: Vec<ObjectId>) -> BoxStream<'a, FetchedObject> {
        match self {
            ObjectSource::Cluster(client) => {
                from_cluster(client.clone(), ObjectRequester::Client, ids)
            }
            ObjectSource::StoresOfReplica(client, week) => {
                let requester =
                    week.map_or(ObjectRequester::Verifier, ObjectRequester::VerifierOfWeek);
                from_cluster(client.clone(), requester, ids)
            }
            ObjectSource::Store(area) => {
                let read = move |id| async move { (id, area.get(id).await) };
                stream::iter(ids).map(read).buffer_unordered(OBJECTS_IN_FLIGHT).boxed()
            }
        }
    }

    pub(crate) async fn get(self, id: ObjectId) -> Result<Object, BackupError> {
        self.fetch(vec![id]).next().await.expect("each id gets an answer").1
    }

    /// Applies [`lost_if_alone`] to the outcome of reading an object.
    pub(crate) async fn judge(
        self,
        id: ObjectId,
        outcome: Result<Object, BackupError>,
    ) -> Result<Object, BackupError> {
        let get = |id| async move {
            match self {
                ObjectSource::Cluster(client) => {
                    ObjectSource::Cluster(&client.with_deadline(ASK_AGAIN_FOR)).get(id).await
                }
                other => other.get(id).await,
            }
        };
        // No object has this id, and its key lies beside that of the object.
        let mut absent = id;
        absent.0[16..].fill(0);
        let probe = || async move { matches!(get(absent).await, Err(BackupError::Damaged(_))) };
        lost_if_alone(outcome, || get(id), probe).await
    }
}

/// A node's error concerns only one of the objects that are still missing. So each is requested again
/// by itself, to get its own error, unless there are many and the node does not serve.
fn from_cluster(
    client: Client,
    requester: ObjectRequester,
    ids: Vec<ObjectId>,
) -> BoxStream<'static, FetchedObject> {
    let mut awaited: HashSet<_> = ids.iter().copied().collect();
    let batches = client.objects(ids, requester);
    let sort = move |batch: protocol::Result<Vec<PackedObject>>| {
        let error = match batch {
            Ok(mut batch) => {
                batch.retain(|object| awaited.remove(&object.id));
                let damaged = |damage: DamagedObject| BackupError::Damaged(damage.to_string());
                return stream::iter(batch)
                    .map(move |it| (it.id, it.verify().map_err(damaged)))
                    .boxed();
            }
            Err(error) => error,
        };
        let ids = Vec::from_iter(awaited.drain());
        let is_about_one = !error.is_retryable() || store::Error::reports_damage(&error);
        if ids.len() > 1 && (is_about_one || ids.len() <= OBJECTS_IN_FLIGHT) {
            let client = client.with_deadline(ASK_AGAIN_FOR);
            let alone = move |id| from_cluster(client.clone(), requester, vec![id]);
            return stream::iter(ids).flat_map_unordered(OBJECTS_IN_FLIGHT, alone).boxed();
        }
        let failure = move |id| match error.code {
            ErrorCode::NotFound => lost(id),
            _ if store::Error::reports_damage(&error) => BackupError::Damaged(error.to_string()),
            _ => error.clone().into(),
        };
        stream::iter(ids).map(move |id| (id, Err(failure(id)))).boxed()
    };
    batches.flat_map(sort).boxed()
}

/// One bad key fails with the same errors as an outage, such as a timeout or the status 500. So the error
/// does not decide. The object counts as lost if its request fails once more between two successes of a
/// `probe`, which makes the same kind of request about another key.
pub(crate) async fn lost_if_alone<T, R, P>(
    outcome: Result<T, BackupError>,
    repeat: impl FnOnce() -> R,
    probe: impl Fn() -> P,
) -> Result<T, BackupError>
where
    R: Future<Output = Result<T, BackupError>>,
    P: Future<Output = bool>,
{
    let is_unavailable = |outcome: &Result<T, BackupError>| match outcome {
        Err(BackupError::Cluster(error)) => error.code == ErrorCode::Unavailable,
        other => matches!(other, Err(BackupError::Store(store::Error::Unavailable(_)))),
    };
    if !is_unavailable(&outcome) || !probe().await {
        return outcome;
    }
    let outcome = repeat().await;
    match is_unavailable(&outcome) && probe().await {
        true => outcome.map_err(|error| BackupError::Damaged(error.to_string())),
        false => outcome,
    }
}

fn lost(id: ObjectId) -> BackupError {
    BackupError::Damaged(format!("object {id} is missing"))
}

/// The distinct chunks of a file, after checking the object against the file's size. A small file
/// has no chunks.
pub(crate) fn chunks_of(file: &FileEntry, object: &Object) -> Result<Vec<ObjectId>, BackupError> {
    if !file.is_chunked() && object.plain_len() as u64 == file.size {
        return Ok(Vec::new());
    }
    match file.open(object.unpack()).map_err(|wrong| BackupError::Damaged(wrong.to_string()))? {
        Content::Whole(_) => Ok(Vec::new()),
        Content::Chunked(list) => {
            let distinct: HashSet<_> = list.0.iter().map(|chunk| chunk.blob).collect();
            Ok(distinct.into_iter().collect())
        }
    }
}
