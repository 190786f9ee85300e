//! The connection of a command that moves many objects, perhaps over a slow link.
//!
//! A node gives a slow request up, because its callers can ask elsewhere. A command has nowhere else to
//! go, and its requests may be slow only because they share one link. So it sends fewer at once, and gives
//! up only when a request has timed out that had the link to itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use object_store::ObjectStore;
use tokio::time::Instant;

use super::endpoints::{EndpointPool, TIMEOUT};
use super::single::SingleStore;
use super::window::Window;
use super::{BlobStore, Config, Error, Folder};

/// How many requests are sent at once, until quick answers show that the link can carry more.
pub(super) const FIRST_WINDOW: usize = 4;
/// A second attempt at the same endpoint mostly takes bandwidth from the first.
pub(super) const SOLE_ENDPOINT_HEDGE_AFTER: Duration = Duration::from_secs(10);

impl BlobStore {
    /// Like [`Self::open`], for a backup, a restore or a check. It goes on over a slow link.
    pub fn open_for_transfer(config: &Config) -> Result<Self, Error> {
        let backend = config.connect(Folder::open)?;
        let is_remote = backend.folder.is_none();
        Ok(Self::alone(SingleStore::with_pools(backend, is_remote)))
    }
}

/// What the requests of one pool share.
#[derive(Default)]
pub(super) struct Transfer {
    /// How many requests have timed out that ran alone.
    give_ups: AtomicU64,
}

impl Transfer {
    pub(super) async fn call<T, F>(
        &self,
        window: &Window,
        endpoints: &EndpointPool,
        request: impl Fn(Arc<dyn ObjectStore>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let earlier_give_ups = self.give_ups.load(Ordering::Relaxed);
        loop {
            let mut place = window.enter().await;
            // The requests that wait for a dead store must not time out one after another.
            if self.give_ups.load(Ordering::Relaxed) != earlier_give_ups {
                return Err(Error::Unavailable(format!("no answer in {TIMEOUT:?}")));
            }
            // Hedged attempts share the link too.
            let (began, was_alone) =
                (Instant::now(), window.places_taken() == 1 && !endpoints.hedges());
            let answer = endpoints.call(&request).await;
            place.has_succeeded = answer.is_ok();
            if answer.is_ok() || began.elapsed() < TIMEOUT {
                return answer;
            }
            endpoints.note_timeout();
            window.drop_free_places();
            if was_alone && window.places_taken() == 1 {
                self.give_ups.fetch_add(1, Ordering::Relaxed);
                return answer;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending, try_join_all};
    use object_store::memory::InMemory;
    use tokio::time::{sleep, timeout};

    use super::super::config::Backend;
    use super::*;

    fn connect() -> SingleStore {
        let endpoints = vec![Arc::new(InMemory::new()) as _];
        let backend = Backend {
            endpoints,
            bucket_clients: Vec::new(),
            reads_max: 128,
            writes_max: 128,
            folder: None,
            plain_put_bytes_max: 0,
        };
        SingleStore::with_pools(backend, true)
    }

    #[tokio::test(start_paused = true)]
    async fn large_objects_get_through_a_slow_link_even_after_small_ones_have_opened_the_window() {
        for (count, tenths_of_a_second) in [(200, 5), (200, 150), (8, 80)] {
            let (store, link) = (connect(), &tokio::sync::Mutex::new(()));
            try_join_all((0..500).map(|_| store.reads.call(|_| async { Ok(()) }))).await.unwrap();
            // The lock is fair, so the requests share the link evenly.
            let large = |_| async move {
                for _ in 0..tenths_of_a_second {
                    let _turn = link.lock().await;
                    sleep(Duration::from_millis(100)).await;
                }
                Ok(())
            };
            let all = try_join_all((0..count).map(|_| store.reads.call(large)));
            let twice_the_least = Duration::from_millis(2 * count * 100 * tenths_of_a_second);
            timeout(twice_the_least, all).await.unwrap().unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn all_requests_to_a_silent_store_fail_soon() {
        let store = connect();
        let calls = (0..200).map(|_| store.reads.call(|_| pending::<object_store::Result<()>>()));
        assert!(timeout(4 * TIMEOUT, join_all(calls)).await.unwrap().iter().all(Result::is_err));
    }
}
