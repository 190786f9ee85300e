//! Learns of revocations while the replicas' feed is silent, and confirms those that the feed brings.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use trunkline_client::Client;
use trunkline_protocol::{ErrorCode, Revocations};
use trunkline_store::StoredRevocations;

use crate::limits::{CONFIRMATION_INTERVAL, REVOCATIONS_WAIT};
use crate::trunk::TrunkState;

/// A cache confirms a list again at this interval, in case the replica that it reached was behind.
const REPEAT_INTERVAL: Duration = Duration::from_secs(3);

/// Asks the blob store, and otherwise each of `upstreams`. News from another node keeps its age, so
/// the leases of several tiers end together.
pub(crate) async fn keep_current(
    trunk: Arc<TrunkState>,
    mut copies: Option<StoredRevocations>,
    upstreams: Vec<Client>,
) {
    loop {
        let asked_at = trunk.revocation_lease.wait_until_news_is_due().await;
        let Some(known) = trunk.revocations_from_log() else { continue };
        let from_store = async {
            copies
                .as_mut()?
                .read_missing(&known)
                .await
                .ok()
                .map(|found| (Arc::new(found), Duration::ZERO))
        };
        let mut news = timeout(REVOCATIONS_WAIT, from_store).await.ok().flatten();
        for upstream in &upstreams {
            if news.is_none() {
                news = timeout(REVOCATIONS_WAIT, ask(upstream)).await.ok().flatten();
            }
        }
        if let Some((news, age)) = news
            && let Some(complete_at) = asked_at.checked_sub(age)
        {
            trunk.learn_revocations(&news);
            trunk.revocation_lease.renew(complete_at);
        }
    }
}

async fn ask(upstream: &Client) -> Option<(Arc<Revocations>, Duration)> {
    let news = upstream.revocation_news().await.ok()?;
    Some((news.revocations, Duration::from_millis(news.age_ms)))
}

/// Tells the replicas of each list that this cache has received, because `token revoke` waits for that.
pub(crate) async fn keep_confirming(
    trunk: Arc<TrunkState>,
    replicas: Client,
    last_start_error: Arc<Mutex<Option<String>>>,
) {
    let (replicas, mut confirmed) = (replicas.with_deadline(REVOCATIONS_WAIT), None);
    let mut confirmed_at = Instant::now();
    loop {
        sleep(CONFIRMATION_INTERVAL).await;
        let Some(known) = trunk.revocations_from_log() else { continue };
        if confirmed.as_ref().is_some_and(|confirmed| Arc::ptr_eq(confirmed, &known))
            && confirmed_at.elapsed() < REPEAT_INTERVAL
        {
            continue;
        }
        confirmed_at = Instant::now();
        let is_current = match replicas.confirm_revocations(known.clone()).await {
            Ok(is_current) => is_current,
            Err(error) if error.code == ErrorCode::Unsupported => {
                let problem = "they are too old for this cache; upgrade the replicas first";
                if last_start_error.lock().replace(problem.into()).as_deref() != Some(problem) {
                    tracing::error!(%error, "cannot join the replicas, because {problem}");
                }
                continue;
            }
            Err(_) => continue,
        };
        trunk.admit_callers();
        if is_current {
            confirmed = Some(known);
        }
    }
}
