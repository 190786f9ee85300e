//! A replica's databases on the simulated disk, in place of its storage engine.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use trunkline_database::{Durability, Engine, Folder, Keys, Row, Rows, Write};
use trunkline_state::Table;

use crate::Bug;
use crate::disk::{Disk, Image};

/// Copies share their tables until one is written to.
#[derive(Clone, Default)]
struct DatabaseFiles {
    tables: [Arc<BTreeMap<Bytes, Bytes>>; Table::ALL.len()],
    is_damaged: bool,
}

#[derive(Clone, Default)]
pub(crate) struct FolderFiles {
    current: u64,
    databases: BTreeMap<u64, DatabaseFiles>,
}

impl FolderFiles {
    pub fn damage(&mut self) {
        self.databases.values_mut().for_each(|database| database.is_damaged = true);
    }

    fn database(&mut self, generation: u64) -> io::Result<&mut DatabaseFiles> {
        let sound = self.databases.get_mut(&generation).filter(|database| !database.is_damaged);
        sound.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a file is lost or garbled"))
    }
}

/// One of a disk's folders.
#[derive(Clone)]
pub(crate) struct DiskFolder {
    disk: Disk,
    files: fn(&mut Image) -> &mut FolderFiles,
    bug: Option<Bug>,
}

impl DiskFolder {
    pub fn state(disk: &Disk, bug: Option<Bug>) -> Arc<dyn Folder> {
        Arc::new(Self { disk: disk.clone(), files: |image| &mut image.state, bug })
    }

    pub fn derived(disk: &Disk) -> Arc<dyn Folder> {
        Arc::new(Self { disk: disk.clone(), files: |image| &mut image.derived, bug: None })
    }

    fn cached<T>(&self, work: impl FnOnce(&mut FolderFiles) -> T) -> T {
        work((self.files)(&mut self.disk.contents().cached))
    }

    fn sync(&self, generation: u64) -> io::Result<()> {
        let database = self.cached(|files| files.database(generation).cloned())?;
        (self.files)(&mut self.disk.contents().durable).databases.insert(generation, database);
        Ok(())
    }
}

impl Folder for DiskFolder {
    fn generations(&self) -> io::Result<Vec<u64>> {
        Ok(self.cached(|files| files.databases.keys().copied().collect()))
    }

    fn open(&self, generation: u64) -> io::Result<Box<dyn Engine>> {
        self.cached(|files| _ = files.databases.entry(generation).or_default());
        self.sync(generation)?;
        Ok(Box::new(Database { folder: self.clone(), generation }))
    }

    /// A power cut brings it back.
    fn remove(&self, generation: u64) {
        self.cached(|files| files.databases.remove(&generation));
    }

    fn current(&self) -> io::Result<u64> {
        Ok(self.cached(|files| files.current))
    }

    fn make_current(&self, generation: u64) -> io::Result<()> {
        let disk = &mut *self.disk.writable()?;
        for image in [&mut disk.cached, &mut disk.durable] {
            (self.files)(image).current = generation;
        }
        Ok(())
    }
}

struct Database {
    folder: DiskFolder,
    generation: u64,
}

impl Database {
    fn table(&self, table: usize) -> io::Result<Arc<BTreeMap<Bytes, Bytes>>> {
        self.folder.cached(|files| Ok(files.database(self.generation)?.tables[table].clone()))
    }
}

#[async_trait]
impl Engine for Database {
    fn get(&self, table: usize, key: &[u8]) -> io::Result<Option<Bytes>> {
        if self.folder.bug == Some(Bug::NoChangeIdCheck) && table == Table::ChangeIds as usize {
            return Ok(None);
        }
        Ok(self.table(table)?.get(key).cloned())
    }

    fn scan(&self, table: usize, keys: Keys<'_>) -> Rows {
        let rows: Vec<io::Result<Row>> = match self.table(table) {
            Ok(rows) => {
                rows.range::<[u8], _>(keys).map(|(k, v)| Ok((k.clone(), v.clone()))).collect()
            }
            Err(cause) => vec![Err(cause)],
        };
        Box::new(rows.into_iter())
    }

    fn commit(
        &self,
        writes: &mut dyn Iterator<Item = Write<'_>>,
        durability: Durability,
    ) -> io::Result<()> {
        {
            let image = &mut self.folder.disk.writable()?.cached;
            let tables = &mut (self.folder.files)(image).database(self.generation)?.tables;
            for (table, key, value) in writes {
                let rows = Arc::make_mut(&mut tables[table]);
                match value.map(Bytes::copy_from_slice) {
                    Some(value) => rows.insert(Bytes::copy_from_slice(key), value),
                    None => rows.remove(key),
                };
            }
        }
        match durability {
            Durability::Synced => self.folder.sync(self.generation),
            Durability::Unsynced => Ok(()),
        }
    }

    async fn fill(&self, table: usize, rows: BoxStream<'_, io::Result<Row>>) -> io::Result<()> {
        let mut rows: Vec<Row> = rows.try_collect().await?;
        assert!(rows.is_sorted_by(|one, next| one.0 < next.0), "an engine needs sorted rows");
        if self.folder.bug == Some(Bug::SnapshotWithoutContents)
            && table == Table::Contents as usize
        {
            // The state's own markers stay, or it would notice the loss when it opens.
            rows.retain(|(key, value)| value.is_empty() || key.starts_with(b"\xff"));
        }
        let mut writes = rows.iter().map(|(key, value)| (table, &key[..], Some(&value[..])));
        self.commit(&mut writes, Durability::Synced)
    }

    fn is_on_disk(&self) -> bool {
        self.folder.cached(|files| files.databases.contains_key(&self.generation))
    }
}
