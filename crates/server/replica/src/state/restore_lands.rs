//! Replays a backup's lands. One thread reads them, one indexes their paths, one appends them, and one flushes.

use std::io;
use std::iter::{self, Peekable};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use trunkline_model::Changeset;
use trunkline_state::{Command, HistoryItem, IndexedStack, ReplayedIndex};

use super::limits::{FLUSH_EARLY_BYTES, REPLAYED_INDEX_ROWS_MAX};
use super::live::ApplyingTables;
use super::{LiveState, State};

/// A stack ends at this weight. Each land and each path weighs 1, and so does each 100 bytes of a header.
/// The state's digest depends on this limit, and all first replicas must have the same digest.
const STACK_WEIGHT: usize = 16_384;

fn next_stack(lands: &mut impl Iterator<Item = Changeset>) -> Option<Vec<Changeset>> {
    let (mut stack, mut weight) = (Vec::new(), 0);
    while weight < STACK_WEIGHT
        && let Some(land) = lands.next()
    {
        weight += 1 + land.changes.len() + land.header.variable_bytes() / 100;
        stack.push(land);
    }
    (!stack.is_empty()).then_some(stack)
}

impl State {
    /// Lands `first`, and the lands with which `history` goes on.
    pub(super) fn restore_lands(
        &self,
        first: Changeset,
        history: &mut Peekable<impl Iterator<Item = io::Result<HistoryItem>>>,
    ) -> io::Result<()> {
        let next_land = || match history.next_if(|item| matches!(item, Ok(HistoryItem::Land(_))))? {
            Ok(HistoryItem::Land(changeset)) => Some(changeset),
            _ => None,
        };
        let mut lands = iter::once(first).chain(iter::from_fn(next_land));
        let (stack_sender, stacks) = sync_channel(1);
        let (indexed_sender, indexed_stacks) = sync_channel(1);
        let (flush_sender, flushes) = sync_channel(0);
        let (live, index) = (&self.live()?, ReplayedIndex::after(self.info().head));
        std::thread::scope(|scope| {
            // The state remembers a failed flush, and the next stack reports it.
            scope.spawn(move || flushes.iter().try_for_each(|()| live.flush()));
            let indexing = scope.spawn(move || index_paths(live, index, stacks, indexed_sender));
            let appending = scope.spawn(move || {
                for stack in indexed_stacks {
                    self.append_stack(stack)?;
                    if live.unflushed_bytes() > FLUSH_EARLY_BYTES {
                        let _ = flush_sender.try_send(());
                    }
                }
                Ok(())
            });
            // Sending fails only if a later step has failed.
            let _ = iter::from_fn(|| next_stack(&mut lands))
                .try_for_each(move |stack| stack_sender.send(stack));
            [indexing, appending]
                .into_iter()
                .try_for_each(|step| step.join().expect("replaying does not panic"))
        })
    }

    fn append_stack(&self, stack: IndexedStack) -> io::Result<()> {
        if self.info().feature_level < stack.feature_level() {
            self.apply_batch(&[Command::RaiseFeatureLevel(stack.feature_level()).encode()], None)?;
        }
        self.apply_with(None, |live| stack.apply(&ApplyingTables(live))).map(drop)
    }
}

fn index_paths(
    live: &LiveState,
    mut index: ReplayedIndex,
    stacks: Receiver<Vec<Changeset>>,
    next_step: SyncSender<IndexedStack>,
) -> io::Result<()> {
    let store = |writes| {
        live.write(writes);
        live.flush()
    };
    for stack in stacks {
        if next_step.send(index.add(live, stack)?).is_err() {
            return Ok(());
        }
        if index.row_count() > REPLAYED_INDEX_ROWS_MAX {
            index.take_writes().try_for_each(store)?;
        }
    }
    index.take_writes().try_for_each(store)
}
