//! Gets the values that a table has dropped out of its files.
//!
//! `fjall` deletes a file of large values only once all of them are dead. So every live row is written
//! again, which changes nothing for a reader and is safe to interrupt. Compactions then let go of the
//! old files. When they do so is up to `fjall`, so the outcome is checked on the disk.

use std::ops::Bound::{Excluded, Unbounded};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, io};

use fjall::Keyspace;

use super::{Fjall, INGEST_BYTES, io_error};
use crate::{Engine, Row};

/// A long scan, such as a snapshot on its way to a peer, keeps old values alive for longer.
const PATIENCE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(50);

/// Marks no row. It is above every key that a table's user has.
const UNUSED_KEY: &[u8] = b"\xff\xff";

/// This much stays free for the writes that go on meanwhile.
const SPARE_BYTES: u64 = 32 << 20;

/// The old files stay until all their rows have been written again. All replicas erase at about the
/// same time, so disks that filled now would stop every land.
fn check_room(keyspace: &Keyspace) -> io::Result<()> {
    let (disk, needed_bytes) =
        (rustix::fs::statvfs(keyspace.path())?, keyspace.disk_space() + SPARE_BYTES);
    if disk.f_bavail.saturating_mul(disk.f_frsize) < needed_bytes {
        let message = format!("erasing needs {} MiB of free space; make room", needed_bytes >> 20);
        return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
    }
    Ok(())
}

pub(super) fn erase(engine: &Fjall, table: usize) -> io::Result<()> {
    let keyspace = &engine.keyspaces[table];
    check_room(keyspace)?;
    let mut old_files = files_in(keyspace, "blobs")?;
    rewrite_live_rows(engine, table)?;
    let (began, mut has_only_live_rows) = (Instant::now(), false);
    while began.elapsed() < PATIENCE {
        let no_writes = engine.writing.write();
        // `fjall` lets go of old versions when it rotates a memtable, which must not be empty.
        keyspace.remove(UNUSED_KEY).map_err(io_error)?;
        keyspace.rotate_memtable().map_err(io_error)?;
        while keyspace.sealed_memtable_count() > 0 && began.elapsed() < PATIENCE {
            std::thread::sleep(PAUSE / 10);
        }
        let replaced = files_in(keyspace, "tables")?;
        keyspace.major_compact().map_err(io_error)?;
        // A small value lies beside its key, and a compaction copies it while a scan may need it.
        if !has_only_live_rows {
            has_only_live_rows = keyspace.approximate_len() == keyspace.len().map_err(io_error)?;
            old_files.extend(replaced);
        }
        drop(no_writes);
        std::thread::sleep(PAUSE);
        old_files.retain(|file| file.try_exists().unwrap_or(true));
        if has_only_live_rows && old_files.is_empty() {
            let sync = |folder| trunkline_durable::sync(&keyspace.path().join(folder));
            return ["blobs", "tables"].into_iter().try_for_each(sync);
        }
    }
    Err(io::Error::new(
        io::ErrorKind::ResourceBusy,
        "a reader still holds old files of the database",
    ))
}

fn files_in(keyspace: &Keyspace, folder: &str) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(keyspace.path().join(folder))?.map(|entry| Ok(entry?.path())).collect()
}

fn rewrite_live_rows(engine: &Fjall, table: usize) -> io::Result<()> {
    let mut last: Option<Row> = None;
    loop {
        let no_writes = engine.writing.write();
        let after = last.take().map(|(key, _)| key);
        let mut rows = engine
            .scan(table, (after.as_deref().map_or(Unbounded, Excluded), Unbounded))
            .peekable();
        if rows.peek().is_none() {
            return Ok(());
        }
        let (mut ingestion, mut bytes) =
            (engine.keyspaces[table].start_ingestion().map_err(io_error)?, 0);
        while bytes < INGEST_BYTES
            && let Some(row) = rows.next()
        {
            let (key, value) = last.insert(row?);
            bytes += key.len() + value.len();
            ingestion.write(&key[..], &value[..]).map_err(io_error)?;
        }
        ingestion.finish().map_err(io_error)?;
        parking_lot::RwLockWriteGuard::unlock_fair(no_writes);
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use crate::{DiskFolder, Durability, TableOptions};

    #[test]
    fn dropped_values_leave_the_files_and_live_rows_stay() {
        let root = tempfile::tempdir().unwrap();
        let table = TableOptions { name: "values".into(), has_large_values: true };
        let folder = DiskFolder::new(root.path().into(), vec![table]);
        let is_on_disk = |text| {
            Command::new("grep").args(["-rq", text]).arg(root.path()).status().unwrap().success()
        };
        let engine = folder.open(0).unwrap();
        let (large, kept) = ("Xq7LARGEz9".repeat(100), "kept".repeat(10_000));
        let rows: [(&[u8], &[u8]); 3] =
            [(b"a", b"Wk3SMALLj8"), (b"b", large.as_bytes()), (b"c", kept.as_bytes())];
        engine.ingest(0, &rows).unwrap();
        let set = |key: &'static [u8], value| {
            engine.commit(&mut [(0, key, value)].into_iter(), Durability::Synced).unwrap()
        };
        [b"a", b"b"].into_iter().for_each(|key| set(key, None));
        set(b"d", Some(b"old"));
        assert!(is_on_disk("Wk3SMALLj8") && is_on_disk("Xq7LARGEz9"));

        engine.erase_dead_values(0).unwrap();
        assert!(!is_on_disk("Wk3SMALLj8") && !is_on_disk("Xq7LARGEz9"));
        set(b"d", Some(b"new"));
        drop(engine);
        let engine = folder.open(0).unwrap();
        let values = [b"a", b"b", b"c", b"d"].map(|key| engine.get(0, key).unwrap());
        assert_eq!(values, [None, None, Some(kept.into()), Some("new".into())]);
    }
}
