//! Runs the calls to a folder on threads of their own.
//!
//! A network file system can block a call for ever. Such a call keeps its place in its lane, so a folder
//! never takes more threads than its lanes have. No other work needs those threads, and no process waits
//! for them when it exits.

use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// The time limit is counted in steps, so that a pause of this process does not use it up.
const STEPS: u32 = 4;

/// Only its pool of blocking threads is used.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().thread_name("blob-folder").build();
    runtime.expect("a runtime without drivers asks nothing of the system")
});

/// A bounded number of threads for one kind of call.
pub(super) struct Lane {
    places: Arc<Semaphore>,
    progress: Arc<AtomicU64>,
    silence_max: Duration,
}

impl Lane {
    pub(super) fn new(threads: usize, silence_max: Duration) -> Self {
        Lane { places: Arc::new(Semaphore::new(threads)), progress: Arc::default(), silence_max }
    }

    /// Gives `work` up once it has made no progress for too long. Long work calls its argument after
    /// each step. It may wait for a thread as long as the lane's other calls make progress.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Fn()) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let place = self.unless_silent(&self.progress, self.places.clone().acquire_owned()).await?;
        let own_progress = Arc::<AtomicU64>::default();
        let counters = [own_progress.clone(), self.progress.clone()];
        let running = THREADS.spawn_blocking(move || {
            let _place = place;
            let advance = || counters.iter().for_each(|it| _ = it.fetch_add(1, Ordering::Relaxed));
            advance();
            work(&advance)
        });
        self.unless_silent(&own_progress, running).await??
    }

    async fn unless_silent<T>(
        &self,
        progress: &AtomicU64,
        wait: impl Future<Output = T>,
    ) -> io::Result<T> {
        let (mut wait, mut silent_steps) = (pin!(wait), 0);
        while silent_steps < STEPS {
            let before = progress.load(Ordering::Relaxed);
            match timeout(self.silence_max / STEPS, &mut wait).await {
                Ok(outcome) => return Ok(outcome),
                Err(_) if progress.load(Ordering::Relaxed) == before => silent_steps += 1,
                Err(_) => silent_steps = 0,
            }
        }
        Err(io::Error::other(format!("no answer in {:?}", self.silence_max)))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[test]
    fn calls_that_hang_fail_and_take_neither_more_threads_nor_the_runtimes_own() {
        let (lane, started) =
            (Lane::new(2, Duration::from_millis(40)), Arc::new(AtomicU64::new(0)));
        let hang = |_| {
            let started = started.clone();
            lane.run::<()>(move |_| {
                started.fetch_add(1, Ordering::Relaxed);
                loop {
                    std::thread::park();
                }
            })
        };
        let runtime = Builder::new_current_thread().enable_time().build().unwrap();
        for _ in 0..3 {
            assert!(runtime.block_on(join_all((0..10).map(hang))).iter().all(Result::is_err));
        }
        assert!(started.load(Ordering::Relaxed) <= 2);
        // This would wait for any of the runtime's own threads.
        drop(runtime);
    }
}
