//! The empty files `founders/seal-TRUNK-NUMBER`, by which a store belongs to a trunk.
//!
//! An operator's command writes the lowest or the highest number. The leader writes all others, which
//! rise with time and are called *seals*.

use trunkline_model::TrunkId;

use crate::{BlobStore, Error};

/// The folder of the labels, and of the records that bootstrapping leaves.
pub const FOUNDERS: &str = "founders";

/// The number for a store of a new trunk, or for a new partner. Every seal outdates it.
pub(super) const NEW: u64 = 0;
/// The number for a store that replaces a lost one. It counts only until that store is sealed.
pub(super) const REPLACEMENT: u64 = u64::MAX;

/// What a store's labels say about it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It has not been given to this cluster.
    Unlabelled,
    /// It has been given to the cluster, and is not expected to hold anything yet.
    New,
    /// It has been given to the cluster in the place of a lost store.
    Replacement,
    /// The cluster has used it.
    Used,
}

pub(super) fn key(trunk: TrunkId, number: u64) -> String {
    format!("{FOUNDERS}/seal-{trunk}-{number}")
}

/// The names in one store's [`FOUNDERS`].
pub struct Labels(pub(super) Vec<String>);

impl Labels {
    /// Lists the labels of every trunk.
    pub async fn read(store: &BlobStore) -> Result<Self, Error> {
        store.list_named(FOUNDERS).await.map(Labels)
    }

    /// Whether no cluster has been given the store, or it has been emptied since.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn numbers(&self, trunk: TrunkId) -> impl Iterator<Item = u64> {
        let prefix = format!("seal-{trunk}-");
        self.0.iter().filter_map(move |name| name.strip_prefix(&prefix)?.parse().ok())
    }

    /// The number of the newest seal that a leader of this trunk has left.
    pub fn newest_seal(&self, trunk: TrunkId) -> Option<u64> {
        self.numbers(trunk).filter(|number| ![NEW, REPLACEMENT].contains(number)).max()
    }

    /// Whether a replica has bootstrapped this trunk on the store.
    pub fn has_founders_of(&self, trunk: TrunkId) -> bool {
        self.0.contains(&trunk.to_string())
    }

    /// How the store stands to a cluster that has been these trunks, one after another.
    pub fn standing(&self, trunks: &[TrunkId]) -> Standing {
        let has = |number| trunks.iter().any(|it| self.numbers(*it).any(|found| found == number));
        if trunks.iter().any(|trunk| self.newest_seal(*trunk).is_some()) {
            Standing::Used
        } else if has(REPLACEMENT) {
            Standing::Replacement
        } else if trunks.iter().any(|trunk| self.has_founders_of(*trunk)) {
            Standing::Used
        } else if has(NEW) {
            Standing::New
        } else {
            Standing::Unlabelled
        }
    }
}
