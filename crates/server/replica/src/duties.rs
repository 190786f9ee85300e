//! Tells the log whether this replica could do a leader's work.

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use trunkline_consensus::Duties;
use trunkline_state::BatchNumber;
use trunkline_store::BlobStore;

use crate::State;

const PROBE_NAME: &str = "write-probe";
/// Several packets and blocks, since a broken route or a full volume may still take an empty value.
static PROBE_VALUE: [u8; 16 << 10] = [0; 16 << 10];

pub(crate) struct LeaderDuties {
    state: State,
    store: BlobStore,
    /// Beyond this size, the uploads that no land has named must go to the store too.
    held_bytes_max: u64,
    /// The runtime that serves requests. The log has another.
    runtime: Handle,
    /// How far the backlog had been stored at the last check, and whether contents were waiting.
    last_check: Mutex<(BatchNumber, bool)>,
}

impl LeaderDuties {
    pub fn new(state: State, store: BlobStore, held_bytes_max: u64) -> Self {
        Self {
            state,
            store,
            held_bytes_max,
            runtime: Handle::current(),
            last_check: Mutex::default(),
        }
    }
}

#[async_trait]
impl Duties for LeaderDuties {
    async fn probe_threads(&self) {
        let threads = self.state.threads().clone();
        self.runtime.spawn(async move { threads.run(async { Ok(()) }).await }).await.ok();
    }

    async fn can_store(&self, is_leader: bool) -> bool {
        // Writes cost money, so a leader tries one only while its write-behind is getting nowhere.
        if is_leader {
            let info = self.state.info();
            let stored = info.backlog.stored_through;
            let is_waiting = info.backlog.last > stored
                || info.uploads.named_objects > 0
                || info.uploads.unstored_bytes > self.held_bytes_max;
            let (stored_before, was_waiting) =
                std::mem::replace(&mut *self.last_check.lock(), (stored, is_waiting));
            if stored != stored_before {
                return true;
            }
            if !(is_waiting && was_waiting) {
                return self.store.get_named(PROBE_NAME).await.is_ok();
            }
        }
        self.store.put_named(PROBE_NAME, Bytes::from_static(&PROBE_VALUE)).await.is_ok()
    }
}
