//! Spreads file operations over a few threads.

use std::panic::resume_unwind;
use std::sync::mpsc;
use std::thread;

use crate::error::Result;

const THREADS_MAX: usize = 8;
/// The results that a thread of [`stream`] hands over at once. Waking the consumer for each result
/// would cost more than reading a small file.
const STREAM_BATCH_ITEMS: usize = 8;

/// Applies `work` to the items in parallel, and returns the results in order. Every thread but the
/// last gets at least `per_thread_min` items, so a short list runs on the calling thread.
pub(crate) fn map<T: Sync, U: Send>(
    items: &[T],
    per_thread_min: usize,
    work: impl Fn(&T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let share = items.len().div_ceil(THREADS_MAX).max(per_thread_min);
    let run = |items: &[T]| items.iter().map(&work).collect::<Result<Vec<U>>>();
    if items.len() <= share {
        return run(items);
    }
    thread::scope(|scope| {
        let threads: Vec<_> = items.chunks(share).map(|items| scope.spawn(|| run(items))).collect();
        let mut all = Vec::with_capacity(items.len());
        for thread in threads {
            all.extend(thread.join().unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        Ok(all)
    })
}

/// Applies `work` to the items in parallel, while `consume` takes the results in any order. Only a few
/// results exist at a time, and the work stops once `consume` returns.
pub(crate) fn stream<T: Sync, U: Send, V>(
    items: &[T],
    work: impl Fn(&T) -> U + Sync,
    consume: impl FnOnce(&mut dyn Iterator<Item = U>) -> V,
) -> V {
    let (batches, work) = (items.chunks(STREAM_BATCH_ITEMS), &work);
    thread::scope(|scope| {
        let (sender, results) = mpsc::sync_channel(THREADS_MAX);
        let senders = std::iter::repeat_n(sender, THREADS_MAX.min(batches.len()));
        for (first, sender) in senders.enumerate() {
            let mut own = batches.clone().skip(first).step_by(THREADS_MAX);
            let send =
                move |batch: &[T]| sender.send(Vec::from_iter(batch.iter().map(work))).is_ok();
            scope.spawn(move || own.all(send));
        }
        consume(&mut results.into_iter().flatten())
    })
}

/// Runs `background` on another thread while `foreground` runs on this one.
pub(crate) fn join<T: Send, U>(
    background: impl FnOnce() -> T + Send,
    foreground: impl FnOnce() -> U,
) -> (T, U) {
    thread::scope(|scope| {
        let (background, foreground) = (scope.spawn(background), foreground());
        (background.join().unwrap_or_else(|panic| resume_unwind(panic)), foreground)
    })
}
