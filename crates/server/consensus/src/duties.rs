//! Tests whether a replica could do the work that a leader has beside the log.

use std::time::Duration;

use async_trait::async_trait;
use minicbor::{Decode, Encode};
use tokio::time::{Instant, timeout_at};

use crate::node::Node;

/// The time that a replica gets to show that it could take over the lead.
const HEIR_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader gets longer than its heir, so that equally slow replicas do not pass the lead around.
const LEADER_TIMEOUT: Duration = Duration::from_secs(4);

/// The work that a leader does on top of the log. Each method may hang, and is then cancelled.
#[async_trait]
pub trait Duties: Send + Sync + 'static {
    /// Returns once the threads that do this work have run.
    async fn probe_threads(&self);

    /// Whether this replica can store contents. A leader is asked every second.
    async fn can_store(&self, is_leader: bool) -> bool;
}

/// How much of a leader's work a replica can do. More compares as greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) enum Ability {
    #[n(0)]
    ThreadsHang,
    #[n(1)]
    CannotStore,
    #[n(2)]
    Full,
}

impl Node {
    pub(crate) async fn test_ability(&self, is_leader: bool) -> Ability {
        let Some(duties) = self.duties.get() else { return Ability::Full };
        let deadline = Instant::now() + if is_leader { LEADER_TIMEOUT } else { HEIR_TIMEOUT };
        if timeout_at(deadline, duties.probe_threads()).await.is_err() {
            return Ability::ThreadsHang;
        }
        match timeout_at(deadline, duties.can_store(is_leader)).await {
            Ok(true) => Ability::Full,
            _ => Ability::CannotStore,
        }
    }
}
