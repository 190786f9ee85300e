//! Fills the queue with entries that stay, and times the lands that have nothing to do with them.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use http::Method;
use serde_json::json;
use tokio::time::{Instant, sleep_until};

use super::{CONNECTIONS_PER_TOKEN, Team};
use crate::cluster::Cluster;
use crate::report::Latency;

/// The peak rate of a large company.
const LANDS_PER_S: u32 = 80;
const ENTRIES_AT_ONCE: usize = 32;

/// Adds entries, spread evenly over some folders. Each needs a run on a candidate, and none gets one.
pub async fn fill_backlog(
    cluster: &Cluster,
    entries: usize,
    folders: usize,
    seed: u64,
) -> Result<()> {
    let team = &Team::create(cluster).await?;
    let folder = |number: usize| format!("backlog-{seed}/{}", number % folders);
    let base = team.land_policies((0..folders).map(|number| (folder(number), Vec::new()))).await?;
    let later = (0..folders).map(|number| json!({"path": folder(number) + "/later", "text": ""}));
    team.override_policy(&Vec::from_iter(later)).await?;
    let add = |number| async move {
        let (id, path) = (format!("{seed}-{number}"), format!("{}/{number}", folder(number)));
        let version = team.propose(number, &id, &path, base).await?;
        team.report(&id, &folder(number), &version, true).await?;
        team.submit(number, &id).await
    };
    stream::iter(0..entries).map(Ok).try_for_each_concurrent(ENTRIES_AT_ONCE, add).await
}

/// Lands new files outside every queue, in open loop.
pub async fn time_other_lands(cluster: &Cluster, seconds: u32, seed: u64) -> Latency {
    let (pool, start) = (&cluster.pool(0, 0, CONNECTIONS_PER_TOKEN), Instant::now());
    let land = |number: u32| async move {
        let due = start + Duration::from_secs(number.into()) / LANDS_PER_S;
        sleep_until(due).await;
        let path = format!("other-{seed}/{number}");
        let body = json!({"change_id": path, "base": 0, "changes": [{"path": path, "text": path}]});
        let landed = pool.send(Method::POST, "/v1/land", &body).await;
        landed.ok().map(|_| due.elapsed().as_micros() as u64)
    };
    futures::future::join_all((0..seconds * LANDS_PER_S).map(land)).await.into_iter().collect()
}
