//! The whole state as a stream of bytes, for a peer that the log can no longer catch up.
//!
//! Each table's rows are sent in key order. A key or a value is its length followed by its bytes, and
//! an empty key ends a table. The stream ends with the hash of everything before it.
//!
//! Only the tables in use are sent, and the [flush marker](super::flush_marker) among the first table's
//! rows says how many those are. So versions can exchange snapshots until a new table gets a row.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc;
use tokio_util::io::StreamReader;
use trunkline_consensus::Chunks;

use super::LiveState;
use super::flush_marker::tables_in_use;
use crate::threads::Threads;
use trunkline_database::{Database, Row, Rows};

const CHUNK_BYTES: usize = 1 << 20;
/// No key or value comes near this size.
const FIELD_BYTES_MAX: usize = 256 << 20;

/// Reads `tables` only as fast as the stream is consumed.
pub(super) fn send(live: Arc<LiveState>, tables: Vec<Rows>, threads: &Threads) -> Chunks {
    let (chunks, mut receiver) = mpsc::channel(2);
    threads.spawn(async move {
        let mut out = ChunkWriter { chunks, unsent: Vec::new(), hasher: blake3::Hasher::new() };
        if let Err(cause) = write_tables(&live, tables, &mut out).await {
            // This fails only if the receiver has gone, and then nobody needs to know.
            let _ = out.chunks.send(Err(cause)).await;
        }
    });
    stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
}

async fn write_tables(
    live: &LiveState,
    tables: Vec<Rows>,
    out: &mut ChunkWriter,
) -> io::Result<()> {
    for rows in tables {
        for row in rows {
            let (key, value) = row.map_err(|cause| live.fail(cause))?;
            out.write_field(&key).await?;
            out.write_field(&value).await?;
        }
        out.write_field(b"").await?;
    }
    out.write(out.hasher.finalize().as_bytes()).await?;
    out.flush().await
}

struct ChunkWriter {
    chunks: mpsc::Sender<io::Result<Bytes>>,
    unsent: Vec<u8>,
    hasher: blake3::Hasher,
}

impl ChunkWriter {
    async fn write_field(&mut self, field: &[u8]) -> io::Result<()> {
        self.write(&(field.len() as u32).to_le_bytes()).await?;
        self.write(field).await
    }

    async fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        while let Some((fitting, rest)) = bytes.split_at_checked(CHUNK_BYTES - self.unsent.len()) {
            self.unsent.extend_from_slice(fitting);
            self.flush().await?;
            bytes = rest;
        }
        self.unsent.extend_from_slice(bytes);
        Ok(())
    }

    async fn flush(&mut self) -> io::Result<()> {
        let chunk = std::mem::take(&mut self.unsent).into();
        self.chunks.send(Ok(chunk)).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

/// Fills an empty database that has `known_tables` tables.
pub(super) async fn receive(
    chunks: Chunks,
    database: &Database,
    known_tables: usize,
) -> io::Result<()> {
    let mut reader =
        ChunkReader { input: StreamReader::new(chunks), hasher: blake3::Hasher::new() };
    database.fill(0, reader.table()).await?;
    // The hash has not been compared yet, so a count that is too high proves nothing about versions.
    let table_count = tables_in_use(database, known_tables).map_err(io::Error::other)?;
    for table in 1..table_count {
        database.fill(table, reader.table()).await?;
    }
    let mut hash = [0; 32];
    reader.input.read_exact(&mut hash).await?;
    // Reading to the end lets the sender finish, and reveals a failure on the sender's side.
    if reader.hasher.finalize() != hash || reader.input.read(&mut [0]).await? != 0 {
        return Err(garbled());
    }
    Ok(())
}

struct ChunkReader {
    input: StreamReader<Chunks, Bytes>,
    hasher: blake3::Hasher,
}

impl ChunkReader {
    /// The rows of the next table.
    fn table(&mut self) -> BoxStream<'_, io::Result<Row>> {
        let rows = stream::try_unfold((self, Bytes::new()), |(reader, previous)| async move {
            let row = reader.row_after(&previous).await?;
            Ok(row.map(|(key, value)| ((key.clone(), value), (reader, key))))
        });
        rows.boxed()
    }

    /// `None` at the end of a table.
    async fn row_after(&mut self, previous: &[u8]) -> io::Result<Option<Row>> {
        let key = self.field().await?;
        if key.is_empty() {
            return Ok(None);
        }
        if key <= previous || key.len() > usize::from(u16::MAX) {
            return Err(garbled());
        }
        Ok(Some((key, self.field().await?)))
    }

    async fn field(&mut self) -> io::Result<Bytes> {
        let mut header = [0; 4];
        self.input.read_exact(&mut header).await?;
        let length = u32::from_le_bytes(header) as usize;
        if length > FIELD_BYTES_MAX {
            return Err(garbled());
        }
        // The buffer grows with the bytes that arrive, whatever the length claims.
        let mut field = Vec::new();
        while field.len() < length {
            let start = field.len();
            field.resize(length.min(start + CHUNK_BYTES), 0);
            self.input.read_exact(&mut field[start..]).await?;
        }
        self.hasher.update(&header).update(&field);
        Ok(field.into())
    }
}

fn garbled() -> io::Error {
    io::Error::other("the peer's snapshot arrived garbled")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn fields_of_any_length_arrive_whole_and_a_false_length_is_an_error() {
        let fields = [0, 1, CHUNK_BYTES - 9, 2 * CHUNK_BYTES + 1].map(|length| vec![7; length]);
        let (chunks, mut receiver) = mpsc::channel(8);
        let mut out = ChunkWriter { chunks, unsent: Vec::new(), hasher: blake3::Hasher::new() };
        for field in &fields {
            out.write_field(field).await.unwrap();
        }
        out.write(&(FIELD_BYTES_MAX as u32).to_le_bytes()).await.unwrap();
        out.flush().await.unwrap();
        drop(out);

        let input = StreamReader::new(stream::poll_fn(move |cx| receiver.poll_recv(cx)).boxed());
        let mut reader = ChunkReader { input, hasher: blake3::Hasher::new() };
        for field in &fields {
            assert_eq!(reader.field().await.unwrap(), field);
        }
        assert_eq!(reader.field().await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
