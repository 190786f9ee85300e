//! Writes a pack into a response, no faster than the client reads it.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use metrics::counter;
use tokio::sync::mpsc;
use trunkline_git_format::pack::PackWriter;
use trunkline_git_format::packet::{Band, FLUSH, put_band};
use trunkline_git_format::{GitId, GitKind};
use trunkline_model::FileEntry;
use trunkline_protocol::{Error, Result, Stream};

use super::objects::PackList;
use crate::Payer;
use crate::limits::CONTENT_BATCH_BYTES;
use crate::repository::Repository;

/// The compressor's state and buffers.
const WRITER_BYTES: usize = 512 << 10;

/// The pack, as it goes into the response. The work stops when the stream is dropped.
pub(super) fn pack(
    repository: Arc<Repository>,
    payer: Payer,
    list: PackList,
    has_side_band: bool,
) -> Stream<Bytes> {
    let (parts, mut received) = mpsc::channel(1);
    let sender = PackSender { payer, parts, has_side_band };
    let work = async move {
        if let Err(error) = sender.send_all(repository, list).await {
            let _ = sender.parts.send(Err(crate::purged::with_advice(error))).await;
        }
    };
    let work = work.into_stream().filter_map(|()| future::ready(None));
    stream::select(stream::poll_fn(move |task| received.poll_recv(task)), work).boxed()
}

/// Some bytes of an object.
struct Piece {
    /// The object's kind and size, if this is its first piece.
    begins: Option<(GitKind, u64)>,
    data: Bytes,
}

/// Reads commits and trees as they are needed. A tree can have a hundred megabytes, and a client
/// can stop reading at any time, so no large tree is held as a whole. The iterator blocks.
fn stored_pieces(
    repository: Arc<Repository>,
    commits: Vec<u64>,
    trees: Vec<(GitId, u64)>,
) -> impl Iterator<Item = Result<Piece>> + Send {
    let store = repository.store.clone();
    let commits = commits.into_iter().map(move |position| {
        let data = repository.commit(position)?.bytes;
        Ok(Piece { begins: Some((GitKind::Commit, data.len() as u64)), data })
    });
    let trees = trees.into_iter().flat_map(move |(id, size_bytes)| {
        let mut begins = Some((GitKind::Tree, size_bytes));
        store.tree_pieces(id).map(move |data| Ok(Piece { begins: begins.take(), data: data? }))
    });
    commits.chain(trees)
}

struct PackSender {
    payer: Payer,
    parts: mpsc::Sender<Result<Bytes>>,
    has_side_band: bool,
}

impl PackSender {
    async fn send_all(&self, repository: Arc<Repository>, list: PackList) -> Result<()> {
        let _writer_memory = self.payer.budget.reserve(WRITER_BYTES).await?;
        counter!("trunkline_git_objects_sent_total").increment(list.len() as u64);
        let mut writer = PackWriter::new(list.len() as u32);
        let PackList { commits, tags, trees, blobs, .. } = list;

        let tags = tags
            .into_iter()
            .map(|data| Ok(Piece { begins: Some((GitKind::Tag, data.len() as u64)), data }));
        let mut stored = stored_pieces(repository, commits, trees).chain(tags).peekable();
        let mut has_more = true;
        while has_more {
            let add_some = move |writer: &mut PackWriter| {
                let mut bytes = 0;
                while bytes < CONTENT_BATCH_BYTES / 4
                    && let Some(Piece { begins, data }) = stored.next().transpose()?
                {
                    bytes += data.len() as u64;
                    begins
                        .into_iter()
                        .for_each(|(kind, size_bytes)| writer.begin(kind, size_bytes));
                    writer.add_piece(&data);
                }
                Ok((stored.peek().is_some(), stored))
            };
            (writer, (has_more, stored)) = self.send_part(writer, add_some).await?;
        }

        let _memory = self.payer.reserve_for_reading(&blobs).await?;
        let mut batches = self.payer.small_files(&blobs);
        while let Some(batch) = batches.try_next().await? {
            let add_batch = move |writer: &mut PackWriter| {
                batch.unpack().try_for_each(|file| file.map(|it| writer.add(GitKind::Blob, &it.1)))
            };
            (writer, ()) = self.send_part(writer, add_batch).await?;
        }
        for file in blobs.into_iter().filter(FileEntry::is_chunked) {
            writer = self.send_large(writer, file).await?;
        }
        let ending = if self.has_side_band { FLUSH } else { b"" };
        self.send([&self.framed(writer.finish()), ending].concat()).await
    }

    async fn send_large(&self, mut writer: PackWriter, file: FileEntry) -> Result<PackWriter> {
        let wrong_size =
            || Error::unavailable(format!("content {} has another size", file.content));
        writer.begin(GitKind::Blob, file.size);
        let (mut pieces, mut bytes_left) = (self.payer.client.read_file(file), file.size);
        while let Some(piece) = pieces.try_next().await? {
            bytes_left = bytes_left.checked_sub(piece.len() as u64).ok_or_else(wrong_size)?;
            let add_piece = move |writer: &mut PackWriter| {
                writer.add_piece(&piece);
                Ok(())
            };
            (writer, ()) = self.send_part(writer, add_piece).await?;
        }
        if bytes_left == 0 { Ok(writer) } else { Err(wrong_size()) }
    }

    /// Runs `write` on one of the caller's threads, and sends what it adds to the pack.
    async fn send_part<T: Send + 'static>(
        &self,
        mut writer: PackWriter,
        write: impl FnOnce(&mut PackWriter) -> Result<T> + Send + 'static,
    ) -> Result<(PackWriter, T)> {
        let work = move || Ok((write(&mut writer)?, writer.take(), writer));
        let (result, part, writer) = self.payer.compute(work).await?;
        self.send(self.framed(part)).await?;
        Ok((writer, result))
    }

    fn framed(&self, part: Vec<u8>) -> Vec<u8> {
        if !self.has_side_band {
            return part;
        }
        let mut framed = Vec::with_capacity(part.len() + part.len() / 8192 + 8);
        put_band(&mut framed, Band::Data, &part);
        framed
    }

    async fn send(&self, part: Vec<u8>) -> Result<()> {
        counter!("trunkline_git_sent_bytes_total").increment(part.len() as u64);
        let memory = self.payer.budget.reserve(part.len()).await?;
        let part = trunkline_admission::Budget::attach(part.into(), memory);
        self.parts.send(Ok(part)).await.map_err(|_| Error::unavailable("the client has gone"))
    }
}
