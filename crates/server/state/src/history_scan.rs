//! Reads many consecutive lands in one pass, which is several times faster than a lookup for each.

use std::io;

use trunkline_model::{Change, Seq};

use crate::history::page_key;
use crate::tables::decode;
use crate::{KeyRange, LandRecord, Table, Tables};

/// Gives `visit` each page of the file lists of the lands after `after` and up to `through`, in order.
/// A land without changes has one empty page.
pub fn scan_lands(
    tables: &dyn Tables,
    after: Seq,
    through: Seq,
    mut visit: impl FnMut(&LandRecord, Vec<Change>) -> io::Result<()>,
) -> io::Result<()> {
    let [start, end] = [after, through].map(|seq| seq.next().0.to_be_bytes());
    let mut rows = tables.scan(Table::History, &KeyRange::between(&start, &end));
    for seq in (after.0 + 1..=through.0).map(Seq) {
        // A land's pages follow its record.
        let mut next_value = |expected_key: &[u8]| match rows.next().transpose()? {
            Some((key, value)) if key == expected_key => Ok(value),
            _ => Err(io::Error::other(format!("this replica does not hold land {seq}"))),
        };
        let land: LandRecord = decode(&next_value(&seq.0.to_be_bytes())?)?;
        if land.change_count == 0 {
            visit(&land, Vec::new())?;
            continue;
        }
        for page in 0..=land.page_ends.len() {
            visit(&land, decode(&next_value(&page_key(seq, page))?)?)?;
        }
    }
    Ok(())
}
