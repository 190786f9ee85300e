//! Bringing files and folders of the base into the upper layer, which changes nothing that shows.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use fuser::{INodeNo, TimeOrNow};
use rustix::fs::{self, AtFlags, FileType, Timestamps};
use trunkline_model::{FileEntry, Mode, Selection, View};

use super::attributes::{FOLDER_PERMISSIONS, permissions, timespec};
use super::{Tree, body_of, repo_path};
use crate::engine::Supplies;
use crate::error::Try;
use crate::inodes::Body;
use crate::upper::{Temporary, kind_of};

/// Something that only the base has, beneath a folder that is about to be renamed.
struct Lacking {
    path: PathBuf,
    body: Body,
    inode: Option<INodeNo>,
}

impl Tree {
    pub(super) fn copy_up(&mut self, supplies: &mut Supplies, number: INodeNo) -> Try<()> {
        match self.inodes.get(number)?.body {
            Body::Upper(_) => {}
            Body::BaseFolder => self.copy_up_folder(number)?,
            Body::BaseFile(file) => {
                let copy = supplies.take_copies(&[file])?.remove(0);
                self.install(number, &file, copy)?;
            }
        }
        Ok(())
    }

    /// For a file that is about to be emptied, whose content need not be fetched.
    pub(super) fn copy_up_empty(&mut self, number: INodeNo) -> io::Result<()> {
        let Body::BaseFile(file) = self.inodes.get(number)?.body else { return Ok(()) };
        let copy = self.upper.temporary();
        copy.create()?;
        self.install(number, &file, copy)
    }

    /// A regular file, ready to be written.
    pub fn writable(&mut self, supplies: &mut Supplies, number: INodeNo) -> Try<Arc<File>> {
        self.copy_up(supplies, number)?;
        Ok(self.file(number)?)
    }

    /// The folder itself and those above it, without their files.
    pub(super) fn copy_up_folder(&mut self, number: INodeNo) -> io::Result<()> {
        let mut lacking = Vec::new();
        let mut next = number;
        while self.inodes.get(next)?.body == Body::BaseFolder {
            lacking.push((next, self.inodes.path(next)?));
            next = self.inodes.get(next)?.links[0].0;
        }
        for (number, path) in lacking.into_iter().rev() {
            self.put_folder(&path)?;
            self.inodes.get_mut(number)?.body = Body::Upper(FileType::Directory);
        }
        Ok(())
    }

    /// A folder with all that is beneath it.
    pub(super) fn copy_up_all(&mut self, supplies: &mut Supplies, number: INodeNo) -> Try<()> {
        let lacking = self.lacking_beneath(supplies, number)?;
        let file_of =
            |it: &Lacking| if let Body::BaseFile(file) = it.body { Some(file) } else { None };
        let files: Vec<_> = lacking.iter().filter_map(file_of).collect();
        let mut copies = supplies.take_copies(&files)?.into_iter();
        self.copy_up_folder(number)?;
        for Lacking { path, body, inode } in lacking {
            let time =
                inode.map_or(Ok(self.base.time), |it| self.inodes.get(it).map(|it| it.time))?;
            let kind = match body {
                Body::BaseFile(file) => {
                    self.put_file(&path, &file, &copies.next().expect("one each"), time)?
                }
                _ => self.put_folder(&path).map(|()| FileType::Directory)?,
            };
            if let Some(inode) = inode {
                self.inodes.get_mut(inode)?.body = Body::Upper(kind);
            }
        }
        Ok(())
    }

    /// Each folder comes before what is in it.
    fn lacking_beneath(&self, supplies: &Supplies, top: INodeNo) -> Try<Vec<Lacking>> {
        let path = self.inodes.path(top)?;
        if let Some(folder) = repo_path(&path).filter(|it| self.hidden.covering(it).is_none()) {
            // Asks for the tree nodes a level at a time, where the walk below would ask one by one.
            let (all, start) = (Selection::from(vec![folder]), Default::default());
            self.base.view.changes_since(supplies, &View::default(), &all, &start, usize::MAX)?;
        }
        let is_upper = self.inodes.get(top)?.body != Body::BaseFolder;
        let (mut lacking, mut folders) = (Vec::new(), vec![(path, Some(top), is_upper)]);
        while let Some((folder, number, is_upper)) = folders.pop() {
            for (name, found) in self.base_entries(supplies, &folder)? {
                let (path, body) = (folder.join(&name), body_of(found));
                let inode = number.and_then(|number| self.inodes.child(number, &name));
                let in_upper = if is_upper { self.upper.stat(&path)? } else { None };
                if body == Body::BaseFolder
                    && in_upper.is_none_or(|it| kind_of(&it) == FileType::Directory)
                {
                    folders.push((path.clone(), inode, in_upper.is_some()));
                }
                if in_upper.is_none() {
                    lacking.push(Lacking { path, body, inode });
                }
            }
        }
        Ok(lacking)
    }

    fn install(&mut self, number: INodeNo, file: &FileEntry, copy: Temporary) -> io::Result<()> {
        let inode = self.inodes.get(number)?;
        let time = inode.time;
        let kind = if let Ok(path) = self.inodes.path(number) {
            self.copy_up_folder(inode.links[0].0)?;
            self.put_file(&path, file, &copy, time)?
        } else {
            // It was removed or replaced while a program had it open.
            let kind = self.dress(&copy, file, time)?;
            self.inodes.get_mut(number)?.orphan = Some(Arc::new(self.upper.open_file(&copy.path)?));
            kind
        };
        self.inodes.get_mut(number)?.body = Body::Upper(kind);
        Ok(())
    }

    fn put_file(
        &mut self,
        path: &Path,
        file: &FileEntry,
        copy: &Temporary,
        time: SystemTime,
    ) -> io::Result<FileType> {
        let kind = self.dress(copy, file, time)?;
        fs::renameat(&self.upper, &copy.path, &self.upper, path)?;
        self.unsynced.add(path.parent().unwrap_or(path));
        Ok(kind)
    }

    fn put_folder(&mut self, path: &Path) -> io::Result<()> {
        fs::mkdirat(&self.upper, path, fs::Mode::RWXU)?;
        self.unsynced.add(path.parent().unwrap_or(path));
        self.upper.set_mode(path, FOLDER_PERMISSIONS)
    }

    /// Gives a copy the mode and time that its file has been shown with.
    fn dress(&self, copy: &Temporary, file: &FileEntry, time: SystemTime) -> io::Result<FileType> {
        let time = timespec(Some(TimeOrNow::SpecificTime(time)));
        let times = Timestamps { last_access: time, last_modification: time };
        fs::utimensat(&self.upper, &copy.path, &times, AtFlags::SYMLINK_NOFOLLOW)?;
        if file.mode == Mode::Symlink {
            return Ok(FileType::Symlink);
        }
        self.upper.set_mode(&copy.path, permissions(file.mode)).map(|()| FileType::RegularFile)
    }
}
