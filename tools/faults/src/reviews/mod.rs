//! Races submits of drafts against everything that can take away their right to land, while the
//! suite's faults hit the cluster. Afterwards the cluster is verified, backed up and restored.
//!
//! The checker has its own reading of `POLICY` files, which was written from `docs/reference/policy.md`.

mod audit;
mod check;
pub mod exchange;
mod load;
mod team;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::load::{BACKUP, Shared, with_restored};
use crate::record::{self, Call, Failure, Phase};
use crate::rig::Rig;
use crate::suite::{Attack, Fault};
pub use check::judge;
use team::Team;

/// The faults of a run, unless it names others.
pub const FAULTS: &[Fault] = {
    use Fault::*;
    &[
        KillLeader,
        KillMinority,
        KillMajority,
        KillCaches,
        KillEverything,
        PauseLeader,
        PauseSome,
        WipeReplicas,
        RollBackReplicas,
        DamageLog,
        DeleteDerived,
        DamageCache,
        ResetCache,
        UnplugLeader,
        SplitReplicas,
        CutSomeLinks,
        CutOneWay,
        CutCache,
        ForgetfulMajority,
        Storm,
        KillStore,
    ]
};

/// The size of a run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Decides the order of the faults and the clients' choices
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Go on until there have been this many submits, and every fault has happened
    #[arg(long, default_value_t = 10_000)]
    pub submits: u64,
    /// How many stacks are worked on at a time
    #[arg(long, default_value_t = 32)]
    pub workers: u64,
}

/// Gives the report, and whether every promise was kept. `progress` hears of each step.
pub async fn run(
    rig: &mut Rig,
    options: &Options,
    week_s: Option<u64>,
    faults: &[Fault],
    progress: impl Fn(&str),
) -> Result<(String, bool)> {
    let (record, work_dir) = (rig.dir.join("record.zst"), rig.dir.join("clients"));
    let shared = Shared::new(rig.access.clone(), &record)?;
    let team = Team::new(&shared, work_dir.join("cache"))?;
    let mut random = StdRng::seed_from_u64(options.seed);
    load::prepare(&team, &mut random).await?;
    let (submits, stop) = (Arc::new(AtomicU64::new(0)), CancellationToken::new());
    let clients = start_clients(&team, options.workers, week_s, &mut random, &submits, &stop);

    let mut attack = Attack::new(rig, team.client.clone(), StdRng::from_rng(&mut random));
    let mut schedule = faults.to_vec();
    schedule.shuffle(&mut random);
    for (done, fault) in schedule.iter().cycle().enumerate() {
        let submits = submits.load(Ordering::Relaxed);
        let progress = |line: &str| progress(&format!("{line}, after {submits} submits"));
        let is_over = done >= faults.len() && submits >= options.submits;
        if is_over || !attack.strike_and_recover(*fault, progress).await {
            break;
        }
    }
    stop.cancel();
    let drafts = clients.join_all().await.concat();

    progress("reading everything back");
    let (restored_record, sent_us) =
        (attack.rig.dir.join("restored.zst"), shared.recorder.now_us());
    let audited = async {
        attack.recover().await?;
        let healed = team.during(Phase::Healed);
        let end = audit::find_the_end(&healed, &drafts).await?;
        audit::read_back(&healed, &drafts, end).await;
        progress("verifying, backing up and restoring");
        let backup = work_dir.join(BACKUP).display().to_string();
        for arguments in [&["verify"][..], &["backup", &backup], &["verify", "--backup", &backup]] {
            let attempt = || async {
                let ran = team.command(arguments).await;
                ran.map(|_| None).map_err(|error| Failure::Lost(format!("{error:#}")))
            };
            let call = |answer| Call::Command { verb: arguments[0].into(), answer };
            let _ = healed.client.record("replicas", attempt, call).await;
        }
        with_restored(&shared.access, &work_dir, 1, async |access, _| {
            let shared = Shared::new(access, &restored_record)?;
            let restored =
                Team::new(&shared, work_dir.join("restored-cache"))?.during(Phase::Restored);
            audit::read_back(&restored, &drafts, end).await;
            shared.recorder.finish()
        })
        .await?;
        attack.expect_no_panic()
    };
    if let Err(error) = audited.await {
        let call = Call::Fault { name: "audit".into(), stuck: Some(format!("{error:#}")) };
        shared.recorder.add("cluster", sent_us, Phase::Faulty, call);
    }
    shared.recorder.finish()?;
    let mut events = record::read(&record)?;
    // If that record is missing, the failed audit is in the first one.
    events.extend(record::read(&restored_record).unwrap_or_default());
    let (report, is_kept) = judge(&events, week_s);
    let week =
        rig.api.metric(&rig.access.replicas[0], "trunkline_staging_week").await.unwrap_or(0.0);
    let staged = std::fs::read_dir(rig.dir.join("blobs/staging")).map_or(0, Iterator::count);
    let replicas = rig.access.replicas.len();
    let heading = format!(
        "{replicas} replicas, seed {}; in week {week}, a folder store has {staged} staged weeks",
        options.seed
    );
    Ok((format!("{heading}\n{report}"), is_kept))
}

/// Starts the workers, and two clients that follow the feed. Each task gives its drafts.
fn start_clients(
    team: &Team,
    workers: u64,
    week_s: Option<u64>,
    random: &mut StdRng,
    submits: &Arc<AtomicU64>,
    stop: &CancellationToken,
) -> JoinSet<Vec<load::DraftFile>> {
    let mut clients = JoinSet::new();
    // With short weeks, as many workers again submit at the moment of expiry.
    let late =
        week_s.into_iter().flat_map(|it| vec![Some(Duration::from_secs(it)); workers as usize]);
    for week in (0..workers).map(|_| None).chain(late) {
        let (team, submits, stop) = (team.clone(), submits.clone(), stop.clone());
        let random = StdRng::from_rng(random);
        clients.spawn(async move {
            let (mut worker, mut drafts) =
                (load::Worker::new(&team, random, &submits, week), Vec::new());
            while !stop.is_cancelled() {
                drafts.extend(worker.work_on_a_stack().await);
            }
            drafts
        });
    }
    for _ in 0..2 {
        let (team, stop) = (team.clone(), stop.clone());
        clients.spawn(async move {
            let mut next = 1;
            while !stop.is_cancelled() {
                let stay = Duration::from_millis(rand::random_range(200..3000));
                next = team.follow(team.any_url(), next, u64::MAX, stay).await;
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            Vec::new()
        });
    }
    for url in team.client.shared.access.replicas.iter().filter(|_| week_s.is_some()) {
        let (team, url, stop) = (team.clone(), url.clone(), stop.clone());
        clients.spawn(async move {
            stop.run_until_cancelled(record_weeks(&team, &url)).await;
            Vec::new()
        });
    }
    clients
}

/// Keeps recording the week, as one replica knows it after it has caught up.
async fn record_weeks(team: &Team, url: &str) {
    let (api, recorder) = (&team.client.api, &team.client.shared.recorder);
    loop {
        let sent_us = recorder.now_us();
        let has_caught_up = api.head(url, 0, true).await.is_ok();
        // The metric follows the replica's state a moment later.
        tokio::time::sleep(Duration::from_millis(100)).await;
        if has_caught_up
            && api.head(url, 0, true).await.is_ok()
            && let Ok(week) = api.metric(url, "trunkline_staging_week").await
        {
            recorder.add(url, sent_us, Phase::Faulty, Call::Week(week as u64));
        }
    }
}
