//! Takes the place of the crate `fastant`, from which `foyer` uses two types.
//!
//! The real one spins for 20 ms before `main` to calibrate the processor's counter. Every command
//! would pay that, and starting `trunkline checkout` is on each job's clock.

use std::sync::Mutex;
use std::sync::atomic::Ordering;

pub use std::time::Instant;

/// An instant that threads share.
#[derive(Debug)]
pub struct Atomic(Mutex<Instant>);

impl Atomic {
    pub fn new(instant: Instant) -> Self {
        Atomic(Mutex::new(instant))
    }

    pub fn load(&self, _: Ordering) -> Instant {
        *self.0.lock().expect("nothing panics under this lock")
    }

    pub fn store(&self, instant: Instant, _: Ordering) {
        *self.0.lock().expect("nothing panics under this lock") = instant;
    }
}
