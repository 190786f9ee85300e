//! The places that hold backups of this trunk, and how many purges each has carried out.
//!
//! Any reader can make a backup, so any token can add a place. The number of rows is bounded all the same,
//! and no backup is ever refused for that: all further places share one row, which stays at the least
//! that any of them has reported.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_protocol::{BackupPlace, PlaceId};

use crate::tables::read;
use crate::transaction::Transaction;
use crate::{Table, Tables};

/// From this level on, the state records the places of backups, and the audit stream can have a gap.
pub const BACKUP_PLACES_FEATURE_LEVEL: u32 = 7;

const KEY: &[u8] = b"backup-places";
/// The status of each purge may name every place.
const PLACES_MAX: usize = 64;
const FURTHER_PLACES: PlaceId = PlaceId(0);

/// What a place has confirmed.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct PlaceRecord {
    /// The place.
    #[n(0)]
    pub place: BackupPlace,
    /// How many tombstones it holds without their objects, counted in the order of the log.
    #[n(1)]
    pub erased_count: u64,
}

/// Every place that has not been forgotten.
pub fn backup_places(tables: &dyn Tables) -> io::Result<Vec<PlaceRecord>> {
    Ok(read(tables, Table::Metadata, KEY)?.unwrap_or_default())
}

impl PlaceRecord {
    /// Adds this report to `known`, and tells whether that has changed anything.
    pub fn add_to(&self, known: &mut Vec<PlaceRecord>) -> bool {
        let row_of = |id| known.iter().position(|row| row.place.id == id);
        let (at, erased_count) = match (row_of(self.place.id), row_of(FURTHER_PLACES)) {
            (Some(at), further) if Some(at) != further => {
                (at, self.erased_count.max(known[at].erased_count))
            }
            (None, _) if known.len() < PLACES_MAX => {
                known.push(self.clone());
                return true;
            }
            (_, Some(at)) => (at, self.erased_count.min(known[at].erased_count)),
            (_, None) => {
                let location = format!("the places beyond the first {PLACES_MAX}");
                let place = BackupPlace::new(FURTHER_PLACES, &location);
                known.push(PlaceRecord { place, erased_count: self.erased_count });
                return true;
            }
        };
        std::mem::replace(&mut known[at].erased_count, erased_count) != erased_count
    }
}

pub(crate) fn record(state: &mut Transaction<'_>, report: &PlaceRecord) -> io::Result<()> {
    let mut places = backup_places(state)?;
    report.add_to(&mut places);
    state.put(Table::Metadata, KEY, &places);
    Ok(())
}

pub(crate) fn forget(state: &mut Transaction<'_>, id: PlaceId) -> io::Result<()> {
    let mut places = backup_places(state)?;
    places.retain(|row| row.place.id != id);
    state.put(Table::Metadata, KEY, &places);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(id: u64, erased_count: u64) -> PlaceRecord {
        PlaceRecord { place: BackupPlace::new(PlaceId(id), "/safe"), erased_count }
    }

    #[test]
    fn a_late_report_takes_no_confirmation_back() {
        let mut known = vec![report(1, 2)];
        assert!(!report(1, 1).add_to(&mut known));
        assert!(report(1, 3).add_to(&mut known));
        assert_eq!(known, [report(1, 3)]);
    }

    #[test]
    fn no_place_beyond_the_bound_confirms_for_another() {
        let mut known = Vec::new();
        (1..=1000).for_each(|id| _ = report(id, 1).add_to(&mut known));
        for id in [1000, 0] {
            assert!(!report(id, 2).add_to(&mut known));
        }
        assert_eq!((known.len(), known[PLACES_MAX].erased_count), (PLACES_MAX + 1, 1));
    }
}
