//! Work that no job waits for, such as evicting, preloading and unmounting.
//!
//! The slowest jobs are those that overlap on one machine, so such work waits for an idle core. A low
//! priority would not have that effect: the kernel first divides the cores among sessions and control
//! groups, and the daemon has its own.

use std::fs;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

/// Most threads that make a machine look busy run for only a moment, and a preloader that sleeps for
/// 10 ms is overtaken by its job. So the first pause is short, and each further pause is twice as long.
const PAUSE_MIN: Duration = Duration::from_micros(250);
const PAUSE_MAX: Duration = Duration::from_millis(8);

/// Bounds the number of tasks, since each has a thread.
static TASKS: Semaphore = Semaphore::const_new(64);

/// Starts `work` on a thread of its own, or returns it if too many tasks are running.
pub(crate) fn try_spawn<W: FnOnce() + Send + 'static>(work: W) -> Result<(), W> {
    let Ok(permit) = TASKS.try_acquire() else { return Err(work) };
    // The runtime would wait for a thread of its own when it stops, and unmounting can take long.
    std::thread::spawn(move || {
        work();
        drop(permit);
    });
    Ok(())
}

/// Starts `work` on a thread of its own. If too many tasks are running, the caller does it instead.
pub(crate) fn spawn(work: impl FnOnce() + Send + 'static) {
    try_spawn(work).unwrap_or_else(|work| work());
}

/// Waits until this thread can run without taking a core from another, or until `deadline`.
pub(crate) fn wait_for_idle_core(deadline: Instant) {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    let mut pause = PAUSE_MIN;
    while Instant::now() < deadline && runnable_threads().is_some_and(|count| count > *CORES) {
        std::thread::sleep(pause);
        pause = PAUSE_MAX.min(2 * pause);
    }
}

/// How many threads of this machine are running or ready to run, this one included.
fn runnable_threads() -> Option<usize> {
    let load = fs::read_to_string("/proc/loadavg").ok()?;
    load.split(' ').nth(3)?.split_once('/')?.0.parse().ok()
}
