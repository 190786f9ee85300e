//! Makes the files and folders of a new tree, and gives all of them the tree's time.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rustix::fs::{self, AtFlags, OFlags, Timespec, Timestamps};
use rustix::io::Errno;
use trunkline_model::{FileEntry, Mode, RepoPath};

use super::node::{Folder, Node, join, split};
use crate::MemoryFile;
use crate::download::compute;
use crate::janitor::open_folder;
use crate::limits::{BATCH_NODES, BATCHES_AT_ONCE};
use crate::memory::MemoryStore;

/// The name of a tree's root within the tree's own folder of the memory.
const ROOT_NAME: &str = "files";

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

/// The start of a listed file's path.
#[derive(Clone, Copy)]
pub(super) struct PathInListing {
    pub file: usize,
    pub length: usize,
}

/// [`tree_bytes`](super::node::tree_bytes) has checked that no path leads through a file, so no call
/// here follows a symlink.
pub(super) struct TreeWriter {
    pub root: OwnedFd,
    /// The folder that holds the root. It is removed only once no worker thread writes to it.
    _folder: Arc<MemoryFile>,
    pub files: Listing,
    umask: u32,
    /// Whether this process's own umask takes away more rights than the job's.
    must_chmod: bool,
    times: Timestamps,
}

impl TreeWriter {
    /// Starts a tree in the cache's memory. Also gives the folder that holds its root.
    pub fn new(
        memory: &Arc<MemoryStore>,
        files: Listing,
        FileSettings { umask, modified }: FileSettings,
    ) -> io::Result<(Self, Arc<MemoryFile>)> {
        let (outer, folder) = memory.create_folder()?;
        let (folder, permissions) = (Arc::new(folder), fs::Mode::from(0o755 & !umask));
        fs::mkdirat(&outer, ROOT_NAME, permissions)?;
        let root = open_folder(&outer, ROOT_NAME)?;
        let must_chmod = fs::Mode::from_raw_mode(fs::fstat(&root)?.st_mode) != permissions;
        let time = Timespec::try_from(modified).map_err(io::Error::other)?;
        let times = Timestamps { last_access: time, last_modification: time };
        Ok((TreeWriter { root, _folder: folder.clone(), files, umask, must_chmod, times }, folder))
    }

    fn permissions(&self, mode: Mode) -> fs::Mode {
        let most = if mode == Mode::File { 0o644 } else { 0o755 };
        (most & !self.umask).into()
    }

    /// Makes a folder and those above it, unless they exist.
    pub fn make_folder(&self, path: &[u8]) -> io::Result<()> {
        let permissions = self.permissions(Mode::Exec);
        match fs::mkdirat(&self.root, path, permissions) {
            Err(Errno::EXIST) => return Ok(()),
            Err(Errno::NOENT) if path.contains(&b'/') => {
                self.make_folder(split(path).0)?;
                fs::mkdirat(&self.root, path, permissions)?;
            }
            other => other?,
        }
        if self.must_chmod {
            fs::chmodat(&self.root, path, permissions, AtFlags::empty())?;
        }
        Ok(())
    }

    /// Makes the new folders beneath the one at `path`.
    pub fn make_new_folders(&self, path: &[u8], folder: &mut Folder) -> io::Result<()> {
        for (name, node) in &mut folder.entries {
            let Some(Node::Folder(inner)) = node else { continue };
            let path = join(path, name);
            if !inner.exists {
                self.make_folder(&path)?;
                inner.exists = true;
            }
            self.make_new_folders(&path, inner)?;
        }
        Ok(())
    }

    pub fn write(&self, index: usize, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (path, FileEntry { mode, .. }) = &self.files[index];
        if *mode == Mode::Symlink {
            fs::symlinkat(bytes, &self.root, path.as_bytes())?;
            return self.stamp(&self.root, path.as_bytes());
        }
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let permissions = self.permissions(*mode);
        let file = File::from(fs::openat(&self.root, path.as_bytes(), flags, permissions)?);
        file.write_all_at(bytes, offset)?;
        if self.must_chmod {
            fs::fchmod(&file, permissions)?;
        }
        Ok(fs::futimens(&file, &self.times)?)
    }

    /// Gives these paths the tree's time, on several worker threads. With its old time, a version of a
    /// file that returns would look older to `make` than what was built since.
    pub fn stamp_all(self: &Arc<Self>, paths: &[PathInListing]) -> BoxFuture<'_, io::Result<()>> {
        let batches = Vec::from_iter(paths.chunks(BATCH_NODES).map(<[_]>::to_vec));
        let start = |batch: Vec<PathInListing>| {
            let writer = self.clone();
            compute(move || writer.stamp_batch(&batch))
        };
        stream::iter(batches).map(start).buffer_unordered(BATCHES_AT_ONCE).try_collect().boxed()
    }

    fn stamp_batch(&self, batch: &[PathInListing]) -> io::Result<()> {
        let paths = batch.iter().map(|path| &self.files[path.file].0.as_bytes()[..path.length]);
        for siblings in Vec::from_iter(paths.map(split)).chunk_by(|one, next| one.0 == next.0) {
            let flags = OFlags::PATH | OFlags::CLOEXEC;
            let folder = fs::openat(&self.root, siblings[0].0, flags, fs::Mode::empty())?;
            siblings.iter().try_for_each(|(_, name)| self.stamp(&folder, name))?;
        }
        Ok(())
    }

    fn stamp(&self, folder: &OwnedFd, path: &[u8]) -> io::Result<()> {
        Ok(fs::utimensat(folder, path, &self.times, AtFlags::SYMLINK_NOFOLLOW)?)
    }
}
