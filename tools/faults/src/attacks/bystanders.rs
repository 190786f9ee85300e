//! The ordinary clients that an attack must not harm. None of them sends a request twice, apart
//! from what the `trunkline` command does by itself.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::{Target, status_of};
use crate::change::{Content, Land, Mode, digest};
use crate::rig::{Rig, Role, disk, trunkline};

const READS_PER_S: u32 = 10;
const LOGS_PER_S: u32 = 2;
/// Each job and each read takes files that no cache has yet, until all have been taken.
const PROJECTS: u32 = 100;
const FILES_PER_PROJECT: u32 = 40;
/// A request that takes longer has failed, even if it succeeds in the end. A node gives up a land after
/// about this time, so a machine that stalls for longer fails the bystanders' lands in any case.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(5);
/// A checkout is two commands, and a large land is several requests that are each allowed more time.
const CHECKOUT_TIME_MAX: Duration = Duration::from_secs(10);
const LARGE_LAND_TIME_MAX: Duration = Duration::from_secs(15);
const SEED_TIMEOUT: Duration = Duration::from_secs(120);

/// How the requests of one kind went.
#[derive(Default)]
pub(super) struct Outcomes {
    pub(super) count: usize,
    pub(super) failures: Vec<String>,
    pub(super) slowest: Duration,
}

/// The outcomes of all other clients' requests, by kind.
#[derive(Default)]
pub(super) struct Tally(pub(super) Mutex<BTreeMap<&'static str, Outcomes>>);

impl Tally {
    pub(super) async fn record<T, E: Debug>(
        &self,
        kind: &'static str,
        request: impl Future<Output = Result<T, E>>,
    ) {
        let (began, outcome) = (Instant::now(), request.await);
        let mut kinds = self.0.lock();
        let outcomes = kinds.entry(kind).or_default();
        outcomes.count += 1;
        let took = began.elapsed();
        outcomes.slowest = outcomes.slowest.max(took);
        let time_max = match kind {
            "checkouts" => CHECKOUT_TIME_MAX,
            "large lands" => LARGE_LAND_TIME_MAX,
            _ => REQUEST_TIME_MAX,
        };
        let too_slow = (took > time_max).then(|| format!("it took {took:.1?}"));
        outcomes.failures.extend(outcome.err().map(|why| format!("{why:?}")).or(too_slow));
    }
}

fn seeded_file(index: u32) -> (String, Content) {
    let path = format!("projects/{:03}/{index:05}", index / FILES_PER_PROJECT);
    (path, Content { seed: index, size: 3000, mode: Mode::File })
}

/// Lands the projects as trunk 1, and empties the caches.
pub(super) async fn seed(rig: &mut Rig) -> Result<()> {
    let files = (0..PROJECTS * FILES_PER_PROJECT).map(seeded_file);
    let changes = files.map(|(path, content)| (path, Some(content))).collect();
    let (land, leader) = (Land { id: "seed".into(), base: 0, changes }, rig.leader().await);
    let url = rig.nodes[leader.unwrap_or(0)].url();
    let (api, began) = (rig.api.impatient(SEED_TIMEOUT), Instant::now());
    while let Err(why) = api.land(&url, land.body()).await {
        ensure!(began.elapsed() < SEED_TIMEOUT, "landing the projects: {why:?}");
    }
    // The gauge needs a moment to show the backlog at all.
    tokio::time::sleep(Duration::from_millis(300)).await;
    while !api.metric(&url, "trunkline_write_behind_backlog").await.is_ok_and(|left| left == 0.0) {
        ensure!(began.elapsed() < SEED_TIMEOUT, "the projects did not reach the blob store");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for cache in rig.members(Role::Cache) {
        rig.nodes[cache].end(Signal::KILL);
        disk::empty(&rig.nodes[cache].data())?;
    }
    rig.start_members().await?;
    rig.wait_until_whole().await.map(drop)
}

/// Lands, reads, asks for logs and checks out until `stop`, and then waits for the last answers.
pub(super) async fn run(target: &Arc<Target>, stop: &CancellationToken) -> Result<()> {
    let (writer, reader) = (target.writer.http2()?, target.reader.http2()?);
    let lands = repeat(target, stop, "lands", target.lands_per_s, |index, url| {
        let (api, content) =
            (writer.clone(), Content { seed: !index, size: 2000, mode: Mode::File });
        let changes = vec![(format!("work/{}/{index}", index % 50), Some(content))];
        let body = Land { id: format!("work-{index}"), base: 0, changes }.body();
        async move { api.land(&url, body).await.map_err(|why| anyhow!("{why:?}")).map(drop) }
    });
    let reads = repeat(target, stop, "reads", READS_PER_S, |index, url| {
        let last = PROJECTS * FILES_PER_PROJECT - 1;
        let (api, (path, content)) = (reader.clone(), seeded_file(last - index % last));
        async move {
            let read = api.file(&url, 1, &path).await.map_err(|why| anyhow!("{why:?}"))?;
            ensure!(read == digest(content.text()), "{path} has the wrong bytes");
            Ok(())
        }
    });
    let logs = repeat(target, stop, "logs", LOGS_PER_S, |_, url| {
        let log = target.protocol.post(&reader, &url, &target.protocol.log(1, "projects", 10));
        async move { super::expect_ok(status_of(log).await) }
    });
    let checkouts = async {
        for job in (0..).take_while(|_| !stop.is_cancelled()) {
            target.tally.record("checkouts", check_out(target, job)).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::join!(lands, reads, logs, checkouts);
    Ok(())
}

/// Starts requests at a fixed rate, at each cache in turn, whatever became of the earlier ones.
async fn repeat<F: Future<Output = Result<()>> + Send + 'static>(
    target: &Arc<Target>,
    stop: &CancellationToken,
    kind: &'static str,
    per_s: u32,
    request: impl Fn(u32, String) -> F,
) {
    let (mut ticks, mut requests) =
        (tokio::time::interval(Duration::from_secs(1) / per_s), JoinSet::new());
    for (index, url) in (0..).zip(target.writer.caches.iter().cycle()) {
        if stop.run_until_cancelled(ticks.tick()).await.is_none() {
            break;
        }
        let (target, request) = (target.clone(), request(index, url.clone()));
        requests.spawn(async move { target.tally.record(kind, request).await });
    }
    requests.join_all().await;
}

/// Checks out a project at the head, and releases it.
async fn check_out(target: &Target, job: u32) -> Result<()> {
    let folder = target.dir.join(format!("job-{job}")).display().to_string();
    let project = format!("projects/{:03}", job % PROJECTS);
    let checkout = ["checkout", &folder, &project, "--method=plain"];
    let done = trunkline(&target.reader, &target.node_cache(), &checkout).await;
    let done = done.map_err(|cause| anyhow!("{cause}"))?;
    ensure!(done["files"] == FILES_PER_PROJECT, "the checkout gave {done}");
    let released = trunkline(&target.reader, &target.node_cache(), &["release", &folder]).await;
    released.map(drop).map_err(|cause| anyhow!("{cause}"))
}
