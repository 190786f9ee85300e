//! Limits how many requests are under way, and lowers the limit while the store is slow.
//!
//! A store goes on working on a request that its client has given up. If its queue is longer than the
//! client's time limit, it therefore works only for such requests, and their retries keep it so.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::endpoints::TIMEOUT;

/// The window can double before a request turns out to be slow, and must then still beat the time limit.
const SLOW_AFTER: Duration = Duration::from_secs(TIMEOUT.as_secs() / 4);

/// Each slow request takes one place away, and each quick success gives one back.
pub(super) struct Window {
    places: Semaphore,
    size: Mutex<usize>,
    size_min: usize,
    pub(super) size_max: usize,
}

/// One request's place. A request that is dropped counts as slow or not like any other.
pub(super) struct Place<'a> {
    window: &'a Window,
    permit: Option<SemaphorePermit<'a>>,
    began: Instant,
    pub(super) has_succeeded: bool,
}

impl Window {
    /// Starts at its largest size.
    pub(super) fn new(size_min: usize, size_max: usize) -> Self {
        Window { places: Semaphore::new(size_max), size: Mutex::new(size_max), size_min, size_max }
    }

    /// Starts at `size`, or at `size_max` if that is smaller, and may shrink to one place.
    pub(super) fn starting_at(size: usize, size_max: usize) -> Self {
        Window { size_max, ..Window::new(1, size.min(size_max)) }
    }

    /// How many requests are under way.
    pub(super) fn places_taken(&self) -> usize {
        self.size.lock().saturating_sub(self.places.available_permits())
    }

    /// Gives up the places that no request has taken, so that each slow request lowers the number in use.
    pub(super) fn drop_free_places(&self) {
        let mut size = self.size.lock();
        *size -= self.places.forget_permits(*size - self.size_min);
    }

    /// Waits in order for a place.
    pub(super) async fn enter(&self) -> Place<'_> {
        let permit = self.places.acquire().await.expect("the semaphore is never closed");
        Place { window: self, permit: Some(permit), began: Instant::now(), has_succeeded: false }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let (window, is_slow) = (self.window, self.began.elapsed() > SLOW_AFTER);
        let mut size = window.size.lock();
        if is_slow
            && *size > window.size_min
            && let Some(permit) = self.permit.take()
        {
            *size -= 1;
            permit.forget();
        } else if !is_slow && self.has_succeeded && *size < window.size_max {
            *size += 1;
            window.places.add_permits(1);
        }
    }
}
