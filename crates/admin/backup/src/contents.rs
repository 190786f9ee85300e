//! Reading, copying and checking the contents that changesets and drafts name.

use std::collections::{HashMap, HashSet};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use trunkline_client::Client;
use trunkline_model::{Changeset, Content, DamagedObject, FileEntry, Object, ObjectId};
use trunkline_protocol::{self as protocol, ErrorCode, ObjectRequester, PackedObject};
use trunkline_state::Week;
use trunkline_store::{self as store, BlobStore};

use crate::BackupError;
use crate::listing::Listing;

/// How many objects are read or written at once. Each has at most 1 MiB.
const OBJECTS_IN_FLIGHT: usize = 128;

/// Where objects are read.
#[derive(Clone, Copy)]
pub(crate) enum ObjectSource<'a> {
    Cluster(&'a Client, ObjectRequester),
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

    async fn put(self, object: Object) -> Result<(), store::Error> {
        match self.week {
            Some(week) => self.store.stage_all(week, vec![object]).await,
            None => self.store.put(&object).await,
        }
    }
}

/// A verified object, or why there is none.
type FetchedObject = (ObjectId, Result<Object, BackupError>);

impl<'a> ObjectSource<'a> {
    /// One answer for each of these distinct ids, in any order.
    pub(crate) fn fetch(self, ids: Vec<ObjectId>) -> BoxStream<'a, FetchedObject> {
        match self {
            ObjectSource::Cluster(client, requester) => from_cluster(client, requester, ids),
            ObjectSource::Store(area) => {
                let read = move |id| async move { (id, area.get(id).await) };
                stream::iter(ids).map(read).buffer_unordered(OBJECTS_IN_FLIGHT).boxed()
            }
        }
    }
}

/// A node sends every object that it can before it fails, so its error concerns the objects that
/// are still missing. The error names only one of them. If few are missing, each is requested again
/// by itself, to get its own error.
fn from_cluster(
    client: &Client,
    requester: ObjectRequester,
    ids: Vec<ObjectId>,
) -> BoxStream<'_, FetchedObject> {
    let mut awaited: HashSet<_> = ids.iter().copied().collect();
    let sort = move |batch: protocol::Result<Vec<PackedObject>>| match batch {
        Ok(mut batch) => {
            batch.retain(|object| awaited.remove(&object.id));
            let damaged = |damage: DamagedObject| BackupError::Damaged(damage.to_string());
            stream::iter(batch).map(move |it| (it.id, it.verify().map_err(damaged))).boxed()
        }
        Err(_) if (2..=OBJECTS_IN_FLIGHT).contains(&awaited.len()) => {
            stream::select_all(awaited.drain().map(|id| from_cluster(client, requester, vec![id])))
                .boxed()
        }
        Err(error) => {
            let failed = move |id| match error.code {
                ErrorCode::NotFound => (id, Err(lost(id))),
                _ => (id, Err(error.clone().into())),
            };
            stream::iter(std::mem::take(&mut awaited)).map(failed).boxed()
        }
    };
    client.objects(ids, requester).flat_map(sort).boxed()
}

fn lost(id: ObjectId) -> BackupError {
    BackupError::Damaged(format!("object {id} is missing"))
}

/// Files by the ids of their contents.
pub(crate) type Files = HashMap<ObjectId, FileEntry>;

/// The distinct files that these changesets write.
pub(crate) fn files_of(run: &[Changeset]) -> Files {
    let files = run.iter().flat_map(|changeset| changeset.changes.iter()).filter_map(|c| c.file);
    files.map(|file| (file.content.into(), file)).collect()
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

/// Makes the contents of these files durable in `target`, and reports each object that it copies.
pub(crate) async fn copy(
    files: &Files,
    source: ObjectSource<'_>,
    target: StoreArea<'_>,
    on_object: &(dyn Fn() + Sync),
) -> Result<(), BackupError> {
    copy_unlisted(files, &Listing::default(), source, target, on_object).await
}

/// Like [`copy`], but takes the objects in `target`'s listing to be sound.
pub(crate) async fn copy_unlisted(
    files: &Files,
    listing: &Listing,
    source: ObjectSource<'_>,
    target: StoreArea<'_>,
    on_object: &(dyn Fn() + Sync),
) -> Result<(), BackupError> {
    let purged = target.store.erased().await;
    let is_unlisted = |id: &ObjectId| !listing.has(id) && !purged.covers(*id);
    copy_objects(files.keys().copied().filter(is_unlisted).collect(), source, target, on_object)
        .await?;
    for (id, file) in files.iter().filter(|(id, file)| file.is_chunked() && !purged.covers(**id)) {
        let mut chunks = chunks_of(file, &target.get(*id).await?)?;
        // A draft may have expired before the purge, but a purge spares the chunks of its own trunk's lands.
        if target.week.is_none() && chunks.iter().any(|chunk| purged.covers(*chunk)) {
            return Err(BackupError::PurgedByOtherTrunk);
        }
        chunks.retain(is_unlisted);
        copy_objects(chunks, source, target, on_object).await?;
    }
    Ok(())
}

/// Copies the objects that `target` lacks. The objects that it has are read and verified, so that a
/// damaged copy is replaced.
async fn copy_objects(
    ids: Vec<ObjectId>,
    source: ObjectSource<'_>,
    target: StoreArea<'_>,
    on_object: &(dyn Fn() + Sync),
) -> Result<(), BackupError> {
    let (mut present, mut lacking) = (ObjectSource::Store(target).fetch(ids), Vec::new());
    while let Some((id, found)) = present.next().await {
        match found {
            Ok(_) => {}
            Err(BackupError::Damaged(_)) => lacking.push(id),
            Err(other) => return Err(other),
        }
    }
    let put = |object| async move { Ok(target.put(object).await.map(|()| on_object())?) };
    source
        .fetch(lacking)
        .map(|(_, object)| object)
        .try_for_each_concurrent(OBJECTS_IN_FLIGHT, put)
        .await
}
