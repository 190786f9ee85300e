//! The hooks, with their secrets and their places. Only an administrator's token can read them.
//!
//! The index holds them. Before format 6 they were in a file named `hooks/VERSION-PROGRESS-CHECKSUM`, of
//! which the greatest counts.

use serde::{Deserialize, Serialize};
use trunkline_model::{ContentId, codec};
use trunkline_protocol::Hook;
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::drafts::read_checked;

const FOLDER: &str = "hooks";

/// The version of the settings, the sum of the hooks' places, and the checksum.
type HookFile = (u64, u64, ContentId);

/// All hooks at one moment.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum HooksCopy {
    /// Their encoding, in hexadecimal digits.
    Encoded(String),
    File(HookFile),
}

impl HooksCopy {
    pub(crate) fn of(hooks: &[Hook]) -> Self {
        HooksCopy::Encoded(hex::encode(codec::encode(&hooks)))
    }

    pub(crate) async fn newest_file(store: &BlobStore) -> Result<Option<Self>, BackupError> {
        Ok(list(store).await?.into_iter().max().map(HooksCopy::File))
    }

    pub(crate) async fn read(&self, store: &BlobStore) -> Result<Vec<Hook>, BackupError> {
        let hooks = match self {
            HooksCopy::Encoded(digits) => {
                hex::decode(digits).ok().and_then(|it| codec::decode(&it).ok())
            }
            HooksCopy::File(file) => read_checked(store, &path_of(*file), file.2).await?,
        };
        hooks.ok_or_else(|| BackupError::Damaged("the hooks are missing or malformed".into()))
    }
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
