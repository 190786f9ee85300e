//! A cache of values that many requests want at once, such as views.
//!
//! The first request builds the value on its own caller's budget, and the others wait for it. That
//! caller may have used up its threads or fetches, and must not hold up anybody else. So each other
//! caller waits only briefly, and then builds the value once for all of its own requests.

use std::hash::Hash;
use std::time::Duration;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::time::timeout;
use trunkline_admission::{Budget, CallerName};
use trunkline_protocol::Result;

/// Longer than a replica waits for its derived data, and well below the time that a fetch may take.
const OTHER_CALLER_WAIT_MAX: Duration = Duration::from_millis(1500);
/// A caller's entry is removed as soon as its build ends, so this room is hardly used.
const CALLER_ENTRIES: usize = 1024;

/// Values by key, each built once unless its first builder is slow.
pub struct SharedBuilds<K, V, W> {
    built: Cache<K, V, W>,
    /// Lets only one request of each caller wait for a value or build it.
    by_caller: Cache<(CallerName, K), V>,
}

impl<K: Eq + Hash + Clone, V: Clone, W: Weighter<K, V> + Clone> SharedBuilds<K, V, W> {
    /// Keeps the values in this cache.
    pub fn new(built: Cache<K, V, W>) -> Self {
        SharedBuilds { built, by_caller: Cache::new(CALLER_ENTRIES) }
    }

    /// The value, if it has been built.
    pub fn get(&self, key: &K) -> Option<V> {
        self.built.get(key)
    }

    /// Forgets the value if `is_stale` says so.
    pub fn remove_if(&self, key: &K, is_stale: impl FnOnce(&V) -> bool) {
        self.built.remove_if(key, is_stale);
    }

    /// The value. If it must be built, `build` does that on `budget`.
    pub async fn get_or_build(
        &self,
        key: &K,
        budget: &Budget,
        build: impl Future<Output = Result<V>>,
    ) -> Result<V> {
        if let Some(value) = self.get(key) {
            return Ok(value);
        }
        let own_key = (budget.caller().clone(), key.clone());
        let guard = match self.by_caller.get_value_or_guard_async(&own_key).await {
            Ok(value) => return Ok(value),
            Err(guard) => guard,
        };
        let value = self.join_or_build(key, build).await?;
        // This hands the value to the caller's other requests, even if it is too large to be kept.
        let _ = guard.insert(value.clone());
        self.by_caller.remove(&own_key);
        Ok(value)
    }

    async fn join_or_build(&self, key: &K, build: impl Future<Output = Result<V>>) -> Result<V> {
        let guard =
            match timeout(OTHER_CALLER_WAIT_MAX, self.built.get_value_or_guard_async(key)).await {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(guard)) => Some(guard),
                Err(_) => None,
            };
        if let Some(value) = guard.is_none().then(|| self.get(key)).flatten() {
            return Ok(value);
        }
        let value = build.await?;
        match guard {
            Some(guard) => drop(guard.insert(value.clone())),
            None => self.built.insert(key.clone(), value.clone()),
        }
        Ok(value)
    }
}
