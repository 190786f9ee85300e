//! Replays the trunk's lands from a backup, in two steps that can run side by side.
//!
//! The first step checks that the changes fit, and keeps the path index in memory. So a row is stored once,
//! and not once for each land that touches it. The second step appends the lands. Together they write the
//! rows that the land rule would. The state's digest covers only the second step, which implies the first.

use std::io;

use trunkline_model::{Changeset, ChangesetId, Seq};

use crate::index::LoadedRows;
use crate::transaction::Transaction;
use crate::{Applied, PreparedLand, Tables, Tip, TokenId, Writes, history, policies};

/// The rows of the path index that the replayed lands have changed, and that are not stored yet.
pub struct ReplayedIndex {
    rows: LoadedRows,
    head: Seq,
}

/// Consecutive lands that a [`ReplayedIndex`] has taken.
pub struct IndexedStack {
    parent: ChangesetId,
    land: PreparedLand,
}

impl ReplayedIndex {
    /// Begins with the land that follows `head`.
    pub fn after(head: Seq) -> Self {
        ReplayedIndex { rows: LoadedRows::default(), head }
    }

    /// Takes the next one or more lands. No limit applies, since they have landed before.
    pub fn add(&mut self, tables: &dyn Tables, stack: Vec<Changeset>) -> io::Result<IndexedStack> {
        let (parent, token) = (stack[0].parent, TokenId::new(stack[0].header.landed_by.clone(), 0));
        let prepare = |changeset: Changeset| history::prepare(changeset.header, &changeset.changes);
        let land = PreparedLand::new(token, self.head, stack.into_iter().map(prepare).collect());
        self.rows.load_next(tables, &land)?;
        if let Some(misfit) = self.rows.make_changes(self.head)? {
            return Err(wrong_lands(self.head, &misfit.to_string()));
        }
        self.head.0 += land.stack.len() as u64;
        Ok(IndexedStack { parent, land })
    }

    /// How many rows are in memory.
    pub fn row_count(&self) -> usize {
        self.rows.count()
    }

    /// Empties the memory. Make all of these writes before the next [`Self::add`].
    pub fn take_writes(&mut self) -> impl Iterator<Item = Writes> {
        std::mem::take(&mut self.rows).into_writes()
    }
}

impl IndexedStack {
    /// The feature level that the state must have before [`Self::apply`].
    pub fn feature_level(&self) -> u32 {
        self.land.feature_level()
    }

    /// Appends the lands to the trunk. Each met the policies when it first landed.
    pub fn apply(self, tables: &dyn Tables) -> io::Result<Applied> {
        let (mut state, base) = (Transaction::begin(tables)?, self.land.base);
        let tip = Tip::above(&state, &state.info, base)?.ok();
        let tip = tip.filter(|tip| (tip.head, tip.head_id) == (base, self.parent));
        let mut tip = tip.ok_or_else(|| wrong_lands(base, "they do not follow it"))?;
        for changeset in self.land.stack {
            if history::find_change(&state, None, &changeset.header.change_id)?.is_some() {
                return Err(wrong_lands(base, "a change id is used twice"));
            }
            policies::enact(&mut state, &changeset.header)?;
            history::append(&mut state, &mut tip, changeset)?;
        }
        state.end_command();
        Ok(Applied::of(state, Vec::new()))
    }
}

fn wrong_lands(base: Seq, why: &str) -> io::Error {
    io::Error::other(format!("the changesets after land {base} are wrong: {why}"))
}
