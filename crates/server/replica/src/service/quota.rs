//! Charges what a caller stores to its daily quota, and records the count in the log.
//!
//! The count is recorded in parts, so nearly every request needs no log entry for it.

use std::sync::atomic::{AtomicU64, Ordering};

use tokio::task::JoinHandle;
use trunkline_admission::{Budget, QuotaPurpose, UnrecordedQuota};
use trunkline_protocol::Result;
use trunkline_state::{Command, QuotaUse};

use super::Replica;

/// Quota that a request has spent. Dropping it refunds the part that was not kept.
pub(super) struct QuotaCharge {
    replica: Replica,
    pub(super) budget: Budget,
    spent_bytes: u64,
    kept_bytes: AtomicU64,
}

impl QuotaCharge {
    pub(super) fn spend(
        replica: &Replica,
        budget: &Budget,
        purpose: QuotaPurpose,
        bytes: u64,
    ) -> Result<Self> {
        budget.spend_quota(purpose, bytes, replica.state.quota_bytes_of(budget.caller()))?;
        let (replica, budget) = (replica.clone(), budget.clone());
        Ok(QuotaCharge { replica, budget, spent_bytes: bytes, kept_bytes: 0.into() })
    }

    pub(super) fn keep(&self, bytes: u64) {
        self.kept_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    /// Undoes [`Self::keep`].
    pub(super) fn refund(&self, bytes: u64) {
        self.kept_bytes.fetch_sub(bytes, Ordering::Relaxed);
    }

    /// Like dropping it, but waits for the log if the count is due to be recorded.
    pub(super) async fn finish(mut self) {
        if let Some(recording) = self.settle() {
            let _ = recording.await;
        }
    }

    fn settle(&mut self) -> Option<JoinHandle<()>> {
        let spent = Some(std::mem::take(&mut self.spent_bytes)).filter(|bytes| *bytes > 0)?;
        let kept = spent.min(*self.kept_bytes.get_mut());
        let amount = self.budget.settle_quota(kept, spent - kept)?;
        Some(tokio::spawn(record(self.replica.clone(), self.budget.clone(), amount)))
    }
}

impl Drop for QuotaCharge {
    fn drop(&mut self) {
        self.settle();
    }
}

async fn record(replica: Replica, budget: Budget, amount: UnrecordedQuota) {
    let UnrecordedQuota { bytes, bytes_per_day } = amount;
    let (account, time) = (budget.caller().to_string(), trunkline_auth::now());
    // The count tells this replica's amounts apart, and the time tells its runs apart.
    static COUNT: AtomicU64 = AtomicU64::new(0);
    let origin = format!("{} {} {}", replica.name, time.0, COUNT.fetch_add(1, Ordering::Relaxed));
    let id = u64::from_le_bytes(blake3::hash(origin.as_bytes()).as_bytes().as_chunks().0[0]);
    let added = QuotaUse { account, bytes, bytes_per_day, time };
    if replica.propose(Command::RecordQuotaUse { id, added }.encode()).await.is_err() {
        budget.record_quota_later(amount);
    }
}
