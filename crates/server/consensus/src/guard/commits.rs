//! The only voter of a cluster has no peer to hold its entries, so it tells the witness of each
//! commit before it applies it. No client can then see a command that an older disk may forget unnoticed.
//!
//! Commands must go on while the witness is down. So after a failure they do not wait again until
//! the leader has stored a [record](super::Record).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::timeout;

use crate::Position;
use crate::disk::Disk;
use crate::node::Node;
use crate::types::{LogId, term_of};

/// A witness that takes longer counts as down. This must stay well below `Config::request_timeout`.
const WITNESS_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct CommitRecorder {
    node: Arc<Node>,
    disk: Disk,
    /// The last entry that may be applied without a further wait.
    cleared: Option<LogId>,
}

impl CommitRecorder {
    pub fn new(node: Arc<Node>, disk: Disk) -> Self {
        Self { node, disk, cleared: None }
    }

    /// Returns once the committed `entry` may be applied. One wait serves all that is committed by now.
    pub async fn record(&mut self, entry: LogId) {
        if self.cleared >= Some(entry) {
            return;
        }
        let last = self.disk.log.term_and_committed().1.map_or(entry, |it| it.max(entry));
        self.cleared = Some(last);
        let only_me = BTreeSet::from([self.disk.id]);
        if !self.disk.membership().get_joint_config().contains(&only_me)
            || self.node.is_witness_down.load(Ordering::Relaxed)
        {
            return;
        }
        let position = Position { term: term_of(&last), index: last.index };
        let added =
            async { timeout(WITNESS_WAIT_MAX, self.node.witness.add_commit(position)).await? };
        if let Err(cause) = added.await {
            tracing::warn!(
                %cause,
                "the blob store did not record a commit; until it does, the only replica would not \
                 notice that its disk has gone back"
            );
            self.node.is_witness_down.store(true, Ordering::Relaxed);
        }
    }
}
