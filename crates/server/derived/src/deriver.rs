//! What a kind of derived data must provide, and how its progress is recorded.

use std::io;

use trunkline_model::{Change, Seq};
use trunkline_state::{LandRecord, StateInfo};

use crate::checkpoints::Position;
use crate::cursor::{Cursor, Gap, Kind};
use crate::store::{Batch, KeySpace};

/// Computes one kind of derived data from landed changesets.
///
/// What the rows say must depend on history alone. After a crash the same lands are derived again, and
/// the new rows overwrite the old.
pub(crate) trait Deriver: Send + Sync {
    /// The name, version and key space.
    fn kind(&self) -> Kind;

    /// Whether the data at a checkpoint builds on the data at the one before, as a tree does.
    ///
    /// A fast-forward gives such a deriver all the skipped lands in a few derivations. Any other
    /// deriver sees those lands only later, when the gap is backfilled.
    fn is_cumulative(&self) -> bool {
        false
    }

    /// Starts on the lands that follow the checkpoint at `after`.
    fn begin(&self, rows: &KeySpace, after: Seq) -> io::Result<Box<dyn Derivation>>;
}

/// A deriver's work from one checkpoint to a later one. Its memory must stay bounded, however many
/// changes it is given. It may be dropped at any time.
pub(crate) trait Derivation: Send {
    /// Takes the next page of a land's file list. Lands and pages come in order, and a land with no
    /// changes has one empty page.
    fn add(&mut self, batch: &mut Batch, land: &LandRecord, page: Vec<Change>) -> io::Result<()>;

    /// Writes the remaining rows. They are committed with the cursor, or before it.
    fn finish(&mut self, _batch: &mut Batch, _checkpoint: Position) -> io::Result<()> {
        Ok(())
    }
}

/// How far one kind of data has been derived.
#[derive(Debug, Clone, Copy)]
pub struct Progress {
    pub(crate) kind: Kind,
    pub(crate) cursor: Cursor,
    /// The end of the last interval that was examined. It is past the newest checkpoint when the
    /// intervals in between were skipped.
    pub(crate) examined: Position,
    /// The store has no cursor of a readable version, so the key space may hold rows of another version.
    pub(crate) needs_reset: bool,
}

impl Progress {
    /// The progress that a stored cursor stands for.
    pub(crate) fn new(kind: Kind, stored: Option<Cursor>) -> Self {
        let readable = kind.oldest_version..=kind.version;
        let stored = stored.filter(|cursor| readable.contains(&cursor.version));
        let cursor = Cursor { version: kind.version, ..stored.unwrap_or_default() };
        Progress { kind, cursor, examined: cursor.newest, needs_reset: stored.is_none() }
    }

    /// The name of the kind.
    pub fn name(&self) -> &'static str {
        self.kind.name
    }

    /// The newest checkpoint that is derived.
    pub fn newest(&self) -> Seq {
        self.cursor.newest.seq
    }

    /// The older lands that are still to be backfilled.
    pub fn gap(&self) -> Option<Gap> {
        self.cursor.gap
    }

    /// Whether a state may have a checkpoint that is newer than [`Self::newest`].
    pub fn is_behind(&self, state: &StateInfo) -> bool {
        self.examined.is_behind(state.into())
    }
}
