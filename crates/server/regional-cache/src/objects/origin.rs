//! Where an owner gets the objects that its region lacks.
//!
//! An id does not say whether its object has reached the blob store, and the blob store is slow and
//! can be minutes behind. The sources are therefore always asked in the same order:
//!
//! 1. In a far region, the caches beside the blob store. The origin then sends each object once,
//!    however many regions there are. The other steps follow only if those caches are down.
//! 2. One replica, for what it holds itself: tree nodes, and contents that are not stored yet. If
//!    that replica is late, the next is asked too.
//! 3. The blob store. A replica drops a content only after the store has it, so steps 2 and 3
//!    together miss nothing.
//! 4. The replicas' full search, which decides whether an object is missing. It also serves a cache
//!    that cannot reach the blob store.

use std::sync::Arc;

use futures::StreamExt;
use tokio::sync::Semaphore;
use trunkline_client::Client;
use trunkline_protocol::{Error, ErrorCode, ObjectRequester, Result};
use trunkline_store::BlobStore;

use super::download::{Download, ObjectSource};
use crate::limits::{REGION_REQUESTS_MAX, REPLICA_REQUESTS_MAX};
use crate::replicas::Replicas;

pub(crate) struct Origin {
    near_region: Option<Client>,
    region_permits: Semaphore,
    /// Without a store, the replicas read it for this cache.
    store: Option<BlobStore>,
    replicas: Arc<Replicas>,
    /// A full search can wait for the blob store, so it must not take the permits of step 2.
    local_read_permits: Semaphore,
    full_search_permits: Semaphore,
}

impl Origin {
    pub(crate) fn new(
        near_region: Option<Client>,
        store: Option<BlobStore>,
        replicas: Arc<Replicas>,
    ) -> Self {
        Origin {
            near_region,
            region_permits: Semaphore::new(REGION_REQUESTS_MAX),
            store,
            replicas,
            local_read_permits: Semaphore::new(REPLICA_REQUESTS_MAX),
            full_search_permits: Semaphore::new(REPLICA_REQUESTS_MAX),
        }
    }

    /// Completes the download, or says why some objects are still missing.
    pub(super) async fn complete(&self, download: &mut Download<'_>) -> Result<()> {
        self.ask_near_region(download).await?;
        self.ask_one_replica(download).await;
        let store = self.ask_store(download).await;
        let search = self.search_replicas(download).await;
        if download.is_complete() { Ok(()) } else { store.and(search) }
    }

    /// Fails only if that region's answer is final.
    async fn ask_near_region(&self, download: &mut Download<'_>) -> Result<()> {
        let Some(region) = &self.near_region else { return Ok(()) };
        let _permit = self.region_permits.acquire().await.expect("it is never closed");
        if region.is_cut_off() {
            return Ok(());
        }
        match download.request(region, ObjectRequester::Client, ObjectSource::Region).await {
            Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::Overloaded) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Followers are asked first, because the leader already sends every content to each follower.
    async fn ask_one_replica(&self, download: &mut Download<'_>) {
        if download.is_complete() {
            return;
        }
        let _permit = self.local_read_permits.acquire().await.expect("it is never closed");
        let batches = self.replicas.followers_first().local_objects(download.missing());
        // Whatever keeps an object from coming here, the later steps look for it.
        let _ = download.receive(batches, ObjectSource::Replica).await;
    }

    /// An object that the store lacks stays in the download, and is not an error.
    async fn ask_store(&self, download: &mut Download<'_>) -> Result<()> {
        let Some(store) = &self.store else { return Ok(()) };
        let mut batches = store.get_all(download.missing());
        let mut outcome = Ok(());
        while let Some(answers) = batches.next().await {
            let (mut found, mut is_down) = (Vec::new(), false);
            for (_, answer) in answers {
                match answer {
                    Ok(object) => found.extend(object),
                    Err(error) => {
                        is_down |= matches!(error, trunkline_store::Error::Unavailable(_));
                        outcome = Err(error.into());
                    }
                }
            }
            download.accept(found, ObjectSource::Store);
            if is_down {
                break;
            }
        }
        outcome
    }

    /// A replica may lag, so each is tried, and an object is missing only if a majority says so.
    async fn search_replicas(&self, download: &mut Download<'_>) -> Result<()> {
        if download.is_complete() {
            return Ok(());
        }
        let _permit = self.full_search_permits.acquire().await.expect("it is never closed");
        let is_missing = |error: &Error| error.code == ErrorCode::NotFound;
        let mut failures = Vec::new();
        for replica in self.replicas.leader_first() {
            // All replicas share one blob store, and a search reads several of its keys for each id.
            // Once one replica has searched in vain, the others need only look at what they hold.
            if failures.iter().any(is_missing) {
                let local = ObjectRequester::LocalOnly;
                match download.request(replica, local, ObjectSource::Replica).await {
                    Ok(()) => return Ok(()),
                    Err(error) if is_missing(&error) => {
                        failures.push(error);
                        continue;
                    }
                    // The replica may only need the longer wait of a full search to catch up.
                    Err(_) => {}
                }
            }
            match download.request(replica, ObjectRequester::Peer, ObjectSource::Replica).await {
                Ok(()) => return Ok(()),
                // Trying the other replicas would only spread the overload.
                Err(error) if error.code == ErrorCode::Overloaded => return Err(error),
                Err(error) => failures.push(error),
            }
        }
        let is_majority = 2 * failures.iter().filter(|it| is_missing(it)).count() > failures.len();
        let error = failures.into_iter().find(|error| is_missing(error) == is_majority);
        let error = error.expect("there is a replica, and it is on one side or the other");
        // The replicas may have refused this cache's own token, which the client cannot fix.
        Err(if is_majority { error } else { Error::unavailable(error.message) })
    }
}
