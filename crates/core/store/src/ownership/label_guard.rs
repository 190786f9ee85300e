//! Keeps a node from using a store that lacks its cluster's label.
//!
//! A folder must also hold the newest seal that the log has recorded, or a later one, because an older
//! copy may lie beneath its mount point. A bucket may lose its newest writes, so any seal will do here.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use async_trait::async_trait;
use parking_lot::Mutex;
use trunkline_model::TrunkId;
use trunkline_protocol::Seal;

use super::handover::check_has_subfolder;
use super::labels::{self, FOUNDERS, Labels, Standing};
use super::partners::id_note;
use crate::blob::Guard;
use crate::{BlobStore, Error};

const UNLABELLED: &str = "it is not the cluster's blob store, since it lacks the label that lets the \
    cluster rely on it. If it is the wrong store, give this node the current configuration. If it is a \
    new second store, run `trunkline init` where that store can be reached. If it replaces a lost or \
    emptied store, run `trunkline restore BACKUP --dir scratch --store cluster.toml`, or without a \
    backup `trunkline cluster rewrite-record --dir CLUSTER_FOLDER`";

/// What a replica's log says about the blob stores.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Recorded {
    /// The newest seal. After a loss of data, that is an earlier trunk's at first.
    pub seal: Option<Seal>,
    /// The [id of the pair](super::partners::pair_id).
    pub pair: Option<u64>,
}

/// What a node knows about its cluster.
pub(super) struct Cluster {
    /// The trunks that have ended with a loss of data, and then the present one.
    pub trunks: Vec<TrunkId>,
    /// Only a replica has one.
    pub log: Option<Box<dyn Fn() -> Recorded + Send + Sync>>,
    pub has_two_stores: bool,
}

impl Cluster {
    pub fn trunk(&self) -> TrunkId {
        *self.trunks.last().expect("there is a present trunk")
    }

    pub fn recorded(&self) -> Recorded {
        self.log.as_ref().map(|log| log()).unwrap_or_default()
    }

    /// A cluster from before the seals may have left nothing in its store but the positions of its log.
    /// Those stand for the label until the first seal is recorded.
    fn stand_in_for_label(&self, labels: &Labels) -> Option<String> {
        let is_unsealed = self.log.is_some() && self.recorded().seal.is_none();
        (is_unsealed && labels.is_empty()).then(|| format!("positions/{}", self.trunk()))
    }

    /// The key of the newest seal, if that is at least as new as the `required` one.
    pub fn seal_since(&self, labels: &Labels, required: Option<(TrunkId, u64)>) -> Option<String> {
        let newest = |trunk: &TrunkId| Some((*trunk, labels.newest_seal(*trunk)?));
        let (trunk, number) = self.trunks.iter().rev().find_map(newest)?;
        let rank = |trunk| self.trunks.iter().position(|it| *it == trunk);
        let is_new_enough = required.is_none_or(|it| (rank(trunk), number) >= (rank(it.0), it.1));
        is_new_enough.then(|| labels::key(trunk, number))
    }

    /// A new store holds nothing yet, so a cluster that has run uses it only beside another.
    pub fn admit(&self, standing: Standing) -> Result<Standing, Error> {
        match standing {
            Standing::Unlabelled => Err(unlabelled()),
            Standing::New if !self.has_two_stores && self.recorded().seal.is_some() => {
                Err(unlabelled())
            }
            _ => Ok(standing),
        }
    }
}

pub(super) fn unlabelled() -> Error {
    Error::Config(UNLABELLED.into())
}

/// The guard of one store.
pub(super) struct LabelGuard {
    cluster: Arc<Cluster>,
    /// The seal with which the store has last passed. Looking for that spares a listing.
    proof: Mutex<Option<Proof>>,
}

struct Proof {
    required: Option<(TrunkId, u64)>,
    key: String,
}

impl LabelGuard {
    pub fn new(cluster: &Arc<Cluster>) -> Arc<Self> {
        Arc::new(LabelGuard { cluster: cluster.clone(), proof: Mutex::default() })
    }

    fn proof_for(&self, required: Option<(TrunkId, u64)>) -> Option<String> {
        self.proof.lock().as_ref().filter(|it| it.required == required).map(|it| it.key.clone())
    }

    /// Whether the labels include the required seal or a later one.
    fn find_proof(&self, labels: &Labels, required: Option<(TrunkId, u64)>) -> bool {
        let key = self.cluster.seal_since(labels, required);
        key.map(|key| *self.proof.lock() = Some(Proof { required, key })).is_some()
    }

    /// Fails unless the node may use this store. For a folder, its own guard has checked the seal.
    pub async fn standing(&self, store: &BlobStore) -> Result<Standing, Error> {
        if !store.is_folder()
            && let Some(key) = self.proof_for(None)
            && store.get_named(&key).await?.is_some()
        {
            return Ok(Standing::Used);
        }
        let labels = Labels::read(store).await?;
        if let Some(folder) = self.cluster.stand_in_for_label(&labels)
            && !store.list_named(&folder).await?.is_empty()
        {
            return Ok(Standing::Used);
        }
        if !store.is_folder() {
            self.find_proof(&labels, None);
        }
        self.cluster.admit(labels.standing(&self.cluster.trunks))
    }

    fn required_of(&self, folder: &Path) -> io::Result<Option<(TrunkId, u64)>> {
        let Some(seal) = self.cluster.recorded().seal else { return Ok(None) };
        let number = match seal.left_out {
            Some((id, last)) if folder.join(id_note(seal.trunk, id)).try_exists()? => last,
            _ => seal.number,
        };
        Ok((number > 0).then_some((seal.trunk, number)))
    }
}

#[async_trait]
impl Guard for LabelGuard {
    fn check_folder(&self, folder: &Path) -> io::Result<()> {
        let required = self.required_of(folder)?;
        if self.proof_for(required).is_some_and(|key| folder.join(key).exists()) {
            return Ok(());
        }
        check_has_subfolder(folder)?;
        let names = fs::read_dir(folder.join(FOUNDERS))?;
        let names = names.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let labels = Labels(names.collect::<io::Result<_>>()?);
        if self.find_proof(&labels, required)
            || self.cluster.stand_in_for_label(&labels).is_some_and(|it| folder.join(it).is_dir())
        {
            return Ok(());
        }
        match (self.cluster.admit(labels.standing(&self.cluster.trunks)), required) {
            (Ok(Standing::New | Standing::Replacement), _) | (Ok(_), None) => Ok(()),
            (_, Some((trunk, number))) if !labels.is_empty() => Err(io::Error::other(format!(
                "{} is missing, so the folder is an older copy or another trunk's store: mount the \
                 volume. If the cluster has run without it, copy the files from beneath its mount point \
                 to it. If this folder is to replace it, create that empty file and run `trunkline verify`",
                folder.join(labels::key(trunk, number)).display()
            ))),
            _ => Err(io::Error::other(UNLABELLED)),
        }
    }

    async fn check_bucket(&self, bucket: &BlobStore) -> Result<(), Error> {
        self.standing(bucket).await.map(drop)
    }
}
