//! Keeps staged objects safe in a week whose deletion has begun.
//!
//! Such a deletion can arrive at any later time. So each object that is staged in a *reopened* week gets its
//! permanent key as well, where every reader finds it.

use super::single::SingleStore;
use super::{BlobStore, Error};

fn mark_of(week: u64) -> String {
    format!("reopened/{week}")
}

impl BlobStore {
    /// Call this before anything is staged in that week, because each connection reads the mark only once.
    pub(crate) async fn reopen(&self, week: u64) -> Result<(), Error> {
        self.put_named(&mark_of(week), Default::default()).await
    }
}

impl SingleStore {
    pub(super) async fn is_reopened(&self, week: u64) -> Result<bool, Error> {
        if let Some(known) = self.reopened_weeks.lock().get(&week) {
            return Ok(*known);
        }
        let is_reopened = self.get_named(&mark_of(week)).await?.is_some();
        self.reopened_weeks.lock().insert(week, is_reopened);
        Ok(is_reopened)
    }
}
