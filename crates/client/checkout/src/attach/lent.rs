//! Mounts a tree of the node cache's memory as a job's folder, with no overlay.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{self, Gid, Mode, Uid};
use trunkline_node_cache::{FileTree, LentTree};
use trunkline_working_copy::Origin;

use super::mount::{self, in_namespace_of};
use super::old_kernel::{copy_of_mount, is_old_kernel};
use super::{Overlays, Owner};
use crate::overlay::path_of;

/// A whole working copy in memory, which is attached nowhere yet.
pub struct MemoryCheckout {
    /// Declared first, since the tree's files are handed on only if this has been closed.
    mount: OwnedFd,
    tree: LentTree,
}

impl Overlays {
    /// Makes a working copy of the tree. The owner must be one who [can have](Owner::can_have_tree) it.
    pub fn lend(
        &self,
        tree: FileTree,
        origin: Origin,
        owner: &Owner,
    ) -> io::Result<MemoryCheckout> {
        assert!(owner.can_have_tree(), "another job could go on using the tree's files");
        let tree = tree.lend()?;
        let root = path_of(&tree.tree().root());
        // The state is that of a plain checkout. The trunk could not list the same files later, after
        // a purge or a loss of lands.
        let files = tree.tree().files().iter().map(|(path, file)| (path, file));
        trunkline_working_copy::create(&root, origin, files)?;
        trunkline_working_copy::mark_unsynced(&root)?;
        let mount = in_namespace_of(owner, || {
            if is_old_kernel() {
                drop(self.layer_namespace.enter(tree.tree())?);
            }
            copy_of_mount(tree.tree().root())
        })?;
        Ok(MemoryCheckout { mount, tree })
    }

    /// Mounts the working copy on `root`. It lasts until it is detached or unmounted.
    pub fn attach_lent(
        &self,
        mut checkout: MemoryCheckout,
        root: BorrowedFd,
        owner: &Owner,
    ) -> io::Result<()> {
        // The mount's root must look like the folder that it hides.
        let (shown, hidden) = (checkout.tree.tree().root(), fs::fstat(root)?);
        fs::fchown(shown, Some(Uid::from_raw(hidden.st_uid)), Some(Gid::from_raw(hidden.st_gid)))?;
        fs::fchmod(shown, Mode::from_raw_mode(hidden.st_mode))?;
        let mount_id = mount::mark_as_owners(checkout.mount.as_fd(), shown, owner)?;
        mount::attach(checkout.mount.as_fd(), root, owner)?;
        checkout.tree.note_attached();
        self.lent.lock().push((mount_id, checkout.tree));
        Ok(())
    }
}
