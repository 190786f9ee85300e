//! What the log needs from a disk.

use std::io;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

/// What a store holds when it is opened.
pub struct StoredLog {
    /// The header of the last write.
    pub header: Bytes,
    /// The indexes that can be read. It may go on past the end that the header names.
    pub held: Range<u64>,
    /// Roughly the size of those entries.
    pub size_bytes: u64,
}

/// One group commit.
pub struct LogWrite {
    /// The index of the first of `entries`. What was held from there on is replaced.
    pub first_index: u64,
    /// Perhaps none.
    pub entries: Vec<Bytes>,
    /// Entries before this index may be dropped.
    pub keep_from: u64,
    /// The vote and the bounds of the log. It must not become durable before the entries do.
    pub header: Bytes,
}

/// Durable storage for numbered entries and one header.
///
/// An error of kind `InvalidData` means damage; any other is taken to be passing.
#[async_trait]
pub trait LogStore: Send + Sync + 'static {
    /// Opens the store, or opens it again after an error. `None` if nothing was ever written.
    async fn open(&self) -> io::Result<Option<StoredLog>>;

    /// Returns once the write would survive a power cut. Writes never overlap.
    async fn write(&self, write: LogWrite) -> io::Result<()>;

    /// The first entries of `indexes`: at least one, then as many as fit in `bytes_max`.
    async fn read(&self, indexes: Range<u64>, bytes_max: u64) -> io::Result<Vec<Bytes>>;

    /// Returns once no file holds an entry that earlier writes have dropped or replaced. A store
    /// without files has nothing to do.
    async fn erase_dropped(&self) -> io::Result<()> {
        Ok(())
    }

    /// Drops everything, damaged or not, and leaves the store open and empty.
    async fn discard(&self) -> io::Result<()>;

    /// Lets go of the disk, so that another store can open it.
    async fn close(&self);
}
