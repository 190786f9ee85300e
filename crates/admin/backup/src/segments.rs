//! Reads and writes a backup's segments.

use std::sync::Arc;

use futures::stream::{self, BoxStream, StreamExt};
use serde::{Deserialize, Serialize};
use trunkline_model::{Changeset, Content, FileEntry, Mode, Seq, codec, pack_content};
use trunkline_store::BlobStore;

use crate::chain::ChainEnd;
use crate::contents::StoreArea;
use crate::{Backup, BackupError, format_1};

/// Each takes one core to decode and hash, and a few MiB unless it is one huge land.
const SEGMENTS_AT_ONCE: usize = 8;
/// The encoding of changesets has not changed since this format.
pub(crate) const SEGMENT_FORMAT: u32 = 4;

impl Backup {
    /// Reads and digests several segments at a time, and gives the results in order. `digest` gets the
    /// number before a segment, and its changesets.
    pub(crate) fn map_segments<T: Send + 'static>(
        &self,
        digest: impl Fn(Seq, Vec<Changeset>) -> T + Send + Sync + 'static,
    ) -> BoxStream<'static, Result<T, BackupError>> {
        let (shared, mut tip) = (Arc::new((self.store.clone(), digest)), ChainEnd::ROOT);
        let start = move |segment: Segment| {
            let (shared, after) = (shared.clone(), std::mem::replace(&mut tip, segment.through));
            tokio::spawn(async move {
                let (store, digest) = &*shared;
                Ok(digest(after.seq, read_segment(store, after, &segment).await?))
            })
        };
        let tasks = stream::iter(self.index.segments.clone()).map(start).buffered(SEGMENTS_AT_ONCE);
        tasks.map(|joined| joined.expect("reading a segment does not panic")).boxed()
    }
}

/// Reads a segment's changesets, and checks that their hash chain leads from `after` to the end
/// that the index records.
pub(crate) async fn read_segment(
    store: &BlobStore,
    after: ChainEnd,
    segment: &Segment,
) -> Result<Vec<Changeset>, BackupError> {
    let read = async {
        let bytes = read_file(store, segment.changesets).await?;
        let run: Result<Vec<Changeset>, _> = match segment.format {
            1 => format_1::decode(&bytes).map_err(|cause| cause.to_string()),
            _ => codec::decode(&bytes).map_err(|cause| cause.to_string()),
        };
        let run = run.map_err(BackupError::Damaged)?;
        let mut tip = after;
        run.iter().try_for_each(|changeset| tip.advance(changeset))?;
        (tip == segment.through)
            .then_some(run)
            .ok_or(BackupError::Damaged("the index differs".into()))
    };
    read.await.map_err(|error| match error {
        BackupError::Damaged(why) => BackupError::Damaged(format!(
            "lands {} to {}: {why}",
            after.seq.next(),
            segment.through.seq
        )),
        other => other,
    })
}

/// Stores a segment's items like a file's content.
pub(crate) async fn write_file<T: minicbor::Encode<()>>(
    store: &BlobStore,
    items: &[T],
) -> Result<FileEntry, BackupError> {
    let (file, objects) = pack_content(&codec::encode(&items), Mode::File);
    store.put_all(objects).await?;
    Ok(file)
}

pub(crate) async fn read_file(store: &BlobStore, file: FileEntry) -> Result<Vec<u8>, BackupError> {
    let store = StoreArea::permanent(store);
    let object = store.get(file.content.into()).await?;
    match file.open(object.unpack()).map_err(|wrong| BackupError::Damaged(wrong.to_string()))? {
        Content::Whole(bytes) => Ok(bytes.into()),
        Content::Chunked(list) => {
            let mut bytes = Vec::new();
            for chunk in list.0 {
                bytes.extend(store.get(chunk.blob).await?.unpack().plain);
            }
            Ok(bytes)
        }
    }
}

/// A run of changesets, stored like a file's content.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub(crate) through: ChainEnd,
    pub(crate) changesets: FileEntry,
    /// The format in which the changesets are encoded. A backup that an older program began keeps
    /// that program's segments.
    #[serde(default = "format_1::number")]
    pub(crate) format: u32,
}
