//! Build folders that go around FUSE: the upper layer's folder is bound over its place in the mount.
//!
//! The user chooses each such folder, since a mount point cannot be removed or renamed, and
//! no file can be renamed out of it.
//!
//! Such a folder cannot show the base, so it gets a whiteout. The folder thus counts as
//! touched, and `pull` writes a tracked file into it as it would into a checkout.

use std::io;

use minicbor::{Decode, Encode};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, UnmountFlags, move_mount, open_tree, unmount};
use trunkline_model::{FileChange, RepoPath, codec};

use crate::error::{Error, Result};
use crate::server::MountServer;
use crate::tree::{MergedTree, disk_path};
use crate::upper::UpperLayer;

const LIST_FILE: &str = "bypassed";

#[derive(Encode, Decode)]
struct SavedBypasses {
    #[n(0)]
    folders: Vec<RepoPath>,
}

fn saved_folders(upper: &UpperLayer) -> Vec<RepoPath> {
    let bytes = std::fs::read(upper.private(LIST_FILE)).unwrap_or_default();
    codec::decode(&bytes).map(|SavedBypasses { folders }| folders).unwrap_or_default()
}

/// Fences the saved folders of a mount that is about to start, until [`Bypasses::restore`] has run.
pub(crate) fn fence_saved_folders(tree: &mut MergedTree) {
    tree.fenced = saved_folders(&tree.upper).iter().map(|it| disk_path(it).to_owned()).collect();
}

/// The bypassed folders of one mount. Every method blocks, and may wait for the mount itself.
pub(crate) struct Bypasses<'a> {
    pub server: &'a MountServer,
}

impl Bypasses<'_> {
    pub fn set(&self, folder: &RepoPath, is_on: bool) -> Result<()> {
        let was_on = self.server.tree.lock().bypassed_paths().contains(folder);
        let set = || match (was_on, is_on) {
            // Without FUSE, a stub would show as the symlink that it is, and an escape would show too.
            (false, true) if self.server.upper.has_encoded_symlinks(disk_path(folder))? => {
                Err(io::Error::other("landed files have been moved into it; copy them instead"))
            }
            (false, true) => self.bind(folder).and_then(|()| self.save_list()),
            (true, false) => self.unbind(folder).and_then(|()| self.save_list()),
            _ => Ok(()),
        };
        self.server.tree.lock().fenced.insert(disk_path(folder).to_owned());
        let outcome = set().map_err(Error::CannotBypass);
        self.server.tree.lock().fenced.remove(disk_path(folder));
        outcome
    }

    /// Binds the saved folders again after a restart. A folder that has gone leaves the list.
    pub fn restore(&self) -> io::Result<()> {
        let folders = saved_folders(&self.server.upper);
        for folder in folders.iter().filter(|folder| self.bind(folder).is_err()) {
            self.escape_symlinks(folder);
        }
        self.server.tree.lock().fenced.clear();
        if folders.is_empty() { Ok(()) } else { self.save_list() }
    }

    /// A folder must make way for a new file of its name, which a mount point cannot do.
    pub fn end_where_files_come(&self, changes: &[FileChange]) -> Result<()> {
        let bypassed = self.server.tree.lock().bypassed_paths();
        let mut due = changes.iter().filter(|it| it.file.is_some() && bypassed.contains(&it.path));
        due.try_for_each(|change| self.set(&change.path, false))
    }

    fn bind(&self, folder: &RepoPath) -> io::Result<()> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let (upper, no_links) = (&self.server.upper, ResolveFlags::NO_SYMLINKS);
        let source = openat2(upper, disk_path(folder), flags, Mode::empty(), no_links)?;
        let clone = OpenTreeFlags::OPEN_TREE_CLONE
            | OpenTreeFlags::OPEN_TREE_CLOEXEC
            | OpenTreeFlags::AT_EMPTY_PATH;
        let bound = open_tree(source, "", clone)?;
        self.forget_folder(folder);
        let place = self.server.root().join(disk_path(folder));
        move_mount(bound, "", CWD, place, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?;
        let mut tree = self.server.tree.lock();
        let number = tree.inodes.at(disk_path(folder)).ok_or(Errno::NOENT)?;
        tree.bypassed.insert(number);
        tree.hide_bypassed().map(drop)
    }

    fn unbind(&self, folder: &RepoPath) -> io::Result<()> {
        let place = self.server.root().join(disk_path(folder));
        unmount(place, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW)?;
        self.escape_symlinks(folder);
        self.forget_folder(folder);
        Ok(())
    }

    /// A symlink that was made around FUSE may look like a stub, and would be read as another file.
    fn escape_symlinks(&self, folder: &RepoPath) {
        // A rename within the folder could take a symlink past the search.
        let tree = self.server.tree.lock();
        if let Err(cause) = tree.upper.escape_symlinks(disk_path(folder)) {
            tracing::warn!(%cause, "cannot examine the symlinks of a folder that was bypassed");
        }
    }

    /// Drops the folder's inode here and in the kernel, since its files change without FUSE's knowledge.
    fn forget_folder(&self, folder: &RepoPath) {
        let mut tree = self.server.tree.lock();
        let parent = disk_path(folder).parent().and_then(|parent| tree.inodes.at(parent));
        let Some((parent, name)) = parent.zip(disk_path(folder).file_name()) else { return };
        tree.inodes.unlink(parent, name).map(|number| tree.bypassed.remove(&number));
        // The kernel waits for operations in the parent folder, which need the tree's lock.
        drop(tree);
        self.server.invalidate_name(parent, name);
    }

    /// The folders' whiteouts are made durable before the list is.
    fn save_list(&self) -> io::Result<()> {
        let folders = self.server.tree.lock().hide_bypassed()?.into_iter().collect();
        self.server.sync(fuser::INodeNo::ROOT)?;
        self.server.upper.replace_private(LIST_FILE, &codec::encode(&SavedBypasses { folders }))
    }
}
