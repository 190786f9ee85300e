//! The whole state as a stream of bytes, for a peer that the log can no longer catch up.
//!
//! Each table's rows go in key order, the key and the value each behind its length. An empty key
//! ends a table. The hash of all that comes last.

use std::io::{self, Read, Write};
use std::sync::Arc;

use bytes::Bytes;
use fjall::{Readable, Snapshot};
use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use trunkline_consensus::Chunks;

use super::Live;
use crate::database::{Database, io_error};

const CHUNK_BYTES: usize = 1 << 20;
/// Far above any row, so that a garbled length cannot exhaust the memory.
const FIELD_BYTES_MAX: usize = 256 << 20;

/// Reads `snapshot` only as fast as the stream is consumed.
pub(super) fn send(live: Arc<Live>, snapshot: Snapshot) -> Chunks {
    let (chunks, mut receiver) = mpsc::channel(2);
    tokio::task::spawn_blocking(move || {
        let mut out = ChunkWriter { chunks, unsent: Vec::new(), hasher: blake3::Hasher::new() };
        if let Err(cause) = write_tables(&live, &snapshot, &mut out) {
            // This fails only if the receiver has gone, and then nobody needs to know.
            let _ = out.chunks.blocking_send(Err(cause));
        }
    });
    stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
}

fn write_tables(live: &Live, snapshot: &Snapshot, out: &mut ChunkWriter) -> io::Result<()> {
    for keyspace in &live.database.keyspaces {
        for row in snapshot.iter(keyspace) {
            let (key, value) = row.into_inner().map_err(|cause| live.fail(io_error(cause)))?;
            write_field(out, &key)?;
            write_field(out, &value)?;
        }
        write_field(out, b"")?;
    }
    let hash = out.hasher.finalize();
    out.write_all(hash.as_bytes())?;
    out.flush()
}

fn write_field(out: &mut impl Write, field: &[u8]) -> io::Result<()> {
    out.write_all(&(field.len() as u32).to_le_bytes())?;
    out.write_all(field)
}

struct ChunkWriter {
    chunks: mpsc::Sender<io::Result<Bytes>>,
    unsent: Vec<u8>,
    hasher: blake3::Hasher,
}

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsent.len() == CHUNK_BYTES {
            self.flush()?;
        }
        let taken = &bytes[..bytes.len().min(CHUNK_BYTES - self.unsent.len())];
        self.hasher.update(taken);
        self.unsent.extend_from_slice(taken);
        Ok(taken.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let chunk = std::mem::take(&mut self.unsent).into();
        self.chunks.blocking_send(Ok(chunk)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

/// Fills an empty database. Rows arrive sorted, so they go straight into its files.
pub(super) fn receive(mut input: impl Read, database: &Database) -> io::Result<()> {
    let mut hasher = blake3::Hasher::new();
    for keyspace in &database.keyspaces {
        let mut ingestion = keyspace.start_ingestion().map_err(io_error)?;
        let mut previous = Vec::new();
        loop {
            let key = read_field(&mut input, &mut hasher)?;
            if key.is_empty() {
                break;
            }
            if key <= previous || key.len() > usize::from(u16::MAX) {
                return Err(garbled());
            }
            ingestion.write(&key[..], read_field(&mut input, &mut hasher)?).map_err(io_error)?;
            previous = key;
        }
        ingestion.finish().map_err(io_error)?;
    }
    let mut hash = [0; 32];
    input.read_exact(&mut hash)?;
    // Reading on to the end lets the sender finish, and brings up a failure of its own.
    if hasher.finalize() != hash || input.read(&mut [0])? != 0 {
        return Err(garbled());
    }
    Ok(())
}

fn read_field(input: &mut impl Read, hasher: &mut blake3::Hasher) -> io::Result<Vec<u8>> {
    let mut header = [0; 4];
    input.read_exact(&mut header)?;
    let length = u32::from_le_bytes(header) as usize;
    if length > FIELD_BYTES_MAX {
        return Err(garbled());
    }
    let mut field = vec![0; length];
    input.read_exact(&mut field)?;
    hasher.update(&header).update(&field);
    Ok(field)
}

fn garbled() -> io::Error {
    io::Error::other("the peer's snapshot arrived garbled")
}
