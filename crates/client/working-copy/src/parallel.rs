//! Spreads file operations over a few threads. Where the system refuses a thread, the calling thread
//! does that share of the work.

use std::panic::resume_unwind;
use std::sync::{Mutex, PoisonError, mpsc};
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
        let start = |items| thread::Builder::new().spawn_scoped(scope, move || run(items));
        let threads: Vec<_> = items.chunks(share).map(|items| (start(items), items)).collect();
        let mut all = Vec::with_capacity(items.len());
        for (thread, items) in threads {
            all.extend(thread.map_or_else(|_| run(items), finish)?);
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
        let mut left_over = Vec::new();
        for (first, sender) in senders.enumerate() {
            let share = batches.clone().skip(first).step_by(THREADS_MAX);
            let mut own = share.clone();
            let send =
                move |batch: &[T]| sender.send(Vec::from_iter(batch.iter().map(work))).is_ok();
            if thread::Builder::new().spawn_scoped(scope, move || own.all(send)).is_err() {
                left_over.push(share);
            }
        }
        let left_over = left_over.into_iter().flatten().flatten().map(work);
        consume(&mut results.into_iter().flatten().chain(left_over))
    })
}

/// Runs `background` on another thread while `foreground` runs on this one.
pub(crate) fn join<T: Send, U>(
    background: impl FnOnce() -> T + Send,
    foreground: impl FnOnce() -> U,
) -> (T, U) {
    let waiting = Mutex::new(Some(background));
    let run = || {
        let background = waiting.lock().unwrap_or_else(PoisonError::into_inner).take();
        background.expect("only one thread runs it")()
    };
    thread::scope(|scope| {
        let (thread, foreground) = (thread::Builder::new().spawn_scoped(scope, run), foreground());
        (thread.map_or_else(|_| run(), finish), foreground)
    })
}

fn finish<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| resume_unwind(panic))
}
