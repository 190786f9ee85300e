//! A disk that can be slow, full or damaged, lose what was not synced, or be an older copy.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use trunkline_consensus::{LogStore, LogWrite, StoredLog};

use crate::databases::FolderFiles;

#[derive(Clone, Default)]
pub(crate) struct LogFiles {
    header: Option<Bytes>,
    /// `None` for an entry that fails its checksum.
    entries: BTreeMap<u64, Option<Bytes>>,
    is_unreadable: bool,
}

impl LogFiles {
    /// Either so that opening finds it, or only reading does.
    pub fn damage(&mut self, is_obvious: bool) {
        self.is_unreadable = is_obvious;
        self.entries.values_mut().for_each(|entry| *entry = None);
    }

    pub fn length(&self) -> usize {
        self.entries.len()
    }

    pub fn holds(&self, command: &[u8]) -> bool {
        let holds = |entry: &Bytes| entry.windows(command.len()).any(|part| part == command);
        self.entries.values().flatten().any(holds)
    }

    pub fn is_damaged(&self) -> bool {
        self.is_unreadable || self.entries.values().any(Option::is_none)
    }

    fn write(&mut self, write: &LogWrite) {
        if !write.entries.is_empty() {
            self.entries.split_off(&write.first_index);
        }
        self.entries = self.entries.split_off(&write.keep_from);
        self.entries.extend((write.first_index..).zip(write.entries.iter().cloned().map(Some)));
        self.header = Some(write.header.clone());
    }
}

/// All that is on one disk. The default is an empty one.
#[derive(Clone, Default)]
pub struct Image {
    pub(crate) log: LogFiles,
    pub(crate) state: FolderFiles,
    pub(crate) derived: FolderFiles,
}

#[derive(Default)]
pub(crate) struct Contents {
    /// What the process reads.
    pub cached: Image,
    /// What a power cut leaves.
    pub durable: Image,
    pub sync_time: Duration,
    /// How long work may wait for a thread.
    pub thread_delay_max: Duration,
    pub is_full: bool,
    /// No sync ends while this is set.
    pub is_hanging: bool,
    /// No read of the log ends while this is set.
    pub are_reads_hanging: bool,
    /// How many of the snapshots that it took carried contents.
    pub backlogs_installed: u64,
    /// The command that the host's state has applied last.
    pub last_applied: Option<Bytes>,
    /// A planted bug: log writes return without an fsync.
    pub skips_fsync: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Disk(Arc<Mutex<Contents>>);

impl Disk {
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock()
    }

    pub fn writable(&self) -> io::Result<MutexGuard<'_, Contents>> {
        Some(self.0.lock()).filter(|disk| !disk.is_full).ok_or(io::ErrorKind::StorageFull.into())
    }

    pub async fn half_a_sync(&self) {
        while self.contents().is_hanging {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let time = self.contents().sync_time / 2;
        if !time.is_zero() {
            tokio::time::sleep(time).await;
        }
    }

    /// What the kernel does by itself now and then.
    pub fn write_back(&self) {
        let mut disk = self.contents();
        disk.durable = disk.cached.clone();
    }

    pub fn replace(&self, image: Image) {
        let mut disk = self.contents();
        (disk.cached, disk.durable) = (image.clone(), image);
    }
}

fn checksum_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a checksum of the log does not match")
}

#[async_trait]
impl LogStore for Disk {
    async fn open(&self) -> io::Result<Option<StoredLog>> {
        let log = &self.contents().cached.log;
        if log.is_unreadable {
            return Err(checksum_error());
        }
        let ends = log.entries.keys().next().zip(log.entries.keys().next_back());
        let held = ends.map_or(0..0, |(first, last)| *first..last + 1);
        let size_bytes = log.entries.values().flatten().map(|entry| entry.len() as u64).sum();
        Ok(log.header.clone().map(|header| StoredLog { header, held, size_bytes }))
    }

    /// A crash can come before the write, before it is durable, or before that is reported.
    async fn write(&self, write: LogWrite) -> io::Result<()> {
        self.writable()?.cached.log.write(&write);
        if self.contents().skips_fsync {
            return Ok(());
        }
        self.half_a_sync().await;
        {
            let mut disk = self.contents();
            disk.durable.log = disk.cached.log.clone();
        }
        self.half_a_sync().await;
        Ok(())
    }

    async fn read(&self, indexes: Range<u64>, _bytes_max: u64) -> io::Result<Vec<Bytes>> {
        tokio::task::yield_now().await;
        while self.contents().are_reads_hanging {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        // Few at a time, as large entries would be.
        let disk = self.contents();
        let entries = disk.cached.log.entries.range(indexes).take(16);
        entries.map(|(_, entry)| entry.clone().ok_or_else(checksum_error)).collect()
    }

    async fn discard(&self) -> io::Result<()> {
        let mut disk = self.writable()?;
        (disk.cached.log, disk.durable.log) = Default::default();
        Ok(())
    }

    async fn close(&self) {}
}
