//! Searches the files of a land or a save for what the policies' `refuse_content` forbids.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use quick_cache::sync::Cache;
use tokio::time::Instant;
use trunkline_model::{BLOB_BYTES_MAX, Content, RepoPath, RetryId, codec};
use trunkline_policy::{ContentScan, Policies, Suspect};
use trunkline_protocol::wire::PolicyText;
use trunkline_protocol::{Error, Need, NeedKind, NewChangeset, PackedObject, Result};
use trunkline_repo::RequestContext;

use crate::Host;
use crate::contents::{read_blobs, read_contents};

/// Small files are read together, up to about this size and this count.
const BATCH_BYTES: u64 = 4 << 20;
const BATCH_FILES: usize = 1024;

const BATCH_CHUNKS: usize = 4;

/// A request starts no further batch after this time, so that it is answered before a regional
/// cache gives up on it.
const TIME_SLICE: Duration = Duration::from_millis(1500);

/// How far the long searches have come, by the hash of their files and rules. Contents never change,
/// so a position holds for good.
static POSITIONS: LazyLock<Cache<[u8; 16], Position>> = LazyLock::new(|| Cache::new(256));

#[derive(Clone, Default)]
struct Position {
    file: usize,
    chunk: usize,
    scan: ContentScan,
}

/// Whether an error comes from [`Suspect::refusal`]. No approval or check can change that verdict.
pub(crate) fn is_refusal(error: &Error) -> bool {
    error.needs.iter().flat_map(|needs| &needs.0).any(|need| need.kind == NeedKind::OtherContent)
}

/// Those policies of these folders that may refuse contents, so that a sender can search its files first.
pub async fn content_rules(
    host: &dyn Host,
    context: &RequestContext,
    folders: Vec<RepoPath>,
) -> Result<Vec<PolicyText>> {
    host.confirm().await?;
    let (policies, budget, mut texts) = (host.policies().1, &context.budget, Vec::new());
    for folder in folders {
        if let Some((text, is_imported)) = policies.content_rules_at(&folder) {
            // The text is held here, and once more in the answer.
            budget.keep(budget.try_reserve(2 * text.len())?);
            texts.push(PolicyText { folder, text: text.into(), is_imported });
        }
    }
    Ok(texts)
}

/// Whether [`find`] could read a stack's files only after it has had the chunks of a purged file waived.
pub(crate) async fn needs_waiver(
    host: &dyn Host,
    context: &RequestContext,
    policies: &Policies,
    stack: &[NewChangeset],
    inline: &[PackedObject],
) -> Result<bool> {
    if policies.content_rules_digest() == 0 || host.info().tombstone_count().is_none() {
        return Ok(false);
    }
    let files = stack.iter().flat_map(|it| it.changes.iter()).filter_map(|change| change.file);
    for file in Vec::from_iter(files.filter(|file| file.is_chunked())) {
        if let Some((_, Content::Chunked(list))) =
            read_contents(host, context, &[file], inline).await?.pop()
            && host.bars_chunks(&context.budget, list.0.iter().map(|it| it.blob).collect()).await?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Finds the first file of a stack that the policies refuse. A long search fails as retryable, and
/// the same request then continues it.
pub(crate) async fn find(
    host: &dyn Host,
    context: &RequestContext,
    policies: Arc<Policies>,
    stack: &[NewChangeset],
    inline: &[PackedObject],
) -> Result<Option<Need>> {
    if policies.content_rules_digest() == 0 {
        return Ok(None);
    }
    let (stack, grant) = (stack.to_vec(), context.caller().grant.clone());
    let list = host.compute(&context.budget, move |host, _| {
        host.validate_stack(&stack, &grant)?;
        let suspects = Vec::from_iter(stack.iter().flat_map(|change| policies.suspects(change)));
        let files =
            Vec::from_iter(suspects.iter().map(|one| (&one.path, one.file, one.patterns.len())));
        Ok((RetryId::of(codec::encode(&(policies.content_rules_digest(), files))).0, suspects))
    });
    // Boxed, so that the search does not enlarge the future of every land.
    Box::pin(async {
        let (key, suspects) = list.await?;
        let (search, began) = (Search { host, context, inline }, Instant::now());
        let earlier = POSITIONS.get(&key);
        let (is_resumed, mut position) = (earlier.is_some(), earlier.unwrap_or_default());
        while let rest @ [first, ..] = &suspects[position.file..] {
            let found = match first.file.is_chunked() {
                true => search.next_chunks(first.clone(), &mut position).await?,
                false => search.next_small_files(rest, &mut position).await?,
            };
            if found.is_some() {
                return Ok(found);
            }
            // The later steps of a large land may have it sent again, too.
            if is_resumed || began.elapsed() > TIME_SLICE / 8 {
                POSITIONS.insert(key, position.clone());
            }
            if began.elapsed() > TIME_SLICE {
                let message =
                    "the contents are still being searched; send the request again to continue";
                return Err(Error { made_progress: Some(true), ..Error::unavailable(message) });
            }
        }
        Ok(None)
    })
    .await
}

/// Fails if the policies refuse one of the files that are about to be staged.
pub(crate) async fn refuse(
    host: &dyn Host,
    context: &RequestContext,
    stack: &[NewChangeset],
    inline: &[PackedObject],
) -> Result<()> {
    let found = find(host, context, host.policies().1, stack, inline).await?;
    found.map_or(Ok(()), |need| Err(Suspect::refusal(need)))
}

struct Search<'a> {
    host: &'a dyn Host,
    context: &'a RequestContext,
    inline: &'a [PackedObject],
}

impl Search<'_> {
    async fn next_small_files(
        &self,
        rest: &[Suspect],
        position: &mut Position,
    ) -> Result<Option<Need>> {
        let Search { host, context, inline } = *self;
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for suspect in rest.iter().take(BATCH_FILES) {
            if suspect.file.is_chunked() || bytes >= BATCH_BYTES {
                break;
            }
            bytes += suspect.file.size;
            batch.push(suspect.clone());
        }
        // Each text is held packed, unpacked, and once more while it is searched.
        let _memory = context.budget.reserve(3 * bytes as usize).await?;
        let files = Vec::from_iter(batch.iter().map(|suspect| suspect.file));
        let texts = read_blobs(host, context, &files, inline).await?;
        position.file += batch.len();
        let search = move |suspect: &Suspect| {
            suspect.search(&mut ContentScan::default(), texts.get(&suspect.file.content)?, true)
        };
        host.compute(&context.budget, move |_, _| Ok(batch.iter().find_map(search))).await
    }

    async fn next_chunks(&self, suspect: Suspect, position: &mut Position) -> Result<Option<Need>> {
        let Search { host, context, inline } = *self;
        let _memory = context.budget.reserve(3 * BATCH_CHUNKS * BLOB_BYTES_MAX).await?;
        let Some((_, Content::Chunked(list))) =
            read_contents(host, context, &[suspect.file], inline).await?.pop()
        else {
            return Err(Error::unavailable("a content was not read; try again"));
        };
        if position.chunk == 0 {
            let ids = list.0.iter().map(|chunk| chunk.blob).collect();
            host.admit_chunks(&context.budget, ids).await?;
        }
        let chunks = list.0.iter().skip(position.chunk).take(BATCH_CHUNKS);
        let chunks = Vec::from_iter(chunks.map(|chunk| chunk.as_file()));
        let texts = read_blobs(host, context, &chunks, inline).await?;
        let Position { file, chunk: mut done, mut scan } = std::mem::take(position);
        let search = move |_: &dyn Host, _: &dyn trunkline_state::Tables| {
            let found = chunks.iter().find_map(|chunk| {
                done += 1;
                suspect.search(&mut scan, texts.get(&chunk.content)?, done == list.0.len())
            });
            Ok(match done < list.0.len() {
                true => (found, Position { file, chunk: done, scan }),
                false => (found, Position { file: file + 1, ..Position::default() }),
            })
        };
        let found;
        (found, *position) = host.compute(&context.budget, search).await?;
        Ok(found)
    }
}
