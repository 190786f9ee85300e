//! Changing the tree: writing, making, removing and renaming.
//!
//! A whiteout is written before the upper layer's file is removed. That file covers the base's path
//! anyway, so a crash between the two steps leaves the old state visible.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fuser::{FileAttr, INodeNo};
use rustix::fs::{self, AtFlags, FileType, OFlags};
use rustix::io::Errno;
use trunkline_model::RepoPath;

use super::inodes::Backing;
use super::{Fetched, MergedTree, repo_path};
use crate::error::Attempt;
use crate::upper::or_dot;

/// What to make. The kernel has checked that the name is free, and applied the umask.
pub(crate) enum NewEntry {
    Node(FileType, u32),
    Symlink(PathBuf),
    HardLink(INodeNo),
}

impl MergedTree {
    /// The write happens under the tree's lock, so a move of the base cannot drop the file meanwhile.
    pub fn write(
        &mut self,
        fetched: &mut Fetched,
        number: INodeNo,
        offset: u64,
        data: &[u8],
    ) -> Attempt<u32> {
        self.writable(fetched, number)?.write_all_at(data, offset)?;
        Ok(data.len() as u32)
    }

    /// Opens a regular file that is about to be changed.
    pub fn writable(&mut self, fetched: &mut Fetched, number: INodeNo) -> Attempt<Arc<File>> {
        self.prepare_for_change(fetched, number)?;
        Ok(self.file(number)?)
    }

    pub(super) fn prepare_for_change(
        &mut self,
        fetched: &mut Fetched,
        number: INodeNo,
    ) -> Attempt<()> {
        self.save_held(fetched, number)?;
        self.copy_up(fetched, number)?;
        self.note_change(number);
        Ok(())
    }

    pub fn make(
        &mut self,
        fetched: &mut Fetched,
        folder: INodeNo,
        name: &OsStr,
        new: &NewEntry,
    ) -> Attempt<FileAttr> {
        let path = self.inodes.path(folder)?.join(name);
        if let NewEntry::HardLink(number) = new {
            self.prepare_for_change(fetched, *number)?;
        }
        self.copy_up_folder(folder)?;
        let number = match new {
            NewEntry::Node(kind, permissions) => {
                self.make_node((folder, name), &path, *kind, *permissions)?
            }
            NewEntry::Symlink(target) => {
                self.upper.make_symlink(&path, target.as_os_str().as_bytes())?;
                self.inodes.add_upper((folder, name), FileType::Symlink)
            }
            NewEntry::HardLink(number) => {
                match &self.inodes.get(*number)?.orphan {
                    Some(file) => {
                        let nameless = format!("/proc/self/fd/{}", file.as_raw_fd());
                        fs::linkat(fs::CWD, nameless, &self.upper, &path, AtFlags::SYMLINK_FOLLOW)?;
                        self.inodes.get_mut(*number)?.orphan = None;
                    }
                    None => {
                        let original = self.inodes.path(*number)?;
                        fs::linkat(&self.upper, original, &self.upper, &path, AtFlags::empty())?;
                    }
                }
                self.inodes.share(*number, self.upper.stat(&path)?.ok_or(Errno::NOENT)?.st_ino);
                *number
            }
        };
        self.note_change(folder);
        self.inodes.link(number, folder, name)?;
        self.inodes.count_lookup(number);
        Ok(self.attributes(number)?)
    }

    /// Makes a file as `O_TMPFILE` does. A later link may give it a name.
    pub fn make_nameless(&mut self, folder: INodeNo, permissions: u32) -> io::Result<FileAttr> {
        self.copy_up_folder(folder)?;
        let (path, mode) = (self.inodes.path(folder)?, fs::Mode::from_raw_mode(permissions));
        let flags = OFlags::RDWR | OFlags::TMPFILE | OFlags::CLOEXEC;
        let file = fs::openat(&self.upper, or_dot(&path), flags, mode)?;
        fs::fchmod(&file, mode)?;
        let number = self.inodes.add_upper((folder, OsStr::new("")), FileType::RegularFile);
        self.inodes.get_mut(number)?.orphan = Some(Arc::new(file.into()));
        self.inodes.count_lookup(number);
        // The kernel takes one link away itself.
        Ok(FileAttr { nlink: 1, ..self.attributes(number)? })
    }

    fn make_node(
        &mut self,
        place: (INodeNo, &OsStr),
        path: &Path,
        kind: FileType,
        permissions: u32,
    ) -> Attempt<INodeNo> {
        let (mode, mut file) = (fs::Mode::from_raw_mode(permissions), None);
        match kind {
            FileType::Directory => fs::mkdirat(&self.upper, path, mode)?,
            FileType::Fifo | FileType::Socket => fs::mknodat(&self.upper, path, kind, mode, 0)?,
            FileType::RegularFile => {
                let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                file = Some(fs::openat(&self.upper, path, flags, mode)?);
            }
            _ => return Err(Errno::PERM.into()),
        }
        // Creating has applied this process's umask, which is not the program's.
        match &file {
            Some(file) => fs::fchmod(file, mode)?,
            None => {
                // A new folder has inherited this bit from its parent.
                let made = self.upper.stat(path)?.ok_or(Errno::NOENT)?;
                self.upper.set_mode(path, permissions | made.st_mode & libc::S_ISGID)?;
            }
        }
        let number = self.inodes.add_upper(place, kind);
        file.map(|file| self.keep_open(number, file.into()));
        Ok(number)
    }

    /// Removes a file or an empty folder. The kernel has checked that it is the kind asked for.
    pub fn remove(&mut self, fetched: &mut Fetched, folder: INodeNo, name: &OsStr) -> Attempt<()> {
        let number = self.child(fetched, folder, name)?.ok_or(Errno::NOENT)?;
        let path = self.inodes.path(folder)?.join(name);
        let covered = self.covered_path(fetched, &path)?;
        self.prepare_for_removal(fetched, number)?;
        self.copy_up_folder(folder)?;
        covered.map(|path| self.whiteouts.hide(path)).transpose()?;
        let inode = self.inodes.get(number)?;
        match (inode.backing, inode.has_stub) {
            (Backing::Upper(FileType::Directory), _) => {
                fs::unlinkat(&self.upper, &path, AtFlags::REMOVEDIR)?
            }
            (Backing::Upper(_), _) | (_, true) => {
                fs::unlinkat(&self.upper, &path, AtFlags::empty())?
            }
            (Backing::BaseFile(_) | Backing::BaseFolder, false) => {
                self.touch_folder(path.parent().expect("it has been joined"))?
            }
        }
        [folder, number].into_iter().for_each(|it| self.note_change(it));
        self.inodes.unlink(folder, name);
        Ok(())
    }

    pub fn rename(
        &mut self,
        fetched: &mut Fetched,
        from: (INodeNo, &OsStr),
        to: (INodeNo, &OsStr),
    ) -> Attempt<()> {
        let number = self.child(fetched, from.0, from.1)?.ok_or(Errno::NOENT)?;
        let (old, new) =
            (self.inodes.path(from.0)?.join(from.1), self.inodes.path(to.0)?.join(to.1));
        self.refuse_across_fence(&old, &new)?;
        let covered = self.covered_path(fetched, &old)?;
        self.save_held_at(fetched, &old)?;
        let replaced = self.child(fetched, to.0, to.1)?;
        replaced.map(|it| self.prepare_for_removal(fetched, it)).transpose()?;
        self.copy_up_as_stubs(fetched, number)?;
        // Unsynced folders beneath the renamed one are listed under paths that are about to be wrong.
        self.unsynced.everything |= self.unsynced.folders.iter().any(|it| it.starts_with(&old));
        self.copy_up_folder(to.0)?;
        covered.map(|path| self.whiteouts.hide(path)).transpose()?;
        fs::renameat(&self.upper, &old, &self.upper, &new)?;
        self.inodes.unlink(to.0, to.1);
        self.inodes.link(number, to.0, to.1)?;
        self.inodes.unlink(from.0, from.1);
        [number, from.0, to.0].into_iter().chain(replaced).for_each(|it| self.note_change(it));
        // The files in a folder keep their times, so only their numbers tell them from the old ones.
        self.has_unsynced_numbers |= self.is_folder(number)?;
        Ok(())
    }

    /// Swaps two files. Both names stay in the upper layer, so neither needs a whiteout. That would not
    /// hold for a folder, which shows the base's folder of the same name.
    pub fn exchange(
        &mut self,
        fetched: &mut Fetched,
        one: (INodeNo, &OsStr),
        other: (INodeNo, &OsStr),
    ) -> Attempt<()> {
        let first = self.child(fetched, one.0, one.1)?.ok_or(Errno::NOENT)?;
        let second = self.child(fetched, other.0, other.1)?.ok_or(Errno::NOENT)?;
        if self.is_folder(first)? || self.is_folder(second)? {
            return Err(Errno::INVAL.into());
        }
        let (from, to) =
            (self.inodes.path(one.0)?.join(one.1), self.inodes.path(other.0)?.join(other.1));
        self.refuse_across_fence(&from, &to)?;
        [first, second].into_iter().try_for_each(|it| self.save_held(fetched, it))?;
        self.copy_up_as_stubs(fetched, first)?;
        self.copy_up_as_stubs(fetched, second)?;
        fs::renameat_with(&self.upper, from, &self.upper, to, fs::RenameFlags::EXCHANGE)?;
        self.inodes.unlink(one.0, one.1);
        self.inodes.unlink(other.0, other.1);
        self.inodes.link(first, other.0, other.1)?;
        self.inodes.link(second, one.0, one.1)?;
        [first, second, one.0, other.0].into_iter().for_each(|it| self.note_change(it));
        Ok(())
    }

    /// Fails as the kernel would if the fenced folders were mount points.
    fn refuse_across_fence(&self, from: &Path, to: &Path) -> Result<(), Errno> {
        self.fenced.iter().try_for_each(|folder| match [from, to] {
            both if both.iter().any(|it| folder.starts_with(it)) => Err(Errno::BUSY),
            _ if from.starts_with(folder) != to.starts_with(folder) => Err(Errno::XDEV),
            _ => Ok(()),
        })
    }

    /// `path`, if the base would show there once the upper layer has nothing.
    fn covered_path(&self, fetched: &Fetched, path: &Path) -> Attempt<Option<RepoPath>> {
        Ok(self.in_base(fetched, path)?.and_then(|_| repo_path(path)))
    }

    /// Checks that a folder is empty, and keeps a file open for any program that has it open.
    fn prepare_for_removal(&mut self, fetched: &mut Fetched, number: INodeNo) -> Attempt<()> {
        if self.is_folder(number)? && !self.listing(fetched, number)?.is_empty() {
            return Err(Errno::NOTEMPTY.into());
        }
        // Held pages go with the file's last name.
        if self.held.contains_key(&number) && self.attributes(number)?.nlink > 1 {
            self.save_held(fetched, number)?;
        }
        self.held.get_mut(&number).map(|log| log.erase()).transpose()?;
        let inode = self.inodes.get(number)?;
        if inode.backing == Backing::Upper(FileType::RegularFile) && inode.links.len() == 1 {
            self.inodes.get_mut(number)?.orphan = Some(self.file(number)?);
        }
        Ok(())
    }

    pub(super) fn is_folder(&self, number: INodeNo) -> Result<bool, Errno> {
        Ok(matches!(
            self.inodes.get(number)?.backing,
            Backing::BaseFolder | Backing::Upper(FileType::Directory)
        ))
    }
}
