//! Does the slow part of a large land's verdict ahead of time, while other lands are being applied.
//!
//! Hashing the paths, reading their rows and making room for the new rows need no particular head. The
//! verdict reads again only the rows of the lands that came meanwhile, because nothing else changes the
//! path index. Its writes and its reply are the same with and without a preload.

use std::io;

use trunkline_model::{ChangesDigest, Seq};

use crate::index::LoadedRows;
use crate::{Command, LandRecord, PreparedLand, StateInfo, Tables, Tip, staging};

/// The index rows of one land, for [`apply_preloaded`](crate::apply_preloaded).
pub struct Preload {
    land: (Seq, Vec<ChangesDigest>),
    /// No row is older than this.
    tip: Tip,
    rows: LoadedRows,
}

fn base_and_digests(land: &PreparedLand) -> (Seq, Vec<ChangesDigest>) {
    (land.base, land.stack.iter().map(|changeset| changeset.digest).collect())
}

impl Preload {
    /// Loads the rows for the entry that will judge a land. The state may move forward meanwhile.
    /// Gives `None` if the land's base or one of its fragments is missing.
    pub fn for_entry(tables: &dyn Tables, entry: &[u8]) -> io::Result<Option<Self>> {
        let land = match Command::decode(entry)? {
            Command::Land { land, .. } => Some(land),
            Command::FinishLand { fragment, .. } => staging::join(tables, &fragment)?,
            _ => None,
        };
        let Some(land) = land else { return Ok(None) };
        let Ok(tip) = Tip::above(tables, &StateInfo::read(tables)?, land.base)? else {
            return Ok(None);
        };
        let rows = LoadedRows::load(tables, &land)?.with_room_for_writes();
        Ok(Some(Preload { land: base_and_digests(&land), tip, rows }))
    }

    pub(crate) fn is_for(&self, land: &PreparedLand) -> bool {
        self.land == base_and_digests(land)
    }

    /// The rows as they are at `tip`, unless loading them afresh is quicker.
    pub(crate) fn catch_up(
        mut self,
        tables: &dyn Tables,
        tip: Tip,
    ) -> io::Result<Option<LoadedRows>> {
        if tip.total_weight - self.tip.total_weight > self.rows.count() as u64 {
            return Ok(None);
        }
        for seq in self.tip.head.0 + 1..=tip.head.0 {
            self.rows.reload(tables, &LandRecord::read_existing(tables, Seq(seq))?)?;
        }
        Ok(Some(self.rows))
    }
}
