//! Slows down a connection that keeps sending requests although they are refused for overload.
//!
//! Most of the cost of a refusal is one wake-up, one read and one write. So the server leaves such a
//! connection unread for a moment. On HTTP/1.1 this limits how often the client can ask. On HTTP/2
//! the requests collect in the kernel, and are then read and refused in batches. A client that waits
//! as `Retry-After` asks is never slowed down.
//!
//! A pause begins only when all requests that have collected were read. Otherwise a connection that
//! had once fallen behind would stay behind, and its requests would be answered ever later.

use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

const PAUSE_MAX: Duration = Duration::from_millis(500);
/// The delay that the `Retry-After` header of a refusal asks for.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A pause is timed so that about this many bytes arrive during it. They fit in a socket's buffer,
/// so requests never queue at the sender, where the server could not answer them in time.
const BATCH_BYTES: f64 = (64 << 10) as f64;

/// Waits for the end of a pause. Only a few connections resume at a time. Otherwise hundreds would be
/// in the runtime's queue, and each step of an accepted land would wait behind all their refusals.
pub(crate) async fn wait_out_pause(end: Instant) {
    static RESUMING: Semaphore = Semaphore::const_new(8);
    sleep_until(end).await;
    let _permit = timeout(PAUSE_MAX, RESUMING.acquire()).await;
    tokio::task::yield_now().await;
}

/// The longest that a request can have waited unread in the socket. The wait counts towards the
/// request's deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TimeUnread(pub(crate) Duration);

/// Decides when one connection may be read.
#[derive(Default)]
pub(crate) struct ReadPacer {
    /// The time of the refusal from which the connection's sending rate is measured.
    refused_at: Option<Instant>,
    /// The bytes read since that refusal.
    read_bytes: usize,
    /// Whether further requests may be waiting in the socket.
    has_backlog: bool,
    paused_until: Option<Instant>,
    /// When the last pause ended, and how long it took.
    resumed: Option<(Instant, TimeUnread)>,
}

impl ReadPacer {
    pub(crate) fn record_read(&mut self, bytes: usize) {
        self.read_bytes += bytes;
    }

    pub(crate) fn set_backlog(&mut self, has_backlog: bool) {
        self.has_backlog = has_backlog;
    }

    pub(crate) fn record_refusal(&mut self, now: Instant) {
        if self.has_backlog {
            return;
        }
        if let Some(since) = self.refused_at.map(|then| now - then).filter(|it| *it < RETRY_AFTER) {
            if self.paused_until.is_some() || self.read_bytes == 0 {
                // This request arrived together with the last refused one.
                return;
            }
            let time_to_fill = since.mul_f64(BATCH_BYTES / self.read_bytes as f64);
            self.paused_until = Some(now + time_to_fill.min(PAUSE_MAX));
        }
        (self.refused_at, self.read_bytes) = (Some(now), 0);
    }

    pub(crate) fn paused_until(&self) -> Option<Instant> {
        self.paused_until
    }

    pub(crate) fn resume(&mut self, now: Instant) {
        self.paused_until = None;
        self.resumed =
            self.refused_at.map(|began| (now, TimeUnread((2 * PAUSE_MAX).min(now - began))));
    }

    /// How long a request that begins now may have waited in the socket.
    pub(crate) fn time_unread(&self, now: Instant) -> Option<TimeUnread> {
        self.resumed.filter(|(at, _)| now < *at + PAUSE_MAX).map(|(_, unread)| unread)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pause after two refusals that are `apart`, with `bytes` read between them.
    fn pause(apart: Duration, bytes: usize) -> Option<Duration> {
        let (mut pacer, start) = (ReadPacer::default(), Instant::now());
        pacer.record_refusal(start);
        assert_eq!(pacer.paused_until(), None);
        pacer.record_read(bytes);
        pacer.record_refusal(start + apart);
        pacer.paused_until().map(|end| end - (start + apart))
    }

    #[test]
    fn only_asking_again_too_soon_brings_a_pause_and_a_fast_sender_gets_a_short_one() {
        let tenth = RETRY_AFTER / 10;
        assert_eq!(pause(RETRY_AFTER, 2000), None);
        assert_eq!(pause(tenth, 0), None);
        assert_eq!(pause(tenth, 2000), Some(PAUSE_MAX));
        assert_eq!(pause(tenth, 10 * BATCH_BYTES as usize), Some(tenth / 10));
    }

    #[test]
    fn a_pause_counts_against_the_requests_that_waited_through_it() {
        let (mut pacer, start) = (ReadPacer::default(), Instant::now());
        pacer.record_refusal(start);
        pacer.resume(start + PAUSE_MAX);
        assert_eq!(pacer.time_unread(start + PAUSE_MAX), Some(TimeUnread(PAUSE_MAX)));
        assert_eq!(pacer.time_unread(start + 3 * PAUSE_MAX), None);
    }
}
