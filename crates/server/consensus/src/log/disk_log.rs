//! The log's files, kept by `raft-engine`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io, thread};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use protobuf::well_known_types::BytesValue;
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};
use rustix::fs::{Advice, fadvise};

use super::{LogStore, LogWrite, StoredLog, replay_panic};
use crate::Anchor;
use crate::types::damaged;

// The header has a group of its own, so that all entries can be dropped without it.
const ENTRIES_GROUP: u64 = 1;
const HEADER_GROUP: u64 = 2;
const HEADER_KEY: &[u8] = b"header.v1";

/// Reading one entry reads and checks the whole batch that it was written in.
const BATCH_BYTES_MAX: usize = 4 << 20;
/// After a larger write, the file's pages leave the page cache. The newest entries are in memory
/// anyway, and the next write is quicker in pages that were just freed. A smaller write would not repay
/// reading the file's last page again. See journal/075-uploads-beside-the-log.md.
const UNCACHED_WRITE_BYTES: usize = 256 << 10;
/// Where a file's header has its version: after a magic text. The alignment follows it.
const VERSION_AT: usize = 53;
/// The only version whose header has an alignment. The engine gives version 1 to an empty file that
/// it finds, such as one that a full disk has left.
const VERSION_WITH_ALIGNMENT: [u8; 8] = 2u64.to_be_bytes();
const INDEX_BYTES: usize = size_of::<u64>();
/// This file is in the log's folder for as long as the log is being deleted.
const DISCARD_MARK_NAME: &str = "discarding";

/// `raft-engine` stores protobuf messages; ours is the index followed by the entry.
struct IndexedBytes;

impl MessageExt for IndexedBytes {
    type Entry = BytesValue;

    fn index(entry: &BytesValue) -> u64 {
        entry.value.first_chunk().map_or(u64::MAX, |index| u64::from_le_bytes(*index))
    }
}

/// A [`LogStore`] in a folder of its own.
pub struct DiskLog {
    folder: PathBuf,
    engine: Arc<RwLock<Option<Engine>>>,
    anchors: Arc<Mutex<Option<Anchors>>>,
}

/// Shows that the files which the engine has open are still the folder's.
struct Anchors {
    folder: PathBuf,
    lock: Anchor,
    /// The file that is appended to, and its number.
    newest: (Anchor, u64),
}

impl Anchors {
    fn new(folder: PathBuf) -> io::Result<Self> {
        let names = fs::read_dir(&folder)?.flatten().map(|entry| entry.file_name());
        let numbers =
            names.filter_map(|name| name.to_str()?.strip_suffix(".raftlog")?.parse().ok());
        let newest = Self::log_file(&folder, numbers.max().unwrap_or(1))?;
        Ok(Anchors { lock: Anchor::new(folder.join("LOCK"))?, newest, folder })
    }

    fn log_file(folder: &Path, number: u64) -> io::Result<(Anchor, u64)> {
        Ok((Anchor::new(folder.join(format!("{number:016}.raftlog")))?, number))
    }

    /// This is only advice to the kernel, so a failure does not matter.
    fn drop_cached_pages(&self) {
        let _ = fadvise(self.newest.0.file(), 0, None, Advice::DontNeed);
    }

    fn check(&mut self) -> io::Result<()> {
        while let Ok(next) = Self::log_file(&self.folder, self.newest.1 + 1) {
            self.newest = next;
        }
        self.lock.check().and_then(|()| self.newest.0.check())
    }
}

impl DiskLog {
    /// Whether a log makes files with this name in its folder.
    pub fn is_own_file(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        ["LOCK", replay_panic::MARK_NAME, DISCARD_MARK_NAME].contains(&&*name)
            || [".raftlog", ".rewrite", ".raftlog.reserved"].iter().any(|end| name.ends_with(end))
    }

    /// The folder is made when the log is first opened.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into(), engine: Arc::default(), anchors: Arc::default() }
    }

    async fn with_engine<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Engine) -> raft_engine::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let engine = self.engine.clone();
        tokio::task::spawn_blocking(move || match &*engine.read() {
            Some(engine) => work(engine).map_err(to_io_error),
            None => Err(io::Error::other("the log is closed")),
        })
        .await?
    }

    async fn reopen(&self, prepare: fn(&Path) -> io::Result<()>) -> io::Result<()> {
        let (engine, folder) = (self.engine.clone(), self.folder.clone());
        let anchors = self.anchors.clone();
        tokio::task::spawn_blocking(move || {
            let mut engine = engine.write();
            *engine = None;
            prepare(&folder)?;
            let opened = open_engine(&folder, |_| {})?;
            *anchors.lock() = Some(Anchors::new(folder)?);
            *engine = Some(opened);
            Ok(())
        })
        .await?
    }

    /// Deletes dead files without holding up appends.
    fn reclaim_space(&self) {
        let engine = self.engine.clone();
        tokio::task::spawn_blocking(move || {
            if let Some(Err(error)) = engine.read().as_ref().map(Engine::purge_expired_files) {
                tracing::warn!(%error, "could not delete old log files");
            }
        });
    }
}

#[async_trait]
impl LogStore for DiskLog {
    async fn open(&self) -> io::Result<Option<StoredLog>> {
        self.reopen(finish_discarding).await?;
        self.with_engine(|engine| {
            Ok(engine.get(HEADER_GROUP, HEADER_KEY).map(|header| StoredLog {
                header: header.into(),
                held: held(engine),
                size_bytes: engine.get_used_size() as u64,
            }))
        })
        .await
    }

    async fn write(&self, write: LogWrite) -> io::Result<()> {
        let anchors = self.anchors.clone();
        let write_and_check = move |engine: &Engine| {
            let bytes: usize = write.entries.iter().map(Bytes::len).sum();
            let dropped_entries = write_batches(engine, write)?;
            // After the fsync, so that nothing is acknowledged which a restart would not find.
            anchors.lock().iter_mut().try_for_each(Anchors::check)?;
            if bytes > UNCACHED_WRITE_BYTES {
                anchors.lock().iter().for_each(Anchors::drop_cached_pages);
            }
            Ok(dropped_entries)
        };
        if self.with_engine(write_and_check).await? {
            self.reclaim_space();
        }
        Ok(())
    }

    async fn read(&self, indexes: Range<u64>, bytes_max: u64) -> io::Result<Vec<Bytes>> {
        self.with_engine(move |engine| {
            let mut entries = Vec::new();
            let (Range { start, end }, limit) = (indexes, Some(bytes_max as usize));
            let fetch = || {
                engine.fetch_entries_to::<IndexedBytes>(
                    ENTRIES_GROUP,
                    start,
                    end,
                    limit,
                    &mut entries,
                )
            };
            on_new_thread(fetch)?;
            Ok(entries.into_iter().map(|e| Bytes::from(e.value).slice(INDEX_BYTES..)).collect())
        })
        .await
    }

    async fn erase_dropped(&self) -> io::Result<()> {
        let (engine, folder, anchors) =
            (self.engine.clone(), self.folder.clone(), self.anchors.clone());
        tokio::task::spawn_blocking(move || {
            let mut engine = engine.write();
            // Opening a folder that has been replaced would hide that from the next write.
            anchors.lock().iter_mut().try_for_each(Anchors::check)?;
            drop(engine.take().ok_or_else(|| io::Error::other("the log is closed"))?);
            move_to_new_file(&folder)?;
            let opened = open_engine(&folder, |_| {})?;
            *anchors.lock() = Some(Anchors::new(folder)?);
            *engine = Some(opened);
            Ok(())
        })
        .await?
    }

    async fn discard(&self) -> io::Result<()> {
        self.reopen(discard_files).await
    }

    async fn close(&self) {
        let engine = self.engine.clone();
        tokio::task::spawn_blocking(move || *engine.write() = None).await.ok();
    }
}

/// Writes all that a closed log holds into a new file, and deletes every other file. The engine would
/// keep its newest file, and would reuse dead files without clearing them.
fn move_to_new_file(folder: &Path) -> io::Result<()> {
    let files_ending_in = |ending| {
        let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
        let mut paths = paths.collect::<io::Result<BTreeSet<_>>>()?;
        paths.retain(|path| path.to_string_lossy().ends_with(ending));
        io::Result::Ok(paths)
    };
    // The oldest goes first, so that a crash leaves no gap.
    let delete = |paths: BTreeSet<PathBuf>| {
        paths.iter().try_for_each(|path| {
            fs::remove_file(path).and_then(|()| fs::File::open(folder)?.sync_all())
        })
    };
    delete(files_ending_in(".raftlog.reserved")?)?;
    let old_files = files_ending_in(".raftlog")?;

    // With this size, each write begins a new file.
    let engine = open_engine(folder, |config| config.target_file_size = ReadableSize(1))?;
    let (Range { start, end }, mut entries) = (held(&engine), Vec::new());
    let mut copy = || {
        if start < end {
            engine.fetch_entries_to::<IndexedBytes>(
                ENTRIES_GROUP,
                start,
                end,
                None,
                &mut entries,
            )?;
        }
        // One batch takes effect whole or not at all.
        let mut batch = LogBatch::default();
        batch.add_command(ENTRIES_GROUP, Command::Clean);
        batch.add_entries::<IndexedBytes>(ENTRIES_GROUP, &entries)?;
        if let Some(header) = engine.get(HEADER_GROUP, HEADER_KEY) {
            batch.put(HEADER_GROUP, HEADER_KEY.to_vec(), header)?;
        }
        engine.write(&mut batch, true).map(drop)
    };
    on_new_thread(&mut copy).map_err(to_io_error)?;
    drop(engine);
    if files_ending_in(".raftlog")?.last() <= old_files.last() {
        return Err(io::Error::other("the log has begun no new file"));
    }
    delete(files_ending_in(".rewrite")?)?;
    delete(old_files)
}

/// `raft-engine` caches a block in each thread by file number and offset alone, so a pooled thread
/// could answer with a block of a discarded log.
fn on_new_thread<T: Send>(
    read: impl FnOnce() -> raft_engine::Result<T> + Send,
) -> raft_engine::Result<T> {
    thread::scope(|scope| scope.spawn(read).join())
        .map_err(|_| raft_engine::Error::Corruption("an entry is out of place".into()))?
}

fn open_engine(folder: &Path, adjust: fn(&mut raft_engine::Config)) -> io::Result<Engine> {
    fs::create_dir_all(folder)?;
    fs::File::open(folder.join(".."))?.sync_all()?;
    check_alignments(folder)?;
    let dir = folder.to_str().ok_or_else(|| io::Error::other("the log's path is not UTF-8"))?;
    let mut config = raft_engine::Config {
        dir: dir.to_owned(),
        // Contents arrive compressed.
        batch_compression_threshold: ReadableSize(0),
        target_file_size: ReadableSize::mb(64),
        // Well above what the log keeps, so that old files are dead and none is rewritten.
        purge_threshold: ReadableSize::mb(768),
        recovery_threads: 1,
        ..Default::default()
    };
    adjust(&mut config);
    replay_panic::guard(folder, || Engine::open(config).map_err(to_io_error))
}

/// Deletes the rest of a log whose deletion was interrupted.
fn finish_discarding(folder: &Path) -> io::Result<()> {
    if folder.join(DISCARD_MARK_NAME).try_exists()? { discard_files(folder) } else { Ok(()) }
}

/// Deletes the log inside its folder, which may be a mount point or a symbolic link.
fn discard_files(folder: &Path) -> io::Result<()> {
    let renamed = folder.with_extension("discarded");
    if renamed.exists() {
        delete_renamed_log(&renamed, folder)?;
    }
    if !folder.exists() {
        return Ok(());
    }
    // Half a log must never pass for a whole one, so the mark stays until all of it has gone.
    let (mark, handle) = (folder.join(DISCARD_MARK_NAME), fs::File::open(folder)?);
    fs::File::create(&mark)?;
    handle.sync_all()?;
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if DiskLog::is_own_file(&path) && path != mark {
            remove_entry(&path)?;
        }
    }
    handle.sync_all()?;
    fs::remove_file(mark)?;
    handle.sync_all()
}

fn remove_entry(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|_| fs::remove_dir(path))
}

/// Deletes a log that release 0.2.0 began to discard. Any other file that somebody kept beside it goes back to `log_folder`.
fn delete_renamed_log(discarded: &Path, log_folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(discarded)? {
        let entry = entry?;
        if DiskLog::is_own_file(&entry.path()) {
            remove_entry(&entry.path())?;
        } else {
            fs::create_dir_all(log_folder)?;
            fs::rename(entry.path(), log_folder.join(entry.file_name()))?;
        }
    }
    // An operator may have made the folder a symbolic link.
    remove_entry(discarded)
}

/// No checksum covers a file's alignment, and `raft-engine` allocates by it. It always writes 0.
fn check_alignments(folder: &Path) -> io::Result<()> {
    for path in fs::read_dir(folder)?.flatten().map(|entry| entry.path()) {
        let mut header = [0; VERSION_AT + 16];
        // Any other damage to the header is for the engine to judge.
        if fs::File::open(&path).and_then(|file| file.read_exact_at(&mut header, 0)).is_ok()
            && header.starts_with(b"RAFT-LOG-FILE-HEADER")
            && header[VERSION_AT..].starts_with(&VERSION_WITH_ALIGNMENT)
            && !header.ends_with(&[0; 8])
        {
            return Err(damaged(format!("the header of {} is garbled", path.display())));
        }
    }
    Ok(())
}

fn held(engine: &Engine) -> Range<u64> {
    let ends = engine.first_index(ENTRIES_GROUP).zip(engine.last_index(ENTRIES_GROUP));
    ends.map_or(0..0, |(first, last)| first..last + 1)
}

/// Returns whether old entries were dropped.
fn write_batches(engine: &Engine, write: LogWrite) -> raft_engine::Result<bool> {
    let mut batch = LogBatch::default();
    let mut messages = Vec::new();
    let mut size_bytes = 0;
    for (index, entry) in (write.first_index..).zip(write.entries) {
        if size_bytes >= BATCH_BYTES_MAX {
            batch.add_entries::<IndexedBytes>(ENTRIES_GROUP, &std::mem::take(&mut messages))?;
            engine.write(&mut batch, true)?;
            size_bytes = 0;
        }
        size_bytes += entry.len();
        let value = [&index.to_le_bytes(), &entry[..]].concat();
        messages.push(BytesValue { value, ..Default::default() });
    }
    let held = held(engine);
    let drops_entries = !held.is_empty() && held.start < write.keep_from;
    if drops_entries {
        let command = if held.end <= write.keep_from {
            Command::Clean
        } else {
            Command::Compact { index: write.keep_from }
        };
        batch.add_command(ENTRIES_GROUP, command);
    }
    batch.add_entries::<IndexedBytes>(ENTRIES_GROUP, &messages)?;
    batch.put(HEADER_GROUP, HEADER_KEY.to_vec(), write.header.into())?;
    engine.write(&mut batch, true)?;
    Ok(drops_entries)
}

fn to_io_error(error: raft_engine::Error) -> io::Error {
    use io::ErrorKind::{InvalidInput, UnexpectedEof};
    use raft_engine::Error::{Codec, Corruption, Io, Protobuf};
    match error {
        // It cut at a broken entry in a file that it may only read, or a length pointed outside it.
        Io(cause) if matches!(cause.kind(), InvalidInput | UnexpectedEof) => {
            damaged(format!("the log is damaged: {cause}"))
        }
        Io(error) => error,
        Corruption(_) | Codec(_) | Protobuf(_) => damaged(format!("the log is damaged: {error}")),
        other => io::Error::other(format!("the log failed: {other}")),
    }
}
