//! Data that follows from history: trees, path history, authors and the set of landed contents.
//!
//! Derived data has a database of its own. The log never reads it, and no land waits for it. On any
//! sign of loss or damage the database is dropped, and derivation starts again.
//!
//! Each kind of data has a `Deriver` with a name, a version, a cursor and a key space, and its own
//! [`Worker`]. The worker gives the deriver the lands from one checkpoint to the next. A worker that
//! is far behind *fast-forwards*: it derives the newest checkpoint first, and records the lands
//! that it skipped as a [`Gap`]. It backfills the gap whenever no new checkpoint is due, and in every
//! fifth step otherwise. Apart from the head's tree, the kinds do not wait for each other, so a new kind, or a new version of
//! one, is backfilled alone. A fast-forward of trees also derives a checkpoint shortly before
//! the newest, so the files at recent numbers can be read as soon as those at the head. A replica that
//! has no tree at all first tries to copy those checkpoints from its [`TreePeers`].
//!
//! To add a kind, copy `contents.rs`, which is the smallest. List the new deriver in
//! [`Derived::open`], and give [`DerivedData`] a method that reads its rows.

mod authors;
mod checkpoints;
mod contents;
mod cursor;
mod deriver;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod limits;
mod node_rows;
mod path_history;
mod store;
#[cfg(test)]
mod tests;
mod tree_copy;
mod trees;
mod worker;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use trunkline_database::{DiskFolder, Folder, TableOptions, damaged};
use trunkline_model::{FileEntry, Object, ObjectId, RepoPath, Seq, TreeId, TreeNode};
use trunkline_state::{StateInfo, Tables};

pub use cursor::Gap;
use cursor::Kind;
use deriver::Deriver;
pub use deriver::Progress;
pub use limits::TREE_DISTANCE_MAX;
use store::{DerivedStore, KeySpace};
pub use tree_copy::TreePeers;
pub use trees::DerivedTree;
use trees::Trees;
pub use worker::Worker;

/// No state has this generation.
const NOT_VERIFIED: u64 = u64::MAX;

/// The folder for derived data on a real disk.
pub fn derived_folder(path: PathBuf) -> Arc<dyn Folder> {
    // Tree nodes are written once and never deleted, so compaction should move only their keys.
    DiskFolder::new(path, vec![TableOptions { name: "rows".into(), has_large_values: true }])
}

/// The replicated state, from which data is derived.
pub trait LandSource: Send + Sync {
    /// The state's tables. This fails while the state is closed.
    fn tables(&self) -> io::Result<Arc<dyn Tables>>;

    /// Changes when a snapshot replaces the state, which may then hold another history.
    fn generation(&self) -> u64;

    /// Waits until the state meets a condition.
    fn wait_until(
        &self,
        condition: impl Fn(&StateInfo) -> bool + Send + 'static,
    ) -> impl Future<Output = StateInfo> + Send;
}

/// A replica's derived data. Cloning is cheap.
#[derive(Clone)]
pub struct Derived(Arc<Shared>);

struct Shared {
    folder: Arc<dyn Folder>,
    derivers: Vec<Arc<dyn Deriver>>,
    trees: Trees,
    current: watch::Sender<Arc<DerivedData>>,
    /// Held while the store is being replaced.
    replacing: Mutex<()>,
    /// The generation of the state that the store was last found to match.
    verified_for: AtomicU64,
}

/// The store in use, and how far each kind had been derived at one moment. Reads may block.
#[derive(Clone)]
pub struct DerivedData {
    store: Arc<DerivedStore>,
    progress: Vec<Progress>,
    newest_tree: DerivedTree,
}

impl Derived {
    /// Continues from what the folder holds, or starts again if that cannot be read.
    pub fn open(folder: Arc<dyn Folder>, tree_cache_bytes: u64) -> io::Result<Self> {
        let others: [Arc<dyn Deriver>; _] = [
            Arc::new(path_history::PathHistory),
            Arc::new(contents::LandedContents),
            Arc::new(authors::Authors),
        ];
        Self::open_with(folder, Trees::new(tree_cache_bytes), others.into())
    }

    fn open_with(
        folder: Arc<dyn Folder>,
        trees: Trees,
        mut derivers: Vec<Arc<dyn Deriver>>,
    ) -> io::Result<Self> {
        derivers.insert(0, Arc::new(trees.clone()));
        let mut key_spaces = Vec::from_iter(derivers.iter().map(|it| it.kind().key_space));
        key_spaces.sort_unstable();
        assert!(key_spaces.is_sorted_by(|a, b| a < b), "two derivers share a key space");

        let newest = folder.newest()?;
        let open = |generation| {
            folder.remove_all_but(generation)?;
            DerivedData::open(&folder, generation, &derivers)
        };
        let data = open(newest).or_else(|cause| {
            tracing::warn!(%cause, "derived data cannot be opened, and will be recomputed");
            open(newest + 1)
        })?;
        Ok(Derived(Arc::new(Shared {
            folder,
            derivers,
            trees,
            current: watch::Sender::new(data.into()),
            replacing: Mutex::default(),
            verified_for: AtomicU64::new(NOT_VERIFIED),
        })))
    }

    /// The background jobs, one for each kind. Call this once, and run them all.
    pub fn workers(&self) -> Vec<Worker> {
        self.0.derivers.iter().map(|deriver| Worker::new(self.clone(), deriver.clone())).collect()
    }

    /// Marks the store as corrupt if it holds data from lands that the state does not have.
    ///
    /// Call this before any read, with a state that has caught up. Such a state has every land that
    /// was ever derived here, unless an operator accepted a loss of data. The check reads the state
    /// only once for each of its generations.
    pub fn verify(&self, source: &impl LandSource) -> io::Result<()> {
        let generation = source.generation();
        if self.0.verified_for.load(Ordering::Acquire) == generation {
            return Ok(());
        }
        let (data, tables) = (self.current(), source.tables()?);
        for progress in &data.progress {
            if progress.cursor.furthest.matches(&*tables)? != Some(true) {
                data.mark_corrupt(damaged("it was derived from lands that were given up"));
            }
        }
        self.0.verified_for.store(generation, Ordering::Release);
        Ok(())
    }

    /// The data as it stands now.
    pub fn current(&self) -> Arc<DerivedData> {
        self.0.current.borrow().clone()
    }

    /// Wakes whenever any kind makes progress.
    pub fn watch(&self) -> watch::Receiver<Arc<DerivedData>> {
        self.0.current.subscribe()
    }

    /// Waits until the data is usable and meets a condition. The result is `None` after `patience`.
    pub async fn wait_until(
        &self,
        patience: Duration,
        condition: impl Fn(&DerivedData) -> bool,
    ) -> Option<Arc<DerivedData>> {
        let mut updates = self.watch();
        let reached = updates.wait_for(|data| !data.is_corrupt() && condition(data));
        Some(timeout(patience, reached).await.ok()?.ok()?.clone())
    }

    /// A tree node, if it is in memory.
    pub fn cached_node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.0.trees.cached_node(id)
    }

    /// A tree node, from memory or from `data`. This may block.
    pub fn node(&self, data: &DerivedData, id: TreeId) -> io::Result<Option<Arc<TreeNode>>> {
        self.0.trees.node(&data.store.key_space(trees::KIND), id)
    }

    fn forget_verification(&self) {
        self.0.verified_for.store(NOT_VERIFIED, Ordering::Release);
    }

    /// Shows a kind's progress to readers, unless its store has been replaced meanwhile.
    fn publish(&self, rows: &KeySpace, progress: Progress) -> io::Result<()> {
        // The feed announces the newest tree from async threads, which must not read the disk.
        let is_trees = progress.kind == trees::KIND;
        let tree = is_trees.then(|| trees::at_or_before(rows, progress.newest())).transpose()?;
        self.0.current.send_if_modified(|data| {
            if !Arc::ptr_eq(&data.store, &rows.store) {
                return false;
            }
            let data = Arc::make_mut(data);
            data.newest_tree = tree.unwrap_or(data.newest_tree);
            let own = data.progress.iter_mut().find(|own| own.kind == progress.kind);
            let own = own.expect("every deriver has its progress");
            assert!(own.newest() <= progress.newest(), "a cursor went back within one store");
            *own = progress;
            true
        });
        Ok(())
    }

    /// Puts an empty store in place of a corrupt one, unless another worker has done so already.
    fn replace_store(&self, corrupt: &Arc<DerivedStore>) -> io::Result<()> {
        let _replacing = self.0.replacing.lock();
        if !Arc::ptr_eq(&self.current().store, corrupt) {
            return Ok(());
        }
        let generation = corrupt.database.generation();
        corrupt.database.keep(false);
        // An earlier attempt on a full disk may have left half a database behind.
        self.0.folder.remove_all_but(generation)?;
        let data = DerivedData::open(&self.0.folder, generation + 1, &self.0.derivers)?;
        self.0.current.send_replace(data.into());
        counter!("trunkline_derived_rebuilds_total").increment(1);
        Ok(())
    }
}

impl DerivedData {
    fn open(
        folder: &Arc<dyn Folder>,
        generation: u64,
        derivers: &[Arc<dyn Deriver>],
    ) -> io::Result<Self> {
        let store = DerivedStore::open(folder, generation)?;
        let read = |kind| Ok(Progress::new(kind, store.key_space(kind).cursor()?));
        let progress = derivers.iter().map(|it| read(it.kind())).collect::<io::Result<_>>()?;
        let mut data = DerivedData { store, progress, newest_tree: DerivedTree::default() };
        data.newest_tree = data.tree_at_or_before(data.trees().newest())?;
        Ok(data)
    }

    /// Rises each time that derivation starts over.
    pub fn generation(&self) -> u64 {
        self.store.database.generation()
    }

    /// Whether the store is about to be replaced. Every read fails until then.
    pub fn is_corrupt(&self) -> bool {
        self.store.is_corrupt()
    }

    /// Has everything derived again, and returns `cause`.
    pub fn mark_corrupt(&self, cause: io::Error) -> io::Error {
        self.store.mark_corrupt(cause)
    }

    /// The progress of every kind.
    pub fn all_progress(&self) -> &[Progress] {
        &self.progress
    }

    /// The progress of trees.
    pub fn trees(&self) -> &Progress {
        self.progress(trees::KIND)
    }

    /// The progress of path history.
    pub fn path_history(&self) -> &Progress {
        self.progress(path_history::KIND)
    }

    /// The progress of authors.
    pub fn authors(&self) -> &Progress {
        self.progress(authors::KIND)
    }

    fn progress(&self, kind: Kind) -> &Progress {
        self.progress.iter().find(|it| it.kind == kind).expect("every deriver has its progress")
    }

    /// The newest derived tree. This does not block.
    pub fn newest_tree(&self) -> DerivedTree {
        self.newest_tree
    }

    /// The land that the trees are being derived through, while the newest tree is too far from the
    /// head for a view. This does not block.
    pub fn progress_towards(&self, state: &StateInfo) -> Option<Seq> {
        let is_far =
            self.newest_tree.distance_to(state.head, state.total_weight) > TREE_DISTANCE_MAX;
        is_far.then_some(self.trees().cursor.furthest.seq)
    }

    /// The newest derived tree at or before `seq`.
    pub fn tree_at_or_before(&self, seq: Seq) -> io::Result<DerivedTree> {
        trees::at_or_before(&self.store.key_space(trees::KIND), seq)
    }

    /// A tree node in its packed form, verified against its id.
    pub fn packed_node(&self, id: ObjectId) -> io::Result<Option<Object>> {
        node_rows::read(&self.store.key_space(trees::KIND), id)
    }

    /// The newest `limit` lands at or before `from` that touched `path` or anything beneath it,
    /// newest first. Lands that [`Self::path_history`] does not cover may be missing.
    pub fn lands_touching(&self, path: &RepoPath, from: Seq, limit: usize) -> io::Result<Vec<Seq>> {
        path_history::lands_touching(&self.store.key_space(path_history::KIND), path, from, limit)
    }

    /// The author of every land that [`Self::authors`] covers, each once.
    pub fn all_authors(&self) -> io::Result<impl Iterator<Item = io::Result<String>>> {
        authors::all(&self.store.key_space(authors::KIND))
    }

    /// The newest `limit` lands at or before `from` by any of these authors, newest first. Lands that
    /// [`Self::authors`] does not cover may be missing.
    pub fn lands_by(&self, names: &[String], from: Seq, limit: usize) -> io::Result<Vec<Seq>> {
        authors::lands_by(&self.store.key_space(authors::KIND), names, from, limit)
    }

    /// Whether an earlier land proves that the file's content exists and suits its size and mode.
    /// The answer may be false for a content that landed recently.
    pub fn has_landed(&self, file: &FileEntry) -> io::Result<bool> {
        contents::has_landed(&self.store.key_space(contents::KIND), file)
    }
}
