//! Runs `openraft`'s storage test suite against our log and state machine.

#[path = "../tests/cluster/counter.rs"]
mod counter;

use std::sync::Arc;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use crate::alarm::Alarm;
use crate::log::{Header, Log};
use crate::state_machine::{Meta, Progress, StateMachine};
use crate::types::Types;
use crate::{DiskLog, LogStore};

struct Builder {
    cache_bytes: u64,
}

impl StoreBuilder<Types, Log, StateMachine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, Log, StateMachine), StorageError<Types>> {
        let folder = TempDir::new().unwrap();
        let store = Arc::new(DiskLog::new(folder.path().join("log")));
        store.open().await.unwrap();
        let log = Log::new(store, Header::default(), 0, Alarm::default());
        tokio::spawn(log.clone().write_until_closed(self.cache_bytes));
        let state_machine = StateMachine {
            commits: None,
            machine: Arc::new(counter::Counter::default()),
            progress: Arc::new(Progress::new(Meta::default())),
            alarm: Alarm::default(),
            _turn: Arc::new(Arc::new(tokio::sync::Mutex::new(())).lock_owned().await),
        };
        Ok((folder, log, state_machine))
    }
}

#[tokio::test]
async fn passes_reading_from_memory() {
    Suite::test_all(Builder { cache_bytes: u64::MAX }).await.unwrap();
}

#[tokio::test]
async fn passes_reading_from_disk() {
    Suite::test_all(Builder { cache_bytes: 0 }).await.unwrap();
}
