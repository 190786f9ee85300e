//! Fetches this cache's share of the whole head when the cache starts.
//!
//! Until that has ended, the cache's status says so, and clients ask its standbys instead.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::{StreamExt, TryStreamExt, stream};
use metrics::gauge;
use trunkline_admission::Budget;
use trunkline_follower::retry_for_ever;
use trunkline_model::{
    Content, FileChange, FileEntry, ObjectId, RepoPath, Selection, Seq, TreeFetcher, TreeId,
    TreeNode, TreeSource, View, resolve,
};
use trunkline_protocol::{Error, Freshness, Result};

use crate::RegionalCache;
use crate::limits::{WARM_BATCH_CHUNKS, WARM_BATCH_OBJECTS, WARM_BATCHES_AT_ONCE, WARM_PAGE_FILES};
use crate::objects::Purpose;

/// The space that the head's objects take in this cache, each counted once.
#[derive(Default)]
struct HeadSize {
    /// The start of each id. A collision only leaves one object uncounted.
    counted: HashSet<[u8; 8]>,
    bytes: u64,
}

impl RegionalCache {
    /// Stops, and does not report the cache as warm, if its share takes more than `capacity_bytes`.
    pub(crate) async fn warm(self: Arc<Self>, capacity_bytes: u64) {
        gauge!("trunkline_cache_warm").set(0);
        let head = || async {
            self.trunk
                .view(
                    || Ok(self.replicas.client()),
                    &Budget::unlimited(),
                    self.trunk.head(Seq::ZERO, Freshness::Known).await?,
                )
                .await
        };
        let view = retry_for_ever("find the head to warm up with", head).await;
        self.wait_for_peers().await;
        let (mut after, mut size) = (Some(RepoPath::root()), HeadSize::default());
        while size.bytes <= capacity_bytes
            && let Some(cursor) = after
        {
            let loaded;
            (loaded, after) = retry_for_ever("warm up", || self.warm_page(&view, &cursor)).await;
            for id in loaded {
                if size.counted.insert(*id.0.first_chunk().expect("an id has 32 bytes")) {
                    size.bytes += self.objects.local.held_bytes(id);
                }
            }
        }
        gauge!("trunkline_cache_warm").set(u8::from(size.bytes <= capacity_bytes));
        self.is_warming.store(false, Ordering::Relaxed);
        if size.bytes > capacity_bytes {
            tracing::warn!(
                capacity_bytes,
                "this cache's share of the head does not fit; raise `disk_bytes`, or add a cache"
            );
            return;
        }
        tracing::info!(head = %view.seq(), bytes = size.bytes, "warmed up");
    }

    /// Returns the objects of this cache's share, and the cursor for the next page.
    async fn warm_page(
        &self,
        view: &View,
        after: &RepoPath,
    ) -> Result<(Vec<ObjectId>, Option<RepoPath>)> {
        let (empty, everything) = (View::default(), Selection::everything());
        let list = |trees: &dyn TreeSource| {
            view.changes_since(trees, &empty, &everything, after, WARM_PAGE_FILES)
        };
        let page = resolve(self, list).await?;
        let files = page.items.iter().filter_map(|change: &FileChange| change.file);
        let (large, small): (Vec<_>, Vec<_>) = files.partition(FileEntry::is_chunked);
        let blobs = small.iter().map(|file| file.content.into()).collect();
        let mut loaded = self.load_share(blobs, WARM_BATCH_OBJECTS, WARM_BATCHES_AT_ONCE).await?;
        for file in large {
            loaded.extend(self.load_share(self.chunks(file).await?, WARM_BATCH_CHUNKS, 1).await?);
        }
        Ok((loaded, page.next))
    }

    /// Fetches those of the blobs that are this cache's share, and returns them.
    async fn load_share(
        &self,
        mut ids: Vec<ObjectId>,
        batch_ids: usize,
        at_once: usize,
    ) -> Result<Vec<ObjectId>> {
        ids.retain(|id| self.objects.peers.role(*id).is_some());
        let batches: Vec<_> = ids.chunks(batch_ids).map(<[_]>::to_vec).collect();
        let load = |ids| async move {
            self.objects.load(ids, Purpose::Background).await?;
            self.objects.local.flush().await;
            Ok::<_, Error>(())
        };
        stream::iter(batches).map(Ok).try_for_each_concurrent(at_once, load).await?;
        Ok(ids)
    }

    async fn chunks(&self, file: FileEntry) -> Result<Vec<ObjectId>> {
        let lists =
            self.objects.get(vec![file.content.into()], Purpose::Background, Budget::unlimited());
        let lists: Vec<_> = lists.try_concat().await?;
        Ok(match lists.first().map(|list| file.open(list.unpack())).transpose()? {
            Some(Content::Chunked(list)) => list.0.iter().map(|chunk| chunk.blob).collect(),
            _ => Vec::new(),
        })
    }
}

impl TreeFetcher for RegionalCache {
    type Error = Error;

    async fn fetch(&self, ids: Vec<TreeId>) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        self.trees.fetch(ids, Purpose::Background, &Budget::unlimited()).await
    }
}
