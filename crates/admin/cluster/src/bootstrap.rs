//! Creates the data of a new cluster's first replicas, which must happen only once.
//!
//! A replica with an empty disk joins its cluster, and never starts a new one. To start one, a
//! replica needs a *bootstrap file*, which holds the history to start with. The file is written
//! only together with a new trunk's keys, and bootstrapping deletes it. A copy of the file is
//! useless afterwards, because the blob store records which replicas have bootstrapped.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use trunkline_auth::make_private_folder;
use trunkline_backup::{HistoryItem, read_history};

use crate::files::{ignore_not_found, read_node_config};
use crate::folder::bootstrap_files::bootstrap_file;
use crate::store_file::resolve_store_paths;

/// A replica's data is built in this subfolder of its data folder, which may be a mount point.
const BUILDING: &str = "bootstrap-building";
/// The subfolder gets this name once it is complete. Its entries then move up.
const BUILT: &str = "bootstrap-built";
/// Holds a random number until the subfolder is complete. The blob store's record holds it too, so a
/// second attempt on this disk, which has never run, knows the record for its own.
const ATTEMPT: &str = "bootstrap-attempt";
/// A replica whose data folder has no log counts as empty, so the log moves up last.
const LOG: &str = "log";
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// Whether the replica has a bootstrap file, and no data but that of an interrupted bootstrap.
pub fn needs_bootstrap(config_file: &Path, data_dir: &Path) -> bool {
    let is_data = |entry: fs::DirEntry| {
        !["lost+found", BUILDING, ATTEMPT].map(Some).contains(&entry.file_name().to_str())
    };
    let is_half_moved = data_dir.join(BUILT).join(LOG).exists() && !data_dir.join(LOG).exists();
    bootstrap_file(config_file).exists()
        && (is_half_moved || !fs::read_dir(data_dir).into_iter().flatten().flatten().any(is_data))
}

/// Creates the data of the replicas with these configuration files, side by side.
pub async fn bootstrap(config_files: Vec<PathBuf>, on_progress: &dyn Fn(String)) -> Result<()> {
    let (replica_count, lands) = (config_files.len() as u64, Arc::new(AtomicU64::new(0)));
    let start = |config_file: PathBuf| {
        let lands = lands.clone();
        let on_land = move || _ = lands.fetch_add(1, Relaxed);
        spawn_blocking(move || Handle::current().block_on(bootstrap_one(&config_file, &on_land)))
    };
    let mut all = join_all(config_files.into_iter().map(start));
    loop {
        if let Ok(outcomes) = timeout(PROGRESS_INTERVAL, &mut all).await {
            return outcomes.into_iter().try_for_each(|outcome| outcome?);
        }
        on_progress(format!(
            "loading the history, at land {}",
            lands.load(Relaxed) / replica_count
        ));
    }
}

/// Creates the data of the replica with this configuration file. It can be repeated if it is interrupted.
///
/// This blocks while it loads a restored history, and calls `on_land` for each land.
async fn bootstrap_one(config_file: &Path, on_land: &dyn Fn()) -> Result<()> {
    let config_file = &std::path::absolute(config_file)?;
    let mut config: trunkline_node::ReplicaConfig = read_node_config(config_file)?;
    let folder = config_file.parent().context("the configuration is not a file")?;
    let data_dir = folder.join(&config.data_dir);
    let require_empty = || {
        ensure!(
            needs_bootstrap(config_file, &data_dir) || !bootstrap_file(config_file).exists(),
            "{} holds data. If {} has been bootstrapped already, just start it. If the data is an \
             earlier cluster's, as after a restore, move it away and run this again",
            data_dir.display(),
            config.name
        );
        ensure!(
            needs_bootstrap(config_file, &data_dir),
            "{} has been bootstrapped already, or is not one of the first replicas. Just start it: on \
             an empty disk it joins the others",
            config.name
        );
        Ok(())
    };
    require_empty()?;
    make_private_folder(&data_dir).with_context(|| format!("cannot create {data_dir:?}"))?;
    // A second bootstrap would take this one's subfolder for a leftover.
    let lock = File::open(&data_dir)?;
    lock.try_lock().with_context(|| format!("another process is using {data_dir:?}"))?;
    require_empty()?;
    if !data_dir.join(BUILT).exists() {
        config.data_dir = data_dir.join(BUILDING);
        config.signing_key = folder.join(&config.signing_key);
        for store in std::iter::once(&mut config.store).chain(&mut config.second_store) {
            resolve_store_paths(store, config_file)?;
        }
        build(&config, &bootstrap_file(config_file), attempt(&data_dir)?, on_land).await?;
        fs::rename(&config.data_dir, data_dir.join(BUILT))?;
    }
    move_up(&data_dir).with_context(|| format!("cannot finish {data_dir:?}"))?;
    fs::remove_file(bootstrap_file(config_file)).context("cannot remove the bootstrap file")?;
    Ok(File::open(folder)?.sync_all()?)
}

fn attempt(data_dir: &Path) -> Result<u64> {
    let file = data_dir.join(ATTEMPT);
    if let Some(earlier) = fs::read_to_string(&file).ok().and_then(|text| text.parse().ok()) {
        return Ok(earlier);
    }
    // Written in place, because a temporary file that a kill leaves behind would pass for data.
    let number = rand::random::<u64>();
    fs::write(&file, number.to_string())?;
    File::open(&file)?.sync_all()?;
    File::open(data_dir)?.sync_all()?;
    Ok(number)
}

async fn build(
    config: &trunkline_node::ReplicaConfig,
    bootstrap_file: &Path,
    attempt: u64,
    on_land: &dyn Fn(),
) -> Result<()> {
    ignore_not_found(fs::remove_dir_all(&config.data_dir))?;
    let history = File::open(bootstrap_file).map(BufReader::new).and_then(read_history);
    let history = history.context("cannot read the bootstrap file")?;
    let history = history.inspect(|item| {
        if let Ok(HistoryItem::Land(_)) = item {
            on_land();
        }
    });
    let created = trunkline_node::create_replica(config, history, attempt).await;
    if let Err(trunkline_node::ReplicaError::AlreadyBootstrapped(_)) = created {
        // Without the file, the next `up` starts the replica on an empty disk, and it rejoins.
        fs::remove_file(bootstrap_file).ok();
    }
    Ok(created?)
}

fn move_up(data_dir: &Path) -> io::Result<()> {
    ignore_not_found(fs::remove_file(data_dir.join(ATTEMPT)))?;
    let built = data_dir.join(BUILT);
    let names = fs::read_dir(&built)?.map(|entry| Ok(entry?.file_name()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.sort_by_key(|name| name == LOG);
    for name in names {
        // After a power cut, no entry may have moved before an earlier one.
        File::open(data_dir)?.sync_all()?;
        fs::rename(built.join(&name), data_dir.join(&name))?;
    }
    fs::remove_dir(built)?;
    File::open(data_dir)?.sync_all()?;
    File::open(data_dir.parent().unwrap_or(data_dir))?.sync_all()
}
