//! A segment that is planned and not yet written.

use std::sync::Arc;

use crate::NodeCache;
use crate::segment::{Segment, SegmentBody};

/// A planned segment that its holder must write. Dropping it unwritten fails all who wait for it.
pub(crate) struct PendingSegment {
    pub cache: NodeCache,
    pub segment: Arc<Segment>,
}

impl PendingSegment {
    /// Whether all who waited for the segment have gone. Nobody can join it after that.
    pub fn is_abandoned(&self) -> bool {
        !self.cache.0.segments.lock().contains(&self.segment)
    }

    pub fn complete(self, body: SegmentBody) {
        // Under the lock, so that a caller who wakes up finds the chunks of a large file entered.
        let mut segments = self.cache.0.segments.lock();
        self.segment.outcome.set(Some(body)).expect("a segment has one writer");
        segments.complete(&self.segment);
    }
}

impl Drop for PendingSegment {
    fn drop(&mut self) {
        if !self.segment.outcome.initialized() {
            self.cache.discard(&self.segment);
            let _ = self.segment.outcome.set(None);
        }
    }
}
