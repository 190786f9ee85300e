//! Follows the watch stream from node to node.

use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use super::Client;
use crate::api::take_events;
use crate::change::{Digest, digest_lines};
use crate::record::{Answer, Call, Failure};

#[derive(Deserialize)]
struct Landed {
    seq: u64,
    change_id: String,
}

pub async fn run(client: Client, mut random: StdRng, stop: CancellationToken) {
    let urls = client.shared.access.urls();
    let mut next = 1;
    while !stop.is_cancelled() {
        let url = &urls[random.random_range(0..urls.len())];
        let stay = Duration::from_millis(random.random_range(200..8000));
        next = follow(&client, url, next, u64::MAX, stay).await;
        sleep(Duration::from_millis(50)).await;
    }
}

/// Records one stream, up to `last` or for `stay`. Gives the number to go on from.
pub async fn follow(client: &Client, url: &str, from: u64, last: u64, stay: Duration) -> u64 {
    let call = |answer| Call::Watch { from, answer };
    let answer = client.record(url, || listen(client, url, from, last, stay), call).await;
    answer.ok().and_then(|(ranges, _)| Some(ranges.last()?.1 + 1)).unwrap_or(from)
}

async fn listen(
    client: &Client,
    url: &str,
    from: u64,
    last: u64,
    stay: Duration,
) -> Answer<(Vec<(u64, u64)>, Digest)> {
    let mut stream = client.api.watch(url, from).await?;
    let deadline = Instant::now() + stay;
    let (mut ranges, mut ids, mut pending) = (Vec::<(u64, u64)>::new(), Vec::new(), Vec::new());
    while ranges.last().is_none_or(|range| range.1 < last) && Instant::now() < deadline {
        let Ok(Ok(Some(chunk))) = timeout_at(deadline, stream.chunk()).await else { break };
        pending.extend_from_slice(&chunk);
        for Landed { seq, change_id } in take_events(&mut pending)? {
            match ranges.last_mut() {
                Some(range) if range.1 + 1 == seq => range.1 = seq,
                _ => ranges.push((seq, seq)),
            }
            ids.push(change_id);
        }
    }
    if ids.is_empty() {
        return Err(Failure::Lost("no events".into()));
    }
    Ok((ranges, digest_lines(ids)))
}
