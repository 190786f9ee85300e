//! How long a fetch may take while a program waits for it in a system call.
//!
//! The program cannot try again, so a fetch fails only if it makes no progress. Data for other fetches
//! counts as progress, because they share the link and this one may be queued behind them.

use std::pin::pin;

use tokio::time::{Instant, timeout};
use trunkline_client::Client;
use trunkline_protocol::{Error, Result};

use crate::limits::{FETCH_ATTEMPTS_MAX, OUTAGE_WAIT, PROGRESS_CHECK_INTERVAL};

/// Runs a fetch that goes through `client`, for as long as data keeps arriving.
pub(crate) async fn while_progressing<T, F>(client: &Client, fetch: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    for _ in 1..FETCH_ATTEMPTS_MAX {
        let began = Instant::now();
        match until_outage(client, fetch()).await {
            // The client has given up waiting for its turn. A quicker failure has another cause.
            Err(cause)
                if cause.is_retryable()
                    && began.elapsed() >= OUTAGE_WAIT
                    && client.is_receiving() => {}
            outcome => return outcome,
        }
    }
    until_outage(client, fetch()).await
}

/// The client gives up by itself too, but fetches that wait for each other would do so one by one.
async fn until_outage<T>(client: &Client, fetch: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut fetch, mut last_sign_of_life) = (pin!(fetch), Instant::now());
    while last_sign_of_life.elapsed() < OUTAGE_WAIT {
        if let Ok(outcome) = timeout(PROGRESS_CHECK_INTERVAL, &mut fetch).await {
            return outcome;
        }
        if client.is_receiving() || !client.is_cut_off() {
            last_sign_of_life = Instant::now();
        }
    }
    Err(Error::unavailable("the cluster does not answer; try again"))
}
