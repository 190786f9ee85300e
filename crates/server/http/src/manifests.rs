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
use trunkline_admission::{Budget, CallerName, FairPool};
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
        let turn = self.wait_for_turn(repo.context().budget.caller()).await;
        crate::access_log::note_manifest(&request);
        Ok(Budget::attach(repo.manifest(request).await?, turn).into())
    }

    /// The request stays compressed while it waits.
    pub(crate) async fn answer_compressed(
        self,
        repo: Repo,
        call: CompressedManifestCall,
    ) -> Result<Body> {
        let (turn, budget) = (
            self.wait_for_turn(repo.context().budget.caller()).await,
            repo.context().budget.clone(),
        );
        let encoded_memory = budget.reserve(call.encoded_bytes()?).await?;
        let encoded = repo.context().compute(move || call.decompress()).await?;
        budget.keep(budget.reserve(ManifestRequest::decoded_bytes(&encoded)?).await?);
        let request = repo.context().compute(move || ManifestRequest::decode(encoded)).await?;
        drop(encoded_memory);
        crate::access_log::note_manifest(&request);
        Ok(Budget::attach(repo.manifest(request).await?, turn).into())
    }

    /// The turn ends when the result is dropped.
    async fn wait_for_turn(&self, caller: &CallerName) -> oneshot::Sender<()> {
        let permit = self.0.acquire(caller, 1).await;
        let (turn, ended) = oneshot::channel();
        tokio::spawn(async move { drop((timeout(TURN_TIME_MAX, ended).await, permit)) });
        turn
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_queue_delays_only_its_own_caller_and_stalled_readers_lose_their_turns() {
        let (queue, fleet, started) = (ManifestQueue::new(), "ci".into(), Instant::now());
        let mut turns =
            join_all((0..TURNS_FOR_EACH_CALLER).map(|_| queue.wait_for_turn(&fleet))).await;
        queue.wait_for_turn(&"ada".into()).await;
        turns.pop();
        turns.push(queue.wait_for_turn(&fleet).await);
        assert_eq!(started.elapsed(), Duration::ZERO);
        queue.wait_for_turn(&fleet).await;
        assert_eq!(started.elapsed(), TURN_TIME_MAX);
    }
}
