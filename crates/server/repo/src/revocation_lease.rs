//! Keeps a node's revocations current while it has no contact with a majority of the replicas.
//!
//! Such a node cannot tell whether the majority is down, or is revoking tokens out of its reach. So it
//! asks another source, usually the blob store, which has each revocation before `token revoke` returns.
//! A node that has no source at all stops serving when its lease ends.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::{Instant, sleep};
use trunkline_protocol::Revocations;

/// After this long without news, the node asks for it. A revocation must take effect within 5 s.
const NEWS_INTERVAL: Duration = Duration::from_secs(1);
/// After a longer silence, a heartbeat may be an old one that has waited in a buffer.
const HEARTBEAT_GAP_MAX: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// When a node last had news of revocations, and what it has learned outside the log.
#[derive(Default)]
pub struct RevocationLease {
    /// `None` until the first news, so that a restart does not extend a lease.
    renewed_at: RwLock<Option<Instant>>,
    learned: RwLock<Option<Learned>>,
}

#[derive(Default)]
struct Learned {
    /// The list from the log that `all` includes.
    from_log: Arc<Revocations>,
    all: Arc<Revocations>,
}

impl RevocationLease {
    /// Records that the node's revocations were complete at this time.
    pub fn renew(&self, time: Instant) {
        let mut renewed_at = self.renewed_at.write();
        *renewed_at = Some(time).max(*renewed_at);
    }

    /// Renews the lease for a heartbeat of the replicas, which does not say when it was sent.
    pub fn renew_by_heartbeat(&self) {
        let is_prompt =
            self.renewed_at.read().is_none_or(|time| time.elapsed() < HEARTBEAT_GAP_MAX);
        if is_prompt {
            self.renew(Instant::now());
        }
    }

    /// How long ago the node's revocations were complete. Without any news, that is a whole lease.
    pub fn age(&self) -> Duration {
        self.renewed_at.read().map_or(Revocations::LEASE, |time| time.elapsed())
    }

    /// Whether the node has been without news for too long, and must let nobody in.
    pub fn has_ended(&self) -> bool {
        self.age() >= Revocations::LEASE
    }

    /// Adds revocations that the log has not brought. Tells whether any is new.
    pub fn learn(&self, revocations: &Revocations) -> bool {
        if revocations.0.is_empty() && revocations.1.is_empty() {
            return false;
        }
        let mut learned = self.learned.write();
        let known = &mut learned.get_or_insert_default().all;
        let all = revocations.merged_with(Some(known));
        let is_new = all != **known;
        if is_new {
            *known = Arc::new(all);
        }
        is_new
    }

    /// The log's revocations, together with those that were learned elsewhere.
    pub fn complete(&self, from_log: Arc<Revocations>) -> Arc<Revocations> {
        match &*self.learned.read() {
            None => return from_log,
            Some(known) if Arc::ptr_eq(&known.from_log, &from_log) => return known.all.clone(),
            Some(_) => {}
        }
        let mut learned = self.learned.write();
        let known = learned.get_or_insert_default();
        *known = Learned { all: Arc::new(from_log.merged_with(Some(&known.all))), from_log };
        known.all.clone()
    }

    /// Like [`Self::complete`], for letting callers in. Gives `None` if the lease has ended.
    pub fn current(&self, from_log: Arc<Revocations>) -> Option<Arc<Revocations>> {
        (!self.has_ended()).then(|| self.complete(from_log))
    }

    /// Waits until the node must ask for news, and returns that time.
    pub async fn wait_until_news_is_due(&self) -> Instant {
        loop {
            sleep(CHECK_INTERVAL).await;
            if self.age() >= NEWS_INTERVAL {
                return Instant::now();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_lease_ends_without_news_and_begins_again_with_news() {
        let (lease, began) = (RevocationLease::default(), Instant::now());
        assert!(lease.has_ended());
        lease.renew_by_heartbeat();
        while lease.wait_until_news_is_due().await < began + Revocations::LEASE {
            assert!(!lease.has_ended());
        }
        lease.renew_by_heartbeat();
        assert!(lease.has_ended(), "a heartbeat after a long pause may be old");
        lease.renew(began);
        assert!(lease.has_ended());
        lease.renew(Instant::now());
        assert!(!lease.has_ended());
    }

    #[test]
    fn what_was_learned_stays_when_the_log_brings_more() {
        let (lease, only) = (RevocationLease::default(), |name: &str| {
            Revocations([(name.into(), 5)].into(), Default::default())
        });
        assert!(lease.learn(&only("ada")) && !lease.learn(&only("ada")));
        for name in ["bob", "eve"] {
            let all = lease.complete(Arc::new(only(name)));
            assert!(all.voids("ada", 5) && all.voids(name, 5));
        }
    }
}
