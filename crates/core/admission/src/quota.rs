//! A daily quota for each caller, as a token bucket.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{CallerName, Refusal};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Lets each caller spend a day's amount at once, and refills the amount over a day.
pub(crate) struct DailyQuota {
    per_day: u64,
    /// When each caller's bucket will be full again. A caller with a full bucket needs no entry.
    full_at: Mutex<HashMap<CallerName, Instant>>,
}

impl DailyQuota {
    pub(crate) fn new(per_day: u64) -> Self {
        DailyQuota { per_day, full_at: Mutex::default() }
    }

    /// Spends `amount`, if the caller has that much left.
    pub(crate) fn spend(&self, caller: &CallerName, amount: u64) -> Result<(), Refusal> {
        let bytes_per_day = self.per_day;
        if amount > bytes_per_day {
            return Err(Refusal::AboveQuota { bytes_per_day });
        }
        let (now, mut full_at) = (Instant::now(), self.full_at.lock());
        if full_at.len() == full_at.capacity() {
            full_at.retain(|_, time| *time > now);
        }
        let time = full_at.entry(caller.clone()).or_insert(now);
        let later = now.max(*time) + self.refill_time(amount);
        if later > now + DAY {
            let wait_s = (later - (now + DAY)).as_secs() as u32 + 1;
            return Err(Refusal::QuotaUsed { bytes_per_day, wait_s });
        }
        *time = later;
        Ok(())
    }

    /// Undoes the spending of `amount`.
    pub(crate) fn refund(&self, caller: &CallerName, amount: u64) {
        if let Some(time) = self.full_at.lock().get_mut(caller) {
            *time = time.checked_sub(self.refill_time(amount)).unwrap_or_else(Instant::now);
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
        assert!(
            quota.spend(&ada, 900).is_ok()
                && quota.spend(&ada, 200).is_err()
                && quota.spend(&ada, 99).is_ok()
        );
        assert!(quota.spend(&"bob".into(), 1000).is_ok());
        tokio::time::advance(DAY / 2).await;
        assert!(quota.spend(&ada, 600).is_err() && quota.spend(&ada, 500).is_ok());
    }
}
