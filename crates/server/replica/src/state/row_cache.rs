//! Caches the flushed rows that lands keep reading, for the one thread that applies the log.
//!
//! A lookup in `fjall` is slow compared with a verdict, and it waits through several fsyncs whenever
//! its table is written out or compacted. Every land in the cluster would wait behind it.
//!
//! No cached row can be stale. The applying thread makes all writes itself, and it loads a row only
//! if no write to that row is unflushed. A flush refreshes its rows here before they stop counting
//! as unflushed.

use std::io;

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_state::{Table, Writes};

use super::limits::CACHED_TABLES;

/// A value of `None` records that there is no such row.
type Rows = Cache<Box<[u8]>, Option<Bytes>, RowWeight>;

#[derive(Clone)]
struct RowWeight;

impl Weighter<Box<[u8]>, Option<Bytes>> for RowWeight {
    fn weight(&self, key: &Box<[u8]>, value: &Option<Bytes>) -> u64 {
        (160 + key.len() + value.as_ref().map_or(0, Bytes::len)) as u64
    }
}

pub(super) struct RowCache {
    tables: [(Table, Rows); CACHED_TABLES.len()],
}

impl RowCache {
    pub(super) fn new() -> Self {
        let rows = |bytes| Cache::with_weighter(bytes as usize / 200, bytes, RowWeight);
        let tables = CACHED_TABLES.map(|(table, bytes)| (table, rows(bytes)));
        RowCache { tables }
    }

    pub(super) fn get_or_load(
        &self,
        table: Table,
        key: &[u8],
        load: impl FnOnce() -> io::Result<Option<Bytes>>,
    ) -> io::Result<Option<Bytes>> {
        let Some(rows) = self.rows(table) else { return load() };
        match rows.get(key) {
            Some(value) => Ok(value),
            None => load().inspect(|value| rows.insert(key.into(), value.clone())),
        }
    }

    fn rows(&self, table: Table) -> Option<&Rows> {
        self.tables.iter().find(|(held, _)| *held == table).map(|(_, rows)| rows)
    }

    pub(super) fn refresh(&self, flushed: &Writes) {
        for (table, rows) in &self.tables {
            for (key, value) in flushed.of(*table) {
                // A row that no land has read stays out, so that an import cannot evict the others.
                if let Some((key, _)) = rows.remove(key) {
                    rows.insert(key, value.cloned());
                }
            }
        }
    }
}
