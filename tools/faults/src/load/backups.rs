//! Backups under load, some of them killed, and the restore of the last.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use serde_json::Value;
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::machine::{failure, number};
use super::{Client, Share, Shared, audit};
use crate::api::Access;
use crate::change::{Content, Land, Mode};
use crate::record::{Call, Failure, Phase};
use crate::rig::{Exit, trunkline};

/// The backup's folder in the folder of the clients.
pub const BACKUP: &str = "backup";
/// Holds the number that the last whole run gave.
const BACKED_UP: &str = "backed-up";
/// Holds the number that `restore` gave, so that the reading back can be run again without it.
const RESTORED: &str = "restored-to";
/// `up` says "try again" if a long history takes more than a minute to load.
const STARTS_MAX: u32 = 10;
/// A run that takes longer is killed, and the next goes on from there.
const RUN_MS_MAX: u64 = 60_000;

/// Lands before the first backup, and is sent to the restored cluster again.
fn first_land() -> Land {
    let content = Content { seed: 7, size: 100, mode: Mode::File };
    Land { id: "before-backup".into(), base: 0, changes: vec![("backed-up".into(), Some(content))] }
}

pub async fn run(client: Client, work_dir: PathBuf, mut random: StdRng, stop: CancellationToken) {
    let access = client.shared.access.through(&client.shared.access.replicas);
    while client.land(&access.replicas[0], &first_land()).await.is_err() && !stop.is_cancelled() {
        sleep(Duration::from_millis(200)).await;
    }
    let (place, cache) =
        (work_dir.join(BACKUP).display().to_string(), work_dir.join("backup-cache"));
    while !stop.is_cancelled() {
        let limit_ms =
            if random.random_ratio(1, 3) { random.random_range(0..500) } else { RUN_MS_MAX };
        let attempt = || async {
            let arguments = ["backup", &place];
            let ran =
                timeout(Duration::from_millis(limit_ms), trunkline(&access, &cache, &arguments));
            let seq = ran.await.map_err(|_| Failure::Lost("killed".into()))?.and_then(number);
            let noted =
                |seq: u64| Ok(fs::write(work_dir.join(BACKED_UP), seq.to_string()).map(|()| seq)?);
            seq.and_then(noted).map(Some).map_err(failure)
        };
        let _ = client
            .record("replicas", attempt, |answer| Call::Command { verb: "backup".into(), answer })
            .await;
        sleep(Duration::from_millis(random.random_range(0..3000))).await;
    }
}

/// Restores the backup in `work_dir` as it was left, runs that cluster on this machine, and reads all of
/// it into a record of its own, which is judged against the old trunk.
pub async fn restore(old: &Access, work_dir: &Path, record: &Path, replicas: usize) -> Result<()> {
    let backed_up =
        fs::read_to_string(work_dir.join(BACKED_UP)).context("no backup has succeeded")?;
    with_restored(old, work_dir, replicas, async |access, restored| {
        let shared = Shared::new(access, record)?;
        let (client, url) =
            (Client::new(&shared)?.during(Phase::Restored), &shared.access.caches[0]);
        let _ = client.land(url, &first_land()).await;
        let stranger = Access { token: old.token.clone(), ..shared.access.clone() };
        let sent_us = shared.recorder.now_us();
        let asked = trunkline(&stranger, &work_dir.join("stranger-cache"), &["head"]).await;
        let by_command = asked.and_then(number).map_err(|error| match Exit::refusal(&error) {
            Some(refusal) => Failure::Refused(Box::new(refusal)),
            None => failure(error),
        });
        let old_token = [by_command, stranger.http1()?.head(url, 0, false).await];
        let call = Call::Restore { backed_up: backed_up.parse()?, answer: Ok(restored), old_token };
        shared.recorder.add(url, sent_us, Phase::Restored, call);
        audit::read_back(client, &work_dir.join("restored-clients"), Share::ALL).await?;
        shared.recorder.finish()
    })
    .await
}

/// Runs a cluster that is restored from the backup in `work_dir`, and gives `test` its head.
pub async fn with_restored(
    old: &Access,
    work_dir: &Path,
    replicas: usize,
    test: impl AsyncFnOnce(Access, u64) -> Result<()>,
) -> Result<()> {
    let dir = work_dir.join("restored");
    let (backup, place) = (work_dir.join(BACKUP).display().to_string(), dir.display().to_string());
    let restored = work_dir.join(RESTORED);
    if !restored.exists() {
        let seq = operate(old, &["restore", &backup, "--dir", &place]).await.and_then(number)?;
        fs::write(&restored, seq.to_string())?;
    }
    let restored = fs::read_to_string(restored)?.parse()?;
    let replicas = format!("--replicas={replicas}");
    let up = ["up", "--dir", &place, &replicas, "--port=0", "--tls", "--detach"];
    let mut started = operate(old, &up).await;
    for _ in 1..STARTS_MAX {
        if started.as_ref().is_err_and(Exit::says_try_again) {
            started = operate(old, &up).await;
        }
    }
    started?;
    let outcome = async { test(describe(old, &dir)?, restored).await }.await;
    operate(old, &["down", "--dir", &place]).await?;
    outcome
}

/// Runs a command that needs no cluster, and takes as long as the history is.
async fn operate(access: &Access, arguments: &[&str]) -> Result<Value> {
    let output = Command::new(&access.trunkline).arg("--json").args(arguments).output().await?;
    let text = String::from_utf8_lossy(&output.stdout);
    ensure!(output.status.success(), Exit(output.status, text.trim().to_owned()));
    Ok(serde_json::from_str(&text)?)
}

fn describe(old: &Access, dir: &Path) -> Result<Access> {
    let cluster: Value = serde_json::from_slice(&fs::read(dir.join("cluster.json"))?)?;
    let urls = |role: &str| {
        let nodes =
            cluster["nodes"].as_array().into_iter().flatten().filter(|node| node["role"] == role);
        nodes.filter_map(|node| node["url"].as_str().map(String::from)).collect()
    };
    Ok(Access {
        replicas: urls("replica"),
        caches: urls("cache"),
        far_caches: Vec::new(),
        token: cluster["token"].as_str().context("cluster.json has no token")?.to_owned(),
        ca: dir.join("keys/ca.pem"),
        trunkline: old.trunkline.clone(),
    })
}
