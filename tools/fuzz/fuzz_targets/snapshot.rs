//! A peer's snapshot, and then every reader of the rows that it brought, whatever they hold.

#![no_main]

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use trunkline_consensus::Machine;
use trunkline_database::{Durability, Engine, Folder, Keys, Row, Rows, Write};
use trunkline_fuzz::{block_on, commands, install, sample_land, threads};
use trunkline_model::{ChangeId, RepoPath, Seq};
use trunkline_replica::State;
use trunkline_state::{BacklogBatch, LandRecord, Table, find_change, staged_lands};

/// Both a folder, and its one database, which keeps only what it is filled with.
#[derive(Default)]
struct InMemory(Mutex<[BTreeMap<Bytes, Bytes>; Table::ALL.len()]>);

impl Folder for InMemory {
    fn generations(&self) -> io::Result<Vec<u64>> {
        Ok(Vec::new())
    }

    fn open(&self, _: u64) -> io::Result<Box<dyn Engine>> {
        Ok(Box::<InMemory>::default())
    }

    fn remove(&self, _: u64) {}

    fn current(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn make_current(&self, _: u64) -> io::Result<()> {
        Ok(())
    }
}

#[async_trait::async_trait]
impl Engine for InMemory {
    fn get(&self, table: usize, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.0.lock().unwrap()[table].get(key).cloned())
    }

    fn scan(&self, table: usize, keys: Keys<'_>) -> Rows {
        let table = &self.0.lock().unwrap()[table];
        let rows =
            table.range::<[u8], _>(keys).map(|(key, value)| Ok((key.clone(), value.clone())));
        Box::new(Vec::from_iter(rows).into_iter())
    }

    fn commit(&self, _: &mut dyn Iterator<Item = Write<'_>>, _: Durability) -> io::Result<()> {
        Ok(())
    }

    async fn fill(&self, table: usize, rows: BoxStream<'_, io::Result<Row>>) -> io::Result<()> {
        let rows: Vec<Row> = rows.try_collect().await?;
        assert!(rows.is_sorted_by(|one, next| one.0 < next.0));
        self.0.lock().unwrap()[table].extend(rows);
        Ok(())
    }

    fn is_on_disk(&self) -> bool {
        true
    }
}

async fn receive_and_read(rows: &[u8]) -> io::Result<()> {
    let state = State::new(Arc::new(InMemory::default()), threads());
    install(&state, rows).await?;
    let tables = &*state.tables()?;
    let _ = (
        staged_lands(tables),
        BacklogBatch::read(tables, 1),
        find_change(tables, None, &ChangeId::new("one").unwrap()),
    );
    for record in [1, 2].into_iter().filter_map(|seq| LandRecord::read(tables, Seq(seq)).ok()?) {
        let _ = record.pages(tables).collect::<io::Result<Vec<_>>>();
        let _ = record.changes_after(tables, &RepoPath::root());
    }
    let land = commands(&sample_land("three", 1, &["a", "b/d/f"]), usize::MAX).unwrap();
    state.apply(land, Bytes::new()).await.map(drop)
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = block_on(receive_and_read(data));
});
