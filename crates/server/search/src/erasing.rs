//! Takes purged contents out of the index: their copies, and their trigrams.

use trunkline_follower::Erase;
use trunkline_model::Tombstones;
use trunkline_protocol::{Error, Result};

use crate::index::Segment;
use crate::indexer::on_thread;
use crate::{NodeState, SearchNode};

impl NodeState {
    /// No search reads these contents, and no new segment takes them.
    pub(crate) fn tombstones(&self) -> Tombstones {
        self.news.read().revocations.as_ref().map(|known| known.1.clone()).unwrap_or_default()
    }
}

impl Erase for SearchNode {
    async fn erase(&self, tombstones: &Tombstones) -> Result<()> {
        self.0.loaded.cancelled().await;
        let tombstones = tombstones.clone();
        let rewrite = move |node: &NodeState| {
            if !node.index.has_been_used() {
                return Ok(());
            }
            // This waits for the segments that are being built without these tombstones.
            let mut writer = node.index.writer()?;
            let is_chosen = |segment: &Segment| segment.holds_purged(&tombstones);
            writer.rewrite_segments(is_chosen, &|versions| node.build_segment(versions))?;
            writer.delete_unused_files().map_err(|cause| Error::unavailable(cause.to_string()))
        };
        on_thread(&self.0, rewrite).await
    }
}
