//! Streams chunked files into segments of their own, a few chunks at a time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use foldhash::HashMap;
use futures::FutureExt;
use futures::future::try_join_all;
use trunkline_model::{
    Chunk, Content, ContentId, FileEntry, Mode, ObjectId, ObjectKind, UnpackedObject,
};
use trunkline_protocol::{Error, Result};

use crate::CachedContents;
use crate::download::{Download, arrived_damaged, compute, left_out, reserve, sum, wrong_size};
use crate::limits::{BLOCK_BYTES, CHUNKS_IN_REQUEST, LARGE_FILES_AT_ONCE, REQUESTS_AT_ONCE};
use crate::pending_segment::PendingSegment;
use crate::segment::{SegmentBody, Slot, SlotStorage};

/// A chunked file that is to be fetched.
pub(crate) struct LargeFile {
    pub content: ContentId,
    pub size: u64,
    pub pending: PendingSegment,
}

/// A chunk, and its offset in the file.
type PlacedChunk = (Chunk, u64);

/// Writes each file, and returns the bytes of the chunks that crossed the network.
pub(crate) async fn fetch(contents: &CachedContents, mut files: Vec<LargeFile>) -> Result<u64> {
    files.retain(|file| !file.pending.is_abandoned());
    let ids: Vec<_> = files.iter().map(|file| ObjectId::from(file.content)).collect();
    let lists = contents.objects(&ids).await?;
    let fetch_one = |(file, list)| fetch_file(contents, file, list).boxed();
    sum(files.into_iter().zip(lists).map(fetch_one).collect(), LARGE_FILES_AT_ONCE).await
}

async fn fetch_file(
    contents: &CachedContents,
    LargeFile { content, size, pending }: LargeFile,
    list: UnpackedObject,
) -> Result<u64> {
    // This checks the size that the caller stated, before any space is taken for it.
    let Ok(Content::Chunked(list)) = FileEntry { content, size, mode: Mode::File }.open(list)
    else {
        return Err(wrong_size(content.into(), size));
    };
    let mut end = 0;
    let place = |chunk: Chunk| {
        let offset = end;
        end += u64::from(chunk.size);
        (chunk, offset)
    };
    let chunks: Vec<PlacedChunk> = list.0.into_iter().map(place).collect();

    let disk_error = |cause| contents.cache.disk_error(&cause);
    contents.cache.make_room_in_share(contents.payer(), size);
    let (file, memory_file) =
        contents.cache.segment_file(size, contents.payer()).map_err(disk_error)?;
    // Overlayfs serves a memory file as it is, but EROFS reads a segment in whole blocks.
    let length = if memory_file.is_some() { size } else { size.next_multiple_of(BLOCK_BYTES) };
    file.set_len(length).map_err(disk_error)?;
    // A file that fills the bundles' capacity would evict all others, and then its own first chunks.
    let is_bundled = size < contents.cache.bundle_capacity_bytes();
    let target = Arc::new(file.try_clone().map_err(disk_error)?);
    let fetch_one = |run| fetch_run(contents, &pending, &target, run, is_bundled).boxed();
    let runs = chunks.chunks(CHUNKS_IN_REQUEST).map(fetch_one);
    let received_bytes = sum(runs.collect(), REQUESTS_AT_ONCE).await?;
    if pending.is_abandoned() {
        // The file may have holes.
        return Ok(received_bytes);
    }

    let slot = |(Chunk { blob, size }, offset): PlacedChunk| Slot {
        id: blob,
        kind: ObjectKind::Blob,
        size,
        storage: SlotStorage::Offset(offset),
    };
    let slots = chunks.into_iter().map(slot).collect();
    let (stamp, is_large_file) = (file.metadata().map_err(disk_error)?.into(), true);
    pending.complete(SegmentBody { file, memory_file, stamp, is_large_file, slots, bundle: None });
    Ok(received_bytes)
}

async fn fetch_run(
    contents: &CachedContents,
    pending: &PendingSegment,
    file: &Arc<File>,
    mut left: &[PlacedChunk],
    is_bundled: bool,
) -> Result<u64> {
    let mut received_bytes = 0;
    while !left.is_empty() {
        let room = reserve(contents, left.iter().map(|it| u64::from(it.0.size)).collect()).await;
        if pending.is_abandoned() {
            break;
        }
        let chunks = left.split_off(..room.count).expect("room is reserved only for these");
        received_bytes += fetch_chunks(contents, file, chunks, is_bundled).await?;
    }
    Ok(received_bytes)
}

async fn fetch_chunks(
    contents: &CachedContents,
    file: &Arc<File>,
    chunks: &[PlacedChunk],
    is_bundled: bool,
) -> Result<u64> {
    // A file may hold the same chunk many times.
    let mut places = HashMap::<ObjectId, Vec<PlacedChunk>>::default();
    for placed in chunks {
        places.entry(placed.0.blob).or_default().push(*placed);
    }
    let (shared, target) = (contents.clone(), file.clone());
    // An earlier version of the file, or a mount, may have left most of the chunks in the cache.
    let reuse = move || {
        let mut missing = HashMap::default();
        for (id, places) in places {
            match shared.cached(id) {
                Some(chunk) => write_chunk(&shared, &target, &chunk, &places)?,
                None => drop(missing.insert(id, places)),
            }
        }
        Ok::<_, Error>(missing)
    };
    let mut missing = compute(reuse).await?;
    let is_first_missing =
        |placed: &&PlacedChunk| missing.get(&placed.0.blob).is_some_and(|it| it[0] == **placed);
    let ids = chunks.iter().filter(is_first_missing).map(|(chunk, _)| chunk.blob).collect();
    let (mut download, mut writes) = (Download::start(contents, ids), Vec::new());
    while let Some(batch) = download.next().await? {
        for object in batch {
            let Some(places) = missing.remove(&object.id) else { continue };
            let (shared, target) = (contents.clone(), file.clone());
            writes.push(compute(move || {
                write_chunk(&shared, &target, &object.unpack().map_err(arrived_damaged)?, &places)?;
                if is_bundled {
                    shared.cache.write_bundle(shared.trunk, &[object], &mut Vec::new());
                }
                Ok::<_, Error>(())
            }));
        }
    }
    try_join_all(writes).await?;
    missing.keys().next().map_or(Ok(download.received_bytes), |id| Err(left_out(*id)))
}

fn write_chunk(
    contents: &CachedContents,
    file: &File,
    chunk: &UnpackedObject,
    places: &[PlacedChunk],
) -> Result<()> {
    for (listed, offset) in places {
        if chunk.kind != ObjectKind::Blob || chunk.plain.len() != listed.size as usize {
            return Err(Error::invalid(format!("chunk {} is not what its list says", chunk.id)));
        }
        let written = file.write_all_at(&chunk.plain, *offset);
        written.map_err(|cause| contents.cache.disk_error(&cause))?;
    }
    Ok(())
}
