//! Builds and sends a few of each caller's manifests at a time, in the order of their requests.
//!
//! A manifest takes megabytes from its decoding until its last byte is sent. If a burst's manifests all
//! began at once, they would use up the caller's memory, and each would then be cut into many pages or
//! refused halfway. See journal entry 178.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use tokio::sync::oneshot;
use tokio::time::timeout;
use trunkline_admission::{Budget, FairPool};
use trunkline_protocol::wire::{CompressedManifestCall, Wire};
use trunkline_protocol::{ManifestRequest, Result};
use trunkline_repo::Repo;

/// Manifests of the usual size then take about half of `read_memory_bytes`.
const TURNS_FOR_EACH_CALLER: usize = 24;
/// A manifest that waits for a slow reader or for another node goes on without its turn after this time.
const TURN_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct ManifestQueue(Arc<FairPool>);

impl ManifestQueue {
    pub(crate) fn new() -> Self {
        ManifestQueue(FairPool::new(TURNS_FOR_EACH_CALLER))
    }

    pub(crate) async fn answer(self, repo: Repo, request: ManifestRequest) -> Result<Body> {
        let turn = self.wait_for_turn(&repo).await;
        Ok(Budget::attach(repo.manifest(request).await?, turn).into())
    }

    /// The request stays compressed while it waits.
    pub(crate) async fn answer_compressed(
        self,
        repo: Repo,
        call: CompressedManifestCall,
    ) -> Result<Body> {
        let (turn, budget) = (self.wait_for_turn(&repo).await, repo.context().budget.clone());
        let encoded_memory = budget.reserve(call.encoded_bytes()?).await?;
        let encoded = repo.context().compute(move || call.decompress()).await?;
        budget.keep(budget.reserve(ManifestRequest::decoded_bytes(&encoded)?).await?);
        let request = repo.context().compute(move || ManifestRequest::decode(encoded)).await?;
        drop(encoded_memory);
        Ok(Budget::attach(repo.manifest(request).await?, turn).into())
    }

    /// The turn ends when the result is dropped.
    async fn wait_for_turn(&self, repo: &Repo) -> oneshot::Sender<()> {
        let permit = self.0.acquire(repo.context().budget.caller(), 1).await;
        let (turn, ended) = oneshot::channel();
        tokio::spawn(async move { drop((timeout(TURN_TIME_MAX, ended).await, permit)) });
        turn
    }
}
