//! The replica as the host of the upkeep of its blob stores.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::watch;
use trunkline_admission::BackgroundPriority;
use trunkline_consensus::Status;
use trunkline_model::{Object, Tombstones, TrunkId};
use trunkline_protocol::Result;
use trunkline_state::{InlineObject, StateInfo};
use trunkline_store::{self as store, BlobStore, ClusterStores};
use trunkline_upkeep::{Condition, FailingPuts, Host, Limits, LiveTables, Work};

use super::{Replica, erasing, stored_revocations, uploads};
use crate::feature_level::BASE_LEVEL;
use crate::state::LiveState;

/// Runs for as long as it is polled.
pub(super) async fn keep_storing(replica: Replica) {
    // Below this level the log can record nothing of this work.
    replica.state.reach(|info| info.feature_level >= BASE_LEVEL).await;
    trunkline_upkeep::keep_storing(Arc::new(replica)).await
}

impl LiveTables for LiveState {
    fn fail(&self, cause: io::Error) -> io::Error {
        LiveState::fail(self, cause)
    }

    fn verified(&self, read: Option<InlineObject>) -> io::Result<Option<Object>> {
        LiveState::verified(self, read)
    }
}

#[async_trait]
impl Host for Replica {
    fn trunk_id(&self) -> TrunkId {
        Replica::trunk_id(self)
    }

    fn stores(&self) -> &ClusterStores {
        &self.stores
    }

    fn limits(&self) -> Limits {
        let crate::Limits {
            backlog_bytes_max,
            upload_backlog_bytes_max,
            stored_keep_s,
            week_s,
            ..
        } = self.limits;
        Limits { backlog_bytes_max, upload_backlog_bytes_max, stored_keep_s, week_s }
    }

    fn info(&self) -> StateInfo {
        self.state.info()
    }

    fn tombstones(&self) -> Tombstones {
        self.state.tombstones()
    }

    fn log_status(&self) -> watch::Receiver<Status> {
        self.log.status()
    }

    fn background(&self) -> &BackgroundPriority {
        &self.background
    }

    fn failing_puts(&self) -> &FailingPuts {
        &self.failing_puts
    }

    async fn reach_state(&self, condition: Condition) -> StateInfo {
        self.state.reach(condition).await
    }

    async fn run(&self, work: Work) -> io::Result<()> {
        let run = move |live: &LiveState| {
            work(live);
            Ok(())
        };
        self.state.read(run).await
    }

    async fn confirm(&self) -> Result<()> {
        Replica::confirm(self).await
    }

    async fn propose(&self, entry: Bytes) -> Result<()> {
        Replica::propose(self, entry).await.map(drop)
    }

    async fn stage_overflow(&self, objects: Vec<Object>) -> Result<()> {
        uploads::stage_overflow(self, objects).await
    }

    async fn fill_revocations(&self, store: &BlobStore) -> Result<(), store::Error> {
        stored_revocations::fill(self, store).await
    }

    async fn keep_filling_revocations(&self) {
        stored_revocations::keep_filling(self).await
    }

    fn request_erasure(&self) {
        self.extra_erasures.request()
    }

    async fn request_erasure_if_older(&self) {
        erasing::request_if_older(self).await
    }
}
