//! Noticing the changes that programs make to the upper layer directly, from beneath the mount.
//!
//! A program can get there by ways that nobody can list, such as a bind mount of the folder above.
//! So the kernel asks again at each use of a name, and the answer comes from the upper layer.
//!
//! A file of the base does not exist beneath the mount. An edit in place and a replacement both make a
//! new file there, and look alike. A descriptor should follow the first and must not follow the second,
//! so it fails with `ESTALE`.
//!
//! Each command also tells the kernel to drop the contents and listings that such changes have made
//! stale. It is told of nothing else, because a notification waits for the operations that are under
//! way in its file or folder.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use fuser::{FileAttr, INodeNo};
use rustix::fs::{FileType, Stat};
use rustix::io::Errno;
use trunkline_model::Mode;

use super::attributes::system_time;
use super::inodes::Backing;
use super::rebase::StaleName;
use super::{BaseMove, MergedTree, repo_path};
use crate::upper::kind_of;

/// The times of files lag behind the system's clock by at most this much.
const CLOCK_TICK: Duration = Duration::from_millis(10);

/// What an inode of the upper layer looked like when the mount last read or changed it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct UpperStamp {
    inode: u64,
    /// The mode, size, mtime and ctime of a regular file.
    file: Option<(u32, i64, SystemTime, SystemTime)>,
}

impl From<&Stat> for UpperStamp {
    fn from(stat: &Stat) -> Self {
        let modified = system_time(stat.st_mtime, stat.st_mtime_nsec);
        let changed = system_time(stat.st_ctime, stat.st_ctime_nsec);
        let file = (stat.st_mode, stat.st_size, modified, changed);
        let file = (kind_of(stat) == FileType::RegularFile).then_some(file);
        UpperStamp { inode: stat.st_ino, file }
    }
}

impl MergedTree {
    /// Makes a change to an inode, which then does not count as one from beneath.
    pub fn change_inode<T, E>(
        &mut self,
        number: INodeNo,
        change: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let stamp = self.inodes.get(number).ok().and_then(|inode| inode.stamp);
        let is_current = stamp.is_none() || stamp == self.current_stamp(number);
        let outcome = change(self);
        if is_current {
            self.renew_stamp(number);
        }
        outcome
    }

    /// Makes a change to a name. That changes the ctime of the inode that has the name, if any does.
    pub fn change_name<T, E>(
        &mut self,
        (folder, name): (INodeNo, &OsStr),
        change: impl FnOnce(&mut Self) -> Result<T, E>,
    ) -> Result<T, E> {
        match self.inodes.child(folder, name) {
            Some(number) => self.change_inode(number, change),
            None => change(self),
        }
    }

    /// The size of a file that has been changed from beneath since the kernel was last told of it.
    pub fn size_changed_from_beneath(&self, number: INodeNo) -> Option<u64> {
        let known = self.inodes.get(number).ok()?.stamp?;
        let (_, size, ..) = self.current_stamp(number).filter(|it| *it != known)?.file?;
        Some(size as u64)
    }

    pub(super) fn renew_stamp(&mut self, number: INodeNo) {
        let stamp = self.current_stamp(number);
        self.inodes.get_mut(number).into_iter().for_each(|inode| inode.stamp = stamp);
    }

    fn current_stamp(&self, number: INodeNo) -> Option<UpperStamp> {
        let Backing::Upper(_) = self.inodes.get(number).ok()?.backing else { return None };
        Some((&self.upper_stat(number).ok()??).into())
    }

    /// Notices if a folder of the base has been made in the upper layer from beneath.
    pub fn recheck_folder(&mut self, mut folder: INodeNo) {
        let is_base_only = |tree: &Self, number| {
            tree.inodes.get(number).is_ok_and(|it| it.backing == Backing::BaseFolder)
        };
        if !is_base_only(self, folder) {
            return;
        }
        let found = self.upper_stat(folder).ok().flatten();
        while found.is_some_and(|it| kind_of(&it) == FileType::Directory)
            && is_base_only(self, folder)
            && let Ok(inode) = self.inodes.get_mut(folder)
        {
            (inode.backing, folder) = (Backing::Upper(FileType::Directory), inode.links[0].0);
        }
    }

    /// Drops the inode of a name that has been removed or replaced from beneath. Gives whether the
    /// inode stays, but its file has been edited from there since the last command.
    pub(super) fn recheck_name(&mut self, folder: INodeNo, name: &OsStr) -> bool {
        self.recheck_folder(folder);
        let known = self.inodes.child(folder, name);
        let Some((number, Ok(path))) = known.map(|it| (it, self.inodes.path(folder))) else {
            return false;
        };
        let (mut changed, mut folders) = (BaseMove::default(), Vec::new());
        let stamp = self.inodes.get(number).ok().and_then(|inode| inode.stamp);
        if let Ok(false) = self.compare_inode(number, path.join(name), &mut changed, &mut folders) {
            self.inodes.unlink(folder, name);
        }
        // The kernel may drop an answer that another has overtaken, so the next command must still
        // find the edit.
        let is_edited = !changed.stale_files.is_empty();
        if is_edited {
            self.inodes.get_mut(number).into_iter().for_each(|inode| inode.stamp = stamp);
        }
        is_edited
    }

    /// Checks a regular file that a program uses through a descriptor, and so without a lookup. Fails
    /// if the mount cannot serve that file any more. Gives whether it has been edited from beneath.
    pub(super) fn recheck_open_file(&mut self, number: INodeNo) -> io::Result<bool> {
        let mut is_edited = false;
        for (folder, name) in self.inodes.get(number)?.links.clone() {
            is_edited |= self.recheck_name(folder, &name);
        }
        let inode = self.inodes.get(number)?;
        let is_lost = inode.backing == Backing::Upper(FileType::RegularFile)
            && inode.links.is_empty()
            && self.upper_stat(number)?.is_none();
        if is_lost || inode.is_overwritten { Err(Errno::STALE.into()) } else { Ok(is_edited) }
    }

    /// The attributes for which the kernel asks before it reads through a descriptor.
    pub fn attributes_before_read(&mut self, number: INodeNo) -> io::Result<FileAttr> {
        // A running script keeps the text with which it started, as a running program does.
        let backing = self.inodes.get(number)?.backing;
        let is_program = matches!(backing, Backing::BaseFile(file) if file.mode == Mode::Exec);
        let is_edited = !is_program && self.recheck_open_file(number)?;
        let attributes = self.attributes(number)?;
        // The kernel drops a file's pages only for another size or mtime, and the edit may have kept
        // both. No program sees this time, because `fstat` asks again.
        Ok(FileAttr {
            mtime: if is_edited { attributes.ctime } else { attributes.mtime },
            ..attributes
        })
    }

    /// Compares the inodes that the kernel knows with the upper layer, and drops those that are wrong.
    pub fn find_changes_from_beneath(&mut self) -> BaseMove {
        let since = std::mem::replace(&mut self.compared_at, SystemTime::now()) - CLOCK_TICK;
        let (mut changed, mut folders) = (BaseMove::default(), vec![INodeNo::ROOT]);
        while let Some(folder) = folders.pop().filter(|_| !self.is_stopped) {
            // A folder that cannot be read fails the scan for changes too.
            let _ = self.compare_folder(folder, since, &mut changed, &mut folders);
        }
        changed
    }

    fn compare_folder(
        &mut self,
        folder: INodeNo,
        since: SystemTime,
        changed: &mut BaseMove,
        folders: &mut Vec<INodeNo>,
    ) -> io::Result<()> {
        let path = self.inodes.path(folder)?;
        let mut names = self.inodes.child_names(folder);
        if self.has_changed_since(&path, since)? {
            // The kernel may have cached that a new name does not exist.
            for (name, _) in self.upper.list(&path)? {
                let is_unknown = self.inodes.child(folder, &name).is_none();
                if is_unknown && self.has_changed_since(&path.join(&name), since)? {
                    names.push(name);
                }
            }
        }
        for name in names {
            let (inner, old_inode) = (path.join(&name), self.inodes.child(folder, &name));
            let Some(repo_path) = repo_path(&inner) else { continue };
            if old_inode.map_or(Ok(false), |it| self.compare_inode(it, inner, changed, folders))? {
                continue;
            }
            self.inodes.unlink(folder, &name);
            self.inodes.get_mut(folder)?.listing = None;
            changed.stale_names.insert((folder, name), StaleName { path: repo_path, old_inode });
            changed.stale_folders.insert(folder);
        }
        Ok(())
    }

    /// Whether the inode still stands for what is at `path`.
    fn compare_inode(
        &mut self,
        number: INodeNo,
        path: PathBuf,
        changed: &mut BaseMove,
        folders: &mut Vec<INodeNo>,
    ) -> io::Result<bool> {
        if self.bypassed.contains(&number) {
            return Ok(true);
        }
        let (found, inode) = (self.upper.stat(&path)?, self.inodes.get_mut(number)?);
        let Some(stat) = found else {
            return Ok(!inode.has_stub && !matches!(inode.backing, Backing::Upper(_)));
        };
        let (kind, stamp) = (kind_of(&stat), UpperStamp::from(&stat));
        match inode.backing {
            Backing::BaseFile(file) => {
                inode.is_overwritten |= !inode.has_stub && kind == FileType::RegularFile;
                return Ok(self.upper.stub(&path, &stat)? == Some(file));
            }
            // A folder keeps its inode, since a shell may be in it.
            Backing::BaseFolder if kind == FileType::Directory => {
                inode.backing = Backing::Upper(kind);
            }
            backing if backing != Backing::Upper(kind) => return Ok(false),
            _ => {}
        }
        match inode.stamp.replace(stamp) {
            Some(old) if old.inode != stamp.inode => return Ok(false),
            Some(old) if old != stamp => changed.stale_files.push(number),
            _ => {}
        }
        folders.extend((kind == FileType::Directory).then_some(number));
        Ok(true)
    }

    /// A stub does not count, because only the mount makes those.
    fn has_changed_since(&self, path: &Path, since: SystemTime) -> io::Result<bool> {
        let Some(stat) = self.upper.stat(path)? else { return Ok(false) };
        // Some file systems keep only whole seconds.
        let rounding = Duration::from_secs((stat.st_ctime_nsec == 0).into());
        let is_new = system_time(stat.st_ctime, stat.st_ctime_nsec) + rounding >= since;
        Ok(is_new && self.upper.stub(path, &stat)?.is_none())
    }
}
