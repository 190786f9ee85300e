//! The database that holds all derived data, divided into a key space for each kind.
//!
//! Nothing here is synced. A cursor is written after the rows that it covers, and a crash can only
//! undo the newest commits, so a cursor never claims rows that are missing. A database that has lost
//! older commits does not open.

use std::io;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use trunkline_database::{Database, Durability, Folder, Keys, Rows, damaged};
use trunkline_model::codec;

use crate::cursor::{Cursor, Kind};
use crate::limits::{BATCH_BYTES_MAX, RECENT_ROWS_BYTES};

/// All rows are in one table.
const TABLE: usize = 0;
/// The key space of the cursors.
const CURSORS: u8 = 0;
/// The memory of a buffered row beside its key and value.
const ROW_OVERHEAD_BYTES: usize = 128;

/// One generation of derived data. Any error marks it as corrupt, and it is then replaced.
pub(crate) struct DerivedStore {
    pub(crate) database: Database,
    is_corrupt: AtomicBool,
    /// The rows that [`KeySpace::get_unchanging`] has read lately, by their full keys.
    recent_rows: Cache<Vec<u8>, Bytes, RowWeight>,
}

#[derive(Clone)]
struct RowWeight;

impl Weighter<Vec<u8>, Bytes> for RowWeight {
    fn weight(&self, key: &Vec<u8>, value: &Bytes) -> u64 {
        (ROW_OVERHEAD_BYTES + key.len() + value.len()) as u64
    }
}

impl DerivedStore {
    pub(crate) fn open(folder: &Arc<dyn Folder>, generation: u64) -> io::Result<Arc<Self>> {
        let database = Database::open_chained(folder, generation)?;
        let options = OptionsBuilder::new()
            .estimated_items_capacity(RECENT_ROWS_BYTES as usize / 256)
            .weight_capacity(RECENT_ROWS_BYTES)
            // Most rows are read twice in quick succession, and then never again.
            .hot_allocation(0.25)
            .build()
            .expect("the cache's options are valid");
        let recent_rows = Cache::with_options(options, RowWeight, <_>::default(), <_>::default());
        Ok(Arc::new(DerivedStore { database, is_corrupt: AtomicBool::new(false), recent_rows }))
    }

    /// Has everything derived again, and returns `cause`.
    pub(crate) fn mark_corrupt(&self, cause: io::Error) -> io::Error {
        if !self.is_corrupt.swap(true, Ordering::Relaxed) {
            tracing::warn!(%cause, "derived data is lost or damaged, and will be recomputed");
        }
        cause
    }

    pub(crate) fn is_corrupt(&self) -> bool {
        self.is_corrupt.load(Ordering::Relaxed)
    }

    pub(crate) fn key_space(self: &Arc<Self>, kind: Kind) -> KeySpace {
        assert_ne!(kind.key_space, CURSORS, "{} takes the cursors' key space", kind.name);
        assert_ne!(kind.key_space, u8::MAX, "{} takes the database's own keys", kind.name);
        KeySpace { store: self.clone(), kind }
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.check_usable()?;
        self.database.get(TABLE, key).map_err(|cause| self.mark_corrupt(cause))
    }

    fn scan(&self, keys: Keys<'_>) -> io::Result<Rows> {
        self.check_usable()?;
        Ok(self.database.scan(TABLE, keys))
    }

    fn check_usable(&self) -> io::Result<()> {
        match self.is_corrupt() {
            true => Err(io::Error::other("its derived data is being recomputed")),
            false => Ok(()),
        }
    }

    fn decode<T: for<'b> Decode<'b, ()>>(&self, value: &[u8]) -> io::Result<T> {
        codec::decode(value).map_err(|cause| self.mark_corrupt(damaged(cause)))
    }
}

/// The rows of one version of one kind. Keys are given without the prefix that sets them apart.
#[derive(Clone)]
pub(crate) struct KeySpace {
    pub(crate) store: Arc<DerivedStore>,
    kind: Kind,
}

impl KeySpace {
    pub(crate) fn get_bytes(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.store.get(&self.full_key(key))
    }

    pub(crate) fn get<T: for<'b> Decode<'b, ()>>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.get_bytes(key)?.map(|value| self.store.decode(&value)).transpose()
    }

    /// Like [`Self::get`], for a row that never changes once it is written. It may come from memory.
    pub(crate) fn get_unchanging<T: for<'b> Decode<'b, ()>>(
        &self,
        key: &[u8],
    ) -> io::Result<Option<T>> {
        let (store, key) = (&self.store, self.full_key(key));
        store.check_usable()?;
        let value = match store.recent_rows.get(&key) {
            None => store.get(&key)?.inspect(|value| store.recent_rows.insert(key, value.clone())),
            recent => recent,
        };
        value.map(|value| store.decode(&value)).transpose()
    }

    /// The values from the key `last` down to the key `first`, both included.
    pub(crate) fn scan_backward<T: for<'b> Decode<'b, ()>>(
        &self,
        first: &[u8],
        last: &[u8],
    ) -> io::Result<impl Iterator<Item = io::Result<T>> + use<T>> {
        let (first, last) = (self.full_key(first), self.full_key(last));
        let rows = self.store.scan((Included(&first), Included(&last)))?.rev();
        let store = self.store.clone();
        Ok(rows.map(move |row| store.decode(&row.map_err(|cause| store.mark_corrupt(cause))?.1)))
    }

    pub(crate) fn batch(&self) -> Batch {
        Batch { space: self.clone(), rows: Vec::new(), bytes: 0 }
    }

    /// The stored cursor, which may be of another version.
    pub(crate) fn cursor(&self) -> io::Result<Option<Cursor>> {
        self.store.get(&self.cursor_key())?.map(|value| self.store.decode(&value)).transpose()
    }

    /// Deletes the cursor and the rows of every version.
    pub(crate) fn clear(&self) -> io::Result<()> {
        // The cursor goes first, so that a restart repeats an interrupted deletion.
        let mut batch = self.batch();
        batch.push(self.cursor_key(), None)?;
        let next = self.kind.key_space.checked_add(1).map(|next| [next]);
        let end = next.as_ref().map_or(Unbounded, |next| Excluded(&next[..]));
        for row in self.store.scan((Included(&[self.kind.key_space]), end))? {
            batch.push(row.map_err(|cause| self.store.mark_corrupt(cause))?.0.into(), None)?;
        }
        batch.commit()
    }

    /// The version is in the key, so that no reader sees an older version's rows before their deletion.
    fn full_key(&self, key: &[u8]) -> Vec<u8> {
        [&[self.kind.key_space, self.kind.oldest_version], key].concat()
    }

    fn cursor_key(&self) -> Vec<u8> {
        vec![CURSORS, self.kind.key_space]
    }
}

/// Buffers rows for one key space, and commits them whenever the buffer is full.
pub(crate) struct Batch {
    pub(crate) space: KeySpace,
    rows: Vec<(Vec<u8>, Option<Bytes>)>,
    bytes: usize,
}

impl Batch {
    pub(crate) fn put(&mut self, key: &[u8], value: &impl Encode<()>) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(codec::encoded_len(value));
        codec::encode_into(value, &mut bytes);
        self.put_bytes(key, bytes.into())
    }

    pub(crate) fn put_bytes(&mut self, key: &[u8], value: Bytes) -> io::Result<()> {
        self.push(self.space.full_key(key), Some(value))
    }

    /// Commits the buffered rows and the cursor atomically.
    pub(crate) fn commit_with(&mut self, cursor: &Cursor) -> io::Result<()> {
        self.rows.push((self.space.cursor_key(), Some(codec::encode(cursor).into())));
        self.commit()
    }

    /// Makes the buffered rows readable.
    pub(crate) fn commit(&mut self) -> io::Result<()> {
        let (mut rows, store) = (std::mem::take(&mut self.rows), &self.space.store);
        self.bytes = 0;
        if rows.is_empty() {
            return Ok(());
        }
        store.check_usable()?;
        // The engine takes sorted rows faster, and it forbids the same key twice in one commit.
        rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        rows.dedup_by(|later, kept| later.0 == kept.0);
        let mut writes = rows.iter().map(|(key, value)| (TABLE, &key[..], value.as_deref()));
        let committed = store.database.commit(&mut writes, Durability::Unsynced);
        rows.iter().for_each(|(key, _)| drop(store.recent_rows.remove(key)));
        committed.map_err(|cause| store.mark_corrupt(cause))
    }

    fn push(&mut self, key: Vec<u8>, value: Option<Bytes>) -> io::Result<()> {
        if self.bytes >= BATCH_BYTES_MAX {
            self.commit()?;
        }
        self.bytes += ROW_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len);
        self.rows.push((key, value));
        Ok(())
    }
}
