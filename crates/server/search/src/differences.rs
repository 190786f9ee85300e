//! Asks the regional caches how a revision differs from a snapshot of the index, and remembers the answers.

use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_model::{ChangesetId, FileChange, RepoPath, Revision, Selection};
use trunkline_protocol::{Error, Manifest, ManifestRequest, Result, SearchRequest};

use crate::NodeState;
use crate::index::Snapshot;
use crate::limits::DIFFERENCES_CACHE_BYTES;

/// The page that was last fetched of each comparison. One page serves many pages of a search.
pub(crate) struct DifferenceCache(Cache<Comparison, FetchedPage, PageWeight>);

#[derive(Clone, PartialEq, Eq, Hash)]
struct Comparison {
    at: Revision,
    at_land: ChangesetId,
    since: Snapshot,
    selection: Selection,
}

#[derive(Clone)]
struct FetchedPage {
    after: RepoPath,
    page: Arc<Manifest>,
}

#[derive(Clone)]
struct PageWeight;

impl Weighter<Comparison, FetchedPage> for PageWeight {
    fn weight(&self, comparison: &Comparison, fetched: &FetchedPage) -> u64 {
        const OVERHEAD_BYTES: usize = 512;
        let changed = fetched.page.items.iter().map(|change| &change.path);
        let paths = changed.chain(comparison.selection.paths());
        let weights = paths.map(|path| size_of::<FileChange>() + path.as_bytes().len());
        (OVERHEAD_BYTES + weights.sum::<usize>()) as u64
    }
}

impl Default for DifferenceCache {
    fn default() -> Self {
        // The cache has a shard for every few dozen items, and keeps nothing larger than a shard.
        const ITEMS: usize = 32;
        DifferenceCache(Cache::with_weighter(ITEMS, DIFFERENCES_CACHE_BYTES, PageWeight))
    }
}

impl NodeState {
    /// A page of the selected files that differ from `since`. It starts at or before the search's cursor.
    pub(crate) fn differences_for(
        &self,
        request: &SearchRequest,
        at_land: ChangesetId,
        since: Snapshot,
    ) -> Result<Arc<Manifest>> {
        let (at, after) = (request.at, &request.after.done_through);
        if at.layer().is_none() && at_land == since.land {
            return Ok(Arc::default());
        }
        let selection = request.query.selection.clone();
        let comparison = Comparison { at, at_land, since, selection: selection.clone() };
        // No id pins a draft's number, which a loss of data can give to another draft.
        let may_be_stale = at.layer().is_some() && after.is_root();
        if let Some(known) = self.differences.0.get(&comparison).filter(|_| !may_be_stale)
            && known.after <= *after
            && known.page.next.as_ref().is_none_or(|last| after < last)
        {
            return Ok(known.page);
        }
        let page = Arc::new(self.fetch_differences(at, since, selection, after.clone())?);
        if page.at_id != at_land {
            return Err(lost_lands());
        }
        let fetched = FetchedPage { after: after.clone(), page: page.clone() };
        self.differences.0.insert(comparison, fetched);
        Ok(page)
    }

    /// Discards the index if the trunk no longer has the land of `since`.
    pub(crate) fn fetch_differences(
        &self,
        at: Revision,
        since: Snapshot,
        selection: Selection,
        after: RepoPath,
    ) -> Result<Manifest> {
        let request =
            ManifestRequest { at, since: since.seq.into(), selection, after, outer_name: None };
        let page = self.upstream.wait_for(self.upstream.client.manifest_page(request))?;
        if page.since_id != since.land {
            self.index.discard_if_holding(since);
            return Err(lost_lands());
        }
        Ok(page)
    }
}

pub(crate) fn lost_lands() -> Error {
    Error::unavailable("the trunk has lost lands that the search node had seen; try again")
}
