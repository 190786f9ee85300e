//! Replays a backup's lands. One thread reads and hashes them, one applies them, and one flushes.

use std::io;
use std::iter::{self, Peekable};
use std::sync::mpsc::sync_channel;

use bytes::Bytes;
use trunkline_model::{Changeset, ChangesetId, Extensions, Seq};
use trunkline_state::{Command, DRAFTS_FEATURE_LEVEL, EntryHeader, HistoryItem, Proposal};

use super::State;
use super::limits::FLUSH_EARLY_BYTES;

/// A batch lands as one stack, which reads and writes the index row of each folder only once. It ends at
/// this weight. Each land and each path weighs 1, and so does each 100 bytes of a header.
/// The state's digest depends on this limit, and all first replicas must have the same digest.
const BATCH_WEIGHT: usize = 16_384;

/// Consecutive lands, of which only the last may change a policy.
struct LandBatch {
    parent: ChangesetId,
    last: Seq,
    entry: Bytes,
    changes_a_policy: bool,
}

impl LandBatch {
    fn next(lands: &mut impl Iterator<Item = Changeset>, head: &mut Seq) -> Option<Self> {
        let (mut stack, mut weight, mut changes_a_policy) = (Vec::new(), 0, false);
        while !changes_a_policy
            && weight < BATCH_WEIGHT
            && let Some(land) = lands.next()
        {
            changes_a_policy = land.header.extensions.get(Extensions::POLICY_EDITS).is_some();
            weight += 1 + land.changes.len() + land.header.variable_bytes() / 100;
            stack.push(land);
        }
        let (parent, base) = (stack.first()?.parent, *head);
        head.0 += stack.len() as u64;
        Some(LandBatch {
            parent,
            last: *head,
            entry: Proposal::restore_stack_entry(base, stack),
            changes_a_policy,
        })
    }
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
        let mut head = self.info().head;
        let ((batch_sender, batches), (flush_sender, flushes)) = (sync_channel(0), sync_channel(0));
        let live = &self.live()?;
        std::thread::scope(|scope| {
            // The state remembers a failed flush, and the next batch reports it.
            scope.spawn(move || flushes.iter().try_for_each(|()| live.flush()));
            let applying = scope.spawn(move || {
                for batch in batches {
                    self.restore_batch(batch)?;
                    if live.unflushed_bytes() > FLUSH_EARLY_BYTES {
                        let _ = flush_sender.try_send(());
                    }
                }
                Ok(())
            });
            // Sending fails only if applying has failed.
            let _ = iter::from_fn(|| LandBatch::next(&mut lands, &mut head))
                .try_for_each(move |batch| batch_sender.send(batch));
            applying.join().expect("applying does not panic")
        })
    }

    fn restore_batch(&self, batch: LandBatch) -> io::Result<()> {
        let before = self.info();
        let (first, last) = (before.head.next(), batch.last);
        let refused =
            |why: &str| io::Error::other(format!("changesets {first} to {last} are wrong: {why}"));
        if batch.parent != before.head_id {
            return Err(refused("they do not follow the one before"));
        }
        if before.feature_level < DRAFTS_FEATURE_LEVEL && batch.changes_a_policy {
            self.apply_batch(&[Command::RaiseFeatureLevel(DRAFTS_FEATURE_LEVEL).encode()], None)?;
        }
        // Each changeset met the policies when it first landed.
        let entry = EntryHeader::judged_by(&batch.entry, before.policy_version)?;
        if let Some(Err(refusal)) = self.apply_batch(&[entry], None)?.pop() {
            return Err(refused(&refusal.to_string()));
        }
        if self.info().head != last {
            return Err(refused("a change id is used twice"));
        }
        Ok(())
    }
}
