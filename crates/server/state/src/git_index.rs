//! The rows of the [Git index](trunkline_protocol::GitIndexRequest).
//!
//! A land brings about 20 Git objects, and a row for each would cost more than the land itself. So the
//! objects of a page whose fingerprints start alike share a row, and a search reads that row of every page.

use std::collections::BTreeSet;
use std::io;

use trunkline_protocol::{GitIndexPage, IndexedCommit};

use crate::tables::{decode, read};
use crate::transaction::Transaction;
use crate::{KeyRange, LandRecord, Table, Tables};

const EPOCH_KEY: &[u8] = b"git-index/epoch";
const TIP_PREFIX: &[u8] = b"git-index/t";
const COMMIT_PREFIX: &[u8] = b"git-index/c";
const OBJECTS_PREFIX: &[u8] = b"git-index/o";
/// A file or a tree may be written again and again, and any one of those commits will do. A search gives
/// several, because two objects can share a fingerprint and a short id can be ambiguous.
const MAIN_MATCHES_MAX: usize = 4;

fn tip_key(position: u64) -> Vec<u8> {
    [TIP_PREFIX, &(position >> IndexedCommit::HEIGHT_BITS).to_be_bytes()].concat()
}

fn commit_key(position: u64) -> Vec<u8> {
    [COMMIT_PREFIX, &position.to_be_bytes()].concat()
}

/// How often the index has been emptied.
pub fn epoch(tables: &dyn Tables) -> io::Result<u64> {
    Ok(read(tables, Table::Metadata, EPOCH_KEY)?.unwrap_or(0))
}

/// The position of the newest commit of `main` and of each branch, sorted.
pub fn tips(tables: &dyn Tables) -> io::Result<Vec<u64>> {
    tables.scan(Table::Metadata, &KeyRange::prefix(TIP_PREFIX)).map(|row| decode(&row?.1)).collect()
}

/// The commit at a position. Beyond its branch's tip, it may be left over from an earlier epoch.
pub fn commit(tables: &dyn Tables, position: u64) -> io::Result<Option<IndexedCommit>> {
    read(tables, Table::Metadata, &commit_key(position))
}

/// The positions of commits that brought an object with a fingerprint in one of these ranges.
pub fn find(tables: &dyn Tables, mut ranges: Vec<(u64, u64)>) -> io::Result<Vec<u64>> {
    let mut positions = BTreeSet::new();
    ranges.sort_unstable();
    for ranges in ranges.chunk_by(|one, other| one.0 >> 32 == other.0 >> 32) {
        let shared = &ranges[0].0.to_be_bytes()[2..4];
        let mut match_counts = vec![0; ranges.len()];
        for row in
            tables.scan(Table::Metadata, &KeyRange::prefix(&[OBJECTS_PREFIX, shared].concat()))
        {
            let (key, objects) = row?;
            let first = key[OBJECTS_PREFIX.len() + shared.len()..].first_chunk().copied();
            let first = first.map_or(0, u64::from_be_bytes);
            for &[rest @ .., high, low] in objects.as_chunks::<6>().0 {
                let fingerprint = ranges[0].0 >> 32 << 32 | u64::from(u32::from_be_bytes(rest));
                let range = ranges.partition_point(|(_, last)| *last < fingerprint);
                if ranges.get(range).is_none_or(|(least, _)| fingerprint < *least) {
                    continue;
                }
                match_counts[range] += 1;
                // One commit can be on any number of branches, and each of them matters.
                if match_counts[range] <= MAIN_MATCHES_MAX
                    || first >> IndexedCommit::HEIGHT_BITS > 0
                {
                    positions.insert(first.saturating_add(u16::from_be_bytes([high, low]).into()));
                }
            }
        }
    }
    Ok(positions.into_iter().collect())
}

pub(crate) fn add(state: &mut Transaction<'_>, page: &GitIndexPage) -> io::Result<()> {
    let GitIndexPage { first, land: (seq, land), part, .. } = *page;
    let is_next = match read::<u64>(state, Table::Metadata, &tip_key(first))? {
        Some(tip) => tip.checked_add(1) == Some(first),
        None => first == 1 || first >> IndexedCommit::HEIGHT_BITS > 0,
    };
    let has_landed = LandRecord::read(state, seq)?.is_some_and(|record| record.id == land);
    if !is_next || !has_landed || page.epoch != epoch(state)? {
        return Ok(());
    }
    for objects in page.objects.chunk_by(|one, other| one >> 48 == other >> 48) {
        let shared = &objects[0].to_be_bytes()[..2];
        let key = [OBJECTS_PREFIX, shared, &first.to_be_bytes(), &part.to_be_bytes()].concat();
        let rests = objects.iter().flat_map(|object| object.to_be_bytes().into_iter().skip(2));
        state.set(Table::Metadata, &key, Some(rests.collect()));
    }
    for (position, commit) in (first..=u64::MAX).zip(&page.commits) {
        state.put(Table::Metadata, &commit_key(position), commit);
        state.put(Table::Metadata, &tip_key(first), &position);
    }
    Ok(())
}

/// Only the tips are removed. The next pages overwrite the other rows.
pub(crate) fn clear(state: &mut Transaction<'_>, wrong_epoch: u64) -> io::Result<()> {
    if epoch(state)? == wrong_epoch {
        for tip in tips(state)? {
            state.set(Table::Metadata, &tip_key(tip), None);
        }
        state.put(Table::Metadata, EPOCH_KEY, &(wrong_epoch + 1));
    }
    Ok(())
}
