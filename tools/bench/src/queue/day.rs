//! Plays a day's authors, reviewer and CI, with time compressed.
//!
//! CI reads the tested revision to decide each result. So if the queue lets a change land without
//! testing it with the change that breaks it, the trunk is broken, and the report says so.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::Team;
use super::workload::{DayOptions, FLAKY_SHARE, RUN_MINUTES, Workload};
use crate::cluster::{Backoff, Cluster};
use crate::random::Random;

/// A day in which nothing happens for this long is stuck.
const SILENCE_MAX: Duration = Duration::from_secs(120);

/// What became of a day's changes.
pub struct DayReport {
    changes: usize,
    /// For each landed change, the minutes from its save to its land, in order.
    waits_minutes: Vec<f64>,
    /// All runs that were started, with the first run of each draft and those that were not needed.
    runs: u64,
    ejections: u64,
    /// The changes that landed on a tree on which their check fails.
    pub broken: usize,
}

#[derive(Deserialize)]
struct Event {
    event: u64,
    id: String,
    kind: String,
    at: Option<String>,
    seq: Option<u64>,
    reason: Option<String>,
    cause: Option<String>,
}

#[derive(Default)]
struct Progress {
    /// The revision of the newest run. Older runs are given up.
    tested: String,
    runs: u64,
    /// Whether the last reported run met a change that breaks this one.
    is_broken: bool,
    landed: Option<(u64, Instant)>,
}

struct Day {
    team: Team,
    workload: Workload,
    seed: u64,
    /// The real time that one minute of the day takes.
    minute: Duration,
    start: Instant,
    head: AtomicU64,
    progress: Vec<Mutex<Progress>>,
}

/// Plays until each change has landed, or has been given up because another change breaks it.
pub async fn play_day(cluster: &Cluster, options: DayOptions, seed: u64) -> Result<DayReport> {
    let (team, workload) = (Team::create(cluster).await?, Workload::draw(options, seed));
    let policies = workload.inputs.iter().enumerate().map(|(project, inputs)| {
        (folder(seed, project), inputs.iter().map(|library| folder(seed, *library)).collect())
    });
    let head = team.land_policies(policies).await?.into();
    let progress = workload.changes.iter().map(|_| Mutex::default()).collect();
    let minute = Duration::from_secs(60).div_f64(options.speedup);
    let day = Arc::new(Day { team, workload, seed, minute, start: Instant::now(), head, progress });

    // Each task tells whether it has given its change up.
    let (mut tasks, (sender, mut events)) = (JoinSet::new(), mpsc::unbounded_channel());
    tasks.spawn(day.clone().follow_events(sender));
    for change in 0..options.changes {
        tasks.spawn(day.clone().write(change));
    }
    let (mut unsettled, mut ejections) = (options.changes, 0);
    while unsettled > 0 {
        let event = tokio::select! {
            Some(is_given_up) = tasks.join_next() => {
                unsettled -= usize::from(is_given_up??);
                continue;
            }
            Some(event) = events.recv() => event,
            () = sleep(SILENCE_MAX.max(minute.mul_f64(2.0 * RUN_MINUTES.end))) => {
                anyhow::bail!("{unsettled} changes are stuck");
            }
        };
        let Some(change) = event.id.strip_prefix(&format!("{seed}-")) else { continue };
        let (change, day) = (change.parse::<usize>()?, day.clone());
        match event.kind.as_str() {
            "run" => {
                let at = event.at.context("a run names no revision")?;
                day.progress[change].lock().tested.clone_from(&at);
                tasks.spawn(day.run_check(change, at));
            }
            "landed" => {
                let seq = event.seq.context("a land has no number")?;
                day.head.fetch_max(seq, Ordering::Relaxed);
                day.progress[change].lock().landed = Some((seq, Instant::now()));
                unsettled -= 1;
            }
            "submit_cancelled" => {
                ensure!(
                    event.cause.as_deref() == Some("failed"),
                    "{}: {:?}",
                    event.id,
                    event.reason
                );
                ejections += 1;
                tasks.spawn(day.answer_ejection(change));
            }
            _ => {}
        }
    }
    Ok(day.report(ejections))
}

fn folder(seed: u64, project: usize) -> String {
    format!("day-{seed}/area-{}/project-{project}", project / 50)
}

impl Day {
    fn id(&self, change: usize) -> String {
        format!("{}-{change}", self.seed)
    }

    fn path(&self, change: usize) -> String {
        format!("{}/change-{change}", folder(self.seed, self.workload.changes[change].project))
    }

    fn saved_at(&self, change: usize) -> Instant {
        self.start + self.minute.mul_f64(self.workload.changes[change].saved_at_minutes)
    }

    async fn follow_events(self: Arc<Self>, events: mpsc::UnboundedSender<Event>) -> Result<bool> {
        let (mut next, mut backoff) = (1, Backoff::default());
        loop {
            let path = format!("/v1/drafts/watch?from={next}");
            let forward = |event: Event| {
                next = event.event + 1;
                // The receiver goes away only when the day is over.
                let _ = events.send(event);
            };
            if self.team.admin.follow(&path, SILENCE_MAX, forward).await.is_err() {
                backoff.wait().await;
            }
        }
    }

    async fn write(self: Arc<Self>, change: usize) -> Result<bool> {
        sleep_until(self.saved_at(change)).await;
        let (id, base) = (self.id(change), self.head.load(Ordering::Relaxed));
        Box::pin(self.team.propose(change, &id, &self.path(change), base)).await?;
        Box::pin(self.team.submit(change, &id)).await.map(|()| false)
    }

    /// An author submits again after a flaky run.
    async fn answer_ejection(self: Arc<Self>, change: usize) -> Result<bool> {
        let is_broken = self.progress[change].lock().is_broken;
        if !is_broken {
            self.team.submit(change, &self.id(change)).await?;
        }
        Ok(is_broken)
    }

    /// A flaky run on the draft itself is repeated, since the draft is not in the queue yet.
    async fn run_check(self: Arc<Self>, change: usize, at: String) -> Result<bool> {
        let (progress, is_candidate) = (&self.progress[change], at.starts_with('c'));
        let is_wanted = || {
            let progress = progress.lock();
            progress.tested == at && progress.landed.is_none()
        };
        loop {
            progress.lock().runs += 1;
            let purpose = format!("run {}", progress.lock().runs);
            let mut random = Random::stream(self.seed, &purpose, change);
            let minutes = RUN_MINUTES.start + random.unit() * (RUN_MINUTES.end - RUN_MINUTES.start);
            sleep(self.minute.mul_f64(minutes)).await;
            ensure!(self.has(&at, change).await?, "{at} lacks {}", self.path(change));
            let mut is_broken = false;
            for other in &self.workload.changes[change].broken_by {
                is_broken |= self.has(&at, *other).await?;
            }
            if !is_wanted() {
                return Ok(false);
            }
            progress.lock().is_broken = is_broken;
            let passed = !is_broken && !random.chance(FLAKY_SHARE);
            let folder = folder(self.seed, self.workload.changes[change].project);
            let reported = self.team.report(&self.id(change), &folder, &at, passed).await;
            reported.or_else(|error| if is_wanted() { Err(error) } else { Ok(()) })?;
            if passed || is_broken || is_candidate {
                return Ok(is_broken && !is_candidate);
            }
        }
    }

    /// Whether a revision has a change's file.
    async fn has(&self, at: &str, change: usize) -> Result<bool> {
        let address = format!("/v1/file/{at}/{}", self.path(change));
        let text = self.team.ci.get(&address).await?.found()?;
        ensure!(text.as_ref().is_none_or(|text| *text == self.id(change)), "{address} is wrong");
        Ok(text.is_some())
    }

    fn report(&self, ejections: u64) -> DayReport {
        let landed = Vec::from_iter(self.progress.iter().map(|progress| progress.lock().landed));
        let (mut waits_minutes, mut broken) = (Vec::new(), 0);
        for (change, planned) in self.workload.changes.iter().enumerate() {
            let Some((seq, time)) = landed[change] else { continue };
            waits_minutes.push((time - self.saved_at(change)).div_duration_f64(self.minute));
            let came_first = |other: &usize| landed[*other].is_some_and(|(other, _)| other < seq);
            broken += usize::from(planned.broken_by.iter().any(came_first));
        }
        waits_minutes.sort_by(f64::total_cmp);
        let runs = self.progress.iter().map(|progress| progress.lock().runs).sum();
        DayReport { changes: landed.len(), waits_minutes, runs, ejections, broken }
    }
}

impl fmt::Display for DayReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let DayReport { changes, waits_minutes, runs, ejections, broken } = self;
        let landed = waits_minutes.len();
        let percentile = |percent: usize| {
            let rank = (landed * percent).div_ceil(100).saturating_sub(1);
            waits_minutes.get(rank).copied().unwrap_or(f64::NAN)
        };
        let (p50, p99, worst) = (percentile(50), percentile(99), percentile(100));
        write!(
            formatter,
            "queue.changes count={changes} landed={landed} ejections={ejections} broken={broken}\n\
             queue.wait p50_minutes={p50:.1} p99_minutes={p99:.1} worst_minutes={worst:.1} \
             p99_mean_runs={:.2}\n\
             queue.runs count={runs} per_change={:.3}",
            p99 / f64::midpoint(RUN_MINUTES.start, RUN_MINUTES.end),
            *runs as f64 / *changes as f64,
        )
    }
}
