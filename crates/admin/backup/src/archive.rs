//! Opens a backup, and tells what it holds.

use trunkline_model::Seq;
use trunkline_state::Week;
use trunkline_store::BlobStore;

use crate::BackupError;
use crate::index::Index;

/// What a cluster held at one position of its log.
pub struct Backup {
    pub(crate) store: BlobStore,
    pub(crate) index: Index,
    /// What is wrong with one of the index's two copies, if the other had to serve.
    pub(crate) index_damage: Option<String>,
    /// An update has found that no index needs the contents of drafts from before this week.
    pub(crate) first_needed_week: Week,
}

impl Backup {
    /// The name of the file with the second copy of the index.
    pub const INDEX: &str = "backup.json";
    /// The name of the folder that holds the indexes which are never overwritten.
    pub const INDEX_FOLDER: &str = "index";

    /// Opens the backup in this store.
    pub async fn open(store: BlobStore) -> Result<Self, BackupError> {
        let (mut index, index_damage) = Index::load(&store).await?;
        // Of two runs at once, the one that has copied a repaired content need not be the further.
        index.lost.recover(&store, index.drafts.week, None, &|| ()).await?;
        Ok(Backup { store, index, index_damage, first_needed_week: 0 })
    }

    /// Like [`Self::open`], but starts an empty backup if there is none.
    pub async fn open_or_create(store: BlobStore) -> Result<Self, BackupError> {
        match Backup::open(store.clone()).await {
            Err(BackupError::NoBackup) => {
                let mut index = Index::empty();
                index.save(&store).await?;
                Ok(Backup { store, index, index_damage: None, first_needed_week: 0 })
            }
            opened => opened,
        }
    }

    /// The newest trunk number that the backup holds.
    pub fn seq(&self) -> Seq {
        self.index.tip().seq
    }

    /// When the first run began, in microseconds since 1970. That is 0 if release 0.1.0 wrote the index.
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

    /// Names the files that the backup lacks, because the cluster had lost their contents.
    pub fn lost_files(&self) -> Vec<String> {
        self.index.lost.0.iter().map(|lost| lost.name.clone()).collect()
    }
}
