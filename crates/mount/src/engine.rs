//! Runs operations on the tree, and fetches what they lack between tries.
//!
//! The first try is made on the thread that reads the kernel's requests, and nearly always
//! succeeds. Only one that lacks something moves to the runtime, so a slow fetch holds up nobody
//! else. The kernel bounds how many requests can be waiting.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use fuser::INodeNo;
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::block_in_place;
use trunkline_model::{FileEntry, Mode, TreeFetcher, TreeId, TreeNode, TreeSource};

use crate::error::{Stop, Try};
use crate::tree::Tree;
use crate::upper::{SYNCS_MAX, Temporary, Upper};
use crate::{Result, Source};

const COPY_PIECE_BYTES: usize = 8 << 20;
const COPY_BATCH_FILES: usize = 256;
const FETCHES_AHEAD_MAX: usize = 8;

pub(crate) struct Engine {
    pub tree: Mutex<Tree>,
    pub upper: Upper,
    /// Where it is mounted.
    pub root: PathBuf,
    pub runtime: Handle,
    pub source: RwLock<Arc<Source>>,
    /// Whether the cluster refused the source's token when last asked.
    pub is_refused: AtomicBool,
    /// Held while what is owed is being synced, so that no `fsync` returns before that is done.
    sync_turn: Mutex<()>,
    fetches_ahead: Arc<Semaphore>,
}

/// What has been fetched for one operation. It cannot be evicted between two tries.
pub(crate) struct Supplies {
    pub source: Arc<Source>,
    trees: HashMap<TreeId, Arc<TreeNode>>,
    copies: HashMap<FileEntry, Vec<Temporary>>,
}

impl TreeSource for Supplies {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.trees.node(id).or_else(|| self.source.node(id))
    }
}

impl Supplies {
    /// A copy of each file, or none at all.
    pub fn take_copies(&mut self, files: &[FileEntry]) -> Try<Vec<Temporary>> {
        let mut wanted = HashMap::<_, usize>::new();
        let mut lacking = files.to_vec();
        lacking.retain(|file| {
            let count = wanted.entry(*file).or_default();
            *count += 1;
            *count > self.copies.get(file).map_or(0, Vec::len)
        });
        if !lacking.is_empty() {
            return Err(Stop::NeedsCopies(lacking));
        }
        Ok(files.iter().filter_map(|file| self.copies.get_mut(file)?.pop()).collect())
    }
}

impl Engine {
    pub fn new(root: PathBuf, tree: Tree, source: Source) -> Self {
        Engine {
            root,
            upper: tree.upper.clone(),
            tree: Mutex::new(tree),
            runtime: Handle::current(),
            source: RwLock::new(Arc::new(source)),
            is_refused: AtomicBool::new(false),
            sync_turn: Mutex::new(()),
            fetches_ahead: Arc::new(Semaphore::new(FETCHES_AHEAD_MAX)),
        }
    }

    pub fn supplies(&self) -> Supplies {
        Supplies {
            source: self.source.read().clone(),
            trees: HashMap::new(),
            copies: HashMap::new(),
        }
    }

    /// Runs an operation for the kernel. `operation` may fill `reply`, and `finish` sends it.
    pub fn serve<R: Send + 'static, T: Send>(
        self: &Arc<Self>,
        mut reply: R,
        mut operation: impl FnMut(&mut Tree, &mut Supplies, &mut R) -> Try<T> + Send + 'static,
        finish: impl FnOnce(R, Result<T, fuser::Errno>) + Send + 'static,
    ) {
        match self
            .try_once(&mut self.supplies(), |tree, supplies| operation(tree, supplies, &mut reply))
        {
            Ok(done) => finish(reply, Ok(done)),
            Err(Stop::Failed(cause)) => finish(reply, Err(cause.into())),
            Err(Stop::NeedsTrees(_) | Stop::NeedsCopies(_)) => {
                let engine = self.clone();
                self.runtime.spawn(async move {
                    let outcome =
                        engine.run(|tree, supplies| operation(tree, supplies, &mut reply)).await;
                    finish(reply, outcome.map_err(crate::Error::errno));
                });
            }
        }
    }

    /// Tries an operation until it lacks nothing.
    pub async fn run<T>(
        &self,
        mut operation: impl FnMut(&mut Tree, &mut Supplies) -> Try<T>,
    ) -> Result<T> {
        let mut supplies = self.supplies();
        loop {
            let stop = match block_in_place(|| self.try_once(&mut supplies, &mut operation)) {
                Ok(done) => return Ok(done),
                Err(stop) => stop,
            };
            match stop {
                Stop::Failed(cause) => return Err(cause.into()),
                Stop::NeedsTrees(ids) => supplies.trees.extend(supplies.source.fetch(ids).await?),
                Stop::NeedsCopies(files) => self.copy(&mut supplies, &files).await?,
            }
        }
    }

    fn try_once<T>(
        &self,
        supplies: &mut Supplies,
        operation: impl FnOnce(&mut Tree, &mut Supplies) -> Try<T>,
    ) -> Try<T> {
        let mut tree = self.tree.lock();
        if tree.is_stopped { Err(Errno::NOTCONN.into()) } else { operation(&mut tree, supplies) }
    }

    /// The copies are durable before they are used: after a power cut, one that had covered the
    /// base's file could otherwise be empty.
    async fn copy(&self, supplies: &mut Supplies, files: &[FileEntry]) -> Result<()> {
        self.check_permit().map_err(io::Error::from)?;
        let syncs_each = files.len() <= SYNCS_MAX;
        for batch in files.chunks(COPY_BATCH_FILES) {
            let small: Vec<_> = batch.iter().filter(|file| !file.is_chunked()).copied().collect();
            supplies.source.prefetch(&small).await?;
            for file in batch {
                let copy = self.copy_one(&supplies.source, file, syncs_each).await?;
                supplies.copies.entry(*file).or_default().push(copy);
            }
        }
        if !syncs_each {
            block_in_place(|| rustix::fs::syncfs(&self.upper)).map_err(io::Error::from)?;
        }
        Ok(())
    }

    async fn copy_one(&self, source: &Source, file: &FileEntry, syncs: bool) -> Result<Temporary> {
        let copy = self.upper.temporary();
        if file.mode == Mode::Symlink {
            let target = source.read(file, 0, COPY_PIECE_BYTES).await?;
            rustix::fs::symlinkat(OsStr::from_bytes(&target), &self.upper, &copy.path)
                .map_err(io::Error::from)?;
            return Ok(copy);
        }
        let mut made = copy.create()?;
        for offset in (0..file.size).step_by(COPY_PIECE_BYTES) {
            made.write_all(&source.read(file, offset, COPY_PIECE_BYTES).await?)?;
        }
        if syncs {
            block_in_place(|| made.sync_data())?;
        }
        Ok(copy)
    }

    /// Makes an inode durable, and with it every deletion and every copy that led to it. Blocks.
    pub fn sync(&self, number: INodeNo) -> io::Result<()> {
        let file = self.tree.lock().open_for_sync(number)?;
        file.map(|file| file.sync_all()).transpose()?;
        let _turn = self.sync_turn.lock();
        let (folders, journal) = {
            let mut tree = self.tree.lock();
            (std::mem::take(&mut tree.unsynced), tree.hidden.take_unsynced())
        };
        let synced =
            folders.sync(&self.upper).and_then(|()| journal.map_or(Ok(()), |it| it.sync_data()));
        synced.inspect_err(|_| self.tree.lock().unsynced.everything = true)
    }

    /// Starts a fetch that nobody waits for, unless there are enough of those.
    pub fn fetch_ahead<T>(&self, fetch: impl Future<Output = T> + Send + 'static) {
        if let Ok(permit) = self.fetches_ahead.clone().try_acquire_owned() {
            self.runtime.spawn(async move {
                fetch.await;
                drop(permit);
            });
        }
    }
}
