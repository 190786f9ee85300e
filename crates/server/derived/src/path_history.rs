//! Derives, for each path and folder, the lands that touched it or anything beneath it.

use std::io;

use foldhash::HashMap;
use minicbor::{Decode, Encode};
use trunkline_model::{Change, RepoPath, Seq};
use trunkline_state::{LandRecord, PathKey, PathWalk};

use crate::checkpoints::Position;
use crate::cursor::Kind;
use crate::deriver::{Derivation, Deriver};
use crate::limits::PENDING_TOUCHES_MAX;
use crate::store::{Batch, KeySpace};

/// Version 1 has the same rows. But it was kept in a database that could lose some of them unnoticed.
pub(crate) const KIND: Kind = Kind::new("path_history", 2, b'h');

/// Consecutive lands in the history of one path. A path usually has one row for each checkpoint.
#[derive(Encode, Decode)]
struct HistoryRow {
    /// Oldest first, and never empty.
    #[n(0)]
    lands: Vec<Seq>,
}

/// A row is stored under its path and the first number that it lists.
fn row_key(path: PathKey, first: Seq) -> Vec<u8> {
    [&path.as_bytes()[..], &first.0.to_be_bytes()].concat()
}

/// The newest `limit` derived lands at or before `from` that touched `path`, newest first.
pub(crate) fn lands_touching(
    rows: &KeySpace,
    path: &RepoPath,
    from: Seq,
    limit: usize,
) -> io::Result<Vec<Seq>> {
    let [first, last] = [Seq::ZERO, from].map(|seq| row_key(PathKey::of(path), seq));
    let (mut rows, mut found) = (rows.scan_backward::<HistoryRow>(&first, &last)?, Vec::new());
    while found.len() < limit
        && let Some(row) = rows.next()
    {
        found.extend(row?.lands.into_iter().rev().filter(|seq| *seq <= from));
    }
    found.truncate(limit);
    Ok(found)
}

pub(crate) struct PathHistory;

impl Deriver for PathHistory {
    fn kind(&self) -> Kind {
        KIND
    }

    fn begin(&self, _: &KeySpace, _: Seq) -> io::Result<Box<dyn Derivation>> {
        Ok(Box::<HistoryBuilder>::default())
    }
}

#[derive(Default)]
struct HistoryBuilder {
    /// The land whose pages are arriving.
    land: Seq,
    /// Lasts through all pages of a land, so that each folder lists the land only once.
    walk: PathWalk,
    pending: HashMap<PathKey, Vec<Seq>>,
    pending_touches: usize,
}

impl Derivation for HistoryBuilder {
    fn add(&mut self, batch: &mut Batch, land: &LandRecord, page: Vec<Change>) -> io::Result<()> {
        assert!(land.seq >= self.land, "lands are derived in order");
        if land.seq != self.land {
            (self.land, self.walk) = (land.seq, PathWalk::default());
        }
        for change in &page {
            for (_, _, key) in self.walk.visit(change.path.as_bytes()) {
                self.pending.entry(key).or_default().push(land.seq);
                self.pending_touches += 1;
            }
            if self.pending_touches >= PENDING_TOUCHES_MAX {
                self.write_pending(batch)?;
            }
        }
        Ok(())
    }

    fn finish(&mut self, batch: &mut Batch, _: Position) -> io::Result<()> {
        self.write_pending(batch)
    }
}

impl HistoryBuilder {
    fn write_pending(&mut self, batch: &mut Batch) -> io::Result<()> {
        self.pending_touches = 0;
        for (path, lands) in self.pending.drain() {
            batch.put(&row_key(path, lands[0]), &HistoryRow { lands })?;
        }
        Ok(())
    }
}
