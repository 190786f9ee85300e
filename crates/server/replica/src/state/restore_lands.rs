//! Replays a backup's lands. One thread reads and hashes them, one applies them, and one flushes.

use std::io;
use std::iter::{self, Peekable};
use std::sync::mpsc::sync_channel;

use bytes::Bytes;
use trunkline_model::{Changeset, ChangesetId, Extensions, Seq};
use trunkline_state::{Command, DRAFTS_FEATURE_LEVEL, EntryHeader, HistoryItem, Proposal};

use super::State;
use super::limits::FLUSH_EARLY_BYTES;

const BATCH_BYTES: usize = 1 << 20;

/// Consecutive lands, of which only the last may change a policy.
struct LandBatch {
    parent: ChangesetId,
    entries: Vec<Bytes>,
    changes_a_policy: bool,
}

impl LandBatch {
    fn next(lands: &mut impl Iterator<Item = (u64, Changeset)>) -> Option<Self> {
        let (mut batch, mut bytes) = (None, 0);
        for (base, Changeset { parent, header, changes }) in lands {
            let batch = batch.get_or_insert(LandBatch {
                parent,
                entries: Vec::new(),
                changes_a_policy: false,
            });
            batch.changes_a_policy = header.extensions.get(Extensions::POLICY_EDITS).is_some();
            let entry = Proposal::restore_entry(Seq(base), header, &changes);
            bytes += entry.len();
            batch.entries.push(entry);
            if batch.changes_a_policy || bytes >= BATCH_BYTES {
                break;
            }
        }
        batch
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
        let lands = iter::once(first).chain(iter::from_fn(next_land));
        let mut lands = (self.info().head.0..).zip(lands);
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
            let _ = iter::from_fn(|| LandBatch::next(&mut lands))
                .try_for_each(move |batch| batch_sender.send(batch));
            applying.join().expect("applying does not panic")
        })
    }

    fn restore_batch(&self, batch: LandBatch) -> io::Result<()> {
        let before = self.info();
        let (first, last) = (before.head.0 + 1, before.head.0 + batch.entries.len() as u64);
        let refused = |seq, why: &str| io::Error::other(format!("changeset {seq} is wrong: {why}"));
        if batch.parent != before.head_id {
            return Err(refused(first, "it does not follow the one before"));
        }
        if before.feature_level < DRAFTS_FEATURE_LEVEL && batch.changes_a_policy {
            self.apply_batch(&[Command::RaiseFeatureLevel(DRAFTS_FEATURE_LEVEL).encode()], None)?;
        }
        // Each changeset met the policies when it first landed.
        let judged =
            batch.entries.iter().map(|entry| EntryHeader::judged_by(entry, before.policy_version));
        let replies = self.apply_batch(&judged.collect::<io::Result<Vec<_>>>()?, None)?;
        for (seq, reply) in (first..).zip(replies) {
            reply.map_err(|refusal| refused(seq, &refusal.to_string()))?;
        }
        if self.info().head.0 != last {
            return Err(refused(last, "its change id, or an earlier one, is used twice"));
        }
        Ok(())
    }
}
