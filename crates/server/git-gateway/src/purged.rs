//! Purged contents. A tombstone keeps the blob's id, so that no commit's id changes.

use std::sync::Arc;

use trunkline_git_format::{Collision, GitId};
use trunkline_model::FileEntry;
use trunkline_protocol::{Error, ErrorCode, Result};

use crate::Payer;
use crate::store::{Batch, Store};

/// Gives each purged one of these files the Git id that its tombstone has. Tells whether there was any.
pub(crate) async fn take_ids_from_tombstones(
    store: &Arc<Store>,
    payer: &Payer,
    files: &[FileEntry],
) -> Result<bool> {
    let (tombstones, mut batch, mut count) =
        (payer.client.tombstones().await?, Batch::default(), 0);
    for &file in files {
        let Some(tombstone) = tombstones.get(file.content) else { continue };
        batch.put_blob(
            file,
            tombstone.git_blob.map(GitId).ok_or(Collision { safe_id: GitId::ZERO }),
        );
        count += 1;
    }
    let store = store.clone();
    payer.compute(move || store.write(batch)).await.map(|()| count > 0)
}

/// Tells a Git user how to fetch without a purged blob.
pub(crate) fn refusal() -> Error {
    let advice = "this fetch needs a file that an administrator has purged; in an existing clone, run \
                  `git fetch --filter=blob:none` and then `git pull --rebase`; make a new clone with \
                  `--depth 1` or `--filter=blob:none`";
    Error::new(ErrorCode::Purged, advice)
}

pub(crate) fn with_advice(error: Error) -> Error {
    if error.code == ErrorCode::Purged { refusal() } else { error }
}
