//! Copies the contents of files into a blob store.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, future, stream};
use trunkline_model::ObjectId;

use crate::BackupError;
use crate::contents::{OBJECTS_IN_FLIGHT, ObjectSource, StoreArea, chunks_of};
use crate::listing::Listing;
use crate::named_files::Files;

/// One batch is read while another is written.
const BATCHES_AT_ONCE: usize = 2;

/// What the source has no intact copy of, and why.
pub(crate) type Losses = HashMap<ObjectId, String>;

/// Makes the contents of these files durable in `target`, and reports each object that it copies.
///
/// Gives the files that `source` has lost. A source that does not answer has lost nothing, so that is an error.
pub(crate) async fn copy(
    files: &Files,
    source: ObjectSource<'_>,
    target: StoreArea<'_>,
    on_object: &(dyn Fn() + Sync),
) -> Result<Losses, BackupError> {
    copy_unlisted(files, &Listing::default(), source, target, on_object).await
}

/// Like [`copy`], but takes the objects in `target`'s listing to be sound.
pub(crate) async fn copy_unlisted(
    files: &Files,
    listing: &Listing,
    source: ObjectSource<'_>,
    target: StoreArea<'_>,
    on_object: &(dyn Fn() + Sync),
) -> Result<Losses, BackupError> {
    let purged = target.store.erased().await;
    let is_unlisted = |id: &ObjectId| !listing.has(id) && !purged.covers(*id);
    let ids = files.keys().copied().filter(is_unlisted).collect();
    let mut losses = copy_objects(ids, source, target, on_object).await?;
    for (id, file) in files.iter().filter(|(id, file)| file.is_chunked() && !purged.covers(**id)) {
        if losses.contains_key(id) {
            continue;
        }
        let mut chunks = chunks_of(file, &target.get(*id).await?)?;
        // A draft may have expired before the purge, but a purge spares the chunks of its own trunk's lands.
        if target.week.is_none() && chunks.iter().any(|chunk| purged.covers(*chunk)) {
            return Err(BackupError::PurgedByOtherTrunk);
        }
        chunks.retain(is_unlisted);
        let lost_chunks = copy_objects(chunks, source, target, on_object).await?;
        losses.extend(lost_chunks.into_values().min().map(|why| (*id, why)));
    }
    Ok(losses)
}

async fn copy_objects(
    ids: Vec<ObjectId>,
    source: ObjectSource<'_>,
    target: StoreArea<'_>,
    on_object: &(dyn Fn() + Sync),
) -> Result<Losses, BackupError> {
    let batches = stream::iter(ids).chunks(OBJECTS_IN_FLIGHT);
    let copies = batches.map(|batch| copy_batch(batch, source, target, on_object));
    copies.buffer_unordered(BATCHES_AT_ONCE).try_concat().await
}

/// Copies the objects that `target` lacks. The objects that it has are read and verified, so that a
/// damaged copy is replaced.
async fn copy_batch(
    ids: Vec<ObjectId>,
    source: ObjectSource<'_>,
    target: StoreArea<'_>,
    on_object: &(dyn Fn() + Sync),
) -> Result<Losses, BackupError> {
    let (mut present, mut lacking) = (ObjectSource::Store(target).fetch(ids), Vec::new());
    while let Some((id, found)) = present.next().await {
        match found {
            Ok(_) => {}
            Err(BackupError::Damaged(_)) => lacking.push(id),
            Err(other) => return Err(other),
        }
    }
    // The whole batch is read first, because a slow target would make the source's requests time out.
    let (mut arrivals, mut objects, mut losses) =
        (source.fetch(lacking), Vec::new(), Losses::new());
    while let Some((id, found)) = arrivals.next().await {
        match found {
            Ok(object) => objects.push(object),
            Err(BackupError::Damaged(why)) => drop(losses.insert(id, why)),
            Err(other) => return Err(other),
        }
    }
    let put = |object| async move { target.put(object).await.map(|()| on_object()) };
    future::try_join_all(objects.into_iter().map(put)).await?;
    Ok(losses)
}
