//! The lower layers of an overlay checkout.
//!
//! Usually there is one, a [`FileTree`] in the node cache's memory.
//!
//! If the memory has no room for that, there are two. An EROFS `image` holds the job's folders and inodes, and no contents. A small
//! file's inode points into a segment of the node cache. A large file's inode redirects to the second
//! layer, which is the node cache's folder of files in memory. Overlayfs shows nothing of that
//! *data-only* layer except through such redirects.
//!
//! This runs in the daemon, and knows nothing of the job's folder or its user. See
//! [`attach`](crate::attach) for those.

mod image;
mod kernel;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use rustix::process::{getegid, geteuid};
use trunkline_node_cache::{
    CachedContents, FileLocation, FileSettings, FileTree, MemoryFile, PinnedFiles,
};
use trunkline_protocol::ErrorCode;

use self::image::{Attributes, ImageFile};
pub(crate) use self::kernel::path_of;
use crate::{Error, Listing, Method, Owner, Result};

/// Fewer files are written in a few milliseconds, which does not make up for being a mount.
const OVERLAY_FILES_MIN: usize = 256;
/// By default, overlayfs cannot move a folder whose path is longer, counting a slash in front of it.
const MOVED_PATH_BYTES_MAX: usize = 256;
/// Damaged files are fetched again, and those that another job has fetched meanwhile are checked again.
const ATTEMPTS_MAX: usize = 4;

/// Read-only mounts that together show exactly one job's files. They are attached nowhere, and their
/// files belong to this process's user.
pub struct LowerLayers {
    /// The root of the tree or of the image.
    pub(crate) root: Arc<OwnedFd>,
    /// The data-only layer, if an image has files in memory.
    pub(crate) data: Option<Arc<OwnedFd>>,
    pub(crate) lease: Lease,
    held_bytes: u64,
}

/// What an attached overlay keeps in the node cache.
pub(crate) struct Lease {
    /// Ends when the job releases its checkout. Until then its files are outside the capacity.
    pub pins: Option<PinnedFiles>,
    /// Must live until the kernel has freed the overlay, which may be long after the release.
    pub memory_files: Vec<Arc<MemoryFile>>,
    /// Must live as long, or a process that the job left behind could read the next job's files.
    pub tree: Option<FileTree>,
}

impl LowerLayers {
    /// Whether a checkout of these files should try an overlay.
    pub fn are_wanted(files: &Listing, method: Method, owner: &Owner) -> bool {
        match method {
            Method::Auto | Method::Plain => false,
            Method::Overlay => true,
            Method::Volatile => {
                let is_movable = |path: &[u8]| {
                    path.get(MOVED_PATH_BYTES_MAX..).is_none_or(|rest| !rest.contains(&b'/'))
                };
                files.len() >= OVERLAY_FILES_MIN
                    && kernel::is_allowed()
                    && owner.can_have_overlay()
                    && files.iter().all(|(path, _)| is_movable(path.as_bytes()))
            }
        }
    }

    /// Fetches the files that the cache lacks, and makes the layers.
    pub async fn fetch(
        files: Listing,
        settings: FileSettings,
        contents: &CachedContents,
    ) -> Result<Self> {
        let Some(tree) = contents.tree(&files, settings).await? else {
            return LowerLayers::fetch_image(files, settings, contents).await;
        };
        let root = Arc::new(tree.root().try_clone_to_owned().map_err(Error::CannotMount)?);
        let lease = Lease { pins: None, memory_files: Vec::new(), tree: Some(tree) };
        Ok(LowerLayers { root, data: None, lease, held_bytes: 0 })
    }

    /// Like [`Self::fetch`], for files that have found no room in the memory.
    async fn fetch_image(
        files: Listing,
        settings: FileSettings,
        contents: &CachedContents,
    ) -> Result<Self> {
        let entries: Vec<_> = files.iter().map(|(_, file)| *file).collect();
        let too_many_files = || {
            Error::CannotMount(io::Error::other("the node cache may not open enough files for it"))
        };
        if contents.pinnable_count(entries.iter()) < files.len() {
            return Err(too_many_files());
        }
        let unavailable = trunkline_protocol::Error::unavailable;
        for _ in 0..ATTEMPTS_MAX {
            let pinned = match contents.pin(&entries).await {
                Err(refusal) if refusal.code == ErrorCode::TooLarge => return Err(too_many_files()),
                other => other?,
            };
            // The kernel reads the segments without any check.
            let files = files.clone();
            let mount = move || {
                pinned.verify_files_on_disk().then(|| LowerLayers::mount(files, settings, pinned))
            };
            let mounted = tokio::task::spawn_blocking(mount).await;
            if let Some(mounted) = mounted.map_err(|_| unavailable("the node cache is stopping"))? {
                return mounted.map_err(Error::CannotMount);
            }
        }
        Err(unavailable("the node cache keeps finding damaged files; check its disk").into())
    }

    fn mount(files: Listing, settings: FileSettings, mut pinned: PinnedFiles) -> io::Result<Self> {
        let segments: Vec<_> = pinned.segments().collect();
        // The image opens only the segments that its small files lie in, and numbers them anew.
        let (mut device_of, mut devices) = (vec![None; segments.len()], Vec::new());
        let (mut items, mut memory_files) = (Vec::with_capacity(files.len()), Vec::new());
        let mut names = Vec::new();
        for (index, (path, file)) in files.iter().enumerate() {
            let (mut location, memory_file) = pinned.locate(index);
            match &mut location {
                FileLocation::Memory(name) => {
                    names.push(*name);
                    memory_files.extend(memory_file.cloned());
                }
                FileLocation::Segment { segment, .. } => {
                    *segment = *device_of[*segment].get_or_insert_with(|| {
                        // The kernel keeps a device open, but its memory must stay accounted for.
                        memory_files.extend(memory_file.cloned());
                        devices.push(segments[*segment]);
                        devices.len() - 1
                    });
                }
            }
            let (mode, size) = (file.mode, file.size);
            items.push(ImageFile { path: path.as_bytes(), mode, size, location });
        }
        memory_files.extend(pinned.keep_after_exit(&names)?);
        let attributes = Attributes {
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            modified: settings.modified,
            uuid: rand::random(),
            umask: settings.umask as u16,
        };
        let image = image::build(&items, devices.len(), attributes).map_err(io::Error::other)?;
        let mut held_bytes = image.len() as u64;
        for device in &devices {
            held_bytes += device.metadata()?.len();
        }
        let in_memory =
            items.iter().filter(|item| matches!(item.location, FileLocation::Memory(_)));
        held_bytes += in_memory.map(|item| item.size).sum::<u64>();
        let mount = || kernel::mount_image(&image, pinned.nameless_file()?, &devices);
        let root = Arc::new(match mount() {
            Err(cause) if pinned.make_room_after(&cause) => mount()?,
            other => other?,
        });
        let data = pinned.memory_folder();
        // The kernel has opened the segments. A job may take long to attach the overlay, and must
        // not tie up descriptors meanwhile.
        drop(pinned.split_off_sparsely_used());
        let lease = Lease { pins: Some(pinned), memory_files, tree: None };
        Ok(LowerLayers { root, data, lease, held_bytes })
    }

    /// The space that eviction cannot free while an overlay of these layers exists. It includes the
    /// image, and the whole file of each segment from which the image takes any bytes.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }
}
