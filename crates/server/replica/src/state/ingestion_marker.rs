//! Proves, at each start, that the table of contents is not older than the other tables.
//!
//! Contents are ingested, so they bypass the journal. A [flush marker](super::flush_marker) is
//! replayed from the journal, and so appears even in a table whose newest files are gone. Each
//! ingestion therefore ends with a numbered row, and the commit that follows records the same
//! number. A higher number in the table only means that a crash came between the two.

use std::io;

use trunkline_database::{Database, Write, damaged};
use trunkline_state::Table;

/// The key in both tables. It sorts after every key of the state machine and every flush marker.
const KEY: &[u8] = b"\xff\x02";

/// The number of the last ingestion, in big-endian order.
pub(super) struct IngestionMarker([u8; 8]);

impl IngestionMarker {
    pub(super) fn verify(database: &Database) -> io::Result<Self> {
        let read = |table: Table| match database.get(table as usize, KEY)? {
            Some(number) => number[..].try_into().map_err(damaged),
            None => Ok([0; 8]),
        };
        let ingested = read(Table::Contents)?;
        if ingested < read(Table::Metadata)? {
            return Err(damaged("some of the state's contents are lost"));
        }
        Ok(IngestionMarker(ingested))
    }

    /// Ingests sorted contents, and returns the write that the flush must commit.
    pub(super) fn ingest(
        &mut self,
        database: &Database,
        contents: &[(&[u8], &[u8])],
    ) -> io::Result<Write<'_>> {
        self.0 = (u64::from_be_bytes(self.0) + 1).to_be_bytes();
        database.ingest(Table::Contents as usize, &[contents, &[(KEY, &self.0)]].concat())?;
        Ok((Table::Metadata as usize, KEY, Some(&self.0)))
    }
}
