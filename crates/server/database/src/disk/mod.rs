//! Databases on a real disk. Each is a `fjall` database in a folder that is named by its generation.

mod dead_values;
mod preflight;
mod stored_settings;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{
    CompressionType, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Readable,
};
use futures::TryStreamExt;
use futures::executor::block_on;
use futures::stream::BoxStream;
use rustix::fs::{Advice, fadvise};
use tokio::task::coop::unconstrained;
use trunkline_consensus::Anchor;

use crate::{Durability, Engine, Folder, Keys, Row, Rows, Write, damaged};

/// The journal is replayed at every start, so this bounds the time that a restart takes. Each
/// time the journal fills, every table is written out, which briefly blocks the table's readers.
const JOURNAL_BYTES_MAX: u64 = 512 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// Ingested rows are synced in parts of this size. An fsync of the log waits behind at most one part.
const INGEST_BYTES: usize = 8 << 20;
const CACHE_BYTES: u64 = 64 << 20;
const CURRENT_FILE: &str = "current";
const ERASURE_NOTE_FILE: &str = "erased";

/// A folder of databases on a real disk.
pub struct DiskFolder {
    path: PathBuf,
    tables: Vec<TableOptions>,
}

/// Describes one table of a database.
pub struct TableOptions {
    /// The name under which the table is stored.
    pub name: String,
    /// Stores values apart from their keys, so that compaction does not copy them.
    pub has_large_values: bool,
}

impl DiskFolder {
    /// Each database in the folder has these tables, numbered from 0.
    #[allow(clippy::new_ret_no_self, reason = "a folder is only ever used through its trait")]
    pub fn new(path: PathBuf, tables: Vec<TableOptions>) -> Arc<dyn Folder> {
        Arc::new(DiskFolder { path, tables })
    }

    /// Whether the engine makes an entry with this name in a generation's folder.
    pub fn is_own_entry(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        ["lock", "version", "keyspaces"].contains(&&*name) || name.ends_with(".jnl")
    }
}

impl Folder for DiskFolder {
    fn generations(&self) -> io::Result<Vec<u64>> {
        fs::create_dir_all(&self.path)?;
        let names = fs::read_dir(&self.path)?.flatten().map(|entry| entry.file_name());
        Ok(names.filter_map(|name| name.to_str()?.parse().ok()).collect())
    }

    fn open(&self, generation: u64) -> io::Result<Box<dyn Engine>> {
        let path = self.path.join(generation.to_string());
        preflight::run(&path)?;
        let database = fjall::Database::builder(&path)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES_MAX)
            // Large values are contents, which are compressed already, or mostly hashes.
            .journal_compression(CompressionType::None)
            .max_cached_files(Some(256))
            .open()
            .map_err(io_error)?;
        let open = |table: &TableOptions| database.keyspace(&table.name, || table.for_fjall());
        let keyspaces = self.tables.iter().map(open).collect::<Result<_, _>>();
        let (keyspaces, anchor) = (keyspaces.map_err(io_error)?, Anchor::new(path.join("lock"))?);
        Ok(Box::new(Fjall { keyspaces, database, anchor, writing: Default::default() }))
    }

    fn remove(&self, generation: u64) {
        let path = self.path.join(generation.to_string());
        let remove = || {
            let entries = fs::read_dir(&path)?.flatten().map(|entry| entry.path());
            for entry in entries.filter(|entry| Self::is_own_entry(entry)) {
                fs::remove_file(&entry).or_else(|_| fs::remove_dir_all(&entry))?;
            }
            fs::remove_dir(&path)
        };
        if let Err(cause) = remove()
            && cause.kind() != ErrorKind::NotFound
        {
            tracing::warn!(path = %path.display(), %cause, "cannot delete a replaced database");
        }
    }

    fn erasure_note(&self) -> io::Result<String> {
        fs::read_to_string(self.path.join(ERASURE_NOTE_FILE))
    }

    fn put_erasure_note(&self, note: &str) -> io::Result<()> {
        fs::write(self.path.join(ERASURE_NOTE_FILE), note)
    }

    fn current(&self) -> io::Result<u64> {
        match fs::read_to_string(self.path.join(CURRENT_FILE)) {
            Ok(text) => text.trim().parse().map_err(|_| damaged("state/current is garbled")),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(0),
            Err(cause) => Err(cause),
        }
    }

    fn make_current(&self, generation: u64) -> io::Result<()> {
        // The generation's folder must be durable before anything names it.
        trunkline_durable::sync(&self.path)?;
        let (current, next) = (self.path.join(CURRENT_FILE), self.path.join("next"));
        trunkline_durable::replace(&current, &next, format!("{generation}\n").as_bytes())
    }
}

struct Fjall {
    keyspaces: Vec<Keyspace>,
    database: fjall::Database,
    anchor: Anchor,
    /// Each write holds this for reading, so that [`dead_values`] can keep the rows from changing.
    writing: parking_lot::RwLock<()>,
}

#[async_trait]
impl Engine for Fjall {
    fn get(&self, table: usize, key: &[u8]) -> io::Result<Option<Bytes>> {
        let value = self.keyspaces[table].get(key).map_err(io_error)?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(&self, table: usize, keys: Keys<'_>) -> Rows {
        let rows = self.database.snapshot().range::<&[u8], _>(&self.keyspaces[table], keys);
        Box::new(rows.map(|row| {
            let (key, value) = row.into_inner().map_err(io_error)?;
            Ok((Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)))
        }))
    }

    fn commit(
        &self,
        writes: &mut dyn Iterator<Item = Write<'_>>,
        durability: Durability,
    ) -> io::Result<()> {
        let _writing = self.writing.read();
        let mut batch = self.database.batch();
        if durability == Durability::Synced {
            // Sync before any table can be written out, so that a power cut leaves the tables in step.
            batch = batch.durability(Some(PersistMode::SyncData));
        }
        for (table, key, value) in writes {
            match value {
                Some(value) => batch.insert(&self.keyspaces[table], key, value),
                None => batch.remove(&self.keyspaces[table], key),
            }
        }
        batch.commit().map_err(io_error)
    }

    fn erase_dead_values(&self, table: usize) -> io::Result<()> {
        dead_values::erase(self, table)
    }

    /// The rows go straight into the table's files, and so are not written to the journal as well.
    fn ingest(&self, table: usize, rows: &[(&[u8], &[u8])]) -> io::Result<()> {
        let _writing = self.writing.read();
        let mut rows = rows.iter().peekable();
        while rows.peek().is_some() {
            let mut ingestion = self.keyspaces[table].start_ingestion().map_err(io_error)?;
            let mut bytes = 0;
            while let Some((key, value)) = rows.next_if(|_| bytes < INGEST_BYTES) {
                bytes += value.len();
                ingestion.write(*key, *value).map_err(io_error)?;
            }
            ingestion.finish().map_err(io_error)?;
            if bytes >= INGEST_BYTES / 4 {
                // This is only advice to the kernel, so a failure does not matter.
                let _ = drop_newest_values_from_cache(&self.keyspaces[table]);
            }
        }
        Ok(())
    }

    /// The rows go straight into the table's files. `fjall` needs that done on one thread, so this
    /// blocks while it waits for rows. Tokio cannot renew a task's budget then, hence `unconstrained`.
    async fn fill(&self, table: usize, mut rows: BoxStream<'_, io::Result<Row>>) -> io::Result<()> {
        let mut ingestion = self.keyspaces[table].start_ingestion().map_err(io_error)?;
        while let Some((key, value)) = block_on(unconstrained(rows.try_next()))? {
            ingestion.write(&key[..], &value[..]).map_err(io_error)?;
        }
        ingestion.finish().map_err(io_error)
    }

    fn is_on_disk(&self) -> bool {
        let folders = self.keyspaces.iter().map(|keyspace| fs::metadata(keyspace.path()).map(drop));
        let mut checks = folders.chain([self.anchor.check()]);
        !checks.any(|check| check.is_err_and(|cause| cause.kind() == ErrorKind::NotFound))
    }
}

/// Frees the cached pages of a table's newest file of large values. The next part of a long ingestion
/// is then written into those pages, which is several times as fast as into memory that a virtual
/// machine must first get from its host. See journal/075-uploads-beside-the-log.md.
fn drop_newest_values_from_cache(keyspace: &Keyspace) -> io::Result<()> {
    let folder = keyspace.path().join("blobs");
    let names = fs::read_dir(&folder)?.flatten().map(|entry| entry.file_name());
    let newest = names.filter_map(|name| name.to_str()?.parse::<u64>().ok()).max();
    let file = File::open(folder.join(newest.ok_or(ErrorKind::NotFound)?.to_string()))?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}

impl TableOptions {
    fn for_fjall(&self) -> KeyspaceCreateOptions {
        // By default a value under 1 KiB stays with its key, and most packed source files are smaller.
        let separation = KvSeparationOptions::default().separation_threshold(256);
        let separation = separation.compression(CompressionType::None);
        let separation = separation.age_cutoff(stored_settings::AGE_CUTOFF);
        // By default a table's filter and index are single blocks. Those grow until the cache
        // rejects them, and every lookup then reads them from disk. Partitioned blocks always fit.
        // Every lookup meets the blocks of the first level, which are few, so they stay in memory.
        KeyspaceCreateOptions::default()
            .with_kv_separation(self.has_large_values.then_some(separation))
            .max_memtable_size(MEMTABLE_BYTES)
            .filter_block_pinning_policy(PinningPolicy::new([true, false]))
            .index_block_pinning_policy(PinningPolicy::new([true, false]))
            .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
            .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
    }
}

/// Reports damage as `InvalidData`, and keeps the kind of an error from which the disk may recover.
fn io_error(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(cause) | fjall::Error::Storage(lsm_tree::Error::Io(cause)) => {
            match cause.kind() {
                // A file is missing or short, or something else is in its place.
                ErrorKind::NotFound
                | ErrorKind::UnexpectedEof
                | ErrorKind::IsADirectory
                | ErrorKind::NotADirectory
                // Without its version file, `fjall` tries to create a database over the old one.
                | ErrorKind::AlreadyExists
                // A wrong length or trailer makes `fjall` seek to before the start of a file.
                | ErrorKind::InvalidInput => damaged(cause),
                _ => cause,
            }
        }
        fjall::Error::Poisoned => io::Error::other("an earlier write failed; is the disk full?"),
        fjall::Error::Locked => io::Error::other("the database is still open, here or elsewhere"),
        other => damaged(other),
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use futures::{StreamExt, stream};

    use super::*;

    pub(super) fn one_table(path: &Path) -> Arc<dyn Folder> {
        let table = TableOptions { name: "rows".into(), has_large_values: true };
        DiskFolder::new(path.into(), vec![table])
    }

    /// A database with one row in a table's files, and one in the journal.
    async fn sample() -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let engine = one_table(root.path()).open(0).unwrap();
        let row = stream::iter([Ok(("filled".into(), vec![7; 999].into()))]);
        engine.fill(0, row.boxed()).await.unwrap();
        let write: Write<'_> = (0, b"committed", Some(b"value"));
        engine.commit(&mut [write].into_iter(), Durability::Synced).unwrap();
        root
    }

    /// Everything beneath `folder`, relative to `root`.
    fn entries(root: &Path, folder: &Path) -> Vec<PathBuf> {
        let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
        let with_self =
            |path: PathBuf| [entries(root, &path), vec![path.strip_prefix(root).unwrap().into()]];
        paths.flat_map(with_self).flatten().collect()
    }

    #[tokio::test]
    async fn removing_a_generation_keeps_the_files_of_others() {
        let root = sample().await;
        fs::write(root.path().join("0/notes.txt"), "mine").unwrap();
        one_table(root.path()).remove(0);
        assert_eq!(entries(root.path(), &root.path().join("0")), [Path::new("0/notes.txt")]);
    }

    /// Any other kind of error would make a replica exit at every start.
    #[tokio::test]
    async fn a_database_that_lacks_any_one_file_opens_or_is_damaged() {
        let listed = sample().await;
        for missing in entries(listed.path(), listed.path()) {
            let root = sample().await;
            let path = root.path().join(&missing);
            let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
            if let Err(cause) = one_table(root.path()).open(0) {
                assert_eq!(cause.kind(), ErrorKind::InvalidData, "without {missing:?}: {cause}");
            }
        }
    }

    #[tokio::test]
    async fn stray_files_and_folders_cost_nothing() {
        let root = sample().await;
        for folder in entries(root.path(), root.path()).iter().map(|path| root.path().join(path)) {
            if folder.is_dir() {
                fs::write(folder.join("notes.txt"), "stray").unwrap();
                fs::write(folder.join("copy of 0.jnl"), "stray").unwrap();
                fs::create_dir(folder.join("lost+found")).unwrap();
            }
        }
        let engine = one_table(root.path()).open(0).unwrap();
        assert!(engine.get(0, b"filled").unwrap().is_some());
        assert!(engine.get(0, b"committed").unwrap().is_some());
    }

    /// The journal is replayed at a restart, and an old removal in it must not hide a newer row.
    #[test]
    fn ingested_rows_and_commits_keep_their_order_across_a_restart() {
        let root = tempfile::tempdir().unwrap();
        let (folder, value) = (one_table(root.path()), &[7; 999][..]);
        let engine = folder.open(0).unwrap();
        let remove = |key| engine.commit(&mut [(0, key, None)].into_iter(), Durability::Synced);
        remove(b"kept").unwrap();
        engine.ingest(0, &[(b"kept", value), (b"removed", value)]).unwrap();
        remove(b"removed").unwrap();
        drop(engine);
        let engine = folder.open(0).unwrap();
        assert_eq!(engine.get(0, b"kept").unwrap().as_deref(), Some(value));
        assert_eq!(engine.get(0, b"removed").unwrap(), None);
    }

    /// Ingestion ignores the error, so only this test would notice a change in `fjall`'s folders.
    #[test]
    fn the_file_of_ingested_values_is_found() {
        let root = tempfile::tempdir().unwrap();
        let database = fjall::Database::builder(root.path()).open().unwrap();
        let table = TableOptions { name: "rows".into(), has_large_values: true };
        let keyspace = database.keyspace(&table.name, || table.for_fjall()).unwrap();
        let mut ingestion = keyspace.start_ingestion().unwrap();
        ingestion.write("key", &[7; 999][..]).unwrap();
        ingestion.finish().unwrap();
        drop_newest_values_from_cache(&keyspace).unwrap();
    }

    /// The engine would trust a dead value's length, and fail on its checksum at every attempt.
    #[test]
    fn compaction_reads_no_dead_value_and_deletes_files_of_dead_values() {
        compact_damaged_dead_values(tempfile::tempdir().unwrap().path());
    }

    #[test]
    fn compaction_reads_no_dead_value_in_a_database_from_an_earlier_version() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("0");
        let separation = KvSeparationOptions::default().separation_threshold(256);
        let separation = separation.compression(CompressionType::None);
        let options = || KeyspaceCreateOptions::default().with_kv_separation(Some(separation));
        let database = fjall::Database::builder(&path).open().unwrap();
        database.keyspace("rows", options).unwrap().insert("kept", [7; 999]).unwrap();
        drop(database);
        for _ in 0..2 {
            let engine = one_table(root.path()).open(0).unwrap();
            assert_eq!(engine.get(0, b"kept").unwrap().unwrap(), [7; 999][..]);
        }
        let engine = one_table(root.path()).open(0).unwrap();
        engine.commit(&mut [(0, &b"kept"[..], None)].into_iter(), Durability::Synced).unwrap();
        drop(engine);
        compact_damaged_dead_values(&path);
    }

    fn compact_damaged_dead_values(path: &Path) {
        let database = fjall::Database::builder(path).open().unwrap();
        let table = TableOptions { name: "rows".into(), has_large_values: true };
        let keyspace = database.keyspace(&table.name, || table.for_fjall()).unwrap();
        let files = || fs::read_dir(keyspace.path().join("blobs")).unwrap().flatten();
        let remove_and_compact = |kind: u8| {
            (0..8).for_each(|number| keyspace.remove([kind, number]).unwrap());
            keyspace.rotate_memtable_and_wait().unwrap();
            // The first run counts the dead values, and the second acts on that count.
            (0..2).try_for_each(|_| keyspace.major_compact())
        };
        for number in 0..8 {
            let mut ingestion = keyspace.start_ingestion().unwrap();
            (0..2).for_each(|kind| ingestion.write([kind, number], &[7; 999][..]).unwrap());
            ingestion.finish().unwrap();
        }
        for file in files() {
            // This is the stored length of the file's first value.
            let file = File::options().write(true).open(file.path()).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&file, &[0xf0; 4], 34).unwrap();
        }
        remove_and_compact(0).unwrap();
        assert!((0..8).all(|number| keyspace.get([1, number]).unwrap().is_some()));
        remove_and_compact(1).unwrap();
        assert_eq!(lsm_tree::AbstractTree::blob_file_count(&keyspace.tree), 0);
    }

    /// Found by the fuzzer.
    #[tokio::test]
    async fn any_flipped_byte_in_a_list_of_files_is_damage() {
        let root = tempfile::tempdir().unwrap();
        let folder = one_table(root.path());
        let row = stream::iter([Ok(("key".into(), "value".into()))]);
        folder.open(0).unwrap().fill(0, row.boxed()).await.unwrap();
        let table = root.path().join("0/keyspaces/1");
        let number = fs::read(table.join("current")).unwrap()[0];
        let list = table.join(format!("v{number}"));
        let right = fs::read(&list).unwrap();
        for at in 0..right.len() {
            let mut flipped = right.clone();
            flipped[at] ^= 1;
            fs::write(&list, flipped).unwrap();
            let refusal = folder.open(0).err().map(|cause| cause.kind());
            assert_eq!(refusal, Some(ErrorKind::InvalidData), "byte {at}");
        }
        fs::write(&list, right).unwrap();
        assert_eq!(folder.open(0).unwrap().get(0, b"key").unwrap().unwrap(), "value");
    }
}
