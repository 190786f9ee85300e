//! Opens a backup, and tells what it holds.

use std::collections::BTreeMap;

use trunkline_model::{ObjectId, Seq, TrunkId};
use trunkline_state::Week;
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::index::Index;
use crate::named_files::is_live;

/// What a cluster held at one position of its log.
pub struct Backup {
    pub(crate) store: BlobStore,
    pub(crate) index: Index,
    /// What is wrong with one of the index's two copies, if the other had to serve.
    pub(crate) index_damage: Option<String>,
    /// Whether a restore keeps the purges of a trunk that is not known to have written the backup.
    pub(crate) keeps_purges_of: BTreeMap<TrunkId, bool>,
    /// Whether a restore fills the blob store of a cluster that may go on running.
    pub(crate) is_repair: bool,
    /// Where the backup is, if a restored cluster is to wait for it.
    pub(crate) location: Option<String>,
}

impl Backup {
    /// The name of the file with the second copy of the index.
    pub const INDEX: &str = trunkline_store::BACKUP_INDEX;
    /// The name of the folder that holds the indexes which are never overwritten.
    pub const INDEX_FOLDER: &str = "index";

    fn new(store: BlobStore, index: Index, index_damage: Option<String>) -> Self {
        let (keeps_purges_of, is_repair, location) = Default::default();
        Backup { store, index, index_damage, keeps_purges_of, is_repair, location }
    }

    /// Opens the backup in this store.
    pub async fn open(store: BlobStore) -> Result<Self, BackupError> {
        let (index, index_damage) = Index::load(&store).await?;
        let mut backup = Backup::new(store, index, index_damage);
        if !backup.index.lost.0.is_empty() {
            // The tombstones say which files are still wanted, and under which keys their chunks are.
            backup.tombstones().await?;
            // Of two runs at once, the one that has copied a repaired content need not be the further.
            let Index { lost, drafts, .. } = &mut backup.index;
            lost.recover(&backup.store, drafts.week, None, &|| ()).await?;
        }
        Ok(backup)
    }

    /// Tells which contents an update may have deleted by now, because they were purged or have expired.
    pub(crate) async fn deletable(
        &self,
    ) -> Result<impl Fn(ObjectId, Option<Week>) -> bool, BackupError> {
        let (purged, (index, _)) = futures::try_join!(self.tombstones(), Index::load(&self.store))?;
        Ok(move |id, week| purged.covers(id) || !is_live(week, index.drafts.week))
    }

    /// Like [`Self::open`], but starts an empty backup if there is none.
    pub async fn open_or_create(store: BlobStore) -> Result<Self, BackupError> {
        match Backup::open(store.clone()).await {
            Err(BackupError::NoBackup) => {
                let index = Index::empty();
                index.save(&store).await?;
                Ok(Backup::new(store, index, None))
            }
            opened => opened,
        }
    }

    /// The newest trunk number that the backup holds.
    pub fn seq(&self) -> Seq {
        self.index.tip().seq
    }

    /// When the first run began, in microseconds since 1970. That is 0 for the earliest backups.
    pub fn created_at_us(&self) -> u64 {
        self.index.created_at_us.unwrap_or(0)
    }

    /// How many events of drafts the backup holds.
    pub fn draft_event_count(&self) -> u64 {
        self.index.drafts.last_event()
    }

    /// What is wrong with one of the two copies of the index. The other copy may be less far.
    pub fn index_damage(&self) -> Option<&str> {
        self.index_damage.as_deref()
    }

    /// Names the files that the backup lacks, because their contents could not be copied.
    pub fn lost_files(&self) -> Vec<String> {
        self.index.lost.0.iter().map(|lost| lost.name.clone()).collect()
    }
}
