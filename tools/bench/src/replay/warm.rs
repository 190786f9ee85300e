//! Fills the regional caches with the head, by checking all of it out through each region.

use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, future, stream};
use serde::Deserialize;

use super::machine::{Machine, Setup};
use super::plan::Limits;
use crate::cluster::{Cluster, escape};

const CHECKOUTS_AT_ONCE: usize = 3;
const NODE_CACHE_BYTES: u64 = 256 << 20;

/// Reads the head through the given regions, a top folder at a time so that little disk is needed.
pub async fn warm_regions(
    cluster: &Arc<Cluster>,
    regions: &[usize],
    limits: &Limits,
) -> Result<()> {
    let head = cluster.head().await?;
    let (names, scratch) = (top_names(cluster, head).await?, limits.scratch()?);
    let warm = async |region: usize| {
        let dir = |name: String| scratch.path().join(format!("region{region}-{name}"));
        let setup = Setup { cache_bytes: Some(NODE_CACHE_BYTES), ..Setup::default() };
        let machine = Machine::new(cluster, region, dir("cache".into()), setup);
        let read = async |(index, name): (usize, &String)| {
            let dir = dir(index.to_string());
            machine.checkout(&dir, Some(head), std::slice::from_ref(name)).await?;
            machine.release(&dir).await.map(drop)
        };
        let reads = stream::iter(names.iter().enumerate()).map(read);
        let outcome = reads.buffer_unordered(CHECKOUTS_AT_ONCE).try_collect::<()>().await;
        machine.retire().await;
        outcome
    };
    future::join_all(regions.iter().copied().map(warm)).await.into_iter().collect()
}

async fn top_names(cluster: &Cluster, seq: u64) -> Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Page {
        entries: Vec<Entry>,
        next: Option<String>,
    }
    #[derive(Deserialize)]
    struct Entry {
        name: Option<String>,
    }
    let (pool, mut names, mut query) = (cluster.pool(0, 0, 1), Vec::new(), String::new());
    loop {
        let page: Page = pool.get(&format!("/v1/tree/{seq}/{query}")).await?.json()?;
        names.extend(page.entries.into_iter().filter_map(|entry| entry.name));
        let Some(next) = page.next else { return Ok(names) };
        query = format!("?after={}", escape(&next));
    }
}
