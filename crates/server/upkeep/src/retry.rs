//! Repeats the leader's requests to the log and to the blob stores until they succeed.

use std::fmt::Display;
use std::time::Duration;

use metrics::counter;
use tokio::time::sleep;
use trunkline_state::Command;

use crate::host::Replica;

pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub(crate) async fn propose(replica: &Replica, mark: Command) {
    while let Err(cause) = replica.propose(mark.encode()).await {
        tracing::debug!(%cause, "the log did not take a mark");
        sleep(RETRY_PAUSE).await;
    }
}

/// Repeats a request until it succeeds. The blob store's client logs why requests fail.
pub async fn until_done<T, E: Display, F>(purpose: &str, request: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, E>>,
{
    loop {
        match request().await {
            Ok(answer) => return answer,
            Err(cause) => tracing::debug!(%cause, "write-behind cannot {purpose}; trying again"),
        }
        counter!("trunkline_write_behind_failures_total").increment(1);
        sleep(RETRY_PAUSE).await;
    }
}
