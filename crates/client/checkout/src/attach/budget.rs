//! Keeps jobs from asking more of the kernel's table of inodes than its one lock can serve.
//!
//! Each file that a job reads through an overlay takes that lock three times, unless the file has been
//! [preloaded](trunkline_node_cache::FileTree::preload). Preloading costs more CPU time than a lock
//! that is free, so it is only for the overlays that exceed this budget.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A file holds the lock for up to 4 µs on a machine with millions of cached inodes. At this pace the
/// lock is then free more than half of the time.
const TIME_PER_FILE: Duration = Duration::from_micros(10);
/// How far jobs may run ahead of that pace. It lets four jobs of 60,000 files start together.
const BURST: Duration = Duration::from_millis(2500);

/// How many files the overlays of a machine may leave to their jobs to look up.
pub struct LookupBudget {
    burst: Duration,
    /// When the files that have been granted so far are paid for.
    paid_at: Mutex<Instant>,
}

impl Default for LookupBudget {
    fn default() -> Self {
        LookupBudget { burst: BURST, paid_at: Mutex::new(Instant::now()) }
    }
}

impl LookupBudget {
    /// Grants nothing, so that every overlay is preloaded.
    pub fn none() -> Self {
        LookupBudget { burst: Duration::ZERO, ..LookupBudget::default() }
    }

    pub(super) fn try_take(&self, file_count: usize, now: Instant) -> bool {
        let mut paid_at = self.paid_at.lock();
        let then = now.max(*paid_at) + TIME_PER_FILE * file_count.try_into().unwrap_or(u32::MAX);
        let is_granted = then <= now + self.burst;
        if is_granted {
            *paid_at = then;
        }
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_granted_and_then_only_the_steady_pace() {
        let (budget, start) = (LookupBudget::default(), Instant::now());
        let granted = |now| (0..10).filter(|_| budget.try_take(60_000, now)).count();
        assert_eq!(granted(start), 4);
        assert_eq!(granted(start + Duration::from_millis(600)), 1);
        assert_eq!(granted(start + Duration::from_secs(3600)), 4);
    }
}
