//! Tells what a failed request to the blob store means, and reports it.

use std::error::Error as StdError;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{GetResult, ObjectStore, ObjectStoreExt, RetryError};
use parking_lot::Mutex;
use reqwest::StatusCode;

use super::Error;

/// An outage fails thousands of requests, and one line in this time is enough to name its cause.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The status and the body of the HTTP response behind an error, if there was one.
fn response(error: &object_store::Error) -> Option<(StatusCode, &str)> {
    let mut causes = std::iter::successors(Some(error as &dyn StdError), |cause| (*cause).source());
    let refusal = causes.find_map(|cause| cause.downcast_ref::<RetryError>())?;
    Some((refusal.status()?, refusal.body().unwrap_or_default()))
}

/// Whether the store lacks the key. A 404 can also come from an endpoint that lacks the whole
/// bucket, or from a proxy, and then says nothing about the key.
pub(super) fn is_absence(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { .. })
        && response(error).is_none_or(|(_, body)| body.contains("NoSuchKey"))
}

/// Starts to read a key, or gives `None` if the store lacks it.
pub(super) async fn get_if_present(
    store: &dyn ObjectStore,
    key: &Path,
) -> object_store::Result<Option<GetResult>> {
    let cause = match store.get(key).await {
        Ok(found) => return Ok(Some(found)),
        Err(cause) => cause,
    };
    // Some stores give no reason for a 404, and neither does a proxy that has lost its route.
    let is_bare = response(&cause) == Some((StatusCode::NOT_FOUND, ""));
    match is_absence(&cause) || is_bare && !is_listed(store, key).await? {
        true => Ok(None),
        false => Err(cause),
    }
}

async fn is_listed(store: &dyn ObjectStore, key: &Path) -> object_store::Result<bool> {
    let mut just_before = key.to_string();
    just_before.pop();
    let folder = key.as_ref().rsplit_once('/').map(|(folder, _)| Path::from(folder));
    let mut listing = store.list_with_offset(folder.as_ref(), &just_before.into());
    while let Some(listed) = listing.try_next().await? {
        if listed.location >= *key {
            return Ok(listed.location == *key);
        }
    }
    Ok(false)
}

/// Whether the store works, and only asks for fewer requests.
pub(super) fn is_throttling(error: &object_store::Error) -> bool {
    response(error).is_some_and(|(status, body)| {
        status == StatusCode::TOO_MANY_REQUESTS || body.contains("<Code>SlowDown")
    })
}

/// Counts a request that has failed for good, and logs its cause unless another was logged just now.
pub(super) fn report(cause: &Error) {
    static LOGGED_AT: Mutex<Option<Instant>> = Mutex::new(None);
    metrics::counter!("trunkline_store_errors_total").increment(1);
    let mut logged_at = LOGGED_AT.lock();
    if logged_at.is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
        *logged_at = Some(Instant::now());
        tracing::warn!(%cause, "requests to the blob store fail");
    }
}
