//! Writes contents to staging, so that the retries of a request add no work to a slow blob store.
//!
//! A write outlives a request that times out. A retry waits for the writes that are under way, and
//! starts one only for the objects that are neither staged nor being staged.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use trunkline_admission::{CallerName, FairPool};
use trunkline_model::{Object, ObjectId};
use trunkline_protocol::{Error, Result};
use trunkline_repo::RequestContext;
use trunkline_state::Week;

use super::quota::QuotaCharge;
use super::staged_blobs::{fresh_blob_size, is_fresh, remember_staged, verify_staged};
use super::{Replica, uploads};

/// A save is answered within seconds even if the blob store hangs.
const PUT_TIMEOUT: Duration = Duration::from_secs(3);
/// A large batch gets more time, as if the blob store took 256 KiB a second.
const PUT_TIME_PER_KIB: Duration = Duration::from_millis(4);
/// A write records its progress after this many objects.
const GROUP_OBJECTS: usize = 256;
/// How many of a group's objects the blob store's client takes at once, by default.
const GROUP_REQUESTS_MAX: usize = 128;
/// One token may have two full groups under way, so that the store does not idle between them.
const TOKEN_REQUESTS_MAX: usize = 2 * GROUP_REQUESTS_MAX;

/// Changes after each group of a write's objects, and holds the outcome at the end.
type WriteProgress = watch::Receiver<Option<Result<()>>>;

pub(super) struct StagingWrites {
    /// The write that each object is waiting for.
    under_way: Mutex<HashMap<(Week, ObjectId), WriteProgress>>,
    /// The blob store serves its requests in order, so tokens take turns before they reach it.
    requests: Arc<FairPool>,
}

impl Default for StagingWrites {
    fn default() -> Self {
        StagingWrites { under_way: Mutex::default(), requests: FairPool::new(TOKEN_REQUESTS_MAX) }
    }
}

/// Stages the objects that have no fresh and intact copy yet, and charges them to the caller's quota.
pub(super) async fn put(
    replica: &Replica,
    context: &RequestContext,
    week: Week,
    objects: Vec<Object>,
) -> Result<()> {
    let bytes: usize = objects.iter().map(|object| object.packed().len()).sum();
    let deadline = Instant::now() + PUT_TIMEOUT + PUT_TIME_PER_KIB * (bytes >> 10) as u32;
    verify_staged(replica, &context.budget, week, objects.iter().map(Object::id).collect()).await;
    let mut writes = start_or_join(replica, context, week, objects)?;
    let mut has_advanced = false;
    while let Some(write) = writes.last_mut() {
        let outcome = write.borrow_and_update().clone();
        if let Some(outcome) = outcome {
            outcome?;
            writes.pop();
        } else if let Ok(Ok(())) = timeout_at(deadline, write.changed()).await {
            has_advanced = true;
        } else if has_advanced {
            let message = "the contents are still being stored; send the request again to continue";
            return Err(Error { made_progress: Some(true), ..Error::unavailable(message) });
        } else {
            return Err(Error::unavailable("the blob store does not answer; retry shortly"));
        }
    }
    Ok(())
}

fn start_or_join(
    replica: &Replica,
    context: &RequestContext,
    week: Week,
    mut objects: Vec<Object>,
) -> Result<Vec<WriteProgress>> {
    let (mut under_way, mut joined) =
        (replica.staging_writes.under_way.lock(), Vec::<WriteProgress>::new());
    objects.retain(|object| {
        if fresh_blob_size(replica, object.id(), week).is_some() {
            return false;
        }
        // A write from last week makes a fresh copy too.
        let mut weeks = (0..=week).rev().take_while(|staged_in| is_fresh(*staged_in, week));
        let Some(write) = weeks.find_map(|it| under_way.get(&(it, object.id()))) else {
            return true;
        };
        if !joined.last().is_some_and(|last| last.same_channel(write)) {
            joined.push(write.clone());
        }
        false
    });
    if objects.is_empty() {
        return Ok(joined);
    }
    let charge = uploads::charge_and_log(replica, context, &objects)?;
    let (progress, write) = watch::channel(None);
    under_way.extend(objects.iter().map(|object| ((week, object.id()), write.clone())));
    joined.push(write);
    // The write stays charged to the caller, and the blob store's own time limit ends it.
    let (replica, budget) = (replica.clone(), context.budget.clone());
    let caller = CallerName::from(context.caller().account());
    tokio::spawn(async move {
        let outcome = write_groups(&replica, &caller, week, &objects, &charge, &progress).await;
        drop(charge);
        let mut under_way = replica.staging_writes.under_way.lock();
        for object in &objects {
            under_way.remove(&(week, object.id()));
        }
        progress.send_replace(Some(outcome));
        drop(budget);
    });
    Ok(joined)
}

async fn write_groups(
    replica: &Replica,
    caller: &CallerName,
    week: Week,
    objects: &[Object],
    charge: &QuotaCharge,
    progress: &watch::Sender<Option<Result<()>>>,
) -> Result<()> {
    for group in objects.chunks(GROUP_OBJECTS) {
        let request_count = group.len().min(GROUP_REQUESTS_MAX);
        let _turn = replica.staging_writes.requests.acquire(caller, request_count).await;
        // A copy in a later week serves the same saves, and the retries of that week too.
        let week = week.max(replica.state.info().week());
        replica.store.stage_all(week, group.to_vec()).await?;
        charge.keep(uploads::quota_bytes(group));
        group.iter().for_each(|object| remember_staged(replica, week, object));
        let bytes = group.iter().map(|object| object.packed().len() as u64).sum();
        counter!("trunkline_staged_bytes_total").increment(bytes);
        progress.send_replace(None);
    }
    Ok(())
}
