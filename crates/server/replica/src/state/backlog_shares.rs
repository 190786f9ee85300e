//! Counts how much of the backlog each token has brought, so that no token can fill it.
//!
//! Every replica counts as it applies lands, so a token gains nothing by using several replicas. The
//! counts are only in memory. After a restart, the older part of the backlog belongs to nobody.

use std::collections::{HashMap, VecDeque};

use trunkline_state::{BatchNumber, QueuedBatch};

/// Small batches are counted together up to this size, which bounds the memory of the counts.
const RUN_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct BacklogShares {
    by_account: HashMap<String, Share>,
    stored_through: BatchNumber,
}

#[derive(Default)]
struct Share {
    bytes: u64,
    /// The last batch and the size of each run of batches, oldest first.
    runs: VecDeque<(BatchNumber, u64)>,
}

impl BacklogShares {
    pub(super) fn bytes_of(&self, account: &str) -> u64 {
        self.by_account.get(account).map_or(0, |share| share.bytes)
    }

    /// Adds new batches, and drops those that the blob store holds.
    pub(super) fn update(&mut self, queued: Vec<QueuedBatch>, stored_through: BatchNumber) {
        for QueuedBatch { account, number, bytes } in queued {
            let share = self.by_account.entry(account).or_default();
            share.bytes += bytes;
            match share.runs.back_mut() {
                Some(run) if run.1 < RUN_BYTES => *run = (number, run.1 + bytes),
                _ => share.runs.push_back((number, bytes)),
            }
        }
        if std::mem::replace(&mut self.stored_through, stored_through) == stored_through {
            return;
        }
        self.by_account.retain(|_, share| {
            while let Some(&(last, bytes)) = share.runs.front()
                && last <= stored_through
            {
                share.bytes -= bytes;
                share.runs.pop_front();
            }
            !share.runs.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_falls_as_its_batches_are_stored() {
        let batch = |account: &str, number| QueuedBatch {
            account: account.into(),
            number,
            bytes: RUN_BYTES,
        };
        let mut shares = BacklogShares::default();
        shares.update(vec![batch("ada", 1), batch("bob", 2), batch("ada", 3)], 0);
        assert_eq!(shares.bytes_of("ada"), 2 * RUN_BYTES);
        shares.update(Vec::new(), 2);
        assert_eq!((shares.bytes_of("ada"), shares.bytes_of("bob")), (RUN_BYTES, 0));
    }
}
