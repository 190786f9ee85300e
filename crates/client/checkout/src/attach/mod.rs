//! Attaches overlays for jobs that may have no privileges, and detaches them again.
//!
//! This runs in the daemon, which may be root, on a folder that a hostile job controls. The job names
//! the folder by a descriptor, and no path of the job's is ever resolved outside that folder.
//!
//! Overlayfs checks each access twice: first with the caller's credentials against the overlay, and
//! then with the mounter's against the layers. Some work has only the second check, such as copying
//! a file into the upper layer, and emptying the work folder. The mounter must therefore be unable
//! to do anything that the job could not. Two measures ensure that:
//!
//! - The upper layer is reached through an idmapped mount in which only the job's user id exists.
//!   The kernel refuses every write to a file or folder whose owner is unmapped, even to root.
//! - The mounter has the job's user id, and only the capabilities that overlayfs needs.
//!
//! The overlay keeps its marks in `trusted.*` attributes, which a job can neither read nor forge.
//! The image is idmapped too, so that its files belong to the job.

mod budget;
mod flags;
mod fuse;
mod hidden;
mod idmap;
mod mount;
mod old_kernel;

use std::collections::HashMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use trunkline_node_cache::{FileTree, PinnedFiles, TreeReturn};

pub use self::budget::LookupBudget;
use self::idmap::IdMaps;
pub(crate) use self::mount::{has_readable_marks, is_in_memory, is_mount_root, is_overlay};
use self::old_kernel::{LayerNamespace, is_old_kernel};
use crate::overlay::{Lease, path_of};
use crate::{Error, LowerLayers, Result, background};

/// Whether an overlay passes `fsync` on. If it does, unmounting it syncs the whole file system of
/// its upper folder; the kernel offers no way to have one without the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// What a program has synced survives a power cut.
    Synced,
    /// `fsync` does nothing.
    Volatile,
}

/// A user and a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ids {
    /// The user.
    pub uid: u32,
    /// The group.
    pub gid: u32,
}

impl Ids {
    /// This process's, as it sees them.
    pub fn own() -> Self {
        Ids { uid: rustix::process::geteuid().as_raw(), gid: rustix::process::getegid().as_raw() }
    }
}

/// The job for which an overlay is attached or detached, as the kernel reports it.
#[derive(Debug)]
pub struct Owner {
    /// As the daemon sees them.
    pub ids: Ids,
    /// A pidfd of the job's process, if its mount namespace is not the daemon's.
    pub process: Option<OwnedFd>,
    /// Whether the job could do all that the daemon can. Its folder is then not checked.
    pub is_trusted: bool,
}

impl Owner {
    /// Whether this kernel has the calls with which such a job gets an overlay.
    pub fn can_have_overlay(&self) -> bool {
        self.is_trusted && self.process.is_none() || !is_old_kernel()
    }
}

/// Where and how to attach an overlay. All of it comes from the job.
pub struct MountPoint {
    /// The checkout's root, with its layer folders prepared.
    pub root: OwnedFd,
    /// Whether the overlay passes `fsync` on.
    pub durability: Durability,
    /// The job's ids as the job sees them, which differ inside a user namespace.
    pub inner_ids: Ids,
}

/// The overlays that this process has attached. They keep working if the process ends.
#[derive(Default)]
pub struct Overlays {
    id_maps: IdMaps,
    layer_namespace: LayerNamespace,
    budget: LookupBudget,
    /// Reports when the kernel frees an overlay, in whichever mount namespace its last copy was.
    /// Unlike a descriptor, a watch does not keep the overlay or a dead container's namespace alive.
    unmounts: OnceLock<OwnedFd>,
    /// By watch descriptor.
    attached: Mutex<HashMap<i32, Attached>>,
}

struct Attached {
    mount_id: u64,
    lease: Lease,
    _charge: Box<dyn Send>,
}

impl Overlays {
    /// Preloads the overlays that exceed this budget.
    pub fn with_budget(budget: LookupBudget) -> Self {
        let (id_maps, layer_namespace, unmounts, attached) = Default::default();
        Overlays { id_maps, layer_namespace, budget, unmounts, attached }
    }

    /// Mounts an overlay of `layers` in the owner's mount namespace. `charge` is dropped once the
    /// kernel has freed the overlay, which includes the death of its container.
    ///
    /// The result holds mounts that are no longer needed. Closing each waits for the kernel, so
    /// drop the result after answering the job.
    pub fn attach(
        &self,
        layers: LowerLayers,
        place: MountPoint,
        owner: &Owner,
        charge: Box<dyn Send>,
    ) -> Result<Vec<Arc<OwnedFd>>> {
        let attach = || {
            mount::refuse_to_uncover(place.root.as_fd(), owner)?;
            let maps = self.id_maps.of(owner, place.inner_ids)?;
            let overlay =
                mount::create(&layers, &place, owner, maps.as_ref(), &self.layer_namespace)?;
            if let Some(tree) = &layers.lease.tree
                && !self.budget.try_take(tree.file_count(), Instant::now())
            {
                tree.preload(overlay.mount.as_fd())?;
            }
            let watch = self.watch_for_end(&overlay.mount)?;
            mount::attach(overlay.mount.as_fd(), place.root.as_fd(), owner)?;
            io::Result::Ok((overlay, watch))
        };
        let (overlay, watch) = attach().map_err(Error::CannotMount)?;
        // The overlay is still open here, so its unmount cannot be reported before it is entered.
        let lease = layers.lease;
        let attached = Attached { mount_id: overlay.id, lease, _charge: charge };
        self.attached.lock().insert(watch, attached);
        Ok(overlay.scaffolding)
    }

    /// Whether the checkout at `root`, which shows no overlay, has one in another mount namespace.
    pub fn is_in_use(root: &OwnedFd, owner: &Owner) -> Result<bool> {
        mount::is_in_use(root, owner).map_err(Error::CannotMount)
    }

    /// Unmounts the overlay whose root is `root`, even if it is in use. Does nothing unless it is an
    /// overlay that a daemon attached there for this owner.
    pub fn detach(
        self: &Arc<Self>,
        root: OwnedFd,
        owner: &Owner,
    ) -> io::Result<Option<DetachedOverlay>> {
        let Some(mount_id) = mount::detach(root.as_fd(), owner)? else { return Ok(None) };
        let mut attached = self.attached.lock();
        let entry = attached.values_mut().find(|entry| entry.mount_id == mount_id);
        let lower = entry.as_ref().and_then(|entry| entry.lease.tree.as_ref());
        let returning = lower.map(FileTree::announce_return);
        let pins = entry.and_then(|entry| entry.lease.pins.take());
        drop(attached);
        Ok(Some(DetachedOverlay { overlays: self.clone(), pins, returning, root: Some(root) }))
    }

    /// Lets go of all that was held for overlays that the kernel has freed, as when a container dies.
    pub fn tidy(&self) {
        let freed = self.take_freed();
        if !freed.is_empty() {
            background::spawn(move || drop(freed));
        }
    }

    /// How many overlays the kernel had not freed at the last [`Self::tidy`].
    pub fn count(&self) -> usize {
        self.attached.lock().len()
    }

    /// Removes the entries of the overlays that the kernel has freed.
    fn take_freed(&self) -> Vec<Attached> {
        let (mut buffer, mut freed) = ([MaybeUninit::uninit(); 4096], Vec::new());
        let mut events = self.unmounts.get().map(|it| inotify::Reader::new(it, &mut buffer));
        while let Some(Ok(event)) = events.as_mut().map(inotify::Reader::next) {
            if event.events().contains(ReadFlags::IGNORED) {
                freed.extend(self.attached.lock().remove(&event.wd()));
            }
        }
        freed
    }

    /// A mount's root cannot be deleted, so the watch's only events are those of the unmount.
    fn watch_for_end(&self, mount: &OwnedFd) -> io::Result<i32> {
        Ok(inotify::add_watch(self.unmounts()?, path_of(mount), WatchFlags::DELETE_SELF)?)
    }

    fn unmounts(&self) -> io::Result<&OwnedFd> {
        if let Some(unmounts) = self.unmounts.get() {
            return Ok(unmounts);
        }
        let created = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        Ok(self.unmounts.get_or_init(|| created))
    }
}

impl Drop for Overlays {
    fn drop(&mut self) {
        // The overlays outlive this process, so their files must not be removed.
        for (_, attached) in self.attached.get_mut().drain() {
            std::mem::forget((attached.lease.memory_files, attached.lease.tree));
        }
    }
}

/// An overlay that is out of sight. Dropping this frees it in the background.
///
/// Whoever closes the last descriptor in an overlay waits while the kernel frees it and syncs the
/// disk. So keep this until the job has closed its own.
pub struct DetachedOverlay {
    overlays: Arc<Overlays>,
    pins: Option<PinnedFiles>,
    returning: Option<TreeReturn>,
    root: Option<OwnedFd>,
}

impl Drop for DetachedOverlay {
    fn drop(&mut self) {
        let (overlays, pins, root) = (self.overlays.clone(), self.pins.take(), self.root.take());
        let returning = self.returning.take();
        background::spawn(move || {
            drop(pins);
            drop(root);
            // Unless a process is still inside the overlay, the next job can have its files at once.
            drop(overlays.take_freed());
            drop(returning);
        });
    }
}
