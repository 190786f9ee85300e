//! Keeps a caller's idle connections within the memory that its requests leave free.

use std::collections::BTreeMap;
use std::sync::Arc;

use trunkline_admission::ConnectionMemory;

use crate::connection_state::ConnectionState;

/// What a connection with TLS takes before any of its buffers has grown.
pub(crate) const CONNECTION_BYTES: usize = 36 << 10;

/// The connections of one caller that are not closing yet.
#[derive(Default)]
pub(crate) struct CallerConnections {
    by_id: BTreeMap<u64, (Arc<ConnectionState>, ConnectionMemory)>,
    /// The search for idle connections resumes at this id, so that it passes a busy one only once.
    next_id: u64,
}

impl CallerConnections {
    pub(crate) fn insert(&mut self, connection: Arc<ConnectionState>, memory: ConnectionMemory) {
        self.by_id.insert(connection.id, (connection, memory));
    }

    pub(crate) fn remove(&mut self, connection: &ConnectionState) {
        self.by_id.remove(&connection.id);
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.by_id.len() * CONNECTION_BYTES
    }

    /// Takes out idle connections until the others fit. It looks at `steps_max` connections at most.
    pub(crate) fn take_excess(
        &mut self,
        free_bytes: usize,
        steps_max: usize,
    ) -> Vec<Arc<ConnectionState>> {
        let mut excess = Vec::new();
        for _ in 0..steps_max.min(self.by_id.len()) {
            let next = self.by_id.range(self.next_id..).next().or(self.by_id.first_key_value());
            let Some((&id, (connection, _))) = next.filter(|_| self.memory_bytes() > free_bytes)
            else {
                break;
            };
            self.next_id = id + 1;
            if connection.is_idle() {
                excess.extend(self.by_id.remove(&id).map(|(connection, _)| connection));
            }
        }
        excess
    }
}
