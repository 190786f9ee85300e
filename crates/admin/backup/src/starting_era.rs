//! Notices that a loss of data was accepted while a backup ran.
//!
//! The numbers of events are used again after a loss, and versions may get other numbers. A backup
//! that went on would join two histories, and could not be restored.

use std::time::Duration;

use tokio::time::sleep;
use trunkline_client::Client;
use trunkline_protocol::Error;

use crate::BackupError;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// How many losses the cluster had accepted when the backup began.
#[derive(Clone, Copy)]
pub(crate) struct StartingEra<'a> {
    client: &'a Client,
    pub(crate) number: u64,
}

impl<'a> StartingEra<'a> {
    pub(crate) async fn read(client: &'a Client) -> Result<Self, BackupError> {
        let number = client.rewound_history().await?.map_or(0, |history| history.era);
        Ok(StartingEra { client, number })
    }

    /// Fails unless a quorum confirms that no loss was accepted since.
    pub(crate) async fn check(self) -> Result<(), BackupError> {
        if self.has_ended().await? { Err(interrupted()) } else { Ok(()) }
    }

    /// Returns only once a loss has been accepted.
    pub(crate) async fn end(self) -> BackupError {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Ok(true) = self.has_ended().await {
                return interrupted();
            }
        }
    }

    /// Replaces an error that a loss may have caused, and that would read like damage.
    pub(crate) async fn explain(self, error: BackupError) -> BackupError {
        let is_retryable = matches!(&error, BackupError::Cluster(cause) if cause.is_retryable());
        if !is_retryable && matches!(self.has_ended().await, Ok(true)) {
            return interrupted();
        }
        error
    }

    async fn has_ended(self) -> Result<bool, BackupError> {
        Ok(Self::read(self.client).await?.number > self.number)
    }
}

fn interrupted() -> BackupError {
    Error::unavailable("a loss of data was accepted during the backup; run the backup again").into()
}
