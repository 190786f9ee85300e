//! How an operator's command gives a store to a cluster. No server writes these labels.

use std::io;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use trunkline_model::TrunkId;

use super::claims;
use super::labels::{self, FOUNDERS, Labels};
use crate::blob::Guard;
use crate::{BlobStore, Config, Error};

/// A store that may not belong to any cluster yet.
pub struct Candidate(BlobStore);

struct AnyStore {
    needs_subfolder: bool,
}

#[async_trait]
impl Guard for AnyStore {
    fn check_folder(&self, path: &Path) -> io::Result<()> {
        if self.needs_subfolder { check_has_subfolder(path) } else { Ok(()) }
    }

    async fn check_bucket(&self, _: &BlobStore) -> Result<(), Error> {
        Ok(())
    }
}

/// A bare mount point lacks the subfolder for the labels.
pub(super) fn check_has_subfolder(folder: &Path) -> io::Result<()> {
    let founders = folder.join(FOUNDERS);
    if founders.is_dir() {
        return Ok(());
    }
    let path = founders.display();
    Err(io::Error::other(format!("{path} is missing, so the volume seems not to be mounted")))
}

impl Candidate {
    /// A store for a trunk that has no data yet. A folder is created with its label.
    pub fn for_new_trunk(config: &Config) -> Result<Self, Error> {
        Self::open(config, AnyStore { needs_subfolder: false })
    }

    /// A store for a cluster that exists. A folder counts as down until it has the subfolder [`FOUNDERS`],
    /// by which the operator tells it from a bare mount point.
    pub fn for_cluster(config: &Config) -> Result<Self, Error> {
        Self::open(config, AnyStore { needs_subfolder: true })
    }

    fn open(config: &Config, guard: AnyStore) -> Result<Self, Error> {
        BlobStore::open_guarded(&[(config, Arc::new(guard))]).map(Candidate)
    }

    /// Fails for a bare mount point. A bucket gets no request.
    pub async fn check_mounted(&self) -> Result<(), Error> {
        self.0.check_guards().await
    }

    /// The labels that the store has now.
    pub async fn labels(&self) -> Result<Labels, Error> {
        Labels::read(&self.0).await
    }

    /// Whether the store has a value of this name.
    pub async fn holds(&self, name: &str) -> Result<bool, Error> {
        Ok(self.0.get_named(name).await?.is_some())
    }

    /// Gives the store to a trunk that has not started yet, or to a cluster as the partner of its store.
    pub async fn give_as_new(&self, trunk: TrunkId) -> Result<(), Error> {
        self.give(trunk, labels::NEW).await
    }

    /// Gives the store to a cluster in the place of a lost one, whatever it lacks.
    pub async fn give_as_replacement(&self, trunk: TrunkId) -> Result<(), Error> {
        self.give(trunk, labels::REPLACEMENT).await
    }

    async fn give(&self, trunk: TrunkId, number: u64) -> Result<(), Error> {
        claims::check_is_no_backup(&self.0).await?;
        self.0.put_empty_for_nodes(&labels::key(trunk, number)).await
    }
}
