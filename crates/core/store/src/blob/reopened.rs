//! Lets a new trunk use weeks of staging whose deletion an earlier trunk has begun.
//!
//! Such a deletion can arrive at any later time. So each object that is staged in a *reopened* week gets its
//! permanent key as well, where every reader finds it.
//!
//! Release 0.2.0 neither marks a week nor reads the claims. So all weeks are reopened while such a trunk has a claim.

use std::collections::BTreeSet;

use super::owner::COLLECTED;
use super::single::SingleStore;
use super::{Area, BlobStore, Error, Section};

/// Exists if a trunk has started beside one of release 0.2.0. Without it, no put needs to read the claims.
const BESIDE_OLD_RELEASE: &str = "reopened/beside-old-release";

fn mark_of(week: u64) -> String {
    format!("reopened/{week}")
}

impl BlobStore {
    /// Makes staging safe for a trunk that begins in the week `first`. Claim the store before this call.
    pub async fn reopen_collected_weeks(&self, first: u64) -> Result<(), Error> {
        if self.has_heedless_claimant().await? {
            self.put_named(BESIDE_OLD_RELEASE, Default::default()).await?;
        }
        let marks = self.list_named(COLLECTED).await?;
        let collected = BTreeSet::from_iter(marks.iter().filter_map(|it| it.parse::<u64>().ok()));
        for &week in collected.range(first..) {
            self.put_named(&mark_of(week), Default::default()).await?;
        }
        // A save sends no content that it finds in its own week or in the week before.
        for &week in collected.range(first.saturating_sub(1)..) {
            let left = BTreeSet::from_iter(self.list_objects(Section::Staging(week)).await?);
            self.copy_staged(week, &left, Area::Staging(week.max(first))).await?;
        }
        Ok(())
    }
}

impl SingleStore {
    pub(super) async fn is_reopened(&self, week: u64) -> Result<bool, Error> {
        if let Some(known) = self.reopened_weeks.lock().get(&week) {
            return Ok(*known);
        }
        let is_reopened = self.get_named(&mark_of(week)).await?.is_some()
            || self.get_named(BESIDE_OLD_RELEASE).await?.is_some()
                && Box::pin(BlobStore::alone(self.clone()).has_heedless_claimant()).await?;
        self.reopened_weeks.lock().insert(week, is_reopened);
        Ok(is_reopened)
    }
}
