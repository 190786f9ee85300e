//! Sends lands, each writer on its own connection.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Deserialize;
use serde_json::json;

use super::bodies::Bodies;
use super::bulk::{LargeLand, MESSAGE, Progress};
use super::news::News;
use super::{Stage, bulk, clock, now_us};
use crate::cluster::{Backoff, Pool, Reply};
use crate::record::{Answer, LandRecord, refusal_notice};

/// File descriptors kept for jobs, and for writers that need a second connection.
const SPARE_DESCRIPTORS: usize = 900;
/// A writer whose connection is busy opens another, up to its share of this many but at least two.
/// Beyond that its lands queue, since a flood of handshakes would measure the replayer.
const LINES_IN_ALL: usize = 4_096;

pub struct Writers {
    stage: Arc<Stage>,
    pools: HashMap<usize, Arc<Pool>>,
    bodies: Bodies,
    large_lands: HashMap<usize, Arc<LargeLand>>,
    /// The change ids that other slices wait for: their jobs do, or their audit does.
    awaited_elsewhere: HashSet<String>,
}

impl Writers {
    /// Connects every writer of the slice, also those that the trace gives nothing to land, and
    /// makes the bytes of their lands.
    pub async fn connect(stage: &Arc<Stage>) -> Result<Self> {
        let Stage { cluster, trace, plan, .. } = &**stage;
        let (large, small): (Vec<_>, Vec<_>) = (plan.lands(trace).map(|(index, _)| index))
            .partition(|&index| bulk::is_needed(&trace.lands[index]));
        let bodies = Bodies::make(stage, small);
        let for_maker = Arc::clone(stage);
        let large_lands = tokio::task::spawn_blocking(move || {
            let make = |index| Ok((index, Arc::new(LargeLand::make(&for_maker, index)?)));
            large.into_iter().map(make).collect::<Result<_>>()
        });

        let descriptors = raise_descriptor_limit().saturating_sub(SPARE_DESCRIPTORS);
        let count = trace.lands.iter().map(|land| land.writer + 1).max().unwrap_or(0);
        let all = (0..count).filter(|&writer| plan.connects_writer(writer));
        let mut writers: BTreeSet<usize> = all.take(descriptors + 1).collect();
        if writers.len() > descriptors {
            writers = plan.lands(trace).map(|(_, land)| land.writer).collect();
        }
        ensure!(
            writers.len() <= descriptors,
            "{} writers need more open files than this process may have; use fewer, or play them \
             in several slices",
            writers.len()
        );
        let share = |all: usize| all / writers.len().max(1);
        let lines = share(LINES_IN_ALL).max(2).min(share(descriptors));
        let regions = cluster.regions();
        let pool = |writer: usize| {
            (writer, Arc::new(cluster.pool(writer % regions, writer / regions, lines)))
        };
        let pools: HashMap<_, _> = writers.into_iter().map(pool).collect();

        // As tasks, since on one core the handshakes of 10,000 writers would outlast the start time.
        let greet = |pool: Arc<Pool>| async move {
            pool.get("/v1/head?min=0").await?.json::<serde::de::IgnoredAny>().map(drop)
        };
        let greetings = stream::iter(pools.values()).map(Ok).try_for_each_concurrent(200, |pool| {
            let greeting = tokio::spawn(greet(Arc::clone(pool)));
            async { greeting.await? }
        });
        greetings.await.context("connecting the writers")?;

        let large_lands = large_lands.await?.context("writing the files of a large land")?;
        let elsewhere =
            trace.jobs.iter().filter(|job| plan.machines.is_none_or(|it| !it.has(job.machine)));
        let mut awaited_elsewhere: HashSet<_> =
            elsewhere.filter_map(|it| it.after.clone()).collect();
        let large = trace.lands.iter().filter(|land| bulk::is_needed(land));
        awaited_elsewhere
            .extend(large.filter(|_| plan.audit_from.is_none()).map(|it| it.id.clone()));
        Ok(Self { stage: Arc::clone(stage), pools, bodies, large_lands, awaited_elsewhere })
    }

    pub fn regions(&self) -> BTreeSet<usize> {
        self.pools.keys().map(|writer| writer % self.stage.cluster.regions()).collect()
    }

    /// The regions that large lands are sent from.
    pub fn large_land_regions(&self) -> impl Iterator<Item = usize> {
        let writers = self.large_lands.keys().map(|&index| self.stage.trace.lands[index].writer);
        writers.map(|writer| writer % self.stage.cluster.regions())
    }

    pub fn connected(&self) -> usize {
        self.pools.values().filter(|pool| pool.is_connected()).count()
    }

    pub async fn land(&self, index: usize, due_us: u64, news: &News) -> LandRecord {
        let land = &self.stage.trace.lands[index];
        let seen = news.newest();
        let base = seen.saturating_sub(land.base_lag).max(self.stage.start);
        let (mut progress, mut last_error) = (Progress::default(), "no answer".to_owned());
        let sending = async {
            if let Some(large) = self.large_lands.get(&index) {
                return Box::pin(large.send(base, &mut progress)).await;
            }
            let body = self.bodies.take(index, base).await?;
            Ok(post(&self.pools[&land.writer], body, &mut progress.backoff, &mut last_error).await)
        };
        let deadline = clock::deadline(due_us, self.stage.plan.land_timeout(land));
        let answer = match tokio::time::timeout_at(deadline, sending).await {
            Ok(answer) => answer.unwrap_or_else(|error| Answer::Failed(format!("{error:#}"))),
            Err(_) => Answer::Failed(format!("timed out: {last_error}")),
        };
        let took_us = now_us().saturating_sub(due_us);
        news.answered(&land.id, &answer);
        if answer.is_refusal() && self.awaited_elsewhere.contains(land.id.as_str()) {
            // If this times out, the other slices' jobs stop waiting at their own deadline.
            let _ = tokio::time::timeout_at(deadline, self.announce_refusal(index)).await;
        }
        let staged_us = progress.staged_at_us.map(|at_us| at_us.saturating_sub(due_us));
        let retries = progress.backoff.retries;
        LandRecord { land: index, base, seen, due_us, took_us, retries, staged_us, answer }
    }

    /// A refusal leaves no mark on the trunk, so an empty land carries it to the other slices.
    async fn announce_refusal(&self, index: usize) {
        let Stage { cluster, trace, plan, start } = &*self.stage;
        let Some(start_at_us) = plan.start_at_us else { return };
        let change_id = refusal_notice(start_at_us, index);
        let body =
            json!({"change_id": change_id, "base": start, "message": MESSAGE, "changes": []});
        let writer = trace.lands[index].writer;
        let pool = match self.pools.get(&writer) {
            Some(pool) => pool,
            None => &cluster.pool(writer % cluster.regions(), 0, 1),
        };
        post(pool, body.to_string().into(), &mut Backoff::default(), &mut String::new()).await;
    }
}

/// Sends a land until it gets a verdict.
async fn post(pool: &Pool, body: Bytes, backoff: &mut Backoff, last_error: &mut String) -> Answer {
    let mut line = pool.line().await;
    loop {
        match line.attempt("/v1/land", Some(body.clone())).await {
            Ok(reply) => return verdict(&reply),
            Err(error) => *last_error = format!("{error:#}"),
        }
        backoff.wait().await;
    }
}

fn verdict(reply: &Reply) -> Answer {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Body {
        seq: Option<u64>,
        error: String,
        message: String,
        paths: Vec<String>,
    }
    let body: Body = serde_json::from_slice(&reply.body).unwrap_or_default();
    match (reply.status.as_u16(), body.error.as_str(), body.seq) {
        (200, "", Some(seq)) => Answer::Accepted(seq),
        (409, "conflict", _) => Answer::Conflict(body.paths),
        (409, "change_id_reused", Some(seq)) => Answer::Reused(seq),
        (400, "invalid", _) => Answer::Invalid(body.message),
        _ => Answer::Failed(format!("{}: {}", reply.status, reply.text())),
    }
}

/// Raises the soft limit on open files to the hard one, and returns it.
fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this is refused, the limit that is read back below still holds.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(1 << 20) as usize
}
