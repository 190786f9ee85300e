//! Learns of revocations while the replicas' feed is silent.

use std::sync::Arc;

use futures::TryStreamExt;
use tokio::time::timeout;
use trunkline_client::Client;
use trunkline_protocol::{FeedEvent, Revocations};
use trunkline_store::StoredRevocations;

use crate::limits::REVOCATIONS_WAIT;
use crate::trunk::TrunkState;

/// Asks the blob store, and otherwise each of `upstreams`. A node answers only while its own lease lasts.
pub(crate) async fn keep_current(
    trunk: Arc<TrunkState>,
    mut copies: Option<StoredRevocations>,
    upstreams: Vec<Client>,
) {
    loop {
        let asked_at = trunk.revocation_lease.wait_until_news_is_due().await;
        let Some(known) = trunk.revocations_from_log() else { continue };
        let from_store = async { copies.as_mut()?.read_missing(&known).await.ok().map(Arc::new) };
        let mut news = timeout(REVOCATIONS_WAIT, from_store).await.ok().flatten();
        for upstream in &upstreams {
            if news.is_none() {
                news = timeout(REVOCATIONS_WAIT, ask(upstream, &trunk)).await.ok().flatten();
            }
        }
        if let Some(news) = news {
            trunk.learn_revocations(&news);
            trunk.revocation_lease.renew(asked_at);
        }
    }
}

/// Every feed begins with the revocations.
async fn ask(upstream: &Client, trunk: &TrunkState) -> Option<Arc<Revocations>> {
    match upstream.feed(trunk.newest().next()).try_next().await {
        Ok(Some(FeedEvent::Revocations(revocations))) => Some(revocations),
        _ => None,
    }
}
