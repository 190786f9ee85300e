//! Keeps the node cache's tombstones current. Each response of a node says how many it knows, so
//! this sends no request of its own unless there is a new one.

use std::sync::Arc;

use parking_lot::Mutex;
use trunkline_client::Client;
use trunkline_model::{FileChange, Revision, Tombstones};
use trunkline_node_cache::NodeCache;
use trunkline_protocol::{Error, Result};

/// Watches the responses that one caller gets.
pub(super) struct PurgeWatch {
    client: Client,
    cache: NodeCache,
    /// The most tombstones that a node has announced, with that node's URL.
    announced: Mutex<Option<(usize, String)>>,
    fetching: tokio::sync::Mutex<()>,
}

impl PurgeWatch {
    /// Also gives the client whose responses are watched.
    pub fn start(client: Client, cache: NodeCache) -> (Arc<Self>, Client) {
        let (announced, fetching) = Default::default();
        let watch = Arc::new(PurgeWatch { client, cache, announced, fetching });
        let own = watch.clone();
        let client = watch.client.listening_for_tombstones(Arc::new(move |url, count| {
            let mut announced = own.announced.lock();
            if announced.as_ref().is_none_or(|(most, _)| count > *most) {
                *announced = Some((count, url.to_owned()));
            }
            if count > own.known().len() && own.fetching.try_lock().is_ok() {
                let own = own.clone();
                // After a failure, the next response comes here again.
                tokio::spawn(async move { own.tombstones().await });
            }
        }));
        (watch, client)
    }

    fn known(&self) -> Tombstones {
        self.cache.tombstones(self.client.trunk())
    }

    /// The tombstones that the responses so far have announced, once their objects are erased.
    async fn tombstones(&self) -> Result<Tombstones> {
        let _turn = self.fetching.lock().await;
        let announced = self.announced.lock().clone();
        if let Some((_, url)) = announced.filter(|(count, _)| *count > self.known().len()) {
            let fetched = self.client.preferring(&url).tombstones().await?;
            if !self.known().includes(&fetched) {
                let (cache, trunk) = (self.cache.clone(), self.client.trunk());
                let erased =
                    tokio::task::spawn_blocking(move || cache.erase(trunk, &fetched)).await;
                erased.map_err(|_| Error::unavailable("the node cache is stopping; try again"))?;
            }
        }
        Ok(self.known())
    }

    /// Makes a manifest show the purged files as absent, and gives those files.
    pub async fn take_purged(
        &self,
        items: &mut Vec<FileChange>,
        since: Revision,
    ) -> Result<Vec<FileChange>> {
        let (tombstones, mut purged) = (self.tombstones().await?, Vec::new());
        if !tombstones.is_empty() {
            items.retain_mut(|item| {
                if !tombstones.covers_file(item.file) {
                    return true;
                }
                purged.push(FileChange { path: item.path.clone(), file: item.file.take() });
                // The caller may hold another version of the file, which must go.
                since != Revision::EMPTY
            });
        }
        Ok(purged)
    }
}
