//! Takes contents ahead of a land. They go through the log, so they are durable on a quorum without
//! the blob store, and every replica can find them.

use std::collections::HashSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use tokio::time::timeout;
use trunkline_admission::{Budget, QuotaPurpose};
use trunkline_model::{Chunk, ChunkList, Object, ObjectId};
use trunkline_protocol::{Caller, Error, ErrorCode, PackedObject, Result, Role};
use trunkline_repo::RequestContext;
use trunkline_state::{
    Command, EntryHeader, Outcome, StateInfo, UploadNumber, UploadReceipt, UploadedObject,
    unstored_object,
};
use trunkline_store::Area;

use super::contents::{LOGGED_OBJECT_BYTES_MAX, STORE_SILENCE_MAX, logged_bytes, verify};
use super::objects::fetch_batch;
use super::quota::QuotaCharge;
use super::{Replica, disk_error, unexpected};
use crate::state::{LiveState, refusal_error};

/// A small land waits behind at most this many entries of uploads from each replica. Twice as many made
/// an upload a tenth faster, and took small lands beyond 100 ms.
pub(super) const ENTRIES_AT_ONCE: usize = 4;
/// The least that an object counts against the upload quota, since it takes a block of a disk.
const STORED_BYTES_MIN: usize = 4096;
/// How long an upload waits for the blob store or the disk to catch up, before the caller is told to retry.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(2);

pub(super) async fn upload(
    replica: &Replica,
    context: &RequestContext,
    objects: Vec<PackedObject>,
) -> Result<()> {
    let objects = check_upload(replica, context, objects).await?;
    replicate(replica, context, objects).await.map(drop)
}

/// Checks the caller's role and the objects that it has sent.
pub(super) async fn check_upload(
    replica: &Replica,
    context: &RequestContext,
    objects: Vec<PackedObject>,
) -> Result<Vec<Object>> {
    check_role(context)?;
    replica.check_ready()?;
    let budget = context.budget.clone();
    let mut objects =
        replica.compute(&context.budget, move |_, _| verify(objects, &budget)).await?;
    // The land or the save will tell whether its file may have these chunks.
    let ids = objects.iter().map(Object::id).collect();
    let barred = super::waivers::barred(replica, &context.budget, ids).await?;
    objects.retain(|object| !barred.contains(&object.id()));
    // Readers are charged for an object before its size is known, so no object may be larger than a
    // file needs.
    let bytes_max = ChunkList::bytes_max(replica.limits.file_bytes_max);
    let bytes_max = bytes_max.max(LOGGED_OBJECT_BYTES_MAX as u64);
    if objects.iter().any(|object| object.packed().len() as u64 > bytes_max) {
        return Err(Error::too_large(
            "a chunk list describes a file above the size limit; split the file, or ask an \
             operator to raise `limits.file_bytes_max`",
        ));
    }
    Ok(objects)
}

/// The blobs that a land could not name without sending them. A replica that lags, or whose derived
/// data is being rebuilt, only asks for more than it needs.
pub(super) async fn missing_blobs(
    replica: &Replica,
    context: &RequestContext,
    blobs: Vec<Chunk>,
) -> Result<Vec<ObjectId>> {
    check_role(context)?;
    replica.check_ready()?;
    let look = move |replica: &Replica, live: &LiveState| {
        let (derived, mut missing, mut stored) =
            (replica.derived.current(), Vec::new(), Vec::new());
        for chunk in blobs {
            let (blob, file) = (chunk.blob, chunk.as_file());
            let is_uploaded = UploadReceipt::read(live, blob).map_err(disk_error)?.is_some();
            if !is_uploaded && !derived.has_landed(&file).unwrap_or(false) {
                missing.push(blob);
            } else if unstored_object(live, blob).map_err(disk_error)?.is_none() {
                stored.push(blob);
            }
        }
        Ok((missing, stored))
    };
    let (mut missing, stored) = replica.compute(&context.budget, look).await?;
    // The blob store may have lost or damaged a blob since. Sending it again repairs that, and is
    // also the way to land while the blob store does not answer.
    let intact = find_intact(replica, &context.budget, stored.clone()).await;
    missing.extend(stored.into_iter().filter(|id| !intact.contains(id)));
    Ok(missing)
}

/// The objects of which the blob store gives an intact copy in time.
async fn find_intact(
    replica: &Replica,
    budget: &Budget,
    mut ids: Vec<ObjectId>,
) -> HashSet<ObjectId> {
    let mut intact = HashSet::new();
    let read_all = async {
        while !ids.is_empty() && replica.own_store().await.is_ok() {
            let (batch, _permit) = fetch_batch(budget, &mut ids).await;
            let mut answers = replica.store.get_all(batch).flat_map(stream::iter);
            while let Some((id, answer)) = answers.next().await {
                intact.extend(matches!(answer, Ok(Some(_))).then_some(id));
            }
        }
    };
    let _ = timeout(STORE_SILENCE_MAX, read_all).await;
    intact
}

fn check_role(context: &RequestContext) -> Result<()> {
    if context.caller().grant.role < Role::Land {
        return Err(Error::forbidden("this token may only read; ask for one with the role land"));
    }
    Ok(())
}

/// Makes verified objects durable, and returns the uploads that hold them.
pub(super) async fn replicate(
    replica: &Replica,
    context: &RequestContext,
    objects: Vec<Object>,
) -> Result<Vec<UploadNumber>> {
    let bytes: usize = objects.iter().map(|object| object.packed().len()).sum();
    let numbers = replicate_to(replica, context, Area::Permanent, objects).await?;
    counter!("trunkline_uploaded_bytes_total").increment(bytes as u64);
    Ok(numbers)
}

/// Makes verified objects durable for as long as the current week of staging is open.
pub(super) async fn replicate_to_staging(
    replica: &Replica,
    context: &RequestContext,
    objects: Vec<Object>,
) -> Result<()> {
    let area = Area::Staging(replica.state.info().week());
    replicate_to(replica, context, area, objects).await.map(drop)
}

async fn replicate_to(
    replica: &Replica,
    context: &RequestContext,
    area: Area,
    objects: Vec<Object>,
) -> Result<Vec<UploadNumber>> {
    wait_for_room(replica).await?;
    // Without a majority nothing can be stored, and the caller's retries must cost no quota.
    replica.confirm().await?;
    let charge = charge_and_log(replica, context, &objects)?;
    let command = match area {
        Area::Permanent => Command::Upload,
        Area::Staging(_) => Command::StagedUpload,
    };
    // Only the chunk list of a file far above the default size limit is too long for the log.
    let fits_log = |object: &Object| object.packed().len() <= LOGGED_OBJECT_BYTES_MAX;
    let (logged, unlogged): (Vec<_>, Vec<_>) = objects.into_iter().partition(fits_log);
    if !unlogged.is_empty() {
        let quota_bytes = quota_bytes(&unlogged);
        charge.keep(quota_bytes);
        let stored = put_unlogged(replica, area, unlogged).await;
        stored.inspect_err(|_| charge.refund(quota_bytes))?;
    }
    let numbers = propose_all(replica, context, &charge, logged, command).await?;
    charge.finish().await;
    Ok(numbers)
}

/// Nothing reads these objects back, so each store must take them now.
async fn put_unlogged(replica: &Replica, area: Area, objects: Vec<Object>) -> Result<()> {
    replica.stores.check_may_hold_only_copy().await?;
    for store in replica.store.each() {
        match area {
            Area::Permanent => store.put_all(objects.clone()).await?,
            Area::Staging(week) => store.stage_all(week, objects.clone()).await?,
        }
    }
    Ok(())
}

/// Stages the contents of uploads that are about to expire for lack of room. It does not wait for room.
pub(super) async fn stage_overflow(replica: &Replica, objects: Vec<Object>) -> Result<()> {
    let charge = QuotaCharge::spend(replica, &Budget::unlimited(), QuotaPurpose::Upload, 0)?;
    for entry in entries(objects, replica.entry_bytes) {
        propose(replica, None, &charge, entry, Command::StagedUpload).await?;
    }
    Ok(())
}

/// Sends staged objects through the log to their permanent keys, whether or not a land follows. The
/// caller's quota was charged when they were staged.
pub(super) async fn replicate_for_good(
    replica: &Replica,
    context: &RequestContext,
    objects: Vec<Object>,
) -> Result<()> {
    wait_for_room(replica).await?;
    let charge = QuotaCharge::spend(replica, &context.budget, QuotaPurpose::Upload, 0)?;
    propose_all(replica, context, &charge, objects, Command::NamedUpload).await.map(drop)
}

async fn propose_all(
    replica: &Replica,
    context: &RequestContext,
    charge: &QuotaCharge,
    objects: Vec<Object>,
    command: fn(Vec<UploadedObject>) -> Command,
) -> Result<Vec<UploadNumber>> {
    let uploader = uploader(context.caller());
    stream::iter(entries(objects, replica.entry_bytes))
        .map(|entry| propose(replica, uploader, charge, entry, command))
        .buffer_unordered(ENTRIES_AT_ONCE)
        .try_collect()
        .await
}

async fn wait_for_room(replica: &Replica) -> Result<()> {
    let bytes_max = replica.limits.upload_backlog_bytes_max;
    let has_room = move |info: &StateInfo| info.uploads.unstored_bytes < bytes_max;
    let waited = timeout(BACKLOG_PATIENCE, replica.state.reach(has_room)).await;
    waited.map(drop).map_err(|_| no_room())
}

/// What a caller's uploads are counted under. An administrator may fill all the room.
fn uploader(caller: &Caller) -> Option<u64> {
    let hash = blake3::hash(caller.account().as_bytes());
    (!caller.grant.is_full_admin()).then(|| u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]))
}

/// Waits until an uploader holds at most twice as much as is free, so that room stays for others.
/// A lone uploader must get beyond half of the room, because only then do uploads move to staging.
async fn wait_for_share(replica: &Replica, uploader: u64) -> Result<()> {
    let (state, bytes_max) = (&replica.state, replica.limits.upload_backlog_bytes_max);
    let mut progress = state.watch();
    let is_within_share = progress.wait_for(|progress| {
        let free_bytes = bytes_max.saturating_sub(progress.info.uploads.unstored_bytes);
        state.upload_bytes_of(uploader) / 2 <= free_bytes
    });
    timeout(BACKLOG_PATIENCE, is_within_share).await.map(drop).map_err(|_| no_room())
}

fn no_room() -> Error {
    Error::overloaded("the blob store is down or far behind; retry shortly")
}

/// Charges the caller's quota, and logs who sent the objects, because no land may ever name them.
fn charge_and_log(
    replica: &Replica,
    context: &RequestContext,
    objects: &[Object],
) -> Result<QuotaCharge> {
    let bytes = quota_bytes(objects);
    let charge = QuotaCharge::spend(replica, &context.budget, QuotaPurpose::Upload, bytes)?;
    let ids = Vec::from_iter(objects.iter().map(|it| format!("{:.12}", it.id().to_string())));
    let token = &context.caller().grant.name;
    tracing::info!(token, bytes, objects = ids.join(","), "storing contents ahead of a land");
    Ok(charge)
}

fn quota_bytes(objects: &[Object]) -> u64 {
    objects.iter().map(|object| STORED_BYTES_MIN.max(object.packed().len()) as u64).sum()
}

/// Groups objects into entries of up to `entry_bytes`. A larger object gets an entry of its own.
fn entries(objects: Vec<Object>, entry_bytes: usize) -> Vec<Vec<Object>> {
    let (mut entries, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for object in objects {
        bytes += logged_bytes(&object);
        match entries.last_mut() {
            Some(entry) if bytes <= entry_bytes => entry.push(object),
            _ => {
                bytes = logged_bytes(&object);
                entries.push(vec![object]);
            }
        }
    }
    entries
}

async fn propose(
    replica: &Replica,
    uploader: Option<u64>,
    charge: &QuotaCharge,
    objects: Vec<Object>,
    command: fn(Vec<UploadedObject>) -> Command,
) -> Result<UploadNumber> {
    if let Some(uploader) = uploader {
        wait_for_share(replica, uploader).await?;
    }
    let _permit = replica.upload_entries.acquire().await.expect("the semaphore is never closed");
    // If uploads outran the state's disk, applying would stop for a flush, and every land with it.
    let flushed = timeout(BACKLOG_PATIENCE, replica.state.upload_buffer_has_room()).await;
    flushed.map_err(|_| Error::overloaded("this replica's disk is far behind; retry shortly"))?;
    let quota_bytes = quota_bytes(&objects);
    charge.keep(quota_bytes);
    let mut entry = command(objects.iter().map(UploadedObject::from).collect()).encode();
    if let Some(uploader) = uploader {
        entry = EntryHeader::uploaded_by(&entry, uploader).map_err(disk_error)?;
    }
    let reply = replica.propose_for(&charge.budget, entry, Duration::ZERO).await;
    // After any other failure, the entry may still be committed.
    if reply.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded) {
        charge.refund(quota_bytes);
    }
    match reply?.map_err(refusal_error)? {
        Outcome::Uploaded(number) => Ok(number),
        other => Err(unexpected(other)),
    }
}
