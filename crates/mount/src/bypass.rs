//! Build folders that go around FUSE: the upper layer's folder is bound over its place in the mount.
//!
//! It is the user's choice for each folder, since a mount point cannot be removed or renamed, and
//! no file can be renamed out of it.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use fuser::INodeNo;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::mount::{MoveMountFlags, OpenTreeFlags, UnmountFlags, move_mount, open_tree, unmount};
use trunkline_model::RepoPath;

use crate::engine::Engine;
use crate::tree::Moved;

const LIST_FILE: &str = "bypassed";

fn relative(folder: &RepoPath) -> &Path {
    Path::new(OsStr::from_bytes(folder.as_bytes()))
}

/// All of these block, and wait for the mount itself.
impl Engine {
    pub fn is_bypassed(&self, folder: &RepoPath) -> bool {
        self.bypassed().contains(folder)
    }

    /// `folder` is one that only the upper layer has.
    pub fn set_bypass(&self, folder: &RepoPath, is_on: bool) -> io::Result<()> {
        let mut listed = self.bypassed();
        if is_on {
            self.bind(folder)?;
            listed.insert(folder.clone());
        } else {
            unmount(
                self.root.join(relative(folder)),
                UnmountFlags::DETACH | UnmountFlags::NOFOLLOW,
            )?;
            listed.remove(folder);
        }
        self.list_bypassed(&listed)
    }

    /// Forgets all in a folder that changes unseen, and gives what the kernel must forget too.
    pub fn forget_folder(&self, folder: &RepoPath) -> Moved {
        let (inodes, mut names) = (&mut self.tree.lock().inodes, relative(folder).iter());
        let mut moved = Moved::default();
        if let Some(name) = names.next_back()
            && let Some(parent) = names.try_fold(INodeNo::ROOT, |it, name| inodes.child(it, name))
        {
            inodes.unlink(parent, name);
            moved.names.insert((parent, name.to_owned()));
        }
        moved
    }

    /// For a mount that has come back. A folder that has gone meanwhile leaves the list.
    pub fn bypass_again(&self) -> io::Result<()> {
        let listed = self.bypassed();
        let bound: BTreeSet<_> =
            listed.iter().filter(|it| self.bind(it).is_ok()).cloned().collect();
        if bound == listed { Ok(()) } else { self.list_bypassed(&bound) }
    }

    fn bind(&self, folder: &RepoPath) -> io::Result<()> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let source = openat2(
            &self.upper,
            relative(folder),
            flags,
            Mode::empty(),
            ResolveFlags::NO_SYMLINKS,
        )?;
        let clone = OpenTreeFlags::OPEN_TREE_CLONE
            | OpenTreeFlags::OPEN_TREE_CLOEXEC
            | OpenTreeFlags::AT_EMPTY_PATH;
        let (bound, place) = (open_tree(source, "", clone)?, self.root.join(relative(folder)));
        Ok(move_mount(bound, "", CWD, place, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
    }

    fn bypassed(&self) -> BTreeSet<RepoPath> {
        let bytes = std::fs::read(self.upper.private(LIST_FILE)).unwrap_or_default();
        postcard::from_bytes(&bytes).unwrap_or_default()
    }

    fn list_bypassed(&self, folders: &BTreeSet<RepoPath>) -> io::Result<()> {
        self.upper
            .replace_private(LIST_FILE, &postcard::to_stdvec(folders).map_err(io::Error::other)?)
    }
}
