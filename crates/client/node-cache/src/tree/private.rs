//! A job's files in a tmpfs of their own, in which the job may write.
//!
//! Such a tree inherits nothing and hands nothing on. So no mount, descriptor or mount option that
//! its job leaves behind can reach another job. Journal entry 295 has the reasons.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use trunkline_model::Mode;
use trunkline_protocol::Result;

use super::writer::{PathInListing, TreeWriter};
use super::{FileSettings, Listing, unless_memory_failed};
use crate::deliver::DeliveryError;
use crate::download::compute;
use crate::janitor::open_folder;
use crate::memory::{MemoryCharge, mount_tmpfs};
use crate::{CachedContents, NodeCache};

/// A tmpfs that holds exactly one job's files, and is attached nowhere yet.
pub struct PrivateTree {
    /// The mount.
    pub mount: OwnedFd,
    /// Its root folder.
    pub root: OwnedFd,
    /// Keep this until the kernel has freed the tmpfs.
    pub charge: PrivateTreeCharge,
}

/// The share of the cache's memory limit that a [`PrivateTree`] takes, until this is dropped.
pub struct PrivateTreeCharge {
    cache: NodeCache,
    charge: Option<MemoryCharge>,
}

impl Drop for PrivateTreeCharge {
    fn drop(&mut self) {
        self.charge = None;
        self.cache.0.turns.note_change(0);
    }
}

impl CachedContents {
    /// Like [`Self::tree`], for a job that gets the files with no overlay.
    pub async fn private_tree(
        &self,
        files: &Listing,
        settings: FileSettings,
    ) -> Result<Option<PrivateTree>> {
        let Some(memory) = &self.cache.0.memory else { return Ok(None) };
        let Some((_, charge, _turn)) = self.charge_for_tree(memory, files).await else {
            return Ok(None);
        };
        let charge = PrivateTreeCharge { cache: self.cache.clone(), charge: Some(charge) };
        let cache = self.cache.clone();
        tokio::task::spawn_blocking(move || cache.evict_spare_parts());
        let build = async {
            let mount = mount_tmpfs(memory.limit_bytes).map_err(DeliveryError::Sink)?;
            let root = self.fill_tmpfs(&mount, files, settings).await?;
            Ok(Some(PrivateTree { mount, root, charge }))
        };
        unless_memory_failed(build.await)
    }

    async fn fill_tmpfs(
        &self,
        mount: &OwnedFd,
        files: &Listing,
        settings: FileSettings,
    ) -> Result<OwnedFd, DeliveryError> {
        let open = || TreeWriter::in_folder(open_folder(mount, c".")?, files.clone(), settings);
        let writer = Arc::new(open().map_err(DeliveryError::Sink)?);
        let maker = writer.clone();
        let folders = compute(move || make_folders(&maker)).await.map_err(DeliveryError::Sink)?;
        let has_bytes = |index: &usize| files[*index].1.mode != Mode::Gitlink;
        self.unpack_into(&writer, (0..files.len()).filter(has_bytes).collect()).await?;
        writer.stamp_all(&folders).await.map_err(DeliveryError::Sink)?;
        writer.root.try_clone().map_err(DeliveryError::Sink)
    }
}

/// Makes the folders above all files and those of submodules, and gives them.
fn make_folders(writer: &TreeWriter) -> io::Result<Vec<PathInListing>> {
    let (mut folders, mut previous) = (Vec::new(), &[][..]);
    for (file, (path, entry)) in writer.files.iter().enumerate() {
        let path = path.as_bytes();
        let is_new_folder = |end: &usize| match path.get(*end) {
            Some(byte) => *byte == b'/' && !previous.starts_with(&path[..=*end]),
            None => entry.mode == Mode::Gitlink,
        };
        for length in (0..=path.len()).filter(is_new_folder) {
            writer.make_folder(&path[..length])?;
            folders.push(PathInListing { file, length });
        }
        previous = path;
    }
    Ok(folders)
}
