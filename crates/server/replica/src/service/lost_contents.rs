//! Asks the blob store whether it still has the contents that a land names without sending them.
//!
//! The replica's records only prove that such a content was stored once. If the land were accepted
//! on their word, its writer might delete the last copy. So a land that the blob store cannot vouch
//! for is refused, and its writer may send the contents instead.

use std::time::Duration;

use futures::{StreamExt, stream};
use quick_cache::sync::Cache;
use tokio::time::{Instant, timeout};
use trunkline_admission::Budget;
use trunkline_model::{Chunk, Content, FileEntry, RetryId, codec};
use trunkline_protocol::{Error, Result};
use trunkline_store as store;

use super::Replica;
use super::contents::batch_length;

/// A request starts no further batch after this time. With the silence below, it is then answered
/// before a regional cache gives up on it.
const TIME_SLICE: Duration = Duration::from_millis(1500);
/// The blob store counts as down once it has given no answer for this long.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// Only a request that is sent again this soon may rely on what an earlier attempt has read.
const RESUME_WITHIN: Duration = Duration::from_secs(120);
const PAUSED_SEARCHES_MAX: usize = 4096;

/// What is left to read of a sorted list of files, which is read from its end.
#[derive(Clone, Copy)]
struct Position {
    file_count: usize,
    /// How many chunks of the next batch of files are left, once some have been read.
    chunk_count: Option<usize>,
}

/// The searches that needed more than one attempt, by the hash of their files.
pub(super) struct PausedSearches(Cache<[u8; 16], (Position, Instant)>);

impl Default for PausedSearches {
    fn default() -> Self {
        PausedSearches(Cache::new(PAUSED_SEARCHES_MAX))
    }
}

/// Returns the first files or chunks that the blob store reports as absent or damaged, and leaves in
/// `files` what has not been read yet. The result is empty only if all are intact.
pub(super) async fn find_lost(
    replica: &Replica,
    budget: &Budget,
    files: &mut Vec<FileEntry>,
) -> Result<Vec<FileEntry>> {
    files.sort_unstable_by_key(|file| (file.content, file.size));
    let (key, paused) = (RetryId::of(codec::encode(files)).0, &replica.paused_searches.0);
    let earlier = paused.get(&key).filter(|(_, at)| at.elapsed() < RESUME_WITHIN);
    let start = Position { file_count: files.len(), chunk_count: None };
    let Position { file_count, mut chunk_count } = earlier.map_or(start, |(position, _)| position);
    files.truncate(file_count);

    let (began, mut lost) = (Instant::now(), Vec::new());
    let pause_if_late = |position| {
        paused.insert(key, (position, Instant::now()));
        let message = "the land's contents are still being checked; send it again to continue";
        match began.elapsed() < TIME_SLICE {
            true => Ok(()),
            false => Err(Error { made_progress: Some(true), ..Error::unavailable(message) }),
        }
    };
    while lost.is_empty() && !files.is_empty() {
        let file_count = files.len();
        let mut chunks = read_batch(replica, budget, files, &mut lost).await?;
        chunks.truncate(chunk_count.take().filter(|_| lost.is_empty()).unwrap_or(usize::MAX));
        while lost.is_empty() && !chunks.is_empty() {
            read_batch(replica, budget, &mut chunks, &mut lost).await?;
            if lost.is_empty() && !chunks.is_empty() {
                pause_if_late(Position { file_count, chunk_count: Some(chunks.len()) })?;
            }
        }
        files.append(&mut chunks);
        if lost.is_empty() && !files.is_empty() {
            pause_if_late(Position { file_count: files.len(), chunk_count: None })?;
        }
    }
    paused.remove(&key);
    Ok(lost)
}

/// Reads and removes the last few files, and returns the chunks of the large ones in a fixed order.
async fn read_batch(
    replica: &Replica,
    budget: &Budget,
    files: &mut Vec<FileEntry>,
    lost: &mut Vec<FileEntry>,
) -> Result<Vec<FileEntry>> {
    let Ok(Ok(store)) = timeout(SILENCE_MAX, replica.own_store()).await else {
        return Err(store_is_down());
    };
    let get = |file: FileEntry| async move { (file, store.get(file.content.into()).await) };
    let (mut batch, mut chunks) = (files.split_off(files.len() - batch_length(files)), Vec::new());
    while !batch.is_empty() {
        let permit = budget.fetches(batch.len()).await;
        let part = batch.split_off(batch.len() - permit.amount());
        let mut answers = stream::iter(part).map(get).buffer_unordered(replica.store.reads_max());
        while let Some((file, answer)) =
            timeout(SILENCE_MAX, answers.next()).await.map_err(|_| store_is_down())?
        {
            match answer {
                Ok(Some(object)) if file.is_chunked() => {
                    if let Ok(Content::Chunked(list)) = file.open(object.unpack()) {
                        chunks.extend(list.0.into_iter().map(Chunk::as_file));
                    }
                }
                Ok(Some(_)) => {}
                Ok(None) | Err(store::Error::Damaged(_)) => lost.push(file),
                Err(_) => return Err(store_is_down()),
            }
        }
    }
    chunks.sort_unstable_by_key(|chunk| chunk.content);
    chunks.dedup();
    Ok(chunks)
}

fn store_is_down() -> Error {
    let message = "the blob store does not answer, so it cannot confirm the contents that the change \
                   names without sending them; retry shortly";
    Error { needs_contents: Some(true), ..Error::unavailable(message) }
}
