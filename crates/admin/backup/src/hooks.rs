//! The hooks, with their secrets and their places. Only an administrator's token can read them.
//!
//! A file is named `hooks/VERSION-PROGRESS-CHECKSUM`, holds all hooks, and never changes. The greatest counts.

use trunkline_client::Client;
use trunkline_model::{ContentId, codec};
use trunkline_protocol::{Hook, HookList};
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::drafts::{hash_of, read_checked};

const FOLDER: &str = "hooks";

/// The version of the settings, the sum of the hooks' places, and the checksum.
type HookFile = (u64, u64, ContentId);

pub(crate) async fn update(store: &BlobStore, client: &Client) -> Result<(), BackupError> {
    let HookList { hooks, version: Some(version), .. } = client.hooks(None).await? else {
        return Ok(());
    };
    let (progress, bytes) =
        (hooks.iter().map(|hook| hook.progress.position.total()).sum(), codec::encode(&hooks));
    let new = (version, progress, hash_of(&bytes));
    store.put_named(&path_of(new), bytes.into()).await?;
    for old in list(store).await?.into_iter().filter(|file| *file < new) {
        // A bucket may forbid deletions, and an old file does no harm.
        let _ = store.delete_named(&path_of(old)).await;
    }
    Ok(())
}

pub(crate) async fn read(store: &BlobStore) -> Result<Option<Vec<Hook>>, BackupError> {
    let Some(file @ (.., checksum)) = list(store).await?.into_iter().max() else { return Ok(None) };
    read_checked(store, &path_of(file), checksum).await.map(Some)
}

fn path_of((version, progress, checksum): HookFile) -> String {
    format!("{FOLDER}/{version}-{progress}-{checksum}")
}

async fn list(store: &BlobStore) -> Result<Vec<HookFile>, BackupError> {
    let parse = |name: &String| {
        let mut parts = name.splitn(3, '-');
        Some((
            parts.next()?.parse().ok()?,
            parts.next()?.parse().ok()?,
            parts.next()?.parse().ok()?,
        ))
    };
    Ok(store.list_named(FOLDER).await?.iter().filter_map(parse).collect())
}
