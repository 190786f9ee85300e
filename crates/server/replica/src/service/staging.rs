//! Sends the contents of drafts through the log to the blob store's staging area, and takes staged
//! contents out again for a land.
//!
//! Staged contents are deleted after some weeks, so a land never relies on them. The land sends
//! them through the log like any other contents, and they get permanent keys only if it is accepted.

use std::time::Duration;

use metrics::counter;
use tokio::time::Instant;
use trunkline_model::{Chunk, Object, ObjectId, ObjectKind};
use trunkline_protocol::{Error, NewChangeset, PackedObject, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{Command, Refusal, Week};

use super::contents::{
    Contents, FoundContent, LOGGED_OBJECT_BYTES_MAX, MOVE_BATCH_BYTES, remember_stored,
};
use super::staged_blobs::{find_fresh, is_fresh, remember_staged};
use super::{Replica, disk_error, uploads};
use crate::state::{LiveState, refusal_error};

/// A request starts no further batch after this time, so that it is answered before a regional
/// cache gives up on it.
const COPY_TIME_SLICE: Duration = Duration::from_secs(2);

fn current_week(replica: &Replica) -> Result<Week> {
    replica.check_ready()?;
    Ok(replica.state.info().week())
}

/// Ends a request that has copied contents for a while. Each batch leaves a record, so the same
/// request continues from there when it is sent again.
pub(super) struct CopyProgress {
    started: Instant,
    copied_bytes: u64,
}

impl CopyProgress {
    pub(super) fn start() -> Self {
        CopyProgress { started: Instant::now(), copied_bytes: 0 }
    }

    pub(super) fn add(&mut self, staged: &[FoundContent]) {
        self.copied_bytes += staged.iter().map(|(_, it)| it.packed().len() as u64).sum::<u64>();
    }

    /// Call this only once the contents that were added are recorded.
    pub(super) fn check(&self) -> Result<()> {
        // Chunk lists and the inline contents of a land are read again by each attempt.
        if self.copied_bytes < MOVE_BATCH_BYTES as u64 / 8
            || self.started.elapsed() < COPY_TIME_SLICE
        {
            return Ok(());
        }
        let message = "the contents are still being copied; send the request again to continue";
        Err(Error { made_progress: Some(true), ..Error::unavailable(message) })
    }
}

/// The blobs that a draft could not name without sending them.
pub(super) async fn missing_blobs(
    replica: &Replica,
    context: &RequestContext,
    blobs: Vec<Chunk>,
) -> Result<Vec<ObjectId>> {
    let week = current_week(replica)?;
    let mut missing = uploads::missing_blobs(replica, context, blobs).await?;
    let intact = find_fresh(replica, &context.budget, week, missing.clone()).await?;
    missing.retain(|id| !intact.contains(id));
    Ok(missing)
}

/// Stages contents ahead of a draft that is too large to carry them.
pub(super) async fn upload(
    replica: &Replica,
    context: &RequestContext,
    objects: Vec<PackedObject>,
) -> Result<()> {
    let objects = uploads::check_upload(replica, context, objects).await?;
    put(replica, context, current_week(replica)?, objects).await
}

/// Stages the objects that have no fresh and intact copy yet, and charges them to the caller's quota.
async fn put(
    replica: &Replica,
    context: &RequestContext,
    week: Week,
    mut objects: Vec<Object>,
) -> Result<()> {
    let ids = objects.iter().map(Object::id).collect();
    let fresh = find_fresh(replica, &context.budget, week, ids).await?;
    objects.retain(|object| !fresh.contains(&object.id()));
    if objects.is_empty() {
        return Ok(());
    }
    uploads::replicate_to_staging(replica, context, objects.clone()).await?;
    objects.iter().for_each(|object| remember_staged(replica, week, object));
    let bytes = objects.iter().map(|object| object.packed().len() as u64).sum();
    counter!("trunkline_staged_bytes_total").increment(bytes);
    Ok(())
}

/// Checks the contents of drafts, and makes sure that each has landed or is freshly staged. Returns
/// the week in which the versions count as saved.
pub(super) async fn stage(
    replica: &Replica,
    context: &RequestContext,
    stack: &[NewChangeset],
    objects: Vec<PackedObject>,
) -> Result<Week> {
    let (week, budget) = (current_week(replica)?, &context.budget);
    let (files, own_budget) = (Contents::files_of(stack), budget.clone());
    let verify = move |_: &Replica, _: &LiveState| Contents::of_files(files, objects, &own_budget);
    let mut contents = replica.compute(budget, verify).await?;
    contents.draft_week = Some(week);
    let (mut progress, mut is_confirmed) = (CopyProgress::start(), false);
    loop {
        let look = move |replica: &Replica, live: &LiveState| {
            contents.find_nearby(replica, live)?;
            contents.settle_uploads(live).map_err(disk_error)?;
            Ok(contents)
        };
        contents = replica.compute(budget, look).await?;
        if !contents.uploads.is_empty() {
            return Err(refusal_error(Refusal::UploadExpired));
        }
        put(replica, context, week, contents.take_inline()).await?;
        if contents.has_unsettled_uploads() {
            continue;
        } else if contents.are_all_found() {
            return Ok(week);
        } else if !std::mem::replace(&mut is_confirmed, true) {
            // The contents may have landed through another replica a moment ago.
            replica.confirm().await?;
            continue;
        }
        progress.check()?;
        let staged = contents.find_in_store(replica, budget).await?;
        progress.add(&staged);
        for (staged_in, object) in staged {
            match staged_in.filter(|staged_in| is_fresh(*staged_in, week)) {
                Some(staged_in) => remember_staged(replica, staged_in, &object),
                None => contents.add_inline(vec![object]),
            }
        }
    }
}

/// Gives staged contents their permanent keys, for a land that is too large to pass through the
/// log at once. They stay in the blob store even if that land is then refused.
pub(super) async fn store_for_good(
    replica: &Replica,
    context: &RequestContext,
    mut objects: Vec<Object>,
) -> Result<()> {
    let token = &context.caller().grant.name;
    tracing::info!(token, objects = objects.len(), "copying staged contents ahead of a land");
    // The replicas retain only what has passed through the log.
    let fits = |object: &mut Object| object.packed().len() <= LOGGED_OBJECT_BYTES_MAX;
    let logged = objects.extract_if(.., fits).collect();
    uploads::replicate_for_good(replica, context, logged).await?;
    if objects.is_empty() {
        return Ok(());
    }
    replica.stores.check_may_hold_only_copy().await?;
    replica.store.put_all(objects.clone()).await?;
    objects.iter().for_each(|object| remember_stored(replica, object));
    let blobs = objects.iter().filter(|object| object.kind() == ObjectKind::Blob);
    let blobs = blobs.map(|blob| Chunk { blob: blob.id(), size: blob.plain_len() as u32 });
    replica.propose(Command::BlobsStored(blobs.collect()).encode()).await.map(drop)
}
