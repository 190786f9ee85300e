//! Runs the work that only the leader does for drafts and for hooks.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use trunkline_consensus::Role;
use trunkline_drafts::Host;
use trunkline_protocol::Result;

use super::Replica;

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Starts the work afresh whenever this replica leads. Runs for as long as the replica does.
pub(super) async fn whenever_leading<Work: Future<Output = Result<()>>>(
    replica: Replica,
    work: impl Fn(Arc<dyn Host>) -> Work,
) {
    let mut status = replica.log.status();
    while status.wait_for(|status| status.role == Role::Leader).await.is_ok() {
        let deposed =
            async { status.wait_for(|status| status.role != Role::Leader).await.map(drop) };
        tokio::select! {
            biased;
            _ = deposed => {}
            Err(error) = work(Arc::new(replica.clone())) => {
                tracing::debug!(%error, "the leader's work will start again");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}
