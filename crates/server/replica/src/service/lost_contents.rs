//! Asks the blob store whether it still has the contents that a land names without sending them.
//!
//! The replica's records only prove that such a content was stored once. If the land were accepted
//! on their word, its writer might delete the last copy.

use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::timeout;
use trunkline_admission::Budget;
use trunkline_model::{Content, FileEntry};
use trunkline_store::Error;

use super::Replica;
use super::contents::{batch_length, chunk_file};

/// Lands must go on while the blob store is down or slow, so the search ends after this time.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(1);

/// The files, and the chunks of files, that the blob store reports as absent or damaged.
pub(super) async fn find_lost(
    replica: &Replica,
    budget: &Budget,
    mut files: Vec<FileEntry>,
) -> Vec<FileEntry> {
    let mut lost = Vec::new();
    let get = |file: FileEntry| async move { (file, replica.store.get(file.content.into()).await) };
    let search = async {
        while !files.is_empty() {
            let permit = budget.fetches(batch_length(&files)).await;
            let batch = files.split_off(files.len() - permit.amount());
            let mut answers =
                stream::iter(batch).map(get).buffer_unordered(replica.store.reads_max());
            while let Some((file, answer)) = answers.next().await {
                match answer {
                    Ok(Some(object)) if file.is_chunked() => {
                        if let Ok(Content::Chunked(list)) = file.open(object.unpack()) {
                            files.extend(list.0.into_iter().map(chunk_file));
                        }
                    }
                    Ok(Some(_)) => {}
                    Ok(None) | Err(Error::Damaged(_)) => lost.push(file),
                    Err(Error::Unavailable(_) | Error::Config(_)) => return,
                }
            }
        }
    };
    let _ = timeout(SEARCH_TIME_MAX, search).await;
    lost
}
