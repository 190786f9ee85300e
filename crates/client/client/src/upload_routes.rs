//! Decides through which node each batch of an upload travels, and how many batches are under way.
//!
//! An upload can fill a regional cache's network link, and the lands of all other writers then wait
//! in the same queue. So batches are spread over the region's caches, and each route has a window
//! that shrinks when a queue builds up, as in LEDBAT (RFC 6817). The delay is measured with the small
//! request that precedes each batch. See journal/077-small-lands-beside-an-upload.md.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Client;
use crate::fallback::usual_count;

/// More caches would only open more connections to the one leader.
const ROUTES_MAX: usize = 4;
/// The batches under way on one route. A few keep a nearby replica busy, whatever the delay.
const WINDOW_MIN: f64 = 3.0;
const WINDOW_AT_START: f64 = 6.0;
/// For all routes together. That is enough for 400 MB/s if a batch takes two round trips of 40 ms, and
/// 40 ms more in the nodes.
const WINDOWS_MAX: f64 = 24.0;
/// The queueing that an upload may cause. Other writers' lands have 100 ms for this and for the log.
const DELAY_TARGET: Duration = Duration::from_millis(25);
/// A window grows by at most this much for each measurement, and shrinks by at most twice as much.
const WINDOW_STEP: f64 = 0.5;

/// The routes of one upload.
pub(crate) struct UploadRoutes(Vec<(Client, Arc<Mutex<Window>>)>);

/// One batch's place in a route's window. Dropping it frees the place.
pub(crate) struct UploadSlot {
    /// Tries the route's node first, and fails over to the others.
    pub(crate) client: Client,
    window: Arc<Mutex<Window>>,
}

struct Window {
    size: f64,
    size_max: f64,
    under_way: usize,
    quickest_answer: Duration,
}

impl UploadRoutes {
    /// A client of the replicas gets one route, because they all pass uploads to the leader.
    pub(crate) async fn find(client: &Client) -> Self {
        // A failure is left to the upload itself to report.
        let node_count = usual_count(&client.nodes);
        let has_caches =
            node_count > 1 && client.region_urls().await.is_ok_and(|urls| !urls.is_empty());
        let nodes = &client.nodes[..if has_caches { node_count.min(ROUTES_MAX) } else { 1 }];
        let window = || Arc::new(Mutex::new(Window::new(WINDOWS_MAX / nodes.len() as f64)));
        UploadRoutes(nodes.iter().map(|node| (client.preferring(node.url()), window())).collect())
    }

    /// A place on the route with the most room, unless every window is full.
    pub(crate) fn try_reserve(&self) -> Option<UploadSlot> {
        let (client, window) =
            self.0.iter().rev().max_by_key(|(_, window)| window.lock().room())?;
        let mut locked = window.lock();
        (locked.room() > 0).then(|| {
            locked.under_way += 1;
            UploadSlot { client: client.clone(), window: window.clone() }
        })
    }
}

impl UploadSlot {
    /// Records how long a small request took on this route.
    pub(crate) fn record_answer(&self, time: Duration) {
        self.window.lock().record_answer(time);
    }
}

impl Drop for UploadSlot {
    fn drop(&mut self) {
        self.window.lock().under_way -= 1;
    }
}

impl Window {
    fn new(size_max: f64) -> Self {
        Window { size: WINDOW_AT_START, size_max, under_way: 0, quickest_answer: Duration::MAX }
    }

    fn room(&self) -> usize {
        (self.size as usize).saturating_sub(self.under_way)
    }

    fn record_answer(&mut self, time: Duration) {
        self.quickest_answer = self.quickest_answer.min(time);
        let below_target = 1.0 - (time - self.quickest_answer).div_duration_f64(DELAY_TARGET);
        self.size += WINDOW_STEP * below_target.max(-2.0);
        self.size = self.size.clamp(WINDOW_MIN, self.size_max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_follows_the_queueing_delay_and_not_the_round_trip() {
        for round_trip in [2, 40, 300].map(Duration::from_millis) {
            let mut window = Window::new(WINDOWS_MAX);
            let mut room_after = |delay| {
                (0..100).for_each(|_| window.record_answer(round_trip + delay));
                window.room() as f64
            };
            assert_eq!(room_after(Duration::ZERO), WINDOWS_MAX);
            assert_eq!(room_after(2 * DELAY_TARGET), WINDOW_MIN);
            assert_eq!(room_after(DELAY_TARGET / 2), WINDOWS_MAX);
        }
    }
}
