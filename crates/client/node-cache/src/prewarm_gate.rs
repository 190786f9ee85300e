//! Makes prewarming wait for jobs.

use tokio::sync::{Mutex, watch};

/// Lets one caller prewarm at a time, and only while no job is fetching or unpacking.
#[derive(Default)]
pub(crate) struct PrewarmGate {
    pub turn: Mutex<()>,
    pause_count: watch::Sender<usize>,
}

/// Keeps prewarming from sending its next request, until this is dropped.
pub(crate) struct PrewarmPause(watch::Sender<usize>);

impl PrewarmGate {
    pub fn pause(&self) -> PrewarmPause {
        self.pause_count.send_modify(|count| *count += 1);
        PrewarmPause(self.pause_count.clone())
    }

    pub async fn until_unpaused(&self) {
        drop(self.pause_count.subscribe().wait_for(|count| *count == 0).await);
    }
}

impl Drop for PrewarmPause {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}
