//! The *copy-up*, which brings a file or folder of the base into the upper layer before it is changed.
//! It changes nothing that a program can see.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fuser::INodeNo;
use rustix::fs::{self, AtFlags, FileType};
use rustix::io::Errno;
use rustix::process::getegid;
use trunkline_model::{FileEntry, Mode, Selection, View};

use super::attributes::{FOLDER_PERMISSIONS, permissions};
use super::inodes::Backing;
use super::times::Times;
use super::{Fetched, MergedTree, backing_of, repo_path};
use crate::error::Attempt;
use crate::upper::{TemporaryFile, UpperLayer, kind_of};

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

    /// Copies up a folder and the folders above it, without their files.
    pub(super) fn copy_up_folder(&mut self, number: INodeNo) -> io::Result<()> {
        let mut base_only = Vec::new();
        let mut next = number;
        while self.inodes.get(next)?.backing == Backing::BaseFolder {
            base_only.push((next, self.inodes.path(next)?));
            next = self.inodes.get(next)?.links[0].0;
        }
        for (number, path) in base_only.into_iter().rev() {
            let times = self.inodes.get(number)?.times;
            self.add_to_upper(&path, times, |upper| upper.make_folder(&path, FOLDER_PERMISSIONS))?;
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
            let times = self.times.of(&path);
            self.add_to_upper(&path, times, |upper| match backing {
                Backing::BaseFile(file) => upper.make_stub(&path, &file),
                _ => upper.make_folder(&path, FOLDER_PERMISSIONS),
            })?;
            match (inode.map(|it| self.inodes.get_mut(it)).transpose()?, backing) {
                (Some(inode), Backing::BaseFile(_)) => inode.has_stub = true,
                (Some(inode), _) => inode.backing = Backing::Upper(FileType::Directory),
                (None, _) => {}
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
        let (times, is_symlink) = (inode.times, file.mode == Mode::Symlink);
        if !is_symlink {
            self.upper.set_mode(&copy.path, permissions(file.mode))?;
        }
        if let Ok(path) = self.inodes.path(number) {
            self.copy_up_folder(inode.links[0].0)?;
            self.add_to_upper(&path, times, |upper| {
                upper.add_despite_permissions(&path, || {
                    fs::renameat(upper, &copy.path, upper, &path)
                })
            })?;
        } else if inode.superseded_at.is_some() {
            // The program has opened the file before a pull, and nobody would ever see this write.
            return Err(Errno::STALE.into());
        } else {
            // The file was removed or replaced while a program had it open.
            let orphan = self.upper.open_file(&copy.path)?;
            orphan.set_modified(times.mtime)?;
            self.inodes.get_mut(number)?.orphan = Some(Arc::new(orphan));
        }
        let kind = if is_symlink { FileType::Symlink } else { FileType::RegularFile };
        let inode = self.inodes.get_mut(number)?;
        (inode.backing, inode.has_stub) = (Backing::Upper(kind), false);
        Ok(())
    }

    /// Runs `add`, which makes `path` in the upper layer. `times` are those that the path has shown.
    fn add_to_upper(
        &mut self,
        path: &Path,
        times: Times,
        add: impl FnOnce(&UpperLayer) -> io::Result<()>,
    ) -> io::Result<()> {
        self.change_layer(path, add)?;
        self.unsynced.add(path.parent().unwrap_or(path));
        // The path has been added, so the caller must go on after an error. It may have inherited the
        // group of a folder that has the set-group-id bit.
        let _ = fs::chownat(&self.upper, path, None, Some(getegid()), AtFlags::SYMLINK_NOFOLLOW);
        let _ = self.show_times(path, times);
        Ok(())
    }
}
