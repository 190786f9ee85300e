//! Finds a backup from the location that an operator gives, and restores it into a cluster folder.

use std::fs;
use std::io::{BufWriter, Write};
use std::path::Path;

use trunkline_backup::{Backup, BackupError, OnProgress, Restored};
use trunkline_store::ownership::claims;
use trunkline_store::{BlobStore, Config};

use crate::error::{ClusterError, Result};
use crate::folder::{ClusterFolder, FolderLock, RestoredHistory};
use crate::store_file::{local_store, read_store};

/// Opens the backup in a folder, or in the blob store that a TOML file describes.
pub async fn open_backup(location: &Path) -> Result<Backup> {
    match locate(location)? {
        // Opening a store would create its folder.
        Config::Folder(folder) if !holds_backup(&folder) => Err(BackupError::NoBackup.into()),
        config => Ok(Backup::open(connect(&config)?).await?.found_at(name_of(config)?)),
    }
}

/// Like [`open_backup`], but starts a new backup in an empty location. It also gives the location in a
/// form without secrets, which is the same however the operator has spelt it.
pub async fn open_or_create_backup(location: &Path) -> Result<(Backup, String)> {
    let config = locate(location)?;
    // An interrupted first backup leaves the store's own folders: `drafts`, and two-digit names.
    // It can also leave the index under its temporary name, which ends in `#` and a number.
    let is_foreign = |entry: fs::DirEntry| {
        let name = entry.file_name();
        let temporary = name.to_str().and_then(|name| name.split_once('#'));
        let is_unfinished_index = temporary
            .is_some_and(|(name, number)| name == Backup::INDEX && number.parse::<u64>().is_ok());
        name.len() != 2 && name != "drafts" && name != "lost+found" && !is_unfinished_index
    };
    if let Config::Folder(folder) = &config
        && !holds_backup(folder)
        && fs::read_dir(folder).into_iter().flatten().flatten().any(is_foreign)
    {
        return Err(ClusterError::NotABackupFolder(folder.clone()));
    }
    let store = connect(&config)?;
    if belongs_to_a_cluster(&store).await? {
        return Err(ClusterError::InvalidRequest(format!(
            "{} is the blob store of a cluster, so a backup there would hold no second copy of any \
             file; back up to another folder or bucket",
            location.display()
        )));
    }
    let backup = Backup::open_or_create(store).await?;
    Ok((backup, name_of(config)?))
}

fn name_of(place: Config) -> Result<String> {
    Ok(match place {
        Config::Folder(folder) => fs::canonicalize(folder)?.display().to_string(),
        // An endpoint's URL may hold a password, and one bucket may have several.
        Config::S3(config) => format!("s3://{}", config.bucket),
    })
}

/// Either copy of the index may be lost. Other folders have a subfolder `index` too, but not the
/// subfolders of a blob store.
fn holds_backup(folder: &Path) -> bool {
    folder.join(Backup::INDEX).exists()
        || [Backup::INDEX_FOLDER, "00", "ff"].iter().all(|name| folder.join(name).is_dir())
}

/// A cluster's store has a label or, if it is older than those, at least the records of the log.
async fn belongs_to_a_cluster(store: &BlobStore) -> Result<bool, BackupError> {
    Ok(!store.list_named("founders").await?.is_empty()
        || !store.list_named("positions").await?.is_empty())
}

async fn check_is_no_backup(store: &BlobStore) -> Result {
    claims::check_is_no_backup(store).await.map_err(|error| match error {
        trunkline_store::Error::Config(message) => ClusterError::InvalidRequest(message),
        other => BackupError::from(other).into(),
    })
}

/// Copies a backup's contents into a new cluster's blob store, and its history into `dir`.
///
/// The cluster that is then written to `dir` starts with that history. Without `store`, the blob
/// store is a folder inside `dir`. [`Backup::restore`] explains `lands_to_read`.
pub async fn restore(
    backup: &Backup,
    dir: &Path,
    store: Option<Config>,
    second_store: Option<Config>,
    lands_to_read: u64,
    on_progress: OnProgress<'_>,
) -> Result<Restored> {
    let store = store.unwrap_or_else(local_store);
    fs::create_dir_all(dir)?;
    let _lock = FolderLock::acquire(dir)?;
    if ClusterFolder::open(dir)?.is_some() {
        return Err(ClusterError::ClusterExists(dir.to_owned()));
    }
    let target = connect(&match &store {
        Config::Folder(folder) => Config::Folder(dir.join(folder)),
        bucket => bucket.clone(),
    })?;
    check_is_no_backup(&target).await?;
    // A backup holds no revocations, so the earlier cluster's key would make every old token valid.
    if let Some(leftover) = ClusterFolder::find_leftover(dir)? {
        return Err(ClusterError::LeftoverOfCluster(leftover));
    }
    let second_store = second_store.as_ref().map(connect).transpose()?;
    if let Some(second_store) = &second_store {
        check_is_no_backup(second_store).await?;
    }
    let restored = RestoredHistory::in_folder(dir);
    let history = restored.begin(store, &backup.receipt())?;
    let mut writer = BufWriter::new(history.as_file());
    let outcome = backup
        .restore(&target, second_store.as_ref(), lands_to_read, &mut writer, on_progress)
        .await?;
    writer.flush()?;
    drop(writer);
    restored.finish(history)?;
    Ok(outcome)
}

fn connect(config: &Config) -> Result<BlobStore> {
    BlobStore::open_for_transfer(config).map_err(|cause| anyhow::anyhow!("{cause}").into())
}

fn locate(location: &Path) -> Result<Config> {
    if location.starts_with("s3:") {
        return Err(ClusterError::BucketUrl);
    }
    let is_toml = location.is_file() || location.extension().is_some_and(|it| it == "toml");
    Ok(if is_toml { read_store(location)? } else { Config::Folder(location.to_owned()) })
}
