//! Mounts a tmpfs that holds one job's files as that job's folder, with no overlay.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use rustix::fs::{self, Gid, Mode, Uid};
use trunkline_node_cache::{Listing, PrivateTree};
use trunkline_working_copy::Origin;

use super::{Attached, Overlays, Owner, mount};
use crate::overlay::{Lease, path_of};

/// A whole working copy in memory, which is attached nowhere yet.
pub struct MemoryCheckout(PrivateTree);

impl MemoryCheckout {
    /// Makes a working copy of a tree that holds `files`.
    pub fn new(tree: PrivateTree, origin: Origin, files: &Listing) -> io::Result<Self> {
        let root = path_of(&tree.root);
        // The state is that of a plain checkout. The trunk could not list the same files later, after
        // a purge or a loss of lands.
        let files = files.iter().map(|(path, file)| (path, file));
        trunkline_working_copy::create(&root, origin, files)?;
        trunkline_working_copy::mark_unsynced(&root)?;
        Ok(MemoryCheckout(tree))
    }
}

impl Overlays {
    /// Mounts the working copy on `root`. It lasts until it is detached or unmounted.
    /// The owner must be one who [can have](Owner::can_have_tree) it.
    pub fn attach_in_memory(
        &self,
        MemoryCheckout(tree): MemoryCheckout,
        root: BorrowedFd,
        owner: &Owner,
    ) -> io::Result<()> {
        assert!(owner.can_have_tree(), "nothing here checks that the folder is the job's");
        // The mount's root must look like the folder that it hides.
        let (shown, hidden) = (tree.root.as_fd(), fs::fstat(root)?);
        fs::fchown(shown, Some(Uid::from_raw(hidden.st_uid)), Some(Gid::from_raw(hidden.st_gid)))?;
        fs::fchmod(shown, Mode::from_raw_mode(hidden.st_mode))?;
        let mount_id = mount::mark_as_owners(tree.mount.as_fd(), shown, owner)?;
        let watch = self.watch_for_end(&tree.mount)?;
        mount::attach(tree.mount.as_fd(), root, owner)?;
        let attached =
            Attached { mount_id, lease: Lease::default(), _charge: Box::new(tree.charge) };
        self.attached.lock().insert(watch, attached);
        Ok(())
    }
}
