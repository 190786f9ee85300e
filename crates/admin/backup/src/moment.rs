//! Chooses the position of the cluster's log at which an update ends.
//!
//! The feeds only grow, so they can be read up to that position later. The hooks have no history. They are
//! read together with the position, and again with a later position if they have changed in between.

use std::time::{Duration, Instant};

use trunkline_client::Client;
use trunkline_protocol::{Error, ErrorCode, HookList, LogPosition};
use trunkline_state::FEATURE_LEVEL;

use crate::BackupError;

/// How long an update waits for a pause between changes of hooks.
const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct Moment {
    pub(crate) position: LogPosition,
    /// `None` if the token may read neither the hooks nor the audit stream.
    pub(crate) hooks: Option<HookList>,
}

impl Moment {
    /// A moment after the call began.
    pub(crate) async fn read(client: &Client) -> Result<Self, BackupError> {
        let start = Instant::now();
        while start.elapsed() < PATIENCE {
            let hooks = match client.hooks(None).await {
                Err(error) if error.code == ErrorCode::Forbidden => None,
                hooks => Some(hooks?),
            };
            let position = client.log_position(None).await?;
            if position.feature_level > FEATURE_LEVEL {
                return Err(BackupError::NewerCluster(position.feature_level));
            }
            if hooks.as_ref().is_none_or(|list| list.version == position.hooks_version) {
                return Ok(Moment { position, hooks });
            }
        }
        Err(Error::unavailable("the cluster's hooks change too often to be read; try again").into())
    }
}
