//! Notices a volume that is mounted over a folder store. Every replica does it, because each has its own mounts.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use trunkline_store::{BlobStore, HeldFolder};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Runs for as long as it is polled, unless no store is a folder.
pub async fn keep_following_volumes(stores: BlobStore) {
    let follow = |store: BlobStore| async move {
        let held = HeldFolder::default();
        loop {
            if let Err(cause) = held.follow(&store).await {
                tracing::debug!(%cause, "cannot follow the blob store's volume; trying again");
            }
            sleep(CHECK_INTERVAL).await;
        }
    };
    join_all(Vec::from_iter(stores.each().into_iter().filter(BlobStore::is_folder).map(follow)))
        .await;
}
