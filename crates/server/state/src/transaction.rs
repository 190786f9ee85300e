//! The state as the commands of one batch see it: the tables, with the batch's own writes on top.

use std::io;

use bytes::Bytes;
use minicbor::Encode;

use crate::tables::{BlankWrites, encode};
use crate::{
    KeyRange, PolicyEdit, Preload, QueuedBatch, Rows, StateInfo, Table, Tables, UploadEvent, Writes,
};

/// BLAKE3 is several times faster on a buffer of this size than on the same rows one by one.
const HASH_BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct Transaction<'a> {
    tables: &'a dyn Tables,
    writes: Writes,
    pub(crate) info: StateInfo,
    pub(crate) policy_edits: Vec<PolicyEdit>,
    pub(crate) queued_batches: Vec<QueuedBatch>,
    pub(crate) upload_events: Vec<UploadEvent>,
    pub(crate) announced_lands: Vec<Bytes>,
    pub(crate) preloads: Vec<Preload>,
    /// Hashes every write of the current command into `info.digest`, which replicas compare to
    /// check that their states agree.
    hasher: blake3::Hasher,
    /// The bytes that have not been given to `hasher` yet.
    hash_buffer: Vec<u8>,
}

impl<'a> Transaction<'a> {
    pub(crate) fn begin(tables: &'a dyn Tables) -> io::Result<Self> {
        let info = StateInfo::read(tables)?;
        let (writes, policy_edits, queued_batches, upload_events, hasher, hash_buffer) =
            Default::default();
        Ok(Transaction {
            tables,
            writes,
            info,
            policy_edits,
            queued_batches,
            upload_events,
            announced_lands: Vec::new(),
            preloads: Vec::new(),
            hasher,
            hash_buffer,
        })
    }

    pub(crate) fn put(&mut self, table: Table, key: &[u8], value: &impl Encode<()>) {
        self.set(table, key, Some(encode(value)));
    }

    pub(crate) fn set(&mut self, table: Table, key: &[u8], value: Option<Bytes>) {
        self.hash_write(table, key, value.as_deref());
        self.writes.set(table, key, value);
    }

    /// Like [`Self::set`] for each of the rows, which have the keys of `blank` in the same order.
    pub(crate) fn set_all<'r>(
        &mut self,
        blank: BlankWrites,
        rows: impl Iterator<Item = (&'r [u8], Bytes)>,
    ) {
        let mut values = Vec::new();
        for (key, value) in rows {
            self.hash_write(blank.table, key, Some(&value));
            values.push(value);
        }
        self.writes.append(blank.fill(values));
    }

    fn hash_write(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        let value_len = value.map_or(u32::MAX, |value| value.len() as u32);
        self.hash(&[table as u8]).hash(&(key.len() as u16).to_le_bytes()).hash(key);
        self.hash(&value_len.to_le_bytes()).hash(value.unwrap_or_default());
    }

    fn hash(&mut self, bytes: &[u8]) -> &mut Self {
        if self.hash_buffer.len() >= HASH_BUFFER_BYTES {
            self.hasher.update(&self.hash_buffer);
            self.hash_buffer.clear();
        }
        self.hash_buffer.extend_from_slice(bytes);
        self
    }

    /// Folds the command's effects into the digest. Doing this after each command makes the digest
    /// independent of how the log is cut into batches.
    pub(crate) fn end_command(&mut self) {
        self.hash(&encode(&self.info));
        self.info.digest = self.hasher.update(&self.hash_buffer).finalize().into();
        self.hasher.reset();
        self.hash_buffer.clear();
    }

    pub(crate) fn finish(mut self) -> (Writes, StateInfo) {
        assert!(self.hash_buffer.is_empty(), "a write is missing from the digest");
        self.writes.set(Table::Metadata, StateInfo::KEY, Some(encode(&self.info)));
        (self.writes, self.info)
    }
}

impl Tables for Transaction<'_> {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.writes.get(table, key).map_or_else(|| self.tables.get(table, key), Ok)
    }

    fn scan(&self, table: Table, keys: &KeyRange) -> Rows {
        self.writes.overlay(table, keys, self.tables.scan(table, keys))
    }
}
