//! Leaves the log to small lands for a while after each large verdict.
//!
//! Every land waits while a large one is judged. Each replica times those verdicts as it applies them,
//! so a writer gains nothing by sending its large lands to different replicas.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Large verdicts take at most one part of the time, and the pauses between them take this many.
const PAUSE_PARTS: u32 = 3;
/// A verdict that a stalled machine has drawn out must not keep large lands out for long.
const PAUSE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct VerdictPause(Mutex<Option<Instant>>);

impl VerdictPause {
    /// Begins the pause after a large verdict that began at this time, and has just ended.
    pub(crate) fn begin(&self, verdict_began: Instant) {
        let pause = (PAUSE_PARTS * verdict_began.elapsed()).min(PAUSE_MAX);
        *self.0.lock() = Some(Instant::now() + pause);
    }

    #[cfg(test)]
    pub(crate) fn has_ever_begun(&self) -> bool {
        self.0.lock().is_some()
    }

    /// How long the next large verdict must still wait.
    pub(crate) fn time_left(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |end| end - Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_pause_grows_with_the_verdict_up_to_a_limit() {
        let pause = VerdictPause::default();
        assert_eq!(pause.time_left(), Duration::ZERO);
        for (verdict_ms, pause_ms) in [(500, 1500), (60_000, 5000)] {
            let began = Instant::now();
            tokio::time::advance(Duration::from_millis(verdict_ms)).await;
            pause.begin(began);
            assert_eq!(pause.time_left(), Duration::from_millis(pause_ms));
        }
    }
}
