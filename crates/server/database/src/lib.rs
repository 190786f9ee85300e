//! A replica's storage: a folder of numbered databases, each of which holds a few sorted tables.
//!
//! A database is replaced by opening the next number, or *generation*. The old database is deleted
//! when its last reader drops it. So a replacement never waits for readers, and no reader loses its
//! files.
//!
//! [`Folder`] and [`Engine`] are the interface. [`DiskFolder`] implements it with `fjall`, and the
//! simulation implements it on a simulated disk.
//!
//! Every call may block. An error of kind `InvalidData` means damage, and the database must be
//! replaced. After any other error the disk may recover.

mod commit_chain;
mod disk;

use std::io::{self, ErrorKind};
use std::ops::{Bound, Deref};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

pub use disk::{DiskFolder, TableOptions};

/// A folder of databases, by their generation.
pub trait Folder: Send + Sync {
    /// The generations that exist.
    fn generations(&self) -> io::Result<Vec<u64>>;

    /// Opens a database, and creates it if it does not exist.
    fn open(&self, generation: u64) -> io::Result<Box<dyn Engine>>;

    /// Deletes a database. A failure is only logged.
    fn remove(&self, generation: u64);

    /// The generation that was last made current, or 0.
    fn current(&self) -> io::Result<u64>;

    /// Sets the current generation atomically and durably. After an error, either the old or the new
    /// generation is current.
    fn make_current(&self, generation: u64) -> io::Result<()>;

    /// What has been erased from this disk. The note lies beside the databases, so no snapshot carries it.
    fn erasure_note(&self) -> io::Result<String> {
        Ok(String::new())
    }

    /// Replaces the note. A crash may lose or truncate it.
    fn put_erasure_note(&self, _note: &str) -> io::Result<()> {
        Ok(())
    }
}

/// A key and its value.
pub type Row = (Bytes, Bytes);

/// Rows in the order of their keys.
pub type Rows = Box<dyn DoubleEndedIterator<Item = io::Result<Row>> + Send>;

/// The two ends of a range of keys.
pub type Keys<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// A table's number, a key, and its new value or `None` to remove it.
pub type Write<'a> = (usize, &'a [u8], Option<&'a [u8]>);

/// What a power cut may do to a commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// The commit survives.
    Synced,
    /// The commit may be undone, together with all later commits.
    Unsynced,
}

/// An open database. A table is identified by its number.
#[async_trait]
pub trait Engine: Send + Sync {
    /// The value under a key. During a commit, it may show some of that commit's writes without the others.
    fn get(&self, table: usize, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// The rows as they are now, whatever is committed while they are being read.
    fn scan(&self, table: usize, keys: Keys<'_>) -> Rows;

    /// Makes all of the writes or none. No key may occur twice. Sorted writes are faster.
    fn commit(
        &self,
        writes: &mut dyn Iterator<Item = Write<'_>>,
        durability: Durability,
    ) -> io::Result<()>;

    /// Sets rows durably, apart from any commit. Each key must be above the last. An error may leave
    /// some of the rows set. For large values, an engine may do this with fewer writes than a commit.
    fn ingest(&self, table: usize, rows: &[(&[u8], &[u8])]) -> io::Result<()> {
        let mut writes = rows.iter().map(|(key, value)| (table, *key, Some(*value)));
        self.commit(&mut writes, Durability::Synced)
    }

    /// Fills an empty table, durably. Each key must be above the last, and under 64 KiB.
    async fn fill(&self, table: usize, rows: BoxStream<'_, io::Result<Row>>) -> io::Result<()>;

    /// Returns once no file holds a value that this table had dropped before the call. The table must
    /// have large values, and they must have been ingested, since the journal keeps what was committed.
    ///
    /// After the error `ResourceBusy`, try again later. An engine without files has nothing to do.
    fn erase_dead_values(&self, _table: usize) -> io::Result<()> {
        Ok(())
    }

    /// False once the database's files have been deleted or replaced.
    fn is_on_disk(&self) -> bool;
}

/// An open database, whose files can be deleted when it is dropped.
pub struct Database {
    // Fields drop in order, and the files must go last.
    engine: Box<dyn Engine>,
    files: Files,
}

struct Files {
    folder: Arc<dyn Folder>,
    generation: u64,
    are_kept: AtomicBool,
}

impl Database {
    /// Opens a generation, and creates it if it does not exist.
    pub fn open(folder: &Arc<dyn Folder>, generation: u64) -> io::Result<Self> {
        let engine = folder.open(generation)?;
        let files = Files { folder: folder.clone(), generation, are_kept: AtomicBool::new(true) };
        Ok(Database { engine, files })
    }

    /// Like [`Self::open`], for a database of one table that must count as damaged if it has lost any
    /// but its newest commits. The keys that start with 0xff are reserved.
    pub fn open_chained(folder: &Arc<dyn Folder>, generation: u64) -> io::Result<Self> {
        let Database { engine, files } = Self::open(folder, generation)?;
        Ok(Database { engine: Box::new(commit_chain::CommitChain::verify(engine)?), files })
    }

    /// The database's number in its folder.
    pub fn generation(&self) -> u64 {
        self.files.generation
    }

    /// Sets whether the files outlive this handle. By default they do.
    pub fn keep(&self, is_kept: bool) {
        self.files.are_kept.store(is_kept, Ordering::Relaxed);
    }
}

impl Deref for Database {
    type Target = dyn Engine;

    fn deref(&self) -> &Self::Target {
        &*self.engine
    }
}

impl Drop for Files {
    fn drop(&mut self) {
        if !*self.are_kept.get_mut() {
            self.folder.remove(self.generation);
        }
    }
}

impl dyn Folder {
    /// The highest generation that exists, or 0.
    pub fn newest(&self) -> io::Result<u64> {
        Ok(self.generations()?.into_iter().max().unwrap_or(0))
    }

    /// Deletes what a crash or a failed replacement left beside the database in use.
    pub fn remove_all_but(&self, kept: u64) -> io::Result<()> {
        let others = self.generations()?.into_iter().filter(|found| *found != kept);
        others.for_each(|generation| self.remove(generation));
        Ok(())
    }
}

/// An error that calls for a new copy of the database.
pub fn damaged(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.to_string())
}
