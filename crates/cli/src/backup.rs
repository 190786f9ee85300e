//! What `backup`, `restore` and `verify` share.

use std::fs;
use std::path::Path;

use indicatif::HumanCount;
use trunkline_backup::{Backup, Error, Progress};
use trunkline_store::{BlobStore, Config};

use crate::error::{CommandError, Result};
use crate::plan::read_store;
use crate::ui::Ui;

/// The backup in a folder, or in the store that a TOML file describes.
pub async fn open(place: &Path) -> Result<Backup> {
    match locate(place)? {
        // Opening a store would create its folder.
        Config::Folder(folder) if !folder.join(Backup::INDEX).exists() => {
            Err(Error::NoBackup.into())
        }
        config => Ok(Backup::open(connect(&config)?).await?),
    }
}

/// Like [`open`], but an empty place gets a new backup.
pub async fn open_or_create(place: &Path) -> Result<Backup> {
    let config = locate(place)?;
    // A store's own folders are `drafts`, and those with names of two digits.
    let is_foreign = |entry: fs::DirEntry| {
        let name = entry.file_name();
        name.len() != 2 && name != "drafts" && name != "lost+found"
    };
    if let Config::Folder(folder) = &config
        && !folder.join(Backup::INDEX).exists()
        && fs::read_dir(folder).into_iter().flatten().flatten().any(is_foreign)
    {
        return Err(CommandError::failed(format!("{} holds other files", folder.display()))
            .hint("name a new or empty folder, or an earlier backup"));
    }
    Ok(Backup::open_or_create(connect(&config)?).await?)
}

pub fn connect(config: &Config) -> Result<BlobStore> {
    BlobStore::open(config).map_err(CommandError::failed)
}

fn locate(place: &Path) -> Result<Config> {
    if place.starts_with("s3:") {
        return Err(CommandError::usage("a bucket takes more than a URL to describe")
            .hint("name a TOML file with a `[store.s3]` table, as in deploy/cluster.toml"));
    }
    let is_description = place.is_file() || place.extension().is_some_and(|it| it == "toml");
    Ok(if is_description { read_store(place)? } else { Config::Folder(place.to_owned()) })
}

/// A bar that counts lands, with the objects beside it. It goes when it is dropped.
pub fn progress_bar(ui: &Ui, label: &str) -> impl Fn(Progress) + Sync + use<> {
    let bar = ui.progress(label, Some(0));
    move |Progress { lands_done, lands, objects_done }| {
        bar.update(|state| {
            state.set_len(lands);
            state.set_pos(lands_done);
        });
        bar.set_message(format!("{} objects", HumanCount(objects_done)));
    }
}

impl From<Error> for CommandError {
    fn from(error: Error) -> Self {
        match error {
            Error::Cluster(error) => error.into(),
            Error::Store(error) => trunkline_protocol::Error::from(error).into(),
            Error::Damaged(_) => {
                CommandError::failed(error).hint("`trunkline verify` names all damage")
            }
            other => CommandError::failed(other),
        }
    }
}
