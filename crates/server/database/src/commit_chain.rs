//! Proves, at each start, that a database has lost none but its newest commits.
//!
//! An engine replays whatever journals it finds. So commits in the middle are missing if an older copy of
//! its folder was laid over the newer files, or if a journal that is not the last one is damaged. Each
//! commit therefore removes the marker of the commit before it and adds its own, and a gap leaves an old
//! marker behind. The first commit also adds a marker that stays,
//! so that a gap at the very start shows too.

use std::io;
use std::ops::Bound;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use parking_lot::Mutex;

use crate::{Durability, Engine, Keys, Row, Rows, Write, damaged};

const TABLE: usize = 0;
const PREFIX: &[u8] = b"\xff\xff";

/// An engine that adds a marker to each commit.
pub(crate) struct CommitChain {
    engine: Box<dyn Engine>,
    /// Held during a commit, so that the markers reach the journal in order.
    commit_count: Mutex<u64>,
}

impl CommitChain {
    pub(crate) fn verify(engine: Box<dyn Engine>) -> io::Result<Self> {
        let (first, last) = (marker(0), marker(u64::MAX));
        let rows = engine.scan(TABLE, (Bound::Included(&first), Bound::Included(&last)));
        let number = |(key, _): Row| key.last_chunk().map_or(0, |it| u64::from_be_bytes(*it));
        let numbers = rows.map(|row| row.map(number)).collect::<io::Result<Vec<_>>>()?;
        let commit_count = match numbers[..] {
            [] => 0,
            [0, newest] => newest,
            _ => return Err(damaged("some of its older commits are lost")),
        };
        Ok(CommitChain { engine, commit_count: Mutex::new(commit_count) })
    }
}

fn marker(number: u64) -> Vec<u8> {
    [PREFIX, &number.to_be_bytes()].concat()
}

#[async_trait]
impl Engine for CommitChain {
    fn get(&self, table: usize, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.engine.get(table, key)
    }

    fn scan(&self, table: usize, keys: Keys<'_>) -> Rows {
        self.engine.scan(table, keys)
    }

    fn commit(
        &self,
        writes: &mut dyn Iterator<Item = Write<'_>>,
        durability: Durability,
    ) -> io::Result<()> {
        let mut count = self.commit_count.lock();
        let (old, new) = (marker(*count), marker(*count + 1));
        let mut writes = Vec::from_iter(writes);
        writes.push((TABLE, &old, (*count == 0).then_some(&[])));
        writes.push((TABLE, &new, Some(&[])));
        self.engine.commit(&mut writes.into_iter(), durability)?;
        *count += 1;
        Ok(())
    }

    async fn fill(&self, table: usize, rows: BoxStream<'_, io::Result<Row>>) -> io::Result<()> {
        self.engine.fill(table, rows).await
    }

    fn is_on_disk(&self) -> bool {
        self.engine.is_on_disk()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Database, DiskFolder, TableOptions};

    /// Replays every subset of four commits, as an engine would that had lost the others.
    #[test]
    fn only_the_loss_of_the_newest_commits_is_accepted() {
        let root = tempfile::tempdir().unwrap();
        let table = TableOptions { name: "rows".into(), has_large_values: false };
        let folder = DiskFolder::new(root.path().into(), vec![table]);
        let (whole, mut states) = (Database::open_chained(&folder, 16).unwrap(), vec![Vec::new()]);
        for _ in 0..4 {
            whole.commit(&mut [].into_iter(), Durability::Unsynced).unwrap();
            let rows = whole.scan(TABLE, (Bound::Unbounded, Bound::Unbounded));
            states.push(rows.map(|row| row.unwrap().0).collect());
        }
        for kept in 0..16_u64 {
            let engine = folder.open(kept).unwrap();
            for commit in (0..4).filter(|commit| kept >> commit & 1 == 1) {
                let (before, after) = (&states[commit], &states[commit + 1]);
                let keys = before.iter().chain(after);
                let mut writes = keys
                    .filter(|key| before.contains(key) != after.contains(key))
                    .map(|key| (TABLE, &key[..], after.contains(key).then_some(&[][..])));
                engine.commit(&mut writes, Durability::Unsynced).unwrap();
            }
            assert_eq!(
                CommitChain::verify(engine).is_ok(),
                (kept + 1).is_power_of_two(),
                "{kept:b}"
            );
        }
    }
}
