//! Fetches this cache's share of the whole head when the cache starts.

use std::sync::Arc;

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

impl RegionalCache {
    /// Stops early once the plain sizes of what it has fetched add up to `free_bytes`.
    pub(crate) async fn warm(self: Arc<Self>, mut free_bytes: u64) {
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
        let mut after = Some(RepoPath::root());
        while let Some(cursor) = after.filter(|_| free_bytes > 0) {
            let (bytes, next) = retry_for_ever("warm up", || self.warm_page(&view, &cursor)).await;
            (free_bytes, after) = (free_bytes.saturating_sub(bytes), next);
        }
        gauge!("trunkline_cache_warm").set(1);
        tracing::info!(head = %view.seq(), "warmed up");
    }

    async fn warm_page(&self, view: &View, after: &RepoPath) -> Result<(u64, Option<RepoPath>)> {
        let (empty, everything) = (View::default(), Selection::everything());
        let list = |trees: &dyn TreeSource| {
            view.changes_since(trees, &empty, &everything, after, WARM_PAGE_FILES)
        };
        let page = resolve(self, list).await?;
        let files = page.items.iter().filter_map(|change: &FileChange| change.file);
        let (large, small): (Vec<_>, Vec<_>) = files.partition(FileEntry::is_chunked);
        let blobs = small.iter().map(|file| (file.content.into(), file.size)).collect();
        let mut bytes = self.load_share(blobs, WARM_BATCH_OBJECTS, WARM_BATCHES_AT_ONCE).await?;
        for file in large {
            bytes += self.load_share(self.chunks(file).await?, WARM_BATCH_CHUNKS, 1).await?;
        }
        Ok((bytes, page.next))
    }

    /// Fetches those of the blobs that are this cache's share, and adds up their sizes.
    async fn load_share(
        &self,
        mut blobs: Vec<(ObjectId, u64)>,
        batch_ids: usize,
        at_once: usize,
    ) -> Result<u64> {
        blobs.retain(|(id, _)| self.objects.peers.role(*id).is_some());
        let (ids, sizes): (Vec<_>, Vec<_>) = blobs.into_iter().unzip();
        let batches: Vec<_> = ids.chunks(batch_ids).map(<[_]>::to_vec).collect();
        let load = |ids| async move {
            self.objects.load(ids, Purpose::Background).await?;
            self.objects.local.flush().await;
            Ok::<_, Error>(())
        };
        stream::iter(batches).map(Ok).try_for_each_concurrent(at_once, load).await?;
        Ok(sizes.into_iter().sum())
    }

    async fn chunks(&self, file: FileEntry) -> Result<Vec<(ObjectId, u64)>> {
        let lists =
            self.objects.get(vec![file.content.into()], Purpose::Background, Budget::unlimited());
        let lists: Vec<_> = lists.try_concat().await?;
        Ok(match lists.first().map(|list| file.open(list.unpack())).transpose()? {
            Some(Content::Chunked(list)) => {
                list.0.iter().map(|it| (it.blob, it.size.into())).collect()
            }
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
