//! Plays a trace, or one machine's slice of it, against a running cluster.
//!
//! The load is open loop: each event starts when it is due, whatever became of the earlier ones, and
//! is timed from then. So a replayer that falls behind makes the figures worse, never better.
//!
//! Slices never talk to each other. They share a start time, and learn of each other's lands from
//! the cluster's watch stream. A refusal that another slice waits for is announced by an empty land.

mod audit;
mod bodies;
mod bulk;
mod clock;
mod container;
mod hosts;
mod jobs;
mod machine;
mod news;
mod plan;
mod usage;
mod warm;
mod wire;
mod writers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::JoinHandle;

pub use self::clock::now_us;
pub use self::plan::{JOB_CORES_VARIABLE, LargeLands, Limits, Method, Plan, Share};
pub use self::warm::warm_regions;
use self::{jobs::Jobs, news::News, usage::Meter, writers::Writers};
use crate::cluster::Cluster;
use crate::record::{JobRecord, LandRecord, Record};
use crate::trace::Trace;

/// With a fixed start, counters are read this long before the first scored event.
const METER_LEAD_US: u64 = 1_000_000;

/// What all parts of one replay share.
struct Stage {
    cluster: Arc<Cluster>,
    trace: Arc<Trace>,
    plan: Plan,
    /// The head before the run. No base is older.
    start: u64,
}

#[derive(Clone, Copy)]
enum Event {
    Land(usize),
    Job(usize),
    NewMachine(usize),
}

enum Played {
    Land(LandRecord),
    Job(JobRecord),
    NewMachine,
}

/// Plays the events that `plan` selects, and returns what happened. An interrupt ends it early and
/// cleanly, with an error.
pub async fn replay(cluster: Arc<Cluster>, trace: Arc<Trace>, plan: Plan) -> Result<Record> {
    let start = cluster.head().await?;
    let imported = plan.audit_from.unwrap_or(0);
    ensure!(start >= imported, "the head is {start}, not {imported}; import the repository first");
    let stage = Arc::new(Stage { cluster, trace, plan, start });
    let writers = Writers::connect(&stage).await?;
    let jobs = Jobs::new(&stage)?;
    let reading = jobs.regions().into_iter().chain(writers.large_land_regions()).collect();
    let news = News::follow(&stage, &writers.regions(), &reading);
    let player = Arc::new(Player { stage, writers, jobs, news, interrupted: false.into() });

    let listener = Arc::clone(&player);
    let interrupt = tokio::spawn(async move {
        listener.interrupted.store(tokio::signal::ctrl_c().await.is_ok(), Ordering::Relaxed);
    });
    let record = player.play().await;
    interrupt.abort();
    player.jobs.retire_all().await;
    ensure!(!player.interrupted.load(Ordering::Relaxed), "interrupted");
    record
}

struct Player {
    stage: Arc<Stage>,
    writers: Writers,
    jobs: Jobs,
    news: News,
    interrupted: AtomicBool,
}

impl Player {
    async fn play(self: &Arc<Self>) -> Result<Record> {
        let Stage { cluster, trace, plan, start } = &*self.stage;
        let (warm_up, scored) =
            self.events().into_iter().partition(|(at, _)| *at < plan.warm_up_ms);
        let warm_up_us = plan.warm_up_ms * 1_000;

        let origin_us = plan.start_at_us.unwrap_or_else(now_us);
        let mut running = self.launch(warm_up, origin_us).await?;
        let mut played = Vec::new();
        match plan.start_at_us {
            Some(_) => clock::sleep_until((origin_us + warm_up_us) - METER_LEAD_US).await,
            None if running.is_empty() => {}
            None => {
                played = finish(std::mem::take(&mut running)).await?;
                self.jobs.settle().await;
                self.jobs.flush().await?;
            }
        }
        self.jobs.start_counting().await;
        let meter = Meter::start(&self.stage, self.jobs.confinements()).await?;
        let origin_us = plan.start_at_us.unwrap_or_else(|| now_us() - warm_up_us);
        running.extend(self.launch(scored, origin_us).await?);
        played.extend(finish(running).await?);
        self.jobs.settle().await;

        // Other slices' lands still need probes, and their jobs still load the servers.
        let observes = plan.audit_from.is_some() || plan.writers.is_some();
        let goes_on = !self.interrupted.load(Ordering::Relaxed);
        let lingers = plan.start_at_us.is_some() && observes && goes_on;
        if lingers {
            clock::sleep_until(origin_us + trace.end_ms() * 1_000).await;
            self.news.wait_for_lands(origin_us).await;
        }
        let catch_up = (plan.audit_from.is_some() && goes_on).then(|| {
            let timeout = Duration::from_secs(plan.limits.store_timeout_s);
            tokio::spawn(audit::wait_for_store(Arc::clone(cluster), timeout))
        });
        if lingers {
            tokio::time::sleep(plan.linger).await;
        }
        let (probes, stream_faults) = self.news.finish().await;
        let mut record = Record {
            trace_digest: trace.digest,
            regions: cluster.regions(),
            warm_up_ms: plan.warm_up_ms,
            probes,
            stream_faults,
            writers_connected: self.writers.connected(),
            ..meter.finish().await?
        };
        record.usage.extend(self.jobs.retire_all().await);
        for event in played {
            match event {
                Played::Land(land) => record.lands.push(land),
                Played::Job(job) => record.jobs.push(job),
                Played::NewMachine => {}
            }
        }
        if let Some(catch_up) = catch_up {
            record.catch_up = catch_up.await?;
        }
        if let Some(imported) = plan.audit_from {
            let cache = plan.limits.audit_cache.as_deref();
            record.audit = Some(audit::read(cluster, imported, *start, cache).await?);
        }
        Ok(record)
    }

    /// This slice's events, each with its time in the trace.
    fn events(&self) -> Vec<(u64, Event)> {
        let Stage { trace, plan, .. } = &*self.stage;
        let lands = plan.lands(trace).map(|(index, land)| (land.at_ms, Event::Land(index)));
        let jobs = plan.jobs(trace).map(|(index, job)| (job.at_ms, Event::Job(index)));
        let machines =
            self.jobs.new_machines().map(|(at_ms, number)| (at_ms, Event::NewMachine(number)));
        let mut events: Vec<_> = machines.chain(lands).chain(jobs).collect();
        events.sort_by_key(|(at_ms, _)| *at_ms);
        events
    }

    /// Starts each event when it is due. A thread does the waiting, because the runtime's timers
    /// round up to a millisecond, which would be charged to every land.
    async fn launch(
        self: &Arc<Self>,
        events: Vec<(u64, Event)>,
        origin_us: u64,
    ) -> Result<Vec<JoinHandle<Played>>> {
        let player = Arc::clone(self);
        let launcher = tokio::task::spawn_blocking(move || {
            let launch = |(at_ms, event): (u64, Event)| {
                let due_us = origin_us + at_ms * 1_000;
                while !player.interrupted.load(Ordering::Relaxed) {
                    match due_us.saturating_sub(now_us()) {
                        0 => return Some(tokio::spawn(Arc::clone(&player).one(event, due_us))),
                        left_us => std::thread::sleep(Duration::from_micros(left_us.min(100_000))),
                    }
                }
                None
            };
            events.into_iter().map_while(launch).collect()
        });
        Ok(launcher.await?)
    }

    async fn one(self: Arc<Self>, event: Event, due_us: u64) -> Played {
        match event {
            Event::Land(index) => Played::Land(self.writers.land(index, due_us, &self.news).await),
            Event::NewMachine(number) => {
                // If this fails, each of the machine's jobs fails with the reason.
                let _ = self.jobs.start_machine(number).await;
                Played::NewMachine
            }
            Event::Job(index) => {
                Played::Job(Box::pin(self.jobs.run(index, due_us, &self.news)).await)
            }
        }
    }
}

async fn finish(running: Vec<JoinHandle<Played>>) -> Result<Vec<Played>> {
    let mut played = Vec::with_capacity(running.len());
    for event in running {
        played.push(event.await?);
    }
    Ok(played)
}
