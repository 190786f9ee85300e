//! A job's files as an ordinary tree in the cache's memory.
//!
//! Every file belongs to one tree, so it has one link and no other job changes its times. A tree is
//! never changed while an overlay uses it, and an overlay never writes to it. Once the kernel has freed
//! the overlay, the tree is cut into [spare parts](spare). A new tree is [arranged](arrange) from those,
//! and only the rest is unpacked. Journal entries 138 and 203 have the reasons.

mod arrange;
mod node;
mod preload;
mod spare;
mod turn;
mod writer;

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Weak};

use futures::TryFutureExt;
use futures::future::try_join;
use tokio::task::spawn_blocking;
use trunkline_protocol::Result;

use self::arrange::{Arranged, Arranger};
use self::node::{Folder, tree_bytes};
pub(crate) use self::spare::SpareParts;
use self::spare::{Dismantler, Family, Shelf, Unarranged};
pub use self::turn::TreeReturn;
pub(crate) use self::turn::Turns;
use self::writer::TreeWriter;
pub use self::writer::{FileSettings, Listing};
use crate::deliver::{DeliveryError, Place, Sink};
use crate::download::compute;
use crate::limits::HALF_LIFE_CAPACITIES;
use crate::memory::{MemoryCharge, MemoryStore};
use crate::{CachedContents, MemoryFile, NodeCache};

/// A folder in the cache's memory that holds exactly one job's files. Dropping this offers the files
/// to later jobs, so it must outlive every overlay that shows them.
pub struct FileTree {
    cache: NodeCache,
    root: OwnedFd,
    files: Listing,
    /// What may be handed on.
    record: Folder,
    family: Family,
    /// Gone once the cache has forgotten its trees.
    shelf: Weak<Shelf>,
    /// `None` only while the tree is dropped.
    charge: Option<MemoryCharge>,
    _keep_list: Arc<MemoryFile>,
    /// Holds the root. Dropping it removes all that was not handed on.
    _folder: Arc<MemoryFile>,
}

impl FileTree {
    /// The tree's root. Other jobs' files can be reached from it, so a job must never get this descriptor.
    pub fn root(&self) -> BorrowedFd<'_> {
        self.root.as_fd()
    }

    /// Call this when the job has released the tree, so that the next job can wait for its files.
    pub fn announce_return(&self) -> TreeReturn {
        TreeReturn::new(&self.cache)
    }

    /// The root of the mount that holds all trees.
    pub fn memory_root(&self) -> BorrowedFd<'_> {
        self.cache.0.memory.as_ref().expect("a tree is in the memory").root.as_fd()
    }
}

impl Drop for FileTree {
    fn drop(&mut self) {
        if let Some(shelf) = self.shelf.upgrade() {
            let mut dismantler = Dismantler::new(&self.root, shelf);
            if let Err(cause) = dismantler.shelve_entries(&[], std::mem::take(&mut self.record)) {
                tracing::warn!(%cause, "cannot hand on all of a job's files");
            }
            dismantler.finish(&self.cache, self.family, self.charge.take());
        }
        self.charge = None;
        self.cache.0.turns.note_change(0);
        self.cache.evict_spare_parts();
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
            // A checkout can do without a tree, but not without its contents.
            Err(DeliveryError::Contents(error)) => Err(error),
            Err(DeliveryError::Sink(cause)) => {
                tracing::warn!(%cause, "cannot keep a checkout's files in memory");
                Ok(None)
            }
        }
    }

    /// Writes the files at these positions of the writer's listing.
    async fn unpack_into(
        &self,
        writer: &Arc<TreeWriter>,
        missing: Vec<usize>,
    ) -> Result<(), DeliveryError> {
        let entries = Vec::from_iter(missing.iter().map(|index| writer.files[*index].1));
        let writer = writer.clone();
        let sink: Sink = Arc::new(move |Place { file, offset }, bytes| {
            writer.write(missing[file], offset, bytes)
        });
        self.deliver(&entries, &sink).await
    }

    async fn build_tree(
        &self,
        memory: Arc<MemoryStore>,
        files: Listing,
        settings: FileSettings,
    ) -> Result<Option<FileTree>, DeliveryError> {
        let family = (self.trunk, settings.umask);
        let listing = files.clone();
        let Some(bytes) = compute(move || tree_bytes(&listing)).await else { return Ok(None) };
        let Some((charge, _turn)) = self.cache.charge_in_turn(&memory, bytes, self.payer()).await
        else {
            return Ok(None);
        };
        let unarranged = Unarranged::new(&memory, bytes);
        self.cache.wait_for_returns(bytes).await;
        let (writer, folder) =
            TreeWriter::new(&memory, files.clone(), settings).map_err(DeliveryError::Sink)?;
        let writer = Arc::new(writer);
        let (cache, target) = (self.cache.clone(), writer.clone());
        // This waits for a lock, and so must not take a worker thread.
        let arranged = spawn_blocking(move || cache.arrange(&target, family, unarranged)).await;
        let (record, Arranged { missing, inherited, folders }, shelf) =
            arranged.map_err(io::Error::from).flatten().map_err(DeliveryError::Sink)?;
        // Removing files takes about as long as making them, and no job needs to wait for that.
        let cache = self.cache.clone();
        spawn_blocking(move || cache.evict_spare_parts());
        // Otherwise the most popular files, which seldom leave the trees, would look unused to the bundles.
        let ids = files.iter().map(|(_, file)| file.content.into());
        self.cache.0.bundles.count_reads(self.trunk, ids);
        metrics::counter!("trunkline_cache_inherited_files_total")
            .increment(inherited.len() as u64);

        let stamped = writer.stamp_all(&inherited).map_err(DeliveryError::Sink);
        try_join(self.unpack_into(&writer, missing), stamped).await?;
        writer.stamp_all(&folders).await.map_err(DeliveryError::Sink)?;

        Ok(Some(FileTree {
            cache: self.cache.clone(),
            root: writer.root.try_clone().map_err(DeliveryError::Sink)?,
            files,
            record,
            family,
            shelf,
            charge: Some(charge),
            _keep_list: memory.keep_list(&[folder.name]).map_err(DeliveryError::Sink)?,
            _folder: folder,
        }))
    }
}

impl NodeCache {
    /// Gives a new tree all its folders, and the files that spare parts have. Trees take
    /// their parts one at a time, as the kernel would make their renames do in any case.
    fn arrange(
        &self,
        writer: &TreeWriter,
        family: Family,
        unarranged: Unarranged,
    ) -> io::Result<(Folder, Arranged, Weak<Shelf>)> {
        let (mut record, arranged, shelf) = self.change_spare_parts(move |spare| {
            let Unarranged { memory, bytes } = &unarranged;
            let shelf = spare.shelf(memory)?;
            spare.clock += *bytes as f64 / memory.limit_bytes as f64 / HALF_LIFE_CAPACITIES;
            let arranger = Arranger {
                writer,
                shelf: &shelf,
                parts: spare.by_family.entry(family).or_default(),
                spare_bytes: &mut spare.bytes,
                clock: spare.clock,
                arranged: Arranged::default(),
            };
            let (record, arranged) =
                arranger.arrange().inspect_err(|_| *spare = SpareParts::default())?;
            io::Result::Ok((record, arranged, Arc::downgrade(&shelf)))
        })?;
        writer.make_new_folders(&[], &mut record)?;
        Ok((record, arranged, shelf))
    }
}
