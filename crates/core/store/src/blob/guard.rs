//! Lets the owner of a connection say when a store may be used.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;

use super::single::SingleStore;
use super::{BlobStore, Error, failure};

/// Tells whether one store is the intended one at this moment. A store that fails counts as down.
#[async_trait]
pub(crate) trait Guard: Send + Sync {
    /// Runs before and after each use of a folder, because its volume may come and go.
    fn check_folder(&self, path: &Path) -> io::Result<()>;

    /// Runs before the first write to a bucket, and in each probe of a pair. It must only read.
    async fn check_bucket(&self, bucket: &BlobStore) -> Result<(), Error>;
}

pub(super) struct BucketGuard {
    guard: Arc<dyn Guard>,
    has_passed: AtomicBool,
}

impl BucketGuard {
    pub(super) fn new(guard: Arc<dyn Guard>) -> Self {
        BucketGuard { guard, has_passed: AtomicBool::new(false) }
    }
}

impl BlobStore {
    /// Fails unless each store passes its guard now.
    pub async fn check_guards(&self) -> Result<(), Error> {
        for member in self.members.iter() {
            member.store.check_guard().await?;
        }
        Ok(())
    }
}

impl SingleStore {
    pub(super) async fn check_guard(&self) -> Result<(), Error> {
        if let Some(folder) = &self.folder {
            return folder.check_guard().await;
        }
        let Some(BucketGuard { guard, has_passed }) = self.bucket_guard.as_deref() else {
            return Ok(());
        };
        let outcome = guard.check_bucket(&BlobStore::alone(self.clone())).await;
        match &outcome {
            Ok(()) => has_passed.store(true, Ordering::Relaxed),
            Err(refusal @ Error::Config(_)) => {
                has_passed.store(false, Ordering::Relaxed);
                failure::report(refusal);
            }
            Err(_) => {}
        }
        outcome
    }

    /// Keeps writes out of a bucket until it has passed its guard, and again once it has failed.
    pub(super) async fn admit_write(&self) -> Result<(), Error> {
        match &self.bucket_guard {
            Some(it) if !it.has_passed.load(Ordering::Relaxed) => {
                Box::pin(self.check_guard()).await
            }
            _ => Ok(()),
        }
    }
}
