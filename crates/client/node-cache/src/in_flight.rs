//! Shares the bytes that are being fetched among users, and each user's share among containers.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use trunkline_admission::{CallerName, FairPool, Permit};

use crate::limits::IN_FLIGHT_BYTES_MAX;

pub(crate) struct InFlightBytes {
    by_user: Arc<FairPool>,
    /// The pool of each user who is fetching.
    by_container: Mutex<HashMap<CallerName, Weak<FairPool>>>,
}

/// Whose fetch it is.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Caller {
    pub user: CallerName,
    pub container: CallerName,
}

/// Room for the first `count` parts of a fetch, until this is dropped.
pub(crate) struct Reservation {
    pub count: usize,
    _permits: [Permit; 2],
}

impl InFlightBytes {
    pub fn new() -> Self {
        let by_user = FairPool::new(IN_FLIGHT_BYTES_MAX as usize);
        InFlightBytes { by_user, by_container: Mutex::default() }
    }

    /// Waits for room for the first of the parts, and takes as many more as fit at once. Waiting
    /// for room for all of them would let smaller fetches pass this one for ever.
    pub async fn reserve(&self, caller: &Caller, part_bytes: Vec<u64>) -> Reservation {
        let own = self.pool_of(&caller.user);
        let mut parts = part_bytes.into_iter().map(|bytes| (bytes as usize).min(own.share()));
        let first = parts.next().unwrap_or(0);
        let mut of_container = own.acquire(&caller.container, first).await;
        let mut of_user = self.by_user.acquire(&caller.user, first).await;
        let mut count = 1;
        while let Some(bytes) = parts.next()
            && let Some(more_of_container) = own.try_acquire(&caller.container, bytes)
            && let Some(more_of_user) = self.by_user.try_acquire(&caller.user, bytes)
        {
            of_container.merge(more_of_container);
            of_user.merge(more_of_user);
            count += 1;
        }
        Reservation { count, _permits: [of_user, of_container] }
    }

    fn pool_of(&self, user: &CallerName) -> Arc<FairPool> {
        let mut pools = self.by_container.lock();
        pools.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            pools.retain(|_, pool| pool.strong_count() > 0);
            let pool = FairPool::new(self.by_user.share() / 2);
            pools.insert(user.clone(), Arc::downgrade(&pool));
            pool
        })
    }
}
