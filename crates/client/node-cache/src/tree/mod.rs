//! A job's files as an ordinary tree in the cache's memory, for the lower layer of its overlay.
//!
//! Every file belongs to one tree, so it has one link and no other job changes its times. A tree is
//! never changed while an overlay uses it, and an overlay never writes to it. Once the kernel has freed
//! the overlay, the tree is idle, and still exactly as it was made. A new tree moves whole folders and
//! single files out of the idle trees, and only the rest is unpacked. Journal entry 138 has the reasons.

mod idle;
mod preload;
mod shape;
mod turn;

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, try_join3};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use rustix::fs::{self, AtFlags, OFlags, Timespec, Timestamps};
use trunkline_model::{FileEntry, Mode, RepoPath};
use trunkline_protocol::Result;

pub(crate) use self::idle::IdleTrees;
use self::idle::{IdleTree, Sources};
use self::shape::Shape;
pub(crate) use self::turn::Turns;
use crate::deliver::{DeliveryError, Place, Sink};
use crate::fetch::compute;
use crate::limits::{BATCH_NODES, BATCHES_AT_ONCE};
use crate::memory::{MemoryCharge, MemoryStore};
use crate::{CachedContents, MemoryFile, NodeCache};

/// The files of a checkout, in path order.
pub type Listing = Arc<[(RepoPath, FileEntry)]>;

/// What all files of a checkout have in common.
#[derive(Debug, Clone, Copy)]
#[non_exhaustive]
pub struct FileSettings {
    /// The rights that the group and others do not get.
    pub umask: u32,
    /// The modification time, since 1970.
    pub modified: Duration,
}

impl FileSettings {
    /// The owner keeps all rights, whatever the umask is.
    pub fn new(umask: u32, modified: SystemTime) -> Self {
        let modified = modified.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        FileSettings { umask: umask & 0o077, modified }
    }
}

/// A folder in the cache's memory that holds exactly one job's files. Dropping this offers the files
/// to later jobs, so it must outlive every overlay that shows them.
pub struct FileTree {
    cache: NodeCache,
    folder: Arc<TreeFolder>,
    files: Listing,
    /// `None` only while the tree is dropped.
    in_use: Option<(Shape, MemoryCharge)>,
    _keep_list: Arc<MemoryFile>,
}

/// The root of a tree. Dropping this removes all that is left in it.
#[derive(Debug)]
struct TreeFolder {
    root: OwnedFd,
    entry: MemoryFile,
}

impl FileTree {
    /// The tree's root. Other jobs' files can be reached from it, so a job must never get this descriptor.
    pub fn root(&self) -> BorrowedFd<'_> {
        self.folder.root.as_fd()
    }

    /// The root of the mount that holds all trees.
    pub fn memory_root(&self) -> BorrowedFd<'_> {
        self.cache.0.memory.as_ref().expect("a tree is in the memory").root.as_fd()
    }
}

impl Drop for FileTree {
    fn drop(&mut self) {
        let (shape, charge) = self.in_use.take().expect("a tree is dropped once");
        let idle = IdleTree::new(self.folder.clone(), shape);
        self.cache.0.idle_trees.lock().add(idle);
        drop(charge);
        self.cache.0.turns.note_change();
        self.cache.evict_idle_trees();
        self.cache.evict();
    }
}

impl CachedContents {
    /// Makes a tree of `files`.
    /// Gives `None` if the cache's memory, or the caller's share of it, cannot hold the tree.
    pub async fn tree(&self, files: &Listing, settings: FileSettings) -> Result<Option<FileTree>> {
        let Some(memory) = self.cache.0.memory.clone() else { return Ok(None) };
        match self.build_tree(memory, files.clone(), settings).await {
            Ok(tree) => Ok(tree),
            Err(DeliveryError::Contents(error)) => Err(error),
            Err(DeliveryError::Sink(cause)) => {
                tracing::warn!(%cause, "cannot keep a checkout's files in memory");
                Ok(None)
            }
        }
    }

    async fn build_tree(
        &self,
        memory: Arc<MemoryStore>,
        files: Listing,
        settings: FileSettings,
    ) -> Result<Option<FileTree>, DeliveryError> {
        let (trunk, listed) = (self.trunk, files.clone());
        let Some(shape) = compute(move || Shape::of(&listed, trunk, settings.umask)).await else {
            return Ok(None);
        };
        let Some(charge) = self.cache.charge_in_turn(&memory, shape.bytes, self.payer()).await
        else {
            return Ok(None);
        };
        let (cache, store, listed) = (self.cache.clone(), memory.clone(), files.clone());
        let begun = compute(move || cache.begin_tree(&store, listed, shape, settings)).await;
        let (writer, shape, sources) = begun.map_err(DeliveryError::Sink)?;
        // Otherwise the most popular files, which seldom leave the trees, would look unused to the bundles.
        self.cache.0.bundles.count_reads(trunk, files.iter().map(|(_, file)| file.content.into()));
        let (writer, shape) = (Arc::new(writer), Arc::new(shape));
        let unpacked = sources.missing.iter().map(|index| shape.nodes[*index].file as usize);
        let unpacked = Vec::from_iter(unpacked);
        let entries = Vec::from_iter(unpacked.iter().map(|index| writer.files[*index].1));
        let sink_writer = writer.clone();
        let sink: Sink = Arc::new(move |Place { file, offset }, bytes| {
            sink_writer.write(unpacked[file], offset, bytes)
        });
        let moves = move_in(writer.clone(), shape.clone(), sources.moved);
        // Removing a tree takes about as long as making one, so the two run side by side.
        let cache = self.cache.clone();
        let eviction = compute(move || cache.evict_idle_trees()).map(Ok);
        try_join3(self.deliver(&entries, &sink), moves.map_err(DeliveryError::Sink), eviction)
            .await?;

        let stamped = stamp_all(writer.clone(), shape.clone(), sources.folders);
        stamped.await.map_err(DeliveryError::Sink)?;

        let folder = writer.folder.clone();
        let _keep_list = memory.keep_list(&[folder.entry.name]).map_err(DeliveryError::Sink)?;
        let shape = Arc::into_inner(shape).expect("all moves have ended");
        let (cache, in_use) = (self.cache.clone(), Some((shape, charge)));
        Ok(Some(FileTree { cache, folder, files, in_use, _keep_list }))
    }
}

impl NodeCache {
    /// Claims what idle trees hold, and makes the missing folders. Only files are then left in `Sources::missing`.
    fn begin_tree(
        &self,
        memory: &Arc<MemoryStore>,
        files: Listing,
        shape: Shape,
        settings: FileSettings,
    ) -> io::Result<(TreeWriter, Shape, Sources)> {
        let mut sources = self.0.idle_trees.lock().take(&shape);

        let (root, entry) = memory.create_folder()?;
        let FileSettings { umask, modified } = settings;
        let time = Timespec::try_from(modified).map_err(io::Error::other)?;
        let times = Timestamps { last_access: time, last_modification: time };
        let writer =
            TreeWriter { folder: Arc::new(TreeFolder { root, entry }), files, umask, times };
        for index in sources.missing.extract_if(.., |index| writer.is_folder(&shape, *index)) {
            writer.make_folder(writer.path_of(&shape, index))?;
            sources.folders.push(index);
        }
        Ok((writer, shape, sources))
    }
}

/// Moves nodes out of idle trees, and then gives them and all beneath them the new tree's time. With
/// its old time, a version of a file that returns would look older to `make` than what was built since.
async fn move_in(
    writer: Arc<TreeWriter>,
    shape: Arc<Shape>,
    moved: Vec<(usize, Arc<TreeFolder>)>,
) -> io::Result<()> {
    let beneath = Vec::from_iter(moved.iter().flat_map(|(index, _)| shape.span(*index).skip(1)));
    let (target, nodes) = (writer.clone(), shape.clone());
    in_batches(moved, move |(index, source)| target.take_from(source, &nodes, *index)).await?;
    stamp_all(writer, shape, beneath).await
}

async fn stamp_all(
    writer: Arc<TreeWriter>,
    shape: Arc<Shape>,
    nodes: Vec<usize>,
) -> io::Result<()> {
    in_batches(nodes, move |index| writer.stamp(writer.path_of(&shape, *index))).await
}

/// Does `work` for each item, on several worker threads.
fn in_batches<T: Clone + Send + 'static>(
    items: Vec<T>,
    work: impl Fn(&T) -> io::Result<()> + Clone + Send + 'static,
) -> BoxFuture<'static, io::Result<()>> {
    let batches = Vec::from_iter(items.chunks(BATCH_NODES).map(<[T]>::to_vec));
    let start = move |batch: Vec<T>| {
        let work = work.clone();
        compute(move || batch.iter().try_for_each(work))
    };
    stream::iter(batches).map(start).buffer_unordered(BATCHES_AT_ONCE).try_collect().boxed()
}

/// Fills a new tree. [`Shape::of`] has checked that no path leads through a file, so no call here
/// follows a symlink.
struct TreeWriter {
    folder: Arc<TreeFolder>,
    files: Listing,
    umask: u32,
    times: Timestamps,
}

impl TreeWriter {
    fn path_of(&self, shape: &Shape, index: usize) -> &[u8] {
        let node = &shape.nodes[index];
        &self.files[node.file as usize].0.as_bytes()[..node.path_length.into()]
    }

    fn is_folder(&self, shape: &Shape, index: usize) -> bool {
        shape.span(index).len() > 1
            || self.files[shape.nodes[index].file as usize].1.mode == Mode::Gitlink
    }

    fn take_from(&self, source: &TreeFolder, shape: &Shape, index: usize) -> io::Result<()> {
        let (path, root) = (self.path_of(shape, index), &self.folder.root);
        if self.is_folder(shape, index) {
            fs::renameat(&source.root, path, root, path)?;
        } else {
            // The kernel lets one thread at a time rename between the folders of a file system.
            fs::linkat(&source.root, path, root, path, AtFlags::empty())?;
            fs::unlinkat(&source.root, path, AtFlags::empty())?;
        }
        self.stamp(path)
    }

    /// These are set after a file is made, so that this process's own umask has no effect.
    fn permissions(&self, mode: Mode) -> fs::Mode {
        let most = if mode == Mode::File { 0o644 } else { 0o755 };
        (most & !self.umask).into()
    }

    fn make_folder(&self, path: &[u8]) -> io::Result<()> {
        let permissions = self.permissions(Mode::Exec);
        fs::mkdirat(&self.folder.root, path, permissions)?;
        Ok(fs::chmodat(&self.folder.root, path, permissions, AtFlags::empty())?)
    }

    fn write(&self, index: usize, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (path, FileEntry { mode, .. }) = &self.files[index];
        if *mode == Mode::Symlink {
            fs::symlinkat(bytes, &self.folder.root, path.as_bytes())?;
            return self.stamp(path.as_bytes());
        }
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let permissions = self.permissions(*mode);
        let file = File::from(fs::openat(&self.folder.root, path.as_bytes(), flags, permissions)?);
        file.write_all_at(bytes, offset)?;
        fs::fchmod(&file, permissions)?;
        Ok(fs::futimens(&file, &self.times)?)
    }

    fn stamp(&self, path: &[u8]) -> io::Result<()> {
        Ok(fs::utimensat(&self.folder.root, path, &self.times, AtFlags::SYMLINK_NOFOLLOW)?)
    }
}
