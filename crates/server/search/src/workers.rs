//! Threads that use only the processor time that other programs leave.

use std::sync::LazyLock;
use std::thread;

use parking_lot::Mutex;

const LOWEST_PRIORITY: i32 = 19;

pub(crate) static CORES: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));

/// Works on the items with several threads, and gives the results in order. The items are taken in order
/// and only as threads become free, so the iterator may decide to end early.
///
/// Each call has threads of its own. In a shared pool, one costly pattern would hold up all other searches.
pub(crate) fn map_in_parallel<T: Send, R: Send>(
    threads: usize,
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let threads = threads.min(items.size_hint().1.unwrap_or(threads));
    let (items, results) = (Mutex::new(items.fuse().enumerate()), Mutex::new(Vec::new()));
    let next_item = || items.lock().next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                // On Linux this changes only the calling thread.
                let _ = rustix::process::setpriority_process(None, LOWEST_PRIORITY);
                while let Some((position, item)) = next_item() {
                    let result = work(item);
                    results.lock().push((position, result));
                }
            });
        }
    });
    let mut results = results.into_inner();
    results.sort_unstable_by_key(|(position, _)| *position);
    results.into_iter().map(|(_, result)| result).collect()
}
