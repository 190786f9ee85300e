//! The only voter of a cluster has no peer to hold its entries, so it tells the witness of each
//! commit before it applies it. No client can then see a command that an older disk may forget unnoticed.
//!
//! While the witness is down, no command is applied. Proposals then fail as unavailable, and reads
//! see the state before the first commit that the witness lacks.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::Position;
use crate::disk::Disk;
use crate::node::Node;
use crate::types::{LogId, position_of};

/// A note that takes longer is sent again, because its connection may be dead.
const NOTE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct CommitRecorder {
    node: Arc<Node>,
    disk: Disk,
    session_ended: CancellationToken,
    /// The last entry that may be applied without a further wait.
    cleared: Option<LogId>,
}

impl CommitRecorder {
    pub fn new(node: Arc<Node>, disk: Disk, session_ended: CancellationToken) -> Self {
        Self { node, disk, session_ended, cleared: None }
    }

    /// Returns once the committed `entry` may be applied. One wait serves all that is committed by now.
    /// It fails only if the session ends first.
    pub async fn record(&mut self, entry: LogId) -> io::Result<()> {
        if self.cleared >= Some(entry) {
            return Ok(());
        }
        let committed = self.disk.log.term_and_committed().1;
        let last = committed.map_or(entry, |committed| committed.max(entry));
        let only_me = BTreeSet::from([self.disk.id]);
        if self.disk.membership().get_joint_config().contains(&only_me) {
            let noted = self.session_ended.run_until_cancelled(self.note(position_of(last))).await;
            self.node.is_witness_down.store(false, Ordering::Relaxed);
            noted.ok_or_else(|| io::Error::other("the session ended before a commit was noted"))?;
        }
        self.cleared = Some(last);
        Ok(())
    }

    async fn note(&self, position: Position) {
        let attempt =
            async || timeout(NOTE_TIMEOUT, self.node.witness.add_commit(position)).await?;
        while let Err(cause) = attempt().await {
            if !self.node.is_witness_down.swap(true, Ordering::Relaxed) {
                tracing::warn!(
                    %cause,
                    "the only replica accepts no change until the blob store has noted a commit"
                );
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
