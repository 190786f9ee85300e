//! Locks that a panic does not poison.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// Locks a mutex that every request takes.
///
/// These mutexes come from the standard library, whose waiters sleep. A waiter in `parking_lot` first
/// yields the processor several times, and on a busy machine each yield costs a whole time slice.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
