//! A daily quota for each caller, as a token bucket.
//!
//! A node counts by itself, so that no request waits for another node. It hands out what a caller has
//! used in parts, for a record that all replicas share, and never counts less than that record.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{CallerName, Refusal};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// Lands may go beyond the quota by one such part of it, so that a land can follow its uploads.
const LAND_OVERDRAFT_PARTS: u32 = 8;
/// Once a caller has used one such part of its quota, that amount is due to be recorded.
const RECORDED_PARTS: u64 = 1024;

/// What quota is spent on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum QuotaPurpose {
    /// Contents that are stored ahead of a land, and everything about drafts.
    Upload,
    /// A land's own log entries, with the contents that they carry.
    Land,
}

/// An amount of used quota that the replicas' shared record lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UnrecordedQuota {
    /// The amount.
    pub bytes: u64,
    /// The quota.
    pub bytes_per_day: u64,
}

/// Lets each caller spend a day's amount at once, and refills the amount over a day.
pub(crate) struct DailyQuota {
    per_day: u64,
    buckets: Mutex<HashMap<CallerName, Bucket>>,
}

struct Bucket {
    /// When the bucket will be full again.
    full_at: Instant,
    unrecorded_bytes: u64,
}

impl DailyQuota {
    pub(crate) fn new(per_day: u64) -> Self {
        DailyQuota { per_day, buckets: Mutex::default() }
    }

    /// Spends `amount`, if the caller has that much left. The shared record shows `recorded_bytes`.
    pub(crate) fn spend(
        &self,
        caller: &CallerName,
        purpose: QuotaPurpose,
        amount: u64,
        recorded_bytes: u64,
    ) -> Result<(), Refusal> {
        let bytes_per_day = self.per_day;
        if amount > bytes_per_day {
            return Err(Refusal::AboveQuota { bytes_per_day });
        }
        let (now, mut buckets) = (Instant::now(), self.buckets.lock());
        if buckets.len() == buckets.capacity() {
            buckets.retain(|_, bucket| bucket.full_at + DAY > now);
        }
        let bucket =
            buckets.entry(caller.clone()).or_insert(Bucket { full_at: now, unrecorded_bytes: 0 });
        let recorded = self.refill_time(recorded_bytes.min(bytes_per_day.saturating_mul(2)));
        let later = bucket.full_at.max(now + recorded) + self.refill_time(amount);
        let latest = match purpose {
            QuotaPurpose::Upload => now + DAY,
            QuotaPurpose::Land => now + DAY + DAY / LAND_OVERDRAFT_PARTS,
        };
        if later > latest {
            let wait_s = (later - latest).as_secs() as u32 + 1;
            return Err(Refusal::QuotaUsed { bytes_per_day, wait_s });
        }
        bucket.full_at = later;
        Ok(())
    }

    /// Divides what was spent into a part that is kept and a part that is given back. Returns an
    /// amount that is due to be recorded.
    pub(crate) fn settle(
        &self,
        caller: &CallerName,
        kept: u64,
        refunded: u64,
    ) -> Option<UnrecordedQuota> {
        let mut buckets = self.buckets.lock();
        let Bucket { full_at, unrecorded_bytes } = buckets.get_mut(caller)?;
        *full_at = full_at.checked_sub(self.refill_time(refunded)).unwrap_or_else(Instant::now);
        *unrecorded_bytes += kept;
        (*unrecorded_bytes > self.per_day / RECORDED_PARTS).then(|| UnrecordedQuota {
            bytes: std::mem::take(unrecorded_bytes),
            bytes_per_day: self.per_day,
        })
    }

    /// Takes back an amount that could not be recorded, and hands it out again with the next one.
    pub(crate) fn record_later(&self, caller: &CallerName, amount: UnrecordedQuota) {
        if let Some(bucket) = self.buckets.lock().get_mut(caller) {
            bucket.unrecorded_bytes += amount.bytes;
        }
    }

    fn refill_time(&self, amount: u64) -> Duration {
        DAY.mul_f64(amount as f64 / self.per_day.max(1) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_caller_has_its_own_quota_which_refills_over_a_day() {
        let (quota, ada) = (DailyQuota::new(1000), "ada".into());
        let upload = |caller, amount| quota.spend(caller, QuotaPurpose::Upload, amount, 0).is_ok();
        assert!(upload(&ada, 900) && !upload(&ada, 200) && upload(&ada, 99));
        let bob = "bob".into();
        assert!(upload(&bob, 1000));
        tokio::time::advance(DAY / 2).await;
        assert!(!upload(&ada, 600) && upload(&ada, 500));
    }

    #[tokio::test(start_paused = true)]
    async fn the_shared_record_counts_and_leaves_a_little_more_room_for_lands() {
        let (quota, ada) = (DailyQuota::new(1000), "ada".into());
        let spend = |purpose| quota.spend(&ada, purpose, 100, 950).is_ok();
        assert!(!spend(QuotaPurpose::Upload));
        assert!(spend(QuotaPurpose::Land) && !spend(QuotaPurpose::Land));
    }
}
