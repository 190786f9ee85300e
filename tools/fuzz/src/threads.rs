//! Ending an input only when its threads have.
//!
//! The leak check follows each input. It takes the memory of a thread that is just ending for lost.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_micros(100);

/// Runs async work on a runtime of its own, and waits for all threads that it has started.
pub fn run_to_the_end<T>(work: impl Future<Output = T>) -> T {
    // The node cache verifies on rayon's threads, which belong to the process and never end.
    rayon::broadcast(|_| ());
    let before = running();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let outcome = runtime.block_on(work);
    drop(runtime);
    let deadline = Instant::now() + PATIENCE;
    while let Some(thread) = running().difference(&before).next() {
        let name = || std::fs::read_to_string(thread.join("comm"));
        assert!(Instant::now() < deadline, "the thread {:?} outlives its owner", name());
        std::thread::sleep(PAUSE);
    }
    outcome
}

fn running() -> BTreeSet<PathBuf> {
    std::fs::read_dir("/proc/self/task").unwrap().flatten().map(|entry| entry.path()).collect()
}
