//! Makes a new overlay's inodes before its job asks for them, in a way that avoids the kernel's one
//! table of inodes.
//!
//! Overlayfs enters each inode into that table, and takes it out again at the unmount. The table has
//! one lock for the whole machine, so a few jobs a second are enough to keep all cores waiting for it.
//! But overlayfs leaves out a file that has several links when it is looked up. So each file gets a
//! second link for just that moment. No job can see the overlay yet, and a job then finds one link.
//! The price is that such a file gets a new inode number when it is first written to.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use rayon::prelude::*;
use rustix::fs::{self, AtFlags, OFlags, ResolveFlags};
use trunkline_model::Mode;

use super::FileTree;
use super::node::{Files, split};
use crate::limits::BATCH_NODES;

impl FileTree {
    /// How many files the tree has.
    pub fn file_count(&self) -> usize {
        self.files.len()
    }

    /// Looks up every file in `overlay`, whose lower layer is this tree. Call it before any job can
    /// reach the overlay. It blocks.
    pub fn preload(&self, overlay: BorrowedFd) -> io::Result<()> {
        let memory = self.cache.0.memory.as_ref().expect("a tree is in the memory");
        self.files.par_chunks(BATCH_NODES).try_for_each(|batch| {
            // Threads that shared a folder for the links would wait for its lock.
            let (links, _entry) = memory.create_folder()?;
            let mut folders = batch.chunk_by(|(one, _), (next, _)| {
                split(one.as_bytes()).0 == split(next.as_bytes()).0
            });
            folders.try_for_each(|files| self.preload_folder(files, overlay, links.as_fd()))
        })
    }

    fn preload_folder(
        &self,
        files: &Files,
        overlay: BorrowedFd,
        links: BorrowedFd,
    ) -> io::Result<()> {
        let open = |root| {
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            let rules = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
            fs::openat2(root, split(files[0].0.as_bytes()).0, flags, fs::Mode::empty(), rules)
        };
        // The job controls the upper layer, where it may have replaced or removed any path.
        let Ok(shown) = open(overlay) else { return Ok(()) };
        let lower = open(self.root())?;
        for (path, _) in files.iter().filter(|(_, file)| file.mode != Mode::Gitlink) {
            let name = split(path.as_bytes()).1;
            fs::linkat(&lower, name, links, c"link", AtFlags::empty())?;
            let _ = fs::statat(&shown, name, AtFlags::SYMLINK_NOFOLLOW);
            fs::unlinkat(links, c"link", AtFlags::empty())?;
        }
        Ok(())
    }
}
