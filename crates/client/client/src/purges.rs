//! The calls about purged contents, and the backups that must erase them.

use std::sync::Arc;

use trunkline_model::{ContentId, Tombstones};
use trunkline_protocol::wire::{ReportErasedCall, TombstonesCall};
use trunkline_protocol::{BackupReport, LogPosition, LogPositionCall, Result};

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

    /// See [`LogPositionCall`].
    pub async fn log_position(&self, report: Option<BackupReport>) -> Result<LogPosition> {
        self.with_quorum().call(LogPositionCall(report)).await
    }

    /// A client that calls `listener` for each response from a node that knows any tombstones.
    #[must_use]
    pub fn listening_for_tombstones(&self, listener: TombstoneListener) -> Self {
        let mut client = self.clone();
        client.tombstone_listener = Some(listener);
        client
    }
}
