//! The calls about purged contents.

use std::sync::Arc;

use trunkline_model::{ContentId, Tombstones};
use trunkline_protocol::Result;
use trunkline_protocol::wire::{ReportErasedCall, TombstonesCall};

use crate::Client;

/// Gets a node's URL, and how many tombstones that node knows.
pub(crate) type TombstoneListener = Arc<dyn Fn(&str, usize) + Send + Sync>;

impl Client {
    /// The tombstones that a node knows.
    pub async fn tombstones(&self) -> Result<Tombstones> {
        self.call(TombstonesCall).await
    }

    /// See [`ReportErasedCall`].
    pub async fn report_erased(&self, contents: Vec<ContentId>) -> Result<()> {
        self.call(ReportErasedCall(contents)).await
    }

    /// A client that calls `listener` for each response from a node that knows any tombstones.
    #[must_use]
    pub fn listening_for_tombstones(&self, listener: TombstoneListener) -> Self {
        let mut client = self.clone();
        client.tombstone_listener = Some(listener);
        client
    }
}
