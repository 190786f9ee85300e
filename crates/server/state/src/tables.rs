//! The storage of the state: a few sorted maps from bytes to bytes.

use std::any::type_name;
use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use bytes::Bytes;
use foldhash::HashMap;
use minicbor::{Decode, Encode};
use trunkline_model::codec;

use crate::limits::WRITE_OVERHEAD_BYTES;

/// No key of the state begins with this byte. The storage beneath may use such keys for itself.
const RESERVED_BYTE: u8 = 0xff;

/// One map of the state.
///
/// A new table goes at the end of the list, and must stay empty until the cluster has reached the
/// feature level that brings it. No table may be removed, renamed or moved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    /// The [`StateInfo`](crate::StateInfo), the tokens, the revocations, the used quotas, the policies and the list of staged lands.
    Metadata,
    /// For each path and folder that was ever touched: when that was, and what is there now.
    Paths,
    /// For each landed change id: its number, and the digest of its file list.
    ChangeIds,
    /// For each number: its [`LandRecord`](crate::LandRecord), and the pages of its file list.
    /// Also all rows about drafts.
    History,
    /// Rows that a later command reads and removes: backlog batches, uploads, and fragments of long lands.
    Pending,
    /// The contents that came in the log, until they are stored. Applying never reads them.
    Contents,
}

impl Table {
    /// Every table, each at the index of its discriminant.
    pub const ALL: [Table; 6] = [
        Table::Metadata,
        Table::Paths,
        Table::ChangeIds,
        Table::History,
        Table::Pending,
        Table::Contents,
    ];
}

/// The keys that a scan reads.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KeyRange {
    /// Included, and never above `end`.
    start: Vec<u8>,
    /// Excluded.
    end: Vec<u8>,
}

impl KeyRange {
    /// The keys that begin with `prefix`. An empty prefix selects the whole table.
    pub fn prefix(prefix: &[u8]) -> Self {
        let mut end = prefix.to_vec();
        while end.pop_if(|byte| *byte == u8::MAX).is_some() {}
        match end.last_mut() {
            Some(last) => *last += 1,
            None => end.push(RESERVED_BYTE),
        }
        KeyRange { start: prefix.min(&end).to_vec(), end }
    }

    /// The keys from `start` up to `end`, which is excluded.
    pub(crate) fn between(start: &[u8], end: &[u8]) -> Self {
        KeyRange { start: start.min(end).to_vec(), end: end.to_vec() }
    }

    /// The part of this range that follows `key`, for resuming a scan.
    #[must_use]
    pub fn after(self, key: &[u8]) -> Self {
        let successor = [key, &[0]].concat();
        KeyRange { start: successor.clamp(self.start, self.end.clone()), end: self.end }
    }

    /// The two ends of the range.
    pub fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (Bound::Included(&self.start), Bound::Excluded(&self.end))
    }

    fn contains(&self, key: &[u8]) -> bool {
        (&self.start[..]..&self.end[..]).contains(&key)
    }
}

/// Keys and their values, in the order of the keys.
pub type Rows = Box<dyn Iterator<Item = io::Result<(Bytes, Bytes)>> + Send>;

/// Read access to the state. An error of kind `InvalidData` means that the state is damaged.
pub trait Tables {
    /// The value under a key.
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// The rows in a range, as they are at the time of the call.
    fn scan(&self, table: Table, keys: &KeyRange) -> Rows;
}

/// Changes to the state, which must be made all together or not at all.
#[derive(Debug, Default)]
pub struct Writes {
    /// A value of `None` removes the key.
    tables: [HashMap<Box<[u8]>, Option<Bytes>>; Table::ALL.len()],
    memory_bytes: [usize; Table::ALL.len()],
}

impl Writes {
    /// The newest write to a key, if there is one.
    pub fn get(&self, table: Table, key: &[u8]) -> Option<Option<Bytes>> {
        self.tables[table as usize].get(key).cloned()
    }

    /// Sets a key or, with `None`, removes it.
    pub fn set(&mut self, table: Table, key: &[u8], value: Option<Bytes>) {
        assert!(key.first().is_some_and(|byte| *byte != RESERVED_BYTE), "the key is reserved");
        self.memory_bytes[table as usize] += memory_bytes(key, &value);
        if let Some(replaced) = self.tables[table as usize].insert(key.into(), value) {
            self.memory_bytes[table as usize] -= memory_bytes(key, &replaced);
        }
    }

    /// Adds writes that were made after these. The cost follows the smaller of the two sets.
    pub fn append(&mut self, later: Writes) {
        for (table, (own, mut other)) in self.tables.iter_mut().zip(later.tables).enumerate() {
            self.memory_bytes[table] += later.memory_bytes[table];
            let is_other_later = other.len() <= own.len();
            if !is_other_later {
                std::mem::swap(own, &mut other);
            }
            for (key, mut value) in other {
                let Some(kept) = own.get_mut(&key) else {
                    own.insert(key, value);
                    continue;
                };
                if is_other_later {
                    std::mem::swap(kept, &mut value);
                }
                self.memory_bytes[table] -= memory_bytes(&key, &value);
            }
        }
    }

    /// The writes to one table, in no particular order.
    pub fn of(&self, table: Table) -> impl Iterator<Item = (&[u8], Option<&Bytes>)> {
        self.tables[table as usize].iter().map(|(key, value)| (&**key, value.as_ref()))
    }

    /// Lays these writes over a scan of the same range. This looks at every write to the table.
    pub fn overlay(&self, table: Table, keys: &KeyRange, older: Rows) -> Rows {
        let newer = self.of(table).filter(|(key, _)| keys.contains(key));
        let newer = newer.map(|(key, value)| (Bytes::copy_from_slice(key), value.cloned()));
        let mut newer = newer.collect::<BTreeMap<_, _>>().into_iter().peekable();
        let mut older = older.peekable();
        Box::new(std::iter::from_fn(move || {
            loop {
                let is_next = |(key, _): &(Bytes, _)| match older.peek() {
                    Some(row) => row.as_ref().is_ok_and(|(older_key, _)| key <= older_key),
                    None => true,
                };
                let Some((key, value)) = newer.next_if(is_next) else { return older.next() };
                older.next_if(|row| row.as_ref().is_ok_and(|(replaced, _)| *replaced == key));
                if let Some(value) = value {
                    return Some(Ok((key, value)));
                }
            }
        }))
    }

    /// About how much memory the writes take.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes.iter().sum()
    }

    /// The part of [`Self::memory_bytes`] that the writes to one table take.
    pub fn memory_bytes_of(&self, table: Table) -> usize {
        self.memory_bytes[table as usize]
    }
}

/// Writes to one table whose values are not known yet. Filling them in allocates and hashes nothing.
pub(crate) struct BlankWrites {
    pub(crate) table: Table,
    writes: Writes,
    /// The position of each key in the caller's list, in the order in which the map visits the keys.
    positions: Vec<usize>,
}

impl BlankWrites {
    /// The keys must be distinct.
    pub(crate) fn new<'a>(table: Table, keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let (position_of, mut writes) = (HashMap::from_iter(keys.zip(0..)), Writes::default());
        // The spare room lets the other recent writes join without growing the map.
        writes.tables[table as usize].reserve(position_of.len() + position_of.len() / 8);
        position_of.keys().for_each(|key| writes.set(table, key, None));
        let positions = writes.of(table).map(|(key, _)| position_of[key]).collect();
        BlankWrites { table, writes, positions }
    }

    pub(crate) fn fill(mut self, mut values: Vec<Bytes>) -> Writes {
        assert_eq!(values.len(), self.positions.len(), "each key has one value");
        let table = self.table as usize;
        self.writes.memory_bytes[table] += values.iter().map(Bytes::len).sum::<usize>();
        for (value, position) in self.writes.tables[table].values_mut().zip(self.positions) {
            *value = Some(std::mem::take(&mut values[position]));
        }
        self.writes
    }
}

fn memory_bytes(key: &[u8], value: &Option<Bytes>) -> usize {
    WRITE_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len)
}

pub(crate) fn encode(value: &(impl Encode<()> + ?Sized)) -> Bytes {
    // The buffer is kept as a row, so it must not have the spare room of one that grew by doubling.
    let mut bytes = Vec::with_capacity(codec::encoded_len(value));
    codec::encode_into(value, &mut bytes);
    bytes.into()
}

pub(crate) fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> io::Result<T> {
    codec::decode(bytes)
        .map_err(|cause| damaged(format!("a {} does not decode: {cause}", type_name::<T>())))
}

pub(crate) fn read<T: for<'a> Decode<'a, ()>>(
    tables: &dyn Tables,
    table: Table,
    key: &[u8],
) -> io::Result<Option<T>> {
    tables.get(table, key)?.map(|value| decode(&value)).transpose()
}

pub(crate) fn damaged(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}
