//! An open `fjall` database in a numbered folder.
//!
//! Replacing a database means opening the next number. The old one is deleted once its last reader
//! has let go, so a replacement never waits for readers and never pulls files from under them.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{CompressionType, Keyspace, KeyspaceCreateOptions, LsmError};

/// The journal is replayed at every start, so this bounds the time that a restart takes. Each
/// time that it fills, every table is written out, which briefly locks out its readers.
const JOURNAL_BYTES_MAX: u64 = 512 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;

pub(crate) struct Database {
    // Fields drop in order, and the folder must go last.
    pub(crate) keyspaces: Vec<Keyspace>,
    pub(crate) engine: fjall::Database,
    pub(crate) generation: u64,
    folder: Folder,
}

struct Folder {
    path: PathBuf,
    is_kept: AtomicBool,
}

impl Database {
    pub(crate) fn open(
        parent: &Path,
        generation: u64,
        cache_bytes: u64,
        keyspaces: impl IntoIterator<Item = (String, KeyspaceCreateOptions)>,
    ) -> io::Result<Self> {
        let path = parent.join(generation.to_string());
        let engine = fjall::Database::builder(&path)
            .cache_size(cache_bytes)
            .max_journaling_size(JOURNAL_BYTES_MAX)
            // Large values are contents, which are compressed already, or mostly hashes.
            .journal_compression(CompressionType::None)
            .max_cached_files(Some(256))
            .open()
            .map_err(io_error)?;
        let open = |(name, options): (String, KeyspaceCreateOptions)| {
            engine.keyspace(&name, || tuned(options))
        };
        let keyspaces = keyspaces.into_iter().map(open).collect::<Result<_, _>>();
        let folder = Folder { path, is_kept: AtomicBool::new(true) };
        Ok(Database { keyspaces: keyspaces.map_err(io_error)?, engine, generation, folder })
    }

    /// Whether the folder outlives this handle, as it does at first.
    pub(crate) fn keep(&self, is_kept: bool) {
        self.folder.is_kept.store(is_kept, Ordering::Relaxed);
    }

    /// False once someone has deleted the folder.
    pub(crate) fn is_on_disk(&self) -> bool {
        self.keyspaces.iter().all(|keyspace| keyspace.path().exists())
    }
}

/// By default a table's filter and index are single blocks, which grow with the table until the
/// cache will not take them, and every lookup reads them from disk. In parts they always fit. Those
/// of the first level, which every lookup meets, are few and stay in memory.
fn tuned(options: KeyspaceCreateOptions) -> KeyspaceCreateOptions {
    options
        .max_memtable_size(MEMTABLE_BYTES)
        .filter_block_pinning_policy(PinningPolicy::new([true, false]))
        .index_block_pinning_policy(PinningPolicy::new([true, false]))
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
}

impl Drop for Folder {
    fn drop(&mut self) {
        if !*self.is_kept.get_mut() {
            remove(&self.path);
        }
    }
}

/// The numbered folders in `parent`, which is created if need be.
pub(crate) fn generations(parent: &Path) -> io::Result<Vec<u64>> {
    fs::create_dir_all(parent)?;
    let names = fs::read_dir(parent)?.flatten().map(|entry| entry.file_name());
    Ok(names.filter_map(|name| name.to_str()?.parse().ok()).collect())
}

/// Deletes what a crash or a failed replacement left beside the database in use.
pub(crate) fn remove_all_but(parent: &Path, kept: u64) -> io::Result<()> {
    for generation in generations(parent)?.into_iter().filter(|found| *found != kept) {
        remove(&parent.join(generation.to_string()));
    }
    Ok(())
}

fn remove(path: &Path) {
    if let Err(cause) = fs::remove_dir_all(path)
        && cause.kind() != ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %cause, "cannot delete a replaced database");
    }
}

/// Tells damage, which is `InvalidData` and calls for a new copy, from a disk that may recover.
pub(crate) fn io_error(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(cause) | fjall::Error::Storage(LsmError::Io(cause)) => {
            match cause.kind() {
                // The last is a seek to before a file's start, as its length or its trailer is wrong.
                ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidInput => {
                    damaged(cause)
                }
                _ => cause,
            }
        }
        fjall::Error::Poisoned => io::Error::other("an earlier write failed; is the disk full?"),
        fjall::Error::Locked => io::Error::other("the database is still open, here or elsewhere"),
        other => damaged(other),
    }
}

pub(crate) fn damaged(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.to_string())
}

/// Runs disk work or a long computation off the async threads.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
