//! Tells the log whether this replica could do a leader's work.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;
use trunkline_consensus::{Duties, Member};
use trunkline_protocol::{AuditEntry, AuditKind};
use trunkline_state::{BatchNumber, Command};
use trunkline_store::{self as store, ClusterStores};
use trunkline_upkeep::FailingPuts;

use crate::State;

/// Stands in the audit stream for whoever has started a replica at a new address.
const MOVER: &str = "cluster replace-replica";
const PROBE_NAME: &str = "write-probe";
/// Several packets and blocks, since a broken route or a full volume may still take an empty value.
static PROBE_VALUE: [u8; 16 << 10] = [0; 16 << 10];
const LEADER_ATTEMPTS: u32 = 6;
/// Puts that fail beside more probes than this in a row are refused for another reason than an outage.
const PROBES_BESIDE_FAILURES_MAX: u32 = 10;
/// No probe shows when the store takes a follower's contents again, so it may try to lead after this long.
const REFUSAL_MEMORY: Duration = Duration::from_secs(600);

pub(crate) struct LeaderDuties {
    state: State,
    stores: ClusterStores,
    /// Beyond this size, the uploads that no land has named must go to the store too.
    held_bytes_max: u64,
    /// The runtime that serves requests. The log has another.
    runtime: Handle,
    /// How far the backlog had been stored at the last check, and whether contents were waiting.
    last_check: Mutex<(BatchNumber, bool)>,
    failing_puts: FailingPuts,
    probes_beside_failures: Mutex<u32>,
    /// When the store last took this leader's probe, but not its contents.
    refused_at: Mutex<Option<Instant>>,
}

impl LeaderDuties {
    pub fn new(
        state: State,
        stores: ClusterStores,
        held_bytes_max: u64,
        failing_puts: FailingPuts,
    ) -> Self {
        Self {
            state,
            stores,
            held_bytes_max,
            runtime: Handle::current(),
            last_check: Mutex::default(),
            failing_puts,
            probes_beside_failures: Mutex::default(),
            refused_at: Mutex::default(),
        }
    }

    async fn can_put_probe(&self) -> bool {
        self.stores.blobs().put_named(PROBE_NAME, Bytes::from_static(&PROBE_VALUE)).await.is_ok()
    }

    /// Writes cost money, so a leader tries one only while its write-behind is getting nowhere.
    async fn does_store_answer_leader(&self) -> bool {
        let info = self.state.info();
        let stored = info.backlog.stored_through;
        let is_waiting = info.backlog.last > stored
            || info.uploads.named_objects > 0
            || info.uploads.unstored_bytes > self.held_bytes_max;
        let (stored_before, was_waiting) =
            std::mem::replace(&mut *self.last_check.lock(), (stored, is_waiting));
        if stored != stored_before {
            true
        } else if is_waiting && was_waiting {
            passes_once(|| self.can_put_probe()).await
        } else {
            passes_once(|| async { self.stores.blobs().get_named(PROBE_NAME).await.is_ok() }).await
        }
    }
}

/// A leader gets more attempts than its heir, so that a store which fails at random causes no election.
async fn passes_once<F: Future<Output = bool>>(probe: impl Fn() -> F) -> bool {
    for _ in 0..LEADER_ATTEMPTS {
        if probe().await {
            return true;
        }
    }
    false
}

#[async_trait]
impl Duties for LeaderDuties {
    fn command_before_move(&self, member: &Member) -> Option<Bytes> {
        let Member { name, address } = member.clone();
        let kind = AuditKind::ReplicaAdditionRequested { name, address };
        let entry = AuditEntry { time: trunkline_auth::now(), by: MOVER.into(), kind }.into();
        let command = Command::Audited { entry, command: Command::Noop.encode(), retry_id: None };
        Some(command.encode())
    }

    async fn probe_threads(&self) {
        let threads = self.state.threads().clone();
        self.runtime.spawn(async move { threads.run(async { Ok(()) }).await }).await.ok();
    }

    async fn can_store(&self, is_leader: bool) -> bool {
        // The probes below judge a store that does not answer.
        let trust = self.stores.check_may_hold_only_copy().await;
        if let Err(store::Error::Config(_)) = trust {
            return false;
        }
        if !is_leader {
            let was_refused =
                self.refused_at.lock().is_some_and(|at| at.elapsed() < REFUSAL_MEMORY);
            return !was_refused && self.can_put_probe().await;
        }
        // Taken first, so that a probe which fails or is cancelled starts the count again.
        let probes = std::mem::take(&mut *self.probes_beside_failures.lock());
        if !self.does_store_answer_leader().await {
            return false;
        }
        let probes = if self.failing_puts.is_empty() { 0 } else { probes.saturating_add(1) };
        let is_refused = probes > PROBES_BESIDE_FAILURES_MAX;
        *self.probes_beside_failures.lock() = probes;
        *self.refused_at.lock() = is_refused.then(Instant::now);
        !is_refused
    }
}
