//! Work that no job waits for, such as evicting and unmounting.

use tokio::sync::Semaphore;

/// Bounds the number of tasks, since each has a thread.
static TASKS: Semaphore = Semaphore::const_new(64);

/// Starts `work` on a thread of its own. If too many tasks are running, the caller does it instead.
pub(crate) fn spawn(work: impl FnOnce() + Send + 'static) {
    let Ok(permit) = TASKS.try_acquire() else { return work() };
    // The runtime would wait for a thread of its own when it stops, and unmounting can take long.
    std::thread::spawn(move || {
        work();
        drop(permit);
    });
}
