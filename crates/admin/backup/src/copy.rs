//! Copies the contents of files into a blob store.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, future, stream};
use trunkline_model::{Object, ObjectId};

use crate::BackupError;
use crate::contents::{OBJECTS_IN_FLIGHT, ObjectSource, StoreArea, chunks_of, lost_if_alone};
use crate::listing::Listing;
use crate::named_files::Files;

/// One batch is read while another is written.
const BATCHES_AT_ONCE: usize = 2;

/// What could not be copied, and why.
pub(crate) type Losses = HashMap<ObjectId, String>;

/// Makes the contents of these files durable in `target`, and reports each object that it copies.
///
/// Gives the files that `source` has lost, or whose keys alone fail on either side. An outage is an error.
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
    let mut present = ObjectSource::Store(target).fetch(ids);
    let (mut lacking, mut failed) = (Vec::new(), Vec::new());
    while let Some((id, found)) = present.next().await {
        match found {
            Ok(_) => {}
            Err(BackupError::Damaged(_)) => lacking.push(id),
            Err(_) => failed.push((id, found)),
        }
    }
    let unreadable = sort_out(ObjectSource::Store(target), failed).await?.1;
    let unreadable = &HashSet::<_>::from_iter(unreadable.into_keys());
    lacking.extend(unreadable);
    // The whole batch is read first, because a slow target would make the source's requests time out.
    let (objects, mut losses) = sort_out(source, source.fetch(lacking).collect().await).await?;
    let put = |object: Object| async move {
        let (id, write) = (object.id(), || target.put(object.clone()));
        let probe = || target.store.takes_write_of(object.packed().len());
        let mut outcome = lost_if_alone(write().await, write, probe).await;
        if outcome.is_ok() && unreadable.contains(&id) {
            outcome = ObjectSource::Store(target).judge(id, target.get(id).await).await.map(drop);
        }
        match outcome {
            Ok(()) => on_object(),
            Err(BackupError::Damaged(why)) => return Ok(Some((id, why))),
            Err(other) => return Err(other),
        }
        Ok(None)
    };
    losses.extend(future::try_join_all(objects.into_iter().map(put)).await?.into_iter().flatten());
    Ok(losses)
}

/// Splits what a source has answered into the objects and the losses.
async fn sort_out(
    source: ObjectSource<'_>,
    answers: Vec<(ObjectId, Result<Object, BackupError>)>,
) -> Result<(Vec<Object>, Losses), BackupError> {
    let judge = |(id, answer)| async move { (id, source.judge(id, answer).await) };
    let mut judged = stream::iter(answers).map(judge).buffer_unordered(OBJECTS_IN_FLIGHT);
    let (mut objects, mut losses) = (Vec::new(), Losses::new());
    while let Some((id, found)) = judged.next().await {
        match found {
            Ok(object) => objects.push(object),
            Err(BackupError::Damaged(why)) => drop(losses.insert(id, why)),
            Err(other) => return Err(other),
        }
    }
    Ok((objects, losses))
}
