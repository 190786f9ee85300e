//! Has a node erase purged contents, and tells the replicas when it has finished.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use trunkline_client::Client;
use trunkline_model::Tombstones;
use trunkline_protocol::{Result, Revocations};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A store that holds contents.
pub trait Erase: Sync {
    /// Returns once none of the store's files holds a purged object, and none ever will again. It is
    /// called at each start, and again for each new tombstone.
    fn erase(&self, tombstones: &Tombstones) -> impl Future<Output = Result<()>> + Send;
}

/// Runs until it is dropped. `client` has the node's own token, and `known` gives its revocations.
pub async fn keep_erasing(
    client: Client,
    known: impl Fn() -> Option<Arc<Revocations>>,
    store: &impl Erase,
) {
    let (mut erased, mut reported_count) = (Tombstones::default(), 0);
    loop {
        sleep(CHECK_INTERVAL).await;
        if let Some(known) = known().filter(|known| !erased.includes(&known.1)) {
            let all = erased.union(&known.1);
            match store.erase(&all).await {
                Ok(()) => erased = all,
                Err(error) => tracing::warn!(%error, "cannot erase purged contents; retrying"),
            }
        }
        if erased.len() > reported_count {
            let contents = erased.iter().map(|tombstone| tombstone.content).collect();
            if client.report_erased(contents).await.is_ok() {
                reported_count = erased.len();
            }
        }
    }
}
