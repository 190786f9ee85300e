//! Proof, at each start, that every table holds exactly the same flushes.
//!
//! `fjall` takes an unreadable spot in a journal for its torn end, and drops the rest in silence.
//! One table may by then have been written out further than another, or a later journal may follow
//! the gap. So each flush removes the last one's seal from every table and adds its own: tables that
//! differ have different seals, and a gap leaves a seal behind.

use std::io;

use fjall::OwnedWriteBatch;

use crate::database::{Database, damaged, io_error};

/// No path holds NUL, no change id is other than UTF-8, and no other key starts this high.
const PREFIX: &[u8] = b"\xff\0";

/// The number of the last flush; 0 before the first.
pub(super) struct Seal(u64);

impl Seal {
    pub(super) fn verify(database: &Database) -> io::Result<Self> {
        let mut by_table = Vec::new();
        for keyspace in &database.keyspaces {
            let seals = keyspace.prefix(PREFIX).map(|row| row.key().map_err(io_error));
            by_table.push(seals.collect::<io::Result<Vec<_>>>()?);
        }
        by_table.dedup();
        let number = match &by_table[..] {
            [seals] if seals.is_empty() => Some(0),
            [seals] if seals.len() == 1 => seals[0].last_chunk().copied().map(u64::from_be_bytes),
            _ => None,
        };
        number.map(Seal).ok_or_else(|| damaged("some of the state's writes are lost"))
    }

    pub(super) fn renew(&mut self, database: &Database, batch: &mut OwnedWriteBatch) {
        let key = |number: u64| [PREFIX, &number.to_be_bytes()].concat();
        for keyspace in &database.keyspaces {
            batch.remove(keyspace, key(self.0));
            batch.insert(keyspace, key(self.0 + 1), []);
        }
        self.0 += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_is_ahead_and_a_gap_are_both_damage() {
        let folder = tempfile::tempdir().unwrap();
        let tables = ["a", "b"].map(|name| (name.to_owned(), Default::default()));
        let database = Database::open(folder.path(), 0, 1 << 20, tables).unwrap();
        let flush = |seal: &mut Seal| {
            let mut batch = database.engine.batch();
            seal.renew(&database, &mut batch);
            batch.commit().unwrap();
        };
        flush(&mut Seal::verify(&database).unwrap());
        assert_eq!(Seal::verify(&database).unwrap().0, 1);

        let stray = [PREFIX, &2u64.to_be_bytes()].concat();
        database.keyspaces[1].insert(&stray[..], []).unwrap();
        assert!(Seal::verify(&database).is_err());
        database.keyspaces[1].remove(stray).unwrap();
        flush(&mut Seal(2));
        assert!(Seal::verify(&database).is_err());
    }
}
