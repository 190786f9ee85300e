//! Proves, at each start, that every table holds exactly the same flushes.
//!
//! `fjall` takes an unreadable spot in a journal for the journal's torn end, and silently drops the
//! rest. One table may by then have been written out further than another, or a later journal may
//! follow the gap. So each flush removes the previous flush's marker from every table and adds its
//! own. Tables that differ then have different markers, and a gap leaves an old marker behind.
//!
//! A marker's value says how many tables are in use, so that a later version can add a table. That
//! table gets no marker until its first write, and so an older version can open the folder until then.

use std::io;
use std::ops::Bound;

use trunkline_database::{Database, Durability, Row, Write, damaged};

/// The state machine uses no key that starts with 0xff, and its scans stop before such keys.
const PREFIX: &[u8] = b"\xff\0";
const BEYOND: &[u8] = b"\xff\x01";

/// Every state uses this many tables at least. Their markers have an empty value.
const TABLE_COUNT_MIN: usize = 6;

/// The marker of the last flush.
pub(super) struct FlushMarker {
    /// 0 before the first flush.
    number: u64,
    table_count: usize,
}

impl FlushMarker {
    /// Reads the marker of a database that has `known_tables` tables.
    pub(super) fn verify(database: &Database, known_tables: usize) -> io::Result<Self> {
        let table_count = tables_in_use(database, known_tables)?;
        let first = markers_of(database, 0)?;
        let lost = || damaged("some of the state's writes are lost");
        for table in 1..known_tables {
            let expected = if table < table_count { &first[..] } else { &[] };
            if markers_of(database, table)? != expected {
                return Err(lost());
            }
        }
        let number = match &first[..] {
            [] => 0,
            [(key, _)] => u64::from_be_bytes(*key.last_chunk().ok_or_else(lost)?),
            _ => return Err(lost()),
        };
        Ok(FlushMarker { number, table_count })
    }

    /// How many tables are in use. The others are empty.
    pub(super) fn table_count(&self) -> usize {
        self.table_count
    }

    /// Makes the writes durable, under the next marker.
    pub(super) fn commit(&mut self, database: &Database, writes: &[Write<'_>]) -> io::Result<()> {
        let (old, new) = (key(self.number), key(self.number + 1));
        self.number += 1;
        self.table_count =
            writes.iter().map(|(table, ..)| table + 1).fold(self.table_count, usize::max);
        let count = [u8::try_from(self.table_count).expect("there are only a few tables")];
        let value = if self.table_count > TABLE_COUNT_MIN { &count[..] } else { &[] };
        let markers = (0..self.table_count)
            .flat_map(|table| [(table, &old[..], None), (table, &new[..], Some(value))]);
        database.commit(&mut writes.iter().copied().chain(markers), Durability::Synced)
    }
}

/// How many tables the state uses. This reads only the first table.
pub(super) fn tables_in_use(database: &Database, known_tables: usize) -> io::Result<usize> {
    let stated = markers_of(database, 0)?.last().and_then(|(_, value)| value.first().copied());
    let table_count = stated.map_or(TABLE_COUNT_MIN, usize::from).max(TABLE_COUNT_MIN);
    if table_count > known_tables {
        let message = "the state has a table that this version lacks; upgrade this replica";
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    Ok(table_count)
}

fn markers_of(database: &Database, table: usize) -> io::Result<Vec<Row>> {
    database.scan(table, (Bound::Included(PREFIX), Bound::Excluded(BEYOND))).collect()
}

fn key(number: u64) -> Vec<u8> {
    [PREFIX, &number.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use trunkline_database::{DiskFolder, TableOptions};

    use super::*;

    fn open(folder: &Path, table_count: usize) -> Database {
        let table = |number| TableOptions { name: format!("t{number}"), has_large_values: false };
        let folder = DiskFolder::new(folder.into(), (0..table_count).map(table).collect());
        Database::open(&folder, 0).unwrap()
    }

    fn write(database: &Database, write: Write<'_>) {
        database.commit(&mut [write].into_iter(), Durability::Synced).unwrap();
    }

    #[test]
    fn a_table_that_is_ahead_and_a_gap_are_both_damage() {
        let folder = tempfile::tempdir().unwrap();
        let database = open(folder.path(), 7);
        FlushMarker::verify(&database, 7).unwrap().commit(&database, &[]).unwrap();
        assert_eq!(FlushMarker::verify(&database, 7).unwrap().number, 1);

        for table in [1, 6] {
            write(&database, (table, &key(2), Some(&[])));
            assert!(FlushMarker::verify(&database, 7).is_err());
            write(&database, (table, &key(2), None));
        }
        FlushMarker { number: 2, table_count: 6 }.commit(&database, &[]).unwrap();
        assert!(FlushMarker::verify(&database, 7).is_err());
    }

    #[test]
    fn a_new_table_shuts_out_older_versions_and_is_guarded_only_from_its_first_write() {
        let folder = tempfile::tempdir().unwrap();
        let flush = |known_tables, table| {
            let database = open(folder.path(), known_tables);
            let mut marker = FlushMarker::verify(&database, known_tables)?;
            marker.commit(&database, &[(table, b"key", Some(b"value"))])?;
            io::Result::Ok(marker.table_count())
        };
        for known_tables in [6, 7, 6] {
            assert_eq!(flush(known_tables, 1).unwrap(), 6);
        }
        assert_eq!([flush(7, 6).unwrap(), flush(7, 1).unwrap()], [7, 7]);
        assert_eq!(flush(6, 1).unwrap_err().kind(), io::ErrorKind::Unsupported);

        write(&open(folder.path(), 7), (6, &key(5), None));
        assert_eq!(flush(7, 1).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
