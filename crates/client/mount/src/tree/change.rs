//! Changing the tree: writing, making, removing and renaming, and the copy-up that comes first.
//!
//! A *copy-up* brings a file or folder of the base into the upper layer, and changes nothing visible.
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
use std::time::SystemTime;

use fuser::{FileAttr, INodeNo, TimeOrNow};
use rustix::fs::{self, AtFlags, FileType, OFlags, Timestamps};
use rustix::io::Errno;
use trunkline_model::{FileEntry, Mode, RepoPath, Selection, View};

use super::attributes::{FOLDER_PERMISSIONS, permissions, timespec};
use super::inodes::Backing;
use super::{Fetched, MergedTree, backing_of, repo_path};
use crate::error::Attempt;
use crate::upper::{TemporaryFile, kind_of, or_dot};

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

    pub fn make(
        &mut self,
        fetched: &mut Fetched,
        folder: INodeNo,
        name: &OsStr,
        new: &NewEntry,
    ) -> Attempt<FileAttr> {
        let path = self.inodes.path(folder)?.join(name);
        if let NewEntry::HardLink(number) = new {
            self.copy_up(fetched, *number)?;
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
    pub fn remove(&mut self, fetched: &Fetched, folder: INodeNo, name: &OsStr) -> Attempt<()> {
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
            (Backing::BaseFile(_) | Backing::BaseFolder, false) => self.mark_changed(folder)?,
        }
        self.inodes.unlink(folder, name);
        Ok(())
    }

    pub fn rename(
        &mut self,
        fetched: &Fetched,
        from: (INodeNo, &OsStr),
        to: (INodeNo, &OsStr),
    ) -> Attempt<()> {
        let number = self.child(fetched, from.0, from.1)?.ok_or(Errno::NOENT)?;
        let (old, new) =
            (self.inodes.path(from.0)?.join(from.1), self.inodes.path(to.0)?.join(to.1));
        self.refuse_across_fence(&old, &new)?;
        let covered = self.covered_path(fetched, &old)?;
        if let Some(replaced) = self.child(fetched, to.0, to.1)? {
            self.prepare_for_removal(fetched, replaced)?;
        }
        self.copy_up_as_stubs(fetched, number)?;
        // Unsynced folders beneath the renamed one are listed under paths that are about to be wrong.
        self.unsynced.everything |= self.unsynced.folders.iter().any(|it| it.starts_with(&old));
        self.copy_up_folder(to.0)?;
        covered.map(|path| self.whiteouts.hide(path)).transpose()?;
        fs::renameat(&self.upper, &old, &self.upper, &new)?;
        self.inodes.unlink(to.0, to.1);
        self.inodes.link(number, to.0, to.1)?;
        self.inodes.unlink(from.0, from.1);
        Ok(())
    }

    /// Swaps two files. Both names stay in the upper layer, so neither needs a whiteout. That would not
    /// hold for a folder, which shows the base's folder of the same name.
    pub fn exchange(
        &mut self,
        fetched: &Fetched,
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
        self.copy_up_as_stubs(fetched, first)?;
        self.copy_up_as_stubs(fetched, second)?;
        fs::renameat_with(&self.upper, from, &self.upper, to, fs::RenameFlags::EXCHANGE)?;
        self.inodes.unlink(one.0, one.1);
        self.inodes.unlink(other.0, other.1);
        self.inodes.link(first, other.0, other.1)?;
        Ok(self.inodes.link(second, one.0, one.1)?)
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
    fn prepare_for_removal(&mut self, fetched: &Fetched, number: INodeNo) -> Attempt<()> {
        if self.is_folder(number)? && !self.listing(fetched, number)?.is_empty() {
            return Err(Errno::NOTEMPTY.into());
        }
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

    /// Sets the mtime of an upper folder whose entries have changed only in the base.
    pub(super) fn mark_changed(&self, folder: INodeNo) -> Result<(), Errno> {
        let now = timespec(Some(TimeOrNow::Now));
        let times = Timestamps { last_access: now, last_modification: now };
        let path = self.inodes.path(folder)?;
        fs::utimensat(&self.upper, or_dot(&path), &times, AtFlags::SYMLINK_NOFOLLOW)
    }
}

/// A file or folder that only the base has, and that is about to be renamed.
struct BaseOnlyEntry {
    path: PathBuf,
    backing: Backing,
    inode: Option<INodeNo>,
}

impl MergedTree {
    pub(super) fn copy_up(&mut self, fetched: &mut Fetched, number: INodeNo) -> Attempt<()> {
        match self.inodes.get(number)?.backing {
            Backing::Upper(_) => {}
            Backing::BaseFolder => self.copy_up_folder(number)?,
            Backing::BaseFile(file) => {
                let copy = fetched.take_copy(file)?;
                self.install(number, &file, copy)?;
            }
        }
        Ok(())
    }

    /// Copies a file up without its content.
    pub(super) fn copy_up_empty(&mut self, number: INodeNo) -> io::Result<()> {
        let Backing::BaseFile(file) = self.inodes.get(number)?.backing else { return Ok(()) };
        let copy = self.upper.temporary();
        copy.create()?;
        self.install(number, &file, copy)
    }

    /// Opens a regular file for writing, after copying it up.
    pub fn writable(&mut self, fetched: &mut Fetched, number: INodeNo) -> Attempt<Arc<File>> {
        self.copy_up(fetched, number)?;
        Ok(self.file(number)?)
    }

    /// Copies up a folder and the folders above it, without their files.
    pub(super) fn copy_up_folder(&mut self, number: INodeNo) -> io::Result<()> {
        let mut base_only = Vec::new();
        let mut next = number;
        while self.inodes.get(next)?.backing == Backing::BaseFolder {
            base_only.push((next, self.inodes.path(next)?));
            next = self.inodes.get(next)?.links[0].0;
        }
        for (number, path) in base_only.into_iter().rev() {
            self.upper.make_folder(&path, FOLDER_PERMISSIONS)?;
            self.unsynced.add(path.parent().unwrap_or(&path));
            self.inodes.get_mut(number)?.backing = Backing::Upper(FileType::Directory);
        }
        Ok(())
    }

    /// Prepares a file, or a folder with all that is beneath it, to be renamed in the upper layer.
    /// The base's files get stubs, so no content is fetched.
    pub(super) fn copy_up_as_stubs(&mut self, fetched: &Fetched, number: INodeNo) -> Attempt<()> {
        let inode = self.inodes.get(number)?;
        let (folder, base_only) = match inode.backing {
            Backing::BaseFolder | Backing::Upper(FileType::Directory) => {
                (number, self.base_only_beneath(fetched, number)?)
            }
            backing @ Backing::BaseFile(_) if !inode.has_stub => {
                let path = self.inodes.path(number)?;
                (inode.links[0].0, vec![BaseOnlyEntry { path, backing, inode: Some(number) }])
            }
            _ => return Ok(()),
        };
        self.copy_up_folder(folder)?;
        for BaseOnlyEntry { path, backing, inode } in base_only {
            let inode = inode.map(|it| self.inodes.get_mut(it)).transpose()?;
            if let Backing::BaseFile(file) = backing {
                self.upper.make_stub(&path, &file)?;
                self.unsynced.add(path.parent().unwrap_or(&path));
                let time = inode.map_or(self.times.of(path.as_os_str().as_bytes()), |inode| {
                    inode.has_stub = true;
                    inode.time
                });
                self.set_times(&path, time)?;
            } else {
                self.upper.make_folder(&path, FOLDER_PERMISSIONS)?;
                self.unsynced.add(path.parent().unwrap_or(&path));
                inode.into_iter().for_each(|it| it.backing = Backing::Upper(FileType::Directory));
            }
        }
        Ok(())
    }

    /// Lists what a rename of the folder `top` must copy up. Each folder comes before its entries.
    fn base_only_beneath(&self, fetched: &Fetched, top: INodeNo) -> Attempt<Vec<BaseOnlyEntry>> {
        let path = self.inodes.path(top)?;
        if let Some(folder) = repo_path(&path).filter(|it| self.whiteouts.covering(it).is_none()) {
            // Asks for the tree nodes a level at a time, where the walk below would ask one by one.
            let (all, start) = (Selection::from(vec![folder]), Default::default());
            self.base.changes_since(fetched, &View::default(), &all, &start, usize::MAX)?;
        }
        let is_upper = self.inodes.get(top)?.backing != Backing::BaseFolder;
        let (mut base_only, mut folders) = (Vec::new(), vec![(path, Some(top), is_upper)]);
        while let Some((folder, number, is_upper)) = folders.pop() {
            for (name, found) in self.base_entries(fetched, &folder)? {
                let (path, backing) = (folder.join(&name), backing_of(found));
                let inode = number.and_then(|number| self.inodes.child(number, &name));
                let in_upper = if is_upper { self.upper.stat(&path)? } else { None };
                if backing == Backing::BaseFolder
                    && in_upper.is_none_or(|it| kind_of(&it) == FileType::Directory)
                {
                    folders.push((path.clone(), inode, in_upper.is_some()));
                }
                if in_upper.is_none() {
                    base_only.push(BaseOnlyEntry { path, backing, inode });
                }
            }
        }
        Ok(base_only)
    }

    fn install(
        &mut self,
        number: INodeNo,
        file: &FileEntry,
        copy: TemporaryFile,
    ) -> io::Result<()> {
        let inode = self.inodes.get(number)?;
        assert_eq!(
            inode.backing,
            Backing::BaseFile(*file),
            "a copy must not replace the user's edits"
        );
        let time = inode.time;
        let kind = if let Ok(path) = self.inodes.path(number) {
            self.copy_up_folder(inode.links[0].0)?;
            self.put_file(&path, file, &copy, time)?
        } else if inode.is_superseded {
            // The program has opened the file before a pull, and nobody would ever see this write.
            return Err(Errno::STALE.into());
        } else {
            // The file was removed or replaced while a program had it open.
            let kind = self.apply_shown_attributes(&copy, file, time)?;
            self.inodes.get_mut(number)?.orphan = Some(Arc::new(self.upper.open_file(&copy.path)?));
            kind
        };
        let inode = self.inodes.get_mut(number)?;
        (inode.backing, inode.has_stub) = (Backing::Upper(kind), false);
        Ok(())
    }

    fn put_file(
        &mut self,
        path: &Path,
        file: &FileEntry,
        copy: &TemporaryFile,
        time: SystemTime,
    ) -> io::Result<FileType> {
        let kind = self.apply_shown_attributes(copy, file, time)?;
        self.upper.add_despite_permissions(path, || {
            fs::renameat(&self.upper, &copy.path, &self.upper, path)
        })?;
        self.unsynced.add(path.parent().unwrap_or(path));
        Ok(kind)
    }

    fn set_times(&self, path: &Path, time: SystemTime) -> io::Result<()> {
        let time = timespec(Some(TimeOrNow::SpecificTime(time)));
        let times = Timestamps { last_access: time, last_modification: time };
        Ok(fs::utimensat(&self.upper, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }

    /// Gives a copy the mode and time that its file has been shown with.
    fn apply_shown_attributes(
        &self,
        copy: &TemporaryFile,
        file: &FileEntry,
        time: SystemTime,
    ) -> io::Result<FileType> {
        self.set_times(&copy.path, time)?;
        if file.mode == Mode::Symlink {
            return Ok(FileType::Symlink);
        }
        self.upper.set_mode(&copy.path, permissions(file.mode)).map(|()| FileType::RegularFile)
    }
}
