//! What a replayer knows of the trunk, from its own lands' answers and from the watch streams.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::watch;
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

use super::{Stage, bulk, clock, now_us};
use crate::cluster::{Backoff, Pool, escape};
use crate::content::INCOMPRESSIBLE_BYTES;
use crate::record::{Answer, Probe, ProbeRead, Target, refusal_notice, refused_land};
use crate::trace::{Job, Land, Trace};

/// At most one land in this time is probed, so that probing adds little load.
const PROBE_GAP_MS: u64 = 100;
/// A stream that is silent this long is opened again, in case its node hangs.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// How long the streams get to deliver the last lands.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

/// A land that this slice waits for: one that its jobs follow, or a large one before its audit.
struct Awaited {
    land: usize,
    /// This slice sends it, so its jobs wait for the writer's answer.
    is_local: bool,
    outcome: watch::Sender<Outcome>,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Pending,
    /// The writer gave up, so only the stream can still tell.
    Unanswered,
    Refused,
    Landed(u64),
}

struct Shared {
    stage: Arc<Stage>,
    newest: AtomicU64,
    awaited: HashMap<String, Awaited>,
    /// The lands to probe, by change id.
    sampled: HashMap<String, usize>,
    faults: Mutex<Vec<String>>,
}

/// One region's stream.
struct Follower {
    shared: Arc<Shared>,
    region: usize,
    /// `None` if this slice does not probe the region.
    probe_pool: Option<Pool>,
    /// The last number that the stream delivered.
    position: watch::Sender<u64>,
    probes: Mutex<JoinSet<(usize, Option<ProbeRead>)>>,
}

pub struct News {
    shared: Arc<Shared>,
    followers: Vec<Arc<Follower>>,
    streams: Mutex<JoinSet<()>>,
}

impl News {
    /// Follows the trunk in the given regions, and probes those of the writers.
    pub fn follow(
        stage: &Arc<Stage>,
        writing: &BTreeSet<usize>,
        reading: &BTreeSet<usize>,
    ) -> Self {
        let Stage { cluster, trace, plan, start } = &**stage;
        let audited =
            trace.lands.iter().filter(|it| plan.audit_from.is_some() && bulk::is_needed(it));
        let afters = plan.jobs(trace).filter_map(|(_, job)| job.after.as_ref());
        let afters: BTreeSet<_> = afters.chain(audited.map(|land| &land.id)).collect();
        let lands = trace.lands.iter().enumerate().rev();
        let awaited = lands.filter(|(_, land)| afters.contains(&land.id)).map(|(index, land)| {
            let (is_local, outcome) = (plan.plays_land(land), Outcome::Pending);
            (
                land.id.clone(),
                Awaited { land: index, is_local, outcome: watch::Sender::new(outcome) },
            )
        });
        let shared = Arc::new(Shared {
            stage: Arc::clone(stage),
            newest: (*start).into(),
            awaited: awaited.collect(),
            sampled: sample(trace),
            faults: Mutex::default(),
        });
        let follower = |&region: &usize| {
            let probe_pool = writing.contains(&region).then(|| cluster.pool(region, 0, 16));
            let (shared, position) = (Arc::clone(&shared), watch::Sender::new(*start));
            Arc::new(Follower { shared, region, probe_pool, position, probes: Mutex::default() })
        };
        let followers: Vec<_> = writing.union(reading).map(follower).collect();
        let streams = followers.iter().map(|follower| Arc::clone(follower).follow()).collect();
        Self { shared, followers, streams: Mutex::new(streams) }
    }

    /// The newest number seen.
    pub fn newest(&self) -> u64 {
        self.shared.newest.load(Ordering::Relaxed)
    }

    /// Takes note of the answer to one of this slice's lands.
    pub fn answered(&self, change_id: &str, answer: &Answer) {
        let outcome = match *answer {
            Answer::Accepted(seq) => {
                self.shared.newest.fetch_max(seq, Ordering::Relaxed);
                Outcome::Landed(seq)
            }
            Answer::Failed(_) => Outcome::Unanswered,
            _ => Outcome::Refused,
        };
        if let Some(awaited) = self.shared.awaited.get(change_id) {
            awaited.settle(outcome);
        }
    }

    /// Waits until it is known which number a job must read.
    ///
    /// If neither another slice's land nor a notice of its refusal appears before its writer would
    /// have given up, the job reads the head. The checker counts it as failed if the land was accepted.
    pub async fn target(&self, job: &Job, due_us: u64) -> Target {
        if let Some(seq) = job.at {
            return Target::At(seq);
        }
        let head = |gave_up| Target::Head { seen: self.newest(), gave_up };
        let Some(awaited) = job.after.as_ref().and_then(|id| self.shared.awaited.get(id)) else {
            return head(false);
        };
        match self.verdict(awaited, due_us - job.at_ms * 1_000).await {
            Some(Outcome::Landed(seq)) => Target::At(seq),
            Some(_) => head(false),
            None => head(true),
        }
    }

    /// Waits for the other slices' lands that this slice knows to wait for.
    pub async fn wait_for_lands(&self, origin_us: u64) {
        for awaited in self.shared.awaited.values().filter(|awaited| !awaited.is_local) {
            self.verdict(awaited, origin_us).await;
        }
    }

    /// `None` once the land's writer would have given up. The trace's time 0 is at `origin_us`.
    async fn verdict(&self, awaited: &Awaited, origin_us: u64) -> Option<Outcome> {
        let Stage { trace, plan, .. } = &*self.shared.stage;
        let land = &trace.lands[awaited.land];
        let deadline = clock::deadline(origin_us + land.at_ms * 1_000, plan.land_timeout(land));
        let mut outcome = awaited.outcome.subscribe();
        let settled = outcome.wait_for(|it| matches!(it, Outcome::Landed(_) | Outcome::Refused));
        tokio::time::timeout_at(deadline, settled).await.ok()?.as_deref().copied().ok()
    }

    /// Ends the streams, and returns the probes and each break in a stream's order.
    pub async fn finish(&self) -> (Vec<Probe>, Vec<String>) {
        let (newest, mut probes) = (self.newest(), Vec::new());
        for follower in self.followers.iter().filter(|follower| follower.probe_pool.is_some()) {
            let mut position = follower.position.subscribe();
            // A stream that never catches up shows as probes with no read.
            let _ =
                tokio::time::timeout(CATCH_UP_TIMEOUT, position.wait_for(|&it| it >= newest)).await;
            let running = std::mem::take(&mut *follower.probes.lock());
            let mut reads: HashMap<_, _> = running.join_all().await.into_iter().collect();
            probes.extend(self.shared.sampled.values().map(|&land| Probe {
                land,
                region: follower.region,
                read: reads.remove(&land).flatten(),
            }));
        }
        self.streams.lock().abort_all();
        (probes, std::mem::take(&mut self.shared.faults.lock()))
    }
}

impl Awaited {
    fn settle(&self, outcome: Outcome) {
        self.outcome.send_if_modified(|current| {
            let is_open = matches!(current, Outcome::Pending | Outcome::Unanswered);
            if is_open {
                *current = outcome;
            }
            is_open
        });
    }
}

#[derive(Deserialize)]
struct Announcement {
    seq: u64,
    change_id: String,
}

impl Follower {
    async fn follow(self: Arc<Self>) {
        let pool = self.shared.stage.cluster.pool(self.region, std::process::id() as usize, 1);
        let mut backoff = Backoff::default();
        loop {
            match self.read_stream(&pool).await {
                Ok(()) => backoff = Backoff { retries: 1 },
                Err(_) => backoff.retries = backoff.retries.min(4),
            }
            backoff.wait().await;
        }
    }

    /// Returns when an open stream breaks or falls silent.
    async fn read_stream(self: &Arc<Self>, pool: &Pool) -> Result<()> {
        let from = *self.position.borrow() + 1;
        pool.follow(&format!("/v1/watch?from={from}"), SILENCE_MAX, |land| self.announce(land))
            .await
    }

    fn announce(self: &Arc<Self>, Announcement { seq, change_id }: Announcement) {
        let (shared, region) = (&self.shared, self.region);
        shared.newest.fetch_max(seq, Ordering::Relaxed);
        if let Some(awaited) = shared.awaited.get(&change_id)
            && (!awaited.is_local || *awaited.outcome.borrow() == Outcome::Unanswered)
        {
            awaited.settle(Outcome::Landed(seq));
        }
        let Stage { trace, plan, .. } = &*shared.stage;
        if let Some(index) = refused_land(&change_id)
            && plan.start_at_us.is_some_and(|at_us| change_id == refusal_notice(at_us, index))
            && let Some(awaited) = trace.lands.get(index).and_then(|it| shared.awaited.get(&it.id))
        {
            awaited.settle(Outcome::Refused);
        }
        if let Some(&land) = shared.sampled.get(&change_id).filter(|_| self.probe_pool.is_some()) {
            let follower = Arc::clone(self);
            self.probes.lock().spawn(async move { (land, follower.probe(land, seq).await) });
        }
        let last = self.position.send_replace(seq);
        if seq != last + 1 {
            shared.faults.lock().push(format!("region {region} announced {seq} after {last}"));
        }
    }

    async fn probe(&self, land: usize, seq: u64) -> Option<ProbeRead> {
        let path = path_to_probe(&self.shared.stage.trace.lands[land])?.to_owned();
        let url = format!("/v1/file/{seq}/{}", escape(&path));
        let bytes = self.probe_pool.as_ref()?.get(&url).await.ok()?.found().ok()?;
        Some(ProbeRead { seq, path, hash: bytes.map(|bytes| xxh3_64(&bytes)), done_us: now_us() })
    }
}

fn path_to_probe(land: &Land) -> Option<&str> {
    let mut changes = land.changes.iter();
    let small =
        changes.find(|it| it.written().is_some_and(|(_, it)| it.size < INCOMPRESSIBLE_BYTES));
    small.map(|change| change.path.as_str())
}

fn sample(trace: &Trace) -> HashMap<String, usize> {
    let (mut sampled, mut next_ms) = (HashMap::new(), 0);
    for (index, land) in trace.lands.iter().enumerate() {
        if land.at_ms >= next_ms && path_to_probe(land).is_some() {
            sampled.entry(land.id.clone()).or_insert(index);
            next_ms = land.at_ms + PROBE_GAP_MS;
        }
    }
    sampled
}
