//! The state as the commands of one batch see it: the tables under their own writes.

use std::io;

use bytes::Bytes;
use serde::Serialize;

use crate::tables::encode;
use crate::{Ledger, Table, Tables, Writes};

pub(crate) struct Transaction<'a> {
    tables: &'a dyn Tables,
    writes: Writes,
    pub(crate) ledger: Ledger,
    /// Takes in every write of the current command, for the digest.
    written: blake3::Hasher,
}

impl<'a> Transaction<'a> {
    pub(crate) fn begin(tables: &'a dyn Tables) -> io::Result<Self> {
        let ledger = Ledger::read(tables)?;
        Ok(Transaction { tables, writes: Writes::default(), ledger, written: Default::default() })
    }

    pub(crate) fn put(&mut self, table: Table, key: &[u8], value: &impl Serialize) {
        self.set(table, key, Some(encode(value)));
    }

    pub(crate) fn set(&mut self, table: Table, key: &[u8], value: Option<Bytes>) {
        let value_len = value.as_ref().map_or(u32::MAX, |value| value.len() as u32);
        self.written.update(&[table as u8]).update(&(key.len() as u16).to_le_bytes()).update(key);
        self.written.update(&value_len.to_le_bytes()).update(value.as_deref().unwrap_or_default());
        self.writes.set(table, key, value);
    }

    /// Folds the command's effects into the digest. Doing so for each command makes the digest
    /// independent of how commands are cut into batches.
    pub(crate) fn end_command(&mut self) {
        self.ledger.digest = self.written.update(&encode(&self.ledger)).finalize().into();
        self.written.reset();
    }

    pub(crate) fn finish(mut self) -> (Writes, Ledger) {
        self.writes.set(Table::Singles, Ledger::KEY, Some(encode(&self.ledger)));
        (self.writes, self.ledger)
    }
}

impl Tables for Transaction<'_> {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.writes.get(table, key).map_or_else(|| self.tables.get(table, key), Ok)
    }
}
