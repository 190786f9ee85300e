//! Names an overlay's layers by path, for kernels that take no detached mounts as layers.
//!
//! Such a kernel wants all layers in the mounter's namespace. No job may see the node cache's memory,
//! so the layers meet in a namespace in which no process lives. That namespace holds none of the
//! machine's other mounts, because a copy would keep a released overlay alive.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{self, CWD, Mode, OFlags};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountPropagationFlags, MoveMountFlags,
    OpenTreeFlags, UnmountFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen,
    mount_change, move_mount, open_tree, unmount,
};
use rustix::process::{fchdir, pivot_root};
use rustix::thread::{self, LinkNameSpaceType, UnshareFlags};
use trunkline_node_cache::FileTree;

use crate::layout::{LAYERS, UPPER, WORK};

const MEMORY_PLACE: &str = "/memory";
const JOB_PLACE: &str = "/job";
const FROM_DESCRIPTOR: MoveMountFlags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;

/// Whether this is a Linux before 6.16.
pub(super) fn is_old_kernel() -> bool {
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    let numbers = release.split(['.', '-']).take(2).map_while(|number| number.parse::<u32>().ok());
    numbers.lt([6, 16])
}

/// The namespace in which layers meet. It is made for the first overlay, and serves one node cache.
#[derive(Default)]
pub(super) struct LayerNamespace(Mutex<Option<OwnedFd>>);

impl LayerNamespace {
    /// Creates the overlay that `context` describes, from `tree` and the layers beneath `root`. Call it
    /// on a short-lived thread in the namespace of `root`, which the thread then leaves for good.
    pub fn create_overlay(
        &self,
        context: &OwnedFd,
        tree: &FileTree,
        root: BorrowedFd,
    ) -> io::Result<()> {
        let job = copy_of_mount(root)?;
        let _alone = self.enter(tree)?;
        fchdir(tree.root())?;
        move_mount(&job, "", CWD, JOB_PLACE, FROM_DESCRIPTOR)?;
        let create = || {
            fsconfig_set_string(context, "lowerdir", ".")?;
            fsconfig_set_string(context, "upperdir", format!("{JOB_PLACE}/{LAYERS}/{UPPER}"))?;
            fsconfig_set_string(context, "workdir", format!("{JOB_PLACE}/{LAYERS}/{WORK}"))?;
            fsconfig_create(context)
        };
        let created = create();
        unmount(JOB_PLACE, UnmountFlags::DETACH)?;
        Ok(created?)
    }

    /// Moves this short-lived thread into the namespace. No other enters until the result is dropped.
    fn enter(&self, tree: &FileTree) -> io::Result<MutexGuard<'_, Option<OwnedFd>>> {
        let mut namespace = self.0.lock();
        match &*namespace {
            Some(made) => {
                thread::move_into_link_name_space(made.as_fd(), Some(LinkNameSpaceType::Mount))?
            }
            None => *namespace = Some(enter_new_namespace(tree.memory_root())?),
        }
        Ok(namespace)
    }
}

/// A mount that has `folder` as its root, and is attached nowhere.
fn copy_of_mount(folder: BorrowedFd) -> io::Result<OwnedFd> {
    let copy = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    Ok(open_tree(folder, "", copy | OpenTreeFlags::AT_EMPTY_PATH)?)
}

/// Moves this thread into a new namespace that holds only an empty root and `memory`.
#[expect(unsafe_code, reason = "unsharing is unsafe for descriptor tables, which stay shared here")]
fn enter_new_namespace(memory: BorrowedFd) -> io::Result<OwnedFd> {
    // SAFETY: only the mounts, the root, the current folder and the umask become private to this thread.
    unsafe { thread::unshare_unsafe(UnshareFlags::NEWNS) }?;
    let namespace = fs::open("/proc/thread-self/ns/mnt", OFlags::CLOEXEC, Mode::empty())?;
    // Nothing that follows may spread to the machine's own mounts.
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    let context = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    // Any folder but the root would do, and this one always exists.
    move_mount(&root, "", CWD, "/proc", FROM_DESCRIPTOR)?;
    fchdir(&root)?;
    pivot_root(".", ".")?;
    unmount(".", UnmountFlags::DETACH)?;
    for place in [MEMORY_PLACE, JOB_PLACE] {
        fs::mkdir(place, Mode::RWXU)?;
    }
    move_mount(memory, "", CWD, MEMORY_PLACE, FROM_DESCRIPTOR)?;
    Ok(namespace)
}
