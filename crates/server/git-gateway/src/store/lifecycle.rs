//! Opens, replaces and discards the gateway's databases.
//!
//! The *main* store holds the folders' repositories. The whole trunk's repository has a store of its own,
//! which is replaced when it has grown. Discarding either store discards both.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::{fmt, fs};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use trunkline_database::{Database, DiskFolder, Folder, TableOptions};
use trunkline_git_format::GitId;
use trunkline_model::TrunkId;
use trunkline_protocol::{Error, Result};

use crate::limits::FOLDER_CHECK_INTERVAL;

/// Part of the database folder's name. Raise it to discard databases with another layout.
const LAYOUT_VERSION: u32 = 5;
/// This and the main store's generation name the folder of the trunk's stores.
const TRUNK_FOLDER_PREFIX: &str = "trunk-";

#[derive(Clone)]
pub(super) struct TreeWeight;

impl Weighter<(u64, GitId), Bytes> for TreeWeight {
    fn weight(&self, _: &(u64, GitId), tree: &Bytes) -> u64 {
        tree.len() as u64 + 192
    }
}

pub(crate) struct Store {
    /// Empty while the disk has no room for a database.
    database: OnceLock<Database>,
    /// Tells the stores apart in the caches that they share.
    pub(crate) number: u64,
    pub(super) trees: Arc<Cache<(u64, GitId), Bytes, TreeWeight>>,
    /// Held while a row with a list is read and written back.
    pub(super) list_lock: Mutex<()>,
    /// Keeps reads out of a commit. The database shows a batch row by row, and a reader would take the
    /// rows that are still to come for lost ones.
    pub(super) committing: RwLock<()>,
    pub(super) restart: CancellationToken,
    /// Unlike `restart`, this is not cancelled when the gateway is merely stopped.
    discarded: CancellationToken,
    data_dir: PathBuf,
    /// The folder that holds the database's generations.
    folder: PathBuf,
    /// `None` in the main store itself.
    main: Option<Arc<Store>>,
    /// Only in the main store.
    trunk: Mutex<Weak<Store>>,
}

impl Store {
    /// A store that has no database yet. Until it has one, every read and write fails as retryable.
    pub(crate) fn new(
        data_dir: &Path,
        trunk: TrunkId,
        memory_bytes: u64,
        restart: CancellationToken,
    ) -> Self {
        let options = OptionsBuilder::new()
            // A tree must fit in its shard, and a folder of a million files takes 40 MB.
            .shards(4)
            .weight_capacity(memory_bytes)
            .estimated_items_capacity(65_536)
            .build()
            .expect("both capacities are given");
        let trees = Cache::with_options(options, TreeWeight, <_>::default(), <_>::default());
        let (database, list_lock, discarded) = Default::default();
        let folder = data_dir.join("git").join(format!("{trunk}-{LAYOUT_VERSION}"));
        let data_dir = data_dir.to_owned();
        Store {
            database,
            number: 0,
            trees: Arc::new(trees),
            main: None,
            trunk: Mutex::default(),
            list_lock,
            committing: RwLock::default(),
            restart,
            discarded,
            data_dir,
            folder,
        }
    }

    /// Opens this trunk's database, and replaces it if it is damaged. Other databases are deleted.
    pub(crate) fn open_database(&self) -> io::Result<()> {
        let Store { data_dir, folder: path, .. } = self;
        trunkline_auth::make_private_folder(data_dir)?;
        let siblings = fs::read_dir(data_dir.join("git")).into_iter().flatten().flatten();
        let databases = siblings.filter(|entry| TrunkId::names_folder(&entry.file_name()));
        for leftover in databases.map(|entry| entry.path()).filter(|other| other != path) {
            // A leftover only wastes space, which is no reason to keep the gateway from starting.
            let _ = fs::remove_dir_all(leftover);
        }
        let folder = generations_in(path);
        let open = || {
            let mut generation = folder.newest()?;
            generation += u64::from(path.join(discarded_marker(generation)).exists());
            let open = || Database::open_chained(&folder, generation);
            match trunkline_http::wait_for_previous_process("the database", open) {
                Err(cause) if cause.kind() == ErrorKind::InvalidData => {
                    tracing::warn!(%cause, "the database is damaged; starting with an empty one");
                    Database::open_chained(&folder, generation + 1)
                }
                opened => opened,
            }
        };
        let database = open().inspect_err(|cause| {
            // The old database may be what fills the disk, and a new one may be half made.
            if is_disk_full(cause) {
                let _ = fs::remove_dir_all(path);
            }
        })?;
        folder.remove_all_but(database.generation())?;
        let kept = self.trunk_folder(&database);
        for entry in fs::read_dir(path)?.flatten().filter(|entry| entry.path() != kept) {
            if entry.file_name().to_string_lossy().starts_with(TRUNK_FOLDER_PREFIX) {
                let _ = fs::remove_dir_all(entry.path());
            }
        }
        self.database.get_or_init(|| database);
        Ok(())
    }

    /// The main store, whose rows outlive the trunk's store.
    pub(crate) fn main(&self) -> &Store {
        self.main.as_deref().unwrap_or(self)
    }

    /// The trunk's store for the main store, and the reverse.
    pub(super) fn sibling(&self) -> Option<Arc<Store>> {
        self.main.clone().or_else(|| self.trunk.lock().upgrade())
    }

    /// Makes this store of the trunk the main store's [sibling](Self::sibling).
    pub(crate) fn become_sibling(self: &Arc<Self>) {
        *self.main().trunk.lock() = Arc::downgrade(self);
    }

    fn trunk_folder(&self, main: &Database) -> PathBuf {
        self.folder.join(format!("{TRUNK_FOLDER_PREFIX}{}", main.generation()))
    }

    /// Whether the trunk's store has ever been opened beside this main store.
    pub(crate) fn has_trunk_store(&self) -> bool {
        self.database().is_ok_and(|database| self.trunk_folder(database).exists())
    }

    /// Opens the trunk's store beside this main store.
    pub(crate) fn open_trunk_store(self: &Arc<Self>) -> Result<Arc<Store>> {
        self.open_beside(|folder| {
            let generation = folder.current()?;
            folder.remove_all_but(generation)?;
            let open = || Database::open_chained(folder, generation);
            trunkline_http::wait_for_previous_process("the database", open)
        })
    }

    /// An empty store for the trunk. It is deleted when it is dropped, unless it has replaced this one.
    pub(crate) fn open_successor(&self) -> Result<Arc<Store>> {
        let generation = self.database()?.generation() + 1;
        self.main.as_ref().expect("only the trunk's store has successors").open_beside(|folder| {
            Database::open_chained(folder, generation).inspect(|database| database.keep(false))
        })
    }

    /// Makes this the trunk's store. The replaced store is deleted when its last request has ended.
    pub(crate) fn replace(&self, replaced: &Store) -> Result<()> {
        let (new, old) = (self.database()?, replaced.database()?);
        let made_current = generations_in(&self.folder).make_current(new.generation());
        made_current.map_err(|cause| self.discard(cause))?;
        new.keep(true);
        old.keep(false);
        Ok(())
    }

    fn open_beside(
        self: &Arc<Self>,
        open: impl FnOnce(&Arc<dyn Folder>) -> io::Result<Database>,
    ) -> Result<Arc<Store>> {
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(1);
        let folder = self.trunk_folder(self.database()?);
        let database = open(&generations_in(&folder)).map_err(|cause| self.discard(cause))?;
        Ok(Arc::new(Store {
            database: database.into(),
            number: NEXT_NUMBER.fetch_add(1, Ordering::Relaxed),
            trees: self.trees.clone(),
            list_lock: Mutex::default(),
            committing: RwLock::default(),
            restart: self.restart.clone(),
            discarded: self.discarded.clone(),
            data_dir: self.data_dir.clone(),
            folder,
            main: Some(self.clone()),
            trunk: Mutex::default(),
        }))
    }

    pub(super) fn database(&self) -> Result<&Database> {
        self.database.get().ok_or_else(|| {
            Error::unavailable(
                "this gateway cannot keep a database, and its disk may be full; try again",
            )
        })
    }

    pub(crate) fn check_has_database(&self) -> Result<()> {
        self.database().map(drop)
    }

    /// Gives up this database, and restarts the gateway with an empty one.
    pub(crate) fn discard(&self, cause: impl fmt::Display) -> Error {
        if let Some(main) = &self.main {
            return main.discard(cause);
        }
        if !self.restart.is_cancelled() {
            tracing::error!(%cause, "discarding the database, and starting afresh");
            let mark = |database: &Database| {
                fs::create_dir_all(self.folder.join(discarded_marker(database.generation())))
            };
            // A disk without room for the marker needs the database's room anyway. If the deletion
            // fails too, the old database is opened, and fails again.
            if self.database.get().is_none_or(|database| mark(database).is_err()) {
                let _ = fs::remove_dir_all(&self.folder);
            }
            self.restart.cancel();
        }
        self.discarded.cancel();
        starting_afresh()
    }

    /// Runs work that waits for derivation, which ends for good when the database is discarded.
    pub(crate) async fn unless_discarded<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.discarded.run_until_cancelled(work).await.ok_or_else(starting_afresh)?
    }

    /// Makes the database once there is room for it. Then it restarts the gateway if somebody
    /// deletes the database's folder. Open files would hide that for a while.
    pub(crate) async fn watch_folder(self: Arc<Self>) {
        while self.database.get().is_none() {
            sleep(FOLDER_CHECK_INTERVAL).await;
            let store = self.clone();
            if let Ok(Err(cause)) = spawn_blocking(move || store.open_database()).await {
                tracing::debug!(%cause, "still cannot keep a database");
            }
        }
        while self.database.get().is_some_and(|database| database.is_on_disk()) {
            sleep(FOLDER_CHECK_INTERVAL).await;
        }
        self.discard("its files were deleted");
    }
}

fn generations_in(path: &Path) -> Arc<dyn Folder> {
    DiskFolder::new(path.into(), vec![TableOptions { name: "rows".into(), has_large_values: true }])
}

fn starting_afresh() -> Error {
    Error::unavailable("this gateway is starting afresh; try again")
}

/// Whether a gateway could not make its database for want of room, so that a later try may succeed.
pub(crate) fn is_disk_full(cause: &io::Error) -> bool {
    matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// An entry in a database's folder that says not to open that database again.
fn discarded_marker(generation: u64) -> String {
    format!("{generation}/discarded")
}
