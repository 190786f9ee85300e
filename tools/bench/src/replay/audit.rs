//! Reads the trunk's log after a run, which tells the checker the order of the lands and the fate
//! of those whose answer was lost.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use super::now_us;
use crate::check::Measured;
use crate::cluster::{Cluster, Pool, escape};
use crate::record::{Audit, CatchUp, Inherited, Logged, Record, listing_digest};
use crate::trace::Mode;

const REQUESTS_AT_ONCE: usize = 32;
const STILLNESS: Duration = Duration::from_millis(300);

#[derive(Deserialize)]
struct Changeset {
    seq: u64,
    change_id: String,
    changes: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    path: String,
    mode: Option<Mode>,
    size: Option<u64>,
}

impl Listed {
    fn written(&self) -> Option<(Mode, u64)> {
        self.mode.zip(self.size)
    }
}

/// Waits until no node has contents left to write to the blob store. `None` if no node says.
pub async fn wait_for_store(cluster: Arc<Cluster>, timeout: Duration) -> Option<CatchUp> {
    let deadline_us = now_us() + timeout.as_micros() as u64;
    loop {
        let (backlog, at_us) = (cluster.backlog().await?, now_us());
        if backlog == 0.0 || at_us >= deadline_us {
            return Some(CatchUp { at_us, backlog });
        }
        tokio::time::sleep(STILLNESS).await;
    }
}

/// Reads the run's changesets, and the files that earlier runs changed. The file `cache` carries
/// those files from one audit to the next, so that a series of runs does not read them every time.
pub async fn read(
    cluster: &Cluster,
    imported: u64,
    start: u64,
    cache: Option<&Path>,
) -> Result<Audit> {
    let (mut read_at_us, mut head) = (0, u64::MAX);
    // Lands that their writers gave up on may still be on their way.
    for _ in 0..100 {
        read_at_us = now_us();
        if std::mem::replace(&mut head, cluster.head().await?) == head {
            break;
        }
        tokio::time::sleep(STILLNESS).await;
    }
    let pool = cluster.pool(0, 0, REQUESTS_AT_ONCE);
    let log = changesets(&pool, start + 1..=head).map_ok(|changeset| {
        let Changeset { seq, change_id, changes } = changeset;
        let listing = listing_digest(changes.iter().map(|it| (it.path.as_str(), it.written())));
        Logged { seq, change_id, listing }
    });
    let log = log.try_collect().await?;

    let earlier = cache.and_then(|file| Record::read(file).ok()?.audit);
    let earlier = earlier.filter(|it| it.imported == imported && it.start <= start);
    let (known_until, known) =
        earlier.map_or((imported, Vec::new()), |it| (it.start, it.inherited));
    let files = known.into_iter().chain(inherited(&pool, known_until, start).await?);
    let newest: BTreeMap<_, _> = files.map(|file| (file.path.clone(), file)).collect();
    let inherited = newest.into_values().collect();

    let audit = Audit { imported, start, head, read_at_us, inherited, log };
    if let Some(file) = cache {
        Record { audit: Some(audit.clone()), ..Record::default() }.write(file)?;
    }
    Ok(audit)
}

/// In order. A number that the cluster does not have is left out, for the checker to find.
fn changesets(pool: &Pool, seqs: RangeInclusive<u64>) -> impl Stream<Item = Result<Changeset>> {
    let get = move |seq| async move {
        let body = pool.get(&format!("/v1/changeset/{seq}")).await?.found()?;
        Ok(body.map(|json| serde_json::from_slice(&json)).transpose()?)
    };
    let found = |changeset: Result<_>| std::future::ready(changeset.transpose());
    stream::iter(seqs).map(get).buffered(REQUESTS_AT_ONCE).filter_map(found)
}

/// Takes the cluster's word for what earlier runs changed, so that one import serves many runs.
async fn inherited(pool: &Pool, after: u64, start: u64) -> Result<Vec<Inherited>> {
    let mut last = BTreeMap::new();
    let earlier = changesets(pool, after + 1..=start).try_for_each(|changeset| {
        last.extend(changeset.changes.into_iter().map(|change| (change.path.clone(), change)));
        std::future::ready(Ok(()))
    });
    earlier.await?;
    let hashed = |change: Listed| async move {
        let (written, path) = (change.written(), change.path);
        let deleted = |path| Ok(Inherited { path, file: None, compressed_bytes: 0 });
        let Some((mode, size)) = written else { return deleted(path) };
        let bytes = pool.get(&format!("/v1/file/{start}/{}", escape(&path))).await?.found()?;
        let Some(bytes) = bytes else { return deleted(path) };
        let Measured { hash, compressed_bytes } =
            tokio::task::spawn_blocking(move || Measured::of(&bytes)).await??;
        Ok(Inherited { path, file: Some((mode, size, hash)), compressed_bytes })
    };
    stream::iter(last.into_values()).map(hashed).buffered(REQUESTS_AT_ONCE).try_collect().await
}
